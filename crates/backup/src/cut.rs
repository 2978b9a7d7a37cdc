//! Which segments make a consistent cut. No I/O.
//!
//! The lake log's head is read first, and then each table's. Every log is taken up to its first
//! segment that the cut does not admit.
//!
//! - **No part is missing.** A commit verdict follows its parts, and is dated after their segments (R8).
//!   So they are in the heads, and no segment up to them is too late.
//! - **No verdict is missing.** A table ends before any record that names a later lake position.
//! - **No earlier commit is missing**, while committers' clocks agree. The cut's time had passed before
//!   any head was read, so what was acknowledged before that time is in the heads.

use ledgerline_format::{Position, Record, Ruling, Segment, State, Time, Verdict};

#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub time: Time,
    /// The last position of the lake log that it has.
    pub lake: Position,
}

impl Cut {
    /// Admits every segment.
    pub const ALL: Self = Self { time: Time::MAX, lake: Position::MAX };

    /// For the lake log: a cut that is no earlier than a time, and has all that was seen before.
    pub fn after<'a>(seen: impl Iterator<Item = &'a State>, time: Time) -> Self {
        let time = seen.map(|state| state.time.max(state.newest_time())).fold(time, Time::max);
        Self { time, ..Self::ALL }
    }

    /// Whether a log that was copied without regard to it goes no further than it.
    pub fn has(self, state: &State) -> bool {
        let positions = state.undecided().map(|part| part.since).chain([state.table.mark.lake]);
        state.time <= self.time && positions.max() <= Some(self.lake)
    }

    pub fn admits(self, segment: &Segment) -> bool {
        let admits = |record: &Record| match record {
            Record::Accepted { part: Some(part), .. } => part.since <= self.lake,
            Record::Note(verdict) => verdict.position <= self.lake,
            Record::Proposal(proposal) => proposal.time <= self.time,
            Record::Verdict(Verdict { ruling: Ruling::Commit { time, .. }, .. }, _) => {
                *time <= self.time
            }
            _ => true,
        };
        segment.time <= self.time && segment.records.iter().all(admits)
    }
}
