//! How a relay finds out that it can read the bucket and not write to it.
//!
//! It cannot know whether others fare better. So it only says what has stalled, and goes on serving.
//! Its callers [try such a put themselves](crate::trials) before they leave.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join;
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_bucket::Puts;
use ledgerline_format::LogId;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};

use crate::admission::LEAST_RATE;
use crate::{Relay, Stall};

/// A round has so many trials, each on another shard of the store. So many must fail, and none pass.
const TRIALS: u32 = 6;
const FAILED_TRIALS: u32 = 4;
const BETWEEN_TRIALS: Duration = Duration::from_millis(150);
/// The time between the trials of puts that have stalled, and between rounds that find nothing.
const REST: Duration = Duration::from_secs(1);
/// Once trials pass again, the puts that were overdue have this long to end.
const LAST_CHANCE: Duration = Duration::from_secs(6);
const TABLES_TRIED_AT_ONCE: usize = 4;
const LAKE: Puts = Puts::Segments(LogId::Lake);

#[derive(Debug)]
pub(crate) struct Stalls {
    stalled: Mutex<BTreeMap<Puts, Stall>>,
    /// Present while its link is too narrow.
    narrow: Mutex<Option<Stall>>,
    has_changed: Notify,
    turns: Semaphore,
}

impl Stalls {
    pub fn new() -> Self {
        let (stalled, narrow, has_changed) = Default::default();
        Self { stalled, narrow, has_changed, turns: Semaphore::new(TABLES_TRIED_AT_ONCE) }
    }

    fn set(&self, puts: Puts, stall: Option<Stall>) {
        match stall {
            Some(stall) => self.stalled.lock().insert(puts, stall),
            None => self.stalled.lock().remove(&puts),
        };
        self.has_changed.notify_waiters();
    }

    /// A stall that is not one table's alone, and so makes the whole relay unwell.
    pub fn general(&self) -> Option<Stall> {
        let stalled = self.stalled.lock();
        let found = stalled.iter().find(|(puts, stall)| **puts <= LAKE || stall.bytes > 0);
        found.map(|it| *it.1).or(*self.narrow.lock())
    }

    /// Waits for a stall of one of these logs, while the relay is well otherwise.
    pub async fn of_any(&self, logs: &[LogId]) -> Stall {
        loop {
            let changed = self.has_changed.notified();
            let of = |log: &LogId| self.stalled.lock().get(&Puts::Segments(*log)).copied();
            match logs.iter().find_map(of) {
                Some(stall) if self.general().is_none() => return stall,
                _ => changed.await,
            }
        }
    }
}

impl Relay {
    /// Whether its puts hang or fail, if only those of one table's segments, while its gets succeed.
    pub fn has_stalled_puts(&self) -> bool {
        !self.stalls.stalled.lock().is_empty()
    }

