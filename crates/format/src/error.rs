//! Errors, named for the caller's next move.

use std::fmt;
use std::str::FromStr;

use crate::codec::DecodeError;
use crate::conflict::Reason;
use crate::{ClientId, LogId, NotRedone, RequestId, TableId, Time, Version};

/// The result of anything that Ledgerline does.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation failed. Only after `CommitUnknown` or `Indeterminate` may it have changed anything.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Another commit came first. Redo the work.
    #[error("conflict with version {version} of table {table}: {reason}{}", why_refused(.not_redone))]
    Conflict {
        /// The table's name.
        table: String,
        /// The commit that won.
        version: Version,
        /// What they disagree on.
        reason: Reason,
        /// For a statement that stands alone: why it was not redone instead.
        not_redone: Option<NotRedone>,
    },
    /// The commit may or may not be saved. Resolve its id.
    #[error("the outcome of commit {0} is unknown: resolve it before writing the same rows again")]
    CommitUnknown(CommitId),
    /// The call may have taken effect, in whole or in part, and there is no id to resolve.
    /// Look at the lake before making it again.
    #[error("{0}")]
    Indeterminate(String),
    /// Nothing was saved. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// A version's retention or a write's grace period is over.
    #[error("{0}")]
    Expired(String),
    /// A subscription has come to a version at which some columns' values go or come. Accept it.
    #[error(
        "version {version} of table {table} drops, brings back or reuses the name of {columns:?}, \
         and no change of a row tells of that. Rebuild whatever you keep of those columns from that \
         version. To go on, call accept({version}), or give `tail` --after {} --accept {version}",
        .version - 1
    )]
    ColumnsChanged {
        /// The table's name.
        table: String,
        /// The version, which it has not given yet.
        version: Version,
        /// The columns' names, or the paths of fields within them.
        columns: Vec<String>,
    },
    /// There is no such table, version, column or pin.
    #[error("{0}")]
    NotFound(String),
    /// The place at this address holds no lake. Correct the address, or ask for one to be started.
    #[error(
        "there is no lake at {0}: check the address, and that its volume is mounted. To start a \
         new lake there, pass create=True or --create, or set LEDGERLINE_CREATE=1"
    )]
    NoLake(String),
    /// The name is in use, or the files are committed already.
    #[error("{0}")]
    AlreadyExists(String),
    /// The call cannot work as given.
    #[error("{0}")]
    InvalidInput(String),
    /// The bucket refuses this process. Fix its address, credentials or clock.
    /// Whoever called a server that met this can only try again.
    #[error("{0}")]
    Denied(String),
    /// The lake needs a later release, or the bucket lacks put-if-absent.
    #[error("{0}")]
    Unsupported(String),
    /// An object is damaged or missing. Restore it from a backup.
    #[error("{key} is corrupt: {problem}")]
    Corrupt {
        /// The object.
        key: String,
        /// What is wrong with it.
        problem: String,
    },
}

fn why_refused(why: &Option<NotRedone>) -> String {
    why.map(|why| format!(". The statement could not be redone, since {why}")).unwrap_or_default()
}

impl Error {
    /// A conflict with this version of the table with this name.
    pub fn conflict(table: impl Into<String>, version: Version, reason: Reason) -> Self {
        Self::Conflict { table: table.into(), version, reason, not_redone: None }
    }

    /// Says why a statement was not redone, if this is a conflict that redoing it could have answered.
    pub fn not_redone(mut self, why: NotRedone) -> Self {
        if let Self::Conflict { reason, not_redone, .. } = &mut self {
            *not_redone = Some(why).filter(|_| !reason.is_final());
        }
        self
    }

    /// The changes after a version are asked for, and it is older than the oldest retained.
    pub fn changes_expired(after: Version, oldest: Version) -> Self {
        Self::Expired(format!(
            "the changes after version {after} have expired: the oldest retained version is {oldest}"
        ))
    }

    /// The object at `key` is damaged.
    pub fn corrupt(key: &str, problem: impl fmt::Display) -> Self {
        Self::Corrupt { key: key.to_owned(), problem: problem.to_string() }
    }

    /// The object at `key` should be there. Ask whether cleanup took it before passing this on.
    pub fn missing(key: &str) -> Self {
        Self::corrupt(key, "it is missing")
    }

    /// The object at `key` could not be decoded.
    pub fn undecodable(key: &str, error: &DecodeError) -> Self {
        match error {
            DecodeError::TooNew(_) => Self::Unsupported(format!("upgrade to read {key}: {error}")),
            _ => Self::corrupt(key, error),
        }
    }
}

/// All that is needed to find out what became of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CommitId {
    /// Its table, or any one of its transaction's. Zero stands for the lake log.
    pub table: TableId,
    /// Its request.
    pub request: RequestId,
    /// What it leaves behind if it is saved.
    pub kind: CommitKind,
}

/// What a saved request leaves behind, which says where to look for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CommitKind {
    /// A version of a table that was there before.
    Change,
    /// A new table, whose log may not have begun.
    Create,
    /// Only an [`Outcome::Recorded`](crate::Outcome::Recorded).
    Record,
}

impl CommitKind {
    fn suffix(self) -> &'static str {
        match self {
            Self::Change => "",
            Self::Create => "-n",
            Self::Record => "-r",
        }
    }
}

impl CommitId {
    /// The id of a request that changes `table`.
    pub fn new(table: TableId, request: RequestId) -> Self {
        Self { table, request, kind: CommitKind::Change }
    }

    /// The id of a request that takes no version.
    pub fn of_record(log: LogId, request: RequestId) -> Self {
        let table = if let LogId::Table(table) = log { table } else { TableId(0) };
        Self { table, request, kind: CommitKind::Record }
    }

    /// The log that has its outcome.
    pub fn log(self) -> LogId {
        if self.table == TableId(0) { LogId::Lake } else { self.table.into() }
    }
}

impl fmt::Display for CommitId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RequestId { stamp, client, sequence } = self.request;
        write!(f, "{}-{:x}-{:x}-{sequence:x}{}", self.table, stamp.0, client.0, self.kind.suffix())
    }
}

impl FromStr for CommitId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let strip = |kind: CommitKind| Some((text.strip_suffix(kind.suffix())?, kind));
        let (bare, kind) = strip(CommitKind::Create)
            .or_else(|| strip(CommitKind::Record))
            .unwrap_or((text, CommitKind::Change));
        let numbers: Result<Vec<_>, _> =
            bare.split('-').map(|part| u64::from_str_radix(part, 16)).collect();
        let Ok(&[table, stamp, client, sequence]) = numbers.as_deref() else {
            return Err(Error::InvalidInput(format!("{text:?} is not a commit id")));
        };
        let (stamp, client) = (Time(stamp.cast_signed()), ClientId(client));
        Ok(Self { table: TableId(table), request: RequestId { stamp, client, sequence }, kind })
    }
}
