//! Cleaning a whole lake, and the lake log itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_commit::Writer;
use ledgerline_format::{
    Action, Checkpoint, Error, Fence, LogId, NamedPin, Record, Result, Ruling, State, Swept,
    TableId, Time, Undecided, layout,
};
use ledgerline_log::{Head, Log};

use crate::end::check_end;
use crate::leaps::unless_leapt;
use crate::listing::Folders;
use crate::sweep::{Sweep, outrun};
use crate::trim::Retained;
use crate::{Failures, Options, Report, vacuum_table};

/// The lake log holds no history that users read, so this only has to outlast a slow request.
pub const RETENTION: Duration = Duration::from_secs(600);
const TABLES_AT_ONCE: usize = 16;
const TRIES_TO_NOTE: usize = 8;

/// Cleans every table, and then the lake log. `progress` hears how many tables are done, of how many.
///
/// A table that fails does not hold up the others. The first error comes back at the end.
pub async fn vacuum_lake(
    writer: &Writer,
    options: Options,
    progress: impl Fn(u64, u64),
) -> Result<Report> {
    let tables =
        Vec::from_iter(writer.logs().lake().refresh().await?.state.catalog.names.values().copied());
    let (mut report, mut failures, mut done) =
        (Report::default(), Failures::new(TABLES_AT_ONCE), 0);
    let runs = Vec::from_iter(tables.iter().map(|table| vacuum_table(writer, *table, options)));
    let mut runs = stream::iter(runs).buffer_unordered(TABLES_AT_ONCE);
    while let Some(outcome) = runs.next().await {
        match outcome {
            // It was dropped and purged meanwhile.
            Err(Error::NotFound(_)) => {}
            outcome => report += failures.note(outcome)?.unwrap_or_default(),
        }
        done += 1;
        progress(done, tables.len() as u64);
    }
    let rest = vacuum_lake_log(writer, options).await;
    failures.end()?;
    report += rest?;
    Ok(report)
}

/// Cleans all that belongs to no named table: lapsed pin names, dropped tables and the lake log.
///
/// Here too a table that fails holds up no other, and the first error comes back at the end.
pub async fn vacuum_lake_log(writer: &Writer, options: Options) -> Result<Report> {
    unless_leapt(writer.objects(), options, |options| vacuum_unnamed(writer, options)).await
}

fn vacuum_unnamed(writer: &Writer, options: Options) -> BoxFuture<'_, Result<Report>> {
    Box::pin(async move {
        let head = writer.logs().lake().refresh().await?;
        if head.state.position == 0 {
            return Ok(Report::default());
        }
        if !options.dry_run {
            writer.require_writable_lake().await?;
        }
        let mut sweep = Sweep::begin(writer, LogId::Lake, options).await?;
        check_end(sweep.logs, &sweep.log, &head).await?;
        let catalog = &head.state.catalog;
        for (name, pin) in &catalog.pins {
            if pin.expires <= sweep.now() {
                sweep.objects.outlast(pin.expires).await;
                sweep.record(Action::ForgetPin(name.clone(), pin.id)).await?;
                if !options.dry_run {
                    writer.logs().relabel::<NamedPin>(name, None).await;
                }
            }
        }
        let is_full = sweep.is_full(&head.state);
        let mut outcome = match sweep.trim_lake(&head, is_full).await {
            Err(error) => sweep.excuse(error, &head).await,
            trimmed => trimmed,
        };
        let mut failures = Failures::new(1);
        for (table, since) in &catalog.dropped {
            let retention = catalog.retentions.get(table).copied();
            let purged = vacuum_dropped(writer, *table, *since, retention, options).await;
            sweep.report += failures.note(purged)?.unwrap_or_default();
        }
        outcome = outcome.and(failures.end());
        if is_full {
            outcome = outcome.and(sweep.finish_strays(&head).await);
            outcome = outcome.and(sweep.forget_names(&head).await);
        }
        outcome?;
        let full = sweep.full_time(&head.state, is_full);
        if full != head.state.swept.full {
            sweep.record(Action::Swept(Swept { full, ..Swept::default() })).await?;
        }
        if is_full && !options.dry_run {
            sweep.objects.delete_staged_if_ended().await?;
        }
        Ok(sweep.report)
    })
}

async fn vacuum_dropped(
    writer: &Writer,
    table: TableId,
    since: Time,
    retention: Option<Duration>,
    options: Options,
) -> Result<Report> {
    let mut sweep = Sweep::begin(writer, table.into(), options).await?;
    // It may be a stopped copy that has lost the bookmark which says so.
    sweep.objects.last_round().await?;
    match vacuum_table(writer, table, options).await {
        // Another cleaner began to purge it, and may have died.
        Err(Error::NotFound(_)) if sweep.is_gone().await? => {
            if !sweep.spares_damaged(table, since, retention).await? {
                sweep.erase(None).await?;
                sweep.forget(table).await?;
            }
            Ok(sweep.report)
        }
        Err(Error::NotFound(_)) if sweep.objects.stopped_at(table.into()).is_some() => {
            Box::pin(sweep.finish_stopped(table, since, retention)).await.map(|()| sweep.report)
        }
        Err(Error::Corrupt { key, .. })
            if layout::table_of(&key) == Some(table)
                && Box::pin(sweep.is_due_though_damaged(table, since, retention)).await? =>
        {
            Box::pin(sweep.purge_damaged(table, since)).await.map(|()| sweep.report)
        }
        result => result,
    }
}

