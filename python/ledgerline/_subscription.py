"""A table's changes as they are saved."""

from __future__ import annotations

import socket
from datetime import timedelta
from typing import TYPE_CHECKING

from . import _convert, _native
from ._read import Changes

if TYPE_CHECKING:
    from ._lake import Lake


class Subscription:
    """Gives `Changes` for ever, to `for` or `async for`: every commit once, whole and in order.

    Each begins where the last one ended, and may have no rows, as after a compaction. A wait that
    fails, times out or is cancelled loses nothing, and the subscription can be used again.
    Once the table is dropped and all its changes are given, it raises NotFoundError.
    """

    def __init__(self, lake: Lake, subscription: _native.Subscription) -> None:
        self._lake = lake
        self._handle = subscription

    def poll(self, timeout: timedelta | float | None = None) -> Changes | None:
        """The next changes, or None if there are none within `timeout`."""
        source = self._handle.poll(_convert.optional_span("timeout", timeout))
        return None if source is None else Changes(self._lake, source)

    def __iter__(self) -> Subscription:
        return self

    def __next__(self) -> Changes:
        while (changes := self.poll()) is None:
            pass
        return changes

    def __aiter__(self) -> Subscription:
        return self

    async def __anext__(self) -> Changes:
        import asyncio

        while True:
            with socket.socket(fileno=self._handle.watch()) as watch:
                watch.setblocking(False)
                await asyncio.get_running_loop().sock_recv(watch, 1)
            # Another task may have taken them.
            if (changes := self.poll(0)) is not None:
                return changes
