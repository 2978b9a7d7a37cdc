//! Smaller batches for tables of long texts.
//!
//! DataFusion's operators gather a fixed number of rows, and one column of a batch holds 2 GiB at most.

mod window;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use datafusion::common::{DataFusionError, Result};
use datafusion::datasource::source::DataSourceExec;
use datafusion::execution::{SendableRecordBatchStream, SessionState};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use ledgerline_expr::language::unwound;

use crate::first_rows::tell_scans;
use crate::running::{aside, run};
use crate::stack::with_room;

/// Of a batch, as it is stored. It may grow 128 times when it is decoded.
const STORED_BYTES: usize = 16 << 20;

/// How much shorter the batches of each further try are.
const SHORTENING: usize = 32;

/// Runs an optimized plan. If its rows are longer than was foreseen, and overflow a batch before any
/// has been given out, it starts again with shorter batches.
pub async fn start(
    mut state: SessionState,
    plan: &LogicalPlan,
) -> Result<SendableRecordBatchStream> {
    let told = with_room(|| tell_scans(plan))?;
    let mut rows = start_once(&mut state, told.as_ref().unwrap_or(plan)).await?;
    let mut plan = told.unwrap_or_else(|| with_room(|| plan.clone()));
    let schema = rows.schema();
    let tries = async move {
        loop {
            let first = AssertUnwindSafe(rows.try_next()).catch_unwind().await;
            let length = state.config().batch_size();
            match first.map_err(unwound).flatten() {
                Err(error) if is_overflow(&error) && length > 1 => {
                    drop(rows);
                    set_batch_size(&mut state, length.div_ceil(SHORTENING));
                    let again =
                        async move { Ok((start_once(&mut state, &plan).await?, state, plan)) };
                    (rows, state, plan) = aside(again).await?;
                }
                first => return first.map(|first| stream::iter(first.map(Ok)).chain(rows)),
            }
        }
    };
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, tries.try_flatten_stream())))
}

/// Arrow says so by several kinds of error, and by panics.
fn is_overflow(error: &DataFusionError) -> bool {
    let text = error.to_string().to_lowercase();
    text.contains("offset overflow") || text.contains("array too large to cast")
}

fn set_batch_size(state: &mut SessionState, rows: usize) {
    *state.config_mut() = state.config().clone().with_batch_size(rows);
}

/// Only a plan's scans can tell how long their rows are, and some operators fix their batches as they
/// are planned, so a plan with long rows is made twice.
async fn start_once(
    state: &mut SessionState,
    plan: &LogicalPlan,
) -> Result<SendableRecordBatchStream> {
    let mut physical = state.query_planner().create_physical_plan(plan, &*state).await?;
    let rows = STORED_BYTES.div_ceil(longest_row(&physical).max(1));
    if rows < state.config().batch_size() {
        set_batch_size(state, rows);
        physical = state.query_planner().create_physical_plan(plan, &*state).await?;
    }
    run(window::widen_all(physical, plan)?, state.task_ctx())
}

fn longest_row(plan: &Arc<dyn ExecutionPlan>) -> usize {
    let own = plan.downcast_ref::<DataSourceExec>().and_then(|scan| {
        let known = scan.data_source().partition_statistics(None).ok()?;
        known
            .total_byte_size
            .get_value()
            .filter(|all| **all > STORED_BYTES)?
            .checked_div(*known.num_rows.get_value()?)
    });
    plan.children().into_iter().map(longest_row).chain(own).max().unwrap_or(0)
}
