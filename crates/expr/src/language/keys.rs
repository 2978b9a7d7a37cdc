//! The values that a subquery equates with the row around it. DataFusion groups and joins by them.

use std::collections::BTreeSet;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Cast, Distinct, Expr, ExprSchemable, FetchType, Join, JoinType, LogicalPlan,
    LogicalPlanBuilder, MaterializedCtePlan, Operator, ident,
};

/// Makes a column of each computed value that a filter equates with the outer row.
///
/// Given `CAST(seen AS DATE) = outer.day`, DataFusion would group by `seen`, and so give the outer
/// row a partial aggregate for each time of its day.
pub fn name_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let filter = match &plan {
        LogicalPlan::Filter(filter) if filter.predicate.contains_outer() => filter,
        _ => return Ok(plan),
    };
    let (mut terms, mut keys) = (split_conjunction_owned(filter.predicate.clone()), Vec::new());
    for term in &mut terms {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = term else { continue };
        let (inner, outer) = if left.contains_outer() { (right, left) } else { (left, right) };
        let is_inner = !inner.contains_outer() && !inner.is_volatile();
        let is_outer = outer.contains_outer() && !outer.any_column_refs();
        if is_inner && is_outer && !is_column(inner, filter.input.schema()) {
            // The filter may have been given keys before.
            let name =
                format!("@key {} {inner}", filter.input.schema().fields().len() + keys.len());
            keys.push(std::mem::replace(&mut **inner, ident(&name)).alias(name));
        }
    }
    match conjunction(terms).filter(|_| !keys.is_empty()) {
        Some(predicate) => computing(keys, vec![predicate], &plan),
        None => Ok(plan),
    }
}

/// Whether a value is a column, or a wider number of one.
fn is_column(value: &Expr, schema: &DFSchema) -> bool {
    match value {
        Expr::Cast(Cast { expr, field }) => {
            let is_whole = expr.get_type(schema).is_ok_and(|kind| kind.is_integer());
            let is_exact = field.data_type().is_integer() || field.data_type().is_decimal();
            is_whole && is_exact && expr.try_as_col().is_some()
        }
        other => other.try_as_col().is_some(),
    }
}

/// A filter or a projection with other expressions, which may read these `values` as columns.
pub fn computing(values: Vec<Expr>, exprs: Vec<Expr>, plan: &LogicalPlan) -> Result<LogicalPlan> {
    let columns = |plan: &LogicalPlan| plan.schema().columns().into_iter().map(Expr::Column);
    let widen = |input: &LogicalPlan| {
        LogicalPlanBuilder::new(input.clone())
            .project(columns(input).chain(values.clone()))?
            .build()
    };
    let inputs = plan.inputs().into_iter().map(widen).collect::<Result<_>>()?;
    let names = NamePreserver::new(plan);
    let named = plan.expressions().into_iter().zip(exprs);
    let exprs = named.map(|(old, new)| names.save(&old).restore(new)).collect();
    LogicalPlanBuilder::new(plan.with_new_exprs(exprs, inputs)?).project(columns(plan))?.build()
}

/// The column that a condition equates with the outer row.
pub fn equated<'a>(term: &'a Expr, schema: &DFSchema) -> Option<&'a Column> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = term else { return None };
    let (inner, outer) = if left.contains_outer() { (right, left) } else { (left, right) };
    let is_equal = matches!(op, Operator::Eq | Operator::IsNotDistinctFrom);
    let is_outer = outer.contains_outer() && !outer.any_column_refs();
    let is_key = is_equal && is_outer && is_column(inner, schema);
    inner.column_refs().into_iter().next().filter(|_| is_key)
}

