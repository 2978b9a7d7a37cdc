//! Rows that do not fit in memory. DataFusion spills its sorts and groups, but not its hash joins.

mod file;
mod join;
mod pieces;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;

pub use self::file::{SpillFile, Spilled};
use self::join::SpillingJoin;

/// A sort with a `LIMIT` keeps a heap, which cannot spill. Beyond this many rows it sorts them all.
const LARGEST_HEAP: usize = 64 << 10;

type Plan = Arc<dyn ExecutionPlan>;

/// The last step of planning, which puts operators that can spill in place of those that cannot.
#[derive(Debug)]
pub struct AllowSpills;

impl PhysicalOptimizerRule for AllowSpills {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let swap = |node| Ok(spilling(&node).map_or(Transformed::no(node), Transformed::yes));
        Ok(plan.transform_up(swap)?.data)
    }

    fn name(&self) -> &str {
        "allow_spills"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn spilling(node: &Plan) -> Option<Plan> {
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
