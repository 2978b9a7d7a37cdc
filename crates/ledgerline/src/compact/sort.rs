//! Sorts any number of rows in bounded memory, by spilling to temporary files.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::error::DataFusionError;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::col;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Batches, ROW_ID_COLUMN};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::lengths::Lengths;
use super::nested::Encoder;
use crate::{Result, from_datafusion, invalid, to_datafusion};

const BATCH_ROWS: usize = 4096;
/// The sorter must hold a few batches at once, so one may take this share of its memory.
const BATCHES_IN_MEMORY: usize = 16;
/// Nor can it merge in less memory than this many of the longest row, so it then takes that much.
const ROWS_IN_MEMORY: usize = 8;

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

/// Rows that can be read once.
struct Input {
    schema: SchemaRef,
    batches: Mutex<Option<Batches>>,
}

impl std::fmt::Debug for Input {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Input")
    }
}

impl PartitionStream for Input {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = stream::iter(self.batches.lock().take()).flatten().map_err(to_datafusion);
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

/// Ascending with nulls last, and in load order among equals.
pub async fn sorted(
    read: impl Fn() -> Batches,
    schema: SchemaRef,
    columns: &[String],
    memory: &Memory,
    sorts: usize,
) -> Result<Batches> {
    let Some(encoder) = Encoder::new(&schema, columns) else {
        return sorted_as_read(read, schema, columns, memory, sorts).await;
    };
    let (read, key) = (|| encoder.encode(read()), [encoder.column.clone()]);
    let batches = sorted_as_read(read, encoder.schema.clone(), &key, memory, sorts).await?;
    let without_key = |mut batch: RecordBatch| {
        batch.remove_column(batch.num_columns() - 1);
        batch
    };
    Ok(batches.map_ok(without_key).boxed())
}

/// The sorter fixes the rows of a batch before it has seen any, and the longest may end up together.
/// So if too many turn out long, it starts again with shorter batches, and a new call of `read`.
/// It is one of `sorts` that share the memory, but for long rows it waits until it has all of it.
async fn sorted_as_read(
    read: impl Fn() -> Batches,
    schema: SchemaRef,
    columns: &[String],
    memory: &Memory,
    mut sorts: usize,
) -> Result<Batches> {
    let (mut batch_rows, least_bytes) = (BATCH_ROWS, Arc::new(AtomicUsize::new(0)));
    loop {
        let (taken, memory_bytes) = memory.take(sorts).await?;
        let memory_bytes = memory_bytes.max(least_bytes.load(Relaxed));
        let (fitting, mut lengths) = (Arc::new(AtomicUsize::new(usize::MAX)), Lengths::new());
        let (found, needed) = (fitting.clone(), least_bytes.clone());
        let measured = read().map(move |batch| {
            let batch = batch?;
            lengths.add(&batch);
            let batch_bytes = memory_bytes / BATCHES_IN_MEMORY;
            let least_bytes = lengths.longest().saturating_mul(ROWS_IN_MEMORY);
            needed.fetch_max(least_bytes, Relaxed);
            let needs_all = sorts > 1 && lengths.longest() > batch_bytes;
            let most =
                if needs_all || least_bytes > memory_bytes { batch_rows - 1 } else { usize::MAX };
            found.store(lengths.most_rows_in(batch_bytes).min(most), Relaxed);
            match found.load(Relaxed) >= batch_rows {
                true => Ok(batch),
                false => Err(invalid("the rows are too long for the sorter's batches")),
            }
        });
        let mut batches =
            sort(measured.boxed(), schema.clone(), columns, memory_bytes, batch_rows)?;
        // Nothing comes out until every row has gone in.
        let first = batches.next().await;
        match fitting.load(Relaxed) {
            rows if rows < batch_rows => (batch_rows, sorts) = (rows.div_ceil(4).max(1), 1),
            _ => {
                let batches = stream::iter(first).chain(batches);
                return Ok(batches
                    .inspect(move |_| {
                        let _held = &taken;
                    })
                    .boxed());
            }
        }
    }
}

fn sort(
    batches: Batches,
    schema: SchemaRef,
    columns: &[String],
    memory_bytes: usize,
    batch_rows: usize,
) -> Result<Batches> {
    let start = || {
        let names = columns.iter().map(String::as_str).chain([ROW_ID_COLUMN]);
        let keys = names.map(|name| Ok(PhysicalSortExpr::new_default(col(name, &schema)?)));
        let keys = keys.collect::<Result<Vec<_>, DataFusionError>>()?;
        let order = LexOrdering::new(keys.into_iter().map(PhysicalSortExpr::nulls_last));
        let order = order.ok_or_else(|| DataFusionError::Plan("nothing to sort by".to_owned()))?;

        let input = Arc::new(Input { schema: schema.clone(), batches: Mutex::new(Some(batches)) });
        let input = StreamingTableExec::try_new(schema, vec![input], None, [], false, None)?;
        let runtime =
            crate::spill::unnamed_files().with_memory_limit(memory_bytes, 1.0).build_arc()?;
        let context = TaskContext::default().with_runtime(runtime);
        let config = context.session_config().clone().with_batch_size(batch_rows);
        let config = config.with_sort_spill_reservation_bytes(memory_bytes / 8);
        SortExec::new(order, Arc::new(input)).execute(0, context.with_session_config(config).into())
    };
    let explain = |error| from_datafusion(&error);
    Ok(start().map_err(explain)?.map_err(explain).boxed())
}
