//! Finds the casts of JSON that was extracted in another step of a plan.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan};
use ledgerline_expr::language::json::{is_extraction, origins, read_in_casts};

use crate::scopes::{Scopes, Sought};

const JSON: Sought = Sought { origins, is_made_by: is_extraction };

/// For a plan that is not settled yet.
pub fn prepare_casts(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !JSON.is_in(&plan)? {
        return Ok(plan);
    }
    JSON.within(&plan, |json| Ok(prepared(&plan, json)?.data))
}

fn prepared(step: &LogicalPlan, json: &Scopes<'_>) -> Result<Transformed<LogicalPlan>> {
    let (names, mut inputs) = (NamePreserver::new(step), step.inputs().into_iter());
    let prepare = |expr: Expr| {
        let name = names.save(&expr);
        let read = read_in_casts(expr, &|value| json.finds(value, step))?;
        Ok(read.update_data(|expr| name.restore(expr)))
    };
    let own = step.clone().map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(prepare),
        _ => prepare(expr),
    });
    own?.transform_data(|it| it.map_subqueries(|subquery| prepared(&subquery, json)))?
        .transform_data(|it| it.map_children(|copy| prepared(inputs.next().unwrap_or(&copy), json)))
}
