//! Knowing whether a table may have files outside the lake, without reading its whole log.

use ledgerline_format::backup::Round;
use ledgerline_format::feature::ADOPTED_FILES;
use ledgerline_format::{Action, Checkpoint, LogId, Result, TableId};
use ledgerline_log::Log;

use super::{LogCopy, is_overtaken};
use crate::outside::imports;

/// The same checkpoint, if it tells of an import.
pub async fn if_it_imports(log: &Log, at: Option<Checkpoint>) -> Result<Option<Checkpoint>> {
    let has_none = log.base(at).await?.manifest.imported.is_empty();
    Ok(at.filter(|_| !has_none))
}

impl LogCopy {
    /// Whether the table has ever had a file outside the lake.
    pub fn has_imports(&self) -> bool {
        let is_import = |it: &Action| matches!(it, Action::Change(it) if imports(it));
        self.has_imports
            || self.state().queue.iter().any(|entry| is_import(&entry.action))
            || self.state().definitions().any(|it| it.has_feature(ADOPTED_FILES))
    }

    /// A restore makes a table forget its imports, though a pin may still hold them.
    pub async fn note_pinned_imports(&mut self) -> Result<()> {
        let pins = Vec::from_iter(self.state().table.pins.values().cloned());
        for pin in &pins {
            if self.has_imports || self.seen_pins.contains(&pin.snapshot) {
                continue;
            }
            drop(self.transfer.pace.turn(1, 0).await);
            match self.transfer.source.pinned(&self.source(), pin).await {
                Ok(view) => self.has_imports = !view.base.manifest.imported.is_empty(),
                // The pin has gone since the cut, or the original cannot read it either.
                Err(error) if is_overtaken(&error) => {}
                Err(error) => return Err(error),
            }
        }
        self.seen_pins = pins.iter().map(|it| it.snapshot).collect();
        Ok(())
    }

    /// Whether it takes a look at the table's versions to rule out that they have such a file.
    pub fn may_need_outside(&self) -> bool {
        let is_import = |it: &Action| matches!(it, Action::Change(it) if imports(it));
        self.has_imports() && !self.is_all_inside
            || self.state().queue.iter().any(|entry| is_import(&entry.action))
    }

    /// The table, if the next copier could learn of its imports only from the round.
    pub fn with_hidden_imports(&self) -> Option<TableId> {
        let newest = self.state().checkpoints.newest();
        let is_hidden = self.has_imports && newest.is_some() && newest != self.imports_at;
        is_hidden.then(|| self.table())
    }

    /// Learns of the imports that the backup had after this round, and that a restore has undone.
    pub fn recall_imports(&mut self, last: &Round) {
        let LogId::Table(table) = self.id else { return };
        self.has_imports |= last.imports.as_ref().is_some_and(|it| it.contains(&table));
    }
}
