//! The requests that the models' writers make.

use std::sync::Arc;

use ledgerline_format::{
    Action, Attached, Basis, Bounds, Change, ClientId, DataFile, Features, Filter, IdSet, Location,
    Operation, Part, Position, Request, RequestId, Reservation, Segment, Time, Token, Write,
};

use crate::ledger::Ledger;
use crate::rules::Rules;

/// What a write does to a table that it read at version 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Work {
    Create,
    Drop,
    Append,
    /// Deletes the row with this id.
    Delete(u64),
    /// Writes the key with this hash.
    Upsert(u64),
    /// Rewrites the file with this id.
    Compact(u64),
    /// Reserves the file with this id, and never rewrites it.
    Reserve(u64),
    /// Appends a named writer's first batch, as the instance with this epoch.
    FirstBatch(u64),
    /// Appends what it has worked out from every row of a [busy table](busy_table) as that begins.
    Derive,
    /// Reads every row, and changes none.
    Read,
    /// Takes a place in the log and no more.
    Nothing,
}

impl Work {
    /// Whether it must not succeed after `earlier`. Written without sight of the shipped rules.
    pub fn is_barred_by(self, earlier: Self) -> bool {
        match (earlier, self) {
            (Self::Drop, later) => later != Self::Nothing,
            (Self::FirstBatch(_), Self::FirstBatch(_)) | (Self::Append, Self::Derive) => true,
            (Self::Delete(_) | Self::Upsert(_) | Self::Compact(_), _) => earlier == self,
            _ => false,
        }
    }

    pub fn request(self, id: RequestId, part: Option<Part>) -> Request {
        Request::Write(self.write(id, part))
    }

    pub fn write(self, id: RequestId, part: Option<Part>) -> Write {
        let action = match self {
            Self::Reserve(file) => Action::Reserve(Reservation {
                id: 1,
                files: [file].into(),
                seen: 0,
                lock: None,
                throttle: None,
            }),
            _ => self.change().map_or(Action::Nothing, |change| Action::Change(change.into())),
        };
        let basis = match self {
            Self::Read => Some(Basis { version: 0, read: Some(Filter::ALL), seen: None }),
            Self::Derive => Some(Basis { version: 2, read: Some(Filter::ALL), seen: None }),
            Self::Delete(_) | Self::Upsert(_) | Self::Compact(_) => {
                Some(Basis { version: 0, read: None, seen: None })
            }
            _ => None,
        };
        Write {
            id,
            action,
            basis,
            part,
            after: Time::default(),
            features: Features::ALL,
            follows: None,
            is_brief: false,
        }
    }

    fn change(self) -> Option<Change> {
        let of = |operation| Change { operation, ..Change::default() };
        // Imported files have no names for the table to remember, so only R3 stops a repeat.
        let add = || vec![data_file(Location::Imported(String::new()))].into();
        Some(match self {
            Self::Read | Self::Nothing | Self::Reserve(_) => return None,
            Self::Create => Change { definition: Some(Arc::default()), ..of(Operation::Create) },
            Self::Drop => of(Operation::Drop),
            Self::Append | Self::Derive => Change { add: add(), ..of(Operation::Append) },
            Self::Delete(row) => Change {
                kill: Some(Attached::Inline(IdSet::from([row]))),
                taken: vec![Bounds::default()],
                ..of(Operation::Delete)
            },
            Self::Upsert(key) => Change {
                add: add(),
                keys: Some(Attached::Inline([key].into_iter().collect())),
                ..of(Operation::Upsert)
            },
            Self::Compact(file) => Change { remove: IdSet::from([file]), ..of(Operation::Compact) },
            Self::FirstBatch(epoch) => Change {
                add: add(),
                token: Some(Token { name: "stream".into(), epoch, sequence: 1 }),
                ..of(Operation::Append)
            },
        })
    }
}

pub const fn id(client: u64, sequence: u64, stamp: i64) -> RequestId {
    RequestId { stamp: Time(stamp), client: ClientId(client), sequence }
}

pub fn bookkeeping(id: RequestId, action: Action) -> Request {
    Request::Write(Write::new(id, action))
}

pub fn part(attempt: u32, since: Position) -> Part {
    Part { attempt, since, ..Part::default() }
}

/// A table at version 0, whose committers' clocks stand at `time`.
pub fn new_table(time: Time) -> Ledger {
    Ledger::empty(time).submit(&[&Work::Create.request(id(100, 1, 0), None)], Rules::ALL)
}

/// A table that is busy enough to open parts.
pub fn busy_table(time: Time) -> Ledger {
    let [first, second] = [101, 102].map(|client| Work::Append.request(id(client, 1, 0), None));
    new_table(time).submit(&[&first, &second], Rules::ALL)
}

pub fn data_file(location: Location) -> DataFile {
    DataFile {
        location,
        bytes: 1,
        rows: 1,
        revision: 0,
        bounds: Bounds::default(),
        stored_ids: None,
        amends: false,
        seal: None,
        within: None,
    }
}

pub fn empty_segment(position: Position, time: Time) -> Segment {
    Segment { position, time, ..Segment::default() }
}
