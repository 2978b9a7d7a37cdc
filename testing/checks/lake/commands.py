"""The lake check, whole on one machine or in parts on several."""

import json
import os
import shlex
import threading
import time
from argparse import Namespace
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from .. import options as shared
from .. import record
from ..rig import faults
from ..rig.cluster import Cluster
from ..rig.process import FAKETIME, Process, wait_until
from . import counters, crowds, load, losses, sequences, subscribers, tables, upkeep, zombies
from .marks import Marks
from .verify import faces_that_saved, verify

HUNG_SECONDS = 600


def add_commands(command):
    whole, part = command("lake", run_whole), command("lake-load", run_load)
    set_up, finish = command("lake-setup", run_set_up), command("lake-finish", run_finish)
    shared.add_rig(whole, faults.STORE + faults.LAKE + faults.SERVERS, store_skew=2)
    whole.epilog = f"More faults, for all of which `meddling` stands: {', '.join(faults.MEDDLING)}"
    whole.epilog += f". And these: {', '.join(faults.GATEWAY + faults.RESTARTS)}"
    whole.add_argument("--relays", type=int, default=2)
    whole.add_argument("--vouchers", action="store_true", help="prove rights to them by vouchers")
    whole.add_argument("--staging", action="store_true", help="demand rows that are staged at them")
    whole.add_argument("--passing", action="store_true", help="demand reads that they pass on")
    whole.add_argument("--maintainers", type=int, default=0)
    whole.add_argument("--stragglers", type=int, default=0, help="readers' processes on slow links")
    whole.add_argument("--leap", type=float, help="after so many seconds, 9.5 minutes pass at once")
    for parser in (part, set_up, finish):
        shared.add_target(parser)
    for parser in (whole, part, set_up, finish):
        parser.add_argument("--lake", default="s3://corvid/lake")
    for parser in (whole, part, set_up):
        load.add_flags(parser)
    part.add_argument("--freeze", type=float, default=60, help="seconds that a zombie is frozen")
    part.add_argument("--clocks", action="store_true", help="let `deal` set each client's clock")
    part.add_argument("--catalogs", help="URLs of `ledgerline iceberg`, for --engines")
    command("lake-client", run_client).add_argument("orders", type=json.loads)
    command("lake-subscribers", subscribers.run).add_argument("orders", type=json.loads)
    judge = command("lake-verify", run_verify)
    shared.add_records(judge)
    judge.add_argument(
        "--fault", nargs=2, type=float, action="append", default=[], metavar=("START", "END"),
        help="Unix times of a fault that you dealt, during which the rate is not demanded",
    )  # fmt: skip
    for parser in (whole, judge):
        parser.add_argument("--trimmed", action="store_true", help="demand a trimmed lake log")
    shared.add_binary(command("keys", run_keys))
    sequences.add_command(command)
    losses.add_command(command)


def _place(options):
    catalogs, vouches = getattr(options, "catalogs", ""), getattr(options, "vouchers", False)
    return tables.Place(options.lake, options.endpoints, shared.keys(options), catalogs, vouches)


def _starter(options, keys, folder, endpoints, stack):
    """Gives a way to start processes of a kind. They take the lists of endpoints in turn."""

    def start(kind, index, count, skewable):
        orders = {name: value for name, value in vars(options).items() if name != "run"}
        orders |= {"kind": kind, "index": index, "count": count, "out": folder}
        orders["endpoints"] = endpoints[index % len(endpoints)]
        command, env = shared.child(keys, "lake-client", json.dumps(orders, default=str))
        env |= {"LEDGERLINE_THREADS": "1"} if kind == "crowd" else {}
        process = Process(f"{kind}{index}", command, folder, env, skewable=skewable)
        stack.callback(process.kill)
        return process.start()

    def start_all(kind, count):
        skewed = kind == "client" and "skew_client" in getattr(options, "faults", "")
        settable = kind == "client" and options.clocks
        return [start(kind, n, count, settable or (skewed and n % 3 == 1)) for n in range(count)]

    return start_all


def _clients(options, start, recorder):
    """The clients; the zombies; and those that keep notes, whom the rig never kills or freezes."""
    demands = {"rate": load.offered(options), "sustain": options.sustain}
    demands |= {"faces": load.faces(options), "notes": load.notes(options)}
    demands |= {"scenes": load.played(options)}
    recorder.note("load", site=options.site, **demands)
    clients = start("client", options.processes) + start("engine", options.engines)
    clients += start("crowd", bool(options.crowd))
    auditors = start("auditor", 2 if load.keeps_notes(options) else 0)
    auditors += start("overtaker", options.overtakers)
    return clients, start("zombie", options.zombies), auditors


