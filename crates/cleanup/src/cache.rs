//! What is kept for engines and other tools: each day's metadata, exports, and copies of some data files.

use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_bucket::{Listed, Objects};
use ledgerline_format::{Definition, FileId, IdSet, Result, TableId, Time, layout};
use ledgerline_log::Target;

use crate::expired::queued;
use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};

impl Sweep<'_> {
    /// Deletes Iceberg metadata from before yesterday, which no catalog hands out any more, unless an
    /// engine's write may still rest on it: one within its grace, of a version that is retained.
    /// Also deletes the exports whose pins are gone, and gives the copies.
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
        let (mut copies, mut exported) = (Vec::new(), Vec::new());
        let exports = Listing::all(table.into(), layout::EXPORTS).rest(self.objects);
        let (mut next, exports) = futures::try_join!(listing.next(self.objects), exports)?;
        let of_pin = |it: Listed| Some((layout::exported_by(table, &it.key)?, (it.key, it.bytes)));
        exported.extend(exports.into_iter().filter_map(of_pin));
        while let Some(page) = next {
            let mut old = Vec::new();
            for found in page {
                if let Some(file) = layout::copied_file(table, &found.key) {
                    copies.push((file, found));
                } else if let Some(pin) = layout::exported_by(table, &found.key) {
                    exported.push((pin, (found.key, found.bytes)));
                } else {
                    old.push((found.key, found.bytes));
                }
            }
            self.delete(Kind::Metadata, old).await?;
            next = listing.next(self.objects).await?;
        }
        if !exported.is_empty() {
            // An export is written after its pin, so only a head from after the listing can judge it.
            let head = self.logs.settled_or_stopped(&self.log).await?;
            exported.retain(|(pin, _)| !head.state.table.pins.contains_key(pin));
            self.delete(Kind::Metadata, Vec::from_iter(exported.into_iter().map(|it| it.1)))
                .await?;
        }
        Ok(copies)
    }

    /// Deletes those of these copies, and of readers' copies of carried files, whose files are in no
    /// retained version and no pin. A copy may land at any time, so every run looks for them.
    pub async fn delete_unused_copies(
        &mut self,
        table: TableId,
        copies: Vec<(FileId, Listed)>,
    ) -> Result<()> {
        let mut listing = Listing::all(table.into(), Objects::SHOWN);
        let mut page = listing.next(self.objects).await?;
        if copies.is_empty() && page.is_none() {
            return Ok(());
        }
        let (used, first_new) = self.files_in_use(table).await?;
        let unused = |copies: Vec<(FileId, Listed)>| {
            let unused = copies.into_iter().filter(|it| it.0 < first_new && !used.contains(it.0));
            Vec::from_iter(unused.map(|(_, it)| (it.key, it.bytes)))
        };
        self.delete(Kind::Metadata, unused(copies)).await?;
        while let Some(found) = page {
            let of_file = |it: Listed| Some((Objects::shown_file(&it.key)?, it));
            let shown = Vec::from_iter(found.into_iter().filter_map(of_file));
            // A busy table may have millions more, all of files that retained commits have added.
            let is_last = shown.last().is_some_and(|(file, _)| *file >= first_new);
            self.delete(Kind::Metadata, unused(shown)).await?;
            page = if is_last { None } else { listing.next(self.objects).await? };
        }
        Ok(())
    }

    /// The old files that are still needed, and the first id that a later commit has given or will.
    async fn files_in_use(&self, table: TableId) -> Result<(IdSet, FileId)> {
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
        used.extend(queued(&head.state).flat_map(|change| &change.revive).map(|live| live.id));
        if oldest >= state.mark.version {
            return Ok((used, state.next_file));
        }
        let next = self.log.commits(&head, oldest + 1..=oldest + 1).try_concat().await?;
        Ok((used, next.first().map_or(0, |commit| commit.first_file)))
    }
}
