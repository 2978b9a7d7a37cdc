//! Correlated subqueries that stand for one value and are no aggregates.
//!
//! DataFusion joins only those that are. So `(SELECT x ... ORDER BY day LIMIT 1)` becomes
//! `(SELECT first_value(x ORDER BY day) ...)`, and one with no limit also counts its rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, exec_err};
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, FetchType, LogicalPlan, LogicalPlanBuilder, Projection, SkipType,
    SortExpr, ident, lit,
};
use ledgerline_expr::language::Kernel;

use crate::correlated::{is_correlated, reads_outside, unsorted};

const VALUE: &str = "@value";
const ROWS: &str = "@rows";

/// For a subquery that is not settled yet. Leaves any of another form as it is.
pub fn aggregate(subquery: &mut Arc<LogicalPlan>) -> Result<()> {
    let [column] = &subquery.schema().columns()[..] else { return Ok(()) };
    let Some(Choice { value, rows, order }) = Choice::of(column.clone().into(), subquery)? else {
        return Ok(());
    };
    if !reads_outside(rows) || !only_matches(rows) || rows.max_rows().is_some_and(|it| it <= 1) {
        return Ok(());
    }
    // Groups that are known to leave one row are joined as they are.
    if order.is_none() && rows.exists(|it| Ok(matches!(it, LogicalPlan::Aggregate(_))))? {
        return Ok(());
    }
    // With no order of its own, the first row is that of a sort within, which a join would not keep.
    if order.as_ref().is_some_and(Vec::is_empty) && rows.exists(|it| Ok(may_sort(it)))? {
        return Ok(());
    }
    let (totals, result) = match order {
        Some(order) => (vec![first_value(value, order).alias(VALUE)], ident(VALUE)),
        None => (
            vec![first_value(value, Vec::new()).alias(VALUE), count(lit(1)).alias(ROWS)],
            Only.of([ident(VALUE), ident(ROWS)]),
        ),
    };
    let rows = LogicalPlanBuilder::new(unsorted(rows.clone())?);
    let result = result.alias_qualified(column.relation.clone(), &column.name);
    *subquery = rows.aggregate(Vec::<Expr>::new(), totals)?.project([result])?.build()?.into();
    Ok(())
}

/// Makes a column of each correlated subquery among the keys and the arguments of an aggregate, since
/// DataFusion joins none there.
pub fn before_groups(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) = &plan else {
        return Ok(plan);
    };
    let (names, mut values) = (NamePreserver::new(&plan), Vec::new());
    let mut name = |expr: &Expr| {
        let named = expr.clone().transform_down(|part| {
            if !is_correlated(&part) {
                return Ok(Transformed::no(part));
            }
            let name = format!("@grouped {}", values.len());
            values.push(part.alias(&name));
            Ok(Transformed::yes(ident(name)))
        });
        named.map(|it| names.save(expr).restore(it.data))
    };
    let keys = group_expr.iter().map(&mut name).collect::<Result<_>>()?;
    let totals = aggr_expr.iter().map(&mut name).collect::<Result<_>>()?;
    if values.is_empty() || matches!(group_expr[..], [Expr::GroupingSet(_)]) {
        return Ok(plan);
    }
    let columns = input.schema().columns().into_iter().map(Expr::Column);
    let input = Projection::try_new(columns.chain(values).collect(), input.clone())?;
    Aggregate::try_new(LogicalPlan::Projection(input).into(), keys, totals)
        .map(LogicalPlan::Aggregate)
}

/// The value in one of some rows.
struct Choice<'a> {
    value: Expr,
    rows: &'a LogicalPlan,
    /// That in which the first row is taken. None if there must be no second.
    order: Option<Vec<SortExpr>>,
}

impl<'a> Choice<'a> {
    fn of(mut value: Expr, mut rows: &'a LogicalPlan) -> Result<Option<Self>> {
        let mut order = None;
        while !value.is_volatile() {
            match rows {
                LogicalPlan::Projection(it) => {
                    value = replaced(value, rows, |at| it.expr[at].clone().unalias())?;
                }
                LogicalPlan::SubqueryAlias(it) => {
                    let column = |at| Column::from(it.input.schema().qualified_field(at)).into();
                    value = replaced(value, rows, column)?;
                }
                LogicalPlan::Limit(it) => match (it.get_skip_type()?, it.get_fetch_type()?) {
                    (SkipType::Literal(0), FetchType::Literal(Some(1))) => order = Some(Vec::new()),
                    _ => break,
                },
                LogicalPlan::Sort(it) if it.fetch.is_none() => {
                    let order = order.map(|_| it.expr.clone());
                    return Ok(Some(Self { value, rows: &it.input, order }));
                }
                _ => return Ok(Some(Self { value, rows, order })),
            }
            rows = rows.inputs()[0];
        }
        Ok(None)
    }
}

/// A value in which each column of `plan` has given way to what `by` makes of its place.
fn replaced(value: Expr, plan: &LogicalPlan, by: impl Fn(usize) -> Expr) -> Result<Expr> {
    let replaced = value.transform_up(|part| match &part {
        Expr::Column(it) => Ok(Transformed::yes(by(plan.schema().index_of_column(it)?))),
        _ => Ok(Transformed::no(part)),
    });
    Ok(replaced?.data)
}

/// A subquery that is held does not show its steps.
fn may_sort(step: &LogicalPlan) -> bool {
    match step {
        LogicalPlan::Distinct(Distinct::On(it)) => it.sort_expr.is_some(),
        _ => matches!(step, LogicalPlan::Sort(_) | LogicalPlan::MaterializedCte(_)),
    }
}

/// Whether no step counts, numbers or limits the rows that have met the outer one.
fn only_matches(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Join, Projection, Sort, SubqueryAlias};
    let is_plain = matches!(
        plan,
        Filter(_)
            | Join(_)
            | Projection(_)
            | Sort(_)
            | SubqueryAlias(_)
            | LogicalPlan::Distinct(Distinct::All(_))
    );
    !reads_outside(plan) || is_plain && plan.inputs().into_iter().all(only_matches)
}

/// Passes on a value, unless the count of rows beside it is over one.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Only;

impl Kernel for Only {
    const NAME: &str = "only";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        if arguments[1].as_primitive::<Int64Type>().iter().any(|rows| rows > Some(1)) {
            return exec_err!("a subquery that stands for one value gave more than one row");
        }
        Ok(arguments[0].clone())
    }
}
