"""A lake: a place in a bucket, and the tables in it."""

from __future__ import annotations

import atexit
import json
import os
import weakref
from collections.abc import Iterable, Mapping
from datetime import datetime, timedelta
from typing import Any, Literal

from . import _convert, _native, _sql
from ._grants import Granting
from ._interrupts import names_commits
from ._read import Result, Snapshot
from ._records import Commit, DroppedTable, Isolation, Pin, View
from ._reports import (
    AdoptReport,
    BackupReport,
    ImportReport,
    RepairReport,
    UpgradeReport,
    VacuumReport,
    VerifyReport,
)
from ._table import Table
from ._transaction import Transaction
from .errors import InvalidInputError

_PATIENCE_AT_CLOSE = timedelta(seconds=3)
_lakes: weakref.WeakSet[Lake] = weakref.WeakSet()


def open(
    uri: str | os.PathLike[str],
    storage_options: Mapping[str, str | bool] | None = None,
    *,
    create: bool | None = None,
    via: Literal["auto", "direct", "inbox", "relay"] = "auto",
    timeout: timedelta | float | None = None,
    hedge: bool = True,
    allow_imports: Iterable[str | os.PathLike[str]] | None = None,
    cache: str | int | None = None,
    memory_limit: str | int | None = None,
) -> Lake:
    """Opens a lake, or with `create=True` starts one if there is none.

    A place with no lake raises `NotFoundError`. In a bucket that comes from the handle's first
    call, since `open` makes no request there without `create=True`.

    Args:
        uri: A folder, `memory://`, or `s3://`, `gs://` or `az://` with a bucket and a prefix.
        storage_options: Credentials and endpoints, as the `object_store` crate names them.
            Usually the `AWS_*` variables suffice.
        create: Whether to start a lake if there is none. By default, only if the variable
            `LEDGERLINE_CREATE` is 1.
        via: How commits travel. It changes their speed, never their safety.
        timeout: How long a commit may take, in seconds. A request to the bucket that makes no
            progress is given up within it too.
        hedge: Whether to send a second copy of a slow request.
        allow_imports: The only folders or prefixes in which imported files may be read. By default
            those are whatever its writers can read in the lake's own bucket, or for a lake in a
            folder on this machine, and whatever this handle imports.
        cache: How much of data files to keep in memory for later reads: bytes, or text such as
            "512MB". It takes at most a quarter of the memory limit, and handles that give the same
            size share it. The default is "4GB" in a bucket, and 0, which is off, in a folder.
        memory_limit: The memory that its SQL and its cache go by, if that is less than the process
            may have. Sorts, groups and joins spill beyond half of it.
    """
    options = _as_text(storage_options or {})
    if isinstance(allow_imports, str | os.PathLike):
        allow_imports = [allow_imports]
    places = None if allow_imports is None else [os.fspath(place) for place in allow_imports]
    patience = _convert.optional_span("timeout", timeout)
    sizes = [None if size is None else str(size) for size in (cache, memory_limit)]
    lake = Lake(
        None, os.path.expanduser(uri), create, options, via, patience, hedge, places, *sizes
    )
    if create or lake._handle.address().startswith("/"):
        lake._handle.ready()
        # A copy in another process must not start a second lake if this one's volume has gone.
        lake._create = False
    return lake


def _as_text(storage_options: Mapping[str, str | bool]) -> dict[str, str]:
    return {key: str(value) for key, value in storage_options.items()}


