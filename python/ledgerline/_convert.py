"""From what callers pass to what the native module takes.

pyarrow, pandas and Polars are imported only when a call needs them: each costs a process tens of
megabytes, and a machine may run hundreds of writers.
"""

from __future__ import annotations

import numbers
import re
import sys
from collections import deque
from collections.abc import (
    Callable,
    Collection,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
    Sized,
    ValuesView,
)
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from fractions import Fraction
from itertools import compress, pairwise
from typing import Any, Protocol, TypeAlias

from . import _native
from .errors import InvalidInputError

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_LAST = datetime.max.replace(tzinfo=timezone.utc)
_MICROSECOND = timedelta(microseconds=1)
_PLAIN = {bool, int, float, str, bytes, Decimal}
_IN_MEMORY = "pyarrow.Table", "pyarrow.RecordBatch", "pandas.DataFrame", "polars.DataFrame"
_NANOSECONDS = re.compile(r"time_unit='ns'|\bTime\b")
"""In the name of a type of Polars', at any depth."""


class ArrowStream(Protocol):
    """A pyarrow table, batch or reader, a pandas or Polars frame, a DuckDB relation, a scan."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


class ArrowSchema(Protocol):
    """A schema, field or type of pyarrow's or of any other Arrow library's."""

    def __arrow_c_schema__(self) -> object: ...


Rows: TypeAlias = (
    ArrowStream | Mapping[str, Any] | Sequence[Mapping[str, Any]] | Iterable[ArrowStream]
)
"""Any Arrow stream, a dict of columns, a list of rows, or an iterable of frames or batches."""

Assignments: TypeAlias = Mapping[str, object]
"""New values by column. A string is a SQL expression, and anything else stands for itself."""

Labels: TypeAlias = Mapping[str, str]
"""What history shows beside a commit. They are not erased with rows, so keep rows' values out."""


@dataclass(frozen=True)
class Literal:
    value: object


def lit(value: object) -> Literal:
    """A value that `update` stores as it is. Only a string needs this, as a bare one is SQL."""
    return Literal(value)


def stream(rows: Any, for_sql: bool = False) -> object:
    """A native source, or else the capsule of an Arrow stream."""
    source = getattr(rows, "_source", None)
    return source if isinstance(source, _native.Source) else _capsule(rows, for_sql)


def has_parts(rows: object) -> bool:
    """Whether it is an iterable of rows, each of which is a stream by itself."""
    if hasattr(rows, "__arrow_c_stream__"):
        return is_reader(rows)
    is_whole = isinstance(rows, str | bytes | Mapping) or is_row_list(rows)
    return isinstance(rows, Iterable) and not is_whole


def is_rereadable(rows: Any) -> bool:
    """Whether it gives all its rows each time. A DuckDB relation may draw on a spent reader."""
    if isinstance(rows, Mapping):
        return all(isinstance(values, Sized) for values in rows.values())
    if isinstance(rows, list | tuple):
        return is_row_list(rows) or all(map(is_rereadable, rows))
    is_ours = isinstance(getattr(rows, "_source", None), _native.Source)
    return is_ours or any(is_a(rows, *kind.split(".")) for kind in _IN_MEMORY)


def is_reader(rows: object) -> bool:
    return is_a(rows, "pyarrow", "RecordBatchReader")


def _capsule(rows: Any, for_sql: bool = False) -> object:
    try:
        if is_a(rows, "pandas", "DataFrame") or not hasattr(rows, "__arrow_c_stream__"):
            rows = _to_arrow(rows, for_sql)
        if is_a(rows, "polars", "DataFrame"):
            _refuse_objects(rows.schema)
        if is_a(rows, "duckdb", "DuckDBPyRelation"):
            _refuse_lossy_types(rows)
            # After `fetchone`, its stream goes on from its open result. A new relation runs again.
            rows = rows.set_alias(rows.alias)
        if _has_null_rows(rows):
            raise InvalidInputError("a whole row cannot be null: drop it, or make its fields null")
        return rows.__arrow_c_stream__()
    except InvalidInputError:
        raise
    except (TypeError, ValueError, OverflowError, NotImplementedError) as error:
        raise InvalidInputError(f"these rows cannot be read as Arrow: {error}") from error


