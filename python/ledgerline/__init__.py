"""Transactional tables on plain object storage. Start with `open`."""

from . import _native
from ._lake import Lake, open
from ._read import Changes, Result, Scan, Snapshot, TableView
from ._records import Commit, HistoryEntry, Settings, Staged, WriterState
from ._table import Table
from ._transaction import Transaction, TransactionTable
from .errors import (
    AlreadyExistsError,
    CommitUnknownError,
    ConflictError,
    CorruptError,
    ExpiredError,
    InvalidInputError,
    LedgerlineError,
    NotFoundError,
    UnavailableError,
    UnsupportedError,
)

__version__ = _native.VERSION

__all__ = [
    "AlreadyExistsError",
    "Changes",
    "Commit",
    "CommitUnknownError",
    "ConflictError",
    "CorruptError",
    "ExpiredError",
    "HistoryEntry",
    "InvalidInputError",
    "Lake",
    "LedgerlineError",
    "NotFoundError",
    "Result",
    "Scan",
    "Settings",
    "Snapshot",
    "Staged",
    "Table",
    "TableView",
    "Transaction",
    "TransactionTable",
    "UnavailableError",
    "UnsupportedError",
    "WriterState",
    "open",
]
