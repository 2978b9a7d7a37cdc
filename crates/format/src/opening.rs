//! Open parts: letting writes take their versions ahead of an undecided transaction (R21).
//!
//! Whatever follows a part waits for its verdict, and so for the slowest of all its tables. An *open*
//! part is saved like any other, and lone writes go ahead of it until its coordinator asks to *close* it.
//! Parts keep their order among themselves, so to close one closes all ahead of it.
//!
//! A segment closes every open part that it does not say stays open. Only the committer that won the
//! segment before may say so. It can therefore promise, with no segment, that nothing more will go ahead
//! of a part: see [`Openings`]. The ticket and then the verdict name the position by which all that did
//! had landed. So a verdict implies a final place, and no reader has to wait or to write.

mod promises;
mod timed;

use std::collections::BTreeSet;
use std::time::Duration;

pub use self::promises::Openings;
pub use self::timed::Opening;
use crate::feature::{FLOATING_PARTS, PASSING_WRITES};
use crate::queue::{Slot, Topic};
use crate::upgrade::Required;
use crate::{
    Action, Change, ClientId, Entry, Operation, Position, Record, RequestId, Ruling, State,
    TableId, Tail, TxnId, Undecided, Verdict, Write,
};

/// The property by which a table may refuse open parts.
const OPEN_PARTS: &str = "open-parts";

/// A part is opened if its table has had so many lone commits in [`LATELY`]. It costs a call.
const BUSY: usize = 2;
const LATELY: Duration = Duration::from_secs(2);
/// They are looked for among so many of the last commits.
const SAMPLE: usize = 64;

impl Entry {
    /// Whether it is a part that writes may go ahead of.
    pub fn is_open(&self) -> bool {
        self.open_in().is_some() || self.opening().is_some()
    }

    fn open_in(&self) -> Option<TableId> {
        self.part.as_ref()?.open_in
    }

    /// If it is open or floats, and this verdict commits it: the position by which all had landed that goes ahead.
    pub fn place_by(&self, verdict: &Verdict) -> Option<Position> {
        if let Some(table) = self.floats_in() {
            return verdict.berth_in(table);
        }
        let (Ruling::Commit { places, .. }, table) = (&verdict.ruling, self.open_in()?) else {
            return None;
        };
        places.iter().find_map(|(it, position)| (*it == table).then_some(*position))
    }

    fn is_bookkeeping(&self) -> bool {
        !matches!(self.action, Action::Change(_) | Action::Nothing)
    }

    fn is_decided_by(&self, verdict: &Verdict) -> bool {
        let part = self.txn().zip(self.part.as_ref());
        part.is_some_and(|(txn, part)| verdict.decides(Undecided { txn, since: part.since }))
    }
}

impl Action {
    /// Whether it goes ahead of open parts, unless it is a part itself.
    fn may_pass(&self) -> bool {
        matches!(self, Self::Change(it) if !it.redefines())
    }
}

impl Change {
    /// Whether every later write has to be checked against it.
    pub(crate) fn redefines(&self) -> bool {
        self.definition.is_some() || self.operation == Operation::Drop
    }
}

impl State {
    /// The open parts, last first. They end the queue, with only bookkeeping among them.
    pub fn open_parts(&self) -> impl Iterator<Item = &Entry> {
        self.queue.about(Topic::Open).rev().map(|(_, entry)| entry)
    }

    /// Whether this attempt has an open part here.
    pub fn has_open(&self, txn: TxnId) -> bool {
        let mut attempts = self.queue.attempts_of(txn.request);
        self.is_queued(txn.request) && attempts.any(|(_, it)| it.is_open() && it.txn() == Some(txn))
    }

    /// The record that must come before `next` in this segment, if that is the log's first to need a feature.
    pub fn requirement_for(&self, next: &Record) -> Option<Record> {
        let is_afloat = match next {
            Record::Accepted { part: Some(part), .. } => {
                let feature = part.floats_in.map(|_| FLOATING_PARTS);
                let feature = feature.or(part.open_in.map(|_| PASSING_WRITES))?;
                return self.requirement(feature, |it| &mut it.reader_features);
            }
            Record::Proposal(proposal) => !proposal.afloat.is_empty(),
            Record::Verdict(verdict, _) => !verdict.berths().is_empty(),
            _ => false,
        };
        is_afloat.then(|| self.requirement_for_landings())?
    }

    /// The same for a segment of the lake log that tells how far tables have landed (R26).
    pub fn requirement_for_landings(&self) -> Option<Record> {
        self.requirement(FLOATING_PARTS, |it| &mut it.writer_features)
    }

