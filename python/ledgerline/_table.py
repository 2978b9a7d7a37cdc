"""A table, always at its latest version."""

from __future__ import annotations

import json
import sys
from collections.abc import Iterable, Mapping
from datetime import datetime, timedelta
from typing import TYPE_CHECKING, Any, Literal

from . import _convert, _native
from ._convert import ArrowSchema, Rows
from ._feed import feed
from ._interrupts import names_commits
from ._read import Changes, Scan, TableView
from ._records import (
    Commit,
    HistoryEntry,
    Isolation,
    Restored,
    Settings,
    Staged,
    StoppedJob,
    WriterState,
)
from ._reports import CompactReport, VacuumReport, VerifyReport
from ._subscription import Subscription
from ._writes import RowWrites
from .errors import InvalidInputError

if TYPE_CHECKING:
    import pyarrow

    from ._lake import Lake


@names_commits
class Table(RowWrites[Commit]):
    """A handle on a table. Each read sees every commit acknowledged before it began.

    Each write makes one version. With `writer` and `sequence` it is applied exactly once: a
    sequence no higher than the writer's last adds nothing. `epoch` comes from `claim_writer`.
    With `merge_schema=True` it also adds the columns and nested fields that the table lacks, and
    widens those whose type is wider in its rows. `labels` go into its `HistoryEntry`.
    A write that Ctrl-C interrupts may or may not be saved.
    """

    def __init__(self, lake: Lake, id: int, name: str) -> None:
        self._lake = lake
        self._id = id
        self.name = name
        """The name that it was opened by."""

    # Reading

    def scan(
        self,
        columns: Iterable[str] | None = None,
        where: str | None = None,
        *,
        version: int | None = None,
        as_of: datetime | None = None,
    ) -> Scan:
        """The given columns, or all, of the rows that meet a SQL condition, or of all.

        It reads the latest version, or `version`, or the last one made by the time `as_of`.
        If another table had this name at that time, it reads that table.
        """
        return self.at(version, as_of=as_of).scan(columns, where)

    def get(self, keys: Rows, columns: Iterable[str] | None = None) -> Scan:
        """The given columns, or all, of the latest rows that have these keys, in the table's order.

        `keys` has the key's columns, and any others are ignored. A key with no row gives none.
        """
        return self.at().get(keys, columns)

    def at(self, version: int | None = None, *, as_of: datetime | None = None) -> TableView:
        """The table at a version, at a time, or as it is now. A naive time is local."""
        if version is not None and as_of is not None:
            raise InvalidInputError("give a version or a time, not both")
        version = None if version is None else _convert.whole("version", version)
        return TableView(self._lake, self.name, self._handle.view(version, _convert.micros(as_of)))

    def version(self) -> int:
        """The latest version."""
        return self._handle.version()

    @property
    def schema(self) -> pyarrow.Schema:
        """The columns of the latest version."""
        return self.at().schema

    def settings(self) -> Settings:
        """The partitioning, key, retention and so on of the latest version."""
        return self.at().settings()

    def history(self, limit: int | None = 20) -> list[HistoryEntry]:
        """The last commits, newest first. With `limit=None`, all that are retained."""
        limit = sys.maxsize if limit is None else _convert.whole("limit", limit)
        return [HistoryEntry._of(entry) for entry in json.loads(self._handle.history(limit))]

    def changes(
        self,
        after: int,
        through: int | None = None,
        *,
        old_rows: bool = True,
        columns: Iterable[str] | None = None,
    ) -> Changes:
        """The rows added and removed after one version, through another or the latest.

        An old row costs a page of each of its columns. With `columns` it gives only those and the
        key's. Without `old_rows` a change by key comes as in `subscribe`, and reads no older file.
        """
        columns = None if columns is None else _convert.names(columns)
        through = None if through is None else _convert.whole("through", through)
        after = _convert.whole("after", after)
        return Changes(self._lake, self._handle.changes(after, through, old_rows, columns))

    def subscribe(
        self,
        after: int | None = None,
        *,
        name: str | None = None,
        old_rows: bool = False,
        columns: Iterable[str] | None = None,
    ) -> Subscription:
        """The changes after a version, or after the latest, each as soon as it is saved.

        A change by key gives an `upsert` row, or a `delete` that is null but for its key. With
        `old_rows` it comes as in `changes`, which takes a search for the rows that it replaced.

        With a `name` it begins where that name was last `done`, and `after` counts only the first
        time. That place holds back expiry for a week, or the property `subscriber-hold-seconds`.

        With `columns` it gives only those and the key's, and stops only where one of those changes.
        """
        columns = None if columns is None else _convert.names(columns)
        after = None if after is None else _convert.whole("after", after)
        return Subscription(self._lake, self._handle.subscribe(after, name, old_rows, columns))

    def subscribers(self) -> dict[str, int]:
        """The named subscribers, each with the last version that it is done with."""
        return self._handle.subscribers()

    def unsubscribe(self, name: str) -> None:
        """Forgets a named subscriber. It holds nothing back, and may begin anywhere again."""
        self._handle.unsubscribe(name)

    # Writing. `append` and the other writes of rows are inherited.

    def stage(self, rows: Rows, *, merge_schema: bool = False) -> Staged:
        """Uploads rows without adding them. `commit` them within the table's grace period."""
        return Staged(*feed(self._handle.stage(merge_schema), rows, self._handle))

    def restore(
        self, version: int | TableView, *, labels: _convert.Labels | None = None
    ) -> Restored:
        """Makes a new version with the rows and columns of an old one.

        It copies only the files that would bring back a deleted row which has since left the table.
        It stops the named writers and the subscribers whose work it undoes: see `resume_jobs`.
        """
        if not isinstance(version, TableView):
            version = self.at(_convert.whole("version", version))
        fields, stopped = self._labelled(labels).restore(version._view)
        return Restored(fields[0], _convert.time(fields[1]), *fields[2:], StoppedJob._all(stopped))

    def stopped_jobs(self) -> list[StoppedJob]:
        """The writers and subscribers that a restore has stopped, and that have yet to go on."""
        return list(StoppedJob._all(self._handle.stopped_jobs()))

    def resume_jobs(self, *, skip: bool = False) -> list[StoppedJob]:
        """Takes all the stopped jobs back to the restored version, and gives those that it resumed.

        Started again, they do the undone work anew. With `skip` they go on without it instead.
        """
        return list(StoppedJob._all(self._handle.resume_jobs("skip" if skip else "redo")))

    def writer_state(self, writer: str) -> WriterState:
        """Where a named writer has got to."""
        return WriterState(**json.loads(self._handle.writer_state(writer)))

    def claim_writer(self, writer: str) -> WriterState:
        """Shuts out earlier instances of a writer. Write with its `epoch`, after its `sequence`."""
        return WriterState(**json.loads(self._handle.claim_writer(writer)))

    def reset_writer(self, writer: str) -> Commit:
        """Forgets a stopped writer's last batch and its offsets, so that it may begin again.

        Its batches are then saved even if they were before. A table that holds any writer's place
        cannot be replaced.
        """
        return self._outcome(self._handle.reset_writer(writer))

    # Upkeep. Any of it may run at any time, beside any readers and writers.

    def compact(
        self,
        *,
        target_bytes: int | None = None,
        sort_by: Iterable[str] | None = None,
        effort: Literal["background", "normal", "full"] = "normal",
    ) -> CompactReport:
        """Merges small files, and rewrites those with many deleted rows. No row changes.

        Any number of processes may call this at once: they share the work.

        Args:
            target_bytes: How long files should be. The `target-bytes` property, or 128 MiB.
            sort_by: Rewrites every partition in the order of these columns.
            effort: `"background"` is for calling in a loop beside streams: it lets files gather.
                `"full"` merges all small files and drops every deleted row, whatever the gain.
        """
        target = None if target_bytes is None else _convert.whole("target_bytes", target_bytes)
        report = self._handle.compact(target, _convert.names(sort_by or []), effort)
        return CompactReport(**json.loads(report))

    def vacuum(
        self, *, dry_run: bool = False, full: bool = False, trust_clock: bool = False
    ) -> VacuumReport:
        """Deletes what no retained version, pin or write within its grace period needs.

        `full` also looks at every old file, for any that a lagging listing hid from earlier runs.
        `trust_clock` states that this machine's clock is right. After that clock has leapt, a lake
        in a folder raises `InvalidInputError` rather than expire anything, until it is told so.
        """
        return VacuumReport(**json.loads(self._handle.vacuum(dry_run, full, trust_clock)))

    def verify(self) -> VerifyReport:
        """Checks the log, checkpoints and data files against each other, or raises CorruptError."""
        return VerifyReport(**json.loads(self._handle.verify()))

    # Altering. None of these touches a data file, and older versions keep their columns.
    # A nested field is named by a path with dots.

    def add_column(
        self,
        field: ArrowSchema,
        *,
        within: str | None = None,
        labels: _convert.Labels | None = None,
    ) -> Commit:
        """Adds a nullable Arrow field to the table, or to the struct `within`."""
        return Commit._of(self._labelled(labels).add_column(_convert.schema_capsule(field), within))

    def rename_column(self, old: str, new: str, *, labels: _convert.Labels | None = None) -> Commit:
        """Renames a column."""
        return Commit._of(self._labelled(labels).rename_column(old, new))

    def drop_column(self, name: str, *, labels: _convert.Labels | None = None) -> Commit:
        """Drops a column, unless it is a key or a partition."""
        return Commit._of(self._labelled(labels).drop_column(name))

    def widen_column(
        self, name: str, to: ArrowSchema, *, labels: _convert.Labels | None = None
    ) -> Commit:
        """Gives a column a wider integer or float type, or a decimal more digits."""
        return Commit._of(self._labelled(labels).widen_column(name, _convert.schema_capsule(to)))

    def configure(
        self,
        *,
        retention: timedelta | float | None = None,
        grace: timedelta | float | None = None,
        isolation: Isolation | None = None,
        properties: Mapping[str, str | None] | None = None,
        labels: _convert.Labels | None = None,
    ) -> Commit:
        """Changes the settings that are given. A property set to None is removed."""
        spans = (
            _convert.optional_span("retention", retention),
            _convert.optional_span("grace", grace),
        )
        return Commit._of(
            self._labelled(labels).configure(*spans, isolation, dict(properties or {}))
        )

    def __repr__(self) -> str:
        return f"<Table {self.name!r} in {self._lake.uri!r}>"

    @property
    def _handle(self) -> _native.Table:
        # Made for each call, which costs nothing and lets the table survive a fork or a pickle.
        return self._lake._handle.table(self._id, self.name)

    def _labelled(self, labels: _convert.Labels | None) -> _native.Table:
        return self._handle.labelled(_convert.labels(labels))

    def _columns(self) -> _native.Table:
        return self._handle

    def _writer(self, writer: str | None, sequence: int | None, epoch: int) -> _native.Writer:
        return self._handle.writer(_convert.token(writer, sequence, epoch))

    def _outcome(self, saved: Any) -> Commit:
        return Commit._of(saved)
