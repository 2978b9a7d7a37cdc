"""Transactional tables on plain object storage. Start with `open`."""

from . import _native
from ._convert import lit
from ._grants import Grant, GrantChange
from ._lake import Lake, open
from ._read import Changes, Result, Scan, Snapshot, TableView
from ._records import (
    Commit,
    DroppedTable,
    HistoryEntry,
    Pin,
    Restored,
    Settings,
    Staged,
    StoppedJob,
    View,
    WriterState,
)
from ._reports import (
    AdoptReport,
    BackupReport,
    CompactReport,
    ImportReport,
    RepairReport,
    UpgradeReport,
    VacuumReport,
    VerifyReport,
)
from ._subscription import Subscription
from ._table import Table
from ._transaction import Transaction, TransactionTable
from .errors import (
    AlreadyExistsError,
    ColumnsChangedError,
    CommitUnknownError,
    ConflictError,
    CorruptError,
    ExpiredError,
    FencedError,
    IndeterminateError,
    InvalidInputError,
    LedgerlineError,
    NotFoundError,
    UnavailableError,
    UnsupportedError,
)

__version__ = _native.VERSION

__all__ = [
    "AdoptReport",
    "AlreadyExistsError",
    "BackupReport",
    "Changes",
    "ColumnsChangedError",
    "Commit",
    "CommitUnknownError",
    "CompactReport",
    "ConflictError",
    "CorruptError",
    "DroppedTable",
    "ExpiredError",
    "FencedError",
    "Grant",
    "GrantChange",
    "HistoryEntry",
    "ImportReport",
    "IndeterminateError",
    "InvalidInputError",
    "Lake",
    "LedgerlineError",
    "NotFoundError",
    "Pin",
    "RepairReport",
    "Restored",
    "Result",
    "Scan",
    "Settings",
    "Snapshot",
    "Staged",
    "StoppedJob",
    "Subscription",
    "Table",
    "TableView",
    "Transaction",
    "TransactionTable",
    "UnavailableError",
    "UnsupportedError",
    "UpgradeReport",
    "VacuumReport",
    "VerifyReport",
    "View",
    "WriterState",
    "lit",
    "open",
]
