//! The proof of a writer that cannot sign: it puts the permit itself, and the relay gets it.
//!
//! The permit's name comes from a challenge, which nobody can foresee. So it is no older than that, by
//! the relay's own monotonic clock, and it is not in any copy of the lake that was made before.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{LogId, Result, layout};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::lapses::{Control, Lapses};
use super::{CallerKey, Digest, LIFETIME, digest, secret};
use crate::{Member, Reply};

/// Anyone who knows the relay's key can have it look for a permit.
const AT_ONCE: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Challenge {
    /// How long after its start the relay made it.
    made: Duration,
    /// Binds that time to one caller, so that the relay need keep nothing.
    #[serde(with = "serde_bytes")]
    seal: Digest,
}

impl Challenge {
    /// The key to put. It covers the relay, which so cannot pass on another relay's challenge.
    pub(super) fn permit(&self, relay: &Member, log: LogId) -> String {
        layout::permit(log, &digest("permit", relay, &[&self.seal]))
    }
}

pub(crate) struct Permits {
    /// How many it has found.
    pub count: AtomicU64,
    objects: Objects,
    me: Member,
    secret: [u8; 16],
    started: Instant,
    turns: Semaphore,
    lapses: Lapses,
    /// Those that it has found since it last tidied.
    found: Mutex<Vec<String>>,
}

impl Permits {
    pub fn new(objects: Objects, me: Member) -> Self {
        Self {
            count: AtomicU64::new(0),
            secret: secret(objects.env()),
            started: Instant::now(),
            turns: Semaphore::new(AT_ONCE),
            lapses: Lapses::new(objects.clone(), Control::Get),
            found: Mutex::default(),
            objects,
            me,
        }
    }

    pub fn challenge(&self, caller: CallerKey) -> Challenge {
        self.challenge_at(self.started.elapsed(), caller)
    }

    fn challenge_at(&self, made: Duration, caller: CallerKey) -> Challenge {
        let parts = [&self.secret[..], &made.as_nanos().to_le_bytes(), &caller.unwrap_or_default()];
        Challenge { made, seal: digest("challenge", &self.me, &parts) }
    }

    /// Until when the caller may write the log, or else the refusal to give.
    pub async fn check(
        &self,
        caller: CallerKey,
        log: LogId,
        shown: Challenge,
    ) -> Result<Result<Instant, Reply>> {
        // The name is worked out anew, so a false seal leads only to an object that is not there.
        let key = self.challenge_at(shown.made, caller).permit(&self.me, log);
        if self.started.elapsed().checked_sub(shown.made).is_none_or(|age| age >= LIFETIME) {
            return Ok(Err(Reply::Busy));
        }
        let _turn = self.turns.acquire().await;
        let get = || self.objects.get(&key, None, Hedging::Prompt);
        Ok(match self.lapses.bound((log, None), get).await.transpose()? {
            Some(Some(_)) => {
                self.count.fetch_add(1, Relaxed);
                self.found.lock().push(key);
                Ok(self.started + shown.made + LIFETIME)
            }
            Some(None) => Err(Reply::Stranger),
            None => Err(Reply::Failed("the bucket fails the relay's gets of permits".to_owned())),
        })
    }

    /// The permits to delete.
    pub fn tidy(&self) -> Vec<String> {
        std::mem::take(&mut self.found.lock())
    }
}

/// Shows no secret.
impl std::fmt::Debug for Permits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Permits").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use ledgerline_bucket::{Env, Memory, Policy};
    use ledgerline_format::TableId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_permit_is_for_one_key_one_log_and_one_minute() {
        let objects =
            Objects::new(Arc::new(Memory::new(Env::system())), Env::system(), Policy::default());
        let me = Member { address: "relay".to_owned(), public_key: [0; 32] };
        let permits = Permits::new(objects.clone(), me.clone());
        let (caller, log) = (Some([1; 32]), LogId::from(TableId(1)));
        let (shown, end) = (permits.challenge(caller), Instant::now() + LIFETIME);
        let until =
            async |caller, log, shown| permits.check(caller, log, shown).await.unwrap().ok();
        assert_eq!(until(caller, log, shown).await, None);
        objects.put(&shown.permit(&me, log), Bytes::new(), Hedging::Prompt).await.unwrap();

        tokio::time::sleep(LIFETIME / 2).await;
        assert_eq!(until(caller, log, shown).await, Some(end));
        assert_eq!(until(Some([2; 32]), log, shown).await, None);
        assert_eq!(until(caller, TableId(2).into(), shown).await, None);
        assert_eq!(until(caller, log, Challenge { made: LIFETIME / 2, ..shown }).await, None);
        tokio::time::sleep_until(end).await;
        assert_eq!(until(caller, log, shown).await, None);
    }
}
