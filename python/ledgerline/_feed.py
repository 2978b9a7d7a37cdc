"""Handing rows to a call."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping, Sized
from functools import partial
from typing import Any

from . import _convert, _left_out, _maps, _native, _pulled, _spent
from .errors import CommitUnknownError, IndeterminateError


def feed(
    call: _native.Feed,
    rows: Any,
    table: _native.Table | None = None,
    *,
    needs_all: bool = False,
    keeps: bool = False,
    for_sql: bool = False,
) -> Any:
    """Gives the call all the rows, and returns its result.

    What is left of a reader may be appended. It cannot stand for all of a table, as `needs_all`.
    A call that `keeps` old values is told which names each dict leaves out.
    The columns of a `table` tell which dicts are maps. Rows `for_sql` have only their own types.
    """
    _spent.let_go()
    # The code that makes one part may overwrite the memory of the last.
    may_change = _convert.has_parts(rows) or not isinstance(rows, Sized)
    convert = _left_out.stream if keeps else partial(_convert.stream, for_sql=for_sql)
    try:
        try:
            for stream in _streams(call, rows, table, needs_all, convert):
                call.give(stream, may_change)
        except CommitUnknownError as error:
            # Nothing is sent before the last row. To resolve it would pass for word of this call.
            raise IndeterminateError(
                "this write was not saved, but one that its source made may have been, as commit "
                f"{error.commit_id}"
            ) from error
        result = call.finish()
    except BaseException:
        _spent.note_unsaved(rows)
        raise
    finally:
        call.abandon()
    return result


def _streams(
    call: _native.Feed,
    rows: Any,
    table: _native.Table | None,
    needs_all: bool,
    convert: Callable[[Any], object],
    is_part: bool = False,
) -> Iterator[object]:
    """Whatever is lazy is iterated here, so that its exceptions reach the caller as they are."""
    _spent.claim(rows, needs_all)
    if _convert.is_reader(rows) and rows in _spent.sources:
        call.note_origin(_spent.sources[rows])
    if isinstance(rows, Mapping) and not hasattr(rows, "__arrow_c_stream__"):
        rows = {name: _spent.listed(values) for name, values in rows.items()}
    if not (_convert.is_reader(rows) if is_part else _convert.has_parts(rows)):
        rows = rows if table is None else _maps.with_entries(rows, table)
        with _pulled.noted_in(call, rows):
            yield convert(rows)
        return
    for part in rows:
        yield from _streams(call, part, table, needs_all, convert, is_part=True)
