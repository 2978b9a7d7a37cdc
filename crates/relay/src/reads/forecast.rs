//! Whether a new process that opens a table is about to write to it.
//!
//! Its first commit must wait for its pass, which it could write while the table is being opened. But
//! readers open tables too, and should write nothing. So a relay counts what its newcomers go on to do,
//! and advises an early pass only while most of them write. See journal/thin-clients.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// What happened this long ago counts for half.
const HALF_LIFE: Duration = Duration::from_secs(30);
/// Fewer writers than this are no crowd.
const FEWEST_WRITERS: f64 = 4.0;

#[derive(Debug)]
pub(crate) struct Forecast(Mutex<Counts>);

#[derive(Debug)]
struct Counts {
    newcomers: f64,
    writers: f64,
    at: Instant,
}

impl Forecast {
    pub fn new() -> Self {
        Self(Mutex::new(Counts { newcomers: 0.0, writers: 0.0, at: Instant::now() }))
    }

    /// Counts a newcomer, and says whether it will probably write.
    pub fn note_newcomer(&self) -> bool {
        let counts = &mut *self.0.lock();
        counts.fade();
        counts.newcomers += 1.0;
        counts.writers >= FEWEST_WRITERS.max(counts.newcomers / 2.0)
    }

    /// A newcomer has begun to write.
    pub fn note_writer(&self) {
        let counts = &mut *self.0.lock();
        counts.fade();
        counts.writers += 1.0;
    }
}

impl Counts {
    fn fade(&mut self) {
        let share = 0.5f64.powf(self.at.elapsed().div_duration_f64(HALF_LIFE));
        (self.newcomers, self.writers) = (self.newcomers * share, self.writers * share);
        self.at = Instant::now();
    }
}
