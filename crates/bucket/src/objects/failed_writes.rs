//! Finding out that this process cannot write to the bucket.

use bytes::Bytes;
use futures::TryFutureExt;
use ledgerline_format::layout;

use super::{Objects, Plan};
use crate::Failure;

/// A store that asks for less load is no better for anybody else.
fn is_a_fault(failure: &Failure) -> bool {
    !matches!(failure, Failure::Throttled(_) | Failure::TooOften(_))
}

impl Objects {
    /// Ends once a try of a write has failed, though a later try may succeed.
    pub async fn await_failed_write(&self) {
        self.write_has_failed.notified().await;
    }

    /// Whether one try of a harmless write fails. `choice` picks the store's shard.
    pub async fn fails_a_write(&self, choice: u64) -> bool {
        let put = self.bucket.put(&layout::clock_probe(choice), Bytes::new()).await;
        put.is_err_and(|failure| is_a_fault(&failure))
    }

    pub(super) async fn race_to_write<T, F>(
        &self,
        key: &str,
        plan: Plan,
        attempt: impl Fn() -> F,
    ) -> Result<T, Failure>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let noted = || {
            let failed = self.write_has_failed.clone();
            attempt().inspect_err(move |failure| {
                if is_a_fault(failure) {
                    failed.notify_one();
                }
            })
        };
        self.race(key, plan, noted).await
    }
}
