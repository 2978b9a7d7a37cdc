//! A log in memory, and short ways to write requests.

use std::sync::Arc;

use ledgerline_format::{
    Action, Admission, Answer, Attached, Basis, Bounds, Change, ClientId, ColumnBounds, DataFile,
    Definition, Features, Fence, FileName, Filter, IdSet, Location, Operation, Part, Record,
    Refusal, Request, RequestId, Ruling, Segment, State, Tail, Time, TxnId, Value, Verdict,
    Version, Write, admit,
};

/// When requests and files begin, unless a test says otherwise.
pub const NOW: Time = Time(1_000_000);

#[derive(Clone, Default)]
pub struct Log {
    pub state: State,
    pub tail: Tail,
    pub segments: Vec<Segment>,
    next_client: u64,
}

impl Log {
    /// A table at version 0.
    pub fn table() -> Self {
        let mut log = Self::default();
        let definition = Some(definition(0));
        log.commit(Change { operation: Operation::Create, definition, ..Change::default() });
        log
    }

    /// Writes a segment with whatever records `decide` gives for the state that it begins.
    pub fn write(&mut self, time: Time, decide: impl FnOnce(&mut State, &Tail) -> Vec<Record>) {
        let position = self.state.position + 1;
        let mut segment = Segment {
            position,
            id: position,
            parent: self.state.segment,
            time: time.max(self.state.time),
            ..Segment::default()
        };
        let mut draft = self.state.clone();
        draft.begin(&segment);
        segment.records = decide(&mut draft, &self.tail);
        self.state.apply(&segment, &mut self.tail);
        self.segments.push(segment);
    }

    /// Does what a committer would, and gives the answer if there is one yet.
    pub fn submit(&mut self, request: &Request) -> Option<Answer> {
        self.write(NOW, |state, tail| {
            let Admission::Append(record) = admit(state, tail, request) else { return Vec::new() };
            let mut records = Vec::new();
            let mut next = Some(record);
            while let Some(record) = next {
                state.record(&record, &mut Vec::new());
                records.push(record);
                next = state.catalog.due(state.position, state.time);
            }
            records
        });
        self.state.answer(request)
    }

    pub fn admit(&self, request: &Request) -> Admission {
        admit(&self.state, &self.tail, request)
    }

    /// Sends a request from a new client, and gives its version or its refusal.
    pub fn try_action(&mut self, action: Action, basis: Option<Basis>) -> Result<Version, Refusal> {
        self.next_client += 1;
        let stamp = NOW.max(self.state.fence.stamp);
        let id = RequestId { stamp, ..id(1000 + self.next_client, 0) };
        match self.submit(&Request::Write(Write {
            id,
            action,
            basis,
            part: None,
            after: Time::default(),
            features: Features::ALL,
            follows: None,
            is_brief: false,
        })) {
            Some(Answer::Saved(mark)) => Ok(mark.version),
            Some(Answer::Refused(refusal)) => Err(refusal),
            other => panic!("no final answer: {other:?}"),
        }
    }

    pub fn record(&mut self, action: Action) -> Result<Version, Refusal> {
        self.try_action(action, None)
    }

    /// Commits a change that was made from what `version` held.
    pub fn try_from(&mut self, version: Version, change: Change) -> Result<Version, Refusal> {
        self.try_action(
            Action::Change(change.into()),
            Some(Basis { version, read: None, seen: None }),
        )
    }

    pub fn try_commit(&mut self, change: Change) -> Result<Version, Refusal> {
        let basis = (!change.is_blind()).then_some(Basis {
            version: self.version(),
            read: None,
            seen: None,
        });
        self.try_action(Action::Change(change.into()), basis)
    }

    pub fn commit(&mut self, change: Change) -> Version {
        self.try_commit(change).unwrap()
    }

    pub fn fence(&mut self, stamp: Time, oldest: Version) {
        let revision = self.state.table.definition.as_ref().map(|it| it.revision);
        self.record(Action::Fence(Fence { stamp, oldest, revision, ..Fence::default() })).unwrap();
    }

