//! Copies of the roster, each under a prefix of its own.
//!
//! Every new process reads the roster, and every busy one reads it again four times a minute. A large
//! lake would so ask one prefix for more than a store allows, and its relays would be throttled too.
//! A copy may be a second behind, which costs only time. See journal/fleet.md.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::layout::{self, ROSTER_COPIES};
use ledgerline_format::{Result, codec};
use tokio::time::sleep;

use crate::Relay;
use crate::roster::Roster;

/// New nonces change the roster more often, so an older copy was left by relays that are gone.
const LIFETIME: Duration = Duration::from_secs(25);
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A store may allow a key one write a second.
const BETWEEN_WRITES: Duration = Duration::from_secs(1);

impl Roster {
    /// The roster or a copy, whichever comes first. A new process's first call waits for this.
    pub async fn read_promptly(objects: &Objects) -> Result<Self> {
        if !objects.policy().hedge {
            return Self::read(objects, Hedging::Normal).await;
        }
        tokio::select! {
            biased;
            roster = Self::read(objects, Hedging::Normal) => roster,
            Some(copy) = Self::read_copy(objects) => Ok(copy),
        }
    }

    /// Any one of the copies, if that is recent and lists a relay.
    pub async fn read_copy(objects: &Objects) -> Option<Self> {
        objects.bucket().is_remote().then_some(())?;
        let key = layout::roster_copy(objects.env().random());
        let found = objects.get(&key, None, Hedging::Normal).await.ok()??;
        let copy: Self = codec::decode(&found.bytes).ok()?;
        (objects.now().since(found.modified) < LIFETIME && !copy.relays.is_empty()).then_some(copy)
    }

    /// Says whether all were written.
    pub async fn write_copies(&self, objects: &Objects) -> bool {
        let (keys, bytes) = ((0..ROSTER_COPIES).map(layout::roster_copy), codec::encode(self));
        let keys = Vec::from_iter(keys.filter(|_| objects.bucket().is_remote()));
        let puts = keys.iter().map(|key| objects.put(key, bytes.clone(), Hedging::Normal));
        join_all(puts).await.iter().all(Result::is_ok)
    }
}

impl Relay {
    /// Only the first relay that answers writes the copies, so that they all end up alike.
    pub(crate) async fn keep_copies(&self) -> Infallible {
        let mut copied = None;
        loop {
            sleep(CHECK_EVERY).await;
            match self.relays.roster_if_first() {
                Some(roster) if copied.as_ref() != Some(&roster) => {
                    copied = roster.write_copies(self.writer().objects()).await.then_some(roster);
                    sleep(BETWEEN_WRITES).await;
                }
                roster => copied = roster,
            }
        }
    }
}
