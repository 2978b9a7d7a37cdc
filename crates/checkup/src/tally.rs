//! Counts requests for the bill, and notes each key that may have been written.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline::Time;
use ledgerline_bucket::{
    Access, Bucket, Creation, Errand, Failure, ListStep, Listed, Object, Redemption, Undeleted,
    Uptime,
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep_until, timeout};

/// How long it waits at the end for the writes that are under way.
const LAST_WRITES: Duration = Duration::from_secs(30);
/// How long it gives a write that seemed to fail, and may yet land.
const LATE_WRITES: Duration = Duration::from_secs(10);

/// Requests, as a bill splits them. Deletes are free.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Requests {
    /// Those at the higher price.
    pub puts_and_lists: u64,
    /// The others.
    pub gets: u64,
}

impl Requests {
    pub(crate) fn since(self, earlier: Self) -> Self {
        let puts_and_lists = self.puts_and_lists - earlier.puts_and_lists;
        Self { puts_and_lists, gets: self.gets - earlier.gets }
    }

    /// At the prices of Amazon's S3 Standard.
    pub fn dollars(self) -> f64 {
        (self.puts_and_lists as f64 * 5.0 + self.gets as f64 * 0.4) / 1e6
    }
}

#[derive(Debug, Default)]
pub struct Tally {
    requests: Mutex<Requests>,
    /// For each key, how many writes the store has not refused.
    written: Mutex<BTreeMap<String, u64>>,
    /// When the last of those seemed to fail.
    last_in_doubt: Mutex<Option<Instant>>,
    /// Each write holds it until the store has answered.
    is_closed: Arc<RwLock<bool>>,
}

impl Tally {
    pub fn wrap(self: &Arc<Self>, inner: Arc<dyn Bucket>) -> Arc<dyn Bucket> {
        Arc::new(Tallied { inner, tally: self.clone() })
    }

    pub fn requests(&self) -> Requests {
        *self.requests.lock()
    }

    /// Refuses every later write, and waits for the earlier ones. False if one has had no answer.
    pub async fn close(&self) -> bool {
        let Ok(mut is_closed) = timeout(LAST_WRITES, self.is_closed.write()).await else {
            return false;
        };
        *is_closed = true;
        let last_in_doubt = *self.last_in_doubt.lock();
        if let Some(last) = last_in_doubt {
            sleep_until(last + LATE_WRITES).await;
        }
        true
    }

    /// The keys that may have been written.
    pub fn written(&self) -> Vec<String> {
        self.written.lock().iter().filter(|it| *it.1 > 0).map(|it| it.0.clone()).collect()
    }

    /// It goes on though its caller gives it up, or else it might land after its key was deleted.
    async fn write<T: Send + 'static>(
        self: &Arc<Self>,
        key: &str,
        request: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        let is_closed = self.is_closed.clone().read_owned().await;
        if *is_closed {
            return Err(Failure::Away("the check has ended".to_owned()));
        }
        self.requests.lock().puts_and_lists += 1;
        *self.written.lock().entry(key.to_owned()).or_default() += 1;
        let tally = self.clone();
        let task = tokio::spawn(async move {
            let (result, _until_noted) = (request.await, is_closed);
            if let Err(Failure::Transient(_)) = result {
                *tally.last_in_doubt.lock() = Some(Instant::now());
            }
            result
        });
        let result = task.await.map_err(|error| Failure::Transient(error.to_string()))?;
        if let Err(Failure::Rejected(_)) = result {
            self.written.lock().entry(key.to_owned()).and_modify(|writes| *writes -= 1);
        }
        result
    }
}

#[derive(Debug)]
struct Tallied {
    inner: Arc<dyn Bucket>,
    tally: Arc<Tally>,
}

#[async_trait]
impl Bucket for Tallied {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        self.tally.requests.lock().gets += 1;
        self.inner.get(key, range).await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        let (inner, own) = (self.inner.clone(), key.to_owned());
        self.tally.write(key, async move { inner.create(&own, bytes).await }).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        let (inner, own) = (self.inner.clone(), key.to_owned());
        self.tally.write(key, async move { inner.put(&own, bytes).await }).await
    }

    async fn redeem(&self, errand: &Errand, voucher: &str) -> Result<Redemption, Failure> {
        let (inner, own, voucher) = (self.inner.clone(), errand.clone(), voucher.to_owned());
        let request = async move { inner.redeem(&own, &voucher).await };
        if errand.access == Access::Write {
            return self.tally.write(&errand.key, request).await;
        }
        self.tally.requests.lock().gets += 1;
        request.await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.tally.requests.lock().puts_and_lists += 1;
        self.inner.list(prefix, after).await
    }

    async fn list_step(
        &self,
        prefix: &str,
        after: Option<&str>,
        token: Option<String>,
    ) -> Result<ListStep, Failure> {
        self.tally.requests.lock().puts_and_lists += 1;
        self.inner.list_step(prefix, after, token).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.inner.delete(keys).await
    }

    async fn delete_each(&self, keys: &[String]) -> Result<(), Undeleted> {
        self.inner.delete_each(keys).await
    }

    async fn credential(&self) -> Option<[u8; 32]> {
        self.inner.credential().await
    }

    async fn sign(&self, errand: &Errand) -> Option<String> {
        self.inner.sign(errand).await
    }

    async fn folders_at_once(&self, prefix: &str) -> Result<Option<Vec<String>>, Failure> {
        self.inner.folders_at_once(prefix).await
    }

    fn has_global_name(&self) -> bool {
        self.inner.has_global_name()
    }

    fn is_remote(&self) -> bool {
        self.inner.is_remote()
    }

    fn is_folder(&self) -> bool {
        self.inner.is_folder()
    }

    fn check_safe_to_write(&self) -> ledgerline::Result<()> {
        self.inner.check_safe_to_write()
    }

    fn destination(&self) -> BTreeSet<u64> {
        self.inner.destination()
    }

    fn lists_at_once(&self) -> bool {
        self.inner.lists_at_once()
    }

    fn lists_in_order(&self) -> bool {
        self.inner.lists_in_order()
    }

    fn dates_replies(&self) -> bool {
        self.inner.dates_replies()
    }

    fn date(&self) -> Option<Time> {
        self.inner.date()
    }

    fn uptime(&self) -> Option<Uptime> {
        self.inner.uptime()
    }
}
