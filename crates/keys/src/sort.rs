//! Sorting entries in memory, on several cores.
//!
//! Hashes are evenly spread, so their first bits cut the work into equal shares. Each batch is put in
//! order of share as it arrives, and each share is then gathered and sorted by itself.

use std::sync::Arc;

use futures::stream::{self, Stream, StreamExt};
use ledgerline_format::Result;

use crate::compute;
use crate::part::Entry;

const SHARE_ENTRIES: u64 = 256 << 10;
const LEAST_SHARES: u64 = 4;
pub const SORTS_AT_ONCE: usize = 8;

/// How a sort is cut into shares.
#[derive(Clone, Copy, Debug)]
pub struct Sorter {
    bits: u32,
}

/// Entries in order of their shares.
#[derive(Debug)]
pub struct Batch(Vec<Entry>);

impl Batch {
    pub fn entries(&self) -> u64 {
        self.0.len() as u64
    }
}

impl Sorter {
    /// For about so many entries.
    pub fn new(entries: u64) -> Self {
        Self { bits: (entries / SHARE_ENTRIES).max(LEAST_SHARES).ilog2() }
    }

    fn share_of(self, entry: &Entry) -> u64 {
        (entry.hash >> (128 - self.bits)) as u64
    }

    pub async fn batch(self, mut entries: Vec<Entry>) -> Result<Batch> {
        compute(entries.len(), move || {
            entries.sort_unstable_by_key(|entry| self.share_of(entry));
            Ok(Batch(entries))
        })
        .await
    }

    /// All the entries of its batches in order, a share at a time.
    pub fn sorted(self, batches: Vec<Batch>) -> impl Stream<Item = Result<Vec<Entry>>> {
        let each = (batches.iter().map(Batch::entries).sum::<u64>() >> self.bits) as usize;
        let batches = Arc::new(batches);
        let sorts = stream::iter(0..1 << self.bits).map(move |share| {
            let batches = batches.clone();
            compute(each, move || Ok(self.sorted_share(&batches, share)))
        });
        sorts.buffered(SORTS_AT_ONCE)
    }

    fn sorted_share(self, batches: &[Batch], share: u64) -> Vec<Entry> {
        let slices = batches.iter().map(|Batch(entries)| {
            let start = |share| entries.partition_point(|entry| self.share_of(entry) < share);
            &entries[start(share)..start(share + 1)]
        });
        let mut entries = Vec::from_iter(slices).concat();
        entries.sort_unstable();
        entries
    }
}
