"""Errors, named for the caller's next move.

Only after `CommitUnknownError` or `IndeterminateError` may anything be saved.
"""

from __future__ import annotations


class LedgerlineError(Exception):
    """The base of all Ledgerline's errors."""

    # An error's fields are in `args` after its message, which is what makes it picklable.
    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class ConflictError(LedgerlineError):
    """Another commit came first. Redo the work on the table as it is now."""

    def __init__(self, message: str, table: str, version: int, reason: str) -> None:
        super().__init__(message, table, version, reason)
        self.table = table
        """The table's name."""
        self.version = version
        """The version of the commit that won."""
        self.reason = reason
        """What the two disagree on, such as `"same_row"` or `"same_key"`."""


class FencedError(ConflictError):
    """A named writer was refused for good. Stop: no retry can succeed.

    The `reason` is `"epoch"` if a newer instance has claimed its name, and `"sequence"` if it
    has saved a later batch and never saved this one.
    """


class CommitUnknownError(LedgerlineError):
    """The commit may or may not be saved. Ask `lake.resolve(error.commit_id)`."""

    def __init__(self, message: str, commit_id: str) -> None:
        super().__init__(message, commit_id)
        self.commit_id = commit_id


class IndeterminateError(LedgerlineError):
    """The call may have taken effect, in whole or in part, and `resolve` cannot tell.

    Look at the lake before making it again.
    """


class UnavailableError(LedgerlineError):
    """The bucket did not answer in time, and nothing was saved. Try again."""


class ExpiredError(LedgerlineError):
    """A version's retention or a write's grace period is over."""


class ColumnsChangedError(LedgerlineError):
    """A subscription has come to a version at which some columns' values go or come.

    Rebuild what you keep of those columns from that version, and `accept` it to go on.
    """

    def __init__(self, message: str, table: str, version: int, columns: list[str]) -> None:
        super().__init__(message, table, version, columns)
        self.table = table
        """The table's name."""
        self.version = version
        """The version, which the subscription has not given yet."""
        self.columns = columns
        """The columns' names, or the paths of fields within them."""


class NotFoundError(LedgerlineError, LookupError):
    """There is no such table, version, column or pin."""


class AlreadyExistsError(LedgerlineError):
    """The name is in use, or the staged files are committed already."""


class InvalidInputError(LedgerlineError, ValueError):
    """The call cannot work as given."""


class UnsupportedError(InvalidInputError):
    """The lake needs a later release of Ledgerline, or the bucket lacks put-if-absent."""


class CorruptError(LedgerlineError):
    """An object is damaged or missing. Restore it from a backup."""

    def __init__(self, message: str, key: str) -> None:
        super().__init__(message, key)
        self.key = key
        """The object, relative to the lake's root."""
