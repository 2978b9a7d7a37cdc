//! Sorts any number of rows in bounded memory.
//!
//! Rows are held until the memory is full, and are then sorted and spilled as a run. The runs are
//! merged at the end. Everything is measured in bytes, since one row may be as long as a million others.

mod lengths;
mod order;
mod runs;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::stream::{StreamExt, TryStreamExt};
use ledgerline_data::Batches;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::order::Order;
use self::runs::Runs;
use crate::{Result, invalid};

/// A merge holds a batch of each run, so a batch may take only this share of the memory.
const BATCHES_IN_MEMORY: usize = 64;
const MOST_BATCH_BYTES: usize = 2 << 20;
/// A sort whose share would hold fewer of its longest row waits until it has all the memory.
const ROWS_IN_A_SHARE: usize = 16;

const MOST_SORTS: usize = 8;
/// With less than this, a sort would spend its time merging what it has spilled.
const LEAST_SHARE_BYTES: usize = 64 << 20;

/// What all the sorts of one compaction may hold together.
pub struct Memory {
    shares: usize,
    share_bytes: usize,
    free: Arc<Semaphore>,
}

impl Memory {
    pub fn new(bytes: usize) -> Self {
        let shares = (bytes / LEAST_SHARE_BYTES).clamp(1, MOST_SORTS);
        Self { shares, share_bytes: bytes / shares, free: Semaphore::new(shares).into() }
    }

    /// Waits for the part that falls to one of so many sorts, and says how many bytes that is.
    async fn take(&self, sorts: usize) -> Result<(OwnedSemaphorePermit, usize)> {
        let shares = (self.shares / sorts.max(1)).max(1);
        let taken = self.free.clone().acquire_many_owned(shares as u32).await.map_err(invalid)?;
        Ok((taken, shares * self.share_bytes))
    }
}

/// Ascending with nulls last, and in load order among equals.
///
/// It is one of `sorts` that share the memory. If it meets a very long row, it calls `read` again.
pub async fn sorted(
    read: impl Fn() -> Batches,
    schema: SchemaRef,
    columns: &[String],
    memory: &Memory,
    mut sorts: usize,
) -> Result<Batches> {
    loop {
        let (taken, bytes) = memory.take(sorts).await?;
        let order =
            Order::new(&schema, columns, (bytes / BATCHES_IN_MEMORY).min(MOST_BATCH_BYTES))?;
        let has_all = taken.num_permits() == memory.shares;
        let longest_row = if has_all { usize::MAX } else { bytes / ROWS_IN_A_SHARE };
        if let Some(batches) = sort(read(), Arc::new(order), bytes, longest_row).await? {
            let holding = move |_: &_| {
                let _held = &taken;
            };
            return Ok(batches.inspect(holding).boxed());
        }
        sorts = 1;
    }
}

/// None if a row is longer than `longest_row`.
async fn sort(
    mut batches: Batches,
    order: Arc<Order>,
    memory_bytes: usize,
    longest_row: usize,
) -> Result<Option<Batches>> {
    let mut runs = Runs::new(order.clone(), memory_bytes / 2);
    let (mut held, mut held_bytes) = (Vec::new(), 0);
    while let Some(batch) = batches.try_next().await? {
        let lengths = lengths::of_rows(&batch);
        if lengths.iter().any(|length| *length > longest_row) {
            return Ok(None);
        }
        // Rows count twice, since they are all held while the writer gathers their sorted copies.
        held_bytes += 2 * batch.get_array_memory_size();
        // Keys are made a piece at a time: that of a list of small values takes ten times its length.
        let mut first = 0;
        while first < batch.num_rows() {
            let count = order.rows_in_a_batch(lengths[first..].iter().copied());
            let (rows, lengths) = (batch.slice(first, count), lengths[first..][..count].to_vec());
            let piece = order.piece(rows, lengths)?;
            (first, held_bytes) = (first + count, held_bytes + piece.bytes_to_sort());
            held.push(piece);
            if held_bytes > memory_bytes {
                runs.add(order.sort(std::mem::take(&mut held)).await?).await?;
                held_bytes = 0;
            }
        }
    }
    runs.merge_with(order.sort(held).await?).await.map(Some)
}
