"""The lake check, whole on one machine or in parts on several."""

import json
import os
import threading
import time
from argparse import Namespace
from contextlib import ExitStack
from pathlib import Path

from .. import options as shared
from .. import record
from ..rig import faults
from ..rig.cluster import Cluster
from ..rig.process import Process, wait_until
from . import actors, sequences, tables, zombies
from .verify import verify

HUNG_SECONDS = 600
SIZES = {
    "processes": (8, 32, "client processes"),
    "tables": (12, 2000, "tables that streams write to"),
    "streams": (40, 400, "streaming writers, a quarter of them named"),
    "rate": (40, 300, "their commits a second"),
    "rows": (20, 1000, "mean rows in a stream's commit"),
    "mergers": (4, 60, "batch merges"),
    "merge_keys": (2000, 1_000_000, "the most keys in a merge"),
    "merge_seconds": (1, 10, "mean seconds that a merge works before it commits"),
    "compactors": (3, 40, "compactors"),
    "cleaners": (3, 6, "cleaners"),
    "tellers": (3, 6, "bank tellers, and as many writers of small colliding changes"),
    "analysts": (16, 3000, "readers, with the read-only key"),
    "reads": (16, 100, "their reads a second"),
    "retention": (15, 40, "seconds, for half of the tables; the others have an hour"),
    "grace": (10, 30, "seconds, likewise"),
}


def add_commands(command):
    whole, part = command("lake", run_whole), command("lake-load", run_load)
    set_up, finish = command("lake-setup", run_set_up), command("lake-finish", run_finish)
    shared.add_rig(whole, faults.STORE + faults.LAKE, store_skew=2)
    whole.add_argument("--relays", type=int, default=2)
    for parser in (part, set_up, finish):
        shared.add_target(parser)
    for parser in (whole, part, set_up, finish):
        parser.add_argument("--lake", default="s3://corvid/lake")
    for parser in (whole, part, set_up):
        _add_load(parser)
    part.add_argument("--freeze", type=float, default=60, help="seconds that a zombie is frozen")
    command("lake-client", run_client).add_argument("orders", type=json.loads)
    shared.add_records(command("lake-verify", run_verify))
    sequences.add_command(command)


def _add_load(parser):
    flag = parser.add_argument
    flag("--seconds", type=float, default=60)
    flag("--site", default="here", help="a name that no other machine's load has")
    flag("--corvid", action="store_true", help="the full load, except for the sizes given")
    for name, (small, full, meaning) in SIZES.items():
        flag(f"--{name.replace('_', '-')}", type=int, help=f"{meaning}: {small}, or {full} in full")
    flag("--multi-table", type=float, default=0.05, help="the share of commits in transactions")
    flag("--via", default="auto,auto,auto,inbox,direct", help="each client draws one of these")
    flag("--zombies", type=int, default=0, help="processes that freeze at each step of a call")
    flag("--zombie-cases", type=int, default=10**6, help="try only so many calls and steps")
    flag("--moments", type=int, default=zombies.MOMENTS, help="how many steps of each call")


def _settle_sizes(options):
    for name, (small, full, _) in SIZES.items():
        if getattr(options, name) is None:
            setattr(options, name, full if options.corvid else small)
    return options


def _place(options):
    return tables.Place(options.lake, options.endpoints, shared.keys(options))


def _clients(options, keys, folder, endpoints, stack):
    """Starts the client processes and the zombies. They take the lists of endpoints in turn."""

    def start(kind, index, skewable):
        orders = {name: value for name, value in vars(options).items() if name != "run"}
        orders |= {"kind": kind, "index": index, "out": folder}
        orders["endpoints"] = endpoints[index % len(endpoints)]
        command, env = shared.child(keys, "lake-client", json.dumps(orders, default=str))
        process = Process(f"{kind}{index}", command, folder, env, skewable=skewable)
        stack.callback(process.kill)
        return process.start()

    skewed = hasattr(options, "faults") and "skew_client" in options.faults
    clients = [start("client", n, skewed and n % 3 == 1) for n in range(options.processes)]
    return clients, [start("zombie", n, False) for n in range(options.zombies)]


