//! How a relay whose sockets are behind shows that it lives.
//!
//! When thousands of writers connect at once, or its machine is short of CPU, even a ping waits in
//! line. No timeout tells that from a freeze. But one put costs the relay the same for any crowd. So
//! while it is behind it writes a *beacon* each second, and whoever is about to give it up reads that.

use std::convert::Infallible;
use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::{LogId, Time, codec, layout};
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

/// When it was written, by the relay's clock. A wrong clock costs only time.
#[derive(Debug, Serialize, Deserialize)]
struct Beacon(Time);

codec::kinds!(b'b' => Beacon);

/// Named as a permit, and so swept away with those.
fn key(relay: &Member) -> String {
    layout::permit(LogId::Lake, &relay.public_key)
}

impl Relay {
    /// Says that pings are waiting too long to be read.
    pub fn fall_behind(&self) {
        if !self.stands_aside() {
            self.membership.is_behind.notify_waiters();
        }
    }

    pub(super) async fn keep_beacon(&self) -> Infallible {
        let objects = self.writer().objects();
        loop {
            self.membership.is_behind.notified().await;
            let (key, beacon) = (key(&self.me), codec::encode(&Beacon(objects.now())));
            let put = timeout(EVERY, objects.put(&key, beacon, Hedging::Prompt));
            let _ = futures::join!(put, sleep(EVERY));
        }
    }
}

impl Relays {
    /// Whether a relay has just said that it is behind. None if the bucket does not tell.
    pub(super) async fn is_behind(&self, relay: &Member) -> Option<bool> {
        let (key, asked) = (key(relay), self.objects.now());
        let (contact, began) = (self.contact(relay), Instant::now());
        let read = self.objects.read_advice::<Beacon>(&key, Hedging::Prompt);
        if let Ok(Ok(beacon)) = timeout(BUCKET_TIMEOUT, read).await {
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