def _refuse_objects(kinds: Mapping[str, Any]) -> None:
    """Polars gives Arrow the addresses of Python's objects, as bytes."""
    for name, kind in kinds.items():
        if kind.is_object():
            raise InvalidInputError(f"the column {name!r} holds Python objects: give it a type")


def _refuse_lossy_types(relation: Any) -> None:
    """DuckDB gives Arrow the large values of one as negative, and the other without its zone."""
    for name, kind in zip(relation.columns, relation.types, strict=True):
        if lossy := re.search(r"\b(UHUGEINT|TIME WITH TIME ZONE)\b", str(kind)):
            raise InvalidInputError(f"Arrow has no {lossy[0]}: cast the column {name!r} in DuckDB")


def _has_null_rows(rows: Any) -> bool:
    """A column of structs passes for rows, but its stream forgets which of them were null."""
    if is_a(rows, "polars", "Series"):
        return bool(rows.null_count())
    if is_a(rows, "pandas", "Series"):
        return bool(rows.hasnans)
    nulls = getattr(rows, "null_count", 0)
    return isinstance(nulls, int) and nulls > 0


def _to_arrow(rows: Any, for_sql: bool = False) -> Any:
    import pyarrow as pa

    if is_a(rows, "pandas", "DataFrame"):
        keeps_index = _is_index_data(rows)
        table, spelt = _with_uuids(lambda it: _of_frame(it, keeps_index), rows)
        levels = map(rows.index.get_level_values, range(rows.index.nlevels))
        columns = [*(values for _, values in spelt.items()), *levels]
        return _checked(table, columns, types_uuids=for_sql and spelt is not rows)
    if isinstance(rows, Mapping):
        for name, values in rows.items():
            # pyarrow would make a row of each letter of a text.
            if isinstance(values, str | bytes | Mapping | numbers.Number | None):
                raise InvalidInputError(
                    f"the column {name!r} must be a list of values: put a single row in a list"
                )
        _check_order(rows)
        given = {name: _column(name, values) for name, values in rows.items()}
        try:
            table, spelt = _with_uuids(_of_columns, given)
        except (TypeError, ValueError):
            if not is_rereadable(given):
                raise
            given = {name: _with_nones(values) for name, values in given.items()}
            table, spelt = _with_uuids(_of_columns, given)
        return _checked(table, spelt.values(), types_uuids=for_sql and spelt is not given)
    if is_row_list(rows):
        names = dict.fromkeys(name for row in rows for name in row)
        if not names:  # Rows that leave out every column are rows all the same.
            return pa.table({"": pa.nulls(len(rows))}).select([]) if rows else pa.table({})
        return _to_arrow({name: [row.get(name) for row in rows] for name in names}, for_sql)
    raise _not_rows(rows)


def _check_order(columns: Mapping[str, Any]) -> None:
    """Values are paired into rows by position, so the columns must agree on an order."""
    indexes = {name: it.index for name, it in columns.items() if is_a(it, "pandas", "Series")}
    for (one, index), (other, others) in pairwise(indexes.items()):
        if not index.equals(others) and not index.astype(object).equals(others.astype(object)):
            raise InvalidInputError(
                f"the Series {one!r} and {other!r} have different indexes: make a DataFrame to "
                "pair them by index, or pass their `.array` to pair them by position"
            )
    for name, values in columns.items():
        if isinstance(values, set | frozenset) and len(values) > 1 and len(columns) > 1:
            raise InvalidInputError(f"the column {name!r} is a set, which has no order")


def _of_columns(columns: Mapping[str, Any]) -> Any:
    import pyarrow as pa

    try:
        return pa.table(columns)
    except OverflowError:
        return pa.table({name: _unsigned_if_needed(values) for name, values in columns.items()})


def _of_frame(frame: Any, keeps_index: bool) -> Any:
    import pandas
    import pyarrow as pa

    try:
        return pa.Table.from_pandas(frame, None, keeps_index)
    except OverflowError:
        typed = frame.copy(deep=False)
    for at, (_, values) in enumerate(frame.items()):
        if holds_objects(values):
            typed.isetitem(at, pandas.arrays.ArrowExtensionArray(_unsigned_if_needed(values)))
    typed.index = typed.index.infer_objects() if typed.index.nlevels == 1 else typed.index
    return pa.Table.from_pandas(typed, None, keeps_index)


def _unsigned_if_needed(values: Any) -> Any:
    from . import _unsigned

    if not holds_objects(values):
        return values
    return _unsigned.array(list(values), from_pandas=hasattr(values, "isna"))


