//! Whether a new process that opens a table is about to write to it.
//!
//! Its first commit must wait for the put of a permit, which can go while the table is being opened. But
//! readers open tables too, and should write nothing. So a relay counts what its newcomers go on to do,
//! and sends their vouchers early only while most of them write. See journal/thin-clients.md.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// What happened this long ago counts for half.
const HALF_LIFE: Duration = Duration::from_secs(30);
/// Fewer processes than this are no crowd.
const CROWD: usize = 4;
/// A crowd that comes at once has yet to show what it will do. So many of it are taken for writers.
const BENEFIT_OF_DOUBT: f64 = 64.0;

#[derive(Debug)]
pub(crate) struct Forecast {
    counts: Mutex<Counts>,
    /// Each description under way has a clone.
    opening: Arc<()>,
}

#[derive(Debug)]
struct Counts {
    newcomers: f64,
    writers: f64,
    at: Instant,
}

impl Forecast {
    pub fn new() -> Self {
        let counts = Counts { newcomers: 0.0, writers: 0.0, at: Instant::now() };
        Self { counts: Mutex::new(counts), opening: Arc::default() }
    }

    /// Keep the result while a table is being described.
    pub fn note_opening(&self) -> Arc<()> {
        self.opening.clone()
    }

    /// Counts a newcomer, and says whether it will probably write.
    pub fn note_newcomer(&self) -> bool {
        let counts = &mut *self.counts.lock();
        counts.fade();
        counts.newcomers += 1.0;
        let excess = counts.newcomers - 2.0 * counts.writers;
        counts.writers >= CROWD as f64 && excess <= 0.0
            || Arc::strong_count(&self.opening) > CROWD && excess <= BENEFIT_OF_DOUBT
    }

    /// A newcomer has begun to write.
    pub fn note_writer(&self) {
        let counts = &mut *self.counts.lock();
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
