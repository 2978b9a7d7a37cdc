//! What a log holds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::subscriber::SubscriberEdit;
use crate::upgrade::Required;
use crate::{
    Change, Checkpoint, Definition, FileName, Landed, Manifest, Mark, NamedPin, NamespaceEdit,
    Opening, Position, Proposal, RequestId, Reservation, TableId, Time, Verdict, Version,
};

/// The number of an inbox lane.
pub type Lane = u16;

/// The object at one position of a log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Segment {
    /// Where it lies.
    pub position: Position,
    /// Random, so that a committer knows its own segment after a lost reply.
    pub id: u64,
    /// The id of the segment before it, or 0.
    pub parent: u64,
    /// Never before its parent's time.
    pub time: Time,
    /// Present if a witness that its committer did not believe gave a later time (R13).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest: Option<Time>,
    /// The store's date of the object that it was read from. It is no part of that object.
    #[serde(skip)]
    pub stored: Time,
    /// The random id of the process that wrote it.
    pub by: u64,
    /// Whether that process asks that the next position never be emptied, should another take it.
    pub holds: bool,
    /// Where the run began whose [receipt](crate::Receipt) is to cover it, or 0 for its own position.
    #[serde(default)]
    pub run: Position,
    /// How far its committer had checked the log against the receipts.
    #[serde(default)]
    pub checked: Position,
    /// The newest checkpoint recorded before it.
    pub checkpoint: Option<Checkpoint>,
    /// How many floors its committer knew of.
    pub floors: u64,
    /// How many lanes of the inbox its committer, as leader, means to go on polling.
    pub polled_lanes: Lane,
    /// The lanes that it took requests from, each with its next slot.
    pub cursors: Vec<(Lane, u64)>,
    /// How many of the last open parts stay open. It closes the others before its records (R21).
    #[serde(default, skip_serializing_if = "is_zero")]
    pub open: u32,
    /// In the lake log: how far these tables have landed. It counts before the records (R26).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub landed: Vec<(TableId, Landed)>,
    /// Its records, in order.
    pub records: Vec<Record>,
    /// In its committer: the object to put, if that carries files (R17).
    #[serde(skip)]
    pub object: Option<Bytes>,
    /// Whether it was read from a frame of the first format.
    #[serde(skip)]
    pub is_first_format: bool,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl Segment {
    /// All segments before it had landed by this time, though committers paused and one clock was
    /// wrong. So had this one, if its receipt does not say that it was late (R13).
    pub fn landed_by(&self) -> Time {
        const ROUNDING_AND_SKEW: Duration = Duration::from_secs(4);
        if self.stored + ROUNDING_AND_SKEW < self.time {
            // The node that dated it was behind, and would hide a pause. A later segment must tell.
            return Time::MAX;
        }
        let doubt = self.latest.map_or(Duration::ZERO, |latest| latest.since(self.time));
        self.time.max(self.stored) + doubt
    }
}

/// How 0.1.0 said that a segment landed well after its date, whatever the store says (R13).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Late {
    /// It had landed by this time.
    pub by: Time,
}

impl Late {
    /// Any clock may be this far out, so a shorter pause is not worth a mention.
    pub const PAUSE: Duration = Duration::from_secs(2);
}

/// A decision that a committer took.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// A request that passed its checks.
    Accepted {
        /// The request.
        id: RequestId,
        /// What it does.
        action: Action,
        /// Present when it counts only if a verdict says so.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        part: Option<Part>,
        /// Present when it must be dated later than its segment (R9).
        #[serde(default, skip_serializing_if = "Option::is_none")]
        time: Option<Time>,
    },
    /// A request that no copy of it can now get through (R3).
    Refused {
        /// The request.
        id: RequestId,
        /// Why.
        refusal: Refusal,
    },
    /// In a table's log: a copy of the verdict on an earlier part (R7).
    Note(Verdict),
    /// In the lake log: a transaction that waits only for those ahead of it (R5).
    Proposal(Proposal),
    /// In the lake log: a transaction's outcome, and its tables as far as they are known.
    Verdict(Verdict, Arc<[TableId]>),
}

/// Makes a record one part of a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Which attempt it belongs to.
    pub attempt: u32,
    /// A lake position read before the part was written. Its verdict comes later than this.
    pub since: Position,
    /// All the transaction's tables.
    pub tables: Arc<[TableId]>,
    /// Its own table, while other writes may go ahead of it (R21). In a request it is an offer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open_in: Option<TableId>,
    /// Its own table, if its verdict gives it its place there (R26). In a request it is an offer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floats_in: Option<TableId>,
    /// How earlier releases opened it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open: Option<Opening>,
}

