//! What a maintainer knows of one table, and does on a visit to it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline::{
    CompactOptions, CompactReport, Compactor, Definition, Error, Result, Table, Time,
    VacuumOptions, is_auto_compacted,
};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_commit::Writer;
use ledgerline_data::memory::Allowance;
use ledgerline_format::{Action, LogId, Position, Throttle};
use ledgerline_log::{Floors, Head, Log, Need};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::file_backlog::FileBacklog;
use super::gate::Gate;
use super::merging::{keep_merging, merge_small_files, time_to_gather};
use super::reporting::Outcomes;
use super::resolver::{Backlog, Resolver};
use super::room::Room;
use super::schedule::Pace;
use super::{BacklogLimits, MaintainReport, schedule};

/// Their jobs also wait for memory, of which they share a part of the process's.
const COMPACTIONS_AT_ONCE: usize = 8;
/// With the compactions, they leave some of the visits to other chores.
const VACUUMS_AT_ONCE: usize = 32;
/// A resolve or a small build of an index may hold tens of megabytes, and asks for none.
const MEMORY_PER_CHORE: u64 = 128 << 20;

/// How many of those may run at once.
pub fn chores_at_once() -> usize {
    (Allowance::now().limit() / MEMORY_PER_CHORE).clamp(4, 64) as usize
}

/// The places that the chores of all a maintainer's tables share, and the report that they add to.
#[derive(Debug)]
pub struct Places {
    compactions: Gate,
    vacuums: Gate,
    /// For merges of small files, which must not wait for long rewrites.
    pub light: Semaphore,
    pub resolves: Semaphore,
    pub room: Room,
    pub limits: BacklogLimits,
    pub report: Mutex<MaintainReport>,
    pub outcomes: Mutex<Outcomes>,
}

impl Places {
    pub fn new(limits: BacklogLimits, room: Room) -> Self {
        let (report, outcomes) = Default::default();
        Self {
            compactions: Gate::new(COMPACTIONS_AT_ONCE),
            vacuums: Gate::new(VACUUMS_AT_ONCE),
            light: Semaphore::new(COMPACTIONS_AT_ONCE),
            resolves: Semaphore::new(chores_at_once()),
            room,
            limits,
            report,
            outcomes,
        }
    }

    /// Runs a table's compactor. If there is no place for that, and it need not wait as one that is
    /// thorough `must`, it merges only the small files, and says that it has put the rest off.
    pub async fn compact(
        &self,
        table: &Table,
        compactor: &mut Compactor,
        must: bool,
    ) -> (Result<CompactReport>, bool) {
        match self.compactions.enter(must).await {
            Some(_place) => (compactor.run(|_, _| ()).await, false),
            None => (merge_small_files(table, &self.light).await, true),
        }
    }

    /// Logs and counts a change in how a table's writers are slowed.
    pub fn note_throttle(
        &self,
        table: &Table,
        before: Option<Throttle>,
        now: Option<Throttle>,
        backlog: u64,
    ) {
        let table = table.name();
        match now {
            _ if now == before => {}
            Some(it) => tracing::warn!(table, backlog, "upkeep has fallen behind, so {it}"),
            None => tracing::info!(table, "upkeep has caught up"),
        }
        self.report.lock().throttles += u64::from(before.is_none() && now.is_some());
    }
}

const MANY_KEYS: u64 = 1 << 20;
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
    least_pause: Duration,
}

/// Any time within a span from now.
fn within(span: Duration, objects: &Objects) -> Time {
    let share = || f64::from(objects.env().random() as u32) / 2f64.powi(32);
    objects.now() + if span.is_zero() { span } else { span.mul_f64(share()) }
}

