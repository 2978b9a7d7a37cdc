//! Floating parts, whose places the lake log gives (R26).
//!
//! A *floating* part is saved like any other, but has no place among its table's writes until its verdict
//! names one: a position of the table's log, after which it takes effect. Parts with one place go in the
//! order of their verdicts. So no transaction waits for another.
//!
//! A write that lands behind such a part waits only to learn which of the two comes first. Its committer
//! tells the lake log how far the table has [`Landed`], and no later verdict names an earlier place. So
//! either the part has a verdict, or it will come [later](Ruling::Later), and a reader can find out which.
//!
//! This file has a table's side. [`lake`] has the lake log's.

mod lake;

use serde::{Deserialize, Serialize};

pub(crate) use self::lake::Reached;
pub use self::lake::{Berth, Landed};
use crate::feature::FLOATING_PARTS;
use crate::queue::{Slot, Topic};
use crate::{Action, Entry, Position, Record, Ruling, Segment, State, TableId, Undecided, Verdict};

/// What a table's committer asks of the lake log, so that its queue can move.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Passage {
    /// The table.
    pub table: TableId,
    /// How far it has landed, if writes wait to go ahead of floating parts.
    pub landed: Option<Landed>,
    /// The answer must come from this position of the lake log, or a later one.
    pub at_least: Position,
    /// The parts to tell of.
    pub parts: Vec<Undecided>,
}

impl Entry {
    /// Whether it is a part that gets its place from its verdict.
    pub fn floats(&self) -> bool {
        self.floats_in().is_some()
    }

    pub(crate) fn floats_in(&self) -> Option<TableId> {
        self.part.as_ref()?.floats_in
    }

    /// Whether it keeps its order with every other entry, floating parts too.
    pub(crate) fn is_barrier(&self) -> bool {
        match &self.action {
            _ if self.part.is_some() => !self.floats(),
            Action::Change(change) => change.redefines(),
            // Whoever records these wants all the parts ahead decided.
            Action::Nothing | Action::Fence(_) => true,
            _ => false,
        }
    }

    /// For an undecided part: a position of the lake log up to which it has no verdict.
    pub fn undecided_to(&self) -> Position {
        self.part.as_ref().map_or(0, |part| part.since.max(self.looked_to))
    }

    /// Whether it is undecided, and this verdict tells it anything new.
    pub fn learns_from(&self, verdict: &Verdict) -> bool {
        self.undecided().is_some_and(|part| verdict.decides(part))
            && match verdict.ruling {
                Ruling::Later(place) => {
                    self.floats() && (place > self.place || verdict.position > self.undecided_to())
                }
                // An older relay may have passed it on, and dropped the places.
                Ruling::Commit { .. } => !self.floats() || self.place_by(verdict).is_some(),
                Ruling::Abort | Ruling::Refuse(_) => true,
            }
    }
}

impl Segment {
    /// Whether it has anything on floating parts that a table's older readers would misread.
    pub(crate) fn floats_parts(&self) -> bool {
        self.records.iter().any(|record| match record {
            Record::Accepted { part: Some(part), .. } => part.floats_in.is_some(),
            Record::Note(verdict) => !verdict.is_final(),
            _ => false,
        })
    }
}

impl State {
    /// Whether a part has ever floated in this table, or in the lake log's case in any.
    pub fn has_floated_parts(&self) -> bool {
        self.required.has(FLOATING_PARTS) || self.queue.floating() > 0
    }

    /// Applies a verdict that the floating part in this slot [learns from](Entry::learns_from).
    ///
    /// A state from before the place may lack a write that goes ahead. It is older than the verdict too,
    /// so its reader does without the transaction. Only the log's own note is taken in any state.
    pub(crate) fn moor(&mut self, slot: Slot, verdict: &Verdict, is_logged: bool) {
        let place = match (&verdict.ruling, self.queue[slot].place_by(verdict)) {
            (Ruling::Later(place), _) => *place,
            (_, Some(place)) => place,
            (_, None) => return self.abandon(slot, verdict),
        };
        let is_placed = verdict.is_final() && (is_logged || place <= self.position);
        self.queue.update(slot, |entry| {
            entry.place = entry.place.max(place);
            match verdict.ruling {
                Ruling::Later(_) => entry.looked_to = entry.looked_to.max(verdict.position),
                _ => entry.verdict = is_placed.then(|| verdict.clone()),
            }
        });
    }

    /// A floating part that will not commit leaves the queue at once.
    fn abandon(&mut self, slot: Slot, verdict: &Verdict) {
        if let Some(entry) = self.queue.take(slot) {
            self.finish(Entry { verdict: Some(verdict.clone()), ..entry }, &mut Vec::new());
        }
    }

    /// The entry that takes effect next, if the queue begins with a floating part and that is known.
    pub(crate) fn next_afloat(&self) -> Option<Slot> {
        let queue = &self.queue;
        let end = queue.about(Topic::Barrier).next().map_or(Slot::LAST, |(slot, _)| slot);
        let write = queue.about_before(Topic::BehindFloating, end).next();
        let part = queue.moored().find(|(slot, _)| *slot < end);
        match (write, part) {
            (Some((slot, write)), part) if part.is_none_or(|(_, it)| write.place <= it.place) => {
                queue.lowest_place().is_none_or(|it| write.place <= it).then_some(slot)
            }
            (_, part) => {
                let (slot, part) = part?;
                let mut unknown = queue.undecided_before(part.verdict.as_ref()?.position);
                unknown.all(|(at, it)| at > end || it.place > part.place).then_some(slot)
            }
        }
    }

    /// How far this state of a table has landed. Only a confirmed one may be told to the lake log.
    pub(crate) fn landed(&self) -> Landed {
        let queue = &self.queue;
        Landed {
            position: self.position,
            time: queue.latest_through(Slot::LAST, self.time.max(self.table.mark.time)),
            untimed: (queue.len() - queue.floating()).try_into().unwrap_or(u32::MAX),
            has_barrier: queue.about(Topic::Barrier).next().is_some(),
        }
    }

    /// Whether a write waits only to go ahead of floating parts.
    pub fn awaits_passage(&self) -> bool {
        let queue = &self.queue;
        let end = queue.about(Topic::Barrier).next().map_or(Slot::LAST, |(slot, _)| slot);
        let last = queue.about_before(Topic::BehindFloating, end).next_back();
        last.zip(queue.lowest_place()).is_some_and(|((_, write), place)| write.place > place)
    }

    /// The position of the latest verdict whose floating part waits to learn what others come first.
    pub fn awaits_verdicts_to(&self) -> Option<Position> {
        let position = self.queue.moored().next_back()?.1.verdict.as_ref()?.position;
        self.queue.undecided_before(position).next().map(|_| position)
    }

    /// Whether anything in the queue waits for another entry.
    pub fn holds_up_any(&self) -> bool {
        self.queue.len() > self.queue.floating() || self.queue.moored().next().is_some()
    }

    /// The request for all that the lake log says of its parts. One that `passes` takes a record there.
    pub fn passage(&self, table: TableId, passes: bool) -> Passage {
        Passage {
            table,
            landed: passes.then(|| self.landed()),
            at_least: self.awaits_verdicts_to().unwrap_or(0),
            parts: self.undecided().collect(),
        }
    }
}
