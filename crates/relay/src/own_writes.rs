//! How a relay finds out that it can read the bucket and not write to it.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::Relay;

const BETWEEN_TRIALS: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);
/// Each is on another shard of the store.
const FAILED_TRIALS: u64 = 6;

impl Relay {
    /// Makes no request until a write fails.
    pub(crate) async fn watch_own_writes(&self) -> Infallible {
        let (objects, cannot_write) = (self.writer().objects(), &self.membership.cannot_write);
        loop {
            objects.await_failed_write().await;
            let mut failures = 0;
            // In an outage reads fail too. Callers must not leave it in the moment that one ends.
            while timeout(PATIENCE, objects.fails_a_write(failures)).await == Ok(true)
                && self.relays.reaches_bucket(PATIENCE).await
            {
                failures += 1;
                if failures == FAILED_TRIALS {
                    tracing::error!("the relay cannot write to the bucket, and sends callers away");
                    cannot_write.store(true, Relaxed);
                }
                sleep(BETWEEN_TRIALS).await;
            }
            cannot_write.store(false, Relaxed);
            sleep(PATIENCE).await;
        }
    }
}
