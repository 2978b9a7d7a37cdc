//! Resolving a table's changes by key, in a task that waits for no other chore.
//!
//! Every reader pays for the backlog, so the task starts as soon as a visit sees one, and goes on
//! until it finds none. Under a heavy stream it reserves the backlog, and other maintainers then
//! leave both the resolving and the key index to it.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_data::Task;
use ledgerline_format::{FileId, LEASE};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::index::Indexer;
use super::schedule::{PRESSED_PAUSE, SHORTEST_PAUSE};
use super::table::Places;
use super::{AFTER_FAILURE, AFTER_MANY_FAILURES};
use crate::by_key::{BACKLOG, MAINTAINED, MOST_BACKLOG};
use crate::{Error, Result, Table, Target};

/// Every reader has to fetch and sort a backlog, which for so many keys takes as long as all else.
const HEAVY_BACKLOG: u64 = 32 << 10;
const MARKS: &[FileId] = &[BACKLOG, MAINTAINED];

/// What the last look at the backlog found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Backlog {
    #[default]
    Light,
    /// Changes by key come so fast that the next resolve should follow soon.
    Heavy,
    /// Another maintainer has reserved it.
    Taken,
}

/// The upkeep of one table's keys. Its tasks stop when it is dropped.
#[derive(Debug, Default)]
pub struct Resolver {
    task: Option<Task<()>>,
    shared: Arc<Shared>,
}

#[derive(Debug, Default)]
struct Shared {
    backlog: Mutex<Backlog>,
    /// The id under which it reserves the backlog.
    reservation: Mutex<Option<u64>>,
    indexer: tokio::sync::Mutex<Indexer>,
}

impl Resolver {
    /// Starts the task, unless it is running or there is nothing to resolve.
    pub async fn start(&mut self, table: &Table, places: &Arc<Places>) -> Result<()> {
        self.task.take_if(|task| task.is_finished());
        if self.task.is_none() && table.view(Target::Latest).await?.log_view().backlog() > 0 {
            let run = self.shared.clone().run(table.clone(), places.clone());
            self.task = Some(Task::spawn(run));
        }
        Ok(())
    }

    pub fn backlog(&self) -> Backlog {
        *self.shared.backlog.lock()
    }

    /// How long small files may be left to gather.
    pub fn pause(&self) -> Duration {
        self.shared.pause()
    }

    /// Indexes new files, unless a heavy stream has that done already, here or by another
    /// maintainer. Says whether it takes another call to be sure that they are indexed.
    pub async fn index(&self, table: &Table) -> Result<bool> {
        match self.backlog() {
            Backlog::Light => self.shared.index(table).await,
            Backlog::Heavy | Backlog::Taken => Ok(true),
        }
    }
}

impl Shared {
    fn pause(&self) -> Duration {
        if *self.backlog.lock() == Backlog::Heavy { PRESSED_PAUSE } else { SHORTEST_PAUSE }
    }

    async fn run(self: Arc<Self>, table: Table, places: Arc<Places>) -> Result<()> {
        let _indexing = Task::spawn(self.clone().keep_indexing(table.clone(), places.clone()));
        let (mut backoff, mut reserved) = (AFTER_FAILURE, None);
        loop {
            let (began, place) = (Instant::now(), places.resolves.acquire().await);
            let outcome = Box::pin(self.resolve(&table, &places, &mut reserved)).await;
            drop(place);
            match outcome {
                Ok(true) => {
                    backoff = AFTER_FAILURE;
                    sleep_until(began + self.pause()).await;
                }
                Ok(false) | Err(Error::NotFound(_)) => {
                    *self.backlog.lock() = Backlog::Light;
                    return Ok(());
                }
                Err(error) => {
                    *self.backlog.lock() = Backlog::Light;
                    places.report.lock().failures += 1;
                    tracing::warn!(%error, table = table.name(), "could not resolve");
                    sleep(backoff).await;
                    backoff = AFTER_MANY_FAILURES.min(backoff * 2);
                }
            }
        }
    }

    /// Says whether there was a backlog. `reserved` is when it last reserved that.
    async fn resolve(
        &self,
        table: &Table,
        places: &Places,
        reserved: &mut Option<Instant>,
    ) -> Result<bool> {
        let (began, view) = (Instant::now(), table.view(Target::Latest).await?);
        let (keys, logs) = (view.log_view().backlog(), table.lake.logs());
        if keys == 0 {
            return Ok(false);
        }
        let id = *self.reservation.lock().get_or_insert_with(|| logs.objects().env().random());
        let head = logs.log(table.id).recent(Duration::MAX).await?;
        let mut held = head.state.table.reserved.in_force(logs.objects().now());
        let is_taken = held.any(|(it, _)| it.id != id && it.files.contains(MAINTAINED));
        // Past that size its holder has stopped, or is not keeping up.
        if is_taken && keys <= MOST_BACKLOG {
            *self.backlog.lock() = Backlog::Taken;
            return Ok(true);
        }
        let is_heavy = keys >= HEAVY_BACKLOG;
        *self.backlog.lock() = if is_heavy { Backlog::Heavy } else { Backlog::Light };

        // It is not given up, so that it lasts from one resolve to the next.
        let reserve = async {
            if is_heavy && reserved.is_none_or(|last| last.elapsed() >= LEASE / 3) {
                let is_granted = table.reserve_backlog(id, MARKS).await == Ok(true);
                *reserved = is_granted.then_some(began);
            }
        };
        let resolve = async {
            match view.resolve().await? {
                None => table.resolve().await,
                resolved => Ok(resolved),
            }
        };
        let (resolved, ()) =
            tokio::join!(table.holding_backlog(id, MARKS, Box::pin(resolve)), reserve);
        let (resolved, took) = (resolved?, began.elapsed());
        places.report.lock().resolves += u64::from(resolved.is_some());
        tracing::debug!(table = table.name(), keys, resolved, ?took, "resolved");
        Ok(true)
    }

    /// A resolve scans the files that are not indexed, so they must stay few during a long visit.
    async fn keep_indexing(self: Arc<Self>, table: Table, places: Arc<Places>) -> Result<()> {
        let mut last = Instant::now();
        loop {
            sleep(PRESSED_PAUSE).await;
            if *self.backlog.lock() == Backlog::Taken || last.elapsed() < self.pause() {
                continue;
            }
            if let Err(error) = Box::pin(self.index(&table)).await {
                places.report.lock().failures += 1;
                tracing::warn!(%error, table = table.name(), "new keys could not be indexed");
            }
            last = Instant::now();
        }
    }

    async fn index(&self, table: &Table) -> Result<bool> {
        let mut indexer = self.indexer.lock().await;
        let is_heavy = *self.backlog.lock() == Backlog::Heavy;
        indexer.step(table.view(Target::Latest).await?, is_heavy).await?;
        Ok(indexer.is_building())
    }
}
