//! Which columns of a result are UUIDs.
//!
//! DataFusion keeps that mark on a column that it only passes on, and loses it in `min`, `CASE` and
//! most else. So 16 bytes in a result are a UUID unless they are traced back to plain bytes.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::Field;
use datafusion::common::Column;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Jump, Stop};
use datafusion::logical_expr::MaterializedCtePlan::{Cte, Scan};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use ledgerline_data::uuids::marked;
use ledgerline_expr::language::may_hold_uuids;

/// A column of a plan, by its place.
type Source<'a> = (&'a LogicalPlan, usize);

/// Of each column of a plan that is not settled yet, whether all its 16-byte parts are UUIDs.
pub fn columns(plan: &LogicalPlan) -> Vec<bool> {
    (0..plan.schema().fields().len()).map(|at| !has_plain_source((plan, at))).collect()
}

fn has_plain_source(column: Source<'_>) -> bool {
    let (mut unseen, mut seen, mut named) = (vec![column], HashSet::new(), HashMap::new());
    while let Some((plan, at)) = unseen.pop() {
        let Some(field) = plan.schema().fields().get(at) else { continue };
        if !may_hold_uuids(field.data_type()) || !seen.insert((std::ptr::from_ref(plan), at)) {
            continue;
        }
        match plan {
            LogicalPlan::TableScan(_) if is_plain(field) => return true,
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

fn is_plain(field: &Field) -> bool {
    marked(field) != *field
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

/// Adds the columns that a value is made of to `sources`. True if it asks for plain bytes itself.
fn trace<'a>(value: &'a Expr, plan: &'a LogicalPlan, sources: &mut Vec<Source<'a>>) -> bool {
    let traced = value.apply(|part| {
        let chosen_from: Vec<&Expr> = match part {
            Expr::Column(column) => {
                sources.extend(in_inputs(plan, column));
                return Ok(Jump);
            }
            Expr::ScalarSubquery(it) => {
                sources.push((&it.subquery, 0));
                return Ok(Jump);
            }
            Expr::OuterReferenceColumn(field, _) if is_plain(field) => return Ok(Stop),
            Expr::ScalarFunction(call) if call.name().starts_with("arrow_") => return Ok(Stop),
            Expr::Cast(_) | Expr::TryCast(_) => return Ok(Jump),
            // What only picks or orders the values is no part of them.
            Expr::Case(it) => {
                let branches = it.when_then_expr.iter().map(|(_, then)| then);
                branches.chain(&it.else_expr).map(|branch| &**branch).collect()
            }
            Expr::AggregateFunction(call) => call.params.args.iter().collect(),
            Expr::WindowFunction(call) => call.params.args.iter().collect(),
            _ => return Ok(Continue),
        };
        Ok(if chosen_from.into_iter().any(|it| trace(it, plan, sources)) { Stop } else { Jump })
    });
    matches!(traced, Ok(Stop))
}

fn in_inputs<'a>(plan: &'a LogicalPlan, column: &Column) -> Option<Source<'a>> {
    let mut inputs = plan.inputs().into_iter();
    inputs.find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)))
}
