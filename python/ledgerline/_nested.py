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


def lacks_numbers(array: Any, is_within: bool = False) -> bool:
    """Whether it has a null within its values, in a place that a number could take."""
    if isinstance(array, pa.ChunkedArray):
        return any(map(lacks_numbers, array.chunks))
    if pa.types.is_struct(array.type):
        return any(lacks_numbers(member, True) for member in array.drop_null().flatten())
    if array.type.num_fields == 1:
        return lacks_numbers(array.values, True)
    return is_within and _takes_numbers(array.type) and array.null_count > 0


def with_nans(array: Any, cells: Any) -> Any:
    """The array that pyarrow made of these cells, with the NaNs that it took for nulls."""
    return pa.array([_plain(it, array.type) for it in cells]) if lacks_numbers(array) else array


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
