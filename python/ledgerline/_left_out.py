"""Dicts that leave out different names. Arrow gives them the same fields, and fills in nulls."""

from __future__ import annotations

import os
from collections import defaultdict
from collections.abc import Iterable, Mapping
from types import SimpleNamespace
from typing import Any

from . import _convert

_NOTES_COLUMN = "_ledgerline_left_out"
"""Lists what each row leaves out. A zero byte ends each name, and another the path of a field."""


def stream(rows: Any) -> object:
    """As `_convert.stream`, with a column that tells those nulls from the ones that were given."""
    converted = _convert.stream(rows)
    notes: defaultdict[int, str] = defaultdict(str)
    if isinstance(rows, Mapping) or _convert.is_a(rows, "pandas", "DataFrame"):
        for name, values in rows.items():
            if _convert.holds_objects(values):
                _note_absent(values, f"{name}\0", notes)
    elif isinstance(rows, list | tuple):
        _note_absent(rows, "", notes)
    if not notes:
        return converted

    import pyarrow as pa

    table = pa.table(SimpleNamespace(__arrow_c_stream__=lambda requested_schema=None: converted))
    column = pa.array(map(notes.get, range(len(table))), pa.string())
    return _convert.stream(table.append_column(_NOTES_COLUMN, column))


def _note_absent(values: Iterable[Any], prefix: str, notes: defaultdict[int, str]) -> None:
    """Notes the names that some of the dicts among these values have and others lack."""
    kinds = {kind for kind in set(map(type, values)) if issubclass(kind, Mapping)}
    if not kinds:
        return
    dicts = [value if type(value) in kinds else None for value in values]
    for name in set[Any]().union(*filter(None, dicts)):
        path = f"{prefix}{os.fsdecode(name)}\0"
        for row in [row for row, it in enumerate(dicts) if it is not None and name not in it]:
            notes[row] += f"{path}\0"
        _note_absent([it.get(name) if it else None for it in dicts], path, notes)
