//! Reading through a relay, which needs no right to write.
//!
//! A relay answers only from a look at the bucket that began after the call arrived. So an answer is
//! as fresh as the bucket's, however long the relay was frozen or cut off, and whoever commits.
//!
//! Each side first needs a proof. The caller shows a [nonce](nonces) from the roster, and the
//! [watchword](crate::rights) of the log that it asks about.
//! The relay shows that it serves the caller's bucket, and not the original of a copy.

mod cache;
mod client;
mod enclose;
mod feeds;
mod forecast;
mod heads;
mod looks;
mod nonces;
mod server;
mod verdicts;

use std::ops::Range;
use std::time::Duration;

use ledgerline_format::{Checkpoint, Commit, Content, FileName, LogId, Mark, State, TableId};
use ledgerline_log::{Description, Limit, Lookup, Report, Target};
use serde::{Deserialize, Serialize};

pub(crate) use self::client::Reader;
pub(crate) use self::nonces::Nonce;
pub(crate) use self::server::Reads;
pub(crate) use self::verdicts::{Inquiry, Rulings};
use crate::rights::Word;

/// The most bytes of an object that one call may ask for.
const LARGEST_RANGE: u64 = 1 << 20;

/// A call to read.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Read {
    query: Query,
    /// Those of the caller's roster.
    nonces: Vec<Nonce>,
    /// Present until the caller knows that this relay serves its bucket.
    challenge: Option<Challenge>,
    /// That of the log which the query is about, if the caller has read it.
    #[serde(default, with = "serde_bytes")]
    watchword: Option<Word>,
    /// Whether the caller reads watchwords, and so knows [`crate::Reply::Unproven`].
    #[serde(default)]
    has_watchwords: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Query {
    /// Which table had this name a while ago? Any relay may be asked.
    Name(String),
    /// I am a new process, and am opening a table. Will I write?
    Forecast,
    /// What are this table's name and definition?
    Description(TableId),
    /// What is this table's head? I need only the commits that this target does, if any.
    Head { table: TableId, target: Option<Target> },
    /// What was it just past this limit? I have seen this later checkpoint.
    Past { table: TableId, limit: Limit, later: Checkpoint },
    /// What does the lake log say of these names?
    Excerpt(Lookup),
    /// Which commits follow this one? Wait so long for any.
    Commits { table: TableId, after: Mark, hold: Duration },
    /// What does this file among a table's checkpoints hold?
    File { table: TableId, name: FileName, range: Option<Range<u64>> },
}

/// Asks a relay to show that it serves the caller's bucket.
///
/// A copy of a lake has every byte that the original had, the roster too. So the relay writes an
/// *echo*, an empty object that the caller must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Challenge {}

/// The answer to a [`Read`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Findings {
    found: Found,
    /// Names the echo, as a public key names a pass.
    #[serde(with = "serde_bytes")]
    echo: Option<[u8; 32]>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Found {
    Table(Option<TableId>),
    WillWrite(bool),
    Description(Description),
    Head(Report),
    Past(Content),
    Excerpt(Box<State>),
    Commits(Option<Vec<Commit>>),
    File(Content),
}

impl Read {
    /// The longest that it waits for a relay which is full.
    pub fn longest_absence(&self) -> Duration {
        match self.query {
            // A read that has been let in should end soon, and this costs the bucket one request.
            Query::File { .. } => Duration::ZERO,
            _ if self.is_for_writer() || self.hold().is_some() => Duration::MAX,
            _ => Duration::from_secs(2),
        }
    }

    /// How long the relay may keep it waiting, if it is a subscriber's.
    pub fn hold(&self) -> Option<Duration> {
        if let Query::Commits { hold, .. } = self.query { Some(hold) } else { None }
    }

    /// Whether a commit may be waiting for it. A writer opens its table before it has a pass.
    pub fn is_for_writer(&self) -> bool {
        self.query.is_for_writer()
    }
}

impl Query {
    /// The log that its answer tells of.
    fn subject(&self) -> Option<LogId> {
        match self {
            Self::Forecast => None,
            Self::Name(_) | Self::Excerpt(_) => Some(LogId::Lake),
            Self::Description(table)
            | Self::Head { table, .. }
            | Self::Past { table, .. }
            | Self::Commits { table, .. }
            | Self::File { table, .. } => Some((*table).into()),
        }
    }

    fn is_for_writer(&self) -> bool {
        matches!(self, Self::Name(_) | Self::Forecast | Self::Description(_))
            || matches!(self, Self::Excerpt(lookup) if lookup.is_for_writer)
    }

    /// Whether a wrong answer would cost only time.
    fn is_guess(&self) -> bool {
        matches!(self, Self::Name(_) | Self::Forecast)
    }
}
