//! What a maintainer knows of one table, and does on a visit to it.

use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_commit::Writer;
use ledgerline_format::{Action, LogId, Position};
use ledgerline_log::{Floors, Head, Log, Need};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::index::Indexer;
use super::schedule::Pace;
use super::{MaintainReport, schedule};
use crate::compact::is_auto_compacted;
use crate::{
    CompactOptions, CompactReport, Compactor, Definition, Error, Result, Table, Target, Time,
    VacuumOptions,
};

/// Each may hold some hundreds of megabytes.
const COMPACTIONS_AT_ONCE: usize = 8;

/// The places that all of a maintainer's compactions share.
#[derive(Debug)]
pub struct Places {
    any: Semaphore,
    /// For merges of small files, which must not wait for long rewrites.
    light: Semaphore,
}

impl Default for Places {
    fn default() -> Self {
        let [any, light] = [COMPACTIONS_AT_ONCE; 2].map(Semaphore::new);
        Self { any, light }
    }
}

const REST_IN_DOUBT: Duration = Duration::from_mins(5);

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
    /// A first look at a table, if that shows that its chores can wait.
    async fn if_at_leisure(log: &Log, pace: Pace, objects: &Objects) -> Result<Option<Self>> {
        // An old one will do, since the next look shows whether the log has grown.
        let head = match log.cached() {
            Some(head) => head,
            None => log.head(Need::Summary).await?,
        };
        let now = objects.now();
        let (table, share) =
            (&head.state.table, f64::from(objects.env().random() as u32) / 2f64.powi(32));
        let leisure = table.definition.as_ref().and_then(|it| pace.leisure(&head, it, now));
        Ok(leisure.map(|span| Self {
            position: head.state.position,
            floors: head.floors,
            floors_read: now,
            last_commit: table.mark.time,
            chores_at: now + span.mul_f64(share),
        }))
    }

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
    /// Whether it has yet to be looked at, by a maintainer that can come back.
    is_new: bool,
    seen: Option<Seen>,
    /// While a folder's clock is in doubt a vacuum stays due, and must not run at every visit.
    rests_until: Time,
}

impl TableState {
    pub fn new(table: Table, is_thorough: bool) -> Self {
        let options =
            if is_thorough { CompactOptions::default() } else { CompactOptions::background() };
        let (compactor, indexer) = (table.automatic_compactor(options), Indexer::default());
        let (is_new, rests_until) = (!is_thorough, Time::default());
        Self { table, compactor, indexer, is_thorough, is_new, rests_until, seen: None }
    }

    /// How long until the next visit. None after one that failed.
    pub fn pause(&self, pace: Pace) -> Option<Duration> {
        let (seen, now) = (self.seen?, self.table.lake.logs().objects().now());
        if self.indexer.is_pressed() {
            return Some(schedule::PRESSED_PAUSE);
        }
        let usual = pace.pause(seen.last_commit, now);
        Some(usual.min(seen.chores_at.since(now).max(schedule::SHORTEST_PAUSE)))
    }

    /// Does what is due. A table to which nothing has happened costs a request or two.
    pub fn visit<'a>(
        &'a mut self,
        places: &'a Places,
        pace: Pace,
        report: &'a mut MaintainReport,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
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
            if std::mem::take(&mut self.is_new) {
                self.seen = Seen::if_at_leisure(&log, pace, logs.objects()).await?;
                if self.seen.is_some() {
                    return Ok(());
                }
            }
            let head = log.refresh().await?;
            maintain_log(self.table.lake.writer(), &log, &head, pace, report).await?;
            let Some(definition) = head.state.table.definition.clone() else { return Ok(()) };
            if head.state.table.dropped {
                return Err(Error::NotFound(format!(
                    "the table {:?} was dropped",
                    self.table.name
                )));
            }

            let (table, (busy, done)) = (self.table.clone(), oneshot::channel());
            let merges = !self.is_thorough && is_auto_compacted(&definition);
            let chores = async {
                let _busy = busy;
                Box::pin(self.chores(&definition, &places.any, report)).await
            };
            let merging = async {
                if merges {
                    Box::pin(keep_merging(&table, &places.light, done)).await
                } else {
                    Default::default()
                }
            };
            let (last_commit, merged) = tokio::join!(chores, merging);
            report.compaction += merged;

