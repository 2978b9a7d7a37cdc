//! How long something usually takes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A sample this many times the usual is no bad luck: the store stopped, or has become slow.
const STALL: u32 = 4;

/// A running estimate of the time within which two requests in three finish.
#[derive(Debug)]
pub struct Latency(Mutex<Estimate>);

#[derive(Debug)]
struct Estimate {
    usual: Duration,
    last_stall: Option<Instant>,
}

impl Latency {
    /// An estimate that starts from a guess.
    pub fn new(guess: Duration) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Estimate { usual: guess, last_stall: None })))
    }

    /// The estimate.
    pub fn usual(&self) -> Duration {
        self.0.lock().usual
    }

    /// Takes in something that has just ended. Steps up twice as far as down, so it rests where a
    /// third of the samples lie above.
    pub fn observe(&self, sample: Duration) {
        let estimate = &mut *self.0.lock();
        let step = if sample <= estimate.usual {
            0.971
        } else if sample <= estimate.usual * STALL {
            1.06
        } else if estimate.last_stall.is_some_and(|ended| ended.elapsed() < sample) {
            // All that one outage held up are one piece of news, however many they are.
            1.0
        } else {
            estimate.last_stall = Some(Instant::now());
            1.2
        };
        let usual = estimate.usual.mul_f64(step);
        estimate.usual = usual.clamp(Duration::from_millis(2), Duration::from_secs(2));
    }
}

/// Where the times of requests of one size are noted.
#[derive(Clone, Debug)]
pub struct Gauge {
    pub latency: Arc<Latency>,
    /// What is left out of each sample.
    pub less: Duration,
    /// What the rest is divided by.
    pub units: f64,
}

impl Gauge {
    pub fn observe(&self, took: Duration) {
        self.latency.observe(took.saturating_sub(self.less).div_f64(self.units));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const GUESS: Duration = Duration::from_millis(50);

    #[tokio::test(start_paused = true)]
    async fn an_outage_counts_once() {
        let latency = Latency::new(GUESS);
        for held_ms in (300..5000).step_by(10) {
            latency.observe(Duration::from_millis(held_ms));
        }
        assert!(latency.usual() < GUESS * 2, "{:?}", latency.usual());
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_stays_slow_is_learned() {
        let (latency, slow) = (Latency::new(GUESS), Duration::from_secs(1));
        for _ in 0..12 {
            advance(slow).await;
            (0..10).for_each(|_| latency.observe(slow));
        }
        assert!(latency.usual() > slow.mul_f64(0.9), "{:?}", latency.usual());
    }
}
