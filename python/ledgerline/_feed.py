"""Handing rows to a call, and knowing the sources that cannot give their rows again."""

from __future__ import annotations

import inspect
import weakref
from typing import Any

from . import _convert, _native
from .errors import InvalidInputError

_used: weakref.WeakSet[Any] = weakref.WeakSet()


def feed(call: _native.Feed, rows: Any) -> Any:
    """Gives the call all the rows, and returns its result."""
    _claim(rows)
    try:
        for stream in _convert.streams(rows):
            call.give(stream)
        return call.finish()
    finally:
        call.abandon()


def mark_used(source: object) -> None:
    """Notes that a reader or a generator no longer has all its rows."""
    _used.add(source)


def _claim(rows: Any) -> None:
    """A source that was read already would pass for one with fewer rows, or with none."""
    is_generator = inspect.isgenerator(rows)
    if not is_generator and not _convert.is_reader(rows):
        return
    if rows in _used or (is_generator and inspect.getgeneratorstate(rows) == inspect.GEN_CLOSED):
        raise InvalidInputError(
            "these rows have been read already, and can be read only once: make their source again"
        )
    mark_used(rows)
