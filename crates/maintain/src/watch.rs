//! A running maintainer's tasks: one for each log in its share.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledgerline::{Result, Table};
use ledgerline_format::{LogId, TableId};
use ledgerline_health::reports;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, sleep};

use super::merging::Helper;
use super::schedule::SHORTEST_PAUSE;
use super::share::Share;
use super::table::TableState;
use super::{AFTER_FAILURE, AFTER_MANY_FAILURES, Maintainer, NEW_TABLES_EVERY, caught};

const LAKE_VACUUM_EVERY: Duration = Duration::from_secs(120);
/// Maintainers that start together have reported within this time.
const SETTLING: Duration = Duration::from_secs(2);
const ASK_RELAYS_EVERY: Duration = Duration::from_secs(2);
/// So many tables that are new to it are opened at once. The others take turns.
const OPENED_AT_ONCE: usize = 64;
/// With no relay to tell which of them are busy.
const OPENINGS_A_SECOND: f64 = 500.0;
/// Relays that are silent for less than this may only be overloaded, and no load is added then.
const RELAYS_MISSED_AFTER: Duration = Duration::from_secs(30);
/// All maintainers compact a table that has so many writes a second.
const FLOOD: u32 = 400;

/// The task of one log.
struct Watcher {
    task: AbortHandle,
    is_busy: Arc<Notify>,
}

pub struct Watch {
    maintainer: Maintainer,
    /// Under which it reports.
    id: u64,
    tasks: JoinSet<()>,
    watchers: BTreeMap<LogId, Watcher>,
    /// Its tasks for the flooded tables of others.
    helpers: BTreeMap<TableId, AbortHandle>,
    stopping: watch::Sender<bool>,
    /// When a relay last answered, or else when it started.
    relays_heard: Instant,
    /// The turns to open a table.
    openings: Arc<Semaphore>,
}

impl Watch {
    pub fn new(maintainer: Maintainer, id: u64) -> Self {
        let (tasks, watchers, helpers, stopping) = Default::default();
        let (relays_heard, openings) = (Instant::now(), Arc::new(Semaphore::new(0)));
        Self { maintainer, id, tasks, watchers, helpers, stopping, relays_heard, openings }
    }

    /// The lake's tables.
    pub async fn tables(&self) -> Result<Vec<Table>> {
        let shared = &self.maintainer.0;
        let tables = shared.lake.tables_and_views().await?;
        *shared.last_contact.lock() = Some(Instant::now());
        shared.places.report.lock().tables = tables.len() as u64;
        Ok(tables)
    }

    /// Begins with these tables, and keeps up with those that come, go or turn busy.
    pub async fn follow(&mut self, tables: Vec<Table>) -> Infallible {
        if self.maintainer.pace().is_large() {
            sleep(SETTLING).await;
        }
        let mut tables = Ok(tables);
        loop {
            if let Err(error) = async { self.take_share(tables?).await }.await {
                tracing::warn!(%error, "the lake's tables could not be read");
            }
            let due = Instant::now() + NEW_TABLES_EVERY;
            while self.maintainer.pace().is_large() && Instant::now() < due {
                self.wake_busy().await;
                let (span, rate) = match self.relays_heard.elapsed() < RELAYS_MISSED_AFTER {
                    true => (ASK_RELAYS_EVERY, self.maintainer.pace().looks(self.watchers.len())),
                    false => (NEW_TABLES_EVERY, OPENINGS_A_SECOND),
                };
                self.allow_openings((rate * span.as_secs_f64()).ceil() as usize);
                sleep(span).await;
            }
            if !self.maintainer.pace().is_large() {
                self.allow_openings(self.watchers.len());
            }
            tokio::time::sleep_until(due).await;
            tables = self.tables().await;
        }
    }

    /// Starts a task for each log that is new to its share, and ends those that have left it.
    async fn take_share(&mut self, mut tables: Vec<Table>) -> Result<()> {
        let maintainer = self.maintainer.clone();
        let objects = maintainer.0.lake.logs().objects();
        let share = match maintainer.pace().is_large() {
            true => Share::new(self.id, reports(objects).await?),
            false => Share::default(),
        };
        tables.retain(|table| share.has(Some(table)));
        // Maintainers that start together begin with different tables.
        tables.sort_by_cached_key(|_| objects.env().random());
        let (mut gone, mut opened) = (std::mem::take(&mut self.watchers), 0);
        for table in tables.into_iter().map(Some).chain(share.has(None).then_some(None)) {
            let log = table.as_ref().map_or(LogId::Lake, |table| table.id().into());
            let watcher = gone.remove(&log).filter(|it| !it.task.is_finished());
            let watcher = watcher.unwrap_or_else(|| {
                opened += 1;
                self.start(table, opened > OPENED_AT_ONCE)
            });
            self.watchers.insert(log, watcher);
        }
        for (log, watcher) in gone {
            watcher.task.abort();
            maintainer.0.places.outcomes.lock().forget(log);
        }
        while let Some(ended) = self.tasks.try_join_next() {
            if let Some(error) = ended.err().filter(JoinError::is_panic) {
                maintainer.0.places.report.lock().failures += 1;
                tracing::error!(%error, "the task of a log panicked, and is started again");
            }
        }
        Ok(())
    }

