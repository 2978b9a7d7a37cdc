//! Who may send a relay calls to write, with no secret to hand out. Each log also needs a
//! [permit](crate::rights).
//!
//! A writer makes up a key pair and writes an empty object named by the public key. The relay admits
//! whoever [seals](super::seal) a call with a pair whose object exists and is recent. A reader can list
//! the public keys but not use them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::layout::{self, PASSES};
use ledgerline_format::{Result, Time};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::seal::{Identity, PublicKey};
use crate::sharing::{Sharing, Until};

pub const LIFETIME: Duration = Duration::from_secs(3600);
/// Keeps strangers from turning the relay's bucket budget against it.
const CHECKS_AT_ONCE: usize = 256;
/// With more checks than this under way, they are much of a relay's requests, and are not doubled.
const CROWD: usize = 16;

/// Anything else in the folder is another program's, and may have been imported.
fn is_pass(found: &str) -> bool {
    let holder = found.rsplit('/').next().and_then(|name| hex::decode(name).ok()?.try_into().ok());
    holder.is_some_and(|holder| layout::pass(&holder) == found)
}

/// Writes a key pair's pass. A process's first commit waits for this, and for the check.
pub async fn issue(objects: &Objects, holder: &Identity) -> Result<()> {
    objects.put(&layout::pass(&holder.public_key()), Bytes::new(), Hedging::Copies(2)).await
}

/// Checks passes.
pub struct Gate {
    objects: Objects,
    /// When each pass that has been checked runs out.
    admitted: Mutex<HashMap<PublicKey, Time>>,
    checks: Sharing<PublicKey, Option<Time>>,
    checking: Arc<Semaphore>,
}

impl Gate {
    pub fn new(objects: Objects) -> Self {
        let checking = Arc::new(Semaphore::new(CHECKS_AT_ONCE));
        Self { objects, admitted: Mutex::default(), checks: Sharing::new(1), checking }
    }

    /// When a pass runs out, if it has been checked.
    pub fn expiry(&self, holder: PublicKey) -> Option<Time> {
        self.admitted.lock().get(&holder).copied()
    }

    pub async fn admits(&self, holder: PublicKey) -> Result<bool> {
        if let Some(expires) = self.expiry(holder) {
            return Ok(self.objects.now() < expires);
        }
        let (objects, checking) = (self.objects.clone(), self.checking.clone());
        let check = async move {
            let _turn = checking.acquire().await;
            let is_crowd = CHECKS_AT_ONCE - checking.available_permits() > CROWD;
            let hedging = if is_crowd { Hedging::Prompt } else { Hedging::Copies(2) };
            let pass = objects.get(&layout::pass(&holder), None, hedging).await?;
            Ok(pass.map(|pass| pass.modified + LIFETIME))
        };
        let (Some(expires), _) = self.checks.run(holder, Until::ItEnds, check).await? else {
            return Ok(false);
        };
        self.admitted.lock().insert(holder, expires);
        Ok(self.objects.now() < expires)
    }

    /// Forgets and deletes the passes that have run out.
    pub async fn tidy(&self) -> Result<()> {
        let now = self.objects.now();
        self.admitted.lock().retain(|_, expires| now < *expires);
        let mut after = None;
        loop {
            let page = self.objects.list(PASSES, after.as_deref()).await?;
            let Some(last) = page.last() else { return Ok(()) };
            after = Some(last.key.clone());
            let old =
                page.into_iter().filter(|it| is_pass(&it.key) && it.modified + LIFETIME < now);
            self.objects.delete(&old.map(|pass| pass.key).collect::<Vec<_>>()).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_bucket::{Env, Memory, Policy};
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_passes_are_tidied_away() {
        let env = Env::simulated(0, Instant::now());
        let objects = Objects::new(Arc::new(Memory::new(env.clone())), env, Policy::default());
        let other = format!("{PASSES}a/rows.parquet");
        objects.put(&other, "rows".into(), Hedging::Idle).await.unwrap();
        issue(&objects, &Identity::generate()).await.unwrap();
        sleep(LIFETIME * 2).await;
        Gate::new(objects.clone()).tidy().await.unwrap();
        let left = objects.list(PASSES, None).await.unwrap();
        assert_eq!(Vec::from_iter(left.into_iter().map(|it| it.key)), [other]);
    }
}