impl Sweep<'_> {
    async fn trim_lake(&mut self, head: &Head, is_full: bool) -> Result<()> {
        let stamp = self.now() - RETENTION;
        let floor = head.floors.checkpoint();
        let is_early =
            |c: &Checkpoint| c.root.stamp < stamp || floor.is_some_and(|f| c.number <= f.number);
        let retained = self.log.checkpoint_where(head, is_early).await?;
        let is_idle = retained == head.state.checkpoints.newest();
        let retained = self.retained(retained).await?;
        if is_full {
            self.sweep_inbox(head, retained.as_ref()).await?;
            self.sweep_late_notes(head).await?;
            self.sweep_permits().await?;
        }
        // Posts hold whole transactions, and go only once a checkpoint covers their taking.
        let covered = retained.as_ref().map(|retained| retained.root.state.cursors.clone());
        if is_idle && head.state.cursors != covered.unwrap_or_default() && !self.options.dry_run {
            self.writer.checkpoint(&self.log, head).await?;
        }
        let Some(retained) = retained else { return Ok(()) };
        if floor != Some(retained.checkpoint) {
            if !self.have_verdicts_noted(head, &retained).await? {
                return Ok(());
            }
            let fence = Fence { stamp, checkpoint: retained.checkpoint.number, ..Fence::default() };
            self.record(Action::Fence(fence)).await?;
            self.delete_taken_slots(head, &retained).await?;
        }
        self.trim(head, &retained, &[], &[]).await
    }

    /// A part whose verdict is trimmed counts as aborted, unless its table has noted otherwise (R7).
    /// False if a backup's copy that has stopped needs one, since that can note nothing.
    async fn have_verdicts_noted(&self, head: &Head, retained: &Retained) -> Result<bool> {
        let through = retained.checkpoint.position;
        let mut tables = BTreeMap::new();
        let mut replay = self.log.replay(head, head.floors.checkpoint());
        while replay.state().position < through {
            let run = replay.next().await?.ok_or_else(outrun)?;
            for record in run.segments.iter().flat_map(|segment| &segment.records) {
                match record {
                    Record::Verdict(verdict, of) if verdict.ruling != Ruling::Abort => {
                        tables.extend(of.iter().map(|table| (*table, verdict.position)));
                    }
                    _ => {}
                }
            }
        }
        // A head that has noted a table's last verdict, or a later one, has all the parts of those.
        tables.retain(|table, last| {
            let has_noted =
                |State { table, queue, .. }: &State| table.mark.lake >= *last && queue.is_empty();
            !self.logs.log(*table).cached().is_some_and(|head| has_noted(&head.state))
        });
        let note = async |table: TableId| match self
            .note_verdicts(&self.logs.log(table), |part| part.since < through)
            .await
        {
            // Its log is lost. If that is put back, it may have parts that need these verdicts.
            Ok(head) if head.state.position == 0 => {
                Err(Error::missing(&layout::segment(table.into(), 1)))
            }
            Ok(head) => Ok(head.state.undecided().all(|part| part.since >= through)),
            Err(Error::NotFound(_)) => Ok(true),
            Err(error) => Err(error),
        };
        let notes = Vec::from_iter(tables.into_keys().filter(|_| !self.options.dry_run).map(note));
        let noted: Vec<_> = stream::iter(notes).buffered(TABLES_AT_ONCE).try_collect().await?;
        Ok(!noted.contains(&false))
    }

    /// A head of a table's log in which none of these parts lacks a note, unless it is a copy that has stopped.
    pub async fn note_verdicts(
        &self,
        log: &Log,
        parts: impl Fn(Undecided) -> bool,
    ) -> Result<Arc<Head>> {
        for _ in 0..TRIES_TO_NOTE {
            let head = log.refresh().await?;
            if !head.state.undecided().any(&parts) || self.objects.stopped_at(log.id()).is_some() {
                return Ok(head);
            }
            // The first record makes its committer learn the verdicts, and the next carries them.
            let _ = self.writer.record(log.id(), Action::Nothing).await?;
        }
        Err(Error::Unavailable("a table has yet to note its verdicts; try again".to_owned()))
    }

    /// Has the lake forget the names that no table's retention reaches back to.
    async fn forget_names(&self, head: &Head) -> Result<()> {
        if !head.state.catalog.has_old_names() {
            return Ok(());
        }
        // In this order, since no fence checks that the retentions are still in force.
        let now = self.now();
        let catalog = &self.log.refresh().await?.state.catalog;
        let retention = async |table: TableId| match self
            .logs
            .settled_or_stopped(&self.logs.log(table))
            .await
        {
            Ok(head) => Ok(head.state.table.definition.as_ref().map(|it| it.retention)),
            Err(Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        };
        let tables = catalog.names.values().chain(catalog.dropped.keys());
        let reads = stream::iter(Vec::from_iter(tables.copied().map(retention)));
        let retentions: Vec<_> = reads.buffered(TABLES_AT_ONCE).try_collect().await?;
        let longest = retentions.into_iter().flatten().max().unwrap_or_default();
        // A rename may have landed after its date.
        self.record(Action::ForgetNames(now - longest - Duration::from_hours(24))).await
    }

    /// Looks for the folders of tables that the lake does not know.
    async fn finish_strays(&mut self, head: &Head) -> Result<()> {
        let catalog = &head.state.catalog;
        let known: BTreeSet<_> = catalog.names.values().chain(catalog.dropped.keys()).collect();
        let (mut folders, mut outcome) = (Folders::default(), Ok(()));
        while let Some(tables) = folders.next(self.objects).await? {
            for table in tables.iter().filter(|table| !known.contains(table)) {
                let mut stray = Sweep::begin(self.writer, (*table).into(), self.options).await?;
                outcome = outcome.and(stray.finish_stray().await);
                self.report += stray.report;
            }
        }
        outcome
    }
}
