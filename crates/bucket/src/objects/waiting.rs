//! Keeps callers who queue behind one another to their own timeouts.
//!
//! Where one caller reads on behalf of many, the rest wait for a lock. In an outage each would then
//! take its turn at timing out, and the last of a hundred would wait a hundred timeouts.

use std::collections::BTreeMap;

use ledgerline_format::{Error, LogId, Result, layout};
use tokio::time::{Instant, sleep_until};

use super::Objects;

/// Beyond this many homes, the oldest failure is forgotten.
const MOST_REMEMBERED: usize = 4096;

/// For each log's home, when a request there last failed and why. The empty name stands for all.
pub(super) type Failures = BTreeMap<String, (Instant, String)>;

impl Objects {
    /// Runs `work`, which may wait for the requests of other callers. It is dropped once it has had
    /// this handle's patience and a request has failed meanwhile. Work that is only long goes on.
    pub fn in_time<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        // Boxed because the work may be large, and a future would hold it twice.
        self.watch(None, Box::pin(work))
    }

    /// The same for work on one log's objects, which a failure elsewhere does not end. Or one table
    /// that is out of reach would keep a handle from ever finishing a long read of another.
    pub fn in_time_at<T>(
        &self,
        log: LogId,
        work: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        self.watch(Some(log), Box::pin(work))
    }

    async fn watch<T>(
        &self,
        log: Option<LogId>,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let asked = Instant::now();
        tokio::select! {
            biased;
            result = work => result,
            why = self.overdue(log, asked) => {
                // Its own requests are dropped before they can fail, so it speaks for them.
                if !self.answered_within(self.policy.patience) {
                    self.note_failure("", why.clone());
                }
                Err(Error::Unavailable(format!("{why}; try again")))
            }
        }
    }

    async fn overdue(&self, log: Option<LogId>, asked: Instant) -> String {
        sleep_until(asked + self.policy.patience).await;
        let home = log.map(layout::home);
        let is_near = |its: &String| its.is_empty() || home.as_ref().is_none_or(|home| home == its);
        let since = |failures: &Failures| {
            let found = failures.iter().find(|(its, (at, _))| *at > asked && is_near(its));
            found.map(|(_, (_, why))| why.clone())
        };
        loop {
            let next = self.has_failed.notified();
            if let Some(why) = since(&self.failures.lock()) {
                return why;
            }
            next.await;
        }
    }

    pub(super) fn note_failure(&self, key: &str, why: String) {
        let depth = if key.starts_with("tables/") { 2 } else { 1 };
        let home = Vec::from_iter(key.split('/').take(depth)).join("/");
        let mut failures = self.failures.lock();
        failures.insert(home, (Instant::now(), why));
        if failures.len() > MOST_REMEMBERED {
            let oldest = failures.values().map(|(at, _)| *at).min();
            failures.retain(|_, (at, _)| Some(*at) > oldest);
        }
        self.has_failed.notify_waiters();
    }
}
