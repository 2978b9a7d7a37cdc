//! Smaller batches for tables of long texts.
//!
//! DataFusion's operators gather a fixed number of rows, and one column of a batch holds 2 GiB at most.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::datasource::source::DataSourceExec;
use datafusion::execution::{SendableRecordBatchStream, SessionState};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;

use crate::running::run;

/// Of a batch, as it is stored. It may grow 128 times when it is decoded.
const STORED_BYTES: usize = 16 << 20;

/// Runs an optimized plan. Only its scans can tell how long their rows are, and some operators fix
/// their batches as they are planned, so a plan with long rows is made twice.
pub async fn start(
    mut state: SessionState,
    plan: &LogicalPlan,
) -> Result<SendableRecordBatchStream> {
    let mut physical = state.query_planner().create_physical_plan(plan, &state).await?;
    let rows = STORED_BYTES.div_ceil(longest_row(&physical).max(1));
    if rows < state.config().batch_size() {
        *state.config_mut() = state.config().clone().with_batch_size(rows);
        physical = state.query_planner().create_physical_plan(plan, &state).await?;
    }
    run(physical, state.task_ctx())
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