    pub fn note(&mut self, verdict: Verdict) {
        self.write(NOW, |_, _| vec![Record::Note(verdict)]);
    }

    pub fn version(&self) -> Version {
        self.state.table.mark.version
    }
}

pub fn id(client: u64, sequence: u64) -> RequestId {
    RequestId { stamp: NOW, client: ClientId(client), sequence }
}

pub fn txn(client: u64, attempt: u32) -> TxnId {
    TxnId { request: id(client, 0), attempt }
}

/// A write that was made from version 0.
pub fn write(id: RequestId, change: Change) -> Request {
    write_as(id, change, None)
}

pub fn part(txn: TxnId, change: Change) -> Request {
    write_as(
        txn.request,
        change,
        Some(Part { attempt: txn.attempt, since: 0, tables: [].into(), ..Part::default() }),
    )
}

fn write_as(id: RequestId, change: Change, part: Option<Part>) -> Request {
    let basis = (!change.is_blind()).then_some(Basis { version: 0, read: None, seen: None });
    Request::Write(Write {
        id,
        action: Action::Change(change.into()),
        basis,
        part,
        after: Time::default(),
        features: Features::ALL,
        follows: None,
        is_brief: false,
    })
}

pub fn committed(txn: TxnId, position: u64, time: Time) -> Verdict {
    Verdict { txn, position, ruling: Ruling::commit(time, None) }
}

pub fn aborted(txn: TxnId) -> Verdict {
    Verdict { txn, position: 1, ruling: Ruling::Abort }
}

pub fn saved_as(answer: Option<Answer>) -> Option<Version> {
    match answer? {
        Answer::Saved(mark) => Some(mark.version),
        _ => None,
    }
}

pub fn name(number: u32) -> FileName {
    FileName { stamp: NOW, origin: 7, number }
}

/// Ten rows, with this value in column 1.
pub fn file(location: Location, value: i64) -> DataFile {
    DataFile {
        location,
        bytes: 1,
        rows: 10,
        revision: 0,
        bounds: holding(value),
        stored_ids: None,
        amends: false,
        seal: None,
        within: None,
    }
}

pub fn holding(value: i64) -> Bounds {
    let end = Some(Value::Int(value));
    Bounds(
        vec![ColumnBounds {
            column: 1,
            min: end.clone(),
            max: end,
            nulls: false,
            values: true,
            null_count: 0,
        }]
        .into(),
    )
}

pub fn equal_to(value: i64) -> Filter {
    Filter::equals(1, Value::Int(value))
}

pub fn adding(location: Location) -> Change {
    Change { add: vec![file(location, 0)].into(), ..Change::default() }
}

/// An append that can be committed any number of times.
pub fn append() -> Change {
    adding(Location::Imported("s3://elsewhere/rows.parquet".into()))
}

/// Deletes a row whose column 1 holds its id.
pub fn delete(row: u64) -> Change {
    Change {
        operation: Operation::Delete,
        kill: Some(Attached::Inline(IdSet::from([row]))),
        taken: vec![holding(row.cast_signed())],
        ..Change::default()
    }
}

pub fn upsert(key: u64) -> Change {
    let keys = Some(Attached::Inline([key].into_iter().collect()));
    Change { operation: Operation::Upsert, keys, ..append() }
}

pub fn compact(file: u64) -> Change {
    Change { operation: Operation::Compact, remove: IdSet::from([file]), ..append() }
}

pub fn overwrite(value: i64) -> Change {
    Change { operation: Operation::Overwrite, replaces: Some(equal_to(value)), ..Change::default() }
}

pub fn restore(version: Version) -> Change {
    let operation = Operation::Restore(version);
    Change { operation, replaces: Some(Filter::ALL), ..Change::default() }
}

pub fn definition(revision: u32) -> Arc<Definition> {
    Arc::new(Definition { revision, ..Definition::default() })
}
