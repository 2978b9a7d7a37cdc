//! Resolving a table's changes by key, in a task that waits for no other chore.
//!
//! Every reader pays for the backlog, so the task starts as soon as a visit sees one, and goes on
//! until it finds none. Other maintainers leave both the resolving and the key index to whichever
//! made the last resolve, or has reserved the chore, as one does under a heavy stream.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline::chore::{Chore, Lease};
use ledgerline::{Error, Result, Table, TableView, Target, Version};
use ledgerline_data::Task;
use ledgerline_format::{State, Throttle};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::backpressure::Backpressure;
use super::index::{Indexer, Stream};
use super::live_rows::LiveRows;
use super::schedule::{PRESSED_PAUSE, SHORTEST_PAUSE};
use super::table::Places;
use super::{AFTER_FAILURE, AFTER_MANY_FAILURES, caught};

/// Every reader has to fetch and sort a backlog, which for so many keys takes as long as all else.
const HEAVY_BACKLOG: u64 = 32 << 10;
/// A stream counts as heavy for this long after such a backlog.
const STAYS_HEAVY: Duration = Duration::from_secs(5);
/// Resolves come often enough for about so many keys each, but no closer than [`LEAST_PAUSE`].
const KEYS_PER_RESOLVE: u64 = 64 << 10;
const LEAST_PAUSE: Duration = Duration::from_millis(250);
/// A heavy backlog of so many changes is a stream's, and not that of one large write.
const STREAM_CHANGES: usize = 16;
/// Reading every key again is dear, so they stay in memory through a lull this long.
const KEYS_KEPT: Duration = Duration::from_mins(5);
/// Another maintainer that has reserved the chore and resolves nothing is given this long.
const LONGEST_STALL: Duration = Duration::from_mins(2);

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
    turned_heavy: Notify,
    /// Whether the last resolve had every key in memory.
    has_keys: AtomicBool,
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

    fn stream(&self) -> Stream {
        match (*self.backlog.lock(), self.has_keys.load(Relaxed)) {
            (Backlog::Light | Backlog::Taken, _) => Stream::Light,
            (Backlog::Heavy, false) => Stream::Heavy,
            (Backlog::Heavy, true) => Stream::ResolvedFromMemory,
        }
    }

    fn found(&self, backlog: Backlog) {
        if std::mem::replace(&mut *self.backlog.lock(), backlog) != backlog {
            self.turned_heavy.notify_one();
        }
    }

    async fn run(self: Arc<Self>, table: Table, places: Arc<Places>) -> Result<()> {
        let lease = Lease::new(&table, Chore::KeepResolving);
        let mut rounds = Rounds::new(&self, &table, &places, lease.id());
        let _indexing = Task::spawn(self.clone().keep_indexing(table.clone(), places.clone()));
        let _holding = Task::spawn(self.clone().keep_holding(table.clone(), places.clone(), lease));
        let mut backoff = AFTER_FAILURE;
        loop {
            let (began, place) = (Instant::now(), places.resolves.acquire().await);
            let outcome = caught(Box::pin(rounds.next())).await;
            drop(place);
            places.outcomes.lock().resolved(&table, outcome.as_ref().err());
            match outcome {
                Ok(Some(pause)) => {
                    backoff = AFTER_FAILURE;
                    sleep_until(began + pause).await;
                }
                Ok(None) | Err(Error::NotFound(_)) => {
                    self.found(Backlog::Light);
                    return Ok(());
                }
                Err(error) => {
                    // One that keeps failing lets its reservation lapse, so that others try.
                    if backoff > AFTER_FAILURE {
                        self.found(Backlog::Light);
                    }
                    places.report.lock().failures += 1;
                    tracing::warn!(%error, table = table.name(), "could not resolve");
                    sleep(backoff).await;
                    backoff = AFTER_MANY_FAILURES.min(backoff * 2);
                }
            }
        }
    }

    /// Under a heavy stream, keeps the chore reserved however long a resolve takes, and slows the
    /// writers while the resolves are behind.
    async fn keep_holding(
        self: Arc<Self>,
        table: Table,
        places: Arc<Places>,
        mut lease: Lease,
    ) -> Result<()> {
        let (mut pressure, mut throttle) = (Backpressure::new(places.limits.keys), None);
        loop {
            let _ = timeout(PRESSED_PAUSE * 2, self.turned_heavy.notified()).await;
            if *self.backlog.lock() != Backlog::Heavy {
                if throttle.take().is_some() {
                    lease.release().await;
                }
                continue;
            }
            let _ = lease.hold(throttle).await;
            if let Ok(view) = table.view(Target::Latest).await {
                let keys = view.log_view().backlog();
                let next = pressure.rate_at(keys, Instant::now()).map(Throttle::Keys);
                places.note_throttle(&table, std::mem::replace(&mut throttle, next), next, keys);
                let _ = lease.hold(throttle).await;
            }
        }
    }

    /// Reads scan the files that are not indexed, so they must stay few during a long visit.
    async fn keep_indexing(self: Arc<Self>, table: Table, places: Arc<Places>) -> Result<()> {
        let mut last = Instant::now();
        loop {
            sleep(PRESSED_PAUSE).await;
            let pause =
                self.pause() * if self.stream() == Stream::ResolvedFromMemory { 2 } else { 1 };
            if *self.backlog.lock() == Backlog::Taken || last.elapsed() < pause {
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

async fn until_heavy(table: &Table) {
    loop {
        sleep(PRESSED_PAUSE / 2).await;
        let view = table.view(Target::Latest).await;
        if view.is_ok_and(|view| view.log_view().backlog() >= HEAVY_BACKLOG) {
            return;
        }
    }
}

/// What the task remembers from one resolve to the next.
struct Rounds<'a> {
    shared: &'a Shared,
    table: &'a Table,
    places: &'a Places,
    /// The id under which the task reserves the chore.
    lease: u64,
    rows: Option<LiveRows>,
    /// When the last round began, and the last that found a heavy backlog.
    last: Option<Instant>,
    last_heavy: Option<Instant>,
    /// The table's last resolve, and when the task made it or first saw it.
    resolved: Option<(Version, Instant)>,
}

impl<'a> Rounds<'a> {
    fn new(shared: &'a Shared, table: &'a Table, places: &'a Places, lease: u64) -> Self {
        let (rows, last, last_heavy, resolved) = Default::default();
        Self { shared, table, places, lease, rows, last, last_heavy, resolved }
    }

    fn was_heavy_within(&self, span: Duration) -> bool {
        self.last_heavy.is_some_and(|last| last.elapsed() < span)
    }

    /// Resolves the backlog. Gives how long after its start the next round is due, if any is.
    async fn next(&mut self) -> Result<Option<Duration>> {
        let (began, view) = (Instant::now(), self.table.view(Target::Latest).await?);
        let (keys, last) = (view.log_view().backlog(), self.last.replace(began));
        let head = self.table.last_head().await?;
        let is_taken = self.is_taken(&head.state, keys);
        if is_taken || !self.was_heavy_within(KEYS_KEPT) {
            self.rows = None;
        }
        if keys > 0 && is_taken {
            self.shared.found(Backlog::Taken);
            return Ok(Some(SHORTEST_PAUSE));
        }
        let was_heavy = self.was_heavy_within(STAYS_HEAVY);
        let is_heavy = was_heavy || keys >= HEAVY_BACKLOG;
        self.shared.found(if is_heavy { Backlog::Heavy } else { Backlog::Light });
        if keys == 0 {
            return Ok((is_heavy || self.rows.is_some()).then(|| self.shared.pause()));
        }

        let is_stream = keys >= HEAVY_BACKLOG
            && (was_heavy || view.log_view().unresolved().await?.len() >= STREAM_CHANGES);
        // With no index yet, even a few keys take a scan of the table. A stream must not wait for that.
        let (table, may_be_overtaken) = (self.table, !is_heavy && self.rows.is_none());
        let resolved = tokio::select! {
            biased;
            resolved = self.resolve(&view, is_stream) => resolved?,
            () = Box::pin(until_heavy(table)), if may_be_overtaken => return Ok(Some(Duration::ZERO)),
        };
        let (took, from_memory) = (began.elapsed(), self.rows.is_some());
        self.shared.has_keys.store(from_memory, Relaxed);
        tracing::debug!(table = self.table.name(), keys, resolved, ?took, from_memory, "resolved");
        self.places.report.lock().resolves += u64::from(resolved.is_some());
        self.resolved = resolved.map(|it| (it, Instant::now())).or(self.resolved);
        if keys >= HEAVY_BACKLOG {
            self.last_heavy = Some(Instant::now());
        }
        let gathered_in = last.map_or(SHORTEST_PAUSE, |last| began - last).min(SHORTEST_PAUSE);
        let pause = gathered_in.mul_f64(KEYS_PER_RESOLVE as f64 / keys as f64);
        Ok(Some(pause.clamp(LEAST_PAUSE, self.shared.pause())))
    }

    /// Whether another maintainer is doing the work.
    fn is_taken(&mut self, state: &State, keys: u64) -> bool {
        let (last, now) = (state.table.last_resolve, self.table.lake().logs().objects().now());
        let has_resolved = self.resolved.is_some_and(|(known, _)| known < last);
        let (_, since) = match self.resolved {
            Some(known) if !has_resolved => known,
            _ => *self.resolved.insert((last, Instant::now())),
        };
        match Chore::KeepResolving.holder(state, now) {
            Some(holder) => holder.id != self.lease && since.elapsed() < LONGEST_STALL,
            // Under a heavy stream that was a writer, or a compaction by hand.
            None => has_resolved && keys < HEAVY_BACKLOG && !self.was_heavy_within(KEYS_KEPT),
        }
    }

    async fn resolve(&mut self, view: &TableView, is_stream: bool) -> Result<Option<Version>> {
        view.definition().check_writable()?;
        let (known, room) = (self.rows.take(), &self.places.room);
        let rows = async {
            let followed = match known {
                Some(rows) => Box::pin(rows.follow(view, room)).await?,
                None => None,
            };
            match followed {
                None if is_stream => Box::pin(LiveRows::load(view, room)).await,
                followed => Ok(followed),
            }
        };
        match futures::try_join!(rows, view.superseded()) {
            Ok((Some(rows), _)) => {
                let (rows, resolved) = Box::pin(rows.resolve(view)).await?;
                self.rows = Some(rows);
                Ok(resolved)
            }
            Ok((None, _)) | Err(Error::Expired(_)) => match Box::pin(view.resolve()).await? {
                None => Box::pin(self.table.resolve()).await,
                resolved => Ok(resolved),
            },
            Err(error) => Err(error),
        }
    }
}