impl Seen {
    /// A first look at a table, if that shows that its chores can wait.
    async fn if_at_leisure(log: &Log, pace: Pace, objects: &Objects) -> Result<Option<Self>> {
        // An old one will do, since the next look shows whether the log has grown.
        let head = match log.cached() {
            Some(head) => head,
            None => log.head(Need::Summary).await?,
        };
        let (table, now) = (&head.state.table, objects.now());
        let leisure = table.definition.as_ref().and_then(|it| pace.leisure(&head, it, now));
        Ok(leisure.map(|span| Self {
            position: head.state.position,
            floors: head.floors,
            floors_read: now,
            last_commit: table.mark.time,
            chores_at: within(span, objects),
            least_pause: Duration::ZERO,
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
    resolver: Resolver,
    /// Does every chore, due or not.
    is_thorough: bool,
    /// Whether it has yet to be looked at, by a maintainer that can come back.
    is_new: bool,
    seen: Option<Seen>,
    /// While a folder's clock is in doubt a vacuum stays due, and must not run at every visit.
    rests_until: Time,
    /// No vacuum is due before this.
    first_vacuum: Time,
    /// A vacuum that fails after its fence seems done to the schedule.
    owes_vacuum: bool,
    file_backlog: Option<Box<FileBacklog>>,
    has_many_keys: bool,
}

impl TableState {
    pub fn new(table: Table, is_thorough: bool) -> Self {
        let options =
            if is_thorough { CompactOptions::default() } else { CompactOptions::background() };
        let (compactor, resolver) = (table.automatic_compactor(options), Resolver::default());
        let (is_new, rests_until) = (!is_thorough, Time::default());
        Self {
            table,
            compactor,
            resolver,
            is_thorough,
            is_new,
            rests_until,
            first_vacuum: Time::default(),
            owes_vacuum: false,
            seen: None,
            file_backlog: None,
            has_many_keys: false,
        }
    }

    /// How long until the next visit. None after one that failed.
    pub fn pause(&self, pace: Pace) -> Option<Duration> {
        let (seen, now) = (self.seen?, self.table.lake().logs().objects().now());
        if self.resolver.backlog() == Backlog::Heavy {
            return Some(schedule::PRESSED_PAUSE);
        }
        let pause = if self.has_many_keys { Pace::pause_if_large } else { Pace::pause };
        let usual = pause(pace, seen.last_commit, now).max(seen.least_pause);
        let usual = time_to_gather(&self.table).map_or(usual, |time| time.min(usual));
        Some(usual.min(seen.chores_at.since(now).max(schedule::SHORTEST_PAUSE)))
    }

    /// Does what is due. A table to which nothing has happened costs a request or two.
    pub fn visit<'a>(
        &'a mut self,
        places: &'a Arc<Places>,
        pace: Pace,
        report: &'a mut MaintainReport,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let logs = self.table.lake().logs().clone();
            let (log, now) = (logs.log(self.table.id()), logs.objects().now());
            report.looks += 1;
            if let Some(seen) = self.seen.take().filter(|seen| now < seen.chores_at) {
                self.seen = seen.if_unchanged(&log, now).await?;
                if self.seen.is_some() {
                    return Ok(());
                }
            }
            report.visits += 1;
            let is_new = std::mem::take(&mut self.is_new);
            if is_new {
                self.seen = Seen::if_at_leisure(&log, pace, logs.objects()).await?;
                if self.seen.is_some() {
                    return Ok(());
                }
            }
            let head = log.refresh().await?;
            let span = pace.first_vacuums(&head, now);
            if span.is_zero() {
                self.first_vacuum = Time::default();
            } else if is_new {
                self.first_vacuum = within(span, logs.objects());
            }
            let first_vacuum = self.first_vacuum;
            maintain_log(self.table.lake().writer(), &log, &head, pace, report).await?;
            let Some(definition) = head.state.table.definition.clone() else { return Ok(()) };
            if head.state.table.dropped {
                return Err(Error::NotFound(format!(
                    "the table {:?} was dropped",
                    self.table.name()
                )));
            }

            self.has_many_keys =
                !definition.key.is_empty() && head.state.table.next_row >= MANY_KEYS;
            let (busy, done) = oneshot::channel::<()>();
            let owes_vacuum = &mut self.owes_vacuum;
            let Self { table, compactor, resolver, is_thorough, rests_until, file_backlog, .. } =
                self;
            let has_key = !definition.key.is_empty();
            // One chore that fails must not keep the others from being done.
            let resolved = match (has_key, *is_thorough) {
                (false, _) => Ok(()),
                (true, false) => resolver.start(table, places).await,
                (true, true) => {
                    table.resolve().await.map(|it| report.resolves += u64::from(it.is_some()))
                }
            };
            let chores = async {
                let _busy = busy;
                let tidying = Tidying {
                    table,
                    compactor,
                    is_thorough: *is_thorough,
                    rests_until,
                    first_vacuum,
                    owes_vacuum,
                };
                let tidied = Box::pin(tidying.run(&definition, places, report)).await;
                let indexed = match (has_key, *is_thorough) {
                    (false, _) => Ok(false),
                    (true, false) => Box::pin(resolver.index(table)).await,
                    (true, true) => Box::pin(table.index_keys()).await.map(|_| false),
                };
                resolved
                    .and(tidied)
                    .and_then(|(last_commit, is_put_off)| Ok((last_commit, indexed? || is_put_off)))
            };
            let merging = async {
                if !*is_thorough && is_auto_compacted(&definition) {
                    tokio::select! {
                        biased;
                        merged = Box::pin(keep_merging(table, || resolver.pause(), &places.light, done)) => merged,
                        never = Box::pin(FileBacklog::watch(file_backlog, table, places)) => match never {},
                    }
                } else {
                    Default::default()
                }
            };
            let (outcome, merged) = tokio::join!(chores, merging);
            report.compaction += merged;
            let (last_commit, has_more) = outcome?;

            // If anything was written meanwhile, even by this visit, the next look finds it.
            self.seen = Some(Seen {
                position: head.state.position,
                floors: head.floors,
                floors_read: now,
                last_commit,
                chores_at: if has_more {
                    now
                } else {
                    let vacuum_at = schedule::vacuum_at(&head, &definition).max(first_vacuum);
                    schedule::chores_at(&head, vacuum_at, pace, now).max(self.rests_until)
                },
                least_pause: pace.least_pause(&head, now),
            });
            Ok(())
        })
    }
}

/// The part of a visit that compacts and cleans.
struct Tidying<'a> {
    table: &'a Table,
    compactor: &'a mut Compactor,
    is_thorough: bool,
    rests_until: &'a mut Time,
    first_vacuum: Time,
    owes_vacuum: &'a mut bool,
}

