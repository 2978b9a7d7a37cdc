"""What a call of `sql` gives beside its text."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence, Set
from typing import Any, TypeAlias

from . import _convert, _native, _spent
from ._feed import feed
from .errors import InvalidInputError

Tables: TypeAlias = Mapping[str, _convert.Rows]
"""Rows that statements read by these names."""

Params: TypeAlias = Mapping[str, object] | Sequence[object]
"""The values of `$name`, or in order those of `$1` or `?`."""


def run(
    call: Callable[[str, _native.Inputs], _native.Source],
    text: str,
    tables: Tables | None,
    params: Params | None,
    token: tuple[str, int, int] | None = None,
    labels: _convert.Labels | None = None,
) -> _native.Source:
    if not isinstance(tables, Mapping | None) or not all(type(it) is str for it in tables or ()):
        raise InvalidInputError('tables must give rows their names, as in {"f": frame}')
    uuids: set[tuple[str, str]] = set()
    values = {name: _value(name, value, uuids) for name, value in _named(params).items()}
    try:
        frames = {name: _frame(rows) for name, rows in (tables or {}).items()}
        return call(text, _native.Inputs(frames, values, uuids, token, _convert.labels(labels)))
    except BaseException:
        for rows in (tables or {}).values():
            _spent.note_unsaved(rows)
        raise


def _named(params: Params | None) -> Mapping[str, object]:
    if isinstance(params, list | tuple | None):
        return {str(place): value for place, value in enumerate(params or (), 1)}
    if isinstance(params, Mapping) and all(isinstance(name, str) for name in params):
        return params
    raise InvalidInputError("params must be a dict of values by name, or a list of them")


def _value(name: str, value: Any, uuids: set[tuple[str, str]]) -> object:
    """Its UUIDs are given as their texts, which are added to `uuids` with its name."""

    def spell(uuid: object) -> str:
        uuids.add((name, str(uuid)))
        return str(uuid)

    is_array = getattr(value, "ndim", 0) == 1 or hasattr(value, "to_pylist")
    if isinstance(value, Set | range) or is_array or _convert.is_a(value, "polars", "Series"):
        value = list(value)
    elif _convert.is_pandas_null(value):
        value = None
    return _convert.one_value(name, _convert.uuids_as_text(value, spell))


def _frame(rows: Any) -> _native.Frame:
    if _convert.is_a(rows, "polars", "LazyFrame"):
        rows = rows.collect()
    call = _native.Frame.feed()
    if _convert.is_reader(rows):  # It has columns even if it gives no batch.
        import pyarrow

        call.give(_convert.stream(pyarrow.Table.from_batches([], rows.schema)), False)
    frame: _native.Frame = feed(call, rows, needs_all=True, for_sql=True)
    return frame
