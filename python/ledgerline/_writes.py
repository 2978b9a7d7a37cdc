"""The writes of rows, which a table has both alone and within a transaction."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import Any, Generic, Literal, TypeVar

from . import _convert, _maps, _native, _spent
from ._convert import Assignments, Rows
from ._feed import feed
from ._interrupts import names_commits
from ._records import Staged, encode_staged
from .errors import InvalidInputError

Outcome = TypeVar("Outcome")


@names_commits
class RowWrites(ABC, Generic[Outcome]):
    """Each write gives its `Commit`, or within a transaction nothing."""

    def append(
        self,
        rows: Rows,
        *,
        merge_schema: bool = False,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
        labels: _convert.Labels | None = None,
    ) -> Outcome:
        """Adds rows. This conflicts with no other change of rows, and does not check keys."""
        return self._write(self._to(writer, sequence, epoch, labels).append(merge_schema), rows)

    def commit(
        self,
        staged: Staged | Iterable[Staged],
        *,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
        labels: _convert.Labels | None = None,
    ) -> Outcome:
        """Adds one staged write or many, as one commit."""
        to = self._to(writer, sequence, epoch, labels)
        return self._outcome(to.commit(encode_staged(_spent.listed(staged))))

    def upsert(
        self,
        rows: Rows,
        *,
        missing: Literal["keep", "null"] = "keep",
        merge_schema: bool = False,
        since: int | None = None,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
        labels: _convert.Labels | None = None,
    ) -> Outcome:
        """Writes rows in place of those with the same keys. No key may be given twice.

        Columns that it leaves out keep their values, unless `missing` is `"null"`. It reads the old
        rows only if those columns may hold any. Of two that race, the later version wins. With
        `since`, it is refused if any of its keys has changed after that version. A scan or a query
        of this table brings the version that it reads as `since`, unless it names one.
        """
        to = _since(self._to(writer, sequence, epoch, labels), since)
        return self._write(to.upsert(str(missing), merge_schema), rows, keeps=missing == "keep")

    def delete(
        self,
        where: str | None = None,
        *,
        keys: Rows | None = None,
        since: int | None = None,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
        labels: _convert.Labels | None = None,
    ) -> Outcome:
        """Deletes the rows that meet a SQL condition, or else those with some keys.

        `keys` has the key's columns. Such a delete reads nothing, and takes `since`, like `upsert`.
        """
        to = _since(self._to(writer, sequence, epoch, labels), since)
        if where is None and keys is not None:
            return self._write(to.delete_keys(), keys)
        if where is None or keys is not None:
            raise InvalidInputError('a delete needs either a condition, such as "kg > 50", or keys')
        if since is not None:
            raise InvalidInputError("since goes with keys, and not with a condition")
        return self._outcome(to.delete(_convert.condition(where)))

    def apply(
        self,
        rows: Rows,
        deleted: str | None = None,
        *,
        missing: Literal["keep", "null"] = "keep",
        merge_schema: bool = False,
        since: int | None = None,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
        labels: _convert.Labels | None = None,
    ) -> Outcome:
        """Applies a batch of changes by key as one commit. A key's rows take effect in order.

        `deleted` names a boolean column beside the table's. A row in which it is true deletes its
        key, and needs no other value. The rest are upserted, and `missing` is as in `upsert`.
        """
        if not isinstance(deleted, str | None):
            raise InvalidInputError(f"deleted must be a column's name, not {deleted!r}")
        to = _since(self._to(writer, sequence, epoch, labels), since)
        return self._write(
            to.apply(deleted, str(missing), merge_schema), rows, keeps=missing == "keep"
        )

    def update(
        self,
        values: Assignments,
        where: str | None = None,
        *,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
        labels: _convert.Labels | None = None,
    ) -> Outcome:
        """Sets columns, as in `{"kg": "kg * 2", "day": date(2027, 1, 5), "zip": lit("00456")}`.

        A bare string is a SQL expression. Any other value must fit its column as in `append`.
        """
        [values] = _maps.with_entries([values], self._columns())
        arguments = _convert.assignments(values), _convert.optional_condition(where)
        return self._outcome(self._to(writer, sequence, epoch, labels).update(*arguments))

    def overwrite(
        self,
        rows: Rows,
        where: str | None = None,
        *,
        allow_empty: bool = False,
        merge_schema: bool = False,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
        labels: _convert.Labels | None = None,
    ) -> Outcome:
        """Replaces the rows that meet a SQL condition, or all. The new rows must meet it too.

        A stream or an iterator that gives no rows is refused without `allow_empty`, because one
        that was read already gives none either. A scan or a query of this table that names no
        version is refused if the rows to be replaced have changed since it was made.
        """
        to = self._to(writer, sequence, epoch, labels)
        allow_empty = allow_empty or _convert.is_rereadable(rows)
        call = to.overwrite(_convert.optional_condition(where), allow_empty, merge_schema)
        return self._write(call, rows, needs_all=True)

    def _to(
        self, writer: str | None, sequence: int | None, epoch: int, labels: _convert.Labels | None
    ) -> _native.Writer:
        to = self._writer(writer, sequence, epoch)
        return to if labels is None else to.labelled(_convert.labels(labels))

    def _write(self, call: _native.Feed, rows: Rows, **how: bool) -> Outcome:
        return self._outcome(feed(call, rows, self._columns(), **how))

    @abstractmethod
    def _columns(self) -> _native.Table: ...

    @abstractmethod
    def _writer(self, writer: str | None, sequence: int | None, epoch: int) -> _native.Writer: ...

    @abstractmethod
    def _outcome(self, saved: Any) -> Outcome: ...


def _since(writer: _native.Writer, version: int | None) -> _native.Writer:
    return writer if version is None else writer.since(_convert.whole("since", version))