def _server(options, cluster, name, verb, skewable=False):
    """Starts a relay, a catalog or a maintainer, and gives the URL by which others reach it."""
    keys, address = cluster.keys, next(cluster.addresses)
    url = f"http://{cluster.network.link('anyone', name, cluster.front(name, address))}"
    vouches = options.vouchers or (verb == "relay" and options.followers > 0)
    env = tables.Place(options.lake, cluster.endpoints(name), keys, vouches=vouches).variables()
    env["LEDGERLINE_ICEBERG_TOKEN"] = keys["secret_access_key"]
    env["LEDGERLINE_ICEBERG_READ_TOKEN"] = keys["read_only_secret_access_key"]
    # Half of them send their readers on to the others, and with --passing all do.
    if verb == "relay" and (options.passing or not skewable):
        env["LEDGERLINE_TABLE_READ_RATE"] = "1"
    command = [options.binary, "--lake", options.lake, verb, "--listen", address]
    command += ["--advertise", url] if verb == "relay" else []
    command += ["--key-memory", "1MB"] if verb == "maintain" and options.sharers else []
    server = Process(name, command, cluster.folder, env, address, skewable or cluster.meddled)
    cluster.callback(server.kill)
    return server.start(), url


def _servers(options, cluster):
    """The relays, and the other servers."""
    start = partial(_server, options, cluster)
    relays = [start(f"relay{n}", "relay", n % 2 == 1)[0] for n in range(options.relays)]
    catalogs = dict(start(f"catalog{n}", "iceberg") for n in range(2 if options.engines else 0))
    options.catalogs = ",".join(catalogs.values())
    maintainers = [start(f"maintainer{n}", "maintain")[0] for n in range(options.maintainers)]
    return relays, [*catalogs, *maintainers]


def _note_crashes(processes, recorder):
    for process in processes:
        if (process.exit_code() or -9) not in (-9, -15):
            recorder.note("trouble", checker="no crash", evidence=process.last_words())


def _await_zombies(undead, options, recorder, wait_until=wait_until):
    patience = (len(zombies.cases(options)) / max(1, len(undead)) + 1) * (options.freeze + 300)
    wait_until(lambda: all(zombie.exit_code() is not None for zombie in undead), patience)
    for zombie in undead:
        if zombie.exit_code() != 0:
            checker = "no hang" if zombie.exit_code() is None else "no crash"
            recorder.note("trouble", checker=checker, evidence=zombie.last_words())


def _await_notes(options, folder, wait_until):
    """Some turns take longer than a short run's faults, and a run without one shows nothing."""
    wanted = {*load.notes(options), *load.played(options)}

    def noted():
        return {event.get("scene", event["event"]) for event in record.load([folder])}

    wait_until(lambda: not wanted or wanted <= noted(), 300)


def _fault_names(options):
    names = options.faults.replace("meddling", ",".join(faults.MEDDLING))
    return names.replace(",", " ").split()


def _notes_are_late(options, folder):
    """Gives a test of whether a maintainer might soon expire a version that nobody has noted."""
    marks, start, names = Marks(folder), time.monotonic(), upkeep.audited(options)

    def late():
        noted = max(start, min(marks.read(name)[1] for name in names))
        return time.monotonic() - noted > options.retention * 2 / 3

    return late


