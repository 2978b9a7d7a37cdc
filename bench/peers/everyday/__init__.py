"""Everyday calls on one table, as each format's users would write them.

Each module has subclasses of `Face`, with a method for each call that the format offers. A read
must see the latest version, so a peer that keeps a version in its handle first updates that.
"""

from abc import ABC, abstractmethod
from pathlib import Path

import pyarrow as pa
from formats import Place

SCHEMA = pa.schema(
    {"id": pa.int64(), "customer": pa.int64(), "kg": pa.int64()}
    | {"price": pa.float64(), "depot": pa.string(), "note": pa.string()}
)
MERGE = """MERGE INTO t USING f ON t.id = f.id
    WHEN MATCHED THEN UPDATE SET kg = t.kg + f.kg
    WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.customer, f.kg, f.price, f.depot, f.note)"""


class Face(ABC):
    """One way to use a table. `scratch` is a folder for its files."""

    is_new = False
    """Whether its handle was opened for this call, and so is up to date."""

    def __init__(self, place: Place, scratch: Path) -> None:
        self.place, self.scratch = place, scratch

    @abstractmethod
    def create(self, commits: list[pa.Table]) -> None:
        """Makes the table, with a commit for each of these."""

    @abstractmethod
    def open(self) -> None:
        """Takes a new handle, which knows nothing."""

    @abstractmethod
    def version(self) -> int:
        """The latest."""

    @abstractmethod
    def scan(self, where: str | None = None) -> pa.Table:
        """The rows that meet a condition, or all."""

    def get(self, key: int) -> pa.Table:
        return self.scan(f"id = {key}")

    def given(self, rows: pa.Table) -> pa.Table | Path:
        """Rows in the form that its writes take. This is not timed."""
        return rows


def select(where: str | None) -> str:
    return "SELECT * FROM t" + (f" WHERE {where}" if where else "")
