//! Rows that do not fit in memory. DataFusion spills its sorts and groups, but not its hash joins.

mod file;
mod join;
mod pieces;
mod pool;
mod unnamed;

use std::sync::Arc;

use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use self::file::{SpillFile, Spilled};
use self::join::SpillingJoin;
pub use self::pool::runtime;

/// A sort with a `LIMIT` keeps a heap, which cannot spill. Beyond this many rows it sorts them all.
const LARGEST_HEAP: usize = 64 << 10;

type Plan = Arc<dyn ExecutionPlan>;

/// An operator that can spill, to put in place of this one.
pub fn spilling(node: &Plan) -> Option<Plan> {
    if let Some(join) = node.downcast_ref::<HashJoinExec>() {
        // In `NOT IN`, one null bears on the rows of every piece.
        return (!join.null_aware).then(|| SpillingJoin::around(node.clone()));
    }
    let sort = node.downcast_ref::<SortExec>()?;
    let rows = sort.fetch().filter(|rows| *rows > LARGEST_HEAP)?;
    let whole = SortExec::new(sort.expr().clone(), sort.input().clone());
    let whole = whole.with_preserve_partitioning(sort.preserve_partitioning());
    Some(Arc::new(LocalLimitExec::new(Arc::new(whole), rows)))
}
