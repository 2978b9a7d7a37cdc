//! The commit that takes a table from what it has to what its source has.

use std::collections::HashMap;

use bytes::Bytes;
use ledgerline::{
    Bounds, Definition, Error, Filter, Lake, LiveFile, Operation, Result, TableView, Target,
};
use ledgerline_format::{Attached, Change, DataFile, IdSet, RowId, Seal};

use crate::inspect::Inspected;

/// A table's contents. The default is a table that is yet to be created.
#[derive(Default)]
pub struct Before {
    pub view: Option<TableView>,
    files: Vec<LiveFile>,
    dead: IdSet,
    next_row: RowId,
}

impl Before {
    /// Fails unless the table is missing, or has only what adoptions gave it.
    pub async fn of(lake: &Lake, name: &str) -> Result<Self> {
        let view = match lake.table(name).await {
            Err(Error::NotFound(_)) => return Ok(Self::default()),
            table => table?.view(Target::Latest).await?,
        };
        if view.definition().adoption.is_none() {
            return Err(Error::AlreadyExists(format!("the name {name:?} is in use")));
        }
        let (log, every_file, every_id) =
            (lake.logs().log(view.table().id()), Filter::ALL, [0..=RowId::MAX]);
        // This head may be later than the view. If that matters, the commit conflicts.
        let (head, files, dead) = futures::try_join!(
            lake.logs().settled(&log),
            view.log_view().files(&every_file),
            view.log_view().dead_rows(&every_id),
        )?;
        let table = &head.state.table;
        if !table.is_as_adopted() || files.iter().any(|live| live.file.adopted().is_none()) {
            return Err(Error::AlreadyExists(format!(
                "{name:?} has been changed in this lake since it was adopted, and catching up could \
                 undo that: adopt the source under another name"
            )));
        }
        Ok(Self { view: Some(view), files, dead, next_row: table.next_row })
    }

    /// Only its definition. Fails unless it was adopted.
    pub async fn without_files(lake: &Lake, name: &str) -> Result<Self> {
        let view = lake.table(name).await?.view(Target::Latest).await?;
        if view.definition().adoption.is_none() {
            return Err(Error::InvalidInput(format!("{name:?} was not adopted")));
        }
        Ok(Self { view: Some(view), ..Self::default() })
    }

    pub fn definition(&self) -> Option<&Definition> {
        self.view.as_ref().map(|view| &**view.definition())
    }

    pub fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.files.iter().map(|live| &live.file)
    }

    /// The change after which the table has exactly the live rows of these files.
    pub fn change_to(&self, files: Vec<Inspected>) -> Change {
        let by_location = self.files.iter().map(|live| (&live.file.location, live));
        let mut unmatched: HashMap<_, _> = by_location.collect();
        let (mut change, mut next_row) = (Change::default(), self.next_row);
        let (mut add, mut kill, mut retire, mut taken) =
            (Vec::new(), IdSet::new(), IdSet::new(), Vec::new());
        for Inspected { file, deleted, reads_as_before, .. } in files {
            let ids_from = |first: RowId| IdSet::from_iter(deleted.iter().map(|at| first + at));
            let is_same = |old: &&LiveFile| by_its_end(&old.file) == by_its_end(&file);
            let old = unmatched
                .get(&file.location)
                .copied()
                .filter(|old| reads_as_before && is_same(old));
            // A file in which rows have come back to life is added anew.
            if let Some(old) = old
                && let (was, is) = (self.dead_in(old), ids_from(old.first_row))
                && was.is_subset(&is)
            {
                taken.extend((was != is).then_some(&old.file.bounds));
                kill.extend(is - was);
                unmatched.remove(&old.file.location);
            } else {
                kill.extend(ids_from(next_row));
                change.undone += deleted.len();
                next_row = next_row.saturating_add(file.rows);
                add.push(file);
            }
        }
        for old in self.files.iter().filter(|live| unmatched.contains_key(&live.file.location)) {
            change.remove.insert(old.id);
            retire.extend(self.dead_in(old));
            taken.push(&old.file.bounds);
        }
        let taken = taken.into_iter().cloned().reduce(|all: Bounds, one| all.union(&one));
        Change {
            operation: if taken.is_some() { Operation::Overwrite } else { Operation::Import },
            // So a racing write is refused if it may rest on any of the rows that go.
            replaces: taken.as_ref().map(|_| Filter::ALL),
            taken: Vec::from_iter(taken),
            add: add.into(),
            kill: attached(kill),
            retire: attached(retire),
            ..change
        }
    }

    /// The ids of the dead rows of one file.
    fn dead_in(&self, live: &LiveFile) -> IdSet {
        let mut ids = self.dead.iter();
        ids.advance_to(live.first_row);
        ids.take_while(|id| live.row_range().contains(id)).collect()
    }
}

/// All that is known of a file without reading it through.
fn by_its_end(file: &DataFile) -> (u64, Option<Seal>) {
    (file.bytes, file.seal.clone().map(|seal| Seal { parts: Bytes::new(), ..seal }))
}

fn attached(mut ids: IdSet) -> Option<Attached<IdSet>> {
    ids.optimize();
    (!ids.is_empty()).then_some(Attached::Inline(ids))
}
