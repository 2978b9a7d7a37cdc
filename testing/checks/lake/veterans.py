"""Writers that keep their handles while another changes the table's columns, name and settings."""

import itertools
import random
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

import ledgerline as ll
import pyarrow as pa

from ..record import sleep
from .client import Client, new_tag, patiently
from .keepers import row
from .migrations import KEY_NAMES, Migrated, Step
from .scenes import Director

WAYS = "auto", "auto", "inbox", "direct"
KEYS = 5
NUMBERS = [(name, pa.int64()) for name in ("id", "note", "memo")]
SCHEMA = pa.schema([*NUMBERS, ("fare", pa.float32())])
MIGRATIONS = ["reuse", "replace", "swap", "rekey", "widen", "move"]
WRITES = ["upsert", "apply", "delete"] * 3 + ["append", "stage", "update"]


class Veteran(Director):
    """What was saved is run on plain rows, in the order of its versions."""

    scene = "long-lived writers"

    def play(self) -> tuple[list[str], list[list[str]]]:
        self._saved: list[tuple[int, Step]] = []
        self._key, self._is_wide, self._counts = KEY_NAMES[0], False, Counter[str]()
        self._name, table = self.create(SCHEMA, key=[self._key])
        with ExitStack() as stack:
            lakes = [stack.enter_context(Client(self.place, self.recorder, it).lake) for it in WAYS]
            self._race(lakes, table)
            faults = [*itertools.islice(self._misstored(table), 1), *self._disobeyed(lakes)]
            faults += [*self._misstopped(table), *self._chosen(lakes)]
        self._counts.update(step[0] for _, step in self._saved)
        self.client.note("tally", counts={f"{self.scene}: {k}": n for k, n in self._counts.items()})
        return faults, [[]]

    def _race(self, lakes: list[ll.Lake], table: ll.Table) -> None:
        """Some writes race with each migration, and each handle's others come once it has ended."""
        handles = [lake.table(self._name) for lake in lakes]
        with ThreadPoolExecutor(len(lakes)) as pool:
            for kind in random.sample(MIGRATIONS * 2, 2 * len(MIGRATIONS)):
                ended = threading.Event()
                self._next_key = KEY_NAMES[KEY_NAMES.index(self._key) ^ (kind == "rekey")]
                streams = pool.map(partial(self._stream, ended), lakes, handles)
                try:
                    self._move() if kind == "move" else self._migrate(table, kind)
                finally:
                    ended.set()
                list(streams)

    def _stream(self, ended: threading.Event, lake: ll.Lake, table: ll.Table) -> None:
        if random.random() < 0.5:
            sleep(random.random() / 20)
            self._write(lake, table)
        ended.wait()
        self._write(lake, table)

    def _send(self, step: Step, call: Callable[[], int]) -> bool:
        if version := self.settled(call):
            self._saved.append((version, step))
        return bool(version)

    def _write(self, lake: ll.Lake, table: ll.Table) -> None:
        kind, name = random.choice(WRITES), self._key
        key = KEYS + new_tag() if kind in ("append", "stage") else random.randrange(KEYS)
        values: dict[str, Any] = {it: random.choice([None, new_tag()]) for it in ("note", "memo")}
        values["fare"] = random.randrange(10_000) / 100
        if random.random() < 0.2:
            del values[random.choice(list(values))]
        keys = dict(zip(KEY_NAMES, random.sample(range(KEYS), 2), strict=True))
        steps: dict[str, Step] = {
            "delete": ["remove", keys],
            "update": ["update", key, {"note": 1}],
        }

        def write(target: Any) -> Any:
            if kind == "delete":
                return target.delete(keys=[keys])
            if kind == "update":
                return target.update({"note": "1"}, where=f"{name} = {key}")
            rows = [{name: key} | values]
            return (
                target.commit(table.stage(rows)) if kind == "stage" else getattr(target, kind)(rows)
            )

        def commit() -> int:
            if is_alone:
                return int(write(table).version)
            with lake.transaction() as tx:
                write(tx.table(table))
            return max(tx.versions.values(), default=0)

        is_alone = kind == "stage" or random.random() < 0.7
        try:
            self._send(steps.get(kind, ["put", key, values]), commit)
        except ll.ConflictError:
            if is_alone and kind != "stage":
                raise
            self._counts["conflicts"] += 1
        except ll.InvalidInputError:
            if kind == "delete" or name == self._next_key:
                raise
            self._counts["refusals of a key's old name"] += 1

    def _migrate(self, table: ll.Table, kind: str) -> None:
        step, call = self._migration(table, kind)
        while not self._send(step, call):
            pass
        self._key = self._next_key

    def _migration(self, table: ll.Table, kind: str) -> tuple[Step, Callable[[], int]]:
        def alter(clauses: str) -> Callable[[], int]:
            return partial(self._alter, table, clauses)

        old, spare, sql_type = random.choice(["note", "memo"]), f"c{new_tag()}", "BIGINT"
        match kind:
            case "rekey":
                names = self._key, self._next_key
                return ["rekey", names[1]], lambda: table.rename_column(*names).version
            case "swap":
                pairs = itertools.pairwise([spare, "note", "memo", spare])
                clauses = ", ".join(f"RENAME COLUMN {name} TO {new}" for new, name in pairs)
                return ["rename", {"note": "memo", "memo": "note"}], alter(clauses)
            case "replace":
                return ["rename", {old: None}], alter(f"DROP COLUMN {old}, ADD COLUMN {old} BIGINT")
            case "widen":
                self._is_wide = not self._is_wide
                if self._is_wide:
                    return ["widen"], lambda: table.widen_column("fare", pa.float64()).version
                old, sql_type = "fare", "REAL"
        clauses = f"RENAME COLUMN {old} TO {spare}, ADD COLUMN {old} {sql_type}"
        return ["rename", {old: spare}], alter(clauses)

    def _alter(self, table: ll.Table, clauses: str) -> int:
        self.client.lake.sql(f"ALTER TABLE {self._name} {clauses}")
        return next(it.version for it in patiently(table.history) if it.operation == "alter")

    def _move(self) -> None:
        """Gives the table's name to another. Open handles must stay with the first."""
        old, self._name = self._name, f"{self._name}x"
        self.client.lake.rename_table(old, self._name)
        self.names.append(self._name)
        self.client.lake.create_table(old, SCHEMA, key=["id"])

    def _misstored(self, table: ll.Table) -> Iterator[str]:
        plain = Migrated()
        for version, step in sorted(self._saved, key=lambda it: it[0]):
            plain.take(step)
            found = patiently(lambda at=version: table.scan(version=at).to_arrow())
            if (rows := found.sort_by(plain.key).to_pylist()) != (due := plain.rows()):
                wrong, lacking = (
                    [it for it in rows if it not in due],
                    [it for it in due if it not in rows],
                )
                yield f"after {step}, version {version} has {wrong} and lacks {lacking}"

    def _misstopped(self, table: ll.Table) -> Iterator[str]:
        """A subscriber must stop wherever a name has passed to another column, and nowhere else."""
        due = {version: sorted(step[1]) for version, step in self._saved if step[0] == "rename"}
        last, stops = patiently(partial(self._append, table)), {}
        subscription, through = patiently(lambda: table.subscribe(0)), 0
        while through < last:
            try:
                through = patiently(lambda: next(subscription)).through
            except ll.ColumnsChangedError as stop:
                stops[stop.version] = stop.columns
                subscription.accept(stop.version)
        if stops != due:
            yield f"a subscriber stopped at {stops}, and not at {due}"

    def _append(self, table: ll.Table) -> int:
        while not (version := self.settled(lambda: table.append({self._key: [-1]}).version)):
            pass
        return int(version)

    def _chosen(self, lakes: list[ll.Lake]) -> Iterator[str]:
        """An append doubles a key as a partial upsert of it is sent, which must then be refused."""
        name, table = self.create(SCHEMA, key=["id"])
        table.append({"id": [1], "note": [1]})
        one, other = (lake.table(name) for lake in random.sample(lakes, 2))
        with ThreadPoolExecutor(1) as pool:
            append = pool.submit(self.settled, lambda: one.append({"id": [1], "note": [2]}).version)
            try:
                upserted = self.settled(lambda: other.upsert({"id": [1], "memo": [5]}).version)
            except ll.InvalidInputError:
                upserted = None
                if not append.result():
                    yield "a partial upsert of a key with one row was refused"
            appended = append.result()
        self._counts["partial upserts of a doubled key"] += bool(appended and not upserted)
        found = patiently(lambda: table.scan(["note", "memo"]).to_arrow()).sort_by("note")
        due = [{"note": 1, "memo": 5 if upserted else None}]
        due += [{"note": 2, "memo": None}] * bool(appended)
        if found.to_pylist() != due:
            yield f"an append at {appended} and an upsert at {upserted} left {found.to_pylist()}"

    def _disobeyed(self, lakes: list[ll.Lake]) -> Iterator[str]:
        """Changes two settings under open handles, and under a transaction that has read."""
        name, table = self.create()
        handles = [lake.table(name) for lake in lakes]
        for handle in handles:
            handle.append(row(0))
        with suppress(ll.ConflictError):
            with random.choice(lakes).transaction() as tx:
                tx.table(name).scan().count()
                changed = table.configure(
                    isolation="serializable", properties={"carry-files": "false"}
                )
                for handle in handles:
                    handle.append(row(1))
                tx.table(name).append(row(2))
            yield "a transaction was saved in a serializable table, though what it read had changed"
        table.scan(version=changed.version).files()  # this gives each carried file a key of its own
        with Client(self.place, self.recorder, "direct", read_only=True).lake as reader:
            try:
                reader.table(name).scan().files()
            except ll.InvalidInputError as error:
                yield f"a file was carried after `carry-files=false`: {error}"
