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

/// A head, and whether its grants were made or confirmed in this very lake.
#[derive(Clone)]
pub struct Leased {
    pub head: Arc<Head>,
    pub is_in_force: bool,
}

pub struct Lease {
    lake: Lake,
    /// With when the look that found it began.
    known: Mutex<Option<(Leased, Instant)>>,
    used: Mutex<Option<Instant>>,
}

impl Lease {
    pub fn new(lake: Lake) -> Self {
        Self { lake, known: Mutex::default(), used: Mutex::default() }
    }

    /// None if it has run out, or its grants are suspended.
    pub fn head(&self) -> Option<Arc<Head>> {
        *self.used.lock() = Some(Instant::now());
        let (leased, began) = self.known.lock().clone()?;
        (leased.is_in_force && began.elapsed() < LEASE).then_some(leased.head)
    }

    /// A head with all that was saved before this call.
    pub async fn renew(&self) -> Result<Leased> {
        self.take(self.lake.logs().lake().refresh()).await
    }

    /// Another lake may take this one's address at any time, with the very same log.
    async fn take(&self, read: impl Future<Output = Result<Arc<Head>>>) -> Result<Leased> {
        let (began, mut head) = (Instant::now(), read.await?);
        let site = head.state.catalog.grants.site;
        let mut is_in_force = self.lake.holds_in_force(&head.state.catalog.grants).await?;
        if is_in_force && site.is_some() && began.elapsed() >= LEASE {
            // A repair may have suspended those grants and ended, between the two reads.
            head = self.lake.logs().lake().refresh().await?;
            is_in_force = head.state.catalog.grants.site == site;
        }
        let (leased, mut known) = (Leased { head, is_in_force }, self.known.lock());
        known.take_if(|(_, earlier)| *earlier < began);
        known.get_or_insert_with(|| (leased.clone(), began));
        Ok(leased)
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
