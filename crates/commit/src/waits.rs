//! One timeout for all the waits of a write, however many tries it makes.
//!
//! The work between tries, such as a pass over the rows that it has missed, does not count. That
//! grows with the write, and a large one must not be refused for its size.

use std::cell::Cell;
use std::time::Duration;

use ledgerline_format::Result;
use tokio::time::Instant;

use crate::send::timed_out;

tokio::task_local! {
    static WAITED: Cell<Duration>;
}

/// Runs a write whose [`Wait`]s share one timeout.
pub(crate) fn with_one_timeout<F: Future>(write: F) -> impl Future<Output = F::Output> {
    WAITED.scope(Cell::default(), write)
}

/// A wait for committers, which lasts until it is dropped.
#[derive(Debug)]
pub(crate) struct Wait {
    began: Instant,
    pub deadline: Instant,
}

impl Wait {
    /// Fails if the earlier waits of its write have used up the timeout.
    pub fn begin(timeout: Duration) -> Result<Self> {
        let (began, waited) = (Instant::now(), WAITED.try_with(Cell::get).unwrap_or_default());
        let left = timeout.checked_sub(waited).ok_or_else(timed_out)?;
        Ok(Self { began, deadline: began + left })
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let _ = WAITED.try_with(|waited| waited.update(|it| it + self.began.elapsed()));
    }
}
