//! Admission control: lets calls in no faster than the process gets through them.
//!
//! A relay that starts every call at once has seconds of work ready to run, and a ping waits behind
//! it all. Its writers then take it for dead, and do far more harm through the bucket.
//!
//! No count of calls under way can prevent that: ten thousand to one table are less work than a
//! few hundred to a table each. So a few are let in for each round of the scheduler. The more there
//! is to run, the longer a round takes, and the rest wait here, where they cost nothing.
//! They also wait here while earlier calls are waiting to send their requests to the bucket.

use std::time::Duration;

use ledgerline_bucket::Objects;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub struct Throttle {
    objects: Objects,
    turns: Semaphore,
    /// How long the last call waited.
    waited: Mutex<Duration>,
}

impl Throttle {
    /// Lets in so many calls a round, for each of the runtime's threads.
    pub fn new(objects: Objects, calls: usize) -> Self {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        Self { objects, turns: Semaphore::new(calls * threads), waited: Mutex::default() }
    }

    pub async fn pass(&self) {
        let came = Instant::now();
        let _turn = self.turns.acquire().await;
        self.objects.await_room().await;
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

    use ledgerline_bucket::testing::{Fault, Faults, Faulty};
    use ledgerline_bucket::{Env, Hedging, Memory, Policy};

    use super::*;

    const SLOW: Duration = Duration::from_millis(500);

    fn slow_bucket() -> Objects {
        let env = Env::simulated(1, Instant::now());
        let bucket =
            Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
        bucket.script(|_, _| Some(Fault::Stall(SLOW)));
        Objects::new(bucket, env, Policy { hedge: false, ..Policy::default() })
    }

    #[tokio::test(start_paused = true)]
    async fn calls_wait_outside_while_the_bucket_has_a_backlog() {
        let objects = slow_bucket();
        let throttle = Arc::new(Throttle::new(objects.clone(), 8));
        for _ in 0..10_000 {
            let (throttle, objects) = (throttle.clone(), objects.clone());
            tokio::spawn(async move {
                throttle.pass().await;
                objects.get("key", None, Hedging::Normal).await
            });
        }
        tokio::time::sleep(SLOW * 5).await;
        assert!(throttle.queue() >= SLOW * 4, "{:?}", throttle.queue());
    }

    #[tokio::test]
    async fn other_work_goes_ahead_of_a_crowd_of_calls() {
        let throttle = Arc::new(Throttle::new(slow_bucket(), 8));
        let served = Arc::new(AtomicUsize::new(0));
        let calls = Vec::from_iter((0..1000).map(|_| {
            let (throttle, served) = (throttle.clone(), served.clone());
            tokio::spawn(async move {
                throttle.pass().await;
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
