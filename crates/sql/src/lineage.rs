//! Follows a column back through a plan, to the values that it is made of.

use std::collections::{HashMap, HashSet};

use datafusion::common::Column;
use datafusion::logical_expr::MaterializedCtePlan::{Cte, Scan};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, MaterializedCteId};

/// A column of a plan, by its place.
pub type Source<'a> = (&'a LogicalPlan, usize);
/// The plans of subqueries that are held.
pub type Named<'a> = HashMap<&'a MaterializedCteId, &'a LogicalPlan>;

/// Whether any of the columns `unseen` comes from what is sought.
///
/// `judge` may tell that of a column at once. Otherwise `trace` is given each value that a step
/// computes for it, says whether that is sought, and adds the columns to follow next.
pub fn any<'a>(
    mut unseen: Vec<Source<'a>>,
    mut named: Named<'a>,
    judge: impl Fn(Source<'a>) -> Option<bool>,
    trace: impl Fn(&'a Expr, &'a LogicalPlan, &mut Vec<Source<'a>>) -> bool,
) -> bool {
    let mut seen = HashSet::new();
    while let Some((plan, at)) = unseen.pop() {
        if at >= plan.schema().fields().len() || !seen.insert((std::ptr::from_ref(plan), at)) {
            continue;
        }
        match judge((plan, at)) {
            Some(true) => return true,
            Some(false) => continue,
            None => {}
        }
        match plan {
            LogicalPlan::MaterializedCte(Cte(it)) => {
                named.insert(&it.id, &*it.cte);
                unseen.push((&it.continuation, at));
            }
            LogicalPlan::MaterializedCte(Scan(it)) => {
                unseen.extend(named.get(&it.id).map(|rows| (*rows, at)));
            }
            LogicalPlan::RecursiveQuery(it) => unseen.push((&it.static_term, at)),
            LogicalPlan::Subquery(it) => unseen.push((&it.subquery, at)),
            LogicalPlan::Unnest(it) => unseen.push((&it.input, it.dependency_indices[at])),
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                unseen.extend(plan.inputs().into_iter().map(|input| (input, at)));
            }
            _ => {
                let values = values_of(plan, at);
                if values.is_empty() {
                    unseen.extend(in_inputs(plan, &plan.schema().qualified_field(at).into()));
                }
                if values.into_iter().any(|value| trace(value, plan, &mut unseen)) {
                    return true;
                }
            }
        }
    }
    false
}

/// What a step computes for a column. Nothing, if it only passes that on.
fn values_of(plan: &LogicalPlan, at: usize) -> Vec<&Expr> {
    let is_it = |it: &&Expr| it.qualified_name().1 == *plan.schema().field(at).name();
    match plan {
        LogicalPlan::Projection(it) => vec![&it.expr[at]],
        LogicalPlan::Distinct(Distinct::On(it)) => vec![&it.select_expr[at]],
        LogicalPlan::Values(it) => it.values.iter().map(|row| &row[at]).collect(),
        LogicalPlan::Aggregate(it) => {
            let keys = grouping_set_to_exprlist(&it.group_expr)
                .into_iter()
                .flatten()
                .filter(|it| it.try_as_col().is_none());
            keys.chain(&it.aggr_expr).filter(is_it).collect()
        }
        LogicalPlan::Window(it) => it.window_expr.iter().filter(is_it).collect(),
        _ => Vec::new(),
    }
}

/// Where a step gets a column from.
pub fn in_inputs<'a>(plan: &'a LogicalPlan, column: &Column) -> Option<Source<'a>> {
    let mut inputs = plan.inputs().into_iter();
    inputs.find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)))
}
