//! Sorts any number of rows in bounded memory, by spilling to temporary files.

use std::sync::Arc;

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

use crate::{Result, from_datafusion, to_datafusion};

/// The sorter must hold a few batches at once, whatever its memory.
const BATCH_ROWS: usize = 4096;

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
pub fn sorted(
    batches: Batches,
    schema: SchemaRef,
    columns: &[String],
    memory_bytes: usize,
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
        let config = context.session_config().clone().with_batch_size(BATCH_ROWS);
        let config = config.with_sort_spill_reservation_bytes(memory_bytes / 8);
        SortExec::new(order, Arc::new(input)).execute(0, context.with_session_config(config).into())
    };
    let explain = |error| from_datafusion(&error);
    Ok(start().map_err(explain)?.map_err(explain).boxed())
}
