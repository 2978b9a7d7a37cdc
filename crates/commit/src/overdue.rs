//! Checkpoints that earlier processes began, and never finished.
//!
//! A checkpoint is written in the background, and a process may end at any time after its commit
//! has returned, with no chance to close. If all of a log's writers do, it is never checkpointed,
//! and each reads more of it than the last. So a process that finds a log far behind holds back
//! one answer until its checkpoint is done. One that lives on is never held up again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

const LONGEST_WAIT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Overdue {
    checkpoints: TaskTracker,
    has_waited: AtomicBool,
}

impl Overdue {
    pub fn new() -> Self {
        let checkpoints = TaskTracker::new();
        checkpoints.close(); // It still counts, and a wait ends as soon as it is empty.
        Self { checkpoints, has_waited: false.into() }
    }

    /// A checkpoint is waited for until this is dropped.
    pub fn begin(&self) -> TaskTrackerToken {
        self.checkpoints.token()
    }

    /// For a request that has its outcome, which no delay may change.
    pub async fn wait(&self, deadline: Instant) {
        if !self.checkpoints.is_empty() && !self.has_waited.swap(true, Relaxed) {
            let end = deadline.min(Instant::now() + LONGEST_WAIT);
            let _ = timeout_at(end, self.checkpoints.wait()).await;
        }
    }
}
