//! `since`: refusing a write if any of its keys has changed after some version.
//!
//! A committer compares claims, and the keys that small appends list. Of other new rows it knows only
//! the bounds. If those leave room for one of the keys, it refuses with [`Reason::NewRows`]. The draft
//! then looks among the new rows itself: once before it takes a place in the log, and once after.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use futures::future::{try_join, try_join_all};
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use ledgerline_commit::{Edit, Saved, Writer};
use ledgerline_data::{ROW_ID_COLUMN, Reader, key_hashes, row_ids};
use ledgerline_format::{Bounds, Filter, Guard, KeySet, RowId};

use super::Draft;
use super::redo::yielding::Fixed;
use super::rows::MOST_BOUNDS;
use crate::{Error, Plan, Reason, Result, TableView, Target, Version};

/// Commits drafts whose keys a committer could not tell from those of some new rows. `edits` begins with theirs.
///
/// It also looks whether those that are to stay ahead of other commits can.
pub async fn commit_in_doubt(
    writer: &Writer,
    drafts: &[Draft],
    mut edits: Vec<Edit>,
    ahead: &[Fixed],
) -> Result<Saved> {
    let versions = edits.iter().map(|edit| edit.basis.as_ref().map_or(0, |basis| basis.version));
    let looked = Vec::from_iter(versions.map(AtomicU64::new));
    edits[..drafts.len()].iter_mut().for_each(pass_over_new_rows);
    let look = || {
        let looks = drafts.iter().zip(&looked).map(|(draft, from)| draft.look_at_new_rows(from));
        try_join(try_join_all(looks), try_join_all(ahead.iter().map(Fixed::look)))
            .map_ok(drop)
            .boxed()
    };
    // The first look may be long, so it is made while the commit holds nobody up.
    match look().await {
        Ok(()) => writer.commit_if(edits, &look).await,
        Err(error) => writer.unless_repeated(&edits, error).await,
    }
}

/// A committer judges reads and keys from one version, so `since` can have a read refused for a
/// commit that it saw. This checks the keys itself, and moves `since` up to the version read.
pub async fn catch_up_with_reads(
    writer: &Writer,
    drafts: Vec<&mut Draft>,
    refusal: &Error,
) -> Result<()> {
    let Error::Conflict { version, .. } = refusal else { return Ok(()) };
    for draft in drafts.into_iter().filter(|it| it.has_read_since(*version)) {
        writer.validate_reads(vec![draft.edit_of_keys()?]).await?;
        draft.look_at_new_rows(&AtomicU64::new(draft.conditions.since.unwrap_or_default())).await?;
        draft.conditions.since = draft.base.as_ref().map(|base| base.mark.version);
    }
    Ok(())
}

/// Leaves the keys of new rows for the draft to look at.
fn pass_over_new_rows(edit: &mut Edit) {
    let guard = edit.change.as_mut().and_then(|change| Arc::make_mut(change).guard.as_mut());
    guard.into_iter().for_each(|guard| guard.minds_new_rows = false);
}

impl Draft {
    /// Has its `since` make no rivals of these commits, which came before it began.
    pub fn pass_over(&mut self, own: BTreeSet<Version>) {
        self.conditions.own.extend(own);
    }

    /// A committer would refuse it for those, so it checks its keys against the others' commits
    /// between them itself, and moves `since` past them.
    pub(super) async fn move_since_past_own(&mut self) -> Result<()> {
        for own in self.conditions.own.clone() {
            let Some(since) = self.conditions.since.filter(|since| *since < own) else { continue };
            if since + 1 < own {
                let writer = self.table.lake.writer();
                writer.check_through(&self.edit_of_keys()?, own - 1).await?;
                self.look_through(Target::Version(own - 1), &AtomicU64::new(since)).await?;
            }
            self.conditions.since = Some(own);
        }
        Ok(())
    }

    /// Its edit, for a check of its keys against all but new rows.
    fn edit_of_keys(&self) -> Result<Edit> {
        let mut edit = self.edit()?;
        edit.basis.iter_mut().for_each(|basis| basis.read = None);
        pass_over_new_rows(&mut edit);
        Ok(edit)
    }

