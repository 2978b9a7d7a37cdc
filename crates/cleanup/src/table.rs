//! Cleaning one table: fence, delete, note progress, raise the floor, trim.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_commit::Writer;
use ledgerline_format::{
    Action, Checkpoint, Definition, Error, Fence, FileName, Mark, Pin, Result, Run, Swept, TableId,
    Time, Version,
};
use ledgerline_log::{Head, View};

use crate::agreement::verify_known;
use crate::end::{check_end, check_end_of_lake};
use crate::leaps::unless_leapt;
use crate::sweep::{Sweep, outrun};
use crate::trim::Retained;
use crate::{Options, Report};

/// How far apart two processes' readings of the store's clock may be: two seconds each way.
pub const SKEW: Duration = Duration::from_secs(4);
/// A longer backlog is taken in several rounds, so that memory is bounded and progress lasts.
const VERSIONS_PER_ROUND: u64 = 1 << 18;
const PINS_AT_ONCE: usize = 32;

/// Expires a table's old versions and pins, and deletes what nothing needs any more.
pub fn vacuum_table(
    writer: &Writer,
    table: TableId,
    options: Options,
) -> BoxFuture<'_, Result<Report>> {
    Box::pin(async move {
        unless_leapt(writer.objects(), options, |options| vacuum(writer, table, options)).await
    })
}

async fn vacuum(writer: &Writer, table: TableId, options: Options) -> Result<Report> {
    let mut sweep = Sweep::begin(writer, table.into(), options).await?;
    let began = sweep.now();
    let head = writer.logs().settled(&sweep.log).await?;
    let Some(definition) = head.state.table.definition.clone() else {
        verify_known(sweep.logs, table).await?;
        return Err(Error::NotFound(format!("there is no table with the id {table}")));
    };
    definition.check_writable()?;
    if !options.dry_run {
        sweep.objects.require_upgraded().await?;
    }
    let due = Box::pin(sweep.oldest_wanted(table, &head, &definition));
    let (ends, due) = futures::join!(check_end(sweep.logs, &sweep.log, &head), due);
    ends?;
    if head.state.undecided().next().is_some() {
        // A fence has such a part aborted, so its verdict must not lie past a gap.
        check_end_of_lake(sweep.logs).await?;
    }
    let lapsed = sweep.release_lapsed_pins(&head).await?;
    if head.state.table.dropped {
        sweep.sweep_index(table, &head, &definition).await?;
        if sweep.finish_dropped(table, &head, &lapsed).await? {
            return Ok(sweep.report);
        }
    }
    // The versions of a dropped table go on expiring, since a pin may keep it for years.
    let due = due?;
    if sweep.can_leave_dropped(&head.state, due) && lapsed.is_empty() {
        sweep.delete_old_cache(table, &definition, began).await?;
        return Ok(sweep.report);
    }
    // The catalog's cache and the key index rest on no fence, so they are swept meanwhile.
    let (mut of_cache, mut of_index) = (sweep.beside(), sweep.beside());
    let (expired, copies, indexed) = futures::join!(
        Box::pin(sweep.expire(table, &head, due, &definition)),
        Box::pin(of_cache.delete_old_cache(table, &definition, began)),
        Box::pin(of_index.sweep_index(table, &head, &definition)),
    );
    sweep.report += of_cache.report;
    sweep.report += of_index.report;
    if let Err(error) = sweep.delete_unused_copies(table, expired.and(copies)?).await {
        sweep.excuse(error, &head).await?;
    }
    if let Err(error) = indexed {
        sweep.excuse(error, &head).await?;
    }
    Ok(sweep.report)
}

/// A fence against the uploads whose grace is over.
pub fn fence_by(definition: &Definition, now: Time) -> Fence {
    let stamp = now - definition.grace - SKEW;
    Fence { stamp, revision: Some(definition.revision), ..Fence::default() }
}

/// What one round works from.
pub struct Round {
    pub table: TableId,
    /// This cleaner's own fence. A higher one in `head` may have undecided parts ahead of it.
    pub fence: Fence,
    /// Read once that fence was answered.
    pub head: Arc<Head>,
    /// The oldest checkpoint that the fence leaves unretired.
    pub retained: Option<Retained>,
    /// The pins that need something older than the fence, and that this round does not sweep.
    pub pins: Vec<View>,
    /// The pins released before the fence.
    pub released: Vec<Pin>,
}

