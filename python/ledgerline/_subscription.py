"""A table's changes as they are saved."""

from __future__ import annotations

import socket
from datetime import timedelta
from functools import partial
from itertools import starmap
from typing import TYPE_CHECKING

from . import _convert, _native
from ._read import Changes

if TYPE_CHECKING:
    from ._lake import Lake


class Subscription:
    """Gives every change once and in order, by `for` or `async for`.

    Each `Changes` has whole commits, in the columns of their own version. After a drop it gives
    what came before, and then raises `NotFoundError`. If it falls behind the table's retention, it
    raises `ExpiredError`. A wait that fails, is cancelled or is interrupted skips nothing.

    Before a version that drops a column, brings one back or reuses a name, it raises
    `ColumnsChangedError` until you `accept` that version.
    """

    def __init__(self, lake: Lake, subscription: _native.Subscription) -> None:
        self._lake = lake
        self._handle = subscription
        # What an interrupted poll had taken, and never gave to its caller.
        self._ungiven: list[_native.Source] = []

    def poll(self, timeout: timedelta | float | None = None) -> Changes | None:
        """The next changes, or None if there are none within `timeout`, or so many seconds."""
        wait = partial(self._handle.poll, _convert.optional_span("timeout", timeout))
        taken: list[_native.Source | None] = []
        try:
            # A signal's handler may raise as a call returns, which would lose a plain result.
            taken.extend(starmap(self._ungiven.pop if self._ungiven else wait, [()]))
            return None if taken[0] is None else Changes(self._lake, taken[0])
        except BaseException:
            if taken and taken[0] is not None:
                self._ungiven += (taken[0],)
            raise

    def accept(self, version: int) -> None:
        """Lets it go on at this version, and at any earlier one.

        Each such version comes as a `Changes` of its own, even if it has no rows. A name's place
        passes it only once that is `done`.
        """
        self._handle.accept(_convert.whole("version", version))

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
            if not self._ungiven:
                with socket.socket(fileno=self._handle.watch()) as ready:
                    ready.setblocking(False)
                    await asyncio.get_running_loop().sock_recv(ready, 1)
            if (changes := self.poll(0)) is not None:
                return changes
