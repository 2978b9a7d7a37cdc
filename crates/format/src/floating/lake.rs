//! The lake log's side of floating parts: how far each table has landed (R26).
//!
//! That only rises, and each verdict takes it as its part's place. So places rise with verdicts, as times
//! and versions must. An entry *binds* the parts whose `since` is before the lake segment that made it.
//! Any other was saved later, and so past its position. It goes once the horizon has passed all that it binds.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Passage;
use crate::{
    Answer, Catalog, Position, Proposal, Record, Request, Ruling, Segment, State, TableId, Time,
    Undecided, Verdict,
};

/// A confirmed position of a table's log, with what a verdict must respect to be dated after it (R8).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landed {
    /// The position.
    pub position: Position,
    /// The latest time known among its commits and its queue.
    pub time: Time,
    /// How many entries of the queue do not float.
    pub untimed: u32,
    /// Whether some floating part may stop short of those, at an entry that it cannot pass.
    pub has_barrier: bool,
}

/// A floating part's table, its place there, and how many entries up to that may yet follow it.
pub type Berth = (TableId, Position, u32);

/// A table's entry in the catalog, with the position of the lake segment that made it.
pub(crate) type Reached = (Landed, Position);

impl Verdict {
    /// False if it only says that the verdict will come [later](Ruling::Later).
    pub fn is_final(&self) -> bool {
        !matches!(self.ruling, Ruling::Later(_))
    }

    pub(crate) fn berths(&self) -> &[Berth] {
        if let Ruling::Commit { afloat, .. } = &self.ruling { afloat } else { &[] }
    }

    /// The place that it gives its floating part in this table.
    pub fn berth_in(&self, table: TableId) -> Option<Position> {
        self.berths().iter().find_map(|(it, place, _)| (*it == table).then_some(*place))
    }

    /// What is known of a part that had no verdict at the lake position `at`, where its table had
    /// landed up to `place`. None if that was before the part was saved.
    pub fn later(part: Undecided, at: Position, place: Position) -> Option<Self> {
        (at > part.since).then_some(Self {
            txn: part.txn,
            position: at,
            ruling: Ruling::Later(place),
        })
    }
}

impl Segment {
    /// In the lake log: how far it says that a table has landed.
    pub fn landed_in(&self, table: TableId) -> Option<Position> {
        let by_verdict = self.records.iter().rev().find_map(|record| match record {
            Record::Verdict(verdict, _) => verdict.berth_in(table),
            _ => None,
        });
        let told = || self.landed.iter().find(|(it, _)| *it == table).map(|(_, it)| it.position);
        by_verdict.or_else(told)
    }
}

impl State {
    /// In the lake log: the [`Segment::landed`] of a segment on top of this state, for these requests.
    pub fn landings<'a>(
        &self,
        requests: impl IntoIterator<Item = &'a Request>,
    ) -> Vec<(TableId, Landed)> {
        let mut highest = BTreeMap::<TableId, Landed>::new();
        for request in requests {
            if let Request::Pass(passage @ Passage { table, landed: Some(landed), .. }) = request
                && !self.catalog.lets_pass(passage)
                && highest.get(table).is_none_or(|it| it.position < landed.position)
            {
                highest.insert(*table, *landed);
            }
        }
        highest.into_iter().collect()
    }

    pub(crate) fn answer_passage(&self, passage: &Passage) -> Option<Answer> {
        (self.position >= passage.at_least && self.catalog.lets_pass(passage)).then(|| {
            let word = |part: &Undecided| match self.catalog.answer(*part) {
                Some(Answer::Decided(verdict)) => Some(verdict),
                Some(_) => None,
                None => self.catalog.later(passage.table, *part),
            };
            Answer::Passed(passage.parts.iter().filter_map(word).collect())
        })
    }
}

impl Catalog {
    /// What it says of the place of a table's floating part that has no [answer](Self::answer) yet.
    pub fn later(&self, table: TableId, part: Undecided) -> Option<Verdict> {
        let (landed, at) = self.reached.get(&table)?;
        Verdict::later(part, *at, landed.position)
    }

    /// Whether none of its parts can still get a place before the position that it tells of.
    fn lets_pass(&self, Passage { table, landed, parts, .. }: &Passage) -> bool {
        let reached = self.reached.get(table).map_or(0, |(it, _)| it.position);
        landed.is_none_or(|it| it.position <= reached)
            || parts.iter().all(|part| self.answer(*part).is_some())
    }

    /// The places of a proposal's floating parts. `bound` takes in what its time must respect.
    pub(crate) fn berths(&self, proposal: &Proposal, bound: &mut (Time, u32)) -> Arc<[Berth]> {
        let berth = |(table, own): &(TableId, Landed)| {
            let binds =
                |(it, at): &&Reached| *at > proposal.subject.since && it.position >= own.position;
            let landed = self.reached.get(table).filter(binds).map_or(own, |(it, _)| it);
            *bound = (bound.0.max(landed.time), bound.1.max(landed.untimed));
            (*table, landed.position, if landed.has_barrier { landed.untimed } else { 0 })
        };
        proposal.afloat.iter().map(berth).collect()
    }

    /// All that is ahead of a committed part is dated before it, so later verdicts need no room for that.
    pub(crate) fn note_berths(&mut self, verdict: &Verdict) {
        for &(table, position, untimed) in verdict.berths() {
            let landed =
                Landed { position, untimed, has_barrier: untimed > 0, time: Time::default() };
            self.reached.insert(table, (landed, verdict.position));
        }
    }

    pub(crate) fn note_landings(&mut self, segment: &Segment) {
        let told = segment.landed.iter().map(|(table, it)| (*table, (*it, segment.position)));
        self.reached.extend(told);
    }
}
