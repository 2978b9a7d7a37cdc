"""Handing rows to a call, and knowing the sources that cannot give their rows again."""

from __future__ import annotations

import inspect
import weakref
from collections.abc import Iterator
from typing import Any

from . import _convert, _native
from .errors import InvalidInputError

spent: weakref.WeakSet[Any] = weakref.WeakSet()
"""The readers and generators that were read to their end, or that a write has taken."""
begun: weakref.WeakSet[Any] = weakref.WeakSet()
"""Our own readers that have given a batch."""


def feed(call: _native.Feed, rows: Any, *, needs_all: bool = False) -> Any:
    """Gives the call all the rows, and returns its result.

    What is left of a reader may be appended. It cannot stand for all of a table, as `needs_all`.
    """
    try:
        try:
            for stream in _streams(rows, needs_all):
                call.give(stream)
        except KeyboardInterrupt as error:
            # Nothing is sent before the last row. A call that the source made has its own ids.
            vars(error).setdefault("commit_id", None)
            vars(error).setdefault("commit_ids", [])
            raise
        return call.finish()
    finally:
        call.abandon()


def _streams(rows: Any, needs_all: bool) -> Iterator[object]:
    """Whatever is lazy is iterated here, so that its exceptions reach the caller as they are."""
    if not _convert.has_parts(rows):
        yield _convert.stream(rows)
        return
    _claim(rows, needs_all)
    for part in rows:
        if _convert.is_reader(part):
            yield from _streams(part, needs_all)
        else:
            yield _convert.stream(part)


def _claim(rows: Any, needs_all: bool) -> None:
    """A source that was read already would pass for one with fewer rows, or with none."""
    is_generator = inspect.isgenerator(rows)
    if not is_generator and not _convert.is_reader(rows):
        return
    has_ended = is_generator and inspect.getgeneratorstate(rows) == inspect.GEN_CLOSED
    if has_ended or rows in spent or (needs_all and rows in begun):
        raise InvalidInputError(
            "these rows have been read already, and can be read only once: make their source again"
        )
    spent.add(rows)
