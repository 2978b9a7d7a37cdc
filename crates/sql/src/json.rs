//! Finds the casts of JSON that was extracted in another step of a plan.

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::tree_node::TreeNodeRecursion::Continue;
use datafusion::logical_expr::MaterializedCtePlan::Cte;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan};
use ledgerline_expr::language::json::{is_extraction, origins, read_in_casts};

use crate::lineage::{self, Named, Source, in_inputs};

/// For a plan that is not settled yet.
pub fn prepare_casts(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut has_json = false;
    plan.apply_with_subqueries(|step| {
        step.apply_expressions(|expr| {
            has_json |= expr.exists(|it| Ok(is_extraction(it)))?;
            Ok(Continue)
        })
    })?;
    if !has_json {
        return Ok(plan);
    }
    let mut steps = Steps(Vec::new());
    plan.apply_with_subqueries(|step| {
        steps.0.push(step.clone());
        Ok(Continue)
    })?;
    let prepared = plan.transform_down_with_subqueries(|step| {
        let names = NamePreserver::new(&step);
        let prepare = |expr: Expr| {
            let name = names.save(&expr);
            let read = read_in_casts(expr, &|value| steps.is_json(value, &step))?;
            Ok(read.update_data(|expr| name.restore(expr)))
        };
        step.clone().map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(prepare),
            _ => prepare(expr),
        })
    });
    Ok(prepared?.data)
}

/// All those of a plan and of its subqueries.
struct Steps(Vec<LogicalPlan>);

impl Steps {
    fn is_json(&self, value: &Expr, step: &LogicalPlan) -> bool {
        let named = Named::from_iter(self.0.iter().filter_map(|step| match step {
            LogicalPlan::MaterializedCte(Cte(it)) => Some((&it.id, &*it.cte)),
            _ => None,
        }));
        let mut sources = Vec::new();
        self.trace(value, step, &mut sources)
            || lineage::any(sources, named, |_| None, |it, step, more| self.trace(it, step, more))
    }

    /// Adds the columns that a value is picked from to `sources`. True if it extracts JSON itself.
    fn trace<'a>(
        &'a self,
        value: &'a Expr,
        step: &'a LogicalPlan,
        sources: &mut Vec<Source<'a>>,
    ) -> bool {
        origins(value).into_iter().any(|origin| {
            match origin {
                Expr::Column(column) => sources.extend(in_inputs(step, column)),
                Expr::ScalarSubquery(it) => sources.push((&it.subquery, 0)),
                Expr::OuterReferenceColumn(_, column) => {
                    sources.extend(self.0.iter().find_map(|outer| in_inputs(outer, column)));
                }
                _ => {}
            }
            is_extraction(origin)
        })
    }
}
