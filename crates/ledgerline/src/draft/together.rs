//! Reading several tables of a transaction as one snapshot.

use std::collections::BTreeSet;

use itertools::Itertools;
use ledgerline_log::{Cut, View};

use super::Draft;
use crate::{Error, Reason, Result};

impl Draft {
    /// The version that it has read, or is bound to.
    fn fixed(&self) -> Option<&View> {
        self.base.as_ref().or(self.start.as_ref())
    }
}

/// Binds drafts that have read nothing to the views of one snapshot.
pub fn start_at(drafts: &mut [&mut Draft], views: Vec<View>) {
    for view in views {
        if let Some(draft) = drafts.iter_mut().find(|draft| draft.table.id == view.table) {
            draft.start = Some(view);
        }
    }
}

/// Notes that their versions are one snapshot.
pub fn unite(drafts: &mut [&mut Draft]) {
    let tables = BTreeSet::from_iter(drafts.iter().map(|draft| draft.table.id));
    drafts.iter_mut().for_each(|draft| draft.together.extend(&tables));
}

/// Fixes the versions of those that have read nothing, so that all are one snapshot. If the others
/// were read apart and are none, gives the conflict that a write from them has.
pub async fn read_together(cut: &Cut, drafts: &mut [&mut Draft]) -> Result<Option<Error>> {
    if drafts.iter().tuple_combinations().all(|(a, b)| a.together.contains(&b.table.id)) {
        return Ok(None);
    }
    let read = drafts.iter().filter_map(|draft| Some((draft.table.id, draft.fixed()?.mark)));
    let wanted = drafts.iter().filter(|draft| draft.fixed().is_none()).map(|draft| draft.table.id);
    let (read, wanted) = (Vec::from_iter(read), Vec::from_iter(wanted));
    let found = cut.views_together(&read, &wanted).await?;

    let fixed = drafts.iter().filter(|draft| draft.fixed().is_some());
    let conflict = fixed.zip(found.missed).find_map(|(draft, missed)| {
        let missed = missed?;
        let mut apart = read.iter().filter(|(table, _)| !draft.together.contains(table));
        let (table, version) = (draft.table.name().to_owned(), missed.version);
        let conflict = Error::Conflict { table, version, reason: Reason::ReadChanged };
        apart.any(|(_, mark)| mark.time > missed.time).then_some(conflict)
    });
    start_at(drafts, found.views);
    if conflict.is_none() {
        unite(drafts);
    }
    Ok(conflict)
}
