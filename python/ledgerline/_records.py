"""What calls give back. All of it is plain, immutable and picklable."""

from __future__ import annotations

import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any, Literal, TypeAlias

from . import _convert
from .errors import InvalidInputError

Isolation: TypeAlias = Literal["write-serializable", "serializable"]


@dataclass(frozen=True, slots=True)
class Commit:
    """A saved commit to one table."""

    version: int
    timestamp: datetime
    """The time by which `as_of` finds it, in UTC."""
    id: str
    replayed: bool
    """Whether its named writer had saved it before, so that this call added nothing."""
    rows_added: int
    """How many rows this call wrote. An update or a restore counts here and in `rows_removed`."""
    rows_removed: int | None
    """How many it deleted or replaced. None for a change by key that read nothing."""
    keys_dropped: int = 0
    """How many keys a transaction with `on_conflict="yield"` dropped its changes to."""

    @classmethod
    def _of(cls, fields: tuple[int, int, str, bool, int, int | None, int]) -> Commit:
        return cls(fields[0], _convert.time(fields[1]), *fields[2:])


@dataclass(frozen=True, slots=True)
class Staged:
    """Rows that are uploaded and not yet committed. Any process may commit them, once."""

    _encoded: bytes = field(repr=False)
    rows: int


def encode_staged(staged: Staged | Iterable[Staged]) -> list[bytes]:
    items = list(staged) if isinstance(staged, Iterable) else [staged]
    if not all(isinstance(item, Staged) for item in items):
        raise InvalidInputError("commit takes what `stage` gave, or a list of those")
    return [item._encoded for item in items]


@dataclass(frozen=True, slots=True)
class HistoryEntry:
    """One commit, as the log tells it."""

    version: int
    timestamp: datetime
    id: str
    operation: str
    """Such as `"create"`, `"append"`, `"upsert"`, `"delete"`, `"resolve"` or `"compact"`."""
    files_added: int
    files_removed: int
    rows_added: int
    """How many rows it wrote. A restore counts as an overwrite, and a compaction writes none."""
    bytes_added: int
    rows_deleted: int | None
    """How many rows it deleted or replaced. None if it named them by key, or that has expired."""
    writer: str | None
    sequence: int | None
    restored_version: int | None
    user: str | None
    """Who made it, by their own account: `LEDGERLINE_USER`, or else their process's user."""
    host: str | None
    statement: str | None
    """The SQL that made it, with `?` for each literal and no comments. A long one is cut off."""
    labels: dict[str, str] = field(hash=False)

    @classmethod
    def _of(cls, entry: dict[str, Any]) -> HistoryEntry:
        writer, operation = entry["writer"] or {}, entry["operation"]
        restored = operation["restore"] if isinstance(operation, dict) else None
        entry |= {
            "timestamp": _convert.time(entry["timestamp"]),
            "operation": operation if restored is None else "restore",
            "writer": writer.get("name"),
            "sequence": writer.get("sequence"),
            "restored_version": restored,
        }
        return cls(*(entry[name] for name in cls.__dataclass_fields__))


@dataclass(frozen=True, slots=True)
class WriterState:
    """What a table remembers of a named writer."""

    epoch: int
    """Writes with a lower epoch are refused. 0 until someone claims the name."""
    sequence: int | None
    """The last batch that was saved."""
    version: int | None
    """The version that saved it."""
    undone: int | None = None
    """While a restore has stopped it: the last batch that it had saved, which no longer counts."""


@dataclass(frozen=True, slots=True)
class StoppedJob:
    """A job whose work a restore has undone. It saves no later work until it is resumed."""

    kind: Literal["writer", "offset", "subscriber", "feeder"]
    """A feeder is a writer or a subscriber whose place lies in another table."""
    name: str
    source: str | None
    """An offset's source, the id of the table that a subscriber follows, or of a feeder's own."""
    reached: int | None
    """The batch, the offset or the followed table's version that it had reached."""
    goes_back_to: int | None
    """The same as of the restored version. None if it had saved nothing, or that is not known."""
    is_known: bool
    """False if the restored version was only pinned, and the history around it has expired."""

    @classmethod
    def _all(cls, listed: str) -> tuple[StoppedJob, ...]:
        return tuple(cls(**job) for job in json.loads(listed))


@dataclass(frozen=True, slots=True)
class Restored(Commit):
    """The commit of a restore."""

    stopped: tuple[StoppedJob, ...] = ()
    """The writers and subscribers whose work it has undone."""


@dataclass(frozen=True, slots=True)
class Settings:
    """Everything about a table but its name, schema and rows. See `Lake.create_table`."""

    partition_by: list[str]
    key: list[str]
    retention: timedelta
    grace: timedelta
    isolation: Isolation
    properties: dict[str, str]

    @classmethod
    def _of(cls, fields: dict[str, Any]) -> Settings:
        retention = _convert.length(fields.pop("retention_seconds"))
        grace = _convert.length(fields.pop("grace_seconds"))
        return cls(retention=retention, grace=grace, **fields)


@dataclass(frozen=True, slots=True)
class DroppedTable:
    """A table that `undrop_table` can bring back, once any damage is mended."""

    name: str
    id: str
    """Tells it from other tables that have had its name."""
    timestamp: datetime
    """When it was dropped."""
    expires: datetime
    """When its retention is over, and cleanup may purge it."""
    damage: str | None = None
    """What is wrong with its log, if that cannot be read."""
    kind: Literal["table", "view"] = "table"
    """A view is brought back by `undrop_view`."""

    @classmethod
    def _of(cls, table: dict[str, Any]) -> DroppedTable:
        timestamp, expires = (_convert.time(table[name]) for name in ("timestamp", "expires"))
        return cls(table["name"], table["id"], timestamp, expires, table["damage"], table["kind"])


@dataclass(frozen=True, slots=True)
class View:
    """One version of a view of SQL."""

    name: str
    version: int
    columns: list[str]
    texts: dict[str, str]
    """Its query in each dialect. That of Ledgerline's own SQL is `ledgerline`."""


@dataclass(frozen=True, slots=True)
class Pin:
    """A named snapshot."""

    name: str
    expires: datetime
    versions: dict[str, int]
    """The version of each of its tables, by the names that they had."""

    @classmethod
    def _of(cls, pin: dict[str, Any]) -> Pin:
        return cls(pin["name"], _convert.time(pin["expires"]), pin["versions"])