    /// Whether it has read this version, and its `since` is older.
    pub(super) fn has_read_since(&self, version: Version) -> bool {
        let read = self.base.as_ref().map(|base| base.mark.version);
        self.conditions
            .since
            .zip(read)
            .is_some_and(|(since, read)| since < version && version <= read)
    }

    pub(super) fn guard(&self) -> Option<Guard> {
        self.conditions.since.or(self.copied_at())?;
        let writes =
            Vec::from_iter(self.conditions.keys.iter().filter(|keys| !keys.hashes().is_empty()));
        let mut bounds = self.effect.taken.clone();
        let mut filters = Vec::new();
        if writes.len() <= MOST_BOUNDS {
            filters.extend(writes.iter().map(|keys| keys.filter().clone()));
        } else {
            bounds.extend(writes.iter().map(|keys| keys.bounds().clone()));
        }
        if !bounds.is_empty() {
            filters.push(Filter::within(&Bounds::at_most(MOST_BOUNDS, &bounds)));
        }
        (!filters.is_empty()).then(|| Guard::new(Filter::Or(filters)))
    }

    /// Fails if a commit so far has added a row with one of its keys, or notes that none has.
    async fn look_at_new_rows(&self, looked: &AtomicU64) -> Result<()> {
        self.look_through(Target::Latest, looked).await
    }

    async fn look_through(&self, last: Target, looked: &AtomicU64) -> Result<()> {
        let Some(Guard { keys: near, .. }) = self.guard() else { return Ok(()) };
        let (table, from) = (&self.table, looked.load(SeqCst));
        let view = table.lake.logs().view(table.id, last).await?;
        let view = TableView::new(table.clone(), view);
        if let Some(row) = self.new_row_with_key(&view, from, &near).await? {
            let (table, version) = (table.name().to_owned(), commit_of(&view, from, row).await?);
            return Err(Error::conflict(table, version, Reason::SameKey));
        }
        looked.store(view.version(), SeqCst);
        Ok(())
    }

    /// A row that was added after `from` and has one of its keys.
    ///
    /// Ids only rise and compaction keeps them, so they tell the new rows wherever those lie now. If
    /// such a row has been taken away again, the commit that took it conflicts.
    async fn new_row_with_key(
        &self,
        view: &TableView,
        from: Version,
        near: &Filter,
    ) -> Result<Option<RowId>> {
        let Some(first) = first_row_after(view, from).await? else { return Ok(None) };
        let mut files = view.files(near).await?;
        files.retain(|live| *live.row_range().end() >= first);

        let unread = self.effect.unread.iter().flat_map(|(keys, _)| keys.hashes());
        let claims = KeySet::from_iter(
            unread.copied().map(KeySet::claim).chain(self.conditions.claims.clone()),
        );
        let shape = view.shape();
        let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = Reader::new(shape, &columns, None)?;
        let mut batches = view.read(reader, Plan { files, ..Plan::default() });
        while let Some(batch) = batches.try_next().await? {
            let mut rows = key_hashes(shape, &batch)?.into_iter().zip(row_ids(&batch));
            let is_one = |(hash, id): &_| *id >= first && claims.contains(KeySet::claim(*hash));
            if let Some((_, id)) = rows.find(is_one) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}

/// The id that the next row got after `from`. None if no commit has followed.
async fn first_row_after(view: &TableView, from: Version) -> Result<Option<RowId>> {
    let mut batches = pin!(view.log_view().commits_after(from).await?);
    while let Some(commits) = batches.try_next().await? {
        if let Some(first) = commits.first() {
            return Ok(Some(first.first_row));
        }
    }
    Ok(None)
}

/// The commit after `from` that added a row.
async fn commit_of(view: &TableView, from: Version, row: RowId) -> Result<Version> {
    let mut batches = pin!(view.log_view().commits_after(from).await?);
    while let Some(commits) = batches.try_next().await? {
        if let Some(later) = commits.iter().find(|commit| commit.first_row > row) {
            return Ok(later.mark.version.saturating_sub(1));
        }
    }
    Ok(view.version())
}