def _with_uuids(to_table: Callable[[Any], Any], columns: Any) -> tuple[Any, Any]:
    """A table, and the columns that it was made of.

    pyarrow takes no `UUID` that is nested or beside text. A column of UUIDs takes their text too.
    """
    import pyarrow as pa

    try:
        return to_table(columns), columns
    except pa.ArrowException:
        spelt = [_spelt_if_needed(values) for _, values in columns.items()]
    if isinstance(columns, Mapping):
        columns = dict(zip(columns, spelt, strict=True))
    else:
        columns = columns.copy(deep=False)
        for at, values in enumerate(spelt):
            columns.isetitem(at, values)
    return to_table(columns), columns


class UuidText(str):
    """Text that was given as a `UUID`."""


def _spelt_if_needed(values: Any) -> Any:
    import pyarrow as pa

    try:
        if not isinstance(values, Iterator):  # A trial would use it up.
            pa.array(values)
    except (pa.ArrowException, OverflowError):
        return uuids_as_text(values, UuidText)
    return values


def uuids_as_text(value: Any, spell: Callable[[Any], str] = str) -> Any:
    return _map_scalars(value, lambda it: spell(it) if is_a(it, "uuid", "UUID") else it)


def _with_nones(values: Any) -> Any:
    """A column with None for what pandas calls missing, as `to_dict` leaves it in rows."""
    if type(values) in (list, tuple) and any(isinstance(it, str) for it in values):
        values = [None if isinstance(it, float) and it != it else it for it in values]
    return _map_scalars(values, lambda it: None if is_pandas_null(it) else it)


def is_pandas_null(value: object) -> bool:
    return type(value).__name__ in ("NAType", "NaTType")


def _map_scalars(value: Any, change: Callable[[Any], Any]) -> Any:
    if isinstance(value, dict):
        return {name: _map_scalars(member, change) for name, member in value.items()}
    if type(value) in (list, tuple):
        return type(value)(_map_scalars(item, change) for item in value)
    if isinstance(value, deque | ValuesView):
        return _map_scalars(list(value), change)
    if is_a(value, "pandas", "Series") and value.dtype == object:
        return type(value)(_map_scalars(value.tolist(), change), value.index, dtype=object)
    if is_a(value, "numpy", "ndarray") and value.dtype == object and value.ndim == 1:
        return _map_scalars(value.tolist(), change)
    return change(value)


def _is_index_data(frame: Any) -> bool:
    """A named index is data. An unnamed one is only what filtering left behind."""
    import pandas

    for level, name in enumerate(frame.index.names):
        if name:
            return True
        if name not in (None, "", b""):
            # `set_index(0, drop=False)` only repeats a column.
            values = frame.index.get_level_values(level)
            if not any(
                it == name and values.equals(pandas.Index(own)) for it, own in frame.items()
            ):
                return True
    return False


def _column(name: str, values: Any) -> Any:
    if is_a(values, "polars", "Series"):
        _refuse_objects({name: values.dtype})
        if _NANOSECONDS.search(repr(values.dtype)) and values.count():
            return values.to_arrow()  # pyarrow would take Python's times, which have none.
    is_numpys = is_a(getattr(values, "dtype", None), "numpy", "dtype") and hasattr(values, "tolist")
    if is_numpys and values.dtype.kind in "SU" and values.ndim:
        return values.tolist()  # pyarrow would end each value at its first zero byte.
    return values


def _checked(table: Any, columns: Collection[Any], types_uuids: bool) -> Any:
    """The table, if pyarrow has changed none of the Python values that it was made from."""
    for at, (name, values) in enumerate(zip(table.column_names, columns, strict=False)):
        array = table.column(at)
        if array.type.num_fields and holds_objects(values) and hasattr(values, "isna"):
            from . import _nested

            array = _nested.with_nans(array, values)
            table = table.set_column(at, name, array)
        if is_a(getattr(values, "dtype", None), "pandas", "CategoricalDtype"):
            _to_arrow({name: values.dtype.categories.to_series()})
        if holds_objects(values):
            _check_values(name, array, list(values))
        has_times = is_a(values, "numpy", "ndarray") and values.dtype.kind in "Mm"
        if has_times and ((array.to_numpy() != values) & array.is_valid().to_numpy()).any():
            raise _changed(name, values.dtype)
    if types_uuids:
        from . import _uuids

        return _uuids.typed(table, columns)
    return table


