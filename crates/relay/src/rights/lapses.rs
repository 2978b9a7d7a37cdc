//! Giving up on a proof whose requests hang or fail while others succeed. Its caller then tries
//! another, or goes to the bucket, which needs no proof.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::{LogId, Result, layout};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::Digest;
use crate::pings::stay_awake;

/// A proof is given up once so many other requests in a row have succeeded, this far apart.
const CONTROLS: u32 = 3;
const BETWEEN_CONTROLS: Duration = Duration::from_secs(1);
/// For this long no such proof is tried for that subject.
const LAPSE: Duration = Duration::from_secs(30);

/// The kind of request that a proof is held against.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Control {
    Get,
    Put,
    /// A put beside the log's segments. While that fails too, the bucket is no better a way.
    Segment,
}

/// A log, and for a voucher its tag: the store may fail one signer alone, and that must cost no other.
type Subject = (LogId, Option<Digest>);

/// When one kind of proof was last given up, for each subject.
pub(crate) struct Lapses {
    objects: Objects,
    control: Control,
    since: Mutex<BTreeMap<Subject, Instant>>,
}

impl Lapses {
    pub fn new(objects: Objects, control: Control) -> Self {
        Self { objects, control, since: Mutex::default() }
    }

    /// The result of a proof for this subject, unless it is given up.
    pub async fn bound<T, F>(&self, subject: Subject, proof: impl Fn() -> F) -> Option<Result<T>>
    where
        F: Future<Output = Result<T>>,
    {
        if self.since.lock().get(&subject).is_some_and(|at| at.elapsed() < LAPSE) {
            return None;
        }
        // The first try may only have been sent before the store recovered.
        let last_try = async {
            self.outwait(subject.0).await;
            timeout(self.between_controls(), proof()).await.inspect_err(|_| self.note(subject)).ok()
        };
        tokio::select! {
            biased;
            result = proof() => Some(result),
            result = async { Box::pin(last_try).await } => result,
        }
    }

    /// Gives up on this subject's proofs for a while.
    pub fn note(&self, subject: Subject) {
        let mut since = self.since.lock();
        since.retain(|_, at| at.elapsed() < LAPSE);
        since.insert(subject, Instant::now());
    }

    async fn outwait(&self, log: LogId) {
        let mut passed = 0;
        while passed < CONTROLS {
            // A proof that waits for its turn to be sent has not failed.
            self.objects.await_room().await;
            stay_awake(self.between_controls()).await;
            passed = if self.passes_control(log).await { passed + 1 } else { 0 };
        }
    }

    fn between_controls(&self) -> Duration {
        BETWEEN_CONTROLS.max(self.objects.usual_write() * 4)
    }

    async fn passes_control(&self, log: LogId) -> bool {
        let choice = self.objects.env().random();
        match self.control {
            Control::Put => self.objects.try_a_put(None, choice).await == Some(true),
            Control::Segment => self.objects.try_a_put(Some((log, 0)), choice).await == Some(true),
            Control::Get => {
                let key = layout::probe(choice);
                let get = timeout(BETWEEN_CONTROLS, self.objects.bucket().get(&key, None));
                matches!(get.await, Ok(Ok(_)))
            }
        }
    }
}
