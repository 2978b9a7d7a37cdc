//! A relay's network link, which its calls and its requests to the bucket share.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{Bucket, Creation, Errand, Failure, Listed, Memory, Object, Redemption};
use ledgerline_format::Time;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

/// Transfers take turns, with so many bytes in each.
const TURN: usize = 4096;
const HEADERS: usize = 100;
/// A process's calls queue on one connection, so no more are on the link than a crowd has processes.
const CONNECTIONS: usize = 100;

#[derive(Debug)]
pub(crate) struct Link {
    connections: Semaphore,
    pub inward: Way,
    pub outward: Way,
    /// How many calls the relay has answered, and with how many bytes.
    pub replies: [AtomicU64; 2],
}

/// If it is limited, its bytes a second, and when it is next free.
#[derive(Debug, Default)]
pub(crate) struct Way(Mutex<Option<(f64, Instant)>>);

impl Default for Link {
    fn default() -> Self {
        let (inward, outward, replies) = Default::default();
        Self { connections: Semaphore::new(CONNECTIONS), inward, outward, replies }
    }
}

impl Link {
    /// Brings in a call. A ping, which is empty, goes ahead of those that wait on its connection.
    pub async fn receive(&self, bytes: usize) {
        let must_queue = bytes > 0 && self.inward.0.lock().is_some();
        let _connection = if must_queue { self.connections.acquire().await.ok() } else { None };
        self.inward.carry(bytes).await;
    }

    pub fn limit(&self, rate: f64) {
        for way in [&self.inward, &self.outward] {
            *way.0.lock() = Some((rate, Instant::now()));
        }
    }
}

impl Way {
    pub async fn carry(&self, bytes: usize) {
        let mut left = bytes + HEADERS;
        while left > 0
            && let Some(end) = self.book(left.min(TURN))
        {
            left = left.saturating_sub(TURN);
            sleep_until(end).await;
        }
    }

    fn book(&self, bytes: usize) -> Option<Instant> {
        let mut way = self.0.lock();
        let (rate, free) = way.as_mut()?;
        *free = Instant::now().max(*free) + Duration::from_secs_f64(bytes as f64 / *rate);
        Some(*free)
    }
}

/// The bucket at the far end of a link.
#[derive(Debug)]
pub(crate) struct Beyond(pub Arc<Link>, pub Arc<Memory>);

#[async_trait]
impl Bucket for Beyond {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        self.0.outward.carry(0).await;
        let object = self.1.get(key, range).await?;
        self.0.inward.carry(object.as_ref().map_or(0, |it| it.bytes.len())).await;
        Ok(object)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.0.outward.carry(bytes.len()).await;
        self.1.create(key, bytes).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.0.outward.carry(bytes.len()).await;
        self.1.put(key, bytes).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.1.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.1.list(prefix, after).await
    }

    async fn credential(&self) -> Option<[u8; 32]> {
        self.1.credential().await
    }

    async fn sign(&self, errand: &Errand) -> Option<String> {
        self.1.sign(errand).await
    }

    async fn redeem(&self, errand: &Errand, voucher: &str) -> Result<Redemption, Failure> {
        self.0.outward.carry(0).await;
        self.1.redeem(errand, voucher).await
    }

    fn has_global_name(&self) -> bool {
        self.1.has_global_name()
    }

    fn is_remote(&self) -> bool {
        self.1.is_remote()
    }

    fn dates_replies(&self) -> bool {
        self.1.dates_replies()
    }

    fn date(&self) -> Option<Time> {
        self.1.date()
    }
}