def _check_values(name: str, array: Any, values: list[Any]) -> None:
    """pyarrow takes the kind of a column's first value, and makes all the others fit it."""
    import pyarrow as pa

    kinds = set(map(type, values)) - {type(None)}
    if len(kinds) < 2 and kinds <= _PLAIN:
        return
    if UuidText in kinds and pa.types.is_binary(array.type):
        raise InvalidInputError(f"the column {name!r} has both bytes and UUIDs: give only one kind")
    if str in kinds and is_uuid(array.type):
        # pyarrow takes any 16 letters for the bytes of one.
        raise InvalidInputError(f"the column {name!r} has text that is no UUID")
    array = array.combine_chunks() if isinstance(array, pa.ChunkedArray) else array
    if array.null_count:
        values, array = list(compress(values, array.is_valid().to_pylist())), array.drop_null()
    if pa.types.is_struct(array.type):
        keys = set[Any]().union(*(it for it in values if isinstance(it, Mapping)))
        are_bytes = {isinstance(key, bytes) for key in keys}
        if len(are_bytes) > 1:  # pyarrow would look for all of them as it found the first.
            raise InvalidInputError(f"the column {name!r} mixes bytes and text as members' names")
        for at, (field, part) in enumerate(zip(array.type, array.flatten(), strict=True)):
            key = field.name.encode() if any(are_bytes) else field.name
            members = [it.get(key) if isinstance(it, Mapping) else it[at] for it in values]
            _check_values(name, part, members)
    elif pa.types.is_list(array.type):
        _check_values(name, array.flatten(), [item for items in values for item in items])
    elif not pa.types.is_boolean(array.type):
        if pa.types.is_temporal(array.type):
            _check_times(name, array.type, values)
        elif any(kind.__name__ in ("bool", "bool_") for kind in kinds):
            raise InvalidInputError(f"the column {name!r} mixes numbers with True or False")
        if any(kind.__module__.startswith(("numpy", "pandas")) for kind in kinds):
            _check_scalars(name, array, values, kinds)


def _check_scalars(name: str, array: Any, values: list[Any], kinds: set[type]) -> None:
    """pyarrow misreads some of NumPy's and pandas' values, so each is held against its result."""
    import numpy

    results = array.to_numpy(zero_copy_only=False)
    if results.dtype.kind in "iuf" and kinds == {results.dtype.type}:
        return
    for value, made in zip(values, results, strict=True):
        given = getattr(value, "asm8", value)  # pandas' times, as NumPy's.
        is_changed = isinstance(given, numpy.generic) and given != made and given == given
        if is_changed or given is numpy.ma.masked:
            raise _changed(name, repr(value))


def _changed(name: str, what: object) -> InvalidInputError:
    return InvalidInputError(f"in the column {name!r}, {what} would be changed: cast it first")


def _check_times(name: str, kind: Any, times: list[Any]) -> None:
    def sort(value: Any) -> tuple[bool, bool, bool]:
        is_number = isinstance(value, numbers.Real) and not is_a(value, "numpy", "timedelta64")
        return is_number, isinstance(value, datetime), getattr(value, "tzinfo", None) is None

    if len(set(map(sort, times))) > 1:
        raise InvalidInputError(
            f"the column {name!r} mixes dates, times and numbers, or times with and without a zone"
        )
    if getattr(kind, "tz", None) is None and any(getattr(it, "tzinfo", None) for it in times):
        raise InvalidInputError(f"the column {name!r} has a zone, which a time of day cannot keep")
    is_cut = getattr(kind, "unit", None) != "ns"
    if is_cut and any(
        getattr(it, "nanosecond", 0) or getattr(it, "nanoseconds", 0) for it in times
    ):
        raise InvalidInputError(f"the column {name!r} has nanoseconds: give it a type that has too")


def holds_objects(column: object) -> bool:
    """Whether its values are Python's, and so have no type of Arrow's or NumPy's yet."""
    has_objects = str(getattr(column, "dtype", "object")) == "object"
    return has_objects and isinstance(column, Iterable) and not hasattr(column, "type")


def is_uuid(kind: object) -> bool:
    return getattr(kind, "extension_name", None) == "arrow.uuid"


def is_a(value: object, module: str, kind: str) -> bool:
    return isinstance(value, getattr(sys.modules.get(module), kind, ()))


