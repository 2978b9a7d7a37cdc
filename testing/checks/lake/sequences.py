"""Random sequences of every operation, by several processes in turn, against lists of dicts."""

import random
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import cache
from multiprocessing import get_context

import ledgerline as ll
import pyarrow as pa

from .. import options as shared
from .. import record
from ..rig.cluster import Cluster

KEYS = 30
RETENTION = 6
VIAS = ["direct", "inbox", "auto"]


def add_command(command):
    parser = command("sequences", run)
    shared.add_binary(parser)
    parser.add_argument("--sequences", type=int, default=20)
    parser.add_argument("--steps", type=int, default=150, help="in each sequence")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.set_defaults(out=None)


@cache
def _lake(via, options):
    return ll.open("s3://corvid/lake", dict(options), create=True, via=via)


def _perform(via, options, name, calls):
    """Runs in a worker. Several calls make a transaction. Gives the table's version afterwards."""
    lake = _lake(via, options)
    table = lake.table(name)
    if len(calls) > 1:
        with lake.transaction() as tx:
            for method, *arguments in calls:
                getattr(tx.table(table), method)(*arguments)
    else:
        [(method, *arguments)] = calls
        getattr(table, method)(*arguments)
    return table.version()


def _sorted(rows):
    return sorted(repr(sorted(row.items())) for row in rows)


class Sequence:
    """`versions` holds the columns beyond id and n, and the rows, of each version."""

    def __init__(self, lake, name, seed):
        self.lake, self.name, self.random = lake, name, random.Random(seed)
        schema = pa.schema([("id", pa.int64()), ("n", pa.int64())])
        partition = self.random.choice([None, ["bucket(3, id)"]])
        spans = {"retention": self.random.choice([RETENTION, 3600]), "grace": 3600}
        self.table = lake.create_table(name, schema, key=["id"], partition_by=partition, **spans)
        self.retention, self.versions, self.pins = spans["retention"], [([], [])], {}
        self.began = [time.monotonic()]

    def _new_rows(self, extra, low=0, high=KEYS):
        ids = self.random.sample(range(low, high), self.random.randint(1, min(6, high - low)))
        return [{"id": id} | {c: self.random.randrange(99) for c in ["n", *extra]} for id in ids]

    def _row_change(self, extra, rows):
        """A call, and the rows after it."""
        low = self.random.randrange(KEYS)
        high = self.random.randint(low + 1, min(KEYS, low + 8))
        where, inside = f"id >= {low} and id < {high}", range(low, high)
        outside = [row for row in rows if row["id"] not in inside]
        new, within = self._new_rows(extra), self._new_rows(extra, low, high)
        others = [row for row in rows if row["id"] not in {row["id"] for row in new}]
        bumped = [row | {"n": row["n"] + (row["id"] in inside)} for row in rows]
        choices = [
            (("append", new), rows + new),
            (("upsert", new), others + new),
            (("delete", where), outside),
            (("delete", f"n % 7 = {low % 7}"), [row for row in rows if row["n"] % 7 != low % 7]),
            (("update", {"n": "n + 1"}, where), bumped),
            (("overwrite", within, where), outside + within),
        ]
        return self.random.choice(choices)

    def _column_change(self, extra, rows):
        new = self.random.choice([name for name in "abcde" if name not in extra])
        if not extra or (len(extra) < 3 and self.random.random() < 0.4):
            call = ("add_column", pa.field(new, pa.int64()))
            return [call], ([*extra, new], [row | {new: None} for row in rows])
        old = self.random.choice(extra)
        if self.random.random() < 0.5:
            rows = [{new if c == old else c: v for c, v in row.items()} for row in rows]
            return [("rename_column", old, new)], ([new if c == old else c for c in extra], rows)
        rows = [{c: v for c, v in row.items() if c != old} for row in rows]
        return [("drop_column", old)], ([c for c in extra if c != old], rows)

    def plan(self):
        """The next calls, and what the table must hold after them."""
        (extra, rows), draw = self.versions[-1], self.random.random()
        if draw < 0.16:
            return [("compact" if draw < 0.08 else "vacuum",)], (extra, rows)
        if draw < 0.22:
            return self._column_change(extra, rows)
        if draw < 0.28:
            retained = [v for v in range(len(self.versions)) if self._promised(v, margin=60)]
            version = self.random.choice(retained + list(self.pins.values()))
            return [("restore", version)], self.versions[version]
        calls = []
        for _ in range(self.random.choice([1, 1, 1, 2, 4])):
            call, rows = self._row_change(extra, rows)
            calls.append(call)
        return calls, (extra, rows)

    def _promised(self, version, margin=2):
        if version == len(self.versions) - 1 or version in self.pins.values():
            return True
        return time.monotonic() + margin < self.began[version + 1] + self.retention

    def step(self, perform, report):
        began, (calls, after) = time.monotonic(), self.plan()
        via = self.random.choice(VIAS)
        try:
            version = perform(via, self.name, calls)
        except ll.ConflictError as error:
            report.violated("no race, no conflict", f"{error}, for {calls}")
            version = perform(via, self.name, calls)
        while len(self.versions) <= version:
            self.versions.append(after)
            self.began.append(began)
        self.versions[-1] = after
        if self.random.random() < 0.03:
            pin = f"{self.name}-{version}-{len(self.pins)}"
            self.pins[pin] = self.lake.snapshot([self.name]).pin(pin).versions[self.name]
        return calls

    def compare(self, version, report, context):
        try:
            found = self.table.scan(version=version).to_arrow()
        except ll.ExpiredError:
            report.figures["versions found expired"] += 1
            if self._promised(version):
                report.violated("kept", f"{self.name} {version} expired early, {context}")
            return
        report.figures["versions compared"] += 1
        extra, rows = self.versions[version]
        if found.column_names != ["id", "n", *extra] or _sorted(found.to_pylist()) != _sorted(rows):
            evidence = f"{self.name} {version}, {context}: {found.to_pylist()} should be {rows}"
            report.violated("exact", evidence)

    def end(self, report):
        """Every version is compared. Then pins must outlive a rename, a drop and a vacuum."""
        self.table.vacuum(full=True)
        self.table.verify()
        for version in range(len(self.versions)):
            self.compare(version, report, "at the end")
        self.lake.rename_table(self.name, f"{self.name}-renamed")
        self.compare(len(self.versions) - 1, report, "after a rename")
        self.lake.drop_table(f"{self.name}-renamed")

    def compare_pins(self, report):
        for pin, version in self.pins.items():
            report.figures["pins read after a drop"] += 1
            found = self.lake.snapshot(pin=pin).table(self.name).scan().to_arrow().to_pylist()
            if _sorted(found) != _sorted(self.versions[version][1]):
                report.violated("kept", f"{pin} holds {found}")


