//! Admission control for readers: a few read at a time, and the rest wait their turn.
//!
//! A thread that starts a thousand reads at once makes each so slow that the log outruns it, and
//! then each costs many times more. A few at a time cost what they always do.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, OnceLock, Weak};

use parking_lot::Mutex;
use tokio::runtime::{self, Handle};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

/// Enough to keep a thread busy, as a read mostly waits for the bucket.
const READS_PER_THREAD: usize = 32;

/// Each may use every core, and hold hundreds of megabytes.
const SEARCHES: usize = 4;
/// Each may hold tens of megabytes.
const PLANS: usize = 16;

#[derive(Debug)]
struct Places {
    /// Its size depends on the runtime, which may not exist until the first read.
    reads: OnceLock<Semaphore>,
    searches: Semaphore,
    plans: Semaphore,
    /// Each cache holds a clone.
    caches: Arc<()>,
}

impl Default for Places {
    fn default() -> Self {
        let (searches, plans) = (Semaphore::new(SEARCHES), Semaphore::new(PLANS));
        Self { reads: OnceLock::new(), searches, plans, caches: Arc::default() }
    }
}

/// Counts one cache among those of the handles that share a [`ReadLimiter`], until it is dropped.
#[derive(Debug)]
pub struct CacheShare(Arc<()>);

impl CacheShare {
    /// Its part of so many bytes.
    pub fn of(&self, bytes: usize) -> usize {
        bytes / (Arc::strong_count(&self.0) - 1).max(1)
    }
}

/// Lets a few reads run at once, in the order that they came. Clones share their places.
#[derive(Clone, Debug, Default)]
pub struct ReadLimiter(Arc<Places>);

impl ReadLimiter {
    /// The one for all handles on the lake at `address` that share the current runtime's threads.
    ///
    /// Other lakes have their own, so one that is out of reach holds up no reader of another.
    pub fn shared(address: &str) -> Self {
        type Key = (runtime::Id, String);
        static ALL: LazyLock<Mutex<HashMap<Key, Weak<Places>>>> = LazyLock::new(Mutex::default);

        let Ok(runtime) = Handle::try_current() else { return Self::default() };
        let (key, mut all) = ((runtime.id(), address.to_owned()), ALL.lock());
        all.retain(|_, places| places.strong_count() > 0);
        let places = all.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(key, Arc::downgrade(&places));
        Self(places)
    }

    /// A place, unless there is none by the deadline.
    pub(crate) async fn enter(&self, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        let threads = || Handle::current().metrics().num_workers();
        let places = self.0.reads.get_or_init(|| Semaphore::new(READS_PER_THREAD * threads()));
        timeout_at(deadline, places.acquire()).await.ok()?.ok()
    }

    /// The same for a search of a table's keys.
    pub(crate) async fn enter_search(&self, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        timeout_at(deadline, self.0.searches.acquire()).await.ok()?.ok()
    }

    /// The same for a heavy plan.
    pub(crate) async fn enter_plan(&self, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        timeout_at(deadline, self.0.plans.acquire()).await.ok()?.ok()
    }

    pub(crate) fn cache_share(&self) -> CacheShare {
        CacheShare(self.0.caches.clone())
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.reads.get().is_some_and(|places| places.available_permits() == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_handles_on_one_lake_share_places() {
        let (crowded, mut places) = (ReadLimiter::shared("s3://a/"), Vec::new());
        while let Some(place) = crowded.enter(Instant::now()).await {
            places.push(place);
        }
        assert!(ReadLimiter::shared("s3://a/").is_full());
        assert!(ReadLimiter::shared("s3://b/").enter(Instant::now()).await.is_some());
    }
}