@names_commits
class Lake(Granting):
    """A handle on a lake, made by `open`. Keep it: it holds connections and caches.

    Threads may share it. After a fork or a pickle it opens itself again; its pickle includes its
    storage options and proxies, and refuses to work where the variables name another endpoint.
    """

    def __init__(
        self, way_out: dict[str, str | None] | None, uri: str, create: bool | None, *options: Any
    ) -> None:
        self._create, self._options = create, options
        self._opened = os.getpid(), _native.Lake(way_out, uri, create, *options)
        self.uri = self._opened[1].uri()
        """Where it lies, with a trailing slash."""
        # In a pickle's copy these are the original's.
        self._endpoints = self._opened[1].endpoints()
        _lakes.add(self)

    def create_table(
        self,
        name: str,
        schema: _convert.ArrowSchema,
        *,
        partition_by: Iterable[str] | None = None,
        key: Iterable[str] | None = None,
        retention: timedelta | float | None = None,
        grace: timedelta | float | None = None,
        isolation: Isolation = "write-serializable",
        properties: Mapping[str, str] | None = None,
        exist_ok: bool = False,
        replace: bool = False,
        labels: _convert.Labels | None = None,
    ) -> Table:
        """Creates a table, whose version 0 is empty.

        Args:
            name: Letters, digits, `_`, `-` and `.`.
            schema: An Arrow schema.
            partition_by: Columns, or `year(c)`, `month(c)`, `day(c)`, `hour(c)`, `bucket(n, c)`.
            key: The columns that identify a row to `upsert`. They may never be null.
            retention: How long a version stays readable once a newer one exists. 62 days.
            grace: How long a write may take, from its first file to its commit. 6 hours.
            isolation: The weakest isolation that a write to it may use.
            properties: Free-form settings. `compression` and `bounds-columns` steer writers.
            exist_ok: Gives the table as it is if it exists. That must take every row of `schema`,
                and have the key and partitions that are given, or `AlreadyExistsError` says why.
            replace: Empties the table if it exists, and gives it these columns, this key and these
                partitions. It keeps its history, and the settings that are not given.
        """
        if exist_ok and replace:
            raise InvalidInputError("give exist_ok or replace, not both")
        id = self._handle.create_table(
            name,
            _convert.schema_capsule(schema),
            _convert.names(partition_by or []),
            _convert.names(key or []),
            _convert.optional_span("retention", retention),
            _convert.optional_span("grace", grace),
            isolation,
            dict(properties or {}),
            exist_ok,
            replace,
            _convert.labels(labels),
        )
        return self._table(id, name)

    def table(self, name: str) -> Table:
        """The table that has this name now. The handle stays with it if it is renamed."""
        return self._table(self._handle.table_id(name), name)

    def tables(self) -> list[str]:
        """The names of all the tables, sorted."""
        return self._handle.tables()

    def rename_table(self, old: str, new: str) -> None:
        """Renames a table. Its history and its files stay as they are."""
        self._handle.rename_table(old, new)

    def drop_table(self, name: str) -> None:
        """Drops a table. Cleanup removes its files once its retention is over."""
        self._handle.drop_table(name)

    def dropped(self) -> list[DroppedTable]:
        """The dropped tables that can be brought back, most recently dropped first."""
        return [DroppedTable._of(table) for table in json.loads(self._handle.dropped())]

    def undrop_table(self, name: str, to: str | None = None) -> Table:
        """Brings back the table that was last dropped with this name, or the one with this `id`.

        It keeps its history, its pins and its writers' places, and takes the name `to` if that is
        given. Once cleanup has found its retention over, this raises `NotFoundError`.
        """
        return self._table(*self._handle.undrop_table(name, to))

    def create_view(
        self,
        name: str,
        sql: str,
        *,
        dialects: Mapping[str, str] | None = None,
        replace: bool = False,
    ) -> None:
        """Gives a query a name, by which SQL reads it. Views and tables share their names.

        Args:
            sql: The query in Ledgerline's SQL, which gives the view its columns.
            dialects: The same query for other engines, as in `{"trino": ..., "spark": ...}`.
                These are kept as they are, and an engine with no text is refused the view.
            replace: Takes the place of a view of that name, with all its texts.
        """
        self._handle.names().create_view(name, sql, dict(dialects or {}), replace)

    def view(self, name: str, *, version: int | None = None) -> View:
        """What a view selects, now or at an earlier version. Read its rows with `sql`."""
        return View(**json.loads(self._handle.names().view(name, version)))

    def views(self) -> list[str]:
        """The names of all the views, sorted."""
        return self._handle.names().views()

    def rename_view(self, old: str, new: str) -> None:
        """Renames a view. Those that select from it go on using the old name."""
        self._handle.names().rename_view(old, new)

    def drop_view(self, name: str) -> None:
        """Drops a view, which `undrop_view` can bring back until its retention is over."""
        self._handle.names().drop_view(name)

    def undrop_view(self, name: str, to: str | None = None) -> None:
        """Brings back the view that was last dropped with this name, or the one with this `id`."""
        self._handle.names().undrop_view(name, to)

    def namespaces(self) -> list[str]:
        """The names of all the namespaces, sorted. `sales.orders` lies in `sales`."""
        return self._handle.names().namespaces()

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
        """Runs SQL statements in turn, up to the first error, and gives the last one's result.

        Writes are made at once. A query's tables are fixed now, and it runs when it is read.
        A `BEGIN` needs its `COMMIT` in the same call: `Transaction.sql` spans several.

        Args:
            statements: One or more, with semicolons between.
            tables: Frames, or any rows that `append` takes, to read by these names. Each is
                copied first, and hides a table of the same name.
            params: The values of `$name`, or a list of those of `$1` or `?`. They are never SQL.
            writer: With `sequence` and `epoch`, applies one write or one transaction exactly once.
        """
        token = _convert.token(writer, sequence, epoch)
        return Result(self, _sql.run(self._handle.sql, statements, tables, params, token, labels))

    def transaction(
        self,
        isolation: Isolation = "write-serializable",
        *,
        on_conflict: Literal["refuse", "yield"] = "refuse",
        labels: _convert.Labels | None = None,
    ) -> Transaction:
        """Begins writes to several tables that are saved together or not at all.

        With `"serializable"`, it is also refused if rows come or go in anything that it read.

        With `on_conflict="yield"`, an upsert of whole rows or a delete by key that it missed does
        not refuse it. It drops its own changes to those keys, and `keys_dropped` counts them.
        """
        return Transaction(
            self, self._handle.transaction(isolation, on_conflict, _convert.labels(labels))
        )

    def snapshot(
        self,
        tables: Iterable[str] | None = None,
        *,
        as_of: datetime | None = None,
        pin: str | None = None,
        barrier: bool = False,
    ) -> Snapshot:
        """One consistent cut through the named tables or all, now, at a time, or as pinned.

        It holds no write without those before it. At a time, the names are those of that time.
        With `barrier`, the order of other processes' writes does not rest on their clocks. If the
        tables are changing, that takes the right to write, and holds up their writers once. It is
        refused in a backup, and if over 100 of them keep changing.
        """
        names = None if tables is None else _convert.names(tables)
        if barrier:
            if pin is not None or as_of is not None:
                raise InvalidInputError("only the latest snapshot can have a barrier")
            return Snapshot(self, self._handle.snapshot_at_barrier(names))
        if pin is None:
            return Snapshot(self, self._handle.snapshot(names, _convert.micros(as_of)))
        if as_of is not None:
            raise InvalidInputError("give a pin or a time, not both")
        return Snapshot(self, self._handle.pinned(pin, names))

    def pins(self) -> list[Pin]:
        """The pins whose lifetime is not over, sorted by name."""
        return [Pin._of(pin) for pin in json.loads(self._handle.pins())]

    def unpin(self, name: str) -> None:
        """Releases a pin. A later vacuum deletes what only it held."""
        self._handle.unpin(name)

    def import_files(
        self,
        table: str,
        folder: str | os.PathLike[str] | Iterable[str | os.PathLike[str]],
        *,
        only_new: bool = False,
        trust_listing: bool = False,
        trust_nulls: bool = False,
        labels: _convert.Labels | None = None,
    ) -> ImportReport:
        """Adds the Parquet files under a folder or an `s3://` prefix to a table, as one commit.

        The files are read where they lie and never deleted, so they must stay there unchanged.
        A missing table is created with their columns. A file that was imported before raises
        `AlreadyExistsError`, or with `only_new` is passed over. Every row is decoded first, and a
        file that is damaged, is not Parquet or belongs to another table raises `InvalidInputError`.

        `folder` may also be one file, or a list of files. Outside Amazon S3, Google Cloud Storage
        and Azure, a prefix needs `trust_listing`, which states that the listing shows every file.
        Files in which Spark gives a column a default are refused while the table has nulls there,
        unless `trust_nulls` states that those are true nulls.
        """
        if isinstance(folder, str | os.PathLike):
            place, files = os.fspath(folder), []
        else:
            place, files = None, [os.fspath(file) for file in folder]
        report = self._handle.import_files(
            table, place, files, only_new, trust_listing, trust_nulls, _convert.labels(labels)
        )
        return ImportReport(**json.loads(report))

    def adopt(
        self,
        table: str,
        source: str | os.PathLike[str],
        *,
        key: Iterable[str] | None = None,
        partition_types: Mapping[str, Any] | None = None,
        trust_listing: bool = False,
        moved: bool = False,
        settings_only: bool = False,
        labels: _convert.Labels | None = None,
    ) -> AdoptReport:
        """Gives a table the rows of a Delta table, an Iceberg metadata file or a Hive-style folder.

        It makes one commit and copies no data, so the source's files must stay there unchanged.
        A missing table is created, with `key` if that is given. A later call catches up with the
        source, or raises `AlreadyExistsError` if the table has been changed in this lake. A source
        that a table would misread raises `UnsupportedError`, which names the feature. Another
        address than the last may be a copy, so it is refused unless `moved` is set.

        With `settings_only`, a table that was adopted takes its source's rules, retention and
        isolation, and no rows. It may have been changed in this lake.

        For a Hive-style folder, `partition_types` overrules the types that are guessed from the
        names of its folders, and `trust_listing` is as for `import_files`.
        """
        import pyarrow as pa

        types = pa.schema(partition_types or {}).__arrow_c_schema__()
        report = self._handle.adopt(
            table,
            os.fspath(source),
            _convert.names(key or []),
            types,
            trust_listing,
            moved,
            settings_only,
            _convert.labels(labels),
        )
        return AdoptReport(**json.loads(report))

    def vacuum(
        self, *, dry_run: bool = False, full: bool = False, trust_clock: bool = False
    ) -> VacuumReport:
        """Runs `Table.vacuum` on every table, and removes the dropped tables that are due."""
        return VacuumReport(**json.loads(self._handle.vacuum(dry_run, full, trust_clock)))

    def upgrade(self, *, take_over: bool = False, dry_run: bool = False) -> UpgradeReport:
        """Raises a lake of an older release to this one's format. Until then it can only be read.

        Older releases then refuse the lake, so stop their processes first. Its present backups can
        still be read, but take no more rounds: back it up to a new place afterwards. A backup is
        itself upgraded only with `take_over`, which makes it a lake of its own.

        It can be stopped and run again, and no table gains a version.
        """
        return UpgradeReport(**json.loads(self._handle.upgrade(take_over, dry_run)))

    def verify(self) -> VerifyReport:
        """Checks the lake's own log, and runs `Table.verify` on every table."""
        return VerifyReport(**json.loads(self._handle.verify()))

    def backup(
        self,
        uri: str | os.PathLike[str],
        *,
        storage_options: Mapping[str, str | bool] | None = None,
        requests_per_second: int | None = None,
        bytes_per_second: int | None = None,
        leave_outside: bool = False,
        moved: bool = False,
    ) -> BackupReport:
        """Makes a consistent copy of the lake as it runs, or brings an earlier one up to date.

        Once a first call has finished, the copy opens as a lake, and stays whole if a later one is
        interrupted. Once it is written to, it is a backup no longer. `storage_options` are by
        default this lake's own, with the variables of its opening if the store is of its kind.
        The rates are by default 2,000 requests and 100 MB a second.

        Imported and adopted files lie outside the lake, and are not copied. A lake that needs any
        is refused, unless `leave_outside` says to go without them.

        A backup refuses a lake at any other address than its last, unless `moved` says that the
        lake has moved here and is no longer used there.
        """
        given, *rest = self._options
        options = given if storage_options is None else _as_text(storage_options)
        address = os.path.expanduser(uri)
        schemes = {_native.address(it).partition(":")[0] for it in (address, self.uri)}
        is_alike = self._endpoints and len(schemes) == 1
        parent = self._handle if is_alike and storage_options is None else None
        place = _native.Lake(parent, address, False, options, *rest)
        rates = requests_per_second, bytes_per_second
        report = json.loads(self._handle.backup(place, *rates, leave_outside, moved))
        return BackupReport(**report | {"time": _convert.time(report["time"])})

    def repair(
        self, *, accept_dates: bool = False, give_up: list[str] | None = None
    ) -> RepairReport:
        """Has the lake go on without the segments that its logs have lost for good.

        Stop all other processes first, and call it on a new handle. A sound lake is left as it is.
        `accept_dates` also has every table date its commits after one that is dated ahead.
        If a transaction cannot be made whole, nothing is changed, and the report gives an id for
        it. To accept that loss, call again with the id in `give_up`.
        """
        return RepairReport(**json.loads(self._handle.repair(accept_dates, give_up or [])))

    def resolve(self, commit_id: str) -> Commit | None:
        """Settles a `CommitUnknownError`: the commit if it is saved, None if it never will be.

        It answers for the table's retention less a minute, for 7 days if the call makes no
        version, and for an hour of a create that was not saved. Later it may raise
        `IndeterminateError`. No error of its own means "not saved".
        """
        saved = self._handle.resolve(commit_id)
        return None if saved is None else Commit._of(saved)

    def close(self) -> None:
        """Waits briefly for background work, such as a checkpoint.

        This happens by itself at exit, and skipping it loses nothing.
        """
        self._opened[1].begin_closing()
        _native.wait_for_closing(_PATIENCE_AT_CLOSE)

    def __enter__(self) -> Lake:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[type[Lake], tuple[Any, ...], dict[str, Any]]:
        arguments = self._opened[1].way_out(), *self._to_reopen()
        return Lake, arguments, {"_endpoints": self._endpoints}

    def __repr__(self) -> str:
        return f"<Lake {self.uri!r}>"

    @property
    def _handle(self) -> _native.Lake:
        if self._opened[0] != os.getpid():
            self._opened = os.getpid(), _native.Lake(self._opened[1], *self._to_reopen())
        # A copy of a lake has all its ids, so nothing but the endpoint tells the two apart.
        if not self._opened[1].is_at(self._endpoints):
            raise InvalidInputError(
                f"{self.uri} was opened with another endpoint or account than the variables here "
                "name, so this may be another lake: give the endpoint or account in "
                "storage_options, or open the lake in this process"
            )
        return self._opened[1]

    def _table(self, id: int, name: str) -> Table:
        return Table(self, id, name)

    def _to_reopen(self) -> tuple[Any, ...]:
        if self.uri.startswith("memory://"):
            raise InvalidInputError("a lake in memory cannot go to another process: use a folder")
        return self.uri, self._create, *self._options


os.register_at_fork(before=_native.prepare_to_fork)


@atexit.register
def _close_all() -> None:
    _native.end_reads()
    for lake in list(_lakes):
        lake._opened[1].begin_closing()
    _native.wait_for_closing(_PATIENCE_AT_CLOSE)
