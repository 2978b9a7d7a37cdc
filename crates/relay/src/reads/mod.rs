//! Reading through a relay, which needs no right to write.
//!
//! A relay answers only from a look at the bucket that began after the call arrived. So an answer is
//! as fresh as the bucket's, however long the relay was frozen or cut off, and whoever commits.
//!
//! Each call brings a nonce from the roster, and a [voucher](crate::rights) for the log that it asks
//! about. That is signed for the caller's address, so a copy's callers are not told of its original.

mod cache;
mod client;
mod crowds;
mod enclose;
mod feeds;
mod files;
mod heads;
mod lake_size;
mod looks;
mod names;
mod passing;
mod sections;
mod server;
mod verdicts;

use std::time::Duration;

use ledgerline_format::{Checkpoint, Commit, Content, FileName, LogId, Mark, State, TableId};
use ledgerline_log::{Description, Limit, Lookup, Report, Section, Target};
use serde::{Deserialize, Serialize};

pub(crate) use self::client::Reader;
pub(crate) use self::server::Reads;
pub(crate) use self::verdicts::{Inquiry, Rulings};
use crate::rights::{Nonce, Proof, Voucher};

/// The most bytes of an object that one call may ask for.
const LARGEST_RANGE: u64 = 1 << 20;
/// And the most frames, whose offsets must fit in it.
const MOST_FRAMES: usize = 1024;

/// A call to read.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Read {
    query: Query,
    /// Those of the caller's roster.
    nonces: Vec<Nonce>,
    voucher: Voucher,
    turn: Turn,
    /// That of the caller's right to write the table that it is opening.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Box<Proof>>,
}

/// Which relay a caller takes this one for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Turn {
    /// The one to ask first, which may send it on.
    First,
    /// Another than that, which has sent it on or was of no use.
    Other,
    /// The only one that it can ask.
    Only,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Query {
    /// Which table had this name a while ago? Any relay may be asked.
    Name(String),
    /// What are this table's name and definition?
    Description(TableId),
    /// What is this table's head? I need only the commits that this target does, if any, and not
    /// the sections that I hold.
    Head { table: TableId, target: Option<Target>, held: Vec<Section> },
    /// What was it just past this limit? I have seen this later checkpoint.
    Past { table: TableId, limit: Limit, later: Checkpoint },
    /// What is in this section, which your report of a head has just left out?
    Section { table: TableId, section: Section },
    /// What does the lake log say of these names?
    Excerpt(Lookup),
    /// Which commits follow this one? Wait so long for any.
    Commits { table: TableId, after: Mark, hold: Duration },
    /// The same, of the commits that tell which of its rows were superseded.
    Resolves { table: TableId, after: Mark, hold: Duration },
    /// What does this file among a table's checkpoints hold?
    File { table: TableId, name: FileName },
    /// Which frames of such a file lie between these offsets?
    Frames { table: TableId, name: FileName, offsets: Vec<u64> },
}

/// The answer to a [`Read`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Found {
    Table(Option<TableId>),
    Description(Description),
    Head(Report),
    Past(Report),
    Section(Content),
    Excerpt(Box<State>),
    Commits(Option<Vec<Commit>>),
    File(Content),
    Frames(Vec<Content>),
    /// Too many read this table. Ask another relay, and go on doing so for this long.
    Crowd(Duration),
}

impl Read {
    /// The longest that it waits for a relay which is full.
    pub fn longest_absence(&self) -> Duration {
        match self.query {
            // A read that has been let in should end soon, and this costs the bucket one request.
            Query::File { .. } | Query::Frames { .. } => Duration::ZERO,
            _ if self.is_for_writer() || self.hold().is_some() => Duration::MAX,
            _ => Duration::from_secs(2),
        }
    }

    /// Whether its answer is only a guess, which the caller checks.
    pub fn is_guess(&self) -> bool {
        matches!(self.query, Query::Name(_))
    }

    /// How long the relay may keep it waiting, if it is a subscriber's.
    pub fn hold(&self) -> Option<Duration> {
        self.query.hold()
    }

    /// Whether a commit may be waiting for it. A writer opens its table before it has a grant.
    pub fn is_for_writer(&self) -> bool {
        self.query.is_for_writer()
    }
}

impl Query {
    /// The log that its answer tells of.
    fn subject(&self) -> LogId {
        match self {
            Self::Name(_) | Self::Excerpt(_) => LogId::Lake,
            Self::Description(table)
            | Self::Head { table, .. }
            | Self::Past { table, .. }
            | Self::Section { table, .. }
            | Self::Commits { table, .. }
            | Self::Resolves { table, .. }
            | Self::File { table, .. }
            | Self::Frames { table, .. } => (*table).into(),
        }
    }

    /// Its table, if that table's relay is the first to ask, and any other would do.
    fn crowd(&self) -> Option<TableId> {
        match self {
            Self::Head { table, .. } | Self::Past { table, .. } | Self::Commits { table, .. } => {
                Some(*table)
            }
            _ => None,
        }
    }

    fn hold(&self) -> Option<Duration> {
        match self {
            Self::Commits { hold, .. } | Self::Resolves { hold, .. } => Some(*hold),
            _ => None,
        }
    }

    fn is_for_writer(&self) -> bool {
        matches!(self, Self::Name(_) | Self::Description(_))
            || matches!(self, Self::Excerpt(lookup) if lookup.is_for_writer)
    }
}
