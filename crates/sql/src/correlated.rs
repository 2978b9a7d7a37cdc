//! Subqueries that read the row around them, put in the forms that DataFusion joins rightly.
//!
//! It runs such a subquery once, grouped by what it compares with the outer row. A total, which is
//! an aggregate without `GROUP BY`, then loses its row wherever nothing matches. DataFusion makes up
//! for that only if nothing stands above the aggregate. So whatever does is lifted out:
//! `(SELECT max(kg) ... HAVING count(*) < 2)` becomes
//! `CASE WHEN (SELECT count(*) ...) < 2 THEN (SELECT max(kg) ...) END`.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions::core::expr_fn::{get_field, named_struct};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Cast, Distinct, Expr, FetchType, Filter, GroupingSet, JoinType,
    LogicalPlan, LogicalPlanBuilder, Operator, SkipType, binary_expr, ident, lit, scalar_subquery,
    when,
};
use ledgerline_expr::language::{computing, values_may_vary};

use crate::held::Held;

/// Rewrites a settled expression that is a subquery of a correlated total. `outer` is what the
/// expression itself may read.
pub fn lift(mut expr: Expr, outer: &DFSchema, held: &mut Held) -> Result<Expr> {
    let is_quantified = matches!(expr, Expr::SetComparison(_));
    let (Expr::ScalarSubquery(subquery)
    | Expr::Exists(Exists { subquery, .. })
    | Expr::InSubquery(InSubquery { subquery, .. })
    | Expr::SetComparison(SetComparison { subquery, .. })) = &mut expr
    else {
        return Ok(expr);
    };
    let is_total = has_total(&subquery.subquery)?;
    if is_total || is_quantified {
        held.take_from(&mut subquery.subquery)?;
    }
    if !is_total {
        let is_unsteady = is_quantified && values_may_vary(&subquery.subquery)?;
        return if is_unsteady { in_one_run(expr) } else { Ok(expr) };
    }
    let Row { mut values, is_there } = Row::of(&subquery.subquery, outer)?;
    let (if_there, if_not) = match expr {
        Expr::Exists(Exists { negated, .. }) => (lit(!negated), Some(negated)),
        Expr::InSubquery(InSubquery { expr, negated, .. }) => {
            let ours = match *expr {
                Expr::ScalarFunction(tuple) if values.len() > 1 => tuple.args,
                single => vec![single],
            };
            let pairs = (ours.len() == values.len()).then(|| ours.into_iter().zip(values));
            let Some(equal) = conjunction(pairs.into_iter().flatten().map(|(a, b)| a.eq(b))) else {
                return plan_err!("IN needs a subquery with a column for each value");
            };
            (if negated { !equal } else { equal }, Some(negated))
        }
        _ if values.len() != 1 => return plan_err!("this subquery must give one column"),
        Expr::SetComparison(SetComparison { expr, op, quantifier, .. }) => {
            (binary_expr(*expr, op, values.remove(0)), Some(quantifier == SetQuantifier::All))
        }
        _ => (values.remove(0), None),
    };
    match (is_there, if_not) {
        (None, _) => Ok(if_there),
        (Some(is_there), None) => when(is_there, if_there).end(),
        (Some(is_there), Some(if_not)) => when(is_there, if_there).otherwise(lit(if_not)),
    }
}

/// Makes `IN` of `= ANY` and `NOT IN` of `<> ALL`, since those read their subquery once.
fn in_one_run(expr: Expr) -> Result<Expr> {
    let Expr::SetComparison(SetComparison { expr, subquery, op, quantifier }) = expr else {
        return Ok(expr);
    };
    let negated = match (op, quantifier) {
        (Operator::Eq, SetQuantifier::Any) => false,
        (Operator::NotEq, SetQuantifier::All) => true,
        _ => return refuse_second_run(),
    };
    Ok(Expr::InSubquery(InSubquery::new(expr, subquery, negated)))
}

/// The rows of a lateral join cannot be lifted, so only columns may be made of its total.
pub fn check_lateral(plan: &LogicalPlan) -> Result<()> {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            plan.inputs().into_iter().try_for_each(check_lateral)
        }
        LogicalPlan::Aggregate(it) if it.group_expr.is_empty() && !has_total(&it.input)? => Ok(()),
        _ if has_total(plan)? => refuse(),
        _ => Ok(()),
    }
}

