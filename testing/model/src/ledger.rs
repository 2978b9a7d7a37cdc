//! A log whose appends are atomic, run by the shipped [`admit`] and [`State`].
//!
//! [`crate::log`] shows that claiming positions in a bucket amounts to this. A table's position
//! moves only if parts are opened, so that other histories with the same effect are one state.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{
    Admission, Commit, Landed, Proposal, Record, Request, RequestId, Segment, State, TableId, Tail,
    Time, Verdict, Version, admit,
};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::rules::{Rule, Rules};

/// Bounds the memory that each thread spends on remembered steps.
const REMEMBERED_STEPS: usize = 50_000;

/// A value that is compared and hashed by a digest of its encoding.
pub struct Digested<T>(Arc<T>, u64);

impl<T: Serialize> Digested<T> {
    pub fn new(value: T) -> Self {
        let digest = digest(&value);
        Self(Arc::new(value), digest)
    }
}

fn digest(value: &impl Serialize) -> u64 {
    let mut bytes = Vec::with_capacity(4096);
    #[allow(clippy::expect_used, reason = "values with no encoding would all pass for one state")]
    rmp_serde::encode::write(&mut bytes, value).expect("a state serialises");
    xxh3_64(&bytes)
}

impl<T> Clone for Digested<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1)
    }
}

impl<T> Deref for Digested<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> PartialEq for Digested<T> {
    fn eq(&self, other: &Self) -> bool {
        self.1 == other.1
    }
}

impl<T> Eq for Digested<T> {}

impl<T> Hash for Digested<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.1.hash(hasher);
    }
}

impl<T> fmt::Debug for Digested<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{:x}", self.1)
    }
}

/// A log's state, and its whole history for the promises to be checked against.
#[derive(Clone, Default, Serialize)]
pub struct Contents {
    pub state: State,
    #[serde(serialize_with = "encode_commits")]
    pub commits: Vec<Commit>,
    pub verdicts: Vec<Verdict>,
    /// The proposals that wait for a verdict. The state has them too, but keeps them to itself.
    #[serde(skip)]
    pub waiting: Vec<Proposal>,
    /// If it was [extended](Ledger::extended): the log before that, and the segment, whose id tells both.
    #[serde(skip)]
    pub last: Option<(Ledger, Arc<Segment>)>,
}

fn encode_commits<S: serde::Serializer>(commits: &[Commit], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(commits.iter().map(|commit| (commit.mark, commit.request, &commit.change)))
}

impl Contents {
    /// The commit that a request made.
    pub fn commit(&self, id: RequestId) -> Option<&Commit> {
        self.commits.iter().find(|commit| commit.request == id)
    }

    fn record(&mut self, record: &Record) {
        self.state.record(record, &mut self.commits);
        match record {
            Record::Proposal(proposal) => {
                self.waiting.retain(|earlier| earlier.subject.txn != proposal.subject.txn);
                self.waiting.push(proposal.clone());
            }
            Record::Verdict(verdict, _) => {
                self.waiting.retain(|proposal| proposal.subject.txn != verdict.txn);
                self.verdicts.push(verdict.clone());
            }
            _ => {}
        }
    }

    fn admit(&self, request: &Request, committer: Committer) -> Option<Record> {
        let newest = self.state.table.mark.version;
        let start: Version = if committer.is_cold { newest } else { 0 };
        let mut tail = Tail::new(start);
        tail.extend(self.commits.iter().filter(|commit| commit.mark.version > start).cloned());
        let (state, request) = committer.rules.blindfold(&self.state, request);
        match admit(&state, &tail, &request) {
            Admission::Append(record) => Some(record),
            Admission::Logged | Admission::Blocked(_) | Admission::Fetch(_) => None,
        }
    }

    fn begin_lake_segment(&mut self, after: Duration, landed: Vec<(TableId, Landed)>) {
        let (position, time) = (self.state.position + 1, self.state.time + after);
        self.state.begin(&Segment { landed, ..crate::work::empty_segment(position, time) });
    }

    fn rule_on_waiting(&mut self, rules: Rules) {
        while let Some(record) = self.state.catalog.due(self.state.position, self.state.time) {
            let breaks_cycle = matches!(&record, Record::Verdict(verdict, _)
                if verdict.ruling == ledgerline_format::Ruling::Abort);
            if breaks_cycle && rules.lacks(Rule::BreakCycles) {
                return;
            }
            self.record(&record);
        }
    }
}

/// How one committer differs from another.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Committer {
    pub rules: Rules,
    /// It holds no recent commits, so it sends back what a warm one would check.
    pub is_cold: bool,
}

impl From<Rules> for Committer {
    fn from(rules: Rules) -> Self {
        Self { rules, is_cold: false }
    }
}

/// A log.
pub type Ledger = Digested<Contents>;

impl Ledger {
    /// An empty log, whose committers' clocks stand at `time`.
    pub fn empty(time: Time) -> Self {
        let mut contents = Contents::default();
        contents.state.begin(&crate::work::empty_segment(1, time));
        Self::new(contents)
    }