    fn requirement(
        &self,
        feature: &str,
        list: fn(&mut Required) -> &mut BTreeSet<String>,
    ) -> Option<Record> {
        let mut required = (!self.required.has(feature)).then(Required::default)?;
        list(&mut required).insert(feature.to_owned());
        let id = RequestId { stamp: self.time, client: ClientId(self.segment), sequence: 0 };
        Some(Record::Accepted { id, action: Action::Require(required), part: None, time: None })
    }

    pub(crate) fn has_opened_parts(&self) -> bool {
        self.required.reader_features.contains(PASSING_WRITES)
    }

    /// Whether its table lets parts be open, or float.
    pub fn lets_writes_pass(&self) -> bool {
        self.table.definition.as_ref().is_some_and(|it| !it.turns_off(OPEN_PARTS))
    }

    /// Whether a part, which is accepted as this action, may be open or float.
    pub(crate) fn may_be_passed(&self, write: &Write, action: &Action) -> bool {
        let Action::Change(change) = action else { return false };
        // Nothing that goes ahead of it is checked against what it saw.
        let may_follow_anything = write.basis.is_none() && (change.is_blind() || change.overrules);
        self.lets_writes_pass() && may_follow_anything && !change.redefines()
    }

    /// Whether to take up the offer to open such a part.
    pub(crate) fn would_open(&self, tail: &Tail) -> bool {
        if self.has_floated_parts() {
            return false;
        }
        if let Some(last) = self.open_parts().next() {
            return last.open_in().is_some();
        }
        let recent = tail.commits().iter().rev().take(SAMPLE);
        let recent = recent.take_while(|commit| commit.mark.time + LATELY > self.time);
        recent.filter(|commit| commit.tables.is_empty()).count() >= BUSY
    }

    /// About how many commits it gains in a second, by its last checkpoints.
    pub(crate) fn rate(&self) -> u32 {
        let Some(earlier) = self.checkpoints.iter().rev().take(2).last() else { return 0 };
        let commits = self.table.mark.version.saturating_sub(earlier.mark.version);
        (commits as f64 / self.time.since(earlier.mark.time).as_secs_f64().max(0.1)) as u32
    }

    /// Puts an entry into the queue: ahead of the open parts if it may pass them, and behind all else.
    pub(crate) fn enqueue(&mut self, mut entry: Entry) {
        if entry.floats() || self.queue.floating() > 0 {
            entry.place = self.position;
        }
        if entry.is_open() || entry.is_bookkeeping() || self.open_parts().next().is_none() {
            return self.queue.insert(entry, None);
        }
        let may_pass = entry.part.is_none() && entry.action.may_pass();
        let lets_pass = |it: &Entry| it.open_in().is_some() || it.has_room_at(entry.time);
        let first = self.queue.about(Topic::Open).find(|(_, it)| may_pass && lets_pass(it));
        let passed = first.map(|(slot, _)| slot);
        self.close_before(passed.unwrap_or(Slot::LAST));
        passed.into_iter().for_each(|slot| self.take_room(slot));
        self.queue.insert(entry, passed);
    }

    /// Closes what a segment does not keep open: all but so many of the last, or those whose time has come.
    pub(crate) fn close_all_but(&mut self, open: u32) {
        let is_due = |(later, (_, it)): &(usize, (Slot, &Entry))| match it.opening() {
            Some(opening) => opening.until <= self.time,
            None => *later >= open as usize,
        };
        let last = self.queue.about(Topic::Open).rev().enumerate().find(is_due);
        self.close_through(last.map(|(_, (slot, _))| slot));
    }

    /// Closes a part whose verdict the log itself has noted.
    pub(crate) fn close_noted(&mut self, verdict: &Verdict) {
        let attempts = self.queue.attempts_of(verdict.txn.request);
        let last = attempts.filter(|(_, it)| it.is_open() && it.is_decided_by(verdict)).last();
        self.close_through(last.map(|(slot, _)| slot));
    }

    /// Whether the entry in this slot may have its verdict now. If that places it, it is closed.
    ///
    /// A state from before the place may lack a write that goes ahead. It is older than the verdict too,
    /// so its reader may do without the transaction.
    pub(crate) fn place(&mut self, slot: Slot, verdict: &Verdict) -> bool {
        let Some(place) = self.queue[slot].place_by(verdict) else { return true };
        if place <= self.position {
            self.close_through(Some(slot));
        }
        place <= self.position
    }

    fn close_through(&mut self, last: Option<Slot>) {
        if let Some(last) = last {
            self.close_before(last);
            self.close(last);
        }
    }

    fn close_before(&mut self, end: Slot) {
        let open = Vec::from_iter(self.queue.about_before(Topic::Open, end).map(|(slot, _)| slot));
        open.into_iter().for_each(|slot| self.close(slot));
    }

    fn close(&mut self, slot: Slot) {
        self.queue.update(slot, |entry| {
            entry.part.iter_mut().for_each(|part| (part.open, part.open_in) = (None, None));
        });
    }
}
