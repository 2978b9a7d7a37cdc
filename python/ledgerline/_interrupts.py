"""Ctrl-C may fall anywhere in a call: just before its commit is sent, or just after."""

from __future__ import annotations

import functools
import inspect
import threading
from collections.abc import Callable
from typing import Any, TypeVar

Class = TypeVar("Class", bound=type)


class _Call(threading.local):
    sent: tuple[str | None, list[str]] = None, []
    """The id that speaks for it, and those of all its commits. The native code sets them."""


call = _Call()
"""This thread's innermost call. A source of rows or a signal's handler may nest another."""


def names_commits(cls: Class) -> Class:
    """Has whatever interrupts one of its methods say what that call itself has sent.

    So none of them may commit by calling another.
    """
    for name, method in list(vars(cls).items()):
        if inspect.isfunction(method) and (name == "__exit__" or not name.startswith("_")):
            setattr(cls, name, _watched(method))
    return cls


def _watched(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def watched(*args: Any, **kwargs: Any) -> Any:
        # Outside the `try` it calls nothing, and so Python looks for no signal there.
        outer, call.sent = call.sent, (None, [])
        try:
            return method(*args, **kwargs)
        except BaseException as error:
            said = vars(error)
            if isinstance(error, KeyboardInterrupt | SystemExit) or "commit_ids" in said:
                said["commit_id"], ids = call.sent
                said["commit_ids"] = list(dict.fromkeys([*said.get("commit_ids", []), *ids]))
            raise
        finally:
            call.sent = outer

    return watched
