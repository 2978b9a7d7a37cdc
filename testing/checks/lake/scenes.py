"""Races that chance seldom brings about. A client stages each on tables of its own."""

import random
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from urllib.parse import urlsplit

import ledgerline as ll
import pyarrow as pa

from ..record import now, sleep
from ..rig.process import Process
from .actors import Actor
from .client import Client, patiently
from .gate import gated
from .historians import STILL
from .keepers import PATIENCE, row, tags, wait_for
from .tables import LONG, SCHEMA

PLAIN = {"compression": "none"}  # so that a value can be found in a file's bytes
RENEWED = 15  # seconds by which a compactor has renewed its reservation
OVERWRITE = "engine's overwrite"  # played in `iceberg.py`, as it needs PyIceberg


def is_segment_put(method, path):
    return method == "PUT" and "/log/" in path


class Director(Actor):
    """Its `play` gives what it found and what it might have, or None if faults spoiled it."""

    scene = None
    timeouts = (None,)

    def __init__(self, place, recorder, options, number):
        super().__init__(place, recorder, options, number)
        self.place, self.recorder, self._hold = place, recorder, None
        self.gated = gated(place, self._passing)

    def _passing(self, when, method, path):
        if when == "before" and (hold := self._hold):
            is_wanted, arrived, released = hold
            if is_wanted(method, path):
                arrived.set()
                released.wait()

    @contextmanager
    def holding(self, is_wanted):
        """Holds up such requests, at the gate. Gives an event that the first of them sets."""
        _, arrived, released = self._hold = is_wanted, threading.Event(), threading.Event()
        try:
            yield arrived
        finally:
            self._hold = None
            released.set()

    def behind_the_gate(self):
        return Client(self.gated, self.recorder, "direct").lake

    def create(self, schema=SCHEMA, span=LONG, **more):
        self.names.append(name := f"race_{secrets.token_hex(6)}")
        return name, self.client.lake.create_table(name, schema, retention=span, grace=span, **more)

    def settled(self, call):
        """What the call gives, or after a doubt its commit's version, or None if it has none."""
        try:
            return call()
        except ll.CommitUnknownError as error:
            commit_id = error.commit_id
        try:
            commit = patiently(lambda: self.client.lake.resolve(commit_id))
        except ll.UnavailableError as error:
            raise RuntimeError(f"{commit_id} stayed in doubt") from error
        return commit and commit.version

    def tags(self, name, **when):
        return patiently(lambda: tags(self.connect().lake.table(name).scan(**when)))

    def turn(self):
        self.names = []
        if outcome := self.play():
            found, allowed = outcome
            facts = {"tables": self.names, "found": found, "allowed": allowed}
            self.client.note("scene", scene=self.scene, **facts)
        for name in self.names:
            self.client.lake.drop_table(name)


class Staller(Director):
    """Reads a time while a commit that is dated before it is on its way to a quiet table."""

    scene = "stalled put"

    def play(self):
        name, table = self.create()
        table.append(row(1))
        with self.behind_the_gate() as lake, ThreadPoolExecutor(1) as pool:
            with self.holding(is_segment_put) as held:
                write = pool.submit(lake.table(name).append, row(2))
                if not held.wait(PATIENCE):
                    return None
                sleep(STILL)
                then = datetime.fromtimestamp(now(), UTC)
                sleep(STILL)
                first = self.first_read(name, then)
            write.result()
        if first is None:
            return None
        return [self.tags(name, as_of=then), self.tags(name)], [[first, [1, 2]]]

    def first_read(self, name, then):
        return self.tags(name, as_of=then)


class ReadOnlyStaller(Staller):
    """Its reader may not write, so it is refused unless a relay closes the time."""

    scene = "stalled put, read-only"

    def first_read(self, name, then):
        with Client(self.place, self.recorder, read_only=True).lake as lake:
            try:
                return tags(lake.table(name).scan(as_of=then))
            except ll.UnavailableError:
                return None


class Pruner(Director):
    """Deletes the lines that have no order, while orders and then their lines are saved."""

    scene = "write from two tables"

    def play(self):
        (orders, one), (lines, other) = self.create(), self.create()
        for table in (one, other):
            table.append(row(1))
        slow = urlsplit(random.choice([one, other]).scan().files()[0]).path.partition("/data/")[0]
        statement = f"DELETE FROM {lines} WHERE tag NOT IN (SELECT tag FROM {orders})"
        with self.behind_the_gate() as lake, ThreadPoolExecutor(1) as pool:
            with self.holding(lambda _, path: f"{slow}/" in path) as held:
                prune = pool.submit(lake.sql, statement)
                if not held.wait(PATIENCE):
                    return None
                sleep(0.5)  # for its reads of the other table
                for table in (one, other):
                    table.append(row(2))
            with suppress(ll.ConflictError):
                prune.result()
        return self.tags(lines), [[1, 2]]


class Scripter(Director):
    """Runs a script that fails after a write. Its error must not say that nothing was saved."""

    scene = "failing script"

    def play(self):
        name, _ = self.create()
        failures = [f"UPDATE {name} SET n = n / id", "DELETE FROM nowhere", "SELECT 1 FROM nowhere"]
        script = f"INSERT INTO {name} VALUES (0, 1, 0, 0); {random.choice(failures)}"
        try:
            self.client.lake.sql(f"{script}; INSERT INTO {name} VALUES (0, 2, 0, 0)")
            told = "saved"
        except (ll.IndeterminateError, ll.CommitUnknownError):
            told = "unknown"
        except ll.LedgerlineError:
            told = "not saved"
        return [told, self.tags(name)], [["unknown", [1]], ["unknown", []], ["not saved", []]]


class Eraser(Director):
    """Erases a row by the steps of SECURITY.md, while a rival compactor is copying it."""

    scene = "erasure"

    def play(self):
        secret = secrets.token_hex(12)
        name, table = self.create(pa.schema([("who", pa.string())]), properties=PLAIN)
        for part in range(6):
            table.append({"who": [f"{part}-{n}" for n in range(10)] + [secret] * (part == 0)})
        if not self._holding(table, secret):
            return "the secret is not to be seen even before its erasure", []
        command = [self.options.binary, "--lake", self.gated.uri, "compact", name]
        rival = Process(f"rival{self.number}", command, self.options.out, self.gated.variables())
        with ThreadPoolExecutor(1) as pool:
            try:
                with self.holding(
                    lambda method, path: method == "PUT" and "/data/" in path
                ) as held:
                    rival.start()
                    if not held.wait(PATIENCE):
                        return None
                    table.delete(f"who = '{secret}'")
                    erasure = pool.submit(table.compact, effort="full")
                    wait([erasure], RENEWED)
                erasure.result()
                wait_for(lambda: rival.exit_code() is not None)
            finally:
                rival.kill()
        return self._holding(table, secret), [[]]

    def _holding(self, table, secret):
        """The table's live files that hold the value."""

        def holds(file):
            status, _, body = self.place.s3().request("GET", file.removeprefix("s3:/"))
            if status != 200:
                raise ll.UnavailableError(f"{file} got {status}")
            return secret.encode() in body

        return list(filter(holds, table.scan().files()))


DIRECTORS = [Staller, ReadOnlyStaller, Pruner, Scripter, Eraser]
