//! Counts a process's requests, so that the store's totals can be split by who made them and why.

use std::collections::BTreeMap;
use std::ops::{Add, Range};
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{
    Access, Bucket, Cause, Creation, Errand, Failure, Listed, Object, Redemption,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::plan::wall_clock;

/// Requests, split as the bill is. Deletes are free.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bill {
    /// PUT and LIST.
    pub writes: u64,
    pub reads: u64,
}

impl Bill {
    pub fn dollars(self) -> f64 {
        (self.writes as f64 * 5.0 + self.reads as f64 * 0.4) / 1e6
    }

    pub fn less(self, other: Self) -> Self {
        let writes = self.writes.saturating_sub(other.writes);
        Self { writes, reads: self.reads.saturating_sub(other.reads) }
    }
}

impl Add for Bill {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { writes: self.writes + other.writes, reads: self.reads + other.reads }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Requests {
    /// For Parquet files.
    pub data: Bill,
    pub metadata: Bill,
    /// Of both kinds, by a relay for its readers. They are in neither of the above.
    pub for_readers: Bill,
    pub data_bytes_sent: u64,
    pub metadata_bytes_sent: u64,
    pub bytes_received: u64,
}

impl Requests {
    pub fn bill(&self) -> Bill {
        self.data + self.metadata
    }
}

/// The requests of one kind. A copy that is given up has been sent, and has not ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Asked {
    pub sent: u64,
    pub ended: u64,
    pub failed: u64,
    /// Of those that ended.
    pub seconds: f64,
    pub bytes: u64,
}

impl Asked {
    pub fn add(&mut self, other: &Self) {
        (self.sent, self.ended) = (self.sent + other.sent, self.ended + other.ended);
        (self.failed, self.bytes) = (self.failed + other.failed, self.bytes + other.bytes);
        self.seconds += other.seconds;
    }
}

/// A request's verb, and the home and folder of its key, such as `get tables/log`.
fn kind(verb: &str, key: &str) -> String {
    let mut parts = key.split('/');
    let home = parts.next().unwrap_or_default();
    let folder = parts.nth((home == "tables").into()).unwrap_or_default();
    let cause = if Cause::current() == Cause::Readers { ", for readers" } else { "" };
    format!("{verb} {home}/{folder}{cause}")
}

/// When each of one writer's Parquet files and proofs reached the bucket. This splits a call's time into the
/// upload and the commit wait, with no help from the code that is being timed.
#[derive(Clone, Debug, Default)]
pub struct Uploads(Arc<Mutex<BTreeMap<String, f64>>>);

impl Uploads {
    pub fn forget(&self) {
        self.0.lock().clear();
    }

    /// When the last file arrived, in seconds since 1970.
    pub fn last(&self) -> Option<f64> {
        self.last_of(is_data)
    }

    /// The same for the objects by which it shows a relay its rights.
    pub fn last_proof(&self) -> Option<f64> {
        self.last_of(is_proof)
    }

    fn last_of(&self, is_one: fn(&str) -> bool) -> Option<f64> {
        self.0.lock().iter().filter(|(key, _)| is_one(key)).map(|(_, at)| *at).reduce(f64::max)
    }

    /// Of a hedged upload's copies, the first to arrive counts.
    fn note(&self, key: &str) {
        self.0.lock().entry(key.to_owned()).or_insert_with(wall_clock);
    }
}

fn is_data(key: &str) -> bool {
    key.ends_with(".parquet")
}

fn is_proof(key: &str) -> bool {
    key.contains("/permits/")
}

/// The running total of all the buckets that it wraps.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<Mutex<Requests>>, Arc<Mutex<BTreeMap<String, Asked>>>);

impl Meter {
    pub fn wrap(&self, inner: Arc<dyn Bucket>) -> Arc<dyn Bucket> {
        self.wrap_signing(inner, None)
    }

    /// The same, but any `signer` signs its vouchers.
    pub fn wrap_signing(
        &self,
        inner: Arc<dyn Bucket>,
        signer: Option<Arc<dyn Bucket>>,
    ) -> Arc<dyn Bucket> {
        Arc::new(Metered { inner, signer, meter: self.clone(), uploads: None })
    }

