//! The lake log's head, by whose grants requests are judged for a moment without a look at the bucket.
//!
//! A revocation waits that out before it returns, so it binds the next request all the same.

use std::sync::Arc;
use std::time::Duration;

use ledgerline::grants::LEASE;
use ledgerline::{Lake, Result};
use ledgerline_log::Head;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval};

/// It is renewed for this long after its last use.
const KEPT_FOR: Duration = Duration::from_mins(5);

pub struct Lease {
    lake: Lake,
    /// With when the look that found it began.
    head: Mutex<Option<(Arc<Head>, Instant)>>,
    used: Mutex<Option<Instant>>,
    /// What this lake was last found to be.
    site: Mutex<Option<u64>>,
}

impl Lease {
    pub fn new(lake: Lake) -> Self {
        Self { lake, head: Mutex::default(), used: Mutex::default(), site: Mutex::default() }
    }

    /// None if it has run out.
    pub fn head(&self) -> Option<Arc<Head>> {
        *self.used.lock() = Some(Instant::now());
        self.head.lock().clone().filter(|(_, began)| began.elapsed() < LEASE).map(|it| it.0)
    }

    /// A head with all that was saved before this call.
    pub async fn renew(&self) -> Result<Arc<Head>> {
        self.take(self.lake.logs().lake().refresh()).await
    }

    async fn take(&self, read: impl Future<Output = Result<Arc<Head>>>) -> Result<Arc<Head>> {
        let (began, head) = (Instant::now(), read.await?);
        let mut known = self.head.lock();
        known.take_if(|(_, earlier)| *earlier < began);
        known.get_or_insert_with(|| (head.clone(), began));
        Ok(head)
    }

    /// Whether a head's grants were made or confirmed in this very lake.
    pub async fn is_in_force(&self, head: &Head) -> Result<bool> {
        let grants = &head.state.catalog.grants;
        if grants.site.is_some() && grants.site != *self.site.lock() {
            let site = self.lake.site_of_grants().await?;
            *self.site.lock() = Some(site);
        }
        Ok(grants.is_unused() || grants.site.is_some() && grants.site == *self.site.lock())
    }

    pub async fn keep(&self) {
        let mut ticks = interval(LEASE * 2 / 5);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            if self.used.lock().is_some_and(|it| it.elapsed() < KEPT_FOR) {
                // No request waits behind a look. The next meets any error for itself.
                let _ = self.take(self.lake.logs().lake().look()).await;
            }
        }
    }
}
