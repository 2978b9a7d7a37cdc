"""NaN and null within the lists, maps and dicts of a pandas column.

pyarrow takes either for the other at any depth. Here NaN stands for null only as a whole cell, or
among values that are no numbers.
"""

from __future__ import annotations

import numbers
from collections.abc import Mapping
from typing import Any

import pandas
import pyarrow as pa

from . import _unsigned


def lacks_numbers(array: Any) -> bool:
    """Whether it has a null within its values, in a place that a number could take."""
    leaves = _leaves(array) if array.type.num_fields else []
    return any(_takes_numbers(leaf.type) and leaf.null_count for leaf in leaves)


def has_instants(kind: Any) -> bool:
    """Whether there is a time with a zone within values of this type."""
    parts = (kind.field(at).type for at in range(kind.num_fields))
    return any(getattr(part, "tz", None) or has_instants(part) for part in parts)


def check_times_of_day(array: Any) -> None:
    """Fails if one has nanoseconds, which Python's `time` would drop."""
    for leaf in _leaves(array):
        if leaf.type == pa.time64("ns"):
            leaf.cast(pa.time64("us"))


def _leaves(array: Any) -> list[Any]:
    if isinstance(array, pa.ChunkedArray):
        parts = array.chunks
    elif pa.types.is_struct(array.type):
        parts = array.drop_null().flatten()
    elif array.type.num_fields == 1:
        parts = [array.values]
    else:
        return [array]
    return [leaf for part in parts for leaf in _leaves(part)]


def with_nans(array: Any, cells: Any) -> Any:
    """The array that pyarrow made of these cells, with the NaNs that it took for nulls."""
    if not lacks_numbers(array):
        return array
    return _unsigned.array([_plain(it, array.type) for it in cells])


def passes_for_floats(values: list[Any], kind: Any) -> bool:
    """Whether they have NaN and no real value, in a part of this type that holds no number."""
    if not _has_other_than_numbers(kind):
        return False
    if pa.types.is_struct(kind):
        dicts = [it for it in values if type(it) is dict or isinstance(it, Mapping)]
        parts = {it.name: it.type for it in kind}.items()
        return any(passes_for_floats([it.get(name) for it in dicts], of) for name, of in parts)
    if kind.num_fields:
        items = [item for it in values if type(it) is list or _has_objects(it) for item in it]
        return passes_for_floats(items, kind.field(0).type)
    given = [it for it in values if it is not None]
    are_missing = all(pandas.isna(it) is True for it in given)
    return are_missing and any(isinstance(it, numbers.Real) for it in given)


def _has_other_than_numbers(kind: Any) -> bool:
    parts = [kind.field(at).type for at in range(kind.num_fields)]
    return any(map(_has_other_than_numbers, parts)) if parts else not _takes_numbers(kind)


def _has_objects(value: Any) -> bool:
    is_array = getattr(value, "ndim", 0) == 1 and getattr(value, "dtype", None) == "object"
    return is_array or isinstance(value, list | tuple)


def without_nans(value: Any, kind: Any) -> Any:
    """The same value, with None for each NaN where a column of this type holds no number."""
    if isinstance(value, numbers.Real):
        return value if value == value or _takes_numbers(kind) else None
    if pa.types.is_struct(kind) and isinstance(value, Mapping):
        kinds = {it.name: it.type for it in kind}
        return {name: without_nans(it, kinds.get(name, pa.null())) for name, it in value.items()}
    if kind.num_fields and not pa.types.is_struct(kind) and _has_objects(value):
        return [without_nans(item, kind.field(0).type) for item in value]
    return value


def _takes_numbers(kind: Any) -> bool:
    return bool(pa.types.is_floating(kind) or pa.types.is_integer(kind) or pa.types.is_null(kind))


def _plain(value: Any, kind: Any) -> Any:
    """The same value, with None for each of pandas' other ways to say that one is missing."""
    if pandas.api.types.is_scalar(value):
        is_number = _takes_numbers(kind) and isinstance(value, numbers.Real)
        return None if pandas.isna(value) and not is_number else value
    if pa.types.is_struct(kind) and isinstance(value, Mapping):
        return {name: _plain(it, kind.field(name).type) for name, it in value.items()}
    if pa.types.is_list(kind) and str(getattr(value, "dtype", "object")) == "object":
        return [_plain(item, kind.value_type) for item in value]
    return value
