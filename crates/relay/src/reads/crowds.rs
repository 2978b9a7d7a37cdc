//! How much of one table a relay sends to callers itself. Past that it sends them on to the others.

use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_format::TableId;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Relay;

/// In bytes a second. A link of 2 Gbit/s can spare that much for each of several hot tables.
const USUAL_RATE: u64 = 8 << 20;
/// A call counts for this much beside its reply.
const CALL_BYTES: usize = 8 << 10;
/// A table may be this far ahead of its rate, and owes no more than as much again.
const BURST: Duration = Duration::from_secs(1);
const TABLES: NonZero<usize> = NonZero::new(4096).unwrap();

#[derive(Debug)]
pub(super) struct Crowds {
    rate: AtomicU64,
    /// When each table will have paid for what has been sent of it.
    paid_by: Mutex<LruCache<TableId, Instant>>,
}

impl Crowds {
    pub fn new() -> Self {
        Self { rate: USUAL_RATE.into(), paid_by: Mutex::new(LruCache::sparse(TABLES)) }
    }

    pub fn charge(&self, table: TableId, reply_bytes: usize) {
        let seconds = (reply_bytes + CALL_BYTES) as f64 / self.rate.load(Relaxed).max(1) as f64;
        let (now, mut paid_by) = (Instant::now(), self.paid_by.lock());
        let time = paid_by.get_or_insert_mut(table, || now);
        *time = (now.max(*time) + Duration::from_secs_f64(seconds)).min(now + BURST * 2);
    }

    pub fn has_one(&self, table: TableId) -> bool {
        self.paid_by.lock().peek(&table).is_some_and(|time| *time > Instant::now() + BURST)
    }
}

impl Relay {
    /// Sets how many bytes of one table it sends to callers in a second, before it sends them on.
    pub fn send_readers_on_from(&self, rate: u64) {
        self.reads.crowds.rate.store(rate, Relaxed);
    }
}
