//! Resolving a table's changes by key, in a task that waits for no other chore.
//!
//! Every reader pays for the backlog, so the task starts as soon as a visit sees one, and goes on
//! until it finds none. Other maintainers leave both the resolving and the key index to whichever
//! made the last resolve, or has reserved the chore, as one does under a heavy stream.
//!
//! The readers of a large table wait for its resolves while that reservation is in force. So there
//! it is held under any stream, and each resolve begins as soon as there is a change.

mod rounds;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline::chore::{Chore, Lease};
use ledgerline::{Error, Result, Table, Target};
use ledgerline_data::Task;
use ledgerline_format::Throttle;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::rounds::Rounds;
use super::backpressure::Backpressure;
use super::crew::wants_help;
use super::index::{Indexer, Stream};
use super::schedule::{PRESSED_PAUSE, SHORTEST_PAUSE};
use super::table::Places;
use super::{AFTER_FAILURE, AFTER_MANY_FAILURES, caught};

/// What the last look at the backlog found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Backlog {
    #[default]
    Light,
    /// Changes by key come so fast that the next resolve should follow soon.
    Heavy,
    /// Another maintainer is resolving it.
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
    /// Whether readers are to wait for resolves.
    is_prompt: AtomicBool,
    /// Told when either of those changes.
    turned: Notify,
    /// Whether it is slowing the writers.
    is_behind: AtomicBool,
    /// Whether the last resolve had a map of its keys.
    has_keys: AtomicBool,
    indexer: tokio::sync::Mutex<Indexer>,
}

impl Resolver {
    /// Starts the task, unless it is running or there is nothing to resolve.
    pub async fn start(&mut self, table: &Table, places: &Arc<Places>) -> Result<()> {
        self.task.take_if(|task| task.is_finished());
        if self.task.is_some() {
            return Ok(());
        }
        let view = table.view(Target::Latest).await?;
        if view.log_view().backlog() > 0 || wants_help(&view, &table.last_head().await?.state) {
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

    fn stream(&self) -> Stream {
        match (*self.backlog.lock(), self.has_keys.load(Relaxed)) {
            (Backlog::Light | Backlog::Taken, _) => Stream::Light,
            (Backlog::Heavy, false) => Stream::Heavy,
            (Backlog::Heavy, true) => Stream::ResolvedFromMemory,
        }
    }

    fn found(&self, backlog: Backlog) {
        if std::mem::replace(&mut *self.backlog.lock(), backlog) != backlog {
            self.turned.notify_one();
        }
    }

    fn promise(&self, is_prompt: bool) {
        if self.is_prompt.swap(is_prompt, Relaxed) != is_prompt {
            self.turned.notify_one();
        }
    }

    async fn run(self: Arc<Self>, table: Table, places: Arc<Places>) -> Result<()> {
        let lease = Lease::new(&table, Chore::KeepResolving);
        let mut rounds = Rounds::new(&self, &table, &places, lease.id());
        let _indexing = Task::spawn(self.clone().keep_indexing(table.clone(), places.clone()));
        let _holding = Task::spawn(self.clone().keep_holding(table.clone(), places.clone(), lease));
        let mut backoff = AFTER_FAILURE;
        loop {
            let (began, outcome) = (Instant::now(), caught(Box::pin(rounds.next())).await);
            places.outcomes.lock().resolved(&table, outcome.as_ref().err());
            match outcome {
                Ok(Some(pause)) => {
                    backoff = AFTER_FAILURE;
                    sleep_until(began + pause).await;
                }
                Ok(None) | Err(Error::NotFound(_)) => {
                    self.found(Backlog::Light);
                    self.promise(false);
                    return Ok(());
                }
                Err(error) => {
                    // One that keeps failing lets its reservation lapse, so that others try.
                    if backoff > AFTER_FAILURE {
                        self.found(Backlog::Light);
                        self.promise(false);
                        rounds.leave_crew();
                    }
                    places.report.lock().failures += 1;
                    tracing::warn!(%error, table = table.name(), "could not resolve");
                    sleep(backoff).await;
                    backoff = AFTER_MANY_FAILURES.min(backoff * 2);
                }
            }
        }
    }

    /// Under a heavy stream, or one that readers wait for, keeps the chore reserved however long a
    /// resolve takes. It slows the writers while the resolves are behind.
    async fn keep_holding(
        self: Arc<Self>,
        table: Table,
        places: Arc<Places>,
        mut lease: Lease,
    ) -> Result<()> {
        let (mut pressure, mut throttle) = (Backpressure::new(places.limits.keys), None);
        let mut has_promised = false;
        loop {
            let _ = timeout(PRESSED_PAUSE * 2, self.turned.notified()).await;
            let is_prompt = self.is_prompt.load(Relaxed);
            has_promised |= is_prompt;
            if *self.backlog.lock() != Backlog::Heavy {
                self.is_behind.store(false, Relaxed);
                if is_prompt {
                    throttle = None;
                    let _ = lease.hold(None).await;
                } else if throttle.take().is_some() | std::mem::take(&mut has_promised) {
                    lease.release().await;
                }
                continue;
            }
            let _ = lease.hold(throttle).await;
            if let Ok(view) = table.view(Target::Latest).await {
                let keys = view.log_view().backlog();
                let next = pressure.rate_at(keys, Instant::now()).map(Throttle::Keys);
                places.note_throttle(&table, std::mem::replace(&mut throttle, next), next, keys);
                self.is_behind.store(next.is_some(), Relaxed);
                let _ = lease.hold(throttle).await;
            }
        }
    }

    /// Reads scan the files that are not indexed, so they must stay few during a long visit.
    async fn keep_indexing(self: Arc<Self>, table: Table, places: Arc<Places>) -> Result<()> {
        let mut last = Instant::now();
        loop {
            sleep(PRESSED_PAUSE).await;
            if *self.backlog.lock() == Backlog::Taken || last.elapsed() < self.pause() {
                continue;
            }
            if let Err(error) = caught(Box::pin(self.index(&table))).await {
                places.report.lock().failures += 1;
                tracing::warn!(%error, table = table.name(), "new keys could not be indexed");
            }
            last = Instant::now();
        }
    }

    async fn index(&self, table: &Table) -> Result<bool> {
        let mut indexer = self.indexer.lock().await;
        indexer.step(table.view(Target::Latest).await?, self.stream()).await
    }
}
