//! How many rows are dead, without reading which.
//!
//! A commit kills only rows that are not dead, and retires only rows that are. Otherwise a compaction
//! that raced it could leave a dead row in no file. So the sizes of its two sets say what it does to
//! the count. A restore alone, which no compaction can race, retires others too.

use ledgerline_format::{Attached, Commit, IdSet, Layers, Manifest, Operation, Result, SetEdit};

use crate::Shape;
use crate::pieces::Pieces;

/// So that a damaged weight cannot keep a count going for ever.
const MOST_SLICES: u64 = 4096;

impl Pieces<'_> {
    /// How many rows are dead after `commits`, whose [effect](Self::row_edit) is `edit`.
    pub async fn dead_count(
        self,
        base: &Manifest,
        commits: &[Commit],
        edit: &SetEdit,
    ) -> Result<u64> {
        match base.dead_count.and_then(|count| commits.iter().try_fold(count, count_after)) {
            Some(count) => Ok(count),
            None => self.count(&base.dead, edit).await,
        }
    }

    async fn count(self, set: &Layers, later: &SetEdit) -> Result<u64> {
        let ((slices, width), mut count) = (slices(set, &self.shared.shape), 0);
        for slice in 0..slices {
            let end = if slice + 1 == slices { u64::MAX } else { (slice + 1) * width - 1 };
            count +=
                self.members(set, later, &[slice * width..=end].into_iter().collect()).await?.len();
        }
        Ok(count)
    }
}

/// In how many slices a set is read, and how many ids each spans.
pub fn slices(set: &Layers, shape: &Shape) -> (u64, u64) {
    let weight = set.layers.iter().map(|layer| layer.weight).fold(0, u64::saturating_add);
    let highest = set.layers.iter().map(|layer| *layer.ids.end()).max().unwrap_or_default();
    let slices = weight.div_ceil(shape.slice_bytes).clamp(1, MOST_SLICES);
    (slices, (highest / slices).max(1))
}

/// None if the commit's sets, which must have been fetched, do not tell.
fn count_after(count: u64, Commit { change, .. }: &Commit) -> Option<u64> {
    let size =
        |set: &Option<Attached<IdSet>>| set.as_ref().map_or(Some(0), |it| Some(it.get()?.len()));
    let count = count.checked_sub(size(&change.retire)?)?.checked_add(size(&change.kill)?);
    count.filter(|_| !matches!(change.operation, Operation::Restore(_)))
}