    /// Turns that are not taken do not add up.
    fn allow_openings(&self, count: usize) {
        self.openings.forget_permits(usize::MAX);
        self.openings.add_permits(count.min(self.watchers.len()));
    }

    fn start(&mut self, table: Option<Table>, takes_turn: bool) -> Watcher {
        let turns = takes_turn.then(|| self.openings.clone());
        let (maintainer, is_busy) = (self.maintainer.clone(), Arc::<Notify>::default());
        let rest = Rest { is_busy: is_busy.clone(), stopped: self.stopping.subscribe() };
        let task = match table {
            Some(table) => self.tasks.spawn(maintainer.watch_table(table, turns, rest)),
            None => self.tasks.spawn(maintainer.watch_lake(rest)),
        };
        Watcher { task, is_busy }
    }

    /// Cuts short the rest of its tables that relays say are busy, and helps with any that is flooded.
    async fn wake_busy(&mut self) {
        let busiest = self.maintainer.0.lake.router().busiest().await;
        if busiest.is_some() {
            self.relays_heard = Instant::now();
        }
        self.helpers.retain(|_, task| !task.is_finished());
        for (log, rate) in busiest.into_iter().flatten() {
            match (self.watchers.get(&log), log) {
                (Some(watcher), _) => watcher.is_busy.notify_one(),
                (None, LogId::Table(table)) if rate >= FLOOD => self.help_with(table),
                (None, _) => {}
            }
        }
    }

    fn help_with(&mut self, id: TableId) {
        let lake = &self.maintainer.0.lake;
        let head = lake.logs().lake().cached().filter(|_| !self.helpers.contains_key(&id));
        let Some(name) = head.as_ref().and_then(|it| it.state.catalog.name_of(id)) else { return };
        let rest = Rest { is_busy: Arc::default(), stopped: self.stopping.subscribe() };
        let task = self.maintainer.clone().help(lake.table_by_id(id, name), rest);
        self.helpers.insert(id, self.tasks.spawn(task));
    }

    /// Waits for the chores under way, and lets no other begin.
    pub async fn drain(&mut self) {
        self.stopping.send_replace(true);
        while self.tasks.join_next().await.is_some() {}
    }
}

/// How a task waits for its next visit. Each wait says whether the task was told to stop.
struct Rest {
    is_busy: Arc<Notify>,
    stopped: watch::Receiver<bool>,
}

impl Rest {
    /// Waits for `span`, or for as little as `least` if its log is said to be busy.
    async fn wait(&mut self, span: Duration, least: Duration) -> bool {
        let woken = async {
            sleep(least.min(span)).await;
            self.is_busy.notified().await;
        };
        tokio::select! {
            biased;
            _ = self.stopped.wait_for(|is_stopped| *is_stopped) => true,
            () = sleep(span) => false,
            () = woken => false,
        }
    }
}

impl Maintainer {
    async fn watch_table(self, table: Table, turns: Option<Arc<Semaphore>>, mut rest: Rest) {
        if let Some(turns) = turns {
            tokio::select! {
                biased;
                _ = rest.wait(Duration::MAX, Duration::ZERO) => {}
                Ok(turn) = turns.acquire() => turn.forget(),
            }
        }
        let (mut state, mut backoff) = (TableState::new(table, false), AFTER_FAILURE);
        loop {
            let place = self.0.visits.acquire().await;
            if *rest.stopped.borrow() {
                return;
            }
            // Boxed, so that the task of an idle table is small.
            let _ = Box::pin(self.visit(&mut state)).await;
            drop(place);
            let pause = state.pause(self.pace());
            backoff = pause.map_or(AFTER_MANY_FAILURES.min(backoff * 2), |_| AFTER_FAILURE / 2);
            let least = pause.map_or(Duration::MAX, |_| SHORTEST_PAUSE);
            if rest.wait(self.jitter(pause.unwrap_or(backoff)), least).await {
                return;
            }
        }
    }

    /// Ends with the flood, or at a failure, which the table's own maintainer will meet and report.
    async fn help(self, table: Table, mut rest: Rest) {
        let (name, mut helper) = (table.name().to_owned(), Helper::new(table));
        loop {
            let began = Instant::now();
            let pause = match caught(Box::pin(helper.round(&self.0.places))).await {
                Ok(Some(pause)) => self.jitter(pause).saturating_sub(began.elapsed()),
                Ok(None) => return,
                Err(error) => {
                    tracing::warn!(table = name, %error, "could not merge files");
                    rest.wait(AFTER_FAILURE, Duration::MAX).await;
                    return;
                }
            };
            if rest.wait(pause, Duration::MAX).await {
                return;
            }
        }
    }

    async fn watch_lake(self, mut rest: Rest) {
        loop {
            let result = caught(Box::pin(self.maintain_lake())).await;
            self.0.places.outcomes.lock().end(None, 0, result.as_ref().err());
            if let Err(error) = result {
                self.0.places.report.lock().failures += 1;
                tracing::warn!(%error, "the lake's own log could not be looked after");
            }
            if rest.wait(self.jitter(LAKE_VACUUM_EVERY), Duration::MAX).await {
                return;
            }
        }
    }

    fn jitter(&self, about: Duration) -> Duration {
        self.0.lake.logs().objects().env().jitter(about)
    }
}
