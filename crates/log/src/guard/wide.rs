//! What a process may spend on looks at many positions of one log.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// How many logs may make such looks at once.
const AT_ONCE: usize = 6;
/// A process asks again for no more segments than this in a second, however many logs it writes.
const RECHECKS_A_SECOND: u32 = 200;
/// It may save them up for so long.
const SAVED_FOR: Duration = Duration::from_secs(4);

/// Shared by all of a process's logs. Nobody waits for a turn: a log that gets none makes a narrow look.
#[derive(Debug)]
pub(crate) struct WideLooks {
    turns: Semaphore,
    /// When the rechecks so far will have been paid for.
    paid_at: Mutex<Option<Instant>>,
}

impl WideLooks {
    pub fn new() -> Self {
        Self { turns: Semaphore::new(AT_ONCE), paid_at: Mutex::default() }
    }

    pub(super) fn turn(&self) -> Option<SemaphorePermit<'_>> {
        self.turns.try_acquire().ok()
    }

    /// The same for so many gets of segments that the process has seen before.
    pub(super) fn turn_to_recheck(&self, gets: u64) -> Option<SemaphorePermit<'_>> {
        let (mut paid_at, now) = (self.paid_at.lock(), Instant::now());
        let from = paid_at.map_or(now, |at| at.max(now));
        let turn = (from - now < SAVED_FOR).then(|| self.turn()).flatten()?;
        *paid_at = Some(from + Duration::from_secs(gets) / RECHECKS_A_SECOND);
        Some(turn)
    }
}
