//! How a relay whose sockets are behind shows that it lives.
//!
//! When thousands of writers connect at once, or its machine is short of CPU, even a ping waits in
//! line. No timeout tells that from a freeze. But one put costs the relay the same for any crowd. So
//! while it is behind it writes a *beacon* each second, and whoever is about to give it up reads that.
//! A lake with many relays has more callers than one prefix can answer, so there it writes copies too.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Hedging;
use ledgerline_format::{LogId, Result, Time, codec, layout};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{Member, Relay, Relays};

const EVERY: Duration = Duration::from_secs(1);
/// So a relay that freezes while it is behind is left only after this long.
const BELIEVED_FOR: Duration = Duration::from_millis(2500);
/// A bucket that takes longer than this to answer is no better than a silent relay.
pub(super) const BUCKET_TIMEOUT: Duration = Duration::from_secs(2);
/// A crowd has a beacon's key throttled just when its relay is busiest. So one that cannot be read
/// counts as none only after this long without a word from it or from its relay.
const UNREADABLE_FOR: Duration = Duration::from_secs(6);
/// Once one of a crowd has found a beacon, or been refused one, it reads no other for about this long.
/// If a relay dies meanwhile, its peers tell of that.
const LULL: Duration = Duration::from_secs(8);
const MOST_COPIES: usize = 8;

/// When it was written, by the relay's clock. A wrong clock costs only time.
#[derive(Debug, Serialize, Deserialize)]
struct Beacon(Time);

codec::kinds!(b'b' => Beacon);

/// Named as a permit, and so swept away with those. Each copy has a prefix of its own.
fn key(relay: &Member, copy: u8) -> String {
    let mut name = relay.public_key;
    name[0] ^= copy << 4;
    layout::permit(LogId::Lake, &name)
}

impl Relay {
    /// Says that pings are waiting too long to be read.
    pub fn fall_behind(&self) {
        if !self.stands_aside() {
            self.membership.is_behind.notify_waiters();
        }
    }

    pub(super) async fn keep_beacon(&self) -> Infallible {
        let (objects, mut copies) = (self.writer().objects(), 0);
        loop {
            self.membership.is_behind.notified().await;
            // A copy that it stopped writing would say that it is no longer behind.
            copies = self.relays.beacons().max(copies);
            let beacon = codec::encode(&Beacon(objects.now()));
            let keys = Vec::from_iter((0..copies).map(|copy| key(&self.me, copy)));
            let puts = keys.iter().map(|key| objects.put(key, beacon.clone(), Hedging::Prompt));
            let _ = futures::join!(timeout(EVERY, join_all(puts)), sleep(EVERY));
        }
    }
}

impl Relays {
    /// How many copies of a beacon there are, the first included.
    fn beacons(&self) -> u8 {
        (self.listed().len() / 2).clamp(1, MOST_COPIES) as u8
    }

    /// Any copy of a relay's beacon, or else the first, since it may write no other.
    async fn read_beacon(&self, relay: &Member) -> Result<Option<Beacon>> {
        let copy = match self.beacons() {
            copies @ 2.. if !self.is_one() => self.objects.env().random() % u64::from(copies),
            _ => 0,
        };
        if copy > 0
            && let Some(beacon) =
                self.objects.read_advice(&key(relay, copy as u8), Hedging::Normal).await?
        {
            return Ok(Some(beacon));
        }
        self.objects.read_advice(&key(relay, 0), Hedging::Prompt).await
    }

    /// Whether a relay has just said that it is behind. None if the bucket does not tell.
    pub(super) async fn is_behind(&self, relay: &Member) -> Option<bool> {
        if self.is_in_lull() {
            return Some(true);
        }
        let finding = self.look_for_beacon(relay).await;
        if finding != Some(false) && self.crowding() > 1 {
            self.begin_lull(self.objects.env().jitter(LULL));
        }
        finding
    }

    async fn look_for_beacon(&self, relay: &Member) -> Option<bool> {
        let (contact, began) = (self.contact(relay), Instant::now());
        let asked = self.objects.now();
        if let Ok(Ok(beacon)) = timeout(BUCKET_TIMEOUT, self.read_beacon(relay)).await {
            contact.note_beacon_read();
            return Some(beacon.is_some_and(|Beacon(time)| {
                asked.since(time).max(time.since(self.objects.now())) < BELIEVED_FOR
            }));
        }
        // One shard of the store must not keep writers with a dead relay.
        let is_overdue = contact.note_beacon_unread(began) >= UNREADABLE_FOR;
        (is_overdue && self.reaches_bucket(BUCKET_TIMEOUT / 4).await).then_some(false)
    }
}
