"""Python's integers from 2**63 up, which pyarrow takes for signed ones and so refuses."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import Any

import pyarrow as pa


def array(values: list[Any], from_pandas: bool = False) -> Any:
    """As `pyarrow.array`, with `uint64` at any depth where there is such an integer."""
    try:
        return pa.array(values, from_pandas=from_pandas)
    except OverflowError:
        kind = _fitted(pa.infer_type(values, from_pandas=from_pandas), values)
    return pa.array(values, kind, from_pandas=from_pandas)


def _fitted(kind: Any, values: list[Any]) -> Any:
    if pa.types.is_struct(kind):
        dicts = [it for it in values if isinstance(it, Mapping)]
        return pa.struct({f.name: _fitted(f.type, [it.get(f.name) for it in dicts]) for f in kind})
    if pa.types.is_list(kind):
        items = [item for it in values if isinstance(it, Iterable) for item in it]
        return pa.list_(_fitted(kind.value_type, items))
    is_large = kind == pa.int64() and any(isinstance(it, int) and it >= 2**63 for it in values)
    return pa.uint64() if is_large else kind
