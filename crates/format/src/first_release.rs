//! Keeping release 0.1.0 from harming a table that it does not understand.
//!
//! It takes a word that it cannot decode for damage, and shuts or purges a damaged table without
//! looking at its features. So such a word may lie only in a frame of version 2, which it refuses.

use crate::feature::{COMPATIBLE_WITH, OFFSETS};
use crate::{Action, Definition, LeftOut, Operation, Record, Root, Segment, State};

impl Action {
    fn has_later_words(&self) -> bool {
        match self {
            Self::Subscriber(_) => true,
            Self::Change(change) => change.operation == Operation::Undrop,
            _ => false,
        }
    }

    /// What a queue, and so a root, holds of it. A subscriber's record has had its effect by then.
    pub(crate) fn queued(&self) -> Self {
        if let Self::Subscriber(_) = self { Self::Redate(Vec::new()) } else { self.clone() }
    }
}

impl Segment {
    /// Whether 0.1.0 cannot decode it.
    pub(crate) fn has_later_words(&self) -> bool {
        let has =
            |it: &Record| matches!(it, Record::Accepted { action, .. } if action.has_later_words());
        self.records.iter().any(has)
    }
}

impl State {
    /// Whether 0.1.0 could not decode a root that held it.
    pub fn has_later_words(&self) -> bool {
        self.queue.iter().any(|entry| entry.action.has_later_words())
    }
}

impl Root {
    /// Whether 0.1.0 would take the object that it was read from for a damaged one.
    pub fn misleads(&self) -> bool {
        let mut last = self.manifest.last.iter();
        self.state.has_later_words()
            || last.any(|it| it.operation == Operation::Undrop && !it.undoes_drop)
    }
}

impl Definition {
    /// Whether 0.1.0 may write to the table, though its upserts would null a field that has been
    /// added, or its committers would miss that a name has passed to another field.
    pub fn has_outgrown_its_writers(&self) -> bool {
        let has_gained_a_field = || {
            let fields = self.added_at.iter().map(|(id, _)| *id).collect();
            !LeftOut { fields, from: self.next_column }.among(self).is_empty()
        };
        self.reader_features.is_empty()
            && self.writer_features.is_empty()
            && !self.key.is_empty()
            && (self.reads_from_revision > 0 || has_gained_a_field())
    }

    /// Then has 0.1.0 refuse to write. The feature is the one for writers that all later releases know.
    pub fn shut_out_outgrown_writers(&mut self) {
        if self.has_outgrown_its_writers() {
            self.writer_features.push(OFFSETS.to_owned());
            self.properties.remove(COMPATIBLE_WITH);
        }
    }
}
