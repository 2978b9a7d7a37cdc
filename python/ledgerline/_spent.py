"""A record of the sources that Ledgerline has read, and that cannot give their rows again.

A retry with such a source would pass for a write of fewer rows, or of none.
"""

from __future__ import annotations

import inspect
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from . import _convert, _native
from .errors import InvalidInputError

spent: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
"""By id, the sources that a write has taken, and our own readers that were read to their end."""
begun: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
"""Our own readers that have given a batch."""
sources: weakref.WeakKeyDictionary[Any, _native.Source] = weakref.WeakKeyDictionary()
"""What each of our own readers reads."""
_held: dict[int, object] = {}
"""Spent sources that allow no weak reference, such as Python's own iterators."""


def claim(rows: Any, needs_all: bool = False) -> None:
    """Refuses a source that is spent, and notes that this one now is."""
    has_ended = inspect.isgenerator(rows) and inspect.getgeneratorstate(rows) == inspect.GEN_CLOSED
    if has_ended or id(rows) in spent or id(rows) in _held or (needs_all and id(rows) in begun):
        raise InvalidInputError(
            "these rows have been read already, and can be read only once: make their source again"
        )
    if not _may_refill(rows):
        _note(rows)


def note_unsaved(rows: Any) -> None:
    """What a failed write took of a queue is gone, so a retry must not save only the rest."""
    if _may_refill(rows):
        _note(rows)


def _note(rows: Any) -> None:
    if not is_read_once(rows):
        return
    try:
        spent[id(rows)] = rows
    except TypeError:
        _held[id(rows)] = rows


def let_go() -> None:
    """Forgets those that nobody else holds: the two references are the dict's and the argument."""
    for key in list(_held):
        if sys.getrefcount(_held.get(key)) <= 2:
            _held.pop(key, None)


def listed(values: Any) -> Any:
    """An iterator's items, as a list. It is read to its end, and so is refused from then on."""
    if not isinstance(values, Iterator):
        return values
    let_go()
    claim(values)
    _note(values)
    return list(values)


def is_read_once(rows: Any) -> bool:
    return isinstance(rows, Iterator) or _convert.is_reader(rows)


def _may_refill(rows: Any) -> bool:
    """Whether it is an iterator of the caller's own class, as a queue is, or a `map` over one."""
    if isinstance(rows, map | filter):
        return all(map(_may_refill, rows.__reduce__()[1][1:]))
    library = type(rows).__module__.partition(".")[0]
    if library in sys.stdlib_module_names or library == "pandas":
        return False
    is_own = inspect.isfunction(getattr(type(rows), "__next__", None))
    return is_own and not hasattr(rows, "__arrow_c_stream__")
