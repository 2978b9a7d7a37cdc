"""Writes to several tables that are saved together or not at all."""

from __future__ import annotations

from collections.abc import Iterable
from typing import TYPE_CHECKING

from . import _convert, _native, _spent, _sql
from ._convert import Rows
from ._interrupts import names_commits
from ._read import Result, Scan, TableView
from ._records import Commit, Staged
from ._table import Table
from ._writes import RowWrites
from .errors import InvalidInputError

if TYPE_CHECKING:
    import pyarrow

    from ._lake import Lake


@names_commits
class Transaction:
    """Commits when its `with` block ends, and aborts on an exception.

    It holds no lock, so one that is abandoned or frozen before its commit holds nobody up. If it
    stops within its commit, its tables' writers wait a second or so, and then settle it.
    """

    def __init__(self, lake: Lake, transaction: _native.Transaction) -> None:
        self._lake = lake
        self._handle = transaction
        self._has_ended = False
        self._sources: list[object] = []
        self.commits: dict[str, Commit] = {}
        """The commit of each table that was written to. Empty until it has committed."""

    @property
    def versions(self) -> dict[str, int]:
        """The new version of each table that was written to. Empty until it has committed."""
        return {name: commit.version for name, commit in self.commits.items()}

    def table(self, table: str | Table) -> TransactionTable:
        """A table within the transaction. Passing an open `Table` saves looking up its name."""
        if not isinstance(table, Table):
            table = Table(self._lake, self._handle.table_id(table), table)
        elif table._lake._handle.address() != self._lake._handle.address():
            raise InvalidInputError("a transaction cannot span two lakes")
        table = Table(self._lake, table._id, table.name)
        self._handle.open(table._handle)
        return TransactionTable(self._handle, table, self._sources)

    def sql(
        self,
        statements: str,
        *,
        tables: _sql.Tables | None = None,
        params: _sql.Params | None = None,
        writer: str | None = None,
        sequence: int | None = None,
        epoch: int = 0,
        labels: _convert.Labels | None = None,
    ) -> Result:
        """Runs SQL as part of the transaction. A statement that fails has no effect.

        It takes what `Lake.sql` does. A `writer` makes the whole transaction apply exactly once.
        """
        token = _convert.token(writer, sequence, epoch)
        source = _sql.run(self._handle.sql, statements, tables, params, token, labels)
        self._sources.extend(filter(_spent.is_read_once, (tables or {}).values()))
        return Result(self._lake, source)

    def commit(self) -> dict[str, int]:
        """Saves every write or none, and gives `versions`. It ends the transaction either way."""
        self._commit()
        return self.versions

    def abort(self) -> None:
        """Ends the transaction and saves nothing. Cleanup removes what it uploaded."""
        self._has_ended = True
        self._spend_sources()
        self._handle.abort()

    def __enter__(self) -> Transaction:
        return self

    def __exit__(self, kind: type[BaseException] | None, *exception: object) -> None:
        if kind is not None:
            self.abort()
        elif not self._has_ended:
            self._commit()

    def _commit(self) -> None:
        self._has_ended = True
        try:
            self.commits = {name: Commit._of(it) for name, it in self._handle.commit().items()}
            self._sources.clear()
        finally:
            self._spend_sources()

    def _spend_sources(self) -> None:
        while self._sources:
            _spent.note_unsaved(self._sources.pop())


class TransactionTable(RowWrites[None]):
    """A table within a transaction. Its methods mean what those of `Table` do.

    Reads see one version, with the transaction's own writes laid over it. A `writer` and
    `sequence` on any write make the whole transaction apply exactly once. If several tables have
    them, they must all be new or all be repeats.
    """

    def __init__(
        self, transaction: _native.Transaction, table: Table, sources: list[object]
    ) -> None:
        self._transaction = transaction
        self._sources = sources
        self._table = table
        self.name = table.name

    def scan(self, columns: Iterable[str] | None = None, where: str | None = None) -> Scan:
        """Reads the table as the transaction has left it so far."""
        return self._view().scan(columns, where)

    def get(self, keys: Rows, columns: Iterable[str] | None = None) -> Scan:
        """The rows that have these keys, as the transaction has left them so far."""
        return self._view().get(keys, columns)

    def version(self) -> int:
        """The version that the transaction reads."""
        return self._view().version()

    @property
    def schema(self) -> pyarrow.Schema:
        """The columns of that version."""
        return self._view().schema

    def stage(self, rows: Rows, *, merge_schema: bool = False) -> Staged:
        """Uploads rows without adding them."""
        return self._table.stage(self._taken(rows), merge_schema=merge_schema)

    def _write(self, call: _native.Feed, rows: Rows, **how: bool) -> None:
        super()._write(call, self._taken(rows), **how)

    def _taken(self, rows: Rows) -> Rows:
        if _spent.is_read_once(rows):
            self._sources.append(rows)
        return rows

    def _view(self) -> TableView:
        return TableView(self._table._lake, self.name, self._transaction.view(self._table._handle))

    def _columns(self) -> _native.Table:
        return self._table._handle

    def _writer(self, writer: str | None, sequence: int | None, epoch: int) -> _native.Writer:
        token = _convert.token(writer, sequence, epoch)
        return self._transaction.writer(self._table._handle, token)

    def _outcome(self, saved: object) -> None:
        return None
