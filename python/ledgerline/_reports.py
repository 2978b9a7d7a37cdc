"""What upkeep did."""

from dataclasses import dataclass
from datetime import datetime


@dataclass(frozen=True, slots=True)
class BackupReport:
    """What a backup copied."""

    time: datetime
    """The backup has every commit that was saved before this time."""
    tables: int
    objects: int
    bytes: int
    bytes_deleted: int
    """What was deleted from the backup, as it had been from the lake."""
    outside: list[str]
    """The tables that have had imported or adopted files. Those files are not copied."""


@dataclass(frozen=True, slots=True)
class AdoptReport:
    """What an adoption found and did."""

    version: int
    """The version that has the source's rows. If the table had them already, none was made."""
    created: bool
    format: str
    """`delta`, `iceberg` or `hive`."""
    source_version: int | None
    """The Delta version or the Iceberg snapshot that was read."""
    files: int
    rows: int
    """How many rows the source has, without the deleted ones."""
    files_added: int
    files_removed: int
    warnings: list[str]


@dataclass(frozen=True, slots=True)
class CompactReport:
    """What a compaction did."""

    version: int | None
    """Its last commit, or None if nothing was worth rewriting."""
    attempts: int
    """Rewrites that it began. Each ended as one of `commits` or of `conflicts`."""
    commits: int
    conflicts: int
    yielded: int
    """Jobs that it left unread, because another compactor had just taken them."""
    files_removed: int
    files_added: int
    bytes_removed: int
    bytes_written: int
    bytes_wasted: int
    """The part of `bytes_written` that was never committed."""
    rows_dropped: int
    """Deleted rows that it left out."""


@dataclass(frozen=True, slots=True)
class ImportReport:
    """What an import added."""

    version: int
    created: bool
    """Whether it created the table."""
    files: int
    rows: int
    bytes: int
    skipped: int
    """Parquet files that had no rows, or were imported before."""
    left_out: list[str]
    """The paths of the files that it did not open: hidden and empty ones, `.md` and `.txt`."""


@dataclass(frozen=True, slots=True)
class RepairReport:
    """What a repair did and could not do, as sentences. Both lists are empty for a sound lake."""

    repaired: list[str]
    unrepaired: list[str]
    """What is still wrong, and what to do about it."""


@dataclass(frozen=True, slots=True)
class UpgradeReport:
    """What an upgrade did, or in a dry run would do."""

    upgraded: bool
    """False if the lake was in this release's format already."""
    tables: int
    """How many tables were in the older format, dropped ones too."""
    damaged: list[str]
    """The tables that it left out since their logs are damaged, by name, or if dropped by id."""
    adopted: list[str]
    """The tables that lack their sources' settings until `adopt` is run with `settings_only`."""


@dataclass(frozen=True, slots=True)
class VacuumReport:
    """What a vacuum deleted, or in a dry run would delete."""

    versions_expired: int
    data_files: int
    """Data files that only expired versions and released pins needed."""
    orphan_files: int
    """Data files that no commit ever added."""
    metadata_files: int
    bytes: int
    pins_expired: int
    """Counted once for each of their tables."""
    tables_purged: int
    """Dropped tables that are now gone altogether."""
    outrun: int
    """Times that it left the work to a vacuum that had got further, or met a new definition."""


@dataclass(frozen=True, slots=True)
class VerifyReport:
    """How much was checked and found whole."""

    segments: int
    commits: int
    checkpoints: int
    pins: int
    files: int
    index_runs_lost: int
    """Runs of a key index that lack a part. Lookups are right, but slower until `compact`."""
