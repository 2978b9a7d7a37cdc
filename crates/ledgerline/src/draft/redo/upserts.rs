//! Upserts that leave fields out, and are too slow to copy all their values under the lock.
//!
//! Each becomes a write that has read its table, as a merge is. A pass then copies the values of only
//! those keys that others have changed.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline_commit::Edit;
use ledgerline_data::{Keys, Reader, key_hashes};
use ledgerline_format::{Bounds, Filter, Missed, Reach};

use super::{Redone, Revised, Trail};
use crate::draft::Draft;
use crate::draft::rows::MOST_BOUNDS;
use crate::view::{Overlay, Reads};
use crate::{NotRedone, Result, TableView, Target};

/// Whether [`begin`] can take these drafts.
pub fn can_begin(drafts: &[Draft]) -> bool {
    let upserts = drafts.iter().filter(|it| it.may_fill_again());
    let rows: u64 = upserts.map(|it| it.effect.overlay.next_row() - Overlay::FIRST_ID).sum();
    rows <= Trail::most_rows() && drafts.iter().all(|it| it.conditions.since.is_none())
}

/// Takes out the drafts that have copied values. After an error it has taken none.
pub(in crate::draft) async fn begin(drafts: &mut Vec<Draft>) -> Result<Vec<Redone>> {
    let upserts = drafts.iter().filter(|it| it.may_fill_again()).cloned();
    let upserts = try_join_all(Vec::from_iter(upserts.map(Upsert::begin))).await?;
    drafts.retain(|it| !it.may_fill_again());
    Ok(upserts.into_iter().map(|it| Redone::Upsert(Box::new(it))).collect())
}

/// The writes to one table.
pub struct Upsert {
    /// It has them as they were given.
    pub(super) given: Draft,
    keys: Arc<Keys>,
    pub(super) revised: Revised,
}

fn reach_of<'a>(keys: &'a Keys, base: &'a TableView) -> Reach<'a> {
    let (fields, filter, hashes) = (&base.definition().fields, keys.filter(), keys.hashes());
    Reach { fields, filter, only: Some(hashes), inserts: hashes }
}

impl Draft {
    /// Has a draft that has copied its values take away by id the rows that it copied them from.
    async fn by_ids(mut self) -> Result<Self> {
        self.partial.given.clear();
        (self.conditions.reads, self.trail) = (Reads::default(), Some(Trail::new()));
        self.drop_own_dead_rows().await?;
        Box::pin(self.view()).await?;
        Ok(self)
    }
}

impl Upsert {
    async fn begin(given: Draft) -> Result<Self> {
        let hashes =
            given.conditions.keys.iter().map(|it| it.hashes()).kmerge().dedup().copied().collect();
        let keys = Arc::new(Keys::new(hashes, given.guard().map_or(Filter::ALL, |it| it.keys)));
        Ok(Self { revised: given.clone().by_ids().await?.revised().await?, given, keys })
    }

    pub(super) async fn pass(&mut self) -> Result<u64> {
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
            effects.extend(&part.effect.overlay.killed, taken, &causes);
            draft.add_files(part.effect.overlay.added.iter().map(|live| live.file.clone()));
            draft.effect.taken = Bounds::at_most(
                MOST_BOUNDS,
                &[&draft.effect.taken[..], &part.effect.taken].concat(),
            );
        }
        self.revised.has_made_up_for(&backlog);
        Ok(backlog.weight)
    }

    pub(super) async fn edit(&self, lock: Option<u64>) -> Result<Edit> {
        let reach = reach_of(&self.keys, &self.revised.base);
        let mut edit = self.revised.edit(lock, |edit| edit.depend_on(reach)).await?;
        if let Some(change) = &mut edit.change {
            Arc::make_mut(change).was_by_key = !self.given.effect.unread.is_empty();
        }
        Ok(edit)
    }
}
