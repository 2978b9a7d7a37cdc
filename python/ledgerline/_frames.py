"""A scan as a lazy source for Polars and for DuckDB.

Every read makes a narrower scan of its own. Nothing is kept between reads, so one frame may be
filtered in several ways, at once or in turn.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import pyarrow
import pyarrow.dataset

from . import _pushdown
from .errors import InvalidInputError

if TYPE_CHECKING:
    import duckdb
    import polars

    from ._read import Scan


def lazy_frame(scan: Scan) -> polars.LazyFrame:
    from polars.io.plugins import register_io_source

    from . import _polars

    schema = scan.schema

    def read(
        columns: list[str] | None, predicate: polars.Expr | None, limit: int | None, _: int | None
    ) -> Iterator[polars.DataFrame]:
        wanted = schema.names if columns is None else columns
        tested = [] if predicate is None else predicate.meta.root_names()
        where = None
        if predicate is not None and limit is None:  # A limit comes before the filter.
            where = _pushdown.of_polars(predicate, schema)
        for batch in _narrow(scan, [*wanted, *tested], where).to_batches():
            frame = _polars.frame(batch[:limit])
            frame = frame if predicate is None else frame.filter(predicate)
            # A frame keeps its height if its last column is dropped, but not if none is selected.
            yield frame.select(wanted) if wanted else frame.drop(frame.columns)
            if limit is not None and (limit := limit - batch.num_rows) <= 0:
                return

    no_rows = pyarrow.Table.from_batches([], schema)
    return register_io_source(read, schema=_polars.frame(no_rows).schema)


def relation(scan: Scan, connection: duckdb.DuckDBPyConnection) -> duckdb.DuckDBPyRelation:
    """DuckDB leaves its filters on a bare column to pyarrow, which is wrong for some types.
    It applies those on an expression itself, so each such column is made one."""
    rows = connection.from_arrow(Dataset(scan))
    shielded = [_is_misfiltered(field.type) for field in scan.schema]
    if not any(shielded):
        return rows
    columns = zip(map(_pushdown.quote, rows.columns), shielded, strict=True)
    return rows.project(", ".join(f"[{c}][1] AS {c}" if has else c for c, has in columns))


def _is_misfiltered(kind: pyarrow.DataType) -> bool:
    """pyarrow orders NaN and -0.0 otherwise, is given times cut to microseconds, and no UUIDs.
    A time with a zone is cut to its column's unit. It takes a list of integers for signed ones."""
    children = (kind.field(at).type for at in range(kind.num_fields))
    unit = getattr(kind, "unit", "us")
    is_cut = unit == "ns" or (unit != "us" and getattr(kind, "tz", None) is not None)
    is_fine = not pyarrow.types.is_floating(kind) and not is_cut
    is_refused = isinstance(kind, pyarrow.UuidType) or pyarrow.types.is_uint64(kind)
    return not is_fine or is_refused or any(map(_is_misfiltered, children))


def _as_duckdb_holds(field: pyarrow.Field) -> pyarrow.Field:
    """DuckDB cuts the nanoseconds off a time with a zone. A cast fails if that would lose any."""
    kind, types = field.type, pyarrow.types
    parts = [_as_duckdb_holds(kind.field(at)) for at in range(kind.num_fields)]
    if types.is_timestamp(kind) and kind.tz and kind.unit == "ns":
        kind = pyarrow.timestamp("us", kind.tz)
    elif types.is_struct(kind):
        kind = pyarrow.struct(parts)
    elif types.is_map(kind):
        kind = pyarrow.map_(*parts[0].type)
    elif parts:
        kind = pyarrow.list_(parts[0], getattr(kind, "list_size", -1))
    return field.with_type(kind)


class Dataset(pyarrow.dataset.Dataset):  # type: ignore[misc]
    """As much of a pyarrow dataset as DuckDB uses. Only such a class is given filters."""

    def __init__(self, scan: Scan) -> None:
        self._scan = scan

    @property
    def schema(self) -> pyarrow.Schema:
        return pyarrow.schema(map(_as_duckdb_holds, self._scan.schema))

    def scanner(self, columns: list[str] | None = None, filter: object = None, **_: Any) -> Any:
        schema = self._scan.schema
        wanted = schema.names if columns is None else columns
        where, tested = (None, []) if filter is None else _pushdown.of_arrow(filter, schema)
        source = pyarrow.RecordBatchReader.from_stream(
            _narrow(self._scan, [*wanted, *tested], where)
        )
        held = pyarrow.schema(map(_as_duckdb_holds, source.schema))
        source = source if held == source.schema else source.cast(held)
        return pyarrow.dataset.Scanner.from_batches(source, columns=wanted, filter=filter)


def _narrow(scan: Scan, columns: list[str], where: str | None) -> Scan:
    columns = list(dict.fromkeys(columns))
    with contextlib.suppress(InvalidInputError):  # The condition only saves work.
        return type(scan)(scan._lake, scan._source.narrow(columns, where))
    return type(scan)(scan._lake, scan._source.narrow(columns, None))
