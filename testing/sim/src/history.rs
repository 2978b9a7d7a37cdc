//! What clients asked for and what they were told.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ledgerline_format::grants::{Grant, GrantEdit, Grantee};
use ledgerline_format::{
    CommitId, Error, FileId, Mark, Move, NamespaceEdit, Operation, Position, RequestId,
    Reservation, TableId, Time, Token, Version,
};
use ledgerline_log::Target;

use crate::check::Violation;
use crate::rows::Row;
use crate::statement::Statement;

#[derive(Debug, Default)]
pub struct History {
    /// The tables that last for the whole run, and hold the accounts.
    pub banks: Vec<TableId>,
    /// Those that come and go.
    pub scratch: Vec<TableId>,
    /// When the last cleanup began, which meets no fault and no rival.
    pub last_cleanup: Time,
    pub writes: Vec<Write>,
    pub namings: Vec<Naming>,
    /// The write that is to bring each reserved table its first rows and its name.
    pub fillings: BTreeMap<TableId, usize>,
    pub declarings: Vec<Declaring>,
    pub grantings: Vec<Granting>,
    pub grants_read: Vec<GrantsRead>,
    pub reads: Vec<Read>,
    pub named_reads: Vec<NamedRead>,
    /// The version that a table had at a time, by a read that said no other could come.
    pub closed: Vec<(TableId, Time, Version)>,
    pub observations: Vec<Observation>,
    pub deliveries: Vec<Delivery>,
    /// When a subscriber was told that the changes after a version had expired.
    pub fallen_behind: Vec<(TableId, Version, Time)>,
    pub lookups: Vec<Lookup>,
    /// When each cut began, and its position in the lake log.
    pub cuts: Vec<(u64, Position)>,
    /// What names stood for in cuts at these positions of the lake log.
    pub cut_names: Vec<(Position, &'static str, Option<TableId>)>,
    pub pins: Vec<Pin>,
    pub reservings: Vec<Reserving>,
    /// The key of each data file and set, and when it truly began.
    pub uploads: Vec<(TableId, String, Time)>,
    /// Versions as a table's history listed them.
    pub listed: Vec<(TableId, Mark, RequestId)>,
    /// Unknown outcomes that nobody has resolved yet, with their writes.
    pub unknown: Vec<(usize, CommitId)>,
    /// Outcomes that are known. They are asked after again, and the answer must not change.
    pub known: Vec<(usize, CommitId)>,
    /// Calls that take no version and whose outcome was unknown, and what `resolve` said of them.
    pub unknown_records: Vec<CommitId>,
    pub resolved_records: Vec<(CommitId, bool)>,
    /// The names of pins, and of writers that are claimed only once, whose callers were told no.
    pub failed_records: Vec<String>,
    /// The batch from which each named writer resumes. It lags, as a stream's own checkpoint does.
    pub offsets: BTreeMap<String, u64>,
    /// The highest lake position that any client has been told of.
    pub lake_known: Position,
    pub violations: Vec<Violation>,
}

/// What a write means to do to one table, in terms of rows.
#[derive(Clone, Debug)]
pub struct Intent {
    pub table: TableId,
    /// None for a table that was only read.
    pub operation: Option<Operation>,
    pub basis: Option<Version>,
    /// The keys that it read, if it is serializable.
    pub read: Option<Range<i64>>,
    pub inserted: Vec<Row>,
    pub removed: Vec<Row>,
    pub removed_files: Vec<FileId>,
    /// The keys of a keyed write.
    pub keys: Vec<i64>,
    /// Whether it takes away whichever rows have those keys when it lands.
    pub is_by_key: bool,
    pub replaces: Option<Range<i64>>,
    /// Whether it replaces the whole table, definition and all.
    pub is_replace: bool,
    pub token: Option<Token>,
    /// What it does to the one offset that sinks share.
    pub offset: Option<Move>,
    /// The names of the files without rows that it adds.
    pub padding: Vec<String>,
    /// Present if it must do just this to the version before its own.
    pub statement: Option<Statement>,
}

/// One call of `commit`.
#[derive(Debug)]
pub struct Write {
    pub intents: Vec<Intent>,
    /// The process that sent it, and at what moment.
    pub process: u64,
    pub began: u64,
    pub sent: Time,
    /// Empty if its process died first. More follow if it is resolved.
    pub replies: Vec<Reply>,
}

#[derive(Clone, Debug)]
pub enum Reply {
    /// At this moment it was known to have these places.
    Saved {
        at: u64,
        marks: Vec<(TableId, Mark)>,
        replayed: bool,
    },
    /// With the error, unless `resolve` said so.
    NotSaved(Option<Error>),
    Unknown,
}

/// One call that creates, renames or drops a table.
#[derive(Debug)]
pub struct Naming {
    pub from: Option<String>,
    pub to: Option<String>,
    /// None while unknown.
    pub is_saved: Option<bool>,
}

/// One call that declares, changes or forgets a namespace.
#[derive(Debug)]
pub struct Declaring {
    pub edit: NamespaceEdit,
    /// The moment of its answer, and whether that was yes.
    pub answer: Option<(u64, bool)>,
}

/// One call that grants or revokes.
#[derive(Debug)]
pub struct Granting {
    pub edit: Arc<GrantEdit>,
    /// The moment of its answer, and whether that was yes.
    pub answer: Option<(u64, bool)>,
}

/// The grants in a head of the lake log.
#[derive(Debug)]
pub struct GrantsRead {
    pub began: u64,
    pub position: Position,
    pub held: BTreeSet<Grant>,
    /// Who may read the table of which name.
    pub readable: BTreeSet<(Grantee, String)>,
}

pub type Properties = BTreeMap<String, String>;
pub type Namespaces = BTreeMap<String, Properties>;

/// The table that a name was found to stand for.
#[derive(Debug)]
pub struct Lookup {
    pub name: &'static str,
    /// A lake position that someone had been told of when it began.
    pub known: Position,
    pub table: Option<TableId>,
}

/// One call that makes, renews or gives up a reservation, and was answered.
#[derive(Debug)]
pub struct Reserving {
    pub table: TableId,
    pub wanted: Reservation,
    pub during: RangeInclusive<Time>,
    pub is_granted: bool,
}

/// A commit that a subscriber was given.
#[derive(Debug)]
pub struct Delivery {
    pub table: TableId,
    /// The version that it had before.
    pub after: Version,
    pub mark: Mark,
    pub request: RequestId,
    /// The rows of the files that came with it.
    pub enclosed: Vec<Row>,
}

/// A pin that was acknowledged.
#[derive(Debug)]
pub struct Pin {
    pub name: String,
    pub versions: Vec<(TableId, Version)>,
    /// The moment at which it was acknowledged.
    pub made: u64,
    /// When its lifetime ends, or when someone first asked to release it.
    pub until: Time,
}

/// A read of one table, or a cut of several.
#[derive(Debug)]
pub struct Read {
    /// Moments, which only order events.
    pub began: u64,
    pub ended: u64,
    pub ended_at: Time,
    pub way: Way,
    pub target: Target,
    pub keys: Range<i64>,
    /// For a cut: its lake position, and the names there.
    pub lake: Option<(Position, BTreeMap<String, TableId>)>,
    pub namespaces: Namespaces,
    pub tables: Vec<(TableId, Result<Seen, Error>)>,
}

/// How a read came by its tables, which decides what is promised of them together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    OneByOne,
    Snapshot,
    /// One by one, in a serializable transaction that then committed.
    Serializable,
}

/// The tables that a snapshot found by their names.
#[derive(Debug)]
pub struct NamedRead {
    /// The moment at which it began.
    pub number: u64,
    pub during: RangeInclusive<Time>,
    pub target: Target,
    /// None for the whole lake.
    pub names: Option<Vec<String>>,
    pub found: Result<BTreeMap<String, TableId>, Error>,
}

/// A process had committed or read this version by then.
#[derive(Debug)]
pub struct Observation {
    pub process: u64,
    pub moment: u64,
    pub time: Time,
    pub table: TableId,
    pub version: Version,
}

#[derive(Debug)]
pub struct Seen {
    pub mark: Mark,
    /// Sorted.
    pub rows: Vec<Row>,
    /// The files without rows, by id.
    pub padding: Vec<(FileId, String)>,
}