impl Round {
    /// Whether the table is dropped, and only its pins have any version left.
    pub fn leaves_only_pins(&self) -> bool {
        let table = &self.head.state.table;
        table.dropped && self.fence.oldest >= table.mark.version
    }
}

impl Sweep<'_> {
    fn lapsed_pins(&self, head: &Head) -> Vec<Pin> {
        let pins = head.state.table.pins.values();
        pins.filter(|pin| pin.expires <= self.now()).cloned().collect()
    }

    async fn release_lapsed_pins(&mut self, head: &Head) -> Result<Vec<Pin>> {
        let mut lapsed = self.nameless_pins(head).await?;
        lapsed.retain(|pin| pin.expires > self.now());
        for pin in self.lapsed_pins(head) {
            self.objects.outlast(pin.expires).await;
            lapsed.push(pin);
        }
        let unpins = Vec::from_iter(lapsed.iter().map(|pin| self.record(Action::Unpin(pin.id))));
        stream::iter(unpins).buffered(PINS_AT_ONCE).try_collect::<()>().await?;
        self.report.pins_expired += lapsed.len() as u64;
        Ok(lapsed)
    }

    /// A log is trimmed only up to a checkpoint, and a table that is slow or idle gets few or none.
    /// The checkpoint that then stays must not hold the values of rows that have gone.
    async fn scrub_if_due(
        &mut self,
        head: &Head,
        due: Version,
        definition: &Definition,
    ) -> Result<()> {
        let (state, newest) = (&head.state, head.state.checkpoints.newest());
        let is_idle = due >= state.table.mark.version;
        if self.options.dry_run || !head.is_due_to_scrub(self.now()) {
            return Ok(());
        }
        let is_covered = newest.is_some_and(|newest| newest.mark == state.table.mark);
        // The list of files that was kept for an undrop must not stay for as long as a pin does.
        let is_over = state.table.dropped && is_idle;
        if is_covered
            && !(is_idle && self.is_full(state))
            && !self.may_leave_packs(state, newest).await?
        {
            let base = self.log.base(newest).await?;
            let has_stretch = base.stretch.as_ref().is_some_and(|stretch| stretch.began.is_some());
            let is_spent = is_over && base.manifest.last.is_some();
            if !has_stretch && !is_spent && !base.manifest.runs.iter().any(Run::has_removals) {
                return Ok(());
            }
        }
        // The fence in a checkpoint dates the files that no later commit can name.
        let oldest = if is_over { due } else { 0 };
        let subscribers = Some(state.table.subscribers_before(oldest));
        if !self
            .raise_fence(Fence { oldest, subscribers, ..fence_by(definition, self.now()) })
            .await?
        {
            return Ok(());
        }
        match self.writer.checkpoint(&self.log, &*self.log.refresh().await?).await {
            // Another cleaner's fence may have shut it out. The next run tries again.
            Ok(_) | Err(Error::Unavailable(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Expires the versions before `due`, in as many rounds as that takes.
    async fn expire(
        &mut self,
        table: TableId,
        head: &Head,
        due: Version,
        definition: &Definition,
    ) -> Result<()> {
        if self.is_full(&head.state) {
            self.redate(&head.state).await?;
        }
        if let Err(error) = self.scrub_if_due(head, due, definition).await {
            self.excuse(error, head).await?;
        }
        while Box::pin(self.round(table, head, due, definition)).await? {}
        Ok(())
    }

    /// Says whether there is more to do. `due` was chosen by the subscribers in `weighed`.
    async fn round(
        &mut self,
        table: TableId,
        weighed: &Head,
        due: Version,
        definition: &Definition,
    ) -> Result<bool> {
        let before = self.logs.settled(&self.log).await?;
        let state = &before.state;
        let most = state.swept.oldest.saturating_add(VERSIONS_PER_ROUND);
        let oldest = if self.options.dry_run { due } else { due.min(most) }.max(state.fence.oldest);
        let subscribers = Some(weighed.state.table.subscribers_before(oldest));
        let fence = Fence { subscribers, ..fence_by(definition, self.now()) };
        let fence = Fence { stamp: fence.stamp.max(state.fence.stamp), oldest, ..fence };
        let mut released = Vec::from_iter(state.table.released.values().cloned());
        if self.options.dry_run {
            // From this head, since another cleaner may have swept those of an earlier one.
            released.extend(self.lapsed_pins(&before));
        }

        let deleted = async {
            let Some(round) = self.fence(table, &before, fence, released).await? else {
                return Ok(None);
            };
            let (swept, sets) = self.delete_files(&round, self.is_full(state)).await?;
            Ok(Some((round, swept, sets)))
        };
        let (round, swept, sets) = match deleted.await {
            Ok(Some(deleted)) => deleted,
            Ok(None) => return Ok(false),
            Err(error) => return self.excuse(error, &before).await.map(|()| false),
        };
        self.report.versions_expired += oldest.saturating_sub(round.head.state.swept.oldest);
        self.record(Action::Swept(swept)).await?;
        if let Some(retained) = &round.retained {
            self.trim(&round.head, retained, &round.pins, &sets).await?;
        }
        if self.is_full(state) {
            self.sweep_inbox(&round.head, round.retained.as_ref()).await?;
            self.sweep_late_notes(&round.head).await?;
        }
        Ok(oldest < due)
    }

    /// Appends the fence, and reads all that the round needs to know of the table behind it.
    /// None if the log refuses the fence.
    async fn fence(
        &mut self,
        table: TableId,
        before: &Head,
        mut fence: Fence,
        released: Vec<Pin>,
    ) -> Result<Option<Round>> {
        let is_early = |checkpoint: &Checkpoint| checkpoint.mark.version <= fence.oldest;
        let retained = self.log.checkpoint_where(before, is_early).await?;
        // One from before the table's creation also says version 0, but does not cover it.
        let retained = retained.filter(|checkpoint| checkpoint.mark != Mark::default());
        fence.checkpoint = retained.map_or(0, |checkpoint| checkpoint.number);
        if !self.raise_fence(fence).await? {
            return Ok(None);
        }

        let head = self.logs.settled(&self.log).await?;
        let floor = head.floors.checkpoint().map_or(0, |floor| floor.number);
        if head.state.swept.oldest > fence.oldest || floor > fence.checkpoint {
            return Err(outrun());
        }
        let pins = self.older_pins(&head, fence, &released).await?;
        let retained = self.retained(retained).await?;
        Ok(Some(Round { table, fence, head, retained, pins, released }))
    }

    /// The pins, but for the `released`, that need something older than a fence.
    pub async fn older_pins(
        &self,
        head: &Head,
        fence: Fence,
        released: &[Pin],
    ) -> Result<Vec<View>> {
        let pins = head.state.table.pins.values().chain(head.state.table.released.values());
        let pins = pins.filter(|pin| {
            (pin.mark.version < fence.oldest || pin.base < fence.checkpoint)
                && !released.contains(pin)
        });
        let open = |pin: Pin| async move {
            match self.logs.pinned(&self.log, &pin).await {
                // Nobody can read a released pin, so its damage holds up no cleanup.
                Err(Error::Corrupt { .. }) if !head.state.table.pins.contains_key(&pin.id) => {
                    Ok(None)
                }
                view => view.map(Some),
            }
        };
        let pins = Vec::from_iter(pins.cloned().map(open));
        let views: Vec<_> = stream::iter(pins).buffered(PINS_AT_ONCE).try_collect().await?;
        Ok(views.into_iter().flatten().collect())
    }

    /// Deletes all that is found through the old part of the log, which may then be trimmed.
    /// Gives the sets that are to go with that part.
    async fn delete_files(
        &mut self,
        round: &Round,
        is_full: bool,
    ) -> Result<(Swept, Vec<FileName>)> {
        let oldest = Box::pin(self.delete_expired(round)).await?;
        let orphans = self.delete_orphans(round).await?;
        self.delete_redated(round).await?;
        if let Some(retained) = &round.retained {
            self.delete_taken_slots(&round.head, retained).await?;
        }
        if is_full {
            self.delete_all_unused(round, &oldest).await?;
        }
        if oldest.has_unread_pin {
            Box::pin(self.delete_every_unused(round, &oldest)).await?;
        }
        let swept = Swept {
            oldest: round.fence.oldest,
            orphans,
            full: self.full_time(&round.head.state, is_full),
            pins: round.released.iter().map(|pin| pin.id).collect(),
        };
        Ok((swept, oldest.covered_sets))
    }
}
