//! A subquery that is written once is run once, if a second run might give other rows.

use datafusion::common::Result;
use datafusion::common::alias::AliasGenerator;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::{Exists, InSubquery, WindowFunction};
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, WindowFrameUnits, WindowFunctionDefinition, ident,
};

use super::keys::computing;

/// The aggregates whose value depends on the order in which rows reach them.
const BY_ORDER: [&str; 6] =
    ["any_value", "first_value", "last_value", "nth_value", "array_agg", "string_agg"];
/// The window functions that give the same to rows that tie.
const RANKS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

/// Whether a plan draws at random, or chooses among rows that may tie.
pub fn may_vary(plan: &LogicalPlan) -> Result<bool> {
    let limits = |step: &LogicalPlan| match step {
        LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::On(_)) => Ok(stop_if(true)),
        LogicalPlan::Sort(it) => Ok(stop_if(it.fetch.is_some())),
        _ => Ok(stop_if(false)),
    };
    Ok(plan.apply_with_subqueries(limits)? == TreeNodeRecursion::Stop || values_may_vary(plan)?)
}

/// The same, but for its limits.
pub fn values_may_vary(plan: &LogicalPlan) -> Result<bool> {
    let check = |expr: &Expr| expr.exists(|part| Ok(varies(part))).map(stop_if);
    Ok(plan.apply_with_subqueries(|step| step.apply_expressions(check))? == TreeNodeRecursion::Stop)
}

fn stop_if(is_found: bool) -> TreeNodeRecursion {
    if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue }
}

fn varies(part: &Expr) -> bool {
    match part {
        Expr::AggregateFunction(call) => BY_ORDER.contains(&call.func.name()),
        Expr::WindowFunction(call) => parts_ties(call),
        other => other.is_volatile_node(),
    }
}

fn parts_ties(call: &WindowFunction) -> bool {
    let WindowFunctionDefinition::AggregateUDF(total) = &call.fun else {
        return !RANKS.contains(&call.fun.name());
    };
    let frame = &call.params.window_frame;
    let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    BY_ORDER.contains(&total.name()) || frame.units == WindowFrameUnits::Rows && !is_whole
}

/// Makes a column of each such subquery that a step reads twice, as it does once `coalesce` has
/// become a `CASE`. DataFusion would make a join for each.
pub fn name_repeats(
    plan: LogicalPlan,
    aliases: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    if !matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Projection(_)) {
        return Ok(Transformed::no(plan));
    }
    let (mut seen, mut repeats) = (Vec::new(), Vec::<(Expr, String)>::new());
    let mut count = |part: &Expr| {
        let rows = match part {
            Expr::ScalarSubquery(it) if !it.outer_ref_columns.is_empty() => it,
            Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. }) => subquery,
            _ => return Ok(TreeNodeRecursion::Continue),
        };
        if seen.contains(part) && repeats.iter().all(|it| it.0 != *part) {
            repeats.push((part.clone(), aliases.next("@once")));
        } else if may_vary(&rows.subquery)? {
            seen.push(part.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_expressions(|expr| expr.apply(&mut count))?;
    if repeats.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let name = |part: Expr| match repeats.iter().find(|it| it.0 == part) {
        Some((_, name)) => Ok(Transformed::yes(ident(name))),
        None => Ok(Transformed::no(part)),
    };
    let exprs = plan.expressions().into_iter().map(|expr| Ok(expr.transform_down(name)?.data));
    let exprs = exprs.collect::<Result<_>>()?;
    let values = repeats.into_iter().map(|(value, name)| value.alias(name)).collect();
    computing(values, exprs, &plan).map(Transformed::yes)
}