def _relays(options, cluster):
    env = {
        f"AWS_{key.upper()}": cluster.keys[key] for key in ("access_key_id", "secret_access_key")
    }
    for number in range(options.relays):
        name, address = f"relay{number}", next(cluster.addresses)
        command = [options.binary, "--lake", options.lake, "relay", "--listen", address]
        command += ["--advertise", f"http://{cluster.network.link('anyone', name, address)}"]
        reach = {"AWS_ENDPOINT_URL": cluster.endpoints(name), "AWS_REGION": "us-east-1"}
        relay = Process(name, command, cluster.folder, env | reach, address, number % 2 == 1)
        cluster.callback(relay.kill)
        yield relay.start()


def _await_zombies(undead, options, recorder):
    patience = (len(zombies.cases(options)) / max(1, len(undead)) + 1) * (options.freeze + 300)
    wait_until(lambda: all(zombie.exit_code() is not None for zombie in undead), patience)
    for zombie in undead:
        if zombie.exit_code() != 0:
            checker = "no hang" if zombie.exit_code() is None else "no crash"
            recorder.note("trouble", checker=checker, evidence=zombie.last_words())


def run_whole(options):
    """Starts a store, relays and clients, deals them faults, and checks the record."""
    _settle_sizes(options)

    def check(folder):
        recorder = record.Recorder(folder, "rig")
        with Cluster(options.binary, folder, options.nodes, "none") as cluster:
            cluster.start()
            place = tables.Place(options.lake, cluster.endpoints("rig"), cluster.keys)
            tables.set_up(place, recorder, options)
            cluster.set_cloud(profile=options.profile)
            with ExitStack() as load:
                relays, sites = list(_relays(options, cluster)), ["east", "west"]
                endpoints = [cluster.endpoints(site) for site in sites]
                clients, undead = _clients(options, cluster.keys, folder, endpoints, load)
                dealer = faults.Faults(cluster, recorder, options, relays, clients, sites)
                dealer.run(options.faults.replace(",", " ").split(), record.now() + options.seconds)
                _await_zombies(undead, options, recorder)
                time.sleep(2 * options.calm)
            for relay in relays:
                relay.kill()
            cluster.set_cloud(profile="none")
            tables.finish(place, recorder)
        return verify(record.load([folder]))

    return shared.in_folder(options, check)


def run_set_up(options):
    """Creates the tables. Run it once, with the sizes that `lake-load` will get."""
    tables.set_up(_place(options), record.Recorder(options.out, "set-up"), _settle_sizes(options))


def run_load(options):
    """Runs one machine's clients against a lake, and records what they see."""
    recorder = record.Recorder(options.out, "load")
    keys, folder = shared.keys(_settle_sizes(options)), options.out.resolve()
    with ExitStack() as load:
        clients, undead = _clients(options, keys, folder, [options.endpoints], load)
        time.sleep(options.seconds)
        _await_zombies(undead, options, recorder)
        for client in clients:
            if (client.exit_code() or -9) not in (-9, -15):
                recorder.note("trouble", checker="no crash", evidence=client.last_words())


def run_client(options):
    """One process of `lake-load`."""
    options = Namespace(**options.orders | {"out": Path(options.orders["out"])})
    place, recorder = (
        _place(options),
        record.Recorder(options.out, f"{options.kind}{options.index}"),
    )
    if options.kind == "zombie":
        share = zombies.cases(options)[options.index :: options.zombies]
        return zombies.run(place, recorder, options, share)
    threading.excepthook = lambda fault: (threading.__excepthook__(fault), os._exit(1))
    share = actors.cast(options)[options.index :: options.processes]
    cast = [kind(place, recorder, options, number) for kind, number in share]
    for actor in cast:
        threading.Thread(target=actor.run, daemon=True).start()
    while True:
        record.sleep(10)
        for actor in [actor for actor in cast if actor.last_turn < record.now() - HUNG_SECONDS]:
            cast.remove(actor)
            evidence = f"a {type(actor).__name__} has been in one turn since {actor.last_turn}"
            recorder.note("trouble", checker="no hang", evidence=evidence)


def run_finish(options):
    """Once every load has stopped and the store is healed, records the state of each table."""
    tables.finish(_place(options), record.Recorder(options.out, "finish"))


def run_verify(options):
    """Checks the records of `lake-setup`, every `lake-load` and `lake-finish`."""
    return verify(record.load(options.records), options.clock_error).show()
