"""Handing rows to a call."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

from . import _convert, _native, _spent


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
    except BaseException:
        _spent.note_failure(rows)
        raise
    finally:
        call.abandon()


def _streams(rows: Any, needs_all: bool, is_part: bool = False) -> Iterator[object]:
    """Whatever is lazy is iterated here, so that its exceptions reach the caller as they are."""
    must_give = needs_all and _spent.shows_use(rows)
    _spent.claim(rows, needs_all)
    if not (_convert.is_reader(rows) if is_part else _convert.has_parts(rows)):
        yield _convert.stream(rows)
        return
    for part in rows:
        must_give = False
        yield from _streams(part, needs_all, is_part=True)
    if must_give:
        raise _spent.refusal()