/// DataFusion also groups by whatever is compared with the outer row. That leaves one of each
/// group for an outer row only if it is compared for equality.
pub fn check_distinct(plan: &LogicalPlan) -> Result<()> {
    let is_key = |inner: &Expr, outer: &Expr| {
        let inner = if let Expr::Cast(Cast { expr, .. }) = inner { &**expr } else { inner };
        inner.try_as_col().is_some() && !outer.any_column_refs()
    };
    let is_loose = |term: &Expr| match term {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
            if is_key(left, right) || is_key(right, left) =>
        {
            false
        }
        _ => term.contains_outer() && term.any_column_refs(),
    };
    let compares = |node: &LogicalPlan| {
        Ok(node.expressions().iter().flat_map(split_conjunction).any(is_loose))
    };
    let groups =
        |node: &LogicalPlan| matches!(node, LogicalPlan::Distinct(_) | LogicalPlan::Aggregate(_));
    if plan.exists(|node| Ok(groups(node) && node.exists(compares)?))? {
        return plan_err!("under LATERAL, groups and DISTINCT can meet the outer row only by =");
    }
    Ok(())
}

/// Whether a plan reads the row around it. A lateral join within it reads only its own left side.
pub fn reads_outside(plan: &LogicalPlan) -> bool {
    !matches!(plan, LogicalPlan::Subquery(_))
        && (plan.contains_outer_reference() || plan.inputs().into_iter().any(reads_outside))
}

/// Whether the right side of a join reads the left.
pub fn is_lateral(side: &LogicalPlan) -> bool {
    match side {
        LogicalPlan::SubqueryAlias(alias) => is_lateral(&alias.input),
        LogicalPlan::Projection(renamed) => is_lateral(&renamed.input),
        other => matches!(other, LogicalPlan::Subquery(_)),
    }
}

fn has_total(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| {
        let is_total =
            matches!(node, LogicalPlan::Aggregate(it) if it.group_expr.iter().all(has_empty_set));
        Ok(is_total && !node.all_out_ref_exprs().is_empty())
    })
}

/// Such a set is a total among the groups.
fn has_empty_set(key: &Expr) -> bool {
    match key {
        Expr::GroupingSet(GroupingSet::GroupingSets(sets)) => sets.iter().any(Vec::is_empty),
        other => matches!(other, Expr::GroupingSet(_)),
    }
}

/// A limit is no reason: one that is not held reads the outer row, and is never run as a join.
fn refuse_second_run<T>() -> Result<T> {
    plan_err!("this subquery would draw or choose its rows twice: join to them")
}

fn refuse<T>() -> Result<T> {
    plan_err!("this use of a correlated aggregate is not supported: join to a grouped subquery")
}

/// The one row of a plan over a total, as expressions of the query around it.
struct Row {
    values: Vec<Expr>,
    /// None if it always is.
    is_there: Option<Expr>,
}

impl Row {
    fn of(plan: &LogicalPlan, outer: &DFSchema) -> Result<Self> {
        let input = match (plan, &plan.inputs()[..]) {
            (LogicalPlan::Aggregate(total), _) => return Self::of_total(total),
            (_, [input]) => *input,
            _ => return refuse(),
        };
        let mut row = Self::of(input, outer)?;
        let lifted = |expr: &Expr| {
            let lifted = expr.clone().unalias().transform_up(|part| {
                Ok(Transformed::yes(match part {
                    Expr::Column(it) => match &row.values[input.schema().index_of_column(&it)?] {
                        drawn if drawn.is_volatile() => return refuse_second_run(),
                        value => value.clone(),
                    },
                    Expr::OuterReferenceColumn(_, it) if outer.has_column(&it) => it.into(),
                    other if is_correlated(&other) => return refuse(),
                    other => other,
                }))
            });
            lifted.map(|lifted| lifted.data)
        };
        match plan {
            LogicalPlan::Projection(projection) => {
                row.values = projection.expr.iter().map(lifted).collect::<Result<_>>()?;
            }
            LogicalPlan::Filter(filter) => {
                let condition = lifted(&filter.predicate)?;
                row.is_there = conjunction(row.is_there.into_iter().chain([condition]));
            }
            LogicalPlan::Limit(limit) => match (limit.get_skip_type()?, limit.get_fetch_type()?) {
                (SkipType::Literal(0), FetchType::Literal(None | Some(1..))) => {}
                (SkipType::Literal(_), FetchType::Literal(_)) => row.is_there = Some(lit(false)),
                _ => return refuse(),
            },
            LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Distinct(Distinct::All(_)) => {}
            _ => return refuse(),
        }
        Ok(row)
    }

