//! Resolving a table's changes by key, in a task that waits for no other chore.
//!
//! Every reader pays for the backlog, so the task starts as soon as a visit sees one, and goes on
//! until it finds none. Other maintainers leave both the resolving and the key index to whichever
//! made the last resolve, or has reserved the chore, as one does under a heavy stream.
//!
//! The readers of a large table wait for its resolves while that reservation is in force. So there
//! it is held under any stream, and each resolve begins as soon as there is a change.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline::chore::{Chore, Lease};
use ledgerline::{Error, Result, Table, TableView, Target, Version};
use ledgerline_data::Task;
use ledgerline_format::{Commit, State, Throttle};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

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
/// Where readers wait for them, resolves begin no closer than this.
const PROMPT_PAUSE: Duration = Duration::from_millis(80);
/// Such resolves go on for this long between two looks at the table's head.
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
/// Changes that come within this time of each other are a stream, and readers are told to wait for it.
const STAYS_PROMPT: Duration = Duration::from_secs(10);
/// So many resolves in that time make it worth having the keys in memory, if there is plenty.
const STEADY_RESOLVES: usize = 4;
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
    /// Whether readers are to wait for resolves.
    is_prompt: AtomicBool,
    /// Told when either of those changes.
    turned: Notify,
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
    /// Those, while they are read beside resolves that do without them.
    loading: Option<Task<Option<LiveRows>>>,
    /// When the last round began, and the last that found a heavy backlog.
    last: Option<Instant>,
    last_heavy: Option<Instant>,
    /// The table's last resolve, and when the task made it or first saw it.
    resolved: Option<(Version, Instant)>,
    /// If the table's readers wait for resolves: when each recent one ended, and its weight.
    recent: VecDeque<(Instant, u64)>,
}

impl<'a> Rounds<'a> {
    fn new(shared: &'a Shared, table: &'a Table, places: &'a Places, lease: u64) -> Self {
        let (rows, loading, last, last_heavy, resolved, recent) = Default::default();
        Self { shared, table, places, lease, rows, loading, last, last_heavy, resolved, recent }
    }

    fn was_heavy_within(&self, span: Duration) -> bool {
        self.last_heavy.is_some_and(|last| last.elapsed() < span)
    }

    /// The weight of the recent resolves that ended within this time.
    fn resolved_within(&self, span: Duration) -> u64 {
        self.recent.iter().filter(|(at, _)| at.elapsed() < span).map(|(_, keys)| keys).sum()
    }

    /// Resolves the backlog. Gives how long after its start the next round is due, if any is.
    async fn next(&mut self) -> Result<Option<Duration>> {
        // It gives this up before it waits for changes, or a few streams would have all the places.
        let place = self.places.resolves.acquire().await;
        let (began, view) = (Instant::now(), self.table.view(Target::Latest).await?);
        let (keys, last) = (view.log_view().backlog(), self.last.replace(began));
        let (head, is_awaited) = (self.table.last_head().await?, view.readers_await_resolves());
        let is_taken = self.is_taken(&head.state, keys);
        self.recent.retain(|(at, _)| at.elapsed() < KEYS_KEPT && !is_taken);
        let is_prompt = self.resolved_within(STAYS_PROMPT) > 0;
        if is_taken || !self.was_heavy_within(KEYS_KEPT) && self.recent.is_empty() {
            (self.rows, self.loading) = (None, None);
        }
        self.shared.promise(is_prompt && (keys > 0 || self.shared.is_prompt.load(Relaxed)));
        if keys > 0 && is_taken {
            self.shared.found(Backlog::Taken);
            return Ok(Some(SHORTEST_PAUSE));
        }
        // Prompt resolves keep the backlog short, so there it is what they have taken that counts.
        let (was_heavy, load) =
            (self.was_heavy_within(STAYS_HEAVY), keys + self.resolved_within(STAYS_HEAVY));
        let is_heavy =
            was_heavy || keys >= HEAVY_BACKLOG || is_prompt && keys > 0 && load >= HEAVY_BACKLOG;
        self.shared.found(if is_heavy { Backlog::Heavy } else { Backlog::Light });
        if keys == 0 && is_prompt {
            drop(place);
            self.keep_up(&view).await?;
            return Ok(Some(Duration::ZERO));
        } else if keys == 0 {
            let stays = is_heavy
                || self.rows.is_some()
                || self.resolved_within(STAYS_PROMPT + SHORTEST_PAUSE) > 0;
            return Ok(stays.then(|| if is_awaited { PRESSED_PAUSE } else { self.shared.pause() }));
        }

        let is_stream = keys >= HEAVY_BACKLOG
            && (was_heavy || view.log_view().unresolved().await?.len() >= STREAM_CHANGES);
        let is_steady = self
            .recent
            .iter()
            .nth_back(STEADY_RESOLVES - 1)
            .is_some_and(|(at, _)| at.elapsed() < STAYS_PROMPT);
        if is_stream
            || is_steady && (is_heavy || self.places.room.can_spare(head.state.table.next_row))
        {
            self.begin_to_load(&view);
        }
        // With no index yet, even a few keys take a scan of the table. A stream must not wait for that.
        let (table, may_be_overtaken) = (self.table, !is_heavy && self.rows.is_none());
        let resolved = tokio::select! {
            biased;
            resolved = self.resolve(&view, is_stream) => resolved?,
            () = Box::pin(until_heavy(table)), if may_be_overtaken => return Ok(Some(Duration::ZERO)),
        };
        drop(place);
        self.note(resolved, keys, began, is_awaited);
        if load >= HEAVY_BACKLOG {
            self.last_heavy = Some(Instant::now());
        }
        if is_awaited {
            if self.rows.is_some() {
                sleep_until(began + PROMPT_PAUSE).await;
                self.keep_up(&view).await?;
            }
            return Ok(Some(PROMPT_PAUSE));
        }
        let gathered_in = last.map_or(SHORTEST_PAUSE, |last| began - last).min(SHORTEST_PAUSE);
        let pause = gathered_in.mul_f64(KEYS_PER_RESOLVE as f64 / keys as f64);
        Ok(Some(pause.clamp(LEAST_PAUSE, self.shared.pause())))
    }

