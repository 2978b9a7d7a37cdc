//! Tells the relays of this lake from those of its original, which a copy's roster lists.
//!
//! A copy in another store may have the original's address and keys, and then no proof of rights shows
//! that it is another lake. But its store has dated each object anew. So the roster has the date of the
//! lake's first object, and a process compares that with its own store's before it goes by any relay.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Call, Relays};

/// A relay looks this often, in case the first object has been put again.
const LISTED_FOR: Duration = Duration::from_secs(5);

/// The second in which a lake was [founded](Objects::founded).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Site(i64);

/// What a process has found its own lake's site to be.
#[derive(Debug, Default)]
pub(crate) struct OwnSite {
    /// With when, once it has looked.
    found: Mutex<Option<(Option<Site>, Instant)>>,
    looking: tokio::sync::Mutex<()>,
}

impl OwnSite {
    /// The site, from memory if that is `expected` and no older than `life`.
    async fn get(
        &self,
        objects: &Objects,
        expected: Option<Site>,
        life: Duration,
    ) -> Result<Option<Site>> {
        let _alone = self.looking.lock().await;
        if self.found.lock().is_some_and(|(site, at)| site == expected && at.elapsed() < life) {
            return Ok(expected);
        }
        let site = objects.founded().await?.map(|time| Site(time.0 / 1_000_000));
        *self.found.lock() = Some((site, Instant::now()));
        Ok(site)
    }

    fn is(&self, site: Option<Site>) -> bool {
        self.found.lock().is_some_and(|(found, _)| found == site)
    }
}

impl Call {
    /// Whether it may be sent before the relay is known to serve this lake, so that a first call
    /// takes no round more. It must change nothing.
    pub(crate) fn only_asks(&self) -> bool {
        matches!(self, Self::Read(_) | Self::Prove(_))
    }

    /// Whether its reply is of no use until a later call has been answered.
    pub(crate) fn only_prepares(&self) -> bool {
        matches!(self, Self::Prove(_)) || matches!(self, Self::Read(read) if read.is_guess())
    }
}

impl Relays {
    /// Whether the roster is known to be this lake's own.
    pub(crate) fn is_site_checked(&self) -> bool {
        self.listed_site().is_none_or(|listed| self.site.is(Some(listed)))
    }

    /// Finds that out. If it is not, or the bucket does not say, its relays are left alone until it
    /// is next read.
    pub(crate) async fn check_site(&self) -> bool {
        if self.is_site_checked() {
            return true;
        }
        let _ = Box::pin(self.site.get(&self.objects, self.listed_site(), Duration::MAX)).await;
        let is_own = self.is_site_checked();
        self.set_foreign(!is_own);
        is_own
    }

    /// The same in the background, beside the first calls.
    pub(crate) fn check_site_soon(self: &Arc<Self>) {
        if !self.is_site_checked() {
            let relays = self.clone();
            tokio::spawn(async move { relays.check_site().await });
        }
    }

    /// What a relay puts in a roster that has `listed`. In a folder, permits tell a copy, and bare logs
    /// have no marker.
    pub(crate) async fn site_to_list(&self, listed: Option<Site>) -> Result<Option<Site>> {
        if !self.objects.bucket().is_remote() || !self.objects.requires_lake() {
            return Ok(None);
        }
        match self.site.get(&self.objects, listed, LISTED_FOR).await? {
            // Release 0.1.0 wrote no marker.
            None => {
                self.objects.mark_lake().await?;
                self.site.get(&self.objects, listed, Duration::ZERO).await
            }
            site => Ok(site),
        }
    }
}
