//! What a maintainer knows of one table, and does on a visit to it.

use std::convert::Infallible;
use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_commit::Writer;
use ledgerline_format::{Action, LogId, Position};
use ledgerline_log::{Floors, Head, Log};
use tokio::sync::Semaphore;

use super::index::Indexer;
use super::{MaintainReport, schedule};
use crate::{CompactOptions, Compactor, Error, Result, Table, Target, Time, VacuumOptions};

/// What the last visit saw. It is small, so that an idle table takes next to no memory.
#[derive(Clone, Copy, Debug)]
struct Seen {
    position: Position,
    floors: Floors,
    floors_read: Time,
    last_commit: Time,
    /// Until then, there is nothing to do unless the log grows.
    chores_at: Time,
}

impl Seen {
    /// The next position is also empty if it has been written and then trimmed.
    async fn if_unchanged(self, log: &Log, now: Time) -> Result<Option<Self>> {
        let next = self.position + 1;
        if log.segment(next, Hedging::Idle).await?.is_some() {
            return Ok(None);
        }
        if !schedule::needs_floors(self.last_commit, self.floors_read, now) {
            return Ok(Some(self));
        }
        let floors = log.floors(self.floors, Hedging::Idle).await?;
        Ok((!floors.cover(next)).then_some(Self { floors_read: now, ..self }))
    }
}

#[derive(Debug)]
pub struct TableState {
    pub table: Table,
    compactor: Compactor,
    indexer: Indexer,
    /// Does every chore, due or not.
    is_thorough: bool,
    seen: Option<Seen>,
}

impl TableState {
    pub fn new(table: Table, is_thorough: bool) -> Self {
        let options =
            if is_thorough { CompactOptions::default() } else { CompactOptions::background() };
        let (compactor, indexer) = (table.compactor(options), Indexer::default());
        Self { table, compactor, indexer, is_thorough, seen: None }
    }

    /// How long until the next visit. None after one that failed.
    pub fn pause(&self) -> Option<Duration> {
        let (seen, now) = (self.seen?, self.table.lake.logs().objects().now());
        let usual = schedule::pause(seen.last_commit, now);
        Some(usual.min(seen.chores_at.since(now).max(schedule::SHORTEST_PAUSE)))
    }

    /// Does what is due. A table to which nothing has happened costs a request or two.
    pub async fn visit(
        &mut self,
        compactions: &Semaphore,
        report: &mut MaintainReport,
    ) -> Result<()> {
        let logs = self.table.lake.logs().clone();
        let (log, now) = (logs.log(self.table.id), logs.objects().now());
        report.looks += 1;
        if let Some(seen) = self.seen.take().filter(|seen| now < seen.chores_at) {
            self.seen = seen.if_unchanged(&log, now).await?;
            if self.seen.is_some() {
                return Ok(());
            }
        }
        report.visits += 1;
        let head = log.refresh().await?;
        maintain_log(self.table.lake.writer(), &log, &head, report).await?;
        let Some(definition) = head.state.table.definition.clone() else { return Ok(()) };
        if head.state.table.dropped {
            return Err(Error::NotFound(format!("the table {:?} was dropped", self.table.name)));
        }

        // One that fails must not keep the others from being done.
        let has_key = !definition.key.is_empty();
        let resolved = if has_key { self.indexer.resolve(&self.table).await } else { Ok(None) };
        report.resolves += u64::from(matches!(resolved, Ok(Some(_))));
        let mut compacted = Ok(());
        if definition.properties.get("auto-compact").is_none_or(|setting| setting != "false") {
            let compact = async {
                let _place = compactions.acquire().await;
                self.compactor.run(|_, _| ()).await
            };
            let done = tokio::select! {
                biased;
                done = compact => done,
                never = keep_resolving(&self.table, &mut self.indexer, &mut report.resolves), if has_key => match never {},
            };
            compacted = done.map(|done| report.compaction += done);
        }
        let latest = log.recent(Duration::MAX).await?;
        let is_due = logs.objects().now_or_earlier() >= schedule::vacuum_at(&latest, &definition);
        if self.is_thorough || is_due {
            report.vacuum += self.table.vacuum(VacuumOptions::default()).await?;
        }
        let indexed = if definition.has_key_index() { self.index().await } else { Ok(()) };
        resolved.and(compacted).and(indexed)?;

        // If anything was written meanwhile, even by this visit, the next look finds it.
        self.seen = Some(Seen {
            position: head.state.position,
            floors: head.floors,
            floors_read: now,
            last_commit: latest.state.table.mark.time,
            chores_at: schedule::chores_at(&head, &definition, now),
        });
        Ok(())
    }

    async fn index(&mut self) -> Result<()> {
        match self.is_thorough {
            true => self.table.index_keys().await.map(drop),
            false => self.indexer.step(self.table.view(Target::Latest).await?).await,
        }
    }
}

/// Readers must not wait for a compaction, which may take minutes. Never ends.
async fn keep_resolving(table: &Table, indexer: &mut Indexer, resolves: &mut u64) -> Infallible {
    loop {
        tokio::time::sleep(schedule::SHORTEST_PAUSE).await;
        match indexer.resolve(table).await {
            Ok(version) => *resolves += u64::from(version.is_some()),
            // If it lasts, the next visit reports it.
            Err(error) => tracing::warn!(%error, table = table.name(), "could not resolve"),
        }
    }
}

/// Finishes what a log's committers would have done, had they stayed.
pub async fn maintain_log(
    writer: &Writer,
    log: &Log,
    head: &Head,
    report: &mut MaintainReport,
) -> Result<()> {
    let now = writer.objects().now();
    if log.id() != LogId::Lake && schedule::is_stuck(&head.state, now) {
        // Its committer gets the verdicts that this record waits behind.
        let _ = writer.record(log.id(), Action::Nothing).await?;
    }
    if schedule::needs_checkpoint(head, now) {
        match writer.checkpoint(log, head).await {
            Ok(checkpoint) => report.checkpoints += u64::from(checkpoint.is_some()),
            // Cleanup may have retired the parent since `head` was read.
            Err(_)
                if log.refresh().await?.state.checkpoints.newest()
                    != head.state.checkpoints.newest() => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
