//! Parts that earlier releases opened until a time. They are replayed, and no longer written.
//!
//! Such a part's verdict was written beside the segment that closed it, and so names no place.

use serde::{Deserialize, Serialize};

use crate::queue::Slot;
use crate::{Entry, Ruling, State, Time, TxnId, Verdict};

/// How long such a part is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Only what is dated before this may go ahead of it.
    pub until: Time,
    /// How many more writes may go just before it.
    pub room: u32,
}

impl Entry {
    pub(super) fn opening(&self) -> Option<Opening> {
        self.part.as_ref()?.open
    }

    pub(super) fn has_room_at(&self, time: Time) -> bool {
        self.opening().is_some_and(|it| time < it.until && it.room > 0)
    }
}

impl State {
    /// The last open part that has a commit verdict, here or among these, which names no place for it.
    ///
    /// Another table may show that transaction already, so a reader must not go by this state.
    pub fn unplaced(&self, verdicts: &[Verdict]) -> Option<TxnId> {
        self.open_parts().find_map(|entry| {
            let verdict =
                entry.verdict.iter().chain(verdicts).find(|it| entry.is_decided_by(it))?;
            let is_commit = matches!(verdict.ruling, Ruling::Commit { .. });
            (is_commit && entry.place_by(verdict).is_none()).then_some(verdict.txn)
        })
    }

    pub(super) fn take_room(&mut self, slot: Slot) {
        if self.queue[slot].opening().is_some() {
            self.queue.update(slot, |entry| {
                let opening = entry.part.iter_mut().flat_map(|part| &mut part.open);
                opening.for_each(|it| it.room -= 1);
            });
        }
    }
}
