//! Plans a statement so that no query believes a false key of a subquery that it reads.
//!
//! The planner itself goes by keys: it groups by every column that a key decides, and a window that
//! is sorted by one has no ties. So a statement with a false key is planned a second time, with
//! each subquery mended before it is read. Later steps are seen to as the plan is optimised.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast::{self, TableFactor};
use ledgerline_expr::language::{
    has_false_key, has_window_on_a_lost_key, without_false_keys, without_keys,
};

pub async fn plan(mut state: SessionState, statement: ast::Statement) -> Result<LogicalPlan> {
    let statement = Parsed::Statement(statement.into());
    let plan = state.statement_to_plan(statement.clone()).await?;
    let mend = if has_window_on_a_lost_key(&plan)? {
        without_keys
    } else if has_false_key(&plan)? {
        without_false_keys
    } else {
        return Ok(plan);
    };
    state.register_relation_planner(Arc::new(Mender { mend, is_handed_on: false.into() }))?;
    state.statement_to_plan(statement).await
}

#[derive(Debug)]
struct Mender {
    mend: fn(LogicalPlan) -> Result<LogicalPlan>,
    /// A relation that is handed on to be planned comes here again first.
    is_handed_on: AtomicBool,
}

impl RelationPlanner for Mender {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.is_handed_on.fetch_not(Relaxed) {
            return Ok(RelationPlanning::Original(relation.into()));
        }
        let is_named = matches!(relation, TableFactor::Table { .. });
        let plan = context.plan(relation)?;
        // The steps that make a kept subquery's rows are not in sight of its uses.
        let is_kept =
            is_named && plan.exists(|it| Ok(matches!(it, LogicalPlan::MaterializedCte(_))))?;
        let plan = if is_kept { without_keys(plan) } else { (self.mend)(plan) }?;
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, None).into()))
    }
}
