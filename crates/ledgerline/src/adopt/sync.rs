//! The commit that takes a table from what it has to what its source has.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline_data::evolve::can_read;
use ledgerline_format::{Attached, Change, DataFile, Filter, IdSet, Location, RowId};

use super::inventory::{Entry, Inventory};
use crate::{Definition, LiveFile, Operation, Result, TableView};

/// A table's contents. The default is a table that is yet to be created.
#[derive(Default)]
pub struct Before {
    definition: Arc<Definition>,
    files: Vec<LiveFile>,
    dead: IdSet,
    /// The hashes of all the files that it has ever had.
    imported: IdSet,
    next_row: RowId,
    /// Whether anything but an adoption has changed its rows, its files or its columns.
    pub is_changed: bool,
}

impl Before {
    pub async fn of(view: &TableView) -> Result<Self> {
        let (log, every_file, every_id) = (view.log_view(), Filter::ALL, [0..=u64::MAX]);
        // This head may be later than the view. If that matters, the commit conflicts.
        let (head, files, dead, imported) = futures::try_join!(
            view.table().head(),
            log.files(&every_file),
            log.dead_rows(&every_id),
            log.imported(&every_id)
        )?;
        let (table, definition) = (&head.state.table, view.definition().clone());
        let is_changed = table.last_rewrite > table.last_import
            || files.iter().any(|live| !matches!(live.file.location, Location::Imported(_)))
            || !definition.former_names.is_empty()
            || !definition.added_at.is_empty();
        Ok(Self { definition, files, dead, imported, next_row: table.next_row, is_changed })
    }

    /// The ids of the dead rows of one file.
    fn dead_in(&self, live: &LiveFile) -> IdSet {
        let mut ids = self.dead.iter();
        ids.advance_to(live.first_row);
        ids.take_while(|id| live.row_range().contains(id)).collect()
    }
}

#[derive(Default)]
pub struct Difference {
    pub add: Vec<DataFile>,
    pub remove: IdSet,
    kill: IdSet,
    retire: IdSet,
}

impl Difference {
    /// Also notes in `next` the files that the table has had before.
    pub fn new(before: &Before, inventory: &Inventory, next: &mut Definition) -> Self {
        let keeps_bounds = can_read(&next.fields, &before.definition.fields);
        let is_same = |old: &DataFile, new: &DataFile| {
            let same_constant = |id: &_| old.bounds.get(*id) == new.bounds.get(*id);
            // A folder has no log, so a file there may have been written over.
            let has_log = inventory.known_columns.is_empty();
            (old.bytes, old.rows) == (new.bytes, new.rows)
                && keeps_bounds
                && inventory.constants.iter().all(same_constant)
                && (has_log
                    || old
                        .bounds
                        .0
                        .iter()
                        .all(|it| new.bounds.get(it.column).is_none_or(|new| new == it)))
        };
        let by_location = before.files.iter().map(|live| (&live.file.location, live));
        let mut unmatched: HashMap<_, _> = by_location.collect();
        let (mut this, mut next_row) = (Self::default(), before.next_row);
        for Entry { file, deleted, .. } in &inventory.files {
            let ids_from = |first: RowId| IdSet::from_iter(deleted.iter().map(|at| first + at));
            let old = unmatched.get(&file.location).filter(|old| is_same(&old.file, file));
            // A file in which rows have come back to life is added anew.
            if let Some((was, is)) = old.map(|old| (before.dead_in(old), ids_from(old.first_row)))
                && was.is_subset(&is)
            {
                this.kill |= is - was;
                unmatched.remove(&file.location);
            } else {
                this.kill |= ids_from(next_row);
                this.add.push(file.clone());
                next_row = next_row.saturating_add(file.rows);
            }
        }
        for old in unmatched.into_values() {
            this.remove.insert(old.id);
            this.retire |= before.dead_in(old);
        }
        if let Some(adoption) = next.adoption.as_mut().map(Arc::make_mut) {
            let hashes = this.add.iter().filter_map(|file| file.location.import_hash());
            adoption.readded.extend(hashes.filter(|hash| before.imported.contains(*hash)));
            adoption.readded.sort_unstable();
            adoption.readded.dedup();
        }
        this
    }

    pub fn is_empty(&self) -> bool {
        self.add.is_empty() && self.remove.is_empty() && self.kill.is_empty()
    }

    pub fn change(self, revision: u32) -> Change {
        let attached = |mut ids: IdSet| {
            ids.optimize();
            (!ids.is_empty()).then_some(Attached::Inline(ids))
        };
        Change {
            operation: Operation::Import,
            add: self.add.into_iter().map(|file| DataFile { revision, ..file }).collect(),
            remove: self.remove,
            kill: attached(self.kill),
            retire: attached(self.retire),
            ..Change::default()
        }
    }
}
