//! The relay's end of a writer's proof. What it grants, it checks from memory for each commit.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use ledgerline_bucket::Hedging;
use ledgerline_format::{LogId, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::vouchers::Right;
use super::{CallerKey, Evidence, Intent, LIFETIME, Nonce, Proof, RENEWED_WITH};
use crate::sharing::Until;
use crate::{Relay, Reply};

/// A grant waits no longer for the look for lost segments.
const RECHECKED_WITHIN: Duration = Duration::from_secs(1);

/// Until when each caller may write each log.
#[derive(Debug, Default)]
pub(crate) struct Grants {
    /// How many it has given, for either kind of proof.
    pub count: AtomicU64,
    held: Mutex<BTreeMap<[u8; 32], BTreeMap<LogId, Instant>>>,
}

impl Grants {
    fn grant(&self, caller: CallerKey, log: LogId, until: Instant) -> Reply {
        self.count.fetch_add(1, Relaxed);
        if let Some(caller) = caller {
            let mut grants = self.held.lock();
            let held = grants.entry(caller).or_default().entry(log).or_insert(until);
            *held = until.max(*held);
        }
        Reply::Proven(until - Instant::now())
    }

    /// Whether the caller may write all of these logs.
    pub fn allow(&self, caller: CallerKey, logs: &[LogId]) -> bool {
        let (Some(caller), now) = (caller, Instant::now()) else { return true };
        let grants = self.held.lock();
        logs.iter().all(|log| grants.get(&caller).and_then(|its| its.get(log)) > Some(&now))
    }

    /// Whether the caller has lately been granted any log. No other may make the relay hold a large call.
    #[cfg(feature = "http")]
    pub fn knows(&self, caller: &[u8; 32]) -> bool {
        self.held.lock().contains_key(caller)
    }

    fn tidy(&self) {
        let now = Instant::now();
        self.held.lock().retain(|_, logs| {
            logs.retain(|_, until| now < *until);
            !logs.is_empty()
        });
    }
}

impl Relay {
    /// The answer to a proof, if that needs no request and no other thread.
    pub(crate) fn grant_from_memory(&self, caller: CallerKey, proof: &Proof) -> Option<Reply> {
        let Evidence::Voucher(voucher) = &proof.evidence else { return None };
        self.rights.check_nonces(&proof.nonces).ok()?;
        (self.relays.is_owner(proof.log) && self.is_ready_for(proof.log)).then_some(())?;
        let left = self.rights.vouchers.left(Right::to_write(proof.log, voucher));
        (left >= RENEWED_WITH).then(|| {
            self.will_write(proof);
            self.rights.grants.grant(caller, proof.log, Instant::now() + left)
        })
    }

    /// Whether a log is open, and a commit to it needs no look first.
    fn is_ready_for(&self, log: LogId) -> bool {
        let logs = self.writer().logs();
        logs.has_read(log) && !logs.log(log).must_recheck()
    }

    /// Judges a proof, and meanwhile makes ready for the commit that is to follow.
    pub(crate) async fn grant(&self, caller: CallerKey, proof: Proof) -> Result<Reply> {
        let will_write = self.rights.check_nonces(&proof.nonces).is_ok() && self.will_write(&proof);
        let log = proof.log;
        let ready = OptionFuture::from(will_write.then_some(async {
            // Its commit will meet any failure.
            if self.make_ready_for(log).await == Ok(true) {
                self.reads.open_soon(log);
            }
        }));
        join(self.judge(caller, proof, will_write), ready).await.0
    }

    /// The grant or the refusal. A permit is put only for one who `will_write`.
    pub(super) async fn judge(
        &self,
        caller: CallerKey,
        proof: Proof,
        will_write: bool,
    ) -> Result<Reply> {
        let (rights, log) = (&self.rights, proof.log);
        // A new process has waited for the roster too, so its first commit is the slowest of all.
        let hedging =
            if proof.intent == Intent::Perhaps { Hedging::Copies(2) } else { Hedging::Prompt };
        let until = match (proof.evidence, rights.check_nonces(&proof.nonces)) {
            (Evidence::Voucher(_), Err(refusal)) => Err(*refusal),
            (Evidence::Voucher(voucher), Ok(())) => {
                let right = Right::to_write(log, &voucher);
                let refusal = match rights.vouchers.left(right) {
                    left if left >= RENEWED_WITH => None,
                    _ if will_write => {
                        Box::pin(rights.vouchers.check(right, &voucher, hedging)).await?
                    }
                    _ => Some(Reply::Ready),
                };
                refusal.map_or(Ok(Instant::now() + rights.vouchers.left(right)), Err)
            }
            (Evidence::None, _) => Err(Reply::Challenge(rights.permits.challenge(caller))),
            (Evidence::Permit(shown), _) => {
                Box::pin(rights.permits.check(caller, log, shown)).await?
            }
        };
        Ok(until.map_or_else(|refusal| refusal, |until| rights.grants.grant(caller, log, until)))
    }

    /// Counts the caller for the forecast, and says whether its put is worth sending.
    fn will_write(&self, proof: &Proof) -> bool {
        proof.intent == Intent::Write
            || self.rights.forecast.note_newcomer()
            || self.has_written(proof)
    }

    /// Credentials that write are shared with those who do, so their permit is seldom put in vain.
    pub(super) fn has_written(&self, proof: &Proof) -> bool {
        matches!(&proof.evidence, Evidence::Voucher(it) if self.rights.vouchers.has_written(it))
    }

    /// A newcomer has begun to write.
    pub(crate) fn note_debut(&self, nonces: &[Nonce]) -> Reply {
        if self.rights.check_nonces(nonces).is_ok() {
            self.rights.forecast.note_writer();
        }
        Reply::Ready
    }

    /// Looks for the log's lost segments, or else proves this relay's own right to the one that has it, as
    /// a coordinator must for each part. Nothing is done for an id that may have been made up.
    /// Says whether the log is this relay's.
    pub(super) async fn make_ready_for(&self, log: LogId) -> Result<bool> {
        let lake = self.writer().logs().lake().cached();
        if matches!(log, LogId::Table(it) if !lake.is_some_and(|lake| lake.state.catalog.knows(it)))
        {
            return Ok(false);
        }
        if let Some(owner) = self.relays.owner(log).await {
            self.relays.prove_soon(&owner, log, Intent::Write);
            return Ok(false);
        }
        if let Some(look) = self.writer().logs().log(log).recheck_ahead() {
            let look = self.rights.rechecks.run(log, Until::ItEnds, look);
            timeout(RECHECKED_WITHIN, look).await.ok().transpose()?;
        }
        Ok(true)
    }

    /// Forgets what has run out, and deletes the permits that have served. A full sweep takes the rest.
    pub(crate) async fn keep_rights_tidy(&self) -> Infallible {
        let (objects, rights) = (self.writer().objects().low_priority(), &self.rights);
        let mut spent = Vec::new();
        loop {
            objects.pause(LIFETIME).await;
            rights.grants.tidy();
            // A round later, so that no late copy of a put follows its delete.
            let served = [rights.vouchers.tidy(), rights.permits.tidy()].concat();
            let mut old = std::mem::replace(&mut spent, served);
            old.sort();
            old.dedup();
            if !old.is_empty()
                && let Ok(Err(error)) = timeout(LIFETIME, objects.delete_slowly(&old)).await
            {
                tracing::warn!(%error, "old permits could not be deleted");
            }
        }
    }
}
