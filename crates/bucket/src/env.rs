//! Time and chance, passed in so that a simulation can replay them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_format::Time;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// A process's wall clock and source of randomness. Waiting goes through Tokio's clock.
#[derive(Clone)]
pub struct Env {
    clock: Arc<dyn Fn() -> Time + Send + Sync>,
    random: Arc<Mutex<StdRng>>,
}

impl Env {
    /// The machine's own. A forked child must make a new one, or it repeats its parent's ids.
    #[allow(clippy::disallowed_methods, reason = "the one place where they come in")]
    pub fn system() -> Self {
        let clock = || Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { clock: Arc::new(clock), random: Arc::new(Mutex::new(StdRng::from_os_rng())) }
    }

    /// One that repeats itself.
    pub fn seeded(seed: u64, clock: impl Fn() -> Time + Send + Sync + 'static) -> Self {
        Self { clock: Arc::new(clock), random: Arc::new(Mutex::new(StdRng::seed_from_u64(seed))) }
    }

    /// One that repeats itself, with a wall clock that starts in 2027 and follows Tokio's.
    pub fn simulated(seed: u64, began: tokio::time::Instant) -> Self {
        Self::seeded(seed, move || Time(1_800_000_000_000_000) + began.elapsed())
    }

    /// The wall clock, which may be wrong and may jump.
    pub fn now(&self) -> Time {
        (self.clock)()
    }

    /// Random bits.
    pub fn random(&self) -> u64 {
        self.random.lock().random()
    }

    /// Between a half and one and a half times `span`.
    pub fn jitter(&self, span: Duration) -> Duration {
        span.mul_f64(self.random.lock().random_range(0.5..1.5))
    }
}

impl std::fmt::Debug for Env {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Env").finish_non_exhaustive()
    }
}
