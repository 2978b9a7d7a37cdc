//! The budget for leaving the relays for the bucket.
//!
//! Through the bucket a commit costs many times more, and the first to each log the most. If the
//! relays have only paused, a crowd that takes every log there keeps them slow once they are back. So
//! at first a process takes only a few logs there, and its other requests wait for a relay.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_format::LogId;
use tokio::time::Instant;

/// So many logs may go to the bucket within [`WINDOW`].
const LOGS: usize = 4;
const WINDOW: Duration = Duration::from_secs(10);
/// Relays that have all been silent for this long are gone, and there is no other way.
const GONE_AFTER: Duration = Duration::from_secs(1);
const PING_EVERY: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub(super) struct Fallback {
    /// When each log was taken to the bucket.
    taken: BTreeMap<LogId, Instant>,
    pinged: Option<Instant>,
}

impl Fallback {
    /// Whether a request to `log` may go to the bucket, now that no relay has answered for so long.
    pub fn allows(&mut self, log: LogId, silence: Duration) -> bool {
        if silence >= GONE_AFTER {
            return true;
        }
        self.taken.retain(|_, at| at.elapsed() < WINDOW);
        if self.taken.len() < LOGS {
            self.taken.entry(log).or_insert_with(Instant::now);
        }
        self.taken.contains_key(&log)
    }

    /// Whether the requests that are held back should have the relays pinged now.
    pub fn is_ping_due(&mut self) -> bool {
        let is_due = self.pinged.is_none_or(|at| at.elapsed() >= PING_EVERY);
        self.pinged = if is_due { Some(Instant::now()) } else { self.pinged };
        is_due
    }
}
