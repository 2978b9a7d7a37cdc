//! How much one segment takes.

use ledgerline_format::{Action, Record};

/// A segment takes no more ordinary requests once it names this many files or requests.
const FULL: usize = 8192;
/// Nor any with files to carry, once it carries this much.
pub(crate) const MOST_CARRIED_BYTES: u64 = 8 << 20;

/// What a segment holds so far. Beside its ordinary records it may have one giant commit.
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
        if self.weight >= FULL {
            return false;
        }
        self.weight += match record {
            Record::Accepted { action: Action::Change(change), .. } => 1 + change.listed(),
            _ => 1,
        };
        true
    }
}

/// Whether it is a commit of thousands of files.
pub(crate) fn is_giant(record: &Record) -> bool {
    matches!(record, Record::Accepted { action: Action::Change(change), .. }
        if change.add.is_long() || change.revive.is_long())
}
