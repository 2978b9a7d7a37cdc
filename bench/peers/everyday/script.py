"""The calls in their order, each checked against a copy of the table in memory."""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from . import SCHEMA, Face

ROWS_A_CUSTOMER = 30
WRITTEN_ROWS = 1000


class Step(NamedTuple):
    """A call to time, and what says whether its answer is right."""

    label: str
    method: str
    arguments: tuple = ()
    is_right: Callable[[Any], bool] = lambda _: True


def digest(rows: pa.Table) -> tuple[int, int]:
    """The same for the same rows in any order. Of changes, it takes only the new rows."""
    if "_change_type" in rows.schema.names:
        kinds = rows["_change_type"].cast(pa.string())
        rows = rows.select(SCHEMA.names).cast(SCHEMA)
        rows = rows.filter(pc.is_in(kinds, pa.array(["insert", "update_postimage"])))
    mixed = np.zeros(len(rows), np.uint64)
    for column in rows.select(SCHEMA.names).cast(SCHEMA).columns:
        if column.type == pa.string():
            column = pc.utf8_slice_codeunits(column, 1).cast(pa.int64())
        mixed = (mixed + column.to_numpy().view(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
        mixed ^= mixed >> np.uint64(29)
    return len(rows), int(mixed.sum())


def same_as(rows: pa.Table) -> Callable[[pa.Table], bool]:
    return lambda found: digest(found) == digest(rows)


class Script:
    """Ids follow the order of loading. Customers are scattered, so no bounds rule one out."""

    def __init__(self, face: Face, rows: int, commits: int, seed: int) -> None:
        self.face, self.size, self.next_id = face, rows, 0
        self.random = np.random.default_rng(seed)
        parts = [self.new_rows(rows // commits) for _ in range(commits)]
        face.create(parts)
        self.loaded = self.rows = pa.concat_tables(parts)
        self.commits, self.loaded_version = commits, face.version()

    def rows_with(self, ids: np.ndarray) -> pa.Table:
        def draw(most: int) -> np.ndarray:
            return self.random.integers(most, size=len(ids))

        def text(letter: str, most: int) -> pa.Array:
            return pc.binary_join_element_wise(letter, pa.array(draw(most)).cast(pa.string()), "")

        numbers = [ids, draw(self.size // ROWS_A_CUSTOMER), draw(1000), draw(10**6) / 4 + 0.125]
        return pa.table([*numbers, text("d", 50), text("n", 2**62)], schema=SCHEMA)

    def new_rows(self, count: int) -> pa.Table:
        self.next_id += count
        return self.rows_with(np.arange(self.next_id - count, self.next_id))

    def scattered_rows(self) -> pa.Table:
        """Nine in ten have keys that the table holds."""
        old = self.random.choice(self.rows["id"].to_numpy(), WRITTEN_ROWS * 9 // 10, replace=False)
        return pa.concat_tables([self.rows_with(old), self.new_rows(WRITTEN_ROWS // 10)])

    def pick(self, column: str) -> tuple[int, pa.ChunkedArray]:
        """A value that a column has, and which rows have it."""
        value = self.rows[column][int(self.random.integers(len(self.rows)))].as_py()
        return value, pc.equal(self.rows[column], value)

    def replace(self, rows: pa.Table) -> None:
        stay = pc.invert(pc.is_in(self.rows["id"], rows["id"]))
        self.rows = pa.concat_tables([self.rows.filter(stay), rows])

    def add_to_kg(self, more: pa.ChunkedArray) -> None:
        place = SCHEMA.get_field_index("kg")
        self.rows = self.rows.set_column(place, "kg", pc.add(self.rows["kg"], more))

    def count(self, label: str) -> Step:
        return Step(label, "count", (), lambda found: found == len(self.rows))

    def reads(self) -> Iterator[Step]:
        yield self.count("count")
        yield Step("scan", "scan", (), same_as(self.rows))
        customer, mask = self.pick("customer")
        expected = same_as(self.rows.filter(mask))
        yield Step("filtered scan", "scan", (f"customer = {customer}",), expected)
        key, mask = self.pick("id")
        yield Step("get", "get", (key,), same_as(self.rows.filter(mask)))
        yield Step("history", "history", (), lambda found: 0 < found - self.commits <= 2)

    def vacuum(self) -> Iterator[Step]:
        yield Step("idle vacuum", "vacuum")

    def appends(self) -> Iterator[Step]:
        self.replace(rows := self.new_rows(WRITTEN_ROWS))
        yield Step("append", "append", (self.face.given(rows),))
        if hasattr(self.face, "load_csv"):
            self.replace(rows := self.new_rows(self.size // 10))
            pa.csv.write_csv(rows, file := self.face.scratch / "given.csv")
            yield Step("load CSV", "load_csv", (file,))

    def upserts(self) -> Iterator[Step]:
        before = self.face.version()
        self.replace(rows := self.scattered_rows())
        yield Step("upsert", "upsert", (self.face.given(rows),))
        yield self.count("count after it")
        yield Step("its changes", "changes", (before,), same_as(rows))

    def edits(self) -> Iterator[Step]:
        if hasattr(self.face, "merge"):
            rows = self.scattered_rows()
            self.add_to_kg(rows["kg"].take(pc.index_in(self.rows["id"], rows["id"])).fill_null(0))
            self.replace(rows.filter(pc.invert(pc.is_in(rows["id"], self.rows["id"]))))
            yield Step("merge", "merge", (self.face.given(rows),))
        customer, mask = self.pick("customer")
        self.add_to_kg(mask.cast(pa.int64()))
        yield Step("update", "update", (f"customer = {customer}",))
        customer, mask = self.pick("customer")
        self.rows = self.rows.filter(pc.invert(mask))
        yield Step("delete", "delete", (f"customer = {customer}",))

    def past(self) -> Iterator[Step]:
        yield Step("old version", "scan_at", (self.loaded_version,), same_as(self.loaded))

    def steps(self, repeats: int) -> Iterator[tuple[Step, bool]]:
        """Each call, and whether it is to be the first of a new handle."""
        for group in self.reads, self.vacuum, self.appends, self.upserts, self.edits, self.past:
            for turn in range(1 + repeats):
                yield from ((step, turn == 0) for step in group())
        yield Step("compact", "compact"), True
