//! Keeps from DataFusion what would make it drop a sort that is needed.

use std::fmt;
use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Constraints, JoinType, Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::memory::LazyMemoryExec;
use datafusion::physical_plan::statistics::{ChildStats, StatisticsArgs};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PhysicalExpr,
    PlanProperties,
};

type Plan = Arc<dyn ExecutionPlan>;

/// A hash join gives its rows in the order of the side that streams through it, and in no other.
///
/// DataFusion takes rows that tie there to be in the order of the side that is held, and drops a
/// sort on both. But each of the tied rows meets all its matches before the next meets any. So the
/// join is not told of that side's order.
///
/// Comes after the sides of joins are chosen, and before sorts are added and dropped.
#[derive(Debug)]
pub struct HideHeldOrder;

impl PhysicalOptimizerRule for HideHeldOrder {
    fn name(&self) -> &str {
        "HideHeldOrder"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let hidden = plan.transform_up(|node| {
            let Some(join) = node.downcast_ref::<HashJoinExec>() else {
                return Ok(Transformed::no(node));
            };
            if !matches!(join.join_type, JoinType::Inner | JoinType::Right)
                || !may_be_sorted(join.left())?
            {
                return Ok(Transformed::no(node));
            }
            let sides = vec![Unsorted::of(join.left().clone()), join.right().clone()];
            join.builder()
                .with_new_children(sides)?
                .recompute_properties()
                .build_exec()
                .map(Transformed::yes)
        });
        Ok(hidden?.data)
    }
}

/// Rows that are sorted by a key are sorted by whatever follows it. But DataFusion knows the key of
/// groups by its position, and takes any column that a projection puts there for a key.
///
/// Comes just before sorts are added and dropped.
#[derive(Debug)]
pub struct HideKeysOfGroups;

impl PhysicalOptimizerRule for HideKeysOfGroups {
    fn name(&self) -> &str {
        "HideKeysOfGroups"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        if !may_be_sorted(&plan)? {
            return Ok(plan);
        }
        let hidden = plan.transform_up(|node| {
            let has_key = !node.equivalence_properties().constraints().is_empty();
            Ok(if has_key { Transformed::yes(Unsorted::of(node)) } else { Transformed::no(node) })
        });
        Ok(hidden?.data)
    }
}

/// Whether any step has an order, or will be given one.
fn may_be_sorted(plan: &Plan) -> Result<bool> {
    plan.exists(|step| {
        let needs_order = step.required_input_ordering().iter().any(Option::is_some);
        Ok(needs_order || step.output_ordering().is_some())
    })
}

/// Whether it groups a series by one integer. Such groups keep what order they have, since a series
/// may be too long ever to be sorted.
fn groups_a_series(plan: &Plan) -> bool {
    fn is_of_a_series(plan: &Plan) -> bool {
        match plan.children()[..] {
            [only] => is_of_a_series(only),
            _ => plan.downcast_ref::<LazyMemoryExec>().is_some(),
        }
    }
    plan.downcast_ref::<AggregateExec>().is_some_and(|it| it.group_expr().expr().len() == 1)
        && plan.schema().field(0).data_type().is_integer()
        && is_of_a_series(plan)
}

/// Passes its input's rows on, and says all of them that it does, but for their order and keys.
#[derive(Debug)]
struct Unsorted {
    input: Plan,
    properties: Arc<PlanProperties>,
}

impl Unsorted {
    fn of(input: Plan) -> Plan {
        let mut known = input.equivalence_properties().clone();
        if !groups_a_series(&input) {
            known.clear_orderings();
        }
        known.set_constraints(Constraints::default());
        let properties = (**input.properties()).clone().with_eq_properties(known).into();
        Arc::new(Self { input, properties })
    }
}

impl DisplayAs for Unsorted {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Unsorted {
    fn name(&self) -> &str {
        "Unsorted"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::of(children.remove(0)))
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(
        &self,
        inputs: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(inputs[0].clone())
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.input.execute(part, context)
    }
}
