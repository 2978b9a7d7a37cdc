"""Writes of every kind to a table whose subscribers are killed and frozen."""

import json
import random
import secrets
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from time import monotonic

import ledgerline as ll
import pyarrow as pa

from .. import options as shared
from .. import record
from ..record import now, sleep
from ..rig.process import Process
from .client import Client, new_tag, patiently
from .deliveries import COPIER, Event, Row, Step, Versions, misdelivered, reached, without_nulls
from .statements import KEYS, Redoer, random_row, some_rows
from .tables import LONG, SCHEMA

ROUNDS, ROUND_SECONDS = 6, 4
CATCH_UP_SECONDS = 240
CASTS = [["plain", "old rows", COPIER], ["also plain", "named", COPIER]]
COPY = pa.schema([*SCHEMA, ("kind", pa.string()), ("version", pa.int64())])
FROM_FRAME = "INSERT OR REPLACE INTO {} (id, tag, n, lane) SELECT id, $tag, {}, lane FROM frame"

Role = Callable[[ll.Lake, ll.Table], None]


class Publisher(Redoer):
    """One process of subscribers is frozen past the retention, and the other is killed often."""

    scene = "subscribers"
    retention = 4
    refusals: tuple[type[Exception], ...] = (ll.UnavailableError, ll.ExpiredError)

    def roles(self) -> list[Role]:
        return [self._stream, self._stream, self._statement, self._clean]

    def play(self) -> tuple[list[str], list[list[str]]]:
        roles = [*self.roles(), self._transact, self._abort, self._from_frame, self._compact]
        self._saved, self._sent, self._faults, self._counts = [], {}, [], Counter()
        with ExitStack() as stack, ThreadPoolExecutor(len(roles)) as pool:
            ways = random.choices(["auto", "auto", "auto", "inbox", "direct"], k=len(roles))
            lakes = [stack.enter_context(Client(self.place, self.recorder, it).lake) for it in ways]
            table = self._create(pool, lakes)
            processes = [self._start(cast, stack) for cast in CASTS]
            frozen, killed = random.sample(processes, 2)
            self._await_subscribers(processes)
            table.configure(retention=self.retention)  # only now do the names have places
            for number in range(ROUNDS):
                self._end = monotonic() + ROUND_SECONDS
                calls = pool.map(self._repeat, roles, lakes)
                sleep(random.uniform(0, ROUND_SECONDS))
                if number in (0, ROUNDS - 1):
                    frozen.thaw() if number else frozen.freeze()
                elif killed.exit_code() is None:
                    killed.kill()
                    killed.start()
                list(calls)
                self.between_rounds(table)
            self._put(table, some_rows())
            events = self._await_subscribers(processes)
        self._faults += patiently(lambda: list(self._judge(table, events)))
        self._counts.update(it[0] for _, it in self._saved)
        self._counts.update(it.get("error", it["event"]) for it in events)
        self.client.note("tally", counts={f"{self.scene}: {k}": n for k, n in self._counts.items()})
        if not self._faults:
            for path in self._folder.iterdir():
                path.write_text("")  # it stays, since the rig may be about to read it
        return self._faults[:5], [[]]

    def _create(self, pool: ThreadPoolExecutor, lakes: list[ll.Lake]) -> ll.Table:
        """All the writers create the table at once."""
        self._name = f"race_{secrets.token_hex(6)}"
        how = {"key": ["id"], "retention": LONG, "grace": LONG, "exist_ok": True}
        tables = list(pool.map(lambda it: it.create_table(self._name, SCHEMA, **how), lakes))
        self.names.append(self._name)
        self._put(tables[0], [random_row(key) for key in range(KEYS)])
        if not all(it.version() for it in tables):
            self._faults.append("those who created it together were given different tables")
        self._copy, _ = self.create(COPY)
        self._other, other = self.create(key=["id"])
        other.upsert([random_row(0)])
        self._folder = self.options.out / self._name
        self._folder.mkdir()
        return self.client.lake.table(self._name)

    def _start(self, cast: list[str], stack: ExitStack) -> Process:
        orders = {"lake": self.place.uri, "endpoints": self.place.listed(), "cast": cast}
        orders |= {"table": self._name, "copy": self._copy, "out": str(self._folder)}
        command, env = shared.child(self.place.keys, "lake-subscribers", json.dumps(orders))
        process = Process(cast[0], command, self._folder, env)
        stack.callback(process.kill)
        return process.start()

    def _await_subscribers(self, processes: list[Process]) -> list[Event]:
        """It counts its own sleeps, which leaves out any time for which the rig freezes it."""
        for _ in range(2 * CATCH_UP_SECONDS):
            places = reached(events := record.load([self._folder]))
            if crashes := [it.last_words() for it in processes if it.exit_code() is not None]:
                self._faults += crashes
                return events
            if all(places.get(who, 0) >= max(self._sent) for cast in CASTS for who in cast):
                return events
            sleep(0.5)
        self._faults.append(f"of {max(self._sent)} versions, subscribers reached only {places}")
        return events

    def _send(self, step: Step, call: Callable[[], int]) -> None:
        began = now()
        if version := self.settled(call):
            self._saved.append((version, step))
            self._sent[version] = began

    def _send_once(self, step: Step, call: Callable[..., int]) -> None:
        """Sends a named writer's batch until it is answered, and at times once more."""
        token = {"writer": threading.current_thread().name, "sequence": len(self._saved) + 1}

        def insist() -> int:
            while True:
                with suppress(ll.CommitUnknownError, *self.refusals):
                    return call(**token)
                sleep(0.1)

        def send() -> int:
            version = insist()
            if random.random() < 0.3 and (again := insist()) != version:
                self._faults.append(f"the repeat of version {version} was given {again}")
            return version

        self._send(step, send)

    def _put(self, table: ll.Table, rows: list[Row]) -> None:
        self._send_once(["keep", rows], lambda **token: table.upsert(rows, **token).version)

    def rows(self, columns: str = "c") -> list[Row]:
        return some_rows()

    def _in_both(self, lake: ll.Lake, rows: list[Row], since: int | None, **token: object) -> int:
        with lake.transaction() as tx:
            tx.table(self._name).upsert(rows, merge_schema=True, **token)
            tx.table(self._other).upsert([random_row(0)], since=since)
        return tx.versions[self._name]

    def _transact(self, lake: ll.Lake, table: ll.Table) -> None:
        def commit(**token: object) -> int:
            try:
                return self._in_both(lake, rows, None, **token)
            except ll.ConflictError as error:
                self._counts["transactions run again"] += 1
                raise ll.UnavailableError(str(error)) from error

        rows = self.rows()
        self._send_once(["keep", rows], commit)

    def _abort(self, lake: ll.Lake, table: ll.Table) -> None:
        """The other table refuses it, though this one may have taken its part."""
        with suppress(ll.ConflictError):
            if version := self.settled(partial(self._in_both, lake, self.rows("never"), 0)):
                self._faults.append(f"version {version} should have been refused")
        self._counts["aborted"] += 1

    def _from_frame(self, lake: ll.Lake, table: ll.Table) -> None:
        frame, tag, n = some_rows(), new_tag(), new_tag()
        how = {"tables": {"frame": frame}, "params": {"tag": tag}, "labels": {"job": "frame"}}

        def run(**token: object) -> int:
            result = lake.sql(FROM_FRAME.format(self._name, n), **how, **token)
            return result.to_arrow()["version"][0].as_py()

        self._send_once(["keep", [it | {"tag": tag, "n": n} for it in frame]], run)

    def _clean(self, lake: ll.Lake, table: ll.Table) -> None:
        sleep(random.random())
        table.vacuum()

    def between_rounds(self, table: ll.Table) -> None:
        """No write races with the restore, since an append might survive it or not."""
        old = random.choice(sorted(self._sent)[-10:])
        with suppress(ll.ConflictError, *self.refusals):
            self._send(["restore", old], lambda: table.restore(old).version)
        # Its writers go on without the batches that were undone.
        while True:
            with suppress(ll.CommitUnknownError, *self.refusals):
                table.resume_jobs(skip=True)
                return
            sleep(0.1)

    def _judge(self, table: ll.Table, events: list[Event]) -> Iterator[str]:
        if len(self._sent) < len(self._saved):
            yield "two writes were given one version"
        versions = Versions(dict(self._saved), table.version())
        (self._folder / "sent.json").write_text(json.dumps(self._saved))
        yield from misdelivered(versions, events, self._sent, self.retention)
        copy = self.client.lake.table(self._copy).scan().to_arrow().to_pylist()
        yield from (f"the copy: {fault}" for fault in versions.miscopied(copy))
        yield from self.misread(table, versions)

    def misread(self, table: ll.Table, versions: Versions) -> Iterator[str]:
        while True:
            with suppress(ll.ExpiredError):  # a maintainer may compact it under a slow read
                return versions.misread(max(self._sent), table.scan().to_arrow())


