//! The simulated world: a store, a network, processes, and what goes wrong with them.
//!
//! ```text
//! Logs ─ Objects ─ Process (crashes, freezes) ─ Faulty (latency, errors) ─ Store (remembers all)
//! ```

pub mod nemesis;
mod network;
mod process;
mod store;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_bucket::testing::{Faults, Faulty};
use ledgerline_bucket::{Env, Objects, Policy};
use ledgerline_format::Time;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, sleep_until};

pub use self::process::{Process, Role};
pub use self::store::{Past, Store};
use crate::check::{Checker, Violation};
use crate::dice::Dice;
use crate::history::History;
use crate::plan::{Plan, seconds};

/// When every run begins, by the store's clock.
const DAWN: Time = Time(1_800_000_000_000_000);

/// How far ahead a clock is for a while, in seconds, and until when.
#[derive(Debug, Default)]
pub struct ClockError(Mutex<Option<(i64, Instant)>>);

impl ClockError {
    fn set(&self, seconds: i64, span: Duration) {
        *self.0.lock() = Some((seconds, Instant::now() + span));
    }

    fn micros(&self) -> i64 {
        let error = self.0.lock().filter(|(_, until)| Instant::now() < *until);
        error.map_or(0, |(seconds, _)| seconds * 1_000_000)
    }
}

pub struct World {
    pub plan: Plan,
    pub dice: Dice,
    pub store: Arc<Store>,
    /// A way to the store with no delay and no fault.
    pub direct: Objects,
    pub bucket: Arc<Faulty>,
    began: Instant,
    is_traced: bool,
    is_stormy: AtomicBool,
    lull_until: Mutex<Instant>,
    processes: Mutex<Vec<Arc<Process>>>,
    numbers: AtomicU64,
    history: Mutex<History>,
    counts: Mutex<BTreeMap<&'static str, u64>>,
}

impl World {
    /// A world in which nothing goes wrong yet.
    pub fn new(seed: u64, is_traced: bool) -> Arc<Self> {
        let (dice, began) = (Dice::new(seed), Instant::now());
        let plan = Plan::new(&dice, seed);
        let env = Env::seeded(dice.bits(), move || DAWN + began.elapsed());
        let store = Arc::new(Store::new(env.clone(), plan.hazards.rounds_times));
        let faults = Faults { profile: plan.hazards.bucket.profile, ..Faults::default() };
        Arc::new(Self {
            bucket: Faulty::new(store.clone(), env, faults),
            direct: Objects::new(store.clone(), Env::simulated(0, began), Policy::default()),
            plan,
            dice,
            store,
            began,
            is_traced,
            is_stormy: AtomicBool::default(),
            lull_until: Mutex::new(began),
            processes: Mutex::default(),
            numbers: AtomicU64::default(),
            history: Mutex::default(),
            counts: Mutex::default(),
        })
    }

    /// The true time.
    pub fn now(&self) -> Time {
        DAWN + self.began.elapsed()
    }

    /// Higher than any number before, so it both names things and orders events.
    pub fn next_number(&self) -> u64 {
        self.numbers.fetch_add(1, Relaxed) + 1
    }

    pub fn is_stormy(&self) -> bool {
        self.is_stormy.load(Relaxed)
    }

    /// Whether a fault with this rate strikes now.
    pub fn strikes(&self, rate: f64) -> bool {
        self.is_stormy() && self.dice.chance(rate)
    }

    /// How long a fault lasts.
    pub fn fault_span(&self) -> Duration {
        let longest = self.plan.hazards.longest;
        if self.dice.chance(0.3) { longest } else { self.dice.span(longest) }
    }

    /// Now and then, does `request` again: soon, or at any time until the storm is over.
    pub fn repeat<F>(self: &Arc<Self>, what: &'static str, request: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if !self.strikes(self.plan.hazards.repeats) {
            return;
        }
        let delay = self.dice.span(self.dice.one_of([seconds(1), self.plan.storm()]));
        let (world, request) = (self.clone(), request(self.clone()));
        tokio::spawn(async move {
            sleep(delay).await;
            if world.is_stormy() {
                world.count(what);
                request.await;
            }
        });
    }

    /// Waits between two steps of an actor, and through any lull. False once the storm is over.
    pub async fn next_step(&self) -> bool {
        sleep(self.dice.span(self.plan.think)).await;
        let until = *self.lull_until.lock();
        sleep_until(until).await;
        self.is_stormy()
    }

    /// Like [`Self::next_step`], but less often, and often ahead of those who sleep through a lull.
    pub async fn next_chore(&self) -> bool {
        sleep(self.dice.span(seconds(4))).await;
        let rest = self.lull_until.lock().saturating_duration_since(Instant::now());
        let lead = self.dice.one_of([Duration::ZERO, seconds(1), seconds(3), rest / 2]);
        sleep(rest.saturating_sub(lead)).await;
        self.is_stormy()
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Reports what is wrong on its face, with no need of the whole history.
    pub fn violate(&self, checker: Checker, what: String) {
        self.trace(format_args!("VIOLATION {checker}: {what}"));
        self.history().violations.push(Violation { checker, what });
    }

    pub fn count(&self, what: &'static str) {
        self.add(what, 1);
    }

    pub fn add(&self, what: &'static str, count: u64) {
        *self.counts.lock().entry(what).or_default() += count;
    }

    pub fn take_counts(&self) -> BTreeMap<&'static str, u64> {
        std::mem::take(&mut self.counts.lock())
    }

    pub fn trace(&self, event: fmt::Arguments) {
        if self.is_traced {
            println!("{:9.3} {event}", self.began.elapsed().as_secs_f64());
        }
    }

    pub fn living(&self) -> Vec<Arc<Process>> {
        self.processes.lock().clone()
    }
}
