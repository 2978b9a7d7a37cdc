//! Vouchers: a get or a put in a log's folder, which a caller signs and a relay sends.
//!
//! Only success shows a right. It is kept under the caller's *tag*, a digest of its credentials that
//! nobody without them can work out. So the store is asked once a minute for each credential and log,
//! however many handles there are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_bucket::{Access, Bucket, Errand, Hedging, Objects, Redemption};
use ledgerline_format::{LogId, Result, layout};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::lapses::{Control, Lapses};
use super::{Digest, LIFETIME, RENEWED_WITH, digest};
use crate::sharing::{Sharing, Until};
use crate::{Member, Reply};

/// Of gets, and of puts. Keeps callers from turning the relay's whole budget of requests against it.
const AT_ONCE: usize = 512;
/// It must fit in a reader's call. One with a session token has a kilobyte or two.
const LONGEST_REQUEST: usize = 12 << 10;

/// The object that a voucher is for. A store may say that one is missing to those who may not read
/// it, so a reader needs one that is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Door {
    Bookmark,
    /// Until a new log has a bookmark.
    FirstSegment,
    /// A writer's, which it puts.
    Permit,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Voucher {
    #[serde(with = "serde_bytes")]
    tag: Digest,
    /// Without it, whoever lists the permits could test guesses of a weak secret.
    #[serde(with = "serde_bytes")]
    salt: [u8; 16],
    door: Door,
    request: String,
}

impl Voucher {
    /// None if the bucket's credentials cannot sign.
    pub(super) async fn sign(
        bucket: &dyn Bucket,
        relay: &Member,
        log: LogId,
        door: Door,
        salt: [u8; 16],
    ) -> Option<Self> {
        let tag = digest("tag", relay, &[&bucket.credential().await?]);
        let mut voucher = Self { tag, salt, door, request: String::new() };
        voucher.request = bucket.sign(&voucher.errand(relay, log)).await?;
        (voucher.request.len() <= LONGEST_REQUEST).then_some(voucher)
    }

    /// Whether one call has room for both.
    pub(super) fn fits_beside(&self, other: &Self) -> bool {
        self.request.len() + other.request.len() <= LONGEST_REQUEST
    }

    /// It covers the relay and the tag, so the voucher serves no other of either.
    fn errand(&self, relay: &Member, log: LogId) -> Errand {
        let name = digest("voucher", relay, &[&self.tag, &self.salt]);
        let (access, key) = match self.door {
            Door::Bookmark => (Access::Read, layout::bookmark(log)),
            Door::FirstSegment => (Access::Read, layout::segment(log, 1)),
            Door::Permit => (Access::Write, layout::permit(log, &name)),
        };
        Errand { access, key, purpose: hex::encode(name), body: Bytes::new() }
    }
}

/// Shows no secret.
impl std::fmt::Debug for Voucher {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Voucher").field(&self.door).finish()
    }
}

/// What one credential may do to one log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Right(Digest, Access, LogId);

impl Right {
    pub fn to_read(log: LogId, voucher: &Voucher) -> Self {
        Self(voucher.tag, Access::Read, log)
    }

    pub fn to_write(log: LogId, voucher: &Voucher) -> Self {
        Self(voucher.tag, Access::Write, log)
    }
}

/// The rights that a relay's store has lately confirmed.
pub(crate) struct Vouchers {
    shared: Arc<Shared>,
    checks: Sharing<Right, Redemption>,
    is_off: AtomicBool,
}

struct Shared {
    objects: Objects,
    me: Member,
    good_until: Mutex<BTreeMap<Right, Instant>>,
    /// The permits that it has put since it last tidied.
    written: Mutex<Vec<String>>,
    /// Both are by [`Access`].
    turns: [Semaphore; 2],
    lapses: [Lapses; 2],
}

impl Vouchers {
    pub(super) fn new(objects: Objects, me: Member) -> Self {
        let lapses = [Control::Get, Control::Put].map(|it| Lapses::new(objects.clone(), it));
        let (good_until, written) = Default::default();
        let turns = [AT_ONCE; 2].map(Semaphore::new);
        let shared = Arc::new(Shared { objects, me, good_until, written, turns, lapses });
        Self { shared, checks: Sharing::new(1), is_off: AtomicBool::new(false) }
    }