    fn of_total(total: &Aggregate) -> Result<Self> {
        if !total.group_expr.is_empty() || has_total(&total.input)? {
            return refuse();
        }
        if total.aggr_expr.len() > 1 && values_may_vary(&total.input)? {
            return Self::of_one_run(total);
        }
        let alone = |aggregate: &Expr| {
            let rows = LogicalPlanBuilder::new_from_arc(total.input.clone());
            let named = aggregate.clone().unalias().alias("@total");
            let value = rows.aggregate(Vec::<Expr>::new(), [named])?.project([ident("@total")])?;
            Ok(scalar_subquery(value.build()?.into()))
        };
        let values = total.aggr_expr.iter().map(alone).collect::<Result<_>>()?;
        Ok(Self { values, is_there: None })
    }

    /// Each aggregate is a field of the same subquery, which is later made one column.
    fn of_one_run(total: &Aggregate) -> Result<Self> {
        let names = Vec::from_iter((0..total.aggr_expr.len()).map(|at| format!("@total {at}")));
        let named =
            total.aggr_expr.iter().zip(&names).map(|(it, name)| it.clone().unalias().alias(name));
        let rows = LogicalPlanBuilder::new_from_arc(total.input.clone());
        let all = named_struct(names.iter().flat_map(|name| [lit(name), ident(name)]).collect());
        let all = rows.aggregate(Vec::<Expr>::new(), named)?.project([all.alias("@total")])?;
        let all = scalar_subquery(all.build()?.into());
        let values = names.iter().map(|name| get_field(all.clone(), name.as_str())).collect();
        Ok(Self { values, is_there: None })
    }
}

/// Drops a sort that cannot matter from a subquery, since no correlation is joined through one.
pub fn unsorted(plan: LogicalPlan) -> Result<LogicalPlan> {
    let unsorted = plan.transform_down(|plan| {
        Ok(match plan {
            LogicalPlan::Sort(sort) if !sort.input.all_out_ref_exprs().is_empty() => {
                Transformed::yes(Arc::unwrap_or_clone(sort.input))
            }
            LogicalPlan::Limit(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => {
                Transformed::new(plan, false, TreeNodeRecursion::Jump)
            }
            other => Transformed::no(other),
        })
    });
    Ok(unsorted?.data)
}

/// Makes a filter of what an inner join's condition asks of the outer row, since DataFusion looks
/// for that only in filters.
pub fn out_of_join(plan: LogicalPlan) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Join(mut join) if join.join_type == JoinType::Inner => {
            let Some(condition) = join.filter.take_if(|it| it.contains_outer()) else {
                return Ok(LogicalPlan::Join(join));
            };
            Filter::try_new(condition, LogicalPlan::Join(join).into()).map(LogicalPlan::Filter)
        }
        other => Ok(other),
    }
}

/// Makes a column of each value that is sought in a subquery and must not move into it. One that is
/// drawn at random would be drawn for each of its rows. Before `ANY` or `ALL`, a correlated subquery
/// would take those rows for the outer ones.
pub fn name_sought(plan: LogicalPlan) -> Result<LogicalPlan> {
    let may_name = matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Projection(_));
    let reads_row = |it: &Expr| {
        use Expr::{InSubquery, OuterReferenceColumn, SetComparison};
        Ok(is_correlated(it)
            || matches!(it, SetComparison(_) | InSubquery(_) | OuterReferenceColumn(..)))
    };
    let mut values = Vec::new();
    let mut name = |mut expr: Expr| {
        let is_nested = match &expr {
            Expr::SetComparison(it) => it.expr.exists(reads_row)?,
            _ => false,
        };
        if is_nested && !may_name {
            return plan_err!("a correlated subquery cannot stand before ANY or ALL here");
        }
        if let Expr::InSubquery(InSubquery { expr: value, subquery, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) = &mut expr
            && (is_nested || may_name && value.is_volatile())
            && subquery.subquery.schema().fields().len() == 1
        {
            let name = format!("@sought {}", values.len());
            values.push(std::mem::replace(&mut **value, ident(&name)).alias(name));
        }
        Ok(Transformed::yes(expr))
    };
    let exprs = plan.expressions().into_iter().map(|expr| Ok(expr.transform_up(&mut name)?.data));
    let exprs = exprs.collect::<Result<_>>()?;
    if values.is_empty() { Ok(plan) } else { computing(values, exprs, &plan) }
}

pub fn is_correlated(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => {
            !subquery.outer_ref_columns.is_empty()
        }
        _ => false,
    }
}