def _under_faults(options, cluster, recorder):
    with ExitStack() as stack:
        (relays, servers), sites = _servers(options, cluster), ["east", "west"]
        for server in relays + servers:
            stack.callback(server.kill)
        has_met_its_aim = stack.enter_context(counters.noting(relays, recorder, options))
        endpoints = [cluster.endpoints(site) for site in sites]
        start = _starter(options, cluster.keys, cluster.folder, endpoints, stack)
        clients, undead, auditors = _clients(options, start, recorder)
        slow = [
            cluster.endpoints(f"far{n}", crowds.round_trip(n)) for n in range(options.stragglers)
        ]
        start = _starter(options, cluster.keys, cluster.folder, slow, stack)
        clients += start("straggler", options.stragglers)
        dealer = faults.Faults(cluster, recorder, options, relays, clients, sites, servers)
        maintainers = [server for server in servers if server.name.startswith("maintainer")]
        dealer.hold_while(maintainers, _notes_are_late(options, cluster.folder))
        if options.sql or options.engines:  # slow starters, whom early faults would miss
            wanted = set(load.faces(options))
            wait_until(lambda: wanted <= faces_that_saved(record.load([cluster.folder])), 300)
        if options.leap:
            dealer.run([], options.leap)
            dealer.leap()
        dealer.run(_fault_names(options), options.seconds)
        dealer.thaw_all()
        _await_zombies(undead, options, recorder, dealer.wait_until)
        _await_notes(options, cluster.folder, dealer.wait_until)
        dealer.wait_until(has_met_its_aim, 300)
        dealer.rest(2 * options.calm)
        recorder.note("load ended")
        _note_crashes(clients + auditors + relays + servers, recorder)


def run_whole(options):
    """Starts a store, servers and clients, deals them faults, and checks the record."""
    load.settle(options)
    meddled = any(name in faults.MEDDLING + faults.GATEWAY for name in _fault_names(options))
    options.clocks = "wrong_client_clock" in _fault_names(options)
    if options.leap and not FAKETIME:
        raise SystemExit("--leap needs libfaketime")

    def check(folder):
        recorder, behind = record.Recorder(folder, "rig"), faults.LEAP_SECONDS * bool(options.leap)
        record.share_clock(folder / "clock")
        record.set_behind(behind)
        with Cluster(options.binary, folder, options.nodes, "none", behind, meddled) as cluster:
            cluster.start()
            place = tables.Place(options.lake, cluster.endpoints("rig"), cluster.keys)
            tables.set_up(place, recorder, options)
            cluster.set_cloud(profile=options.profile)
            _under_faults(options, cluster, recorder)
            cluster.set_cloud(profile="none")
            tables.finish(place, recorder)
        return verify(record.load([folder]), trimmed=options.trimmed or bool(options.leap))

    return shared.in_folder(options, check)


def run_keys(options):
    """Prints, for a shell, the credentials and tokens that relays and catalogs need."""
    keys = shared.keys(options)
    names = {
        "AWS_ACCESS_KEY_ID": "access_key_id",
        "AWS_SECRET_ACCESS_KEY": "secret_access_key",
        "LEDGERLINE_ICEBERG_TOKEN": "secret_access_key",
        "LEDGERLINE_ICEBERG_READ_TOKEN": "read_only_secret_access_key",
    }
    for variable, key in names.items():
        print(f"export {variable}={shlex.quote(keys[key])}")


def run_set_up(options):
    """Creates the tables. Run it once, with the sizes that `lake-load` will get."""
    tables.set_up(_place(options), record.Recorder(options.out, "set-up"), load.settle(options))


def run_load(options):
    """Runs one machine's clients against a lake, and records what they see."""
    recorder = record.Recorder(options.out, "load")
    keys, folder = shared.keys(load.settle(options)), options.out.resolve()
    with ExitStack() as stack:
        start = _starter(options, keys, folder, [options.endpoints], stack)
        clients, undead, auditors = _clients(options, start, recorder)
        time.sleep(options.seconds)
        _await_zombies(undead, options, recorder)
        recorder.note("load ended")
        _note_crashes(clients + auditors, recorder)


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
    share = load.cast(options, options.kind)[options.index :: options.count]
    cast = [kind(place, recorder, options, number) for kind, number in share]
    for actor in cast:
        threading.Thread(target=actor.run, daemon=True).start()
    while True:
        record.sleep(10)
        for actor in [actor for actor in cast if actor.last_turn < time.monotonic() - HUNG_SECONDS]:
            cast.remove(actor)
            evidence = f"a {type(actor).__name__} has been in one turn for {HUNG_SECONDS} s"
            recorder.note("trouble", checker="no hang", evidence=evidence)


def run_finish(options):
    """Once every load has stopped and the store is healed, records the state of each table."""
    tables.finish(_place(options), record.Recorder(options.out, "finish"))


def run_verify(options):
    """Checks the records of `lake-setup`, every `lake-load` and `lake-finish`."""
    events, spells = record.load(options.records), [tuple(spell) for spell in options.fault]
    return verify(events, options.clock_error, spells, options.trimmed).show()
