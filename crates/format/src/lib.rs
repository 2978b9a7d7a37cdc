//! What Ledgerline writes to a bucket and what it means. No I/O, clocks or randomness.
//!
//! A log is a run of [`Segment`]s. Replaying their [`Record`]s gives a [`State`] and a run of
//! [`Commit`]s. Records are decisions already taken, so replay never checks anything: the rules
//! live in [`admit`], which turns a [`Request`] into a record, and in [`conflict`].
//!
//! `spec/format.md` is the specification.

#![warn(clippy::disallowed_methods)]

mod admit;
pub mod adoption;
pub mod backup;
mod bounds;
mod by_key;
mod carry;
mod catalog;
mod change;
mod checkpoint;
pub mod codec;
mod collect;
pub mod conflict;
mod deferred;
mod definition;
mod digest;
mod error;
pub mod feature;
mod floating;
pub mod grants;
mod guard;
mod ids;
mod inbox;
mod inflation;
pub mod layout;
mod left_out;
mod limits;
pub mod lineage;
mod list;
mod lock;
mod manifest;
pub mod note;
mod offsets;
mod opening;
mod pairs;
pub mod place;
mod premise;
mod queue;
mod receipt;
mod record;
mod redo;
mod references;
mod replace;
mod request;
mod reservation;
mod resolve;
mod sets;
mod shards;
mod site;
mod sql_view;
mod state;
pub mod stopped;
pub mod subscriber;
mod table;
mod tail;
mod tenure;
mod transaction;
mod undrop;
pub mod upgrade;
mod write_set;

pub use admit::{Admission, CLOCK_LEAD, LONGEST_QUEUE, ORDER_LEAD, admit, check_write};
pub use bounds::{Bounds, ColumnBounds, Filter, Value};
pub use by_key::{Among, ByKey, KeyHashes, Unresolved, UnresolvedPiece, backlog_weight};
pub use carry::{Content, PACK_LEAD, Place, Within, by_request};
pub use catalog::{
    Catalog, GENERATION, NamedPin, NamespaceEdit, Naming, Proposal, Ruling, Verdict,
};
pub use change::{
    Change, Commit, DataFile, LiveFile, Location, Mark, Operation, RowIds, Seal, Token,
};
pub use checkpoint::{Checkpoint, Checkpoints, Floor, Hint, Root, SCRUB_AGE, Step};
pub use collect::{Collect, Reading};
pub use deferred::{BoundsList, DeferredBounds};
pub use definition::{
    Definition, Field, FormerName, Isolation, PartitionField, TimeUnit, Transform, Type,
    is_valid_name,
};
pub use digest::Digest;
pub use error::{CommitId, CommitKind, Error, Result};
pub use feature::Features;
pub use floating::{Berth, Landed, Passage};
pub use guard::Guard;
pub use ids::{
    ClientId, ColumnId, FileId, FileName, LogId, Position, RequestId, RowId, TableId, Time, TxnId,
    Version,
};
pub use inbox::{Board, MOST_LANES, PROMISE, Post};
pub use left_out::LeftOut;
pub use limits::{DEEPEST_NESTING, MORE_WRITERS, MOST_WRITERS, check_limits};
pub use list::List;
pub use lock::{LOCK_LEASE, Lock, Locking};
pub use manifest::{Layer, Layers, Manifest, Piece, Run, SetEdit, Summary, Totals};
pub use offsets::{LONGEST_SOURCE, MOST_OFFSETS, Move, Offsets, SavedOffsets};
pub use opening::{Opening, Openings};
pub use premise::{Premise, Seen};
pub use queue::{Entry, Queue};
pub use receipt::{Bookmark, Link, Receipt, Trail};
pub use record::{Action, Fence, Lane, Late, Part, Pin, Pinned, Record, Refusal, Segment, Swept};
pub use redo::{Cause, Effects, Missed, NotRedone, Reach};
pub use references::{ChangeSet, Reference, Referrer};
pub use replace::{NO_PLACES, Places};
pub use request::{Answer, Basis, Question, Request, Ticket, Undecided, Write};
pub use reservation::{LEASE, Reservation, Reservations, Throttle};
pub use resolve::{Hindsight, Lag, SupersededAt};
pub use sets::{Attached, IdSet, KEYS_PER_OBJECT, KeySet, Set};
pub use shards::{LastResolve, Scope, Shards};
pub use site::Site;
pub use sql_view::{Kind, OWN_DIALECT, SqlView};
pub use state::{OUTCOME_MEMORY, Outcome, State};
pub use table::{Stream, Table};
pub use tail::Tail;
pub use transaction::{Ending, Transaction};
pub use write_set::{STRETCH, Stretch, WriteSet, WriteSetName};
