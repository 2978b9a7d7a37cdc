"""The scans that DuckDB reads for a relation that is being written.

A relation does not tell what it reads, so the scans tell as they are pulled. One that is pulled on
a thread of DuckDB's may be for any such write, and counts for them all.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Iterator

from . import _convert, _native

_writes: dict[object, tuple[threading.Thread, list[_native.Source]]] = {}


@contextlib.contextmanager
def noted_in(call: _native.Feed, rows: object) -> Iterator[None]:
    """Has a write depend on the scans that are pulled meanwhile, if its rows are DuckDB's."""
    key = object()
    pulled: list[_native.Source] = []
    if _convert.is_a(rows, "duckdb", "DuckDBPyRelation"):
        _writes[key] = threading.current_thread(), pulled
    try:
        yield
    finally:
        _writes.pop(key, None)
    for source in pulled:
        call.note_origin(source)


def note(source: _native.Source) -> None:
    """Says that another library has begun to read this."""
    for thread, pulled in _writes.copy().values():
        current = threading.current_thread()
        if thread is current or isinstance(current, threading._DummyThread):
            pulled.append(source)
