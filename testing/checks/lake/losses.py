"""The bucket loses segments whose window has passed. Nobody may then take an older version for the
latest, or be given a version's number again. Each case has a lake and a relay of its own."""

import itertools
import random
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import ledgerline as ll

from .. import options as shared
from .. import record
from ..rig.cluster import Cluster
from ..rig.process import Process, wait_until
from .client import Client
from .keepers import PATIENCE, row, tags
from .tables import SCHEMA, Place

WINDOWS = {"table": 5, "lake": 1}  # seconds, by docs/guarantees.md
WAYS = ["direct", "inbox", "relay"]
ENDINGS = ["waits", "closes", "relay dies"]
LOSSES = [
    "last",
    "last three",
    "one before the last",
    "last, and the bookmark",
    "last, and receipts",
]
CASES = [
    (log, via, ending, loss)
    for log, via, ending, loss in itertools.product(WINDOWS, WAYS, ENDINGS, LOSSES)
    # Closing ends the window of the handle's own committer. A relay's bookmark lags by a minute.
    if not (via == "relay" and (ending == "closes" or loss == "last, and receipts"))
]


def add_command(command):
    parser = command("losses", run)
    shared.add_binary(parser)
    parser.add_argument("--cases", type=int, default=len(CASES))
    parser.add_argument("--slack", type=float, default=0, help="seconds added to each window")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.set_defaults(out=None)


def _listed(place, prefix):
    bucket, _, lake = place.uri.removeprefix("s3://").partition("/")
    query = {"list-type": 2, "prefix": f"{lake}/{prefix}"}
    keys = re.findall(
        "<Key>(.*?)</Key>", place.s3().request("GET", f"/{bucket}", query=query)[2].decode()
    )
    return sorted((f"/{bucket}/{key}" for key in keys), key=lambda key: key.rpartition("/")[2])


def _lose(place, home, loss):
    segments = _listed(place, f"{home}/log/")
    lost = {"last three": segments[-3:], "one before the last": segments[-2:-1]}.get(
        loss, segments[-1:]
    )
    guards = _listed(place, f"{home}/end")
    lost += [key for key in guards if ("receipts" if "/ends/" in key else "bookmark") in loss]
    for key in lost:
        if (status := place.s3().request("DELETE", key)[0]) != 204:
            raise RuntimeError(f"{key} could not be deleted: {status}")


def _write(lake, log, dice):
    """Fills two tables, alone or by transactions, and gives the last commit to the first."""
    tables = [lake.create_table(name, SCHEMA) for name in "ab"]
    for tag in range(dice.choice([4, 6, 40])):
        with lake.transaction() as tx:
            for table in tables if log == "lake" else tables[:1]:
                tx.table(table).append(row(tag))
        record.sleep(dice.choice([0, 0, 0.1]))
    return tx.commits["a"]


def _looks(last):
    """Each says whether what it found is right."""
    due = list(range(last.version))
    return {
        "scan": lambda lake: tags(lake.table("a").scan())[: len(due)] == due,
        "count": lambda lake: lake.table("a").scan().count() >= len(due),
        "version": lambda lake: lake.table("a").version() >= last.version,
        "snapshot": lambda lake: lake.snapshot().versions["a"] >= last.version,
        "append": lambda lake: lake.table("a").append(row(100)).version > last.version,
        "resolve": lambda lake: lake.resolve(last.id) is not None,
    }


def _play(options, cluster, endpoints, number, case, report):
    (log, via, ending, loss), dice = case, random.Random(f"{options.seed} {number}")
    place, address = (
        Place(f"s3://corvid/losses{number}", endpoints, cluster.keys),
        next(cluster.addresses),
    )
    recorder = record.Recorder(cluster.folder, f"case{number}")
    with ExitStack() as stack:

        def connect(via, **more):
            return stack.enter_context(Client(place, recorder, via, 5, **more).lake)

        connect("direct", create=True).create_table("first", SCHEMA)
        command = [options.binary, "--lake", place.uri, "relay", "--listen", address]
        relay = Process(
            f"relay{number}", command, cluster.folder, place.variables(), address
        ).start()
        stack.callback(relay.kill)
        wait_until(relay.healthy, PATIENCE)
        writer = connect(via)
        last = _write(writer, log, dice)
        if ending == "closes":
            writer.close()
        else:
            record.sleep(WINDOWS[log] + options.slack)
        if ending == "relay dies":
            relay.kill()
            wait_until(relay.start().healthy, PATIENCE)
        _lose(place, "lake" if log == "lake" else f"tables/{last.id.split('-')[0]}", loss)
        looks = list(itertools.product(_looks(last).items(), ["direct", "auto"]))
        for (name, is_right), way in dice.sample(looks, len(looks)):
            try:
                if not is_right(connect(way)):
                    report.violated("noticed", f"case {number} {case}: {name} by {way} went back")
                report.figures["right all the same"] += 1
            except (ll.CorruptError, ll.CommitUnknownError) as error:
                report.figures[type(error).__name__] += 1
        with suppress(ll.CorruptError):
            connect("direct").verify()
            report.violated("noticed", f"case {number} {case}: `verify` passed")
        report.figures["cases"] += 1


def _check(options, folder):
    report, cases = record.Report(), random.Random(options.seed).sample(CASES, options.cases)
    with Cluster(options.binary, folder, 1, "none") as cluster, ThreadPoolExecutor(8) as pool:
        cluster.start()
        cluster.addresses = iter(list(itertools.islice(cluster.addresses, len(cases))))
        endpoints = cluster.endpoints("clients")
        calls = [
            pool.submit(_play, options, cluster, endpoints, *it, report) for it in enumerate(cases)
        ]
        for case, call in zip(cases, calls, strict=True):
            if error := call.exception():
                report.violated("sound", f"{case}: {error!r}")
    return report


def run(options):
    """Deletes segments once their window has passed, and demands that each loss is noticed."""
    return shared.in_folder(options, lambda folder: _check(options, folder))
