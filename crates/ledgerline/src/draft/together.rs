//! Reading several tables of a transaction as one snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_format::{Commit, RowId};
use ledgerline_log::{Cut, View};

use super::{Draft, SharedCut};
use crate::view::Overlay;
use crate::{Error, Operation, Reason, Result, TableId, TableView, Time, Version};

/// Of tables that a transaction has read apart, at versions that are no snapshot.
#[derive(Clone, Debug)]
pub struct Apart {
    /// For a write whose effect that would falsify.
    pub conflict: Error,
    /// The times of the nearest snapshots: the last that holds nothing more than was read, and the
    /// first that holds all of it.
    pub around: [Time; 2],
    /// Whether the transaction's own earlier reads are to blame. If not, a query needs a snapshot too.
    pub is_by_choice: bool,
}

/// Rows that a write passed over, by going by a snapshot from before them.
#[derive(Clone, Debug)]
pub(super) struct Spared {
    /// They have this id and the higher ones.
    first: RowId,
    /// How many of them the draft had taken away by then.
    taken: u64,
    conflict: Error,
}

impl Draft {
    /// The version that it has read, or is bound to.
    fn fixed(&self) -> Option<&View> {
        self.base.as_ref().or(self.start.as_ref())
    }

    pub fn is_fixed(&self) -> bool {
        self.fixed().is_some()
    }

    /// The time of the version that it has read.
    pub fn time_read(&self) -> Option<Time> {
        self.base.as_ref().map(|base| base.mark.time)
    }

    pub fn table_id(&self) -> TableId {
        self.table.id
    }

    /// Its writes, laid over another version than the one that it has read. None if that has other columns.
    pub async fn view_over(&self, other: View) -> Result<Option<TableView>> {
        let own = self.peek().await?;
        if self.ground().await?.definition.revision != other.definition.revision {
            return Ok(None);
        }
        let mut view = TableView::new(self.table.clone(), self.with_own_columns(other));
        (view.overlay, view.reads) = (own.overlay, own.reads);
        // There the rows of a file that it has removed may lie in others.
        Arc::make_mut(&mut view.overlay).killed |= &self.effect.removed_live;
        Ok(Some(view))
    }

    /// From now on it is refused if it takes away a row that came after `version`.
    pub async fn spare_rows_after(&mut self, version: Version, conflict: &Error) -> Result<()> {
        let read = self.fixed().map(|view| view.mark.version);
        let Some(read) = read.filter(|read| *read > version) else { return Ok(()) };
        let (log, head) = (self.table.lake.logs().log(self.table.id), self.table.head().await?);
        let (mut batches, mut first) =
            (log.commits(&head, version + 1..=read).boxed(), Overlay::FIRST_ID);
        while let Some(commits) = batches.try_next().await? {
            // A restore brings rows back under their old ids.
            let first_of = |commit: &Commit| match commit.change.operation {
                Operation::Restore(_) => 0,
                _ => commit.first_row,
            };
            first = commits.iter().map(first_of).fold(first, RowId::min);
        }
        let (taken, conflict) = (self.taken_from(first), conflict.clone());
        self.conditions.spared.push(Spared { first, taken, conflict });
        Ok(())
    }

    pub(super) fn check_spared(&self) -> Result<()> {
        let broken = self.conditions.spared.iter().find(|it| self.taken_from(it.first) > it.taken);
        broken.map_or(Ok(()), |it| Err(it.conflict.clone()))
    }

    fn taken_from(&self, first: RowId) -> u64 {
        self.effect.rows_taken().range_cardinality(first..Overlay::FIRST_ID)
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
/// were read apart and are none, it says so. `are_all` if no other draft has a version.
pub async fn read_together(
    cut: &Cut,
    drafts: &mut [&mut Draft],
    are_all: bool,
) -> Result<Option<Apart>> {
    if drafts.iter().tuple_combinations().all(|(a, b)| a.together.contains(&b.table.id)) {
        return Ok(None);
    }
    let read = drafts.iter().filter_map(|draft| Some((draft.table.id, draft.fixed()?.mark)));
    let wanted = drafts.iter().filter(|draft| draft.fixed().is_none()).map(|draft| draft.table.id);
    let (read, wanted) = (Vec::from_iter(read), Vec::from_iter(wanted));
    let found = match are_all {
        true => cut.views_after(&read, &wanted).await?,
        false => cut.views_together(&read, &wanted).await?,
    };

    let all = read.into_iter().chain(found.views.iter().map(|view| (view.table, view.mark)));
    let all = Vec::from_iter(all);
    let conflict = all.iter().zip(&found.missed).find_map(|((table, _), missed)| {
        let (draft, missed) = (drafts.iter().find(|draft| draft.table.id == *table)?, (*missed)?);
        let mut apart = all.iter().filter(|(table, _)| !draft.together.contains(table));
        let (table, version) = (draft.table.name().to_owned(), missed.version);
        let conflict = Error::conflict(table, version, Reason::ReadChanged);
        apart.any(|(_, mark)| mark.time > missed.time).then_some(conflict)
    });
    let is_by_choice = !all.iter().any(|(table, _)| cut.is_unfitted(*table));
    start_at(drafts, found.views);
    if conflict.is_none() {
        unite(drafts);
    }
    let first_missed = found.missed.iter().flatten().map(|mark| mark.time).min();
    let last_read = drafts.iter().filter_map(|draft| Some(draft.fixed()?.mark.time)).max();
    let around = first_missed.zip(last_read).map(|(a, b)| [Time(a.0.saturating_sub(1)), b]);
    Ok(conflict.zip(around).map(|(conflict, around)| Apart { conflict, around, is_by_choice }))
}

/// Fails if one table lacks a commit from before one that was read in another, and either was shown.
/// So it does if one lacks a commit from before the newest of the `views` that were read.
pub async fn check_one_snapshot(
    cut: &SharedCut,
    drafts: &[&Draft],
    views: Option<Time>,
) -> Result<()> {
    let read = Vec::from_iter(drafts.iter().filter_map(|it| Some((*it, it.base.as_ref()?.mark))));
    let shown = cut.shown();
    let mut doubtful = Vec::new();
    for &(draft, mark) in &read {
        let apart = read.iter().filter(|(other, _)| !draft.together.contains(&other.table.id));
        let is_shown = |draft: &Draft| shown.contains(&draft.table.id);
        let apart = apart.filter(|(other, _)| is_shown(draft) || is_shown(other));
        let latest =
            apart.map(|(_, other)| other.time).chain(views).max().filter(|time| *time > mark.time);
        doubtful.extend(latest.map(|latest| (&draft.table, mark, latest)));
    }
    let Some(cut) = cut.fixed().filter(|_| !doubtful.is_empty()) else { return Ok(()) };
    let marks = Vec::from_iter(doubtful.iter().map(|(table, mark, _)| (table.id, *mark)));
    let missed = cut.views_together(&marks, &[]).await?.missed;
    for ((table, _, latest), missed) in doubtful.into_iter().zip(missed) {
        if let Some(missed) = missed.filter(|it| it.time < latest) {
            return Err(Error::conflict(
                table.name().to_owned(),
                missed.version,
                Reason::ReadChanged,
            ));
        }
    }
    Ok(())
}
