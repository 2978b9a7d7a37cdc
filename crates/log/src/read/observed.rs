//! The newest commit that a process has made or read. Its next write is dated after that (R9).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::Time;
use parking_lot::Mutex;

/// How far two clocks that are both right may differ.
const SKEW: Duration = Duration::from_secs(4);

/// Holds only times that some log holds, and never a reading of this process's clock.
#[derive(Clone, Debug, Default)]
pub struct Observed(Arc<AtomicI64>, Option<Objects>);

impl Observed {
    /// The one for all this process's handles on the lake at `address`, past and future.
    ///
    /// Other lakes have their own, so that one store's wrong clock does not reach another's commits.
    pub fn shared(address: &str) -> Self {
        static ALL: Mutex<BTreeMap<String, Observed>> = Mutex::new(BTreeMap::new());
        ALL.lock().entry(address.to_owned()).or_default().clone()
    }

    /// One for a server, which passes over whatever is dated ahead of this clock. Or the writer of
    /// one table could date the commits that the server makes for the writers of all others.
    pub fn of_server(clock: Objects) -> Self {
        Self(Arc::default(), Some(clock))
    }

    /// The process has made or read a commit of this time.
    pub fn note(&self, time: Time) {
        if self.1.as_ref().is_none_or(|clock| time <= clock.now_or_later() + SKEW) {
            self.0.fetch_max(time.0, Ordering::SeqCst);
        }
    }

    /// The latest such time.
    pub fn newest(&self) -> Time {
        Time(self.0.load(Ordering::SeqCst))
    }
}
