//! Giving up on a proof whose requests hang or fail while others succeed. Its caller then goes to the
//! bucket, which needs no proof, and knows the caller's rights itself.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::{LogId, Result, layout};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::pings::stay_awake;

/// A proof is given up once so many other requests in a row have succeeded, this far apart.
const CONTROLS: u32 = 3;
const BETWEEN_CONTROLS: Duration = Duration::from_secs(1);
/// For this long nobody waits for that log's proofs, unless one succeeds.
const LAPSE: Duration = Duration::from_secs(30);

/// The kind of request that a proof is held against.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Control {
    Get,
    Put,
}

/// When one kind of proof was last given up, for each log.
#[derive(Debug)]
pub(crate) struct Lapses {
    objects: Objects,
    control: Control,
    since: Mutex<BTreeMap<LogId, Instant>>,
}

impl Lapses {
    pub fn new(objects: Objects, control: Control) -> Self {
        Self { objects, control, since: Mutex::default() }
    }

    /// The result of a proof for these logs, unless it is given up. It must go on once it is polled.
    pub async fn bound<T>(
        &self,
        logs: &[LogId],
        proof: impl Future<Output = Result<T>>,
    ) -> Option<Result<T>> {
        let result = tokio::select! {
            biased;
            result = proof => result,
            () = async { Box::pin(self.outwait(logs)).await } => return None,
        };
        if result.is_ok() {
            self.since.lock().retain(|log, _| !logs.contains(log));
        }
        Some(result)
    }

    /// Gives up on these logs' proofs for a while.
    pub fn note(&self, logs: &[LogId]) {
        let mut since = self.since.lock();
        since.retain(|_, at| at.elapsed() < LAPSE);
        since.extend(logs.iter().map(|log| (*log, Instant::now())));
    }

    async fn outwait(&self, logs: &[LogId]) {
        let has_lapsed = |log| self.since.lock().get(log).is_some_and(|at| at.elapsed() < LAPSE);
        if logs.iter().any(has_lapsed) {
            return;
        }
        let mut passed = 0;
        while passed < CONTROLS {
            // A proof that waits for its turn to be sent has not failed.
            self.objects.await_room().await;
            stay_awake(BETWEEN_CONTROLS.max(self.objects.usual_write() * 4)).await;
            passed = if self.passes_control().await { passed + 1 } else { 0 };
        }
        self.note(logs);
    }

    async fn passes_control(&self) -> bool {
        let choice = self.objects.env().random();
        match self.control {
            Control::Put => self.objects.try_a_put(None, choice).await == Some(true),
            Control::Get => {
                let key = layout::probe(choice);
                let get = timeout(BETWEEN_CONTROLS, self.objects.bucket().get(&key, None));
                matches!(get.await, Ok(Ok(_)))
            }
        }
    }
}
