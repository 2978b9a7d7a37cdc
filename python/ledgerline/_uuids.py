"""Gives a frame's UUIDs their type back, where pyarrow would take them only as text.

A write needs no such thing, since its column says what text means. But SQL compares text with
bytes as text, so it would match no UUID that is stored as its 16 bytes.
"""

from __future__ import annotations

import re
from collections.abc import Iterable, Mapping
from typing import Any

import pyarrow as pa

from ._convert import UuidText, holds_objects
from .errors import InvalidInputError

_MARK = {"ARROW:extension:name": "arrow.uuid"}
_USUAL_FORM = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


def typed(table: Any, columns: Iterable[Any]) -> Any:
    """The table that was made of these columns of Python's values."""
    for at, (field, values) in enumerate(zip(table.schema, columns, strict=False)):
        if holds_objects(values):
            part = _typed(field.name, field, table.column(at).combine_chunks(), list(values))
            table = table.set_column(at, *part)
    return table


def _typed(column: str, field: Any, array: Any, values: list[Any]) -> tuple[Any, Any]:
    """Of `values`, only those count that are valid in the array."""
    valid = array.is_valid().to_pylist()
    values = [it if is_valid else None for it, is_valid in zip(values, valid, strict=True)]
    if pa.types.is_struct(array.type) and array.type.num_fields:
        parts = [
            _typed(column, member, part, [_member(it, member.name, at) for it in values])
            for at, (member, part) in enumerate(zip(array.type, array.flatten(), strict=True))
        ]
        fields, arrays = zip(*parts, strict=True)
        array = pa.StructArray.from_arrays(arrays, fields=fields, mask=array.is_null())
    elif pa.types.is_list(array.type):
        items = [item for it in values if it is not None for item in it]
        item, flat = _typed(column, array.type.value_field, array.flatten(), items)
        array = pa.ListArray.from_arrays(array.offsets, flat, pa.list_(item), mask=array.is_null())
    elif any(type(it) is UuidText for it in values):
        if not all(it is None or _USUAL_FORM.fullmatch(it) for it in values):
            raise InvalidInputError(
                f"the column {column!r} has both UUIDs and other text: give only one kind"
            )
        array = pa.array(
            [it and bytes.fromhex(it.replace("-", "")) for it in values], pa.binary(16)
        )
        field = field.with_metadata(_MARK)
    return field.with_type(array.type), array


def _member(struct: Any, name: str, place: int) -> Any:
    if isinstance(struct, Mapping):
        return struct.get(name, struct.get(name.encode()))
    return None if struct is None else struct[place]
