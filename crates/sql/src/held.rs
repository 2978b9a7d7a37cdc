//! Some subqueries are run several times: one under `ANY` or `ALL` again in search of a null, and a
//! [correlated total](crate::correlated) once for each aggregate. Any part of them that might give
//! other rows the second time is run once and held, as a [named](crate::named) subquery is.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Jump};
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, LogicalPlanBuilder, MaterializedCte, MaterializedCteId,
    MaterializedCtePlan, MaterializedCteScan,
};
use ledgerline_expr::language::may_vary;

use crate::correlated::{is_lateral, reads_outside};

const NAME: &str = "@held";

/// What has been taken out of the subqueries of one step of a plan.
#[derive(Default)]
pub struct Held(Vec<(MaterializedCteId, LogicalPlan)>);

impl Held {
    /// Leaves the parts that read the outer row, which cannot be run first.
    pub fn take_from(&mut self, subquery: &mut Arc<LogicalPlan>) -> Result<()> {
        let rest = (**subquery).clone().transform_down_with_subqueries(|part| {
            let part = self.take_named(part);
            let stands_alone = is_query(&part) && !reads_outside(&part) && !is_lateral(&part);
            if !(stands_alone && may_vary(&part)?) {
                // The parts of a recursion can be run only within it.
                let is_closed = matches!(part, LogicalPlan::RecursiveQuery(_));
                return Ok(Transformed::new(part, true, if is_closed { Jump } else { Continue }));
            }
            let (id, schema) = (MaterializedCteId::next(), part.schema().clone());
            self.0.push((id, part));
            let columns = schema.columns().into_iter().map(Expr::Column);
            let scan = MaterializedCtePlan::Scan(MaterializedCteScan::new(id, NAME, schema));
            let rows = LogicalPlanBuilder::new(LogicalPlan::MaterializedCte(scan));
            Ok(Transformed::new(rows.project(columns)?.build()?, true, Jump))
        });
        *subquery = rest?.data.into();
        Ok(())
    }

    /// A named subquery that is held already moves out too, since a later part may read it.
    fn take_named(&mut self, part: LogicalPlan) -> LogicalPlan {
        match part {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(named)) => {
                self.0.push((named.id, Arc::unwrap_or_clone(named.cte)));
                self.take_named(Arc::unwrap_or_clone(named.continuation))
            }
            other => other,
        }
    }

    pub fn around(self, step: LogicalPlan) -> LogicalPlan {
        self.0.into_iter().rfold(step, |step, (id, rows)| {
            let (name, cte, continuation) = (NAME.to_owned(), rows.into(), step.into());
            let held = MaterializedCte { id, name, cte, continuation };
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(held))
        })
    }
}

/// Whether this ends a query of its own. A join's rows might be all pairs, until they are filtered.
fn is_query(plan: &LogicalPlan) -> bool {
    matches!(
        plan,
        LogicalPlan::Projection(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Distinct(Distinct::On(_))
            | LogicalPlan::RecursiveQuery(_)
    )
}
