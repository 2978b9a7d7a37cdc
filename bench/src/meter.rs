//! Counts a process's requests, so that the store's totals can be split by who made them and why.

use std::collections::BTreeMap;
use std::ops::{Add, Range};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{Bucket, Cause, Creation, Failure, Listed, Object};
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

/// When each of one writer's Parquet files reached the bucket. This splits a call's time into the
/// upload and the commit wait, with no help from the code that is being timed.
#[derive(Clone, Debug, Default)]
pub struct Uploads(Arc<Mutex<BTreeMap<String, f64>>>);

impl Uploads {
    pub fn forget(&self) {
        self.0.lock().clear();
    }

    /// When the last file arrived, in seconds since 1970.
    pub fn last(&self) -> Option<f64> {
        self.0.lock().values().copied().reduce(f64::max)
    }

    /// Of a hedged upload's copies, the first to arrive counts.
    fn note(&self, key: &str) {
        self.0.lock().entry(key.to_owned()).or_insert_with(wall_clock);
    }
}

fn is_data(key: &str) -> bool {
    key.ends_with(".parquet")
}

/// The running total of all the buckets that it wraps.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<Mutex<Requests>>);

impl Meter {
    pub fn wrap(&self, inner: Arc<dyn Bucket>) -> Arc<dyn Bucket> {
        Arc::new(Metered { inner, meter: self.clone(), uploads: None })
    }

    /// The same, for the bucket of a writer whose calls are timed.
    pub fn wrap_writer(&self, inner: Arc<dyn Bucket>) -> (Arc<dyn Bucket>, Uploads) {
        let uploads = Uploads::default();
        (Arc::new(Metered { inner, meter: self.clone(), uploads: Some(uploads.clone()) }), uploads)
    }

    pub fn total(&self) -> Requests {
        *self.0.lock()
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
    meter: Meter,
    uploads: Option<Uploads>,
}

impl Metered {
    fn note_upload(&self, key: &str) {
        if let Some(uploads) = self.uploads.as_ref().filter(|_| is_data(key)) {
            uploads.note(key);
        }
    }
}

#[async_trait]
impl Bucket for Metered {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        self.meter.count(key, READ, 0);
        let object = self.inner.get(key, range).await?;
        self.meter.0.lock().bytes_received += object.as_ref().map_or(0, |o| o.bytes.len() as u64);
        Ok(object)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.meter.count(key, WRITE, bytes.len());
        self.inner.create(key, bytes).await.inspect(|_| self.note_upload(key))
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.meter.count(key, WRITE, bytes.len());
        self.inner.put(key, bytes).await.inspect(|()| self.note_upload(key))
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.inner.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.meter.count(prefix, WRITE, 0);
        self.inner.list(prefix, after).await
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
