//! How much of one table a relay sends to callers itself. Past that it sends them on to the others.
//! And how much of all tables' manifests, past which it leaves the long pieces to the bucket.

use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_format::TableId;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::LARGEST_RANGE;
use crate::Relay;

/// In bytes a second. A link of 2 Gbit/s can spare that much for each of several hot tables.
const USUAL_RATE: u64 = 8 << 20;
/// A call counts for this much beside its reply.
const CALL_BYTES: usize = 8 << 10;
/// A table may be this far ahead of its rate, and owes no more than as much again.
const BURST: Duration = Duration::from_secs(1);
/// Pieces of manifests may take as much as so many tables.
const PIECES_SHARE: u64 = 6;
/// A shorter range is never worth a request to the bucket.
const LONG_RANGE: u64 = 32 << 10;
const TABLES: NonZero<usize> = NonZero::new(4096).unwrap();

#[derive(Debug)]
pub(super) struct Crowds {
    rate: AtomicU64,
    /// When each table will have paid for what has been sent of it.
    paid_by: Mutex<LruCache<TableId, Instant>>,
    pieces_paid_by: Mutex<Instant>,
}

impl Crowds {
    pub fn new() -> Self {
        Self {
            rate: USUAL_RATE.into(),
            paid_by: Mutex::new(LruCache::sparse(TABLES)),
            pieces_paid_by: Mutex::new(Instant::now()),
        }
    }

    pub fn charge(&self, table: TableId, reply_bytes: usize) {
        let mut paid_by = self.paid_by.lock();
        self.owe(paid_by.get_or_insert_mut(table, Instant::now), (reply_bytes + CALL_BYTES) as u64);
    }

    pub fn has_one(&self, table: TableId) -> bool {
        self.paid_by.lock().peek(&table).is_some_and(|time| is_in_debt(*time))
    }

    /// Whether the relay is to send so many bytes of a piece, which are then charged.
    pub fn affords_piece(&self, bytes: u64) -> bool {
        let mut paid_by = self.pieces_paid_by.lock();
        let affords = bytes < LONG_RANGE || !is_in_debt(*paid_by);
        self.owe(&mut paid_by, if affords { bytes.min(LARGEST_RANGE) / PIECES_SHARE } else { 0 });
        affords
    }

    fn owe(&self, paid_by: &mut Instant, bytes: u64) {
        let (now, seconds) = (Instant::now(), bytes as f64 / self.rate.load(Relaxed).max(1) as f64);
        *paid_by = (now.max(*paid_by) + Duration::from_secs_f64(seconds)).min(now + BURST * 2);
    }
}

fn is_in_debt(paid_by: Instant) -> bool {
    paid_by > Instant::now() + BURST
}

impl Relay {
    /// Sets how many bytes of one table it sends to callers in a second, before it sends them on.
    pub fn send_readers_on_from(&self, rate: u64) {
        self.reads.crowds.rate.store(rate, Relaxed);
    }
}
