//! DataFusion's rule that moves conditions towards the tables, kept from where it goes wrong.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug, Default)]
pub struct CarefulPushDown(PushDownFilter);

impl OptimizerRule for CarefulPushDown {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        // The rule takes a stack of filters as one.
        let (mut input, mut terms) = (&plan, Vec::new());
        while let LogicalPlan::Filter(filter) = input {
            terms.splice(..0, split_conjunction(&filter.predicate));
            input = &filter.input;
        }
        let (free, held): (Vec<_>, Vec<_>) = terms.into_iter().partition(|it| may_pass(it, input));
        let Some(held) = conjunction(held.into_iter().cloned()) else {
            return self.0.rewrite(plan, config);
        };
        let Some(free) = conjunction(free.into_iter().cloned()) else {
            return Ok(Transformed::no(plan));
        };
        // The optimiser comes to the lower of the two next.
        let lower = LogicalPlan::Filter(Filter::try_new(free, Arc::new(input.clone()))?);
        Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(held, lower.into())?)))
    }
}

/// Whether a condition on a plan's rows may be left to the rule.
fn may_pass(condition: &Expr, plan: &LogicalPlan) -> bool {
    match plan {
        // A total has its row even if no row reaches it.
        LogicalPlan::Aggregate(aggregate)
            if aggregate.group_expr.iter().all(|key| matches!(key, Expr::GroupingSet(_))) =>
        {
            false
        }
        // These do not give one row for one, so a draw below them is not a draw for each of theirs.
        LogicalPlan::Aggregate(_)
        | LogicalPlan::Distinct(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Unnest(_) => !condition.is_volatile(),
        _ => true,
    }
}
