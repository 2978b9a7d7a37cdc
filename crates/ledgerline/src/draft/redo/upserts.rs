//! The commit of upserts that leave fields out, and are too slow to copy all their values under the lock.
//!
//! Each becomes a write that has read its table, as a merge is. A pass then copies the values of only
//! those keys that others have changed.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::{BoxFuture, try_join_all};
use itertools::Itertools;
use ledgerline_commit::{Edit, Redo, Saved, Writer};
use ledgerline_data::{Keys, Reader, key_hashes};
use ledgerline_format::{Bounds, Filter, Missed, Reach};

use super::{Revised, Trail};
use crate::draft::Draft;
use crate::draft::commit::results;
use crate::draft::rows::MOST_BOUNDS;
use crate::view::{Overlay, Reads};
use crate::{Commit, Error, NotRedone, Reason, Result, Table, TableId, TableView, Target};

/// Whether [`commit`] can take these drafts.
pub fn can_commit(drafts: &[Draft]) -> bool {
    let upserts = drafts.iter().filter(|it| it.may_fill_again());
    let rows: u64 = upserts.map(|it| it.overlay.next_row() - Overlay::FIRST_ID).sum();
    rows <= Trail::most_rows() && drafts.iter().all(|it| it.since.is_none())
}

/// Commits drafts that have just been refused, because values that they had copied were out of date.
pub async fn commit(
    writer: &Writer,
    drafts: &[Draft],
    refusal: Error,
) -> Result<Vec<(Table, Commit)>> {
    let (upserts, others): (Vec<_>, _) = drafts.iter().cloned().partition(Draft::may_fill_again);
    let upserts = try_join_all(Vec::from_iter(upserts.into_iter().map(Upsert::begin))).await?;
    let mut work = Upserts { upserts, others };
    let saved = writer.redo_after(&mut work, refusal).await?;
    let drafts = work.upserts.iter().map(|it| it.revised.draft.clone()).chain(work.others);
    let mut commits = results(drafts.collect(), saved).await;
    work.upserts.iter().zip(&mut commits).for_each(|(it, (_, commit))| it.revised.count(commit));
    Ok(commits)
}

/// The writes to one table.
struct Upsert {
    /// It has them as they were given.
    given: Draft,
    keys: Arc<Keys>,
    revised: Revised,
}

fn reach_of<'a>(keys: &'a Keys, base: &'a TableView) -> Reach<'a> {
    let (fields, filter, hashes) = (&base.definition().fields, keys.filter(), keys.hashes());
    Reach { fields, filter, only: Some(hashes), inserts: hashes }
}

impl Draft {
    /// Has a draft that has copied its values take away by id the rows that it copied them from.
    async fn by_ids(self) -> Result<Self> {
        let (given, reads, trail) = (Vec::new(), Reads::default(), Some(Trail::new()));
        let mut draft = Self { given, reads, trail, ..self };
        draft.drop_own_dead_rows().await?;
        Box::pin(draft.view()).await?;
        Ok(draft)
    }
}

impl Upsert {
    async fn begin(given: Draft) -> Result<Self> {
        let hashes = given.by_key.iter().map(|it| it.hashes()).kmerge().dedup().copied().collect();
        let keys = Arc::new(Keys::new(hashes, given.guard().map_or(Filter::ALL, |it| it.keys)));
        Ok(Self { revised: given.clone().by_ids().await?.revised().await?, given, keys })
    }

    async fn pass(&mut self) -> Result<u64> {
        let (base, keys) = (self.revised.base.clone(), self.keys.clone());
        let (shape, reach) = (base.shape(), reach_of(&keys, &base));
        let backlog = self.revised.backlog(&|change| reach.minds(change)).await?;
        let missed = Missed::of(&backlog.commits, reach);
        let missed =
            missed.map_err(|it| self.revised.stop(it.mark.version, NotRedone::Rewritten))?;
        let reader = Reader::new(shape, &shape.key_names(), None)?.with_keys(keys.clone());
        let mut new = base.read_small_first(reader, missed.files.clone(), Arc::default());
        let mut added = Vec::new();
        while let Some((_, batch)) = new.try_next().await? {
            added.extend(key_hashes(shape, &batch)?);
        }
        let changed = missed.changed_keys(added.into_iter(), reach);
        if !changed.is_empty() {
            let (table, changed) = (base.table(), Keys::new(changed, keys.filter().clone()).into());
            let version = table.lake.logs().view(table.id, Target::Version(backlog.version));
            let part = self.given.filled_for(&changed, version.await?).await?.by_ids().await?;
            let causes = part.causes().await?;
            let Revised { draft, effects, .. } = &mut self.revised;
            effects.undo(&missed, changed.hashes());
            let taken = part.trail.map(|it| it.taken).unwrap_or_default();
            effects.extend(&part.overlay.killed, taken, &causes);
            draft.add_files(part.overlay.added.iter().map(|live| live.file.clone()));
            draft.taken = Bounds::at_most(MOST_BOUNDS, &[&draft.taken[..], &part.taken].concat());
        }
        self.revised.has_made_up_for(&backlog);
        Ok(backlog.weight)
    }

    async fn edit(&self, lock: Option<u64>) -> Result<Edit> {
        let reach = reach_of(&self.keys, &self.revised.base);
        let mut edit = self.revised.edit(lock, |edit| edit.depend_on(reach)).await?;
        if let Some(change) = &mut edit.change {
            Arc::make_mut(change).was_by_key = !self.given.unread.is_empty();
        }
        Ok(edit)
    }
}

struct Upserts {
    upserts: Vec<Upsert>,
    others: Vec<Draft>,
}

impl Redo for Upserts {
    fn tables(&self) -> Vec<TableId> {
        self.upserts.iter().map(|it| it.given.table.id).sorted().collect()
    }

    fn can_answer(&self, table: &str, reason: Reason) -> bool {
        reason.is_over_rows() && self.upserts.iter().any(|it| it.given.table.name() == table)
    }

    fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        Box::pin(async move {
            let passes = Vec::from_iter(self.upserts.iter_mut().map(Upsert::pass));
            Ok(try_join_all(passes).await?.into_iter().sum())
        })
    }

    fn commit(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>> {
        Box::pin(async move {
            let own = Vec::from_iter(self.upserts.iter().map(|it| it.edit(lock)));
            let own = try_join_all(own).await?.into_iter().map(Ok);
            let edits = own.chain(self.others.iter().map(Draft::edit)).try_collect()?;
            self.upserts[0].given.table.lake.writer().commit(edits).await
        })
    }
}
