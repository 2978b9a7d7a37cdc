//! A running rate.

use std::time::Duration;

use tokio::time::Instant;

/// How much has lately come in a second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rate<const MEMORY_MS: u64>(Option<(f64, Instant)>);

impl<const MEMORY_MS: u64> Rate<MEMORY_MS> {
    /// It is an average over this long.
    const MEMORY: Duration = Duration::from_millis(MEMORY_MS);

    pub fn add(&mut self, amount: f64) {
        let now = Instant::now();
        let fade =
            |(rate, at): (f64, Instant)| rate * (-(now - at).div_duration_f64(Self::MEMORY)).exp();
        self.0 = Some((self.0.map_or(0.0, fade) + amount / Self::MEMORY.as_secs_f64(), now));
    }

    /// As of the last that came.
    pub fn get(self) -> f64 {
        self.0.map_or(0.0, |(rate, _)| rate)
    }
}
