//! Replacing a table: one commit that gives it other columns, another key and other rows (R24).
//!
//! Nothing that was worked out before it means anything after it. So it follows exactly the version
//! that it names, and no write that rests on an earlier one follows it.

use std::collections::BTreeSet;

use crate::conflict::Reason;
use crate::feature::REPLACE;
use crate::place::Reached;
use crate::subscriber::WRITER;
use crate::{Basis, Change, Operation, Refusal, Stream, Table, Version};

/// What a replace is said to lack while its table holds places. Every release can read that refusal.
pub const NO_PLACES: &str = "no-places";

/// Those who have saved how far they have got, which a replace would make untrue.
#[derive(Debug, Default)]
pub struct Places {
    /// The writers with a saved batch or an offset.
    pub writers: BTreeSet<String>,
    /// The named subscribers of the table.
    pub subscribers: BTreeSet<String>,
    /// The subscribers of other tables that save their places in it.
    pub feeders: BTreeSet<String>,
}

impl Places {
    /// Whether there is nobody.
    pub fn is_empty(&self) -> bool {
        self.writers.is_empty() && self.subscribers.is_empty() && self.feeders.is_empty()
    }
}

impl Change {
    /// Whether it is a replace, or a restore of a version from the other side of one.
    pub fn replaces_table(&self) -> bool {
        self.definition.as_ref().is_some_and(|it| it.revision > 0 && it.replaced_at == it.revision)
    }

    /// Whether it says anew which rows are dead, and so leaves no change by key unresolved.
    pub fn starts_over(&self) -> bool {
        matches!(self.operation, Operation::Restore(_)) || self.replaces_table()
    }
}

impl Table {
    /// All that keeps it from being replaced.
    pub fn held_places(&self) -> Places {
        let saved = self.streams.iter().filter(|(_, it)| it.saved.is_some()).map(|(name, _)| name);
        let moved = self.offsets.keys().filter(|name| *name != WRITER);
        let feeders =
            self.places().into_iter().filter(|it| self.reached(it) != Some(Reached::ENDED));
        Places {
            writers: saved.chain(moved).cloned().collect(),
            subscribers: self.subscribers.keys().cloned().collect(),
            feeders: feeders.map(|key| key.name).collect(),
        }
    }

    pub(crate) fn check_replacing(
        &self,
        change: Option<&Change>,
        basis: Option<&Basis>,
    ) -> Result<(), Refusal> {
        if basis.is_some_and(|basis| basis.version < self.replaced_at) {
            return Err(Refusal::Conflict(self.replaced_at, Reason::Definition));
        }
        let Some(change) = change else { return Ok(()) };
        let is_listed = change.definition.as_ref().is_some_and(|it| it.has_feature(REPLACE));
        if !is_listed && (change.replaces_table() || change.resets.is_some()) {
            return Err(Refusal::Malformed);
        }
        match basis {
            _ if !change.replaces_table() => Ok(()),
            None => Err(Refusal::Malformed),
            Some(_) if !self.held_places().is_empty() => {
                Err(Refusal::Unsupported(NO_PLACES.to_owned()))
            }
            Some(basis) if basis.version == self.mark.version => Ok(()),
            Some(_) => Err(Refusal::Conflict(self.mark.version, Reason::Replaced)),
        }
    }

    /// Forgets a writer's last batch. An instance that has claimed the name is shut out.
    pub(crate) fn reset_writer(&mut self, name: &str, reset_at: Version) {
        if let Some(stream) = self.streams.get_mut(name) {
            let epoch = stream.epoch.saturating_add(u64::from(stream.epoch > 0));
            *stream = Stream { epoch, reset_at, ..Stream::default() };
        }
    }
}
