//! What a process has lately heard from one relay.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::pacer::LONGEST_INTERVAL;
use super::{Health, LONG_QUEUE};

/// A relay that has not been pinged for this long, beyond the interval that it asked for, may no longer have a queue.
const NEWS_LIFE: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Contact {
    /// When it last replied to a call, or said that it was well.
    replied: Mutex<Option<Instant>>,
    /// When the last ping ended, and what came of it.
    pinged: Mutex<Option<(Instant, Health)>>,
    /// Held during a ping.
    pub pinging: tokio::sync::Mutex<()>,
}

impl Contact {
    pub fn note_reply(&self) {
        *self.replied.lock() = Some(Instant::now());
    }

    /// For how much of the time since `start` nothing good has been heard of it.
    pub fn silence_since(&self, start: Instant) -> Duration {
        self.replied.lock().map_or(start, |at| at.max(start)).elapsed()
    }

    pub fn note_ping(&self, health: Health) {
        let interval = health.interval.min(LONGEST_INTERVAL);
        *self.pinged.lock() = Some((Instant::now(), Health { interval, ..health }));
    }

    pub fn last_ping(&self) -> Option<(Instant, Health)> {
        *self.pinged.lock()
    }

    /// Whether it is well, but has more calls than it has time for.
    pub fn has_queue(&self) -> bool {
        self.last_ping().is_some_and(|(ended, health)| {
            health.is_up
                && health.queue > LONG_QUEUE
                && ended.elapsed() < health.interval + NEWS_LIFE
        })
    }
}
