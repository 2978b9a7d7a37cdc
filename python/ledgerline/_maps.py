"""Python's dicts and pairs, for columns of maps. pyarrow would make a struct of a dict."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import Any

from . import _convert, _native
from .errors import InvalidInputError


def with_entries(rows: Any, table: _native.Table) -> Any:
    """The same rows, in which each of the table's maps is a list of keys and values."""
    if _convert.is_a(rows, "pandas", "DataFrame"):
        return _of_frame(rows, table)
    if hasattr(rows, "__arrow_c_stream__"):
        return rows
    if isinstance(rows, Mapping):
        kinds = _map_columns(table, [name for name, it in rows.items() if _any_nested(it)])
        return {**rows, **{name: [_value(it, kinds[name]) for it in rows[name]] for name in kinds}}
    if _convert.is_row_list(rows) and _any_nested([it for row in rows for it in row.values()]):
        names = set[Any]().union(*rows)
        nested = [name for name in names if _any_nested([row.get(name) for row in rows])]
        if kinds := _map_columns(table, nested):
            return [_members(row, kinds) for row in rows]
    return rows


def _of_frame(rows: Any, table: _native.Table) -> Any:
    """Also has None for a NaN in the place of text, where pyarrow might see only floats."""
    import pyarrow as pa

    from . import _nested

    kinds = _types(table, [name for name, it in rows.items() if _any_nested(it)])
    frame = rows.copy(deep=False) if kinds else rows
    for at, (name, values) in enumerate(rows.items() if kinds else ()):
        if name not in kinds:
            continue
        kind = kinds[name]
        given = values.tolist()
        made = [_value(it, kind) for it in given] if _has_map(kind) else given
        if _nested.passes_for_floats(made, kind):
            # The handle may not have seen that the column takes numbers by now.
            for latest in pa.schema(table.view(None, None)):
                if latest.name == name:
                    made = [_nested.without_nans(it, latest.type) for it in made]
        if made is not given:
            frame.isetitem(at, type(values)(made, values.index, dtype=object))
    return frame


def _any_nested(values: Any) -> bool:
    kinds = set(map(type, values)) if _convert.holds_objects(values) else ()
    return any(issubclass(it, Mapping | list | tuple) or it.__name__ == "ndarray" for it in kinds)


def _map_columns(table: _native.Table, names: list[Any]) -> dict[str, Any]:
    """The types of those of these columns that hold maps."""
    return {name: kind for name, kind in _types(table, names).items() if _has_map(kind)}


def _types(table: _native.Table, names: list[Any]) -> dict[str, Any]:
    """The types of these columns. Only a new name costs a request."""
    if not names:
        return {}
    import pyarrow as pa

    schema = pa.schema(table)
    if not set(names) <= set(schema.names):
        schema = pa.schema(table.view(None, None))
    return {it.name: it.type for it in schema if it.name in names}


def _has_map(kind: Any) -> bool:
    parts = (kind.field(at).type for at in range(kind.num_fields))
    return _convert.is_a(kind, "pyarrow", "MapType") or any(map(_has_map, parts))


def _members(given: Mapping[Any, Any], kinds: Mapping[str, Any]) -> dict[Any, Any]:
    return {name: _value(it, kinds[name]) if name in kinds else it for name, it in given.items()}


def _value(given: Any, kind: Any) -> Any:
    """What does not have the form of its type is left for the table to refuse."""
    if not _has_map(kind) or _convert.is_a(given, "pyarrow", "Scalar"):
        return given
    is_list = isinstance(given, list | tuple) or _convert.is_a(given, "numpy", "ndarray")
    if _convert.is_a(kind, "pyarrow", "MapType"):
        if isinstance(given, Mapping):
            return _entries(given.items(), kind)
        return _entries(given, kind) if is_list else given
    if _convert.is_a(kind, "pyarrow", "StructType"):
        kinds = {it.name: it.type for it in kind}
        return _members(given, kinds) if isinstance(given, Mapping) else given
    return [_value(it, kind.value_type) for it in given] if is_list else given


def _entries(pairs: Iterable[Any], kind: Any) -> list[Any]:
    kinds = {"key": kind.key_type, "value": kind.item_type}
    return [None if pair is None else _members(_entry(pair), kinds) for pair in pairs]


def _entry(pair: Any) -> Mapping[Any, Any]:
    match pair:
        case Mapping():
            return pair
        case [key, value]:
            return {"key": key, "value": value}
    raise InvalidInputError(f"a map is a dict or a list of pairs, and {pair!r:.80} is no pair")