impl Tidying<'_> {
    /// Gives the time of the last commit that it saw, and whether it has put a chore off for want of a place.
    async fn run(
        self,
        definition: &Definition,
        places: &Places,
        report: &mut MaintainReport,
    ) -> Result<(Time, bool)> {
        let (logs, mut compacted, mut is_put_off) = (self.table.lake().logs(), Ok(()), false);
        if is_auto_compacted(definition) {
            let done;
            (done, is_put_off) = places.compact(self.table, self.compactor, self.is_thorough).await;
            compacted = done.map(|done| report.compaction += done);
        }
        let latest = logs.log(self.table.id()).recent(Duration::MAX).await?;
        let (due, objects) = (schedule::vacuum_at(&latest, definition), logs.objects());
        if self.is_thorough
            || *self.owes_vacuum
            || objects.now_or_earlier() >= due.max(*self.rests_until).max(self.first_vacuum)
        {
            let Some(_place) = places.vacuums.enter(self.is_thorough).await else {
                return compacted.map(|()| (latest.state.table.mark.time, true));
            };
            let vacuumed = self.table.vacuum(VacuumOptions::default()).await;
            *self.owes_vacuum = vacuumed.is_err();
            report.vacuum += vacuumed?;
            let now = objects.now_or_earlier();
            *self.rests_until = now + now.since(objects.now_to_expire_by()).min(REST_IN_DOUBT);
        }
        compacted.map(|()| (latest.state.table.mark.time, is_put_off))
    }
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
