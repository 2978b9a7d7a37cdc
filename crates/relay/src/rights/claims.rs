//! The caller's end: signing vouchers, and holding on to what relays have granted.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use ledgerline_bucket::{Access, Hedging, Objects};
use ledgerline_commit::Delivery;
use ledgerline_format::{LogId, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::lapses::{Control, Lapses};
use super::{Door, Evidence, Intent, Proof, Voucher, secret};
use crate::sharing::{Sharing, Until};
use crate::{Call, Member, Relays, Reply};

/// A grant with less than this left is renewed in the background. The relay's own bound is longer.
const RENEWED_WITH: Duration = Duration::from_secs(12);
/// One with less than this could run out while a call is on its way.
const USED_WITH: Duration = Duration::from_secs(2);
/// A call that is refused so many times, each just after a grant, goes to the bucket.
const MOST_PROOFS: u32 = 4;
/// To sign may take a request for credentials or for a key.
const SIGNED_WITHIN: Duration = Duration::from_secs(5);
/// For this long after vouchers have proved useless, none is signed.
const UNSIGNED_FOR: Duration = Duration::from_mins(1);
/// A relay that cannot find this process's permit serves another lake, and is left alone for so long.
const SHUN: Duration = Duration::from_mins(5);

/// A relay's id, and a log.
type Claim = (u64, LogId);

/// What came of a proof.
#[derive(Clone, Debug)]
enum Outcome {
    Granted,
    /// The relay does not expect this process to write.
    Needless,
    /// The relay is to be left.
    Silent,
    Busy,
    Failed(String),
}

pub(crate) struct Claims {
    salt: OnceLock<[u8; 16]>,
    held: Mutex<Held>,
    proofs: Sharing<Claim, Outcome>,
    /// Of the puts of its permits.
    lapses: Lapses,
}

#[derive(Default)]
struct Held {
    until: BTreeMap<Claim, Instant>,
    /// How many were left when those that had run out were last dropped.
    kept: usize,
    /// When vouchers last proved useless, for each [`Access`].
    unsigned: [Option<Instant>; 2],
    insists: bool,
}

impl Claims {
    pub fn new(objects: Objects) -> Self {
        let (salt, held) = Default::default();
        Self { salt, held, proofs: Sharing::new(1), lapses: Lapses::new(objects, Control::Segment) }
    }

    /// This process has no way but a relay, and so gives up on no permit.
    pub fn insist(&self) {
        self.held.lock().insists = true;
    }

    /// Whether a voucher is worth signing.
    pub fn may_sign(&self, access: Access) -> bool {
        self.held.lock().unsigned[access as usize].is_none_or(|at| at.elapsed() >= UNSIGNED_FOR)
    }

    /// This process cannot sign, or not for the address at which the relays reach the bucket.
    fn stop_signing(&self) {
        self.held.lock().unsigned = [Some(Instant::now()); 2];
    }

    /// The same for one kind of voucher, which relays refuse for some other reason.
    pub fn stop_signing_to(&self, access: Access) {
        self.held.lock().unsigned[access as usize] = Some(Instant::now());
    }

    fn left(&self, claim: Claim) -> Duration {
        self.held.lock().until.get(&claim).map_or(Duration::ZERO, |until| *until - Instant::now())
    }

    /// Whether a right is lacking or about to run out, and no proof of it is under way.
    pub(super) fn is_due(&self, relay: &Member, log: LogId) -> bool {
        let claim = (relay.id(), log);
        self.left(claim) < RENEWED_WITH && !self.proofs.is_at_work(&claim)
    }

    /// The relay counts from a little earlier. If that matters, it only asks for another proof.
    pub(super) fn hold(&self, relay: &Member, log: LogId, left: Duration) {
        let (claim, until) = ((relay.id(), log), Instant::now() + left.min(super::LIFETIME));
        let held = &mut *self.held.lock();
        if held.until.len() > held.kept * 2 {
            held.until.retain(|_, until| Instant::now() < *until);
            held.kept = held.until.len();
        }
        held.until.insert(claim, until);
    }
}

/// Shows no secret.
impl std::fmt::Debug for Claims {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Claims").finish_non_exhaustive()
    }
}

impl Relays {
    /// A voucher for one relay, unless this process cannot sign.
    pub(crate) async fn sign(&self, relay: &Member, log: LogId, door: Door) -> Option<Voucher> {
        let access = if door == Door::Permit { Access::Write } else { Access::Read };
        self.claims.may_sign(access).then_some(())?;
        let salt = *self.claims.salt.get_or_init(|| secret(self.objects.env()));
        let signing = Voucher::sign(&**self.objects.bucket(), relay, log, door, salt);
        let voucher = timeout(SIGNED_WITHIN, signing).await.ok().flatten();
        if voucher.is_none() {
            self.claims.stop_signing();
        }
        voucher
    }

    /// As [`Self::call`], once the relay has granted this process the logs that the call needs. The
    /// error is the bucket's, to a put of a permit.
    pub(crate) async fn call_with_rights(
        self: &Arc<Self>,
        relay: &Member,
        call: &Call,
        delivery: &Delivery,
    ) -> Result<Option<Reply>> {
        let (logs, mut proofs) = (call.needed_logs(), 0);
        while proofs < MOST_PROOFS {
            if let Some(refusal) = self.prove_all(relay, &logs).await? {
                return Ok(refusal);
            }
            let sent = Instant::now();
            match Box::pin(self.call(relay, call, delivery)).await {
                Some(Reply::Unproven) => {}
                reply => return Ok(reply),
            }
            let held = &mut self.claims.held.lock().until;
            for log in &logs {
                held.remove(&(relay.id(), *log));
            }
            // A grant may rightly run out while a call waits for a relay that is full.
            proofs += u32::from(sent.elapsed() < USED_WITH);
        }
        Ok(Some(Reply::Failed("the relay forgets this writer's rights".to_owned())))
    }

