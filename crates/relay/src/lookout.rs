//! How relays watch each other, and tell writers which of them answer.
//!
//! Writers are too many to ping a relay many times a second, and each would find out only by waiting
//! on a call of its own. Relays are few, so they do the pinging. A writer keeps a call open to two of
//! them, which is answered when a peer comes or goes. It then leaves a silent relay before it has lost
//! any time there, and the relay that it turns to already knows not to pass its requests back.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::{Member, Relays};

/// How often a peer is pinged while it has commits, and while it has none.
const PING_BUSY_EVERY: Duration = Duration::from_millis(30);
const PING_IDLE_EVERY: Duration = Duration::from_millis(300);
/// With many peers the pings are further apart, so that each relay answers about one in this time.
const PING_SPACING: Duration = Duration::from_millis(5);
/// A call for news is answered after this long even if there is none.
const LONGEST_HOLD: Duration = Duration::from_secs(30);

/// The relays that one of them takes to be well, by their [ids](Member::id).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct News(pub(super) BTreeSet<u64>);

/// What one relay has found out about the others. It never passes on what it was only told.
#[derive(Debug, Default)]
pub(super) struct Lookout {
    /// The roster, with the time since which each relay has been silent. Empty unless this one is on it.
    listed: Mutex<BTreeMap<Member, Option<Instant>>>,
    /// Tokio's `watch` would do for both, but it wakes in a random order, which no seed can replay.
    changed: Notify,
}

impl Lookout {
    /// These are now the relays, this one included. With none, the calls for news end.
    pub fn list(&self, members: &[Member]) {
        let mut listed = self.listed.lock();
        if !listed.keys().eq(members) {
            let entry = |it: &Member| (it.clone(), listed.get(it).copied().flatten());
            *listed = members.iter().map(entry).collect();
            self.changed.notify_waiters();
        }
    }

    /// Keeps pinging every peer through `relays`, and tells `readers` what it finds.
    pub async fn run(&self, relays: &Relays, readers: &Relays, me: &Member) -> Infallible {
        let (mut watched, mut watches) = (BTreeSet::from([me.clone()]), FuturesUnordered::new());
        loop {
            let changed = self.changed.notified();
            for peer in self.listed.lock().keys() {
                if watched.insert(peer.clone()) {
                    watches.push(self.watch(relays, readers, peer.clone()));
                }
            }
            tokio::select! {
                biased;
                Some(gone) = watches.next() => drop(watched.remove(&gone)),
                () = changed => {}
            }
        }
    }

    /// Returns the peer once it is off the roster.
    async fn watch(&self, relays: &Relays, readers: &Relays, peer: Member) -> Member {
        while self.listed.lock().contains_key(&peer) {
            let health = relays.ping(&peer).await;
            if let Some(silent) = self.listed.lock().get_mut(&peer)
                && silent.is_some() == health.is_up
            {
                *silent = (!health.is_up).then(Instant::now);
                readers.set_suspect(&peer, !health.is_up);
                self.changed.notify_waiters();
            }
            let spaced = PING_SPACING * self.listed.lock().len() as u32;
            sleep(spaced.max(if health.is_busy { PING_BUSY_EVERY } else { PING_IDLE_EVERY })).await;
        }
        peer
    }

    /// For how long a peer has been silent.
    pub fn silence(&self, peer: &Member) -> Duration {
        let since = self.listed.lock().get(peer).copied().flatten();
        since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The relays that are well, once they are other than `known`. None if this one is not listed.
    pub async fn news(&self, known: &News) -> Option<News> {
        let changed = self.changed.notified();
        if self.well().as_ref() == Some(known) {
            let _ = timeout(LONGEST_HOLD, changed).await;
        }
        self.well()
    }

    fn well(&self) -> Option<News> {
        let listed = self.listed.lock();
        let well = listed.iter().filter(|(_, silent)| silent.is_none());
        (!listed.is_empty()).then(|| News(well.map(|(relay, _)| relay.id()).collect()))
    }
}
