//! Sorts any number of rows in bounded memory.
//!
//! Rows are sorted in small pieces as they come. Whenever the memory is full, the pieces are merged
//! and spilled as a run, and at the end the runs are merged. Everything is measured in bytes, since
//! one row may be as long as a million others.

mod lengths;
mod order;
mod runs;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{StreamExt, TryStreamExt};
use ledgerline_data::{Batches, Task, compute};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::order::{Order, Piece, Sorted};
use self::runs::Runs;
use crate::{Result, invalid};

/// A merge holds a batch of each run, so a batch may take only this share of the memory.
const BATCHES_IN_MEMORY: usize = 64;
const MOST_BATCH_BYTES: usize = 2 << 20;
const PIECES_AT_ONCE: usize = 4;
/// Fewer are sorted on the spot.
const ROWS_FOR_A_THREAD: usize = 1024;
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

    pub fn bytes(&self) -> u64 {
        (self.shares * self.share_bytes) as u64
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
    let (mut room, runs) = (order.room(), Runs::new(order.clone(), memory_bytes / 2));
    let (sorting, held) = Default::default();
    let mut pieces = Pieces { order, memory_bytes, sorting, held, held_bytes: 0, runs };
    let (mut slices, mut gathered) = (Vec::new(), Vec::new());
    while let Some(batch) = batches.try_next().await? {
        let lengths = lengths::of_rows(&batch);
        if lengths.iter().any(|length| *length > longest_row) {
            return Ok(None);
        }
        let mut rest = lengths.as_slice();
        while !rest.is_empty() {
            let count = rest.iter().take_while(|length| room.takes(**length)).count();
            slices.push(batch.slice(lengths.len() - rest.len(), count));
            gathered.extend(&rest[..count]);
            rest = &rest[count..];
            if !rest.is_empty() {
                pieces.add(take(&mut slices), take(&mut gathered)).await?;
                room = pieces.order.room();
            }
        }
    }
    if !gathered.is_empty() {
        pieces.add(slices, gathered).await?;
    }
    pieces.wait_until_sorting(0).await?;
    let last = pieces.merge_held();
    pieces.runs.merge_with(last).await.map(Some)
}

/// The pieces of one sort: those being sorted, those in memory, and those on the disk.
struct Pieces {
    order: Arc<Order>,
    memory_bytes: usize,
    sorting: VecDeque<Task<Piece>>,
    held: Vec<Piece>,
    held_bytes: usize,
    runs: Runs,
}

impl Pieces {
    async fn add(&mut self, slices: Vec<RecordBatch>, lengths: Vec<usize>) -> Result<()> {
        let (order, rows) = (self.order.clone(), lengths.len());
        let sort = move || order.sort(&slices, lengths);
        if rows < ROWS_FOR_A_THREAD {
            return self.hold(sort()?).await;
        }
        self.sorting.push_back(Task::spawn(compute(u64::MAX, sort)));
        self.wait_until_sorting(PIECES_AT_ONCE - 1).await
    }

    async fn wait_until_sorting(&mut self, most: usize) -> Result<()> {
        while self.sorting.len() > most
            && let Some(oldest) = self.sorting.pop_front()
        {
            self.hold(oldest.await?).await?;
        }
        Ok(())
    }

    async fn hold(&mut self, piece: Piece) -> Result<()> {
        self.held_bytes += piece.bytes_to_hold();
        self.held.push(piece);
        if self.held_bytes > self.memory_bytes {
            let run = self.merge_held();
            self.runs.add(run).await?;
        }
        Ok(())
    }

    fn merge_held(&mut self) -> Sorted {
        self.held_bytes = 0;
        self.order.merge(self.held.drain(..).map(|piece| std::iter::once(Ok(piece))).collect())
    }
}
