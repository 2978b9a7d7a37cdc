//! Proof that a caller may write a log: an object in its folder, named by the caller's public key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use ledgerline_bucket::Objects;
use ledgerline_format::{LogId, Result, layout};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{LIFETIME, Sighting, write};
use crate::sharing::{Sharing, Until};

/// A writer renews a permit that is this old in the background.
const RENEW_AFTER: Duration = Duration::from_secs(35);
/// It waits for that from this age on, or the permit could run out while a call is on its way.
const USE_UNTIL: Duration = Duration::from_secs(50);

/// The permits of one key pair, as its holder sees them.
#[derive(Debug)]
pub(crate) struct OwnPermits {
    objects: Objects,
    holder: [u8; 32],
    written: Arc<Mutex<BTreeMap<LogId, Instant>>>,
    writes: Sharing<LogId, ()>,
}

impl OwnPermits {
    pub fn new(objects: Objects, holder: [u8; 32]) -> Self {
        Self { objects, holder, written: Arc::default(), writes: Sharing::new(1) }
    }

    /// See [`crate::Network::permit`].
    pub async fn renew(&self, logs: &[LogId], refused: Option<Instant>) -> Result<()> {
        let mut lacking = Vec::new();
        for &log in logs {
            let written = self.written.lock().get(&log).copied();
            match written.filter(|at| at.elapsed() < USE_UNTIL && Some(*at) > refused) {
                None => lacking.push(self.write(log)),
                Some(at) if at.elapsed() > RENEW_AFTER => drop(self.write(log).now_or_never()),
                Some(_) => {}
            }
        }
        try_join_all(lacking).await.map(drop)
    }

    /// Once polled, it goes on by itself.
    async fn write(&self, log: LogId) -> Result<()> {
        let (objects, written) = (self.objects.clone(), self.written.clone());
        let key = layout::permit(log, &self.holder);
        let work = async move {
            let Sighting { at, .. } = write(&objects, &key).await?;
            written.lock().insert(log, at);
            Ok(())
        };
        self.writes.run(log, Until::ItEnds, work).await.map(drop)
    }
}

type Holding = (LogId, [u8; 32]);

/// All callers' permits, as a relay sees them.
#[derive(Debug)]
pub(crate) struct Permits {
    objects: Objects,
    seen: Arc<Mutex<BTreeMap<Holding, Sighting>>>,
    checks: Sharing<Holding, bool>,
}

impl Permits {
    pub fn new(objects: Objects) -> Self {
        Self { objects, seen: Arc::default(), checks: Sharing::new(1) }
    }

    /// Whether the holder of a key may write all of these logs.
    pub async fn allow(&self, holder: [u8; 32], mut logs: Vec<LogId>) -> Result<bool> {
        logs.retain(|&log| !self.seen.lock().get(&(log, holder)).is_some_and(Sighting::is_good));
        let checks = logs.into_iter().map(|log| self.check((log, holder)));
        Ok(!try_join_all(checks).await?.contains(&false))
    }

    async fn check(&self, holding @ (log, holder): Holding) -> Result<bool> {
        let (objects, seen) = (self.objects.clone(), self.seen.clone());
        let work = async move {
            let last = seen.lock().get(&holding).copied();
            let sighting = Sighting::take(&objects, &layout::permit(log, &holder), last).await?;
            seen.lock().insert(holding, sighting);
            Ok(sighting.is_good())
        };
        Ok(self.checks.run(holding, Until::ItEnds, work).await?.0)
    }

    /// Forgets and deletes those that nobody has used for minutes.
    pub async fn tidy(&self) -> Result<()> {
        let is_idle = |_: &Holding, it: &mut Sighting| it.at.elapsed() > LIFETIME * 3;
        let idle = Vec::from_iter(self.seen.lock().extract_if(.., is_idle));
        let keys = idle.iter().map(|((log, holder), _)| layout::permit(*log, holder));
        self.objects.low_priority().delete_slowly(&Vec::from_iter(keys)).await
    }
}

#[cfg(test)]
mod tests;