    /// Writes a segment to a table's log, for a batch of requests.
    pub fn submit(&self, batch: &[&Request], committer: impl Into<Committer>) -> Self {
        let committer = committer.into();
        self.step(&("submit", batch, committer), |next| {
            for request in batch {
                let basis =
                    if committer.rules.lacks(Rule::BatchInOrder) { &**self } else { &*next };
                if let Some(record) = basis.admit(request, committer) {
                    next.record(&record);
                }
            }
        })
    }

    /// The same at the next position, `by` one committer, which keeps so many parts `open`.
    pub fn extended(
        &self,
        by: u64,
        open: u32,
        notes: &[Verdict],
        batch: &[Request],
        rules: Rules,
    ) -> Self {
        let inputs = ("extend", self.state.segment, by, open, notes, batch, rules);
        self.step(&inputs, |next| {
            let empty = crate::work::empty_segment(self.state.position + 1, self.state.time);
            let (id, parent) = (digest(&inputs), self.state.segment);
            let mut segment = Segment { id, parent, open, ..empty };
            next.state.apply(&segment, &mut next.commits);
            segment.records.extend(notes.iter().cloned().map(Record::Note));
            segment.records.iter().for_each(|note| next.record(note));
            for request in batch {
                let Some(mut record) = next.admit(request, rules.into()) else { continue };
                if let (Record::Accepted { part, .. }, Request::Write(write)) =
                    (&mut record, request)
                    && (rules.lacks(Rule::OnlyBlindPartsOpen)
                        || rules.lacks(Rule::OnlyBlindPartsFloat))
                {
                    part.clone_from(&write.part);
                }
                for record in next.state.requirement_for(&record).into_iter().chain([record]) {
                    next.record(&record);
                    segment.records.push(record);
                }
            }
            next.last = Some((self.clone(), Arc::new(segment)));
        })
    }

    /// Whether it is this log with one more segment.
    pub fn follows(&self, log: &Self) -> bool {
        self.last.as_ref().is_some_and(|(parent, _)| parent == log)
    }

    /// Whether its last segment let a write go ahead of a part.
    pub fn has_passed(&self) -> bool {
        let is_lone = |it: &Record| matches!(it, Record::Accepted { part: None, .. });
        self.last.as_ref().is_some_and(|(_, it)| it.open > 0 && it.records.iter().any(is_lone))
    }

    /// Writes a segment to the lake log, unless the request needs none.
    pub fn submit_to_lake(&self, request: &Request, rules: Rules) -> Self {
        self.step(&("lake", request, rules), |next| {
            let landed = self.state.landings([&rules.blindfold(&self.state, request).1]);
            let has_landings = !landed.is_empty();
            next.begin_lake_segment(Duration::ZERO, landed);
            if has_landings {
                return;
            }
            let Some(record) = next.admit(request, rules.into()) else {
                return next.clone_from(self);
            };
            next.record(&record);
            next.rule_on_waiting(rules);
        })
    }

    /// Writes a segment to the lake log after a long silence.
    pub fn age(&self, rules: Rules) -> Self {
        self.step(&("age", rules), |next| {
            next.begin_lake_segment(Duration::from_secs(3600), Vec::new());
            next.rule_on_waiting(rules);
        })
    }

    /// Begins a segment, for a committer whose clock says `time`.
    pub fn dated(&self, time: Time) -> Self {
        self.step(&("date", time), |next| {
            let (position, time) = (next.state.position + 1, time.max(next.state.time));
            next.state.begin(&crate::work::empty_segment(position, time));
        })
    }

    /// Puts a verdict into the lake's state, as if from before the history that is checked.
    pub fn presuppose(&self, verdict: &Verdict) -> Self {
        self.step(&("presuppose", verdict), |next| {
            next.state.record(&Record::Verdict(verdict.clone(), Arc::default()), &mut Vec::new());
        })
    }

    /// Applies a verdict to a reader's copy.
    pub fn overlaid(&self, verdict: &Verdict) -> Self {
        self.step(&("overlay", verdict), |next| next.state.note(verdict, &mut next.commits))
    }

    /// Applies the next segment to a reader's copy.
    pub fn read_on(&self, segment: &Segment) -> Self {
        self.step(&("read on", segment.id), |next| next.state.apply(segment, &mut next.commits))
    }

    /// Notes a verdict in the log.
    pub fn note(&self, verdict: &Verdict) -> Self {
        self.step(&("note", verdict), |next| next.record(&Record::Note(verdict.clone())))
    }

    /// Many worlds share a log, so each step of a log is worked out once and then looked up.
    fn step(&self, inputs: &impl Serialize, change: impl FnOnce(&mut Contents)) -> Self {
        thread_local! {
            static STEPS: RefCell<HashMap<(u64, u64), Ledger>> = RefCell::default();
        }
        STEPS.with_borrow_mut(|steps| {
            if steps.len() >= REMEMBERED_STEPS {
                steps.clear();
            }
            let work_out = || {
                let mut next = Contents::clone(self);
                change(&mut next);
                Some(Self::new(next)).filter(|next| next != self).unwrap_or_else(|| self.clone())
            };
            // With no names, an open part and a floating one would be encoded alike.
            let inputs = xxh3_64(&ledgerline_format::codec::to_body(inputs));
            steps.entry((self.1, inputs)).or_insert_with(work_out).clone()
        })
    }
}
