//! How much one segment takes.

use ledgerline_format::{Action, Record};

/// A segment takes no more ordinary requests once it names this many files or requests.
const FULL: usize = 8192;

/// What a segment holds so far. One giant commit may ride in it, and takes nobody's place.
#[derive(Default)]
pub(super) struct Load {
    weight: usize,
    has_giant: bool,
}

impl Load {
    pub fn has_room(&self, record: &Record) -> bool {
        if is_giant(record) { !self.has_giant } else { self.weight < FULL }
    }

    pub fn add(&mut self, record: &Record) {
        match record {
            _ if is_giant(record) => self.has_giant = true,
            Record::Accepted { action: Action::Change(change), .. } => {
                self.weight += 1 + change.listed();
            }
            _ => self.weight += 1,
        }
    }
}

pub(super) fn is_giant(record: &Record) -> bool {
    matches!(record, Record::Accepted { action: Action::Change(change), .. }
        if change.add.is_long() || change.revive.is_long())
}