def _check(options, folder):
    report = record.Report()
    with Cluster(options.binary, folder, 3, "none") as cluster, ExitStack() as stack:
        cluster.start()
        keys = {key: cluster.keys[key] for key in ("access_key_id", "secret_access_key")}
        place = (("endpoint", cluster.endpoints("clients")), ("region", "us-east-1"), *keys.items())
        spawn = get_context("spawn")
        workers = {via: stack.enter_context(ProcessPoolExecutor(1, spawn)) for via in VIAS}

        def perform(via, name, calls):
            return workers[via].submit(_perform, via, place, name, calls).result()

        lake, seeds = _lake("direct", place), range(options.seed, options.seed + options.sequences)
        sequences = [Sequence(lake, f"sequence{seed}", seed) for seed in seeds]
        for step in range(options.steps):
            if step == options.steps // 2:
                time.sleep(RETENTION)  # so that even a short run sees versions expire
            for sequence in sequences:
                calls = sequence.step(perform, report)
                report.figures.update(call[0] for call in calls)
                sequence.compare(len(sequence.versions) - 1, report, f"after {calls}")
        for sequence in sequences:
            sequence.end(report)
        time.sleep(RETENTION + 2)
        report.figures["tables purged"] = lake.vacuum(full=True).tables_purged
        for sequence in sequences:
            sequence.compare_pins(report)
    return report


def run(options):
    """Compares random sequences of operations with a plain model, at every version."""
    return shared.in_folder(options, lambda folder: _check(options, folder))