/// A scalar subquery becomes a plain join, so a second row of it would repeat the outer row.
/// DataFusion's own check takes any column of the same name, and any comparison, for a key.
pub fn check_scalars(plan: &LogicalPlan) -> Result<()> {
    let check = |part: &Expr| match part {
        Expr::ScalarSubquery(it)
            if !it.outer_ref_columns.is_empty() && !is_single(&it.subquery, Places::new()) =>
        {
            plan_err!(
                "a correlated scalar subquery must give one row: aggregate it, with no GROUP BY"
            )
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_expressions(|expr| expr.apply(check)).map(drop)
}

/// Some of a plan's columns.
type Places = BTreeSet<usize>;

/// Whether a plan gives an outer row at most one row, if the columns `fixed` have one value.
fn is_single(plan: &LogicalPlan, fixed: Places) -> bool {
    let single = |input| is_single(input, Places::new());
    match plan {
        LogicalPlan::Aggregate(it) => {
            let has_sets = matches!(it.group_expr.first(), Some(Expr::GroupingSet(_)));
            !has_sets && are_fixed(plan, (0..it.group_expr.len()).collect(), fixed)
        }
        LogicalPlan::Limit(it) => {
            matches!(it.get_fetch_type(), Ok(FetchType::Literal(Some(0 | 1)))) || single(&it.input)
        }
        LogicalPlan::Sort(it) if it.fetch.is_some_and(|rows| rows < 2) => true,
        LogicalPlan::Join(it) => match it.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => single(&it.left),
            kind => kind != JoinType::Full && single(&it.left) && single(&it.right),
        },
        LogicalPlan::EmptyRelation(_) => true,
        LogicalPlan::Values(it) => it.values.len() < 2,
        _ => fixed_below(plan, fixed).is_some_and(|(input, fixed)| is_single(input, fixed)),
    }
}

/// Whether the columns `wanted` have one value for an outer row, if those `fixed` have.
fn are_fixed(plan: &LogicalPlan, wanted: Places, fixed: Places) -> bool {
    let wanted = &wanted - &fixed;
    if wanted.is_empty() {
        return true;
    }
    if let LogicalPlan::Join(join) = plan {
        return are_fixed_in_sides(join, &wanted, &fixed);
    }
    let Some((input, fixed)) = fixed_below(plan, fixed) else { return false };
    let Some(values) = computed_by(plan) else {
        let are_passed = wanted.last() < Some(&input.schema().fields().len());
        return are_passed && are_fixed(input, wanted, fixed);
    };
    let mut read = Places::new();
    for at in wanted {
        let Some(value) = values.get(at).filter(|it| is_plain(it)) else { return false };
        let columns = value.column_refs().into_iter();
        read.extend(columns.filter_map(|it| input.schema().maybe_index_of_column(it)));
    }
    are_fixed(input, read, fixed)
}

fn are_fixed_in_sides(join: &Join, wanted: &Places, fixed: &Places) -> bool {
    let (left, right) = (join.left.schema().fields().len(), join.schema.fields().len());
    let side = |plan, columns: std::ops::Range<usize>, is_whole: bool| {
        let part = |all: &Places| all.range(columns.clone()).map(|at| at - columns.start).collect();
        let wanted: Places = part(wanted);
        wanted.is_empty() || is_whole && are_fixed(plan, wanted, part(fixed))
    };
    use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi, Right};
    let keeps_left = matches!(join.join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark);
    side(&join.left, 0..left, keeps_left)
        && side(&join.right, left..right.max(left), matches!(join.join_type, Inner | Right))
}

/// A plan's one input, and which of its columns are fixed. None if the plan may add rows.
fn fixed_below(plan: &LogicalPlan, mut fixed: Places) -> Option<(&LogicalPlan, Places)> {
    if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(held)) = plan {
        return Some((&held.continuation, fixed));
    }
    let [input] = plan.inputs()[..] else { return None };
    let place = |column| input.schema().maybe_index_of_column(column);
    match plan {
        LogicalPlan::Filter(it) => {
            let terms = split_conjunction(&it.predicate).into_iter();
            fixed.extend(terms.filter_map(|term| place(equated(term, input.schema())?)));
        }
        LogicalPlan::Aggregate(it) if matches!(it.group_expr[..], [Expr::GroupingSet(_), ..]) => {
            return None;
        }
        LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => {
            let values = computed_by(plan)?;
            let source = |at: usize| {
                let value = values.get(at)?;
                place(if let Expr::Alias(it) = value { &it.expr } else { value }.try_as_col()?)
            };
            fixed = fixed.into_iter().filter_map(source).collect();
        }
        LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Distinct(Distinct::All(_)) => {}
        _ => return None,
    }
    Some((input, fixed))
}

fn computed_by(plan: &LogicalPlan) -> Option<&[Expr]> {
    match plan {
        LogicalPlan::Projection(it) => Some(&it.expr),
        LogicalPlan::Aggregate(it) => Some(&it.group_expr),
        _ => None,
    }
}

/// Whether a value depends on nothing but the columns that it names.
fn is_plain(value: &Expr) -> bool {
    let is_more = |part: &Expr| {
        Ok(match part {
            Expr::ScalarSubquery(it) => !it.outer_ref_columns.is_empty(),
            Expr::Exists(_) | Expr::InSubquery(_) => true,
            other => other.is_volatile_node(),
        })
    };
    value.exists(is_more).is_ok_and(|found| !found)
}
