//! Undoing a drop (R22).
//!
//! An undrop brings the next definition, and a purge begins with a fence at the drop. The table's log
//! takes only one of the two: a fence names the revision that it obeys, and waits for a queued one.

use std::time::Duration;

use crate::feature::UNDROP;
use crate::{Catalog, Naming, State, Table, TableId, Time};

impl Table {
    /// Whether its last drop kept what an undrop needs. In the first format that took a feature.
    pub fn has_kept_its_files(&self) -> bool {
        self.has_undoable_drop || self.definition.as_ref().is_some_and(|it| it.has_feature(UNDROP))
    }
}

impl State {
    /// Whether the table is dropped, and the version before the drop can still be brought back.
    pub fn can_undrop(&self) -> bool {
        let table = &self.table;
        table.dropped && self.fence.oldest < table.mark.version && table.has_kept_its_files()
    }

    /// Whether the table is dropped, and will never take another commit.
    pub fn is_dropped_for_good(&self) -> bool {
        self.table.dropped && !self.can_undrop()
    }
}

impl Naming {
    /// Gives a name to the table that was dropped at this time.
    pub fn undrop(table: TableId, dropped_at: Time, to: &str) -> Self {
        Self { dropped_at: Some(dropped_at), ..Self::new(table, None, Some(to)) }
    }

    /// Dates a drop anew, with no retention left. The table's own log keeps the first date, so no
    /// undrop can follow.
    pub fn before_purge(table: TableId, dropped_at: Time) -> Self {
        let (retention, dropped_at) = (Some(Duration::ZERO), Some(dropped_at));
        Self { retention, dropped_at, ..Self::new(table, None, None) }
    }
}

impl Catalog {
    /// Whether the drop that a naming counts on, if any, still stands.
    pub(crate) fn has_the_drop_of(&self, Naming { table, dropped_at, .. }: &Naming) -> bool {
        // A checkpoint by release 0.1.0 has a table that was brought back among the dropped ones too.
        dropped_at.is_none_or(|time| {
            self.dropped.get(table) == Some(&time) && self.name_of(*table).is_none()
        })
    }
}