class Widener(Publisher):
    """Its writers race to add columns with their rows. No lone write of rows may be refused."""

    scene = "merged schemas"
    retention = LONG
    merge = Publisher.merge.replace("*", "(id, tag, n, lane) VALUES (s.id, s.tag, s.n, s.lane)")
    refusals = (ll.UnavailableError,)

    def roles(self) -> list[Role]:
        return [*[self._add] * 3, self._stream, self._statement]

    def rows(self, columns: str = "c") -> list[Row]:
        """Every few seconds there are three new names, which writers give in any order."""
        names = [f"{columns}{int(monotonic() / 3)}{it}" for it in "abc"]
        names = random.sample(names, random.randint(0, 2))
        return [it | {name: new_tag() for name in names} for it in some_rows()]

    def _statement(self, lake: ll.Lake, table: ll.Table) -> None:
        with suppress(ll.ConflictError):  # it starts again for only so many changes of columns
            super()._statement(lake, table)

    def _add(self, lake: ll.Lake, table: ll.Table) -> None:
        rows = self.rows()
        new = [it | {"id": KEYS + new_tag()} for it in rows]
        ways = [
            (["keep", rows], lambda: table.upsert(rows, merge_schema=True).version),
            (["keep", rows], lambda: table.apply(rows, merge_schema=True).version),
            (["append", new], lambda: table.append(new, merge_schema=True).version),
            (["append", new], lambda: table.commit(table.stage(new, merge_schema=True)).version),
        ]
        self._send(*random.choice(ways))

    def between_rounds(self, table: ll.Table) -> None:
        """A restore would take columns away."""

    def misread(self, table: ll.Table, versions: Versions) -> Iterator[str]:
        last, columns = max(self._sent), versions.columns
        wider = [it for it in self._sent if columns[it] != columns[it - 1]]
        self._counts["commits that added columns"] = len(wider)
        for version in [last, *random.sample(wider, min(len(wider), 4))]:
            yield from versions.misread(version, table.scan(version=version).to_arrow())
            if self.place.catalogs:
                found = self._through_the_catalog(version)
                yield from (f"the catalog: {it}" for it in versions.misread(version, found))
        changes = without_nulls(table.changes(0, last).to_arrow())
        yield from (f"changes: {it}" for it in versions.misgiven(0, last, changes, old_rows=True))
        for entry in table.history(limit=None):
            statement = (entry.statement or "").replace(self._name, "")
            labels = {"job": "frame"} if "frame" in statement else {}
            if any(map(str.isdigit, statement)) or entry.labels != labels:
                yield f"history has {entry}"

    def _through_the_catalog(self, version: int) -> pa.Table:
        from . import iceberg  # only this needs PyIceberg

        engine = iceberg.EngineClient(self.place, self.recorder, "auto", None, True, None)
        engine.connect()
        self._counts["reads through the catalog"] += 1
        return iceberg.Scan(engine.load(self._name, f"@v{version}")).to_arrow()
