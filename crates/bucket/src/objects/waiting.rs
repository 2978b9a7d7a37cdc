//! Keeps callers who queue behind one another to their own timeouts.
//!
//! Where one caller reads on behalf of many, the rest wait for a lock. In an outage each would then
//! take its turn at timing out, and the last of a hundred would wait a hundred timeouts.

use ledgerline_format::{Error, Result};
use tokio::time::{Instant, sleep_until};

use super::Objects;

impl Objects {
    /// Runs `work`, which may wait for the requests of other callers. It is dropped once it has had
    /// this handle's patience and a request has failed meanwhile. Work that is only long goes on.
    pub fn in_time<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        // Boxed because the work may be large, and a future would hold it twice.
        self.watch(Box::pin(work))
    }

    async fn watch<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let asked = Instant::now();
        tokio::select! {
            biased;
            result = work => result,
            why = self.overdue(asked) => {
                // Its own requests are dropped before they can fail, so it speaks for them.
                if !self.answered_within(self.policy.patience) {
                    self.note_failure(why.clone());
                }
                Err(Error::Unavailable(format!("{why}; try again")))
            }
        }
    }

    async fn overdue(&self, asked: Instant) -> String {
        sleep_until(asked + self.policy.patience).await;
        let mut failures = self.last_failure.subscribe();
        let failure = failures.wait_for(|it| it.as_ref().is_some_and(|(at, _)| *at > asked)).await;
        failure.ok().and_then(|it| it.clone()).map(|(_, why)| why).unwrap_or_default()
    }

    pub(super) fn note_failure(&self, why: String) {
        self.last_failure.send_replace(Some((Instant::now(), why)));
    }
}