    /// From now on callers are treated as if they could not sign.
    #[cfg(feature = "http")]
    pub fn turn_off(&self) {
        self.is_off.store(true, Relaxed);
    }

    /// For how much longer a right counts.
    pub(super) fn left(&self, right: Right) -> Duration {
        let until = self.shared.good_until.lock().get(&right).copied();
        until.map_or(Duration::ZERO, |until| until - Instant::now())
    }

    /// Whether these credentials have lately been shown to write any log.
    pub(super) fn has_written(&self, voucher: &Voucher) -> bool {
        let (first, rights) =
            (Right::to_write(LogId::Lake, voucher), self.shared.good_until.lock());
        rights.range(first..).next().is_some_and(|(right, _)| right.0 == voucher.tag)
    }

    /// The refusal to give a reader, unless it may read the log. A right that is running out is
    /// renewed in the background.
    pub async fn check_reader(&self, log: LogId, voucher: &Voucher) -> Result<Option<Reply>> {
        let right = Right::to_read(log, voucher);
        let check = || self.check(right, voucher, Hedging::Prompt);
        match self.left(right) {
            Duration::ZERO => return Box::pin(check()).await,
            left if left < RENEWED_WITH => drop(check().now_or_never()),
            _ => {}
        }
        Ok(None)
    }

    /// Has the store judge a voucher, and gives the refusal if there is one. Once polled, it goes on
    /// by itself.
    pub(super) async fn check(
        &self,
        right @ Right(_, access, log): Right,
        voucher: &Voucher,
        hedging: Hedging,
    ) -> Result<Option<Reply>> {
        let errand = voucher.errand(&self.shared.me, log);
        if errand.access != access || self.is_off.load(Relaxed) {
            return Ok(Some(Reply::Foreign));
        }
        let send = || {
            let (errand, request) = (errand.clone(), voucher.request.clone());
            let work = self.shared.clone().send(right, errand, request, hedging);
            self.checks.run(right, Until::ItEnds, work)
        };
        let redemption = match send().await? {
            // That was another handle's voucher, whose clock may be wrong.
            (Redemption::Refused, false) => send().await?.0,
            (redemption, _) => redemption,
        };
        Ok(match redemption {
            Redemption::Granted(_) if !self.left(right).is_zero() => None,
            Redemption::Granted(_) => Some(Reply::Busy),
            Redemption::Missing => Some(Reply::NoDoor),
            Redemption::Refused => Some(Reply::Unproven),
            Redemption::Foreign => Some(Reply::Foreign),
        })
    }

    /// Forgets the rights that have run out, and gives the permits to delete.
    pub(super) fn tidy(&self) -> Vec<String> {
        self.shared.good_until.lock().retain(|_, until| Instant::now() < *until);
        std::mem::take(&mut self.shared.written.lock())
    }
}

impl Shared {
    async fn send(
        self: Arc<Self>,
        right: Right,
        errand: Errand,
        request: String,
        hedging: Hedging,
    ) -> Result<Redemption> {
        let _turn = self.turns[errand.access as usize].acquire().await;
        let sent = Instant::now();
        let redeem = || self.objects.redeem(&errand, &request, hedging);
        // The caller has the same ways on as after a refusal.
        let lapses = &self.lapses[errand.access as usize];
        let redemption = lapses.bound((right.2, Some(right.0)), redeem).await;
        let redemption = redemption.transpose()?.unwrap_or(Redemption::Refused);
        if let Redemption::Granted(_) = redemption {
            self.good_until.lock().insert(right, sent + LIFETIME);
            self.written.lock().extend((errand.access == Access::Write).then_some(errand.key));
        }
        Ok(redemption)
    }
}

/// Shows no tag.
impl std::fmt::Debug for Vouchers {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Vouchers").finish_non_exhaustive()
    }
}
