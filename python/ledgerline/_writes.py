"""The writes of rows, which a table has both alone and within a transaction."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import Any, Generic, TypeVar

from . import _convert, _native
from ._convert import Assignments, Rows
from ._records import Staged, encode_staged

Outcome = TypeVar("Outcome")


class RowWrites(ABC, Generic[Outcome]):
    """Each write gives its `Commit`, or within a transaction nothing."""

    def append(
        self, rows: Rows, *, writer: str | None = None, sequence: int | None = None, epoch: int = 0
    ) -> Outcome:
        """Adds rows. This conflicts with no other change of rows, and does not check keys."""
        return self._outcome(self._writer(writer, sequence, epoch).append(_convert.streams(rows)))

    def commit(
        self,
        staged: Staged | Iterable[Staged],
        *,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
    ) -> Outcome:
        """Adds one staged write or many, as one commit."""
        return self._outcome(self._writer(writer, sequence, epoch).commit(encode_staged(staged)))

    def upsert(
        self, rows: Rows, *, writer: str | None = None, sequence: int | None = None, epoch: int = 0
    ) -> Outcome:
        """Writes rows in place of those with the same keys. No key may be given twice."""
        return self._outcome(self._writer(writer, sequence, epoch).upsert(_convert.streams(rows)))

    def delete(
        self, where: str, *, writer: str | None = None, sequence: int | None = None, epoch: int = 0
    ) -> Outcome:
        """Deletes the rows that meet a SQL condition."""
        return self._outcome(
            self._writer(writer, sequence, epoch).delete(_convert.condition(where))
        )

    def update(
        self,
        values: Assignments,
        where: str | None = None,
        *,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
    ) -> Outcome:
        """Sets columns, as in `{"kg": "kg * 2", "day": date(2027, 1, 5), "zip": lit("00456")}`.

        A bare string is a SQL expression. Any other value must fit its column as in `append`.
        """
        arguments = _convert.assignments(values), _convert.optional_condition(where)
        return self._outcome(self._writer(writer, sequence, epoch).update(*arguments))

    def overwrite(
        self,
        rows: Rows,
        where: str | None = None,
        *,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
    ) -> Outcome:
        """Replaces the rows that meet a SQL condition, or all. The new rows must meet it too."""
        arguments = _convert.streams(rows), _convert.optional_condition(where)
        return self._outcome(self._writer(writer, sequence, epoch).overwrite(*arguments))

    @abstractmethod
    def _writer(self, writer: str | None, sequence: int | None, epoch: int) -> _native.Writer: ...

    @abstractmethod
    def _outcome(self, saved: Any) -> Outcome: ...
