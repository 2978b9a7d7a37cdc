"""Things that never move: scans, versions of tables, and snapshots."""

from __future__ import annotations

import itertools
import json
import sys
import weakref
from collections.abc import Iterable, Iterator
from datetime import datetime, timedelta
from typing import TYPE_CHECKING, Any, cast

from . import _convert, _native, _pulled, _sql
from ._convert import Rows
from ._feed import feed
from ._interrupts import names_commits
from ._records import Pin, Settings
from ._spent import begun, sources, spent
from .errors import InvalidInputError

if TYPE_CHECKING:
    import duckdb
    import pandas
    import polars
    import pyarrow

    from ._lake import Lake
    from ._transaction import Transaction


class Result:
    """Rows that are read when asked for, and again each time.

    It is an Arrow stream, so DuckDB, Polars, pyarrow and `Table.append` take it as it is.
    """

    def __init__(self, lake: Lake, source: _native.Source) -> None:
        self._lake = lake
        self._source = source

    @property
    def schema(self) -> pyarrow.Schema:
        """The columns."""
        import pyarrow

        return pyarrow.schema(self._source)

    def count(self) -> int:
        """How many rows there are. A scan opens only the files whose bounds leave that open."""
        return self._source.count()

    def to_arrow(self) -> pyarrow.Table:
        """All the rows, as a pyarrow table."""
        return _reader(self._source.collect()).read_all()

    def to_batches(self) -> pyarrow.RecordBatchReader:
        """An iterator of batches, which needs little memory however many there are."""
        import pyarrow

        def note(readers: weakref.WeakValueDictionary[int, Any]) -> None:
            if (it := itself()) is not None:
                readers[id(it)] = it

        def batches() -> Iterator[pyarrow.RecordBatch]:
            note(begun)
            cursor = self._source.cursor()
            try:
                # With no Python code above this, it is a library's own thread that pulls.
                while capsule := cursor.next(sys._getframe().f_back is None):
                    yield from _reader(capsule)
            finally:
                del cursor  # The work stops at once, though the library may keep the traceback.
            note(spent)
            ended.append(True)

        def check_end() -> None:
            if not ended:
                raise InvalidInputError("this reader failed before its end: make another")

        # A generator that has raised says only that it has ended, as if it had given every row.
        ended: list[bool] = []
        rows = itertools.chain(batches(), iter(check_end, None))
        reader = pyarrow.RecordBatchReader.from_batches(self.schema, rows)
        itself = weakref.ref(reader)
        sources[reader] = self._source
        return reader

    def to_pandas(self, **options: Any) -> pandas.DataFrame:
        """All the rows, as a pandas frame. `options` go to `pyarrow.Table.to_pandas`.

        Integers with nulls become floats, or Python's own if a float would round any of them.
        Within a list, a map or a struct, a null is None and never NaN, and a time keeps its zone.
        If one lies outside Python's years, its column has NumPy's times, in UTC.
        """
        import pandas
        import pyarrow

        from . import _nested

        is_mapped = options.get("types_mapper") or (lambda _: None)
        as_dicts = {name: it for name, it in options.items() if name == "maps_as_pydicts"}
        rows, objects = self.to_arrow(), {}
        for at, field in enumerate(rows.schema):
            # Within a value, pyarrow cannot convert a UUID, drops a zone, and makes NaN of a null.
            is_ours = not is_mapped(field.type)
            is_needed = _has_uuids_within(field.type) or (
                is_ours and _nested.lacks_numbers(rows.column(at))
            )
            if is_needed or (is_ours and _nested.has_instants(field.type)):
                _nested.check_times_of_day(rows.column(at))
                try:
                    objects[at] = pandas.Series(rows.column(at).to_pylist(**as_dicts), dtype=object)
                except OverflowError:
                    if is_needed:
                        raise
                    continue
                rows = rows.set_column(at, field.name, pyarrow.nulls(len(rows)))
        if any(_would_be_rounded(column) for column in rows.columns):
            options.setdefault("integer_object_nulls", True)
        frame = rows.to_pandas(**options)
        for at, values in objects.items():
            frame.isetitem(at, values)
        return cast("pandas.DataFrame", frame)

    def to_polars(self) -> polars.DataFrame:
        """All the rows, as a Polars frame."""
        import polars

        from . import _polars

        if any(map(_polars.needs_care, self.schema.types)):
            return _polars.frame(self.to_arrow())
        return polars.DataFrame(_Stream(self._source.collect()))

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        # Polars would misread UUIDs and long durations, and asks for no schema that says so.
        caller = sys._getframe().f_back
        if caller and caller.f_globals.get("__name__", "").startswith("polars."):
            from . import _polars

            if any(map(_polars.needs_care, self.schema.types)):
                return self.to_polars().__arrow_c_stream__()
        _pulled.note(self._source)
        return self._source.stream()


class Scan(Result):
    """Some rows and columns of one version of a table."""

    @property
    def version(self) -> int:
        """The version that it reads."""
        return self._source.version()

    def files(self) -> list[str]:
        """The paths or URIs of the files that may hold its rows. They hold deleted rows too.

        Small files that share an object are first copied out of it, which takes the right to write.
        """
        return self._source.files()

    def to_lazy_polars(self) -> polars.LazyFrame:
        """A lazy Polars frame, which reads only the columns and files that each query needs."""
        from . import _frames

        return _frames.lazy_frame(self)

    def to_duckdb(
        self, connection: duckdb.DuckDBPyConnection | None = None
    ) -> duckdb.DuckDBPyRelation:
        """A DuckDB relation, which reads only the columns and files that each query needs."""
        import duckdb

        from . import _frames

        return _frames.relation(self, connection or duckdb.default_connection())

    def __repr__(self) -> str:
        return f"<Scan of version {self.version}>"


