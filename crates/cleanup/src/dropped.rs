//! The end of a table that was dropped, or whose creation never finished.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::{Hedging, Listed};
use ledgerline_format::{
    Action, CLOCK_LEAD, Error, Fence, Floor, IdSet, LogId, Pin, Result, SCRUB_AGE, State, TableId,
    Time, Version, codec, layout,
};
use ledgerline_log::{Floors, Head};

use crate::end::check_end;
use crate::floors::keep_last_samples;
use crate::listing::Listing;
use crate::sweep::{Fate, Kind, Sweep};
use crate::trim::{segment_at, trimmed};

/// A table that has no definition is left alone until its log has been still for this long.
const CREATION_GRACE: Duration = Duration::from_secs(3600);
/// The same, if nobody has tried to create it yet: a query may be writing its first rows.
const FILLING_GRACE: Duration = Duration::from_hours(24);

impl Sweep<'_> {
    /// Purges a dropped table, once no version before the drop is wanted and its last pin is
    /// released. Says whether it did.
    pub async fn finish_dropped(
        &mut self,
        table: TableId,
        head: &Arc<Head>,
        lapsed: &[Pin],
    ) -> Result<bool> {
        let dropped = &head.state.table;
        let Some(definition) = &dropped.definition else { return Ok(false) };
        let is_held = |head: &Head| head.state.table.pins.values().any(|pin| !lapsed.contains(pin));
        // Pins are refused only once the log itself has noted the drop. The note also dates it for good.
        let noted = self.note_verdicts(&self.log, |_| !self.options.dry_run).await?;
        if is_held(head)
            || is_held(&noted)
            || Box::pin(self.oldest_wanted(table, head, definition)).await? < dropped.mark.version
        {
            return Ok(false);
        }
        // Once the log has this fence it refuses an undrop, and after an undrop it refuses this (R22).
        let (oldest, revision) = (dropped.mark.version, Some(definition.revision));
        let subscribers = Some(dropped.subscribers_before(oldest));
        let fence = Fence { oldest, revision, subscribers, ..Fence::default() };
        if !self.raise_fence(fence).await? || !Box::pin(self.hand_back_places(table, head)).await? {
            return Ok(false);
        }
        let last = self.log.refresh().await?;
        if !self.options.dry_run {
            Box::pin(keep_last_samples(self.objects, &self.log, &last)).await?;
        }
        self.erase(Some(&last.state)).await?;
        self.forget(table).await.map(|()| true)
    }

    /// Whether a table is dropped and needs no round now. Every run over the lake log comes by.
    pub fn can_leave_dropped(&self, state: &State, due: Version) -> bool {
        state.table.dropped
            && due <= state.swept.oldest
            && state.table.released.is_empty()
            && self.now().since(state.time) < SCRUB_AGE
            && !self.options.full
    }

    /// Has the lake forget a table that has been erased.
    pub async fn forget(&mut self, table: TableId) -> Result<()> {
        self.report.tables_purged += 1;
        if self.options.dry_run {
            return Ok(());
        }
        let outcome = self.writer.record(LogId::Lake, Action::Purged(table)).await?;
        outcome.map(drop).map_err(|refusal| ledgerline_commit::explain("the lake", refusal))
    }

    /// Deals with a table's folder that the lake has no name for.
    pub async fn finish_stray(&mut self) -> Result<()> {
        let head = match self.logs.settled_or_stopped(&self.log).await {
            Err(Error::NotFound(_)) if self.is_gone().await? => {
                return if self.awaits_its_purge().await? {
                    Ok(())
                } else {
                    self.erase(None).await
                };
            }
            head => head?,
        };
        let state = &head.state;
        let grace = if state.has_only_saved() { FILLING_GRACE } else { CREATION_GRACE };
        let stamp = self.now() - grace.max(state.table.first_grace);
        let is_young = state.time + CLOCK_LEAD >= stamp;
        if state.position == 0 || is_young || state.table.definition.is_some() {
            return Ok(());
        }
        if self
            .has_files_since(self.now() - state.table.first_grace - self.objects.tolerance())
            .await?
        {
            return Ok(());
        }
        check_end(self.logs, &self.log, &head).await?;
        // This settles any attempt at creating it, and refuses all later ones.
        if !self.raise_fence(Fence { stamp, ..Fence::default() }).await? {
            return Ok(());
        }
        let state = &self.logs.settled_or_stopped(&self.log).await?.state;
        if state.table.definition.is_none() && state.queue.is_empty() {
            self.erase(Some(state)).await?;
        }
        Ok(())
    }

    /// A query may run long before it writes, and each file has its grace from when it was written.
    async fn has_files_since(&self, time: Time) -> Result<bool> {
        // A date in the future came from a wrong node.
        let recent = time - CLOCK_LEAD..self.objects.now_or_later() + CREATION_GRACE;
        for folder in ["data/", "foreign/"] {
            let mut listing = Listing::all(self.log.id(), folder);
            while let Some(page) = listing.next(self.objects).await? {
                if page.iter().any(|found| recent.contains(&found.modified)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    pub async fn is_gone(&self) -> Result<bool> {
        Ok(self.log.floors(Floors::default(), Hedging::Normal).await?.last == Some(Floor::Gone))
    }

    /// Deletes all of a log's home but its floors and its kept positions. `last` is a state after
    /// which the table takes no commit, or None if the log is already gone.
    pub async fn erase(&mut self, last: Option<&State>) -> Result<()> {
        let log = self.log.id();
        let kept: IdSet = match last {
            Some(state) => state.kept.values().collect(),
            None => self.objects.read_named(&layout::kept(log)).await?,
        };
        if last.is_some() && !self.options.dry_run {
            self.objects.put(&layout::kept(log), codec::encode(&kept), Hedging::Normal).await?;
            let floors = self.log.floors(Floors::default(), Hedging::Normal).await?;
            self.raise_floor(floors, Floor::Gone).await?;
        }
        for folder in ["data/", "foreign/"] {
            self.delete_listed(Kind::Data, Listing::all(log, folder), |_, _| true).await?;
        }
        let home = format!("{}/", layout::home(log));
        let fate = |Listed { key, .. }: &Listed| {
            let folder = key.strip_prefix(&home).and_then(|rest| rest.split('/').next());
            match (folder, segment_at(log, key)) {
                (None | Some("floor" | "data" | "foreign"), _) => Fate::Stays,
                (_, Some(position)) => trimmed(position, kept.contains(position)),
                (_, None) => Fate::Goes,
            }
        };
        self.sweep_listed(Kind::Metadata, Listing::all(log, ""), fate).await
    }
}