            // If anything was written meanwhile, even by this visit, the next look finds it.
            let has_more = self.indexer.is_building() || self.indexer.is_pressed();
            self.seen = Some(Seen {
                position: head.state.position,
                floors: head.floors,
                floors_read: now,
                last_commit: last_commit?,
                chores_at: if has_more {
                    now
                } else {
                    schedule::chores_at(&head, &definition, pace, now).max(self.rests_until)
                },
            });
            Ok(())
        })
    }

    /// Resolves, compacts, cleans and indexes. Gives the time of the last commit that it saw.
    async fn chores(
        &mut self,
        definition: &Definition,
        compactions: &Semaphore,
        report: &mut MaintainReport,
    ) -> Result<Time> {
        // One that fails must not keep the others from being done.
        let (has_key, logs) = (!definition.key.is_empty(), self.table.lake.logs());
        let resolved = if has_key { self.indexer.resolve(&self.table).await } else { Ok(None) };
        report.resolves += u64::from(matches!(resolved, Ok(Some(_))));
        let (busy, done) = oneshot::channel();
        let tidy = async {
            let (_busy, mut compacted) = (busy, Ok(()));
            if is_auto_compacted(definition) {
                let _place = compactions.acquire().await;
                let done = self.compactor.run(|_, _| ()).await;
                compacted = done.map(|done| report.compaction += done);
            }
            let latest = logs.log(self.table.id).recent(Duration::MAX).await?;
            let due = schedule::vacuum_at(&latest, definition);
            let objects = logs.objects();
            if self.is_thorough || objects.now_or_earlier() >= due.max(self.rests_until) {
                report.vacuum += self.table.vacuum(VacuumOptions::default()).await?;
                let now = objects.now_or_earlier();
                self.rests_until = now + now.since(objects.now_to_expire_by()).min(REST_IN_DOUBT);
            }
            compacted.map(|()| latest.state.table.mark.time)
        };
        let resolving = async {
            if has_key {
                Box::pin(keep_resolving(&self.table, &mut self.indexer, done)).await
            } else {
                0
            }
        };
        let (tidied, resolves) = tokio::join!(Box::pin(tidy), resolving);
        report.resolves += resolves;
        let indexed = if has_key { self.index().await } else { Ok(()) };
        resolved.and(tidied).and_then(|last_commit| indexed.map(|()| last_commit))
    }

    async fn index(&mut self) -> Result<()> {
        match self.is_thorough {
            true => self.table.index_keys().await.map(drop),
            false => self.indexer.step(self.table.view(Target::Latest).await?).await,
        }
    }
}

/// Readers must not wait for a compaction or a vacuum, which may take minutes. Counts its resolves.
async fn keep_resolving(
    table: &Table,
    indexer: &mut Indexer,
    mut done: oneshot::Receiver<()>,
) -> u64 {
    let mut resolves = 0;
    loop {
        let pause =
            if indexer.is_pressed() { schedule::PRESSED_PAUSE } else { schedule::SHORTEST_PAUSE };
        if timeout(pause, &mut done).await.is_ok() {
            return resolves;
        }
        match indexer.resolve(table).await {
            Ok(version) => resolves += u64::from(version.is_some()),
            // If it lasts, the next visit reports it.
            Err(error) => tracing::warn!(%error, table = table.name(), "could not resolve"),
        }
    }
}

/// Nor must they open all the small files that a stream writes during a long visit.
async fn keep_merging(
    table: &Table,
    places: &Semaphore,
    mut done: oneshot::Receiver<()>,
) -> CompactReport {
    let mut report = CompactReport::default();
    while timeout(schedule::SHORTEST_PAUSE, &mut done).await.is_err() {
        let _place = places.acquire().await;
        match table.light_compactor().run(|_, _| ()).await {
            Ok(merged) => report += merged,
            Err(error) => tracing::warn!(%error, table = table.name(), "could not merge files"),
        }
    }
    report
}

/// Finishes what a log's committers would have done, had they stayed.
pub fn maintain_log<'a>(
    writer: &'a Writer,
    log: &'a Log,
    head: &'a Head,
    pace: Pace,
    report: &'a mut MaintainReport,
) -> BoxFuture<'a, Result<()>> {
    Box::pin(async move {
        let now = writer.objects().now();
        let is_stuck = log.id() != LogId::Lake && schedule::is_stuck(&head.state, now);
        let is_still = head.state.position > 0 && now >= pace.close_at(&head.state);
        // A clock that has leapt would date the log that far ahead for good.
        if is_stuck || is_still && writer.objects().look_for_leap(true).await?.is_zero() {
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
    })
}
