//! Lets calls in no faster than the process gets through them.
//!
//! A relay that starts every call at once has seconds of work ready to run, and a ping waits behind
//! it all. Its writers then take it for dead, and do far more harm through the bucket.
//!
//! No count of calls under way can prevent that: ten thousand to one table are less work than a
//! few hundred to a table each. So a few are let in for each round of the scheduler. The more there
//! is to run, the longer a round takes, and the rest wait here, where they cost nothing.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub struct Turnstile {
    turns: Semaphore,
    /// How long the last call waited.
    waited: Mutex<Duration>,
}

impl Turnstile {
    /// Lets in so many calls a round, for each of the runtime's threads.
    pub fn new(calls: usize) -> Self {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        Self { turns: Semaphore::new(calls * threads), waited: Mutex::default() }
    }

    pub async fn pass(&self) {
        let came = Instant::now();
        let _turn = self.turns.acquire().await;
        *self.waited.lock() = came.elapsed();
        tokio::task::yield_now().await;
    }

    /// About how long a call would wait now.
    pub fn queue(&self) -> Duration {
        if self.turns.available_permits() > 0 { Duration::ZERO } else { *self.waited.lock() }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn other_work_goes_ahead_of_a_crowd_of_calls() {
        let (turnstile, served) = (Arc::new(Turnstile::new(8)), Arc::new(AtomicUsize::new(0)));
        let calls = Vec::from_iter((0..1000).map(|_| {
            let (turnstile, served) = (turnstile.clone(), served.clone());
            tokio::spawn(async move {
                turnstile.pass().await;
                served.fetch_add(1, Relaxed);
            })
        }));
        let seen = served.clone();
        let ahead_of_a_ping = tokio::spawn(async move { seen.load(Relaxed) }).await.unwrap();
        assert!(ahead_of_a_ping <= 8, "{ahead_of_a_ping}");
        futures::future::join_all(calls).await;
        assert_eq!(served.load(Relaxed), 1000);
    }
}