    /// Makes no request until a put is overdue or has failed.
    pub(crate) async fn watch_own_writes(&self) -> Infallible {
        let doubts = self.writer().objects().doubts();
        let (mut watched, mut watches) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(puts) = watches.next() => {
                    watched.remove(&puts);
                    if doubts.contains(puts) {
                        doubts.add(puts);
                    }
                }
                doubted = doubts.next() => {
                    let new = doubted.into_iter().filter(|puts| watched.insert(*puts));
                    watches.extend(new.map(|puts| self.watch_puts(puts)));
                }
            }
        }
    }

    /// A relay holds its callers back while it is overloaded. One whose link carries less than theirs
    /// most likely do is not overloaded but faulty, and says so.
    pub(crate) async fn watch_own_link(&self) -> Infallible {
        let objects = self.writer().objects();
        loop {
            sleep(BETWEEN_TRIALS).await;
            if !self.admission.is_clogged() {
                continue;
            }
            let bytes = LEAST_RATE as usize;
            let stall = Stall { bytes, is_of_speed: true, ..self.stall_of(LAKE) };
            let trial = || stall.try_a_put(objects, objects.env().random());
            // The trials share the link with puts, which tell how wide it is once they have ended.
            let (began, before, span) =
                (Instant::now(), objects.bytes_put(), objects.latest_puts() * 2);
            let fails = async { trial().await == Some(false) && trial().await == Some(false) };
            let has_failed = join(fails, sleep(span)).await.0;
            let rate = (objects.bytes_put() - before) as f64 / began.elapsed().as_secs_f64();
            if has_failed && rate < LEAST_RATE && self.admission.is_light() {
                tracing::error!("the relay's link to the bucket is too narrow");
                *self.stalls.narrow.lock() = Some(stall);
                while join(trial(), sleep(REST)).await.0 != Some(true) {}
                *self.stalls.narrow.lock() = None;
            }
            sleep(REST).await;
        }
    }

    /// Returns them once they have been judged, and are not stalled.
    async fn watch_puts(&self, puts: Puts) -> Puts {
        let (objects, stalls) = (self.writer().objects(), &self.stalls);
        // A log takes no other segment while the put of one still hangs.
        let is_held_up = || puts != Puts::Plain && objects.doubts().is_overdue(puts);
        if let Some(stall) = self.find_stall(puts).await {
            tracing::error!(?puts, "the relay cannot write to the bucket, though it can read");
            stalls.set(puts, Some(stall));
            self.await_good_put(puts, stall).await;
            let recovered = Instant::now();
            while is_held_up() {
                stalls.set(puts, (recovered.elapsed() > LAST_CHANCE).then_some(stall));
                sleep(BETWEEN_TRIALS).await;
            }
            stalls.set(puts, None);
        }
        // A put that is still overdue would raise no second doubt.
        if !is_held_up() {
            objects.doubts().remove(puts);
        }
        sleep(REST).await;
        puts
    }

    /// A put that succeeds at last does not end a stall, unless gets are too slow for a trial.
    async fn await_good_put(&self, puts: Puts, stall: Stall) {
        let objects = self.writer().objects();
        loop {
            let (rest, choice) = (sleep(REST), objects.env().random());
            let trial = stall.try_a_put(objects, choice).await;
            if trial.unwrap_or_else(|| !objects.doubts().contains(puts)) {
                return;
            }
            rest.await;
        }
    }

    /// It has a size only if a small put passes.
    async fn find_stall(&self, puts: Puts) -> Option<Stall> {
        let (objects, stall) = (self.writer().objects(), self.stall_of(puts));
        let small = Stall { bytes: 0, ..stall };
        let size_matters = async {
            stall.bytes > 0 && small.try_a_put(objects, objects.env().random()).await == Some(true)
        };
        let (has_stalled, size_matters) = join(self.have_stalled(puts, stall), size_matters).await;
        has_stalled.then_some(if size_matters { stall } else { small })
    }

    async fn have_stalled(&self, puts: Puts, stall: Stall) -> bool {
        if puts <= LAKE {
            return self.fails_a_round(puts, stall).await;
        }
        // The lake log shows whether all segments have stalled. It is judged a round sooner, since
        // callers then go to the next relay, and not to the bucket.
        self.writer().objects().doubts().add(LAKE);
        let _turn = self.stalls.turns.acquire().await;
        self.fails_a_round(puts, stall).await && self.fails_a_round(puts, stall).await
    }

    async fn fails_a_round(&self, puts: Puts, stall: Stall) -> bool {
        let objects = self.writer().objects();
        let (first, has_passed) =
            (objects.env().random() >> 1, || !objects.doubts().contains(puts));
        let mut trials = FuturesUnordered::from_iter((0..TRIALS).map(|number| async move {
            sleep(BETWEEN_TRIALS * number).await;
            if has_passed() {
                return Some(true);
            }
            stall.try_a_put(objects, first + u64::from(number)).await
        }));
        let mut failures = 0;
        while let Some(trial) = trials.next().await {
            if trial == Some(true) || has_passed() {
                return false;
            }
            failures += u32::from(trial.is_some());
        }
        failures >= FAILED_TRIALS
    }

    fn stall_of(&self, puts: Puts) -> Stall {
        let Puts::Segments(log) = puts else { return Stall::default() };
        let head = self.writer().logs().log(log).cached();
        let bytes = self.writer().objects().doubts().trial_bytes(puts);
        Stall {
            after: Some((log, head.map_or(0, |head| head.state.position))),
            bytes,
            is_of_speed: false,
        }
    }
}
