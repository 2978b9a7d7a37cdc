//! Reading first the row groups whose bounds promise the first rows of an order.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::compute::SortOptions;
use ledgerline_format::{Bounds, ColumnId, FileId};
use parking_lot::Mutex;

use super::{Group, Reader};

/// What several readers have taken so far, so that no row is given twice.
#[derive(Debug)]
pub struct Search {
    pub(super) column: ColumnId,
    order: SortOptions,
    taken: Mutex<BTreeSet<(FileId, usize)>>,
    unfinished: Mutex<BTreeSet<FileId>>,
}

impl Search {
    /// For the first rows in an order of one column.
    pub fn new(column: ColumnId, order: SortOptions) -> Self {
        Self { column, order, taken: Mutex::default(), unfinished: Mutex::default() }
    }

    /// Puts first the rows that may come first. No answer may rest on it.
    pub fn by_promise(&self, one: &Bounds, other: &Bounds) -> Ordering {
        let SortOptions { descending, nulls_first } = self.order;
        let [one, other] = [one, other].map(|bounds| match bounds.get(self.column) {
            Some(it) if it.nulls && nulls_first => (0, None),
            Some(it) if !it.values => (3, None),
            known => {
                let end = known.and_then(|it| if descending { &it.max } else { &it.min }.as_ref());
                (1 + u8::from(end.is_some()), end)
            }
        });
        let ends = one.1.partial_cmp(&other.1).unwrap_or(Ordering::Equal);
        one.0.cmp(&other.0).then(if descending { ends.reverse() } else { ends })
    }

    /// The files in which a reader has left row groups for later, since this was last asked.
    pub fn take_unfinished(&self) -> BTreeSet<FileId> {
        std::mem::take(&mut self.unfinished.lock())
    }

    /// Takes the best of one file's row groups. `bounds` are those of all that the file has.
    pub(super) fn take(&self, groups: &mut Vec<Group>, bounds: &[Bounds], most: usize) {
        let name = |group: &Group| (group.open.file.id, group.index);
        let mut taken = self.taken.lock();
        groups.retain(|group| !taken.contains(&name(group)));
        groups.sort_by(|one, other| self.by_promise(&bounds[one.index], &bounds[other.index]));
        self.unfinished.lock().extend(groups.get(most).map(|group| group.open.file.id));
        groups.truncate(most);
        taken.extend(groups.iter().map(name));
    }
}

impl Reader {
    /// Of each file, reads only so many row groups: the best that the search has not had yet.
    pub fn searching(self, search: Arc<Search>, groups: usize) -> Self {
        Self { search: Some((search, groups)), ..self }
    }
}
