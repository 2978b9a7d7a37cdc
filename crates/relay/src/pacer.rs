//! Sharing out the pings that a relay can afford to answer.
//!
//! Every waiting writer wants to know at once if its relay freezes, and thousands of them asking
//! would take all its time. So each answer books the caller's next ping, at the first free moment.
//! However large the crowd, its pings then come at one rate, and evenly.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// For each thread.
const PINGS_A_SECOND: u32 = 1000;
/// No writer goes longer than this without asking, whatever it is told.
pub(super) const LONGEST_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Pacer {
    booked_until: Mutex<Instant>,
}

impl Pacer {
    pub fn new() -> Self {
        Self { booked_until: Mutex::new(Instant::now()) }
    }

    /// How long a caller who has just pinged should wait before it pings again.
    pub fn book(&self) -> Duration {
        let threads = tokio::runtime::Handle::current().metrics().num_workers() as u32;
        let (now, mut until) = (Instant::now(), self.booked_until.lock());
        let interval = until.duration_since(now).min(LONGEST_INTERVAL);
        *until = now + interval + Duration::from_secs(1) / (PINGS_A_SECOND * threads);
        interval
    }
}
