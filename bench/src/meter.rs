//! Counts a process's requests, so that the store's totals can be split by who made them and why.

use std::ops::{Add, Range};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{Bucket, Creation, Failure, Listed, Object};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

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
    pub metadata_bytes_sent: u64,
    pub bytes_received: u64,
}

/// The running total of all the buckets that it wraps.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<Mutex<Requests>>);

impl Meter {
    pub fn wrap(&self, inner: Arc<dyn Bucket>) -> Arc<dyn Bucket> {
        Arc::new(Metered { inner, meter: self.clone() })
    }

    pub fn total(&self) -> Requests {
        *self.0.lock()
    }

    fn count(&self, key: &str, request: Bill, bytes_sent: usize) {
        let mut total = self.0.lock();
        if key.ends_with(".parquet") {
            total.data = total.data + request;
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
        self.inner.create(key, bytes).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.meter.count(key, WRITE, bytes.len());
        self.inner.put(key, bytes).await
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
}