    /// The same, for the bucket of a writer whose calls are timed.
    pub fn wrap_writer(&self, inner: Arc<dyn Bucket>) -> (Arc<dyn Bucket>, Uploads) {
        let uploads = Uploads::default();
        (
            Arc::new(Metered {
                inner,
                signer: None,
                meter: self.clone(),
                uploads: Some(uploads.clone()),
            }),
            uploads,
        )
    }

    pub fn total(&self) -> Requests {
        *self.0.lock()
    }

    pub fn asked(&self) -> BTreeMap<String, Asked> {
        self.1.lock().clone()
    }

    /// Times a request that sends so many bytes, and `received` those of its answer.
    async fn time<T>(
        &self,
        kind: String,
        bytes: usize,
        received: fn(&T) -> usize,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let add = |kind, asked| self.1.lock().entry(kind).or_default().add(&asked);
        add(kind.clone(), Asked { sent: 1, bytes: bytes as u64, ..Asked::default() });
        let (began, result) = (Instant::now(), request.await);
        let (failed, seconds) = (result.is_err().into(), began.elapsed().as_secs_f64());
        let bytes = result.as_ref().map_or(0, received) as u64;
        add(kind, Asked { sent: 0, ended: 1, failed, seconds, bytes });
        result
    }

    fn count(&self, key: &str, request: Bill, bytes_sent: usize) {
        let mut total = self.0.lock();
        if Cause::current() == Cause::Readers {
            total.for_readers = total.for_readers + request;
        } else if is_data(key) {
            total.data = total.data + request;
            total.data_bytes_sent += bytes_sent as u64;
        } else {
            total.metadata = total.metadata + request;
            total.metadata_bytes_sent += bytes_sent as u64;
        }
    }
}

const READ: Bill = Bill { writes: 0, reads: 1 };
const WRITE: Bill = Bill { writes: 1, reads: 0 };

#[derive(Debug)]
struct Metered {
    inner: Arc<dyn Bucket>,
    signer: Option<Arc<dyn Bucket>>,
    meter: Meter,
    uploads: Option<Uploads>,
}

impl Metered {
    fn note_upload(&self, key: &str) {
        if let Some(uploads) = self.uploads.as_ref().filter(|_| is_data(key) || is_proof(key)) {
            uploads.note(key);
        }
    }
}

#[async_trait]
impl Bucket for Metered {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        self.meter.count(key, READ, 0);
        let received = |object: &Option<Object>| object.as_ref().map_or(0, |it| it.bytes.len());
        let object =
            self.meter.time(kind("get", key), 0, received, self.inner.get(key, range)).await?;
        self.meter.0.lock().bytes_received += received(&object) as u64;
        Ok(object)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.meter.count(key, WRITE, bytes.len());
        let created =
            self.meter.time(kind("put", key), bytes.len(), |_| 0, self.inner.create(key, bytes));
        created.await.inspect(|_| self.note_upload(key))
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.meter.count(key, WRITE, bytes.len());
        let put =
            self.meter.time(kind("put", key), bytes.len(), |()| 0, self.inner.put(key, bytes));
        put.await.inspect(|()| self.note_upload(key))
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let kind = kind("delete", keys.first().map_or("", String::as_str));
        self.meter.time(kind, 0, |()| 0, self.inner.delete(keys)).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.meter.count(prefix, WRITE, 0);
        self.meter.time(kind("list", prefix), 0, |_| 0, self.inner.list(prefix, after)).await
    }

    async fn credential(&self) -> Option<[u8; 32]> {
        self.signer.as_ref().unwrap_or(&self.inner).credential().await
    }

    async fn sign(&self, errand: &Errand) -> Option<String> {
        self.signer.as_ref().unwrap_or(&self.inner).sign(errand).await
    }

    async fn redeem(&self, errand: &Errand, voucher: &str) -> Result<Redemption, Failure> {
        self.meter.count(&errand.key, if errand.access == Access::Read { READ } else { WRITE }, 0);
        let kind = kind("voucher", &errand.key);
        self.meter.time(kind, 0, |_| 0, self.inner.redeem(errand, voucher)).await
    }

    fn has_global_name(&self) -> bool {
        self.inner.has_global_name()
    }

    fn is_remote(&self) -> bool {
        self.inner.is_remote()
    }

    fn dates_replies(&self) -> bool {
        self.inner.dates_replies()
    }

    fn date(&self) -> Option<ledgerline::Time> {
        self.inner.date()
    }
}