class Changes(Result):
    """The rows that a range of versions added and removed, commit by commit.

    After the table's columns come `_change_type` (`insert`, `delete`, `update_preimage` or
    `update_postimage`), `_commit_version` and `_commit_timestamp`. A restore that brings back a
    dropped column updates the rows that have a value in it, and then so does the drop.
    """

    @property
    def after(self) -> int:
        """The version that it follows."""
        return self._source.after()

    @property
    def through(self) -> int:
        """The last version that it covers: the `after` of the next call."""
        return self._source.version()

    @property
    def changed_columns(self) -> list[str]:
        """The columns that it drops or brings back, or whose names it reuses.

        Its rows do not say what became of their values: read those at the version `through`.
        """
        return self._source.changed_columns()

    def done(self, transaction: Transaction | None = None) -> None:
        """Saves its named subscriber's place as just past these changes, and all before them.

        With a transaction, the place is saved with that one's writes or not at all, and its commit
        raises `FencedError` if any process is done with these changes already. If that
        transaction is not saved, no later changes can be done until these are.
        """
        self._source.done(getattr(transaction, "_handle", cast("Any", transaction)))

    def __repr__(self) -> str:
        return f"<Changes through version {self.through}>"


class TableView:
    """A table at one version."""

    def __init__(self, lake: Lake, name: str, view: _native.View) -> None:
        self._lake = lake
        self._view = view
        self.name = name

    def version(self) -> int:
        """Its version."""
        return self._view.version()

    def timestamp(self) -> datetime:
        """The time of that version, in UTC."""
        return _convert.time(self._view.timestamp())

    @property
    def schema(self) -> pyarrow.Schema:
        """The columns of that version."""
        import pyarrow

        return pyarrow.schema(self._view)

    def settings(self) -> Settings:
        """The partitioning, key, retention and so on of that version."""
        return Settings._of(json.loads(self._view.settings()))

    def scan(self, columns: Iterable[str] | None = None, where: str | None = None) -> Scan:
        """The given columns, or all, of the rows that meet a SQL condition, or of all."""
        columns = None if columns is None else _convert.names(columns)
        return Scan(self._lake, self._view.scan(columns, _convert.optional_condition(where)))

    def get(self, keys: Rows, columns: Iterable[str] | None = None) -> Scan:
        """The given columns, or all, of the rows that have these keys. See `Table.get`."""
        columns = None if columns is None else _convert.names(columns)
        return Scan(self._lake, feed(self._view.get(columns), keys))

    def __repr__(self) -> str:
        return f"<TableView {self.name!r} at version {self.version()}>"


@names_commits
class Snapshot:
    """One version of each of several tables. A transaction is in all of them or in none."""

    def __init__(self, lake: Lake, snapshot: _native.Snapshot) -> None:
        self._lake = lake
        self._snapshot = snapshot

    @property
    def versions(self) -> dict[str, int]:
        """The version of each table, by name."""
        return self._snapshot.versions()

    def table(self, name: str) -> TableView:
        """One of its tables."""
        return TableView(self._lake, name, self._snapshot.table(name))

    def sql(
        self, query: str, *, tables: _sql.Tables | None = None, params: _sql.Params | None = None
    ) -> Result:
        """Runs a SQL query on these versions. `tables` and `params` are as in `Lake.sql`."""
        return Result(self._lake, _sql.run(self._snapshot.sql, query, tables, params))

    def pin(self, name: str, ttl: timedelta | float = timedelta(days=90)) -> Pin:
        """Keeps these versions readable for `ttl`, past their retention and even after a drop."""
        return Pin._of(json.loads(self._snapshot.pin(name, _convert.span("ttl", ttl))))

    def __repr__(self) -> str:
        return f"<Snapshot {self.versions}>"


class _Stream:
    def __init__(self, capsule: object) -> None:
        self._capsule = capsule

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self._capsule


def _has_uuids_within(kind: pyarrow.DataType) -> bool:
    parts = (kind.field(at).type for at in range(kind.num_fields))
    return any(_convert.is_uuid(part) or _has_uuids_within(part) for part in parts)


def _would_be_rounded(values: Any) -> bool:
    import pyarrow as pa
    import pyarrow.compute as pc

    kind = values.type
    if pa.types.is_struct(kind):
        return any(map(_would_be_rounded, values.flatten()))
    if pa.types.is_nested(kind):
        # Also the items that lie under a null list, since pyarrow converts those too.
        items = [chunk.values for chunk in values.chunks]
        return _would_be_rounded(pa.chunked_array(items, kind.field(0).type))
    if not pa.types.is_integer(kind) or not values.null_count:
        return False
    return any(abs(end or 0) > 2**53 for end in pc.min_max(values).as_py().values())


def _reader(capsule: object) -> pyarrow.RecordBatchReader:
    import pyarrow

    return pyarrow.RecordBatchReader.from_stream(_Stream(capsule))