    fn begin_to_load(&mut self, view: &TableView) {
        if self.rows.is_none() && self.loading.is_none() {
            let (view, room) = (view.clone(), self.places.room.clone());
            self.loading = Some(Task::spawn(async move { LiveRows::load(&view, &room).await }));
        }
    }

    fn note(&mut self, resolved: Option<Version>, keys: u64, began: Instant, is_awaited: bool) {
        let (took, from_memory) = (began.elapsed(), self.rows.is_some());
        self.shared.has_keys.store(from_memory, Relaxed);
        tracing::debug!(table = self.table.name(), keys, resolved, ?took, from_memory, "resolved");
        self.places.report.lock().resolves += u64::from(resolved.is_some());
        self.resolved = resolved.map(|it| (it, Instant::now())).or(self.resolved);
        self.recent.extend(is_awaited.then(|| (Instant::now(), keys)));
    }

    /// For a short while, resolves each change as it comes. If it lacks the table's keys, it only
    /// waits for a commit after `view`.
    async fn keep_up(&mut self, view: &TableView) -> Result<()> {
        let (deadline, room) = (Instant::now() + BETWEEN_LOOKS, &self.places.room);
        if self.rows.is_none() {
            let mut follower =
                self.table.lake().logs().follow(self.table.id(), view.log_view().mark);
            let is_news =
                |commits: Vec<Commit>| commits.iter().any(|it| it.change.by_key.is_some());
            while let Ok(commits) = timeout_at(deadline, follower.next()).await
                && !is_news(commits?)
                && Instant::now() < deadline
            {}
            return Ok(());
        }
        while Instant::now() < deadline && self.rows.is_some() {
            let (began, last) = (Instant::now(), self.resolved.map_or(0, |(version, _)| version));
            self.step(async |rows| rows.follow(last.max(view.version()), room).await).await?;
            self.step(async |rows| rows.await_change(deadline, room).await).await?;
            let Some(rows) = self.rows.as_mut().filter(|rows| rows.backlog() > 0) else { break };
            self.shared.promise(true);
            let (keys, resolved) = (rows.backlog(), Box::pin(rows.resolve(true)).await?);
            self.note(resolved, keys, began, true);
            if self.resolved_within(STAYS_HEAVY) >= HEAVY_BACKLOG {
                self.last_heavy = Some(Instant::now());
            }
            if resolved.is_none() {
                break;
            }
            sleep_until(began + PROMPT_PAUSE).await;
        }
        Ok(())
    }

    /// Moves its rows on, if it has any. It loses them if the log no longer leads on from them.
    async fn step(
        &mut self,
        step: impl AsyncFnOnce(LiveRows) -> Result<Option<LiveRows>>,
    ) -> Result<()> {
        let Some(rows) = self.rows.take() else { return Ok(()) };
        self.rows = unless_expired(Box::pin(step(rows)).await)?;
        Ok(())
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
        let (room, version) = (&self.places.room, view.version());
        // Under a heavy stream, resolves by the index would only slow the reading of the keys.
        if let Some(loading) = self.loading.take_if(|task| is_stream || task.is_finished()) {
            self.rows = unless_expired(loading.await)?;
        }
        let had_rows = self.rows.is_some();
        self.step(async |rows| rows.follow(version, room).await).await?;
        if had_rows && self.rows.is_none() && is_stream {
            self.rows = unless_expired(Box::pin(LiveRows::load(view, room)).await)?;
        }
        if let Some(rows) = &mut self.rows {
            return Box::pin(rows.resolve(view.readers_await_resolves())).await;
        }
        match Box::pin(view.resolve()).await? {
            None => Box::pin(self.table.resolve()).await,
            resolved => Ok(resolved),
        }
    }
}

fn unless_expired(rows: Result<Option<LiveRows>>) -> Result<Option<LiveRows>> {
    if let Err(Error::Expired(_)) = rows { Ok(None) } else { rows }
}
