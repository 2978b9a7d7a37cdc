//! On whose behalf a request is made.
//!
//! A relay reads one log for its writers and for its readers, through the same handle. So the cause
//! belongs to the work, and follows it as far as the [`Bucket`](crate::Bucket), which may count by it.

use tokio::task::futures::TaskLocalFuture;

tokio::task_local! {
    static CAUSE: Cause;
}

/// On whose behalf a request is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The process itself, or the writers that it serves.
    #[default]
    Own,
    /// Readers in other processes. Such a request gives way, and is copied only if it is unusually slow.
    Readers,
}

impl Cause {
    /// That of the work which is running.
    pub fn current() -> Self {
        CAUSE.try_with(|cause| *cause).unwrap_or_default()
    }

    /// Runs `work` for this cause. A task that it spawns does not inherit the cause.
    pub fn scope<F: Future>(self, work: F) -> TaskLocalFuture<Self, F> {
        CAUSE.scope(self, work)
    }
}
