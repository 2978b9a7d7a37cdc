//! How much one segment takes.

use ledgerline_format::{Action, Record};

/// A segment takes no more ordinary requests once it names this many files or requests.
const FULL: usize = 8192;

/// What a segment holds so far. It may have one giant commit, which leaves the room for others as it was.
#[derive(Default)]
pub(crate) struct Load {
    weight: usize,
    has_giant: bool,
}

impl Load {
    /// Counts a record in, unless there is no room for it.
    pub fn take(&mut self, record: &Record) -> bool {
        if is_giant(record) {
            return !std::mem::replace(&mut self.has_giant, true);
        }
        let has_room = self.weight < FULL;
        self.weight += match record {
            Record::Accepted { action: Action::Change(change), .. } => 1 + change.listed(),
            _ => 1,
        };
        has_room
    }
}

/// Whether it is a commit of thousands of files.
pub(crate) fn is_giant(record: &Record) -> bool {
    matches!(record, Record::Accepted { action: Action::Change(change), .. }
        if change.add.is_long() || change.revive.is_long())
}
