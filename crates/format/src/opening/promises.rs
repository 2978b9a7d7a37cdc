//! A committer's promise that nothing more will go ahead of an open part (R21).
//!
//! It may give one when the confirmed head ends with the last segment that it won, and no claim that it
//! has made since lets a write pass the part. The next segment is then one of three: a claim that it has
//! made, which passes nothing; one that it has yet to make, which closes the part; or another's, which
//! closes every part. So the promise holds though it is never written, and its committer dies or pauses.

use std::collections::BTreeSet;

use crate::{Record, Segment, State, Ticket, TxnId};

/// What one committer must remember of its log's open parts. To forget all of it is safe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Openings {
    /// The id of the last segment that it won. That may lie in a trimmed position, and is then never
    /// the end of a confirmed head.
    won: Option<u64>,
    /// The parts that a write passes in some claim since. One that seemed to fail may yet land.
    passed: BTreeSet<TxnId>,
    promised: BTreeSet<TxnId>,
}

impl Openings {
    /// The [`Segment::open`] of a claim on top of `tip`, which also closes the parts that are `wanted`.
    pub fn stay_open(&self, tip: &State, wanted: &BTreeSet<TxnId>) -> u32 {
        if !self.has_won(tip) {
            return 0;
        }
        let parts = tip.open_parts().map_while(|entry| entry.open_in().and(entry.txn()));
        parts.take_while(|it| !self.promised.contains(it) && !wanted.contains(it)).count() as u32
    }

    /// This segment is about to be put on top of `tip`. Says whether it holds back any promise.
    pub fn claiming(&mut self, tip: &State, segment: &Segment) -> bool {
        let passes = |it: &Record| matches!(it, Record::Accepted { action, part: None, .. } if action.may_pass());
        let is_passing = segment.open > 0 && segment.records.iter().any(passes);
        if is_passing {
            let open = tip.open_parts().take(segment.open as usize);
            self.passed.extend(open.filter_map(|entry| entry.txn()));
        }
        is_passing
    }

    /// It has won the last segment of `state`.
    pub fn won(&mut self, state: &State) {
        self.won = Some(state.segment);
        self.passed.clear();
        self.promised.retain(|txn| state.has_open(*txn));
    }

    /// Whether it could promise this part its place, if `state` were confirmed.
    pub fn may_promise(&self, state: &State, txn: TxnId) -> bool {
        self.has_won(state)
            && !self.passed.contains(&txn)
            && state
                .queue
                .attempts_of(txn.request)
                .any(|(_, it)| it.open_in().is_some() && it.txn() == Some(txn))
    }

    /// The ticket of a part that is open in the `confirmed` head, if its place can be promised.
    pub fn promise(&mut self, confirmed: &State, txn: TxnId, is_brief: bool) -> Option<Ticket> {
        self.may_promise(confirmed, txn).then_some(())?;
        self.promised.insert(txn);
        confirmed.ticket(txn, is_brief)
    }

    fn has_won(&self, state: &State) -> bool {
        self.won == Some(state.segment)
    }
}