/// What a request does. Only a change takes a version.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Edits the table.
    Change(Arc<Change>),
    /// Takes a place in the log and no more, as for a table that a transaction only read.
    Nothing,
    /// Brings a checkpoint into being.
    Checkpoint(Checkpoint),
    /// Raises the fence.
    Fence(Fence),
    /// Notes how far cleanup has got.
    Swept(Swept),
    /// Says that these files, whose names lie far ahead, had begun by these times (R2).
    Redate(Vec<(FileName, Time)>),
    /// In a log with no table yet: the first rows are being written, and have this grace.
    Fill(Duration),
    /// Keeps a version past its retention.
    Pin(Pin),
    /// Releases the pin with this id.
    Unpin(u64),
    /// Shuts out the instances of a named writer that have a lower epoch.
    Claim {
        /// The writer.
        name: String,
        /// Higher than any that it has had.
        epoch: u64,
    },
    /// Adds, moves or removes a named subscriber (R20).
    Subscriber(Box<SubscriberEdit>),
    /// Refuses from now on any change with exactly this idempotency key.
    Bar(FileName),
    /// Asks other compactors to leave some files alone for a while.
    Reserve(Reservation),
    /// In the lake log: names a set of pins.
    NamePin(String, Box<NamedPin>),
    /// In the lake log: frees the name, if it still stands for the pins with this id.
    ForgetPin(String, u64),
    /// In the lake log: declares, changes or forgets a namespace.
    Namespace(NamespaceEdit),
    /// In the lake log: grants and revokes.
    Grants(Arc<crate::grants::GrantEdit>),
    /// In the lake log: forgets the names that were given up before this time.
    ForgetNames(Time),
    /// In the lake log: forgets a dropped table, whose files are gone.
    Purged(TableId),
    /// The log is in the second format, and takes up these features. In the lake log, so does the lake.
    Require(Required),
}

/// What a log no longer accepts (R2). Each field only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// Requests and new files that began before this are refused.
    pub stamp: Time,
    /// The oldest retained version.
    pub oldest: Version,
    /// Checkpoints with lower numbers are retired. This one covers no version after `oldest`.
    pub checkpoint: u64,
    /// The revision of the definition whose retention and grace it was chosen by, if the log had one.
    /// The log refuses the fence unless that definition is still in force. A state does not keep it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u32>,
    /// The [checksum](crate::Table::subscribers_before) of the subscribers before `oldest` whose places
    /// it was chosen by. The log refuses the fence if it has others. A state does not keep it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subscribers: Option<u64>,
}

/// How far cleanup has finished, so that the next run need not look there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Swept {
    /// What only versions before this one needed is gone.
    pub oldest: Version,
    /// Files that began before this and were never committed are gone.
    pub orphans: Time,
    /// When cleanup last looked at every file, or else when it first ran.
    pub full: Time,
    /// Released pins whose files are gone.
    pub pins: Vec<u64>,
}

/// Keeps one version of a table readable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// Random, and shared by the pins that were made together.
    pub id: u64,
    /// The version.
    pub mark: Mark,
    /// When cleanup may release it.
    pub expires: Time,
    /// The file that holds its [`Pinned`]. Neither that nor a new piece is older than `base`'s root.
    pub snapshot: FileName,
    /// The number of the checkpoint whose pieces it shares, or 0.
    pub base: u64,
    /// The [`NamedPin::named_by`](crate::NamedPin::named_by) of its name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named_by: Option<Time>,
}

/// A pinned version, described without the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pinned {
    /// Its table.
    pub table: TableId,
    /// The version.
    pub mark: Mark,
    /// The table's definition then.
    pub definition: Arc<Definition>,
    /// Its files.
    pub manifest: Arc<Manifest>,
}

/// Why a request was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// It lost to the commit with this version.
    #[error("it conflicts with version {0}: {1}")]
    Conflict(Version, crate::conflict::Reason),
    /// Its basis is older than the committer can check. Catch up and ask again.
    #[error("it has not been checked against recent commits")]
    Behind,
    /// Its named writer has already saved this batch or a later one, given here.
    #[error("its writer has already saved batch {0}")]
    Replayed(u64, Mark),
    /// One of its files is in an earlier commit.
    #[error("its files have already been committed")]
    FileCommitted,
    /// One of its files began before the fence, and may be gone.
    #[error("its files are older than the table's grace period")]
    BehindFence,
    /// It names a version that is neither retained nor pinned.
    #[error("version {0} is neither retained nor pinned")]
    NotRetained(Version),
    /// The table was dropped, or never made.
    #[error("the table does not exist")]
    NoTable,
    /// The name is in use.
    #[error("the name {0:?} is in use")]
    NameTaken(String),
    /// The name no longer stands for this table.
    #[error("there is no table named {0:?}")]
    NameGone(String),
    /// Another checkpoint with the same parent came first, or another edit of a namespace, or a new
    /// definition or subscriber came before a fence, or an undrop before the move of a place.
    #[error("another came first")]
    Outrun,
    /// Another compactor has some of the files.
    #[error("its files are taken")]
    Taken,
    /// Someone settled an unknown outcome before it arrived.
    #[error("it was withdrawn")]
    Withdrawn,
    /// Its stamp is too far ahead of the log's time.
    #[error("its writer's clock is ahead of the log's")]
    ClockAhead,
    /// The table needs a feature that the writer or the committer lacks.
    #[error("the table needs the feature {0:?}")]
    Unsupported(String),
    /// No well-behaved writer sends this.
    #[error("it is malformed")]
    Malformed,
}
