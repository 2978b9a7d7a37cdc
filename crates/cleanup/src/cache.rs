//! What the catalog keeps for engines: each day's metadata, and copies of some data files.

use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_bucket::Listed;
use ledgerline_format::{Definition, FileId, IdSet, Result, TableId, Time, layout};
use ledgerline_log::Target;

use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};

impl Sweep<'_> {
    /// Deletes Iceberg metadata from before yesterday, which no catalog hands out any more, unless an
    /// engine's write may still rest on it: one within its grace, of a version that is retained.
    /// Gives the copies, which the same listing finds.
    ///
    /// `began` is from before the definition was read, since no fence checks that it is still in force.
    pub async fn delete_old_cache(
        &mut self,
        table: TableId,
        of: &Definition,
        began: Time,
    ) -> Result<Vec<(FileId, Listed)>> {
        let needed_since =
            began.min(self.now()) - of.grace.min(of.retention).max(Duration::from_hours(24));
        let kept = layout::cache(table, layout::cache_day(needed_since));
        let mut listing = Listing::all(table.into(), layout::CACHE).before(kept);
        let mut copies = Vec::new();
        while let Some(page) = listing.next(self.objects).await? {
            let mut old = Vec::new();
            for found in page {
                match layout::copied_file(table, &found.key) {
                    Some(file) => copies.push((file, found)),
                    None => old.push((found.key, found.bytes)),
                }
            }
            self.delete(Kind::Metadata, old).await?;
        }
        Ok(copies)
    }

    /// Deletes those of the copies whose files are in no retained version and no pin.
    pub async fn delete_unused_copies(
        &mut self,
        table: TableId,
        mut copies: Vec<(FileId, Listed)>,
    ) -> Result<()> {
        if copies.is_empty() {
            return Ok(());
        }
        let head = self.logs.settled_or_stopped(&self.log).await?;
        let (state, oldest) = (&head.state.table, head.state.fence.oldest);
        // A file is in the oldest version, or a restore brings it back, or a later commit adds it.
        let mut used = IdSet::new();
        let restores = state.restores.iter().copied().filter(|version| *version > oldest);
        let is_a_drop = state.dropped && oldest == state.mark.version;
        for version in Vec::from_iter(restores.chain((!is_a_drop).then_some(oldest))) {
            used |= self.logs.view(table, Target::Version(version)).await?.ids().await?;
        }
        for pin in state.pins.values() {
            used |= self.logs.pinned(&self.log, pin).await?.ids().await?;
        }
        if oldest < state.mark.version {
            let next = self.log.commits(&head, oldest + 1..=oldest + 1).try_concat().await?;
            copies.retain(|(file, _)| next.iter().any(|commit| *file < commit.first_file));
        }
        let unused = copies.into_iter().filter(|(file, _)| !used.contains(*file));
        self.delete(Kind::Metadata, unused.map(|(_, it)| (it.key, it.bytes)).collect()).await
    }
}
