"""Knowing the sources that cannot give their rows again.

One that was read already would pass for one with fewer rows, or with none.
"""

from __future__ import annotations

import gc
import inspect
import sys
import weakref
from collections.abc import Iterable, Iterator
from typing import Any

from . import _convert
from .errors import InvalidInputError

spent: weakref.WeakSet[Any] = weakref.WeakSet()
"""The readers and generators that were read to their end, or that a write has taken."""
begun: weakref.WeakSet[Any] = weakref.WeakSet()
"""Our own readers that have given a batch."""
_failed: dict[int, object] = {}
"""Python's own iterators that a failed write has taken, by id. They allow no weak reference."""
_unsaved: dict[int, object] = {}
"""Likewise those whose rows were taken for a later commit, which may never have come."""
_awaited: dict[int, set[object]] = {}
"""Of each of those that may have more to give, the tries that are not known to be saved."""

_DEEPEST = 8


def refusal() -> InvalidInputError:
    return InvalidInputError(
        "these rows have been read already, and can be read only once: make their source again"
    )


def claim(rows: Any, needs_all: bool) -> None:
    """Refuses a source that is known to be spent, and notes that this one now is."""
    _forget_failures()
    if not _is_read_once(rows):
        return
    if _is_spent(rows) or (needs_all and _is_weak(rows) and rows in begun):
        raise refusal()
    # Any other iterator may be a queue's, which has more to give later.
    if hasattr(rows, "gi_frame") or hasattr(rows, "__arrow_c_stream__"):
        _note(rows)


def note_failure(rows: Any) -> None:
    """The rows that a failed write took are gone, so a retry must not save only the rest."""
    if _is_pythons(rows):
        _failed[id(rows)] = rows
        _unsaved.pop(id(rows), None)
    elif _is_pandas(rows):
        _note(rows)


def note_unsaved(rows: Any, tries: Iterable[object]) -> None:
    """Staging and transactions may be tried again though the write itself did not fail."""
    if _is_pythons(rows):
        _unsaved[id(rows)] = rows
        if _may_refill(rows):
            _awaited.setdefault(id(rows), set()).update(tries)
    elif _is_pandas(rows):
        _note(rows)


def note_saved(tries: list[object]) -> None:
    for awaited in list(_awaited.values()):
        awaited.difference_update(tries)


def listed(values: Any, needs_all: bool = False) -> Any:
    """An iterator's items, as a list. It is read to its end, and so is refused from then on."""
    if not isinstance(values, Iterator):
        return values
    used = suspects(values, needs_all)
    claim(values, needs_all)
    try:
        items = list(values)
    finally:
        note_failure(values)
    if not items and any(map(is_at_end, used)):
        raise refusal()
    return items


def suspects(rows: Any, needs_all: bool) -> list[Any]:
    """The sources whose earlier use is why it gives nothing, if they are then at their end."""
    if id(rows) in _unsaved and (needs_all or _awaited.get(id(rows)) != set()):
        return [rows]
    if needs_all:
        return _used(rows)
    return [rows] if _seems_ended(rows) else []


def is_at_end(rows: Any) -> bool:
    """A generator that has more to give was not drawn on, or not for long."""
    return not inspect.isgenerator(rows) or _seems_ended(rows)


def _used(rows: Any, depth: int = 0) -> list[Any]:
    """Of it and what it draws on, those that have been read."""
    if not _is_read_once(rows) or depth > _DEEPEST:
        return []
    if _is_spent(rows) or _seems_ended(rows) or id(rows) in _unsaved:
        return [rows]
    if inspect.isgenerator(rows):
        if inspect.getgeneratorstate(rows) != inspect.GEN_CREATED:
            return [rows]
        sources = list(inspect.getgeneratorlocals(rows).values())
    elif isinstance(rows, map | zip):
        sources = list(rows.__reduce__()[1])
    elif _is_pythons(rows) and gc.is_tracked(rows):
        sources = [it for it in gc.get_referents(rows) if it is not type(rows)]
        if not sources:  # These let go of what they read when they come to its end.
            return [rows]
    elif _convert.is_a(rows, "pyarrow.ipc", "RecordBatchStreamReader"):
        return [rows] if rows.stats.num_record_batches else []
    else:
        return [rows] if _is_pandas(rows) and getattr(rows, "_currow", 0) > 0 else []
    return [used for it in sources for used in _used(it, depth + 1)]


def _may_refill(rows: Any) -> bool:
    """Whether it draws only on iterators of the caller's own, such as a queue's."""
    if isinstance(rows, map | filter):
        return all(map(_may_refill, rows.__reduce__()[1][1:]))
    library = type(rows).__module__.partition(".")[0]
    is_librarys = library in sys.stdlib_module_names or library in ("pandas", "polars")
    return inspect.isfunction(getattr(type(rows), "__next__", None)) and not is_librarys


def _is_read_once(rows: Any) -> bool:
    return isinstance(rows, Iterator) or _convert.is_reader(rows)


def _is_spent(rows: Any) -> bool:
    return id(rows) in _failed or (_is_weak(rows) and rows in spent)


def _seems_ended(rows: Any) -> bool:
    """A generator that has ended has no frame. Nor have some new ones of older pyarrow's."""
    return isinstance(rows, Iterator) and getattr(rows, "gi_frame", True) is None


def _is_pythons(rows: Any) -> bool:
    is_native = type(rows).__module__ in ("builtins", "itertools")
    return is_native and isinstance(rows, Iterator) and not _is_weak(rows)


def _is_pandas(rows: Any) -> bool:
    return _convert.is_a(rows, "pandas.io.parsers", "TextFileReader")


def _is_weak(rows: Any) -> bool:
    return bool(type(rows).__weakrefoffset__) and type(rows).__hash__ is not None


def _note(rows: Any) -> None:
    if _is_weak(rows):
        spent.add(rows)


def _forget_failures() -> None:
    """Of those that nobody else holds: the two references are the dict's and the argument."""
    for noted in _failed, _unsaved:
        for key in list(noted):
            if sys.getrefcount(noted.get(key)) <= 2:
                _awaited.pop(key, None)
                noted.pop(key, None)
