//! Open parts: letting writes take their versions ahead of an undecided transaction (R21).
//!
//! Whatever follows a part waits for its verdict, and so for the slowest of all its tables. An *open*
//! part is saved like any other, but has no place yet. Lone writes go ahead of it until a time that its
//! coordinator chose, by when the other parts should be saved too. The segment that then *closes* it and
//! the verdict are written side by side, so those who follow it wait for little more than their own put.
//!
//! Only the log's own segments close a part, and an open one never leaves the queue. So the order of the
//! commits does not depend on when a reader applies a verdict.
//!
//! A table must ask for this with the property `open-parts`. At 1,000 transactions a second it takes a
//! third off the waits of appends. It is off by default because a crash can leave a committed part open,
//! and a reader that may not write is then refused until a relay is back. See journal/open-parts.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Action, Change, Entry, Operation, Ruling, State, Tail, Time, TxnId, Undecided, Verdict, Write,
};

/// The property by which a table asks for open parts.
const OPEN_PARTS: &str = "open-parts";

/// A part is open for no longer than this, by its log's time.
pub const LONGEST_OPENING: Duration = Duration::from_millis(500);

/// A part is opened if its table has had so many lone commits in [`LATELY`]. It costs a segment.
const BUSY: usize = 2;
const LATELY: Duration = Duration::from_secs(1);
/// They are looked for among so many of the last commits.
const SAMPLE: usize = 64;
/// A verdict is dated a microsecond later for each unit of room, so that goes by the commits of
/// about two segments.
const SPAN: Duration = Duration::from_millis(100);
const LEAST_ROOM: usize = 32;
const MOST_ROOM: usize = 1024;

/// Makes a part open. In a request it is an offer, whose `room` does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Only what is dated before this may go ahead of it.
    pub until: Time,
    /// How many more writes may go just before it.
    pub room: u32,
}

impl Entry {
    /// Present if it is an open part.
    pub fn opening(&self) -> Option<Opening> {
        self.part.as_ref()?.open
    }

    fn is_bookkeeping(&self) -> bool {
        !matches!(self.action, Action::Change(_) | Action::Nothing)
    }

    fn is_decided_by(&self, verdict: &Verdict) -> bool {
        let part = self.txn().zip(self.part.as_ref());
        part.is_some_and(|(txn, part)| verdict.decides(Undecided { txn, since: part.since }))
    }

    fn may_pass(&self) -> bool {
        self.part.is_none() && matches!(&self.action, Action::Change(it) if !it.redefines())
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
    pub fn open_parts(&self) -> impl Iterator<Item = (&Entry, Opening)> {
        let entries = self.queue.iter().rev().filter(|entry| !entry.is_bookkeeping());
        entries.map_while(|entry| Some((entry, entry.opening()?)))
    }

    /// The last open part that has a commit verdict, here or among these, and the time of that.
    ///
    /// Another table may show that transaction already, so a reader must not go by this state.
    pub fn unplaced(&self, verdicts: &[Verdict]) -> Option<(TxnId, Time)> {
        self.open_parts().find_map(|(entry, _)| {
            let verdict =
                entry.verdict.iter().chain(verdicts).find(|it| entry.is_decided_by(it))?;
            let Ruling::Commit { time, .. } = verdict.ruling else { return None };
            Some((verdict.txn, time))
        })
    }

    /// The opening that a write gets, which is accepted as this action.
    pub(crate) fn opening_for(
        &self,
        tail: &Tail,
        write: &Write,
        action: &Action,
    ) -> Option<Opening> {
        let (offer, definition) = (write.part.as_ref()?.open?, self.table.definition.as_ref()?);
        let Action::Change(change) = action else { return None };
        // Nothing that goes ahead of it is checked against what it saw.
        let may_follow_anything = write.basis.is_none() && (change.is_blind() || change.overrules);
        if !definition.turns_on(OPEN_PARTS) || !may_follow_anything || change.redefines() {
            return None;
        }
        let last = self.open_parts().next().map(|(_, last)| last.until);
        if let Some(until) = last.filter(|last| *last >= offer.until) {
            return Some(Opening { until, room: 0 });
        }
        let within = |span: Duration| {
            tail.commits().iter().rev().take_while(move |it| it.mark.time + span > self.time)
        };
        let lone = within(LATELY).take(SAMPLE).filter(|commit| commit.tables.is_empty());
        let is_wanted = last.is_some() || lone.count() >= BUSY;
        let is_ahead = self.time < offer.until && offer.until <= self.time + LONGEST_OPENING;
        (is_wanted && is_ahead).then(|| {
            let room = LEAST_ROOM + 2 * within(SPAN).take(MOST_ROOM / 2).count();
            Opening { until: offer.until, room: room as u32 }
        })
    }

    /// Puts an entry into the queue: ahead of the open parts that it may pass, and behind all else.
    pub(crate) fn enqueue(&mut self, entry: Entry) {
        if entry.opening().is_some() || entry.is_bookkeeping() || self.open_parts().next().is_none()
        {
            return self.queue.push_back(entry);
        }
        let lets_pass = |it: Opening| entry.may_pass() && entry.time < it.until && it.room > 0;
        let place = self.queue.iter().position(|it| it.opening().is_some_and(lets_pass));
        self.close_before(place.unwrap_or(self.queue.len()));
        let Some(place) = place else { return self.queue.push_back(entry) };
        if let Some(opening) = self.queue[place].part.as_mut().and_then(|it| it.open.as_mut()) {
            opening.room -= 1;
        }
        // Few are ahead, and a vector that is split and joined for each write grows ragged.
        let ahead = Vec::from_iter((0..place).map_while(|_| self.queue.pop_front()));
        self.queue.push_front(entry);
        ahead.into_iter().rev().for_each(|entry| self.queue.push_front(entry));
    }

    /// Closes the parts whose time has come.
    pub(crate) fn close_due(&mut self) {
        let now = self.time;
        self.close_through(|entry| entry.opening().is_some_and(|it| it.until <= now));
    }

    /// Closes a part whose verdict the log itself has noted, so that no clock can keep it open.
    pub(crate) fn close_noted(&mut self, verdict: &Verdict) {
        self.close_through(|entry| entry.opening().is_some() && entry.is_decided_by(verdict));
    }

    fn close_through(&mut self, is_last: impl Fn(&Entry) -> bool) {
        if self.open_parts().next().is_some()
            && let Some(last) = self.queue.iter().rposition(is_last)
        {
            self.close_before(last + 1);
        }
    }

    fn close_before(&mut self, end: usize) {
        for index in (0..end).rev() {
            if self.queue[index].opening().is_some() {
                self.queue[index].part.iter_mut().for_each(|part| part.open = None);
            } else if !self.queue[index].is_bookkeeping() {
                return;
            }
        }
    }
}
