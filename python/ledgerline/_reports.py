"""What upkeep did."""

from dataclasses import dataclass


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
    """Times that it left the work to another vacuum, which had got further."""


@dataclass(frozen=True, slots=True)
class VerifyReport:
    """How much was checked and found whole."""

    segments: int
    commits: int
    checkpoints: int
    pins: int
    files: int