def is_row_list(rows: object) -> bool:
    return isinstance(rows, list | tuple) and all(isinstance(row, Mapping) for row in rows)


def _not_rows(value: object) -> InvalidInputError:
    return InvalidInputError(
        "expected Arrow data, a pandas or Polars frame, a dict of columns or a list of rows, "
        f"not {type(value).__name__}"
    )


def schema_capsule(schema: ArrowSchema) -> object:
    if not hasattr(schema, "__arrow_c_schema__"):
        raise InvalidInputError(
            f"expected an Arrow schema, field or type, not {type(schema).__name__}"
        )
    return schema.__arrow_c_schema__()


def names(given: str | Iterable[str]) -> list[str]:
    """One name is not a list of letters."""
    return [given] if isinstance(given, str) else list(given)


def whole(name: str, number: int) -> int:
    if isinstance(number, bool) or not hasattr(number, "__index__") or not 0 <= number < 2**64:
        raise InvalidInputError(f"{name} must be a whole number from 0 up, not {number!r}")
    return int(number)


def token(writer: str | None, sequence: int | None, epoch: int) -> tuple[str, int, int] | None:
    if writer is None and sequence is None and not epoch:
        return None
    if not isinstance(writer, str) or sequence is None:
        raise InvalidInputError("an exactly-once write needs both a writer's name and a sequence")
    return writer, whole("epoch", epoch), whole("sequence", sequence)


def labels(given: Labels | None) -> dict[str, str]:
    if given is None:
        return {}
    if isinstance(given, Mapping) and all(isinstance(it, str) for it in (*given, *given.values())):
        return dict(given)
    raise InvalidInputError('labels must be a dict of texts, as in {"job": "nightly"}')


def condition(where: str) -> str:
    if not isinstance(where, str):
        raise InvalidInputError(f'expected a SQL condition such as "kg > 50", not {where!r}')
    return where


def optional_condition(where: str | None) -> str | None:
    return None if where is None else condition(where)


def assignments(values: Assignments) -> list[tuple[str, object]]:
    """Each column's SQL, or else the capsule of a stream of its one value."""
    return [
        (column, value if isinstance(value, str) else one_value(column, value))
        for column, value in values.items()
    ]


def one_value(name: str, value: object) -> object:
    """The capsule of a stream of just this value."""
    value = value.value if isinstance(value, Literal) else value
    if isinstance(value, int) and not -(2**63) <= value < 2**63:
        value = Decimal(value)
    elif isinstance(value, Fraction):
        value = float(value)
    elif is_a(value, "pyarrow", "Scalar"):
        return _capsule({name: _column_of_scalar(value)})
    return _capsule({name: [value]})


def _column_of_scalar(scalar: Any) -> Any:
    """pyarrow fails at a null list in a scalar when it makes an array of Python's values."""
    import pyarrow as pa

    try:
        return pa.repeat(scalar, 1)
    except NotImplementedError:
        return [scalar]


def optional_span(name: str, length: timedelta | float | None) -> timedelta | None:
    return None if length is None else span(name, length)


def span(name: str, length: timedelta | float) -> timedelta:
    """A timedelta, or a number of seconds."""
    try:
        result = length if isinstance(length, timedelta) else timedelta(seconds=length)
        if result >= timedelta(0):
            return result
    except (TypeError, ValueError, OverflowError):
        pass
    raise InvalidInputError(f"{name} must be a timedelta or seconds, from 0 up, not {length!r}")


def length(seconds: float) -> timedelta:
    """The longest spans are rounded up on their way, to more than a timedelta holds."""
    return timedelta(seconds=seconds) if seconds < timedelta.max.total_seconds() else timedelta.max


def micros(time: datetime | None) -> int | None:
    """A naive time is local, as it is everywhere else in Python."""
    if time is None:
        return None
    if not isinstance(time, datetime) or time != time:  # pandas' NaT is unequal to itself.
        raise InvalidInputError(f"expected a datetime, not {time!r}")
    # A subclass, such as pandas' Timestamp, has methods of its own.
    time = datetime.combine(time.date(), time.timetz())
    return ((time if time.tzinfo else time.astimezone()) - _EPOCH) // _MICROSECOND


def time(micros: int) -> datetime:
    return _EPOCH + min(timedelta(microseconds=micros), _LAST - _EPOCH)
