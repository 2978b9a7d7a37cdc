//! Names and numbers.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A place in a log. The first is 1, and 0 stands for an empty log.
pub type Position = u64;
/// The number of a commit in its table. The commit that creates a table is version 0.
pub type Version = u64;
/// A row's identity. Compaction keeps it, an update takes a new one.
pub type RowId = u64;
/// A data file's identity within its table.
pub type FileId = u64;
/// A field's identity, which outlives its name. Also its Parquet field id.
pub type ColumnId = i32;

/// Microseconds since 1970, UTC.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Time(pub i64);

impl Time {
    /// Before every other time.
    pub const MIN: Self = Self(i64::MIN);
    /// After every other time.
    pub const MAX: Self = Self(i64::MAX);

    /// The very next instant.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// How long after `earlier` this is, or zero.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0).unsigned_abs())
    }
}

fn micros(span: Duration) -> i64 {
    i64::try_from(span.as_micros()).unwrap_or(i64::MAX)
}

impl Add<Duration> for Time {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;
    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }
}

/// A table's random identity, which outlives its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TableId(pub u64);

impl fmt::Display for TableId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// One of a lake's logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogId {
    /// Table names, and the verdicts of transactions.
    Lake,
    /// A table's commits.
    Table(TableId),
}

impl LogId {
    /// Its table, unless it is the lake log.
    pub fn table(self) -> Option<TableId> {
        if let Self::Table(table) = self { Some(table) } else { None }
    }
}

impl From<TableId> for LogId {
    fn from(table: TableId) -> Self {
        Self::Table(table)
    }
}

/// The random identity of something that has at most one request outstanding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClientId(pub u64);

/// Identifies a request and all its copies (R3). Ids sort oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// When the request began. Never lower than the client's previous stamp.
    pub stamp: Time,
    /// Who sent it.
    pub client: ClientId,
    /// Higher than the client's previous sequence.
    pub sequence: u64,
}

/// One attempt at a transaction (R4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    /// Shared by all attempts and all parts.
    pub request: RequestId,
    /// Counts from 0.
    pub attempt: u32,
}

/// A name that is never used twice. Names sort by the time at which their files began (R2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileName {
    /// When the file began.
    pub stamp: Time,
    /// The random identity of whoever named it.
    pub origin: u64,
    /// Counts the names that this origin has made.
    pub number: u32,
}

impl FileName {
    /// What a table remembers an engine's file by, given its path within `foreign/`.
    pub fn of_upload(path: &str, stamp: Time) -> Self {
        Self { stamp, origin: xxhash_rust::xxh3::xxh3_64(path.as_bytes()), number: 0 }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{:016x}-{:x}", self.stamp.0, self.origin, self.number)
    }
}

impl FromStr for FileName {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(3, '-');
        let mut next = || parts.next().unwrap_or_default();
        Ok(Self {
            stamp: Time(i64::from_str_radix(next(), 16)?),
            origin: u64::from_str_radix(next(), 16)?,
            number: u32::from_str_radix(next(), 16)?,
        })
    }
}