    /// None once all of these logs are granted. Otherwise, what stands for the reply to a call.
    pub(crate) async fn prove_all(
        self: &Arc<Self>,
        relay: &Member,
        logs: &[LogId],
    ) -> Result<Option<Option<Reply>>> {
        let is_lacking = |log: &&LogId| {
            self.prove_soon(relay, **log, Intent::Write);
            self.claims.left((relay.id(), **log)) < USED_WITH
        };
        let prove = async |log: &LogId| loop {
            return Ok(match self.prove(relay, *log, Intent::Write).await? {
                Outcome::Granted => None,
                // It has joined a proof that was sent in case this process would write.
                Outcome::Needless => continue,
                Outcome::Silent => Some(None),
                Outcome::Busy => Some(Some(Reply::Busy)),
                Outcome::Failed(why) => Some(Some(Reply::Failed(why))),
            });
        };
        let lacking =
            Vec::from_iter(logs.iter().filter(is_lacking).map(|log| Box::pin(prove(log))));
        try_join_all(lacking).await.map(|refusals| refusals.into_iter().flatten().next())
    }

    /// Proves a right in the background, unless it is held for a while yet. The commit will meet any failure.
    pub(crate) fn prove_soon(self: &Arc<Self>, relay: &Member, log: LogId, intent: Intent) {
        if self.claims.is_due(relay, log) {
            drop(self.prove(relay, log, intent).now_or_never());
        }
    }

    /// Once polled, it goes on by itself.
    async fn prove(
        self: &Arc<Self>,
        relay: &Member,
        log: LogId,
        intent: Intent,
    ) -> Result<Outcome> {
        let (relays, its) = (self.clone(), relay.clone());
        let work = async move { relays.prove_somehow(&its, log, intent).await };
        Ok(self.claims.proofs.run((relay.id(), log), Until::ItEnds, work).await?.0)
    }

    /// By a voucher, and if that gets nowhere, by a permit of its own.
    async fn prove_somehow(
        self: &Arc<Self>,
        relay: &Member,
        log: LogId,
        intent: Intent,
    ) -> Result<Outcome> {
        if let Some(voucher) = self.sign(relay, log, Door::Permit).await {
            let (sent, show) =
                (Instant::now(), |it| self.show(relay, log, Evidence::Voucher(it), intent));
            let mut reply = show(voucher.clone()).await;
            if matches!(reply, Some(Reply::Stranger)) && self.renew_nonces(sent).await {
                reply = show(voucher).await;
            }
            match reply {
                Some(Reply::Foreign) => self.claims.stop_signing(),
                // A slow store can cause either, so the next proof is a voucher again.
                Some(Reply::Unproven | Reply::Stranger) => {}
                reply => return Ok(outcome(reply)),
            }
        }
        if intent == Intent::Perhaps {
            return Ok(Outcome::Needless);
        }
        self.put_permit(relay, log).await
    }

    async fn put_permit(self: &Arc<Self>, relay: &Member, log: LogId) -> Result<Outcome> {
        let sent = Instant::now();
        let challenge = match self.show(relay, log, Evidence::None, Intent::Write).await {
            Some(Reply::Challenge(challenge)) => challenge,
            reply => return Ok(outcome(reply)),
        };
        let (key, lapses) = (challenge.permit(relay, log), &self.claims.lapses);
        let put = || self.objects.put(&key, Bytes::new(), Hedging::Prompt);
        let insists = self.claims.held.lock().insists;
        let put = if insists { Some(put().await) } else { lapses.bound((log, None), put).await };
        if put.transpose().inspect_err(|_| lapses.note((log, None)))?.is_none() {
            return Ok(Outcome::Failed("a permit could not be written".to_owned()));
        }
        Ok(match self.show(relay, log, Evidence::Permit(challenge), Intent::Write).await {
            Some(Reply::Stranger) if !self.is_one() => {
                self.shun(relay, sent + SHUN);
                Outcome::Silent
            }
            reply => outcome(reply),
        })
    }

    /// Sends a proof, and holds on to any grant.
    async fn show(
        self: &Arc<Self>,
        relay: &Member,
        log: LogId,
        evidence: Evidence,
        intent: Intent,
    ) -> Option<Reply> {
        let call = Call::Prove(Proof { log, evidence, intent, nonces: self.nonces() });
        let reply = self.call(relay, &call, &Delivery::default()).await?;
        if let Reply::Proven(left) = reply {
            self.claims.hold(relay, log, left);
        }
        Some(reply)
    }
}

fn outcome(reply: Option<Reply>) -> Outcome {
    match reply {
        Some(Reply::Proven(_)) => Outcome::Granted,
        Some(Reply::Ready) => Outcome::Needless,
        Some(Reply::Busy) => Outcome::Busy,
        Some(Reply::Failed(why)) => Outcome::Failed(why),
        Some(_) => Outcome::Failed("the relay finds no proof of this writer's rights".to_owned()),
        None => Outcome::Silent,
    }
}
