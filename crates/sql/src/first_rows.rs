//! Tells a scan that only its first rows in some order are wanted: by `ORDER BY` with a `LIMIT`, or
//! by `min` and `max`. The rest of the plan stays, and still finds them among what the scan gives.

use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use crate::provider::{First, FirstRows, Provider};

/// The values of so many rows are held while a scan is planned.
const MOST_ROWS: usize = 64 << 10;
/// Each `min` and `max` has a search of its own.
const MOST_ENDS: usize = 8;

/// For an optimized plan. None if it has no such scan, since a copy of a plan can be very large.
pub fn tell_scans(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let mut has_any = false;
    plan.apply_with_subqueries(|step| {
        has_any |= tell_scan_of(step).is_some();
        Ok(TreeNodeRecursion::Continue)
    })?;
    if !has_any {
        return Ok(None);
    }
    let told = plan.clone().transform_down_with_subqueries(|step| {
        Ok(match tell_scan_of(&step) {
            Some(told) => Transformed::yes(told),
            None => Transformed::no(step),
        })
    });
    Ok(Some(told?.data))
}

fn tell_scan_of(step: &LogicalPlan) -> Option<LogicalPlan> {
    let wanted = match step {
        LogicalPlan::Sort(sort) => sort.expr.first().zip(sort.fetch).map(|(key, rows)| {
            let order = SortOptions { descending: !key.asc, nulls_first: key.nulls_first };
            vec![(&key.expr, First { order, rows, with_ties: sort.expr.len() > 1 })]
        }),
        LogicalPlan::Aggregate(aggregate) => ends(aggregate),
        _ => None,
    };
    let is_few = |(_, first): &(_, First)| (1..=MOST_ROWS).contains(&first.rows);
    tell_input(step, wanted.filter(|all| all.iter().all(is_few))?, None)
}

/// What it wants of which values, if it computes nothing but their ends.
fn ends(aggregate: &Aggregate) -> Option<Vec<(&Expr, First)>> {
    let calls = &aggregate.aggr_expr;
    if !aggregate.group_expr.is_empty() || !(1..=MOST_ENDS).contains(&calls.len()) {
        return None;
    }
    let ends = calls.iter().map(|call| {
        let Expr::AggregateFunction(call) = unaliased(call) else { return None };
        let (name @ ("min" | "max"), [value], None) =
            (call.func.name(), &call.params.args[..], &call.params.filter)
        else {
            return None;
        };
        let order = SortOptions { descending: name == "max", nulls_first: false };
        Some((value, First { order, rows: 1, with_ties: false }))
    });
    ends.collect()
}

/// The same step over a scan that has been told, if nothing in between makes or drops a row but one
/// filter. `wanted` and that filter's `condition` are in terms of the step's input.
fn tell_input(
    step: &LogicalPlan,
    wanted: Vec<(&Expr, First)>,
    condition: Option<&Expr>,
) -> Option<LogicalPlan> {
    let input = *step.inputs().first()?;
    let places = wanted.iter().map(|(value, first)| Some((place(value, input.schema())?, *first)));
    let places = places.collect::<Option<Vec<_>>>()?;
    let passed = |condition| {
        let columns = input.inputs().first()?.schema().columns();
        let columns = Vec::from_iter(columns.into_iter().map(Expr::Column));
        tell_input(input, places.iter().map(|(at, it)| (&columns[*at], *it)).collect(), condition)
    };
    let told = match input {
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() => {
            let table = source_as_provider(&scan.source).ok()?.downcast_ref::<Provider>()?.clone();
            let name = |at: usize| scan.projected_schema.field(at).name().clone();
            let wanted = places.iter().map(|(at, first)| (name(*at), *first)).collect();
            let mut scan = scan.clone();
            let told = FirstRows { table, wanted, condition: condition.cloned() };
            scan.source = provider_as_source(Arc::new(told));
            LogicalPlan::TableScan(scan)
        }
        _ if condition.is_some() => return None,
        LogicalPlan::Projection(it) => tell_input(
            input,
            places.iter().map(|(at, first)| (&it.expr[*at], *first)).collect(),
            None,
        )?,
        LogicalPlan::SubqueryAlias(_) => passed(None)?,
        LogicalPlan::Filter(it) if is_of_the_row_alone(&it.predicate) => {
            passed(Some(&it.predicate))?
        }
        _ => return None,
    };
    Some(step.clone().map_children(|_| Ok(Transformed::yes(told.clone()))).ok()?.data)
}

fn unaliased(value: &Expr) -> &Expr {
    if let Expr::Alias(alias) = value { unaliased(&alias.expr) } else { value }
}

/// The column whose order a value has.
fn place(value: &Expr, schema: &DFSchema) -> Option<usize> {
    match unaliased(value) {
        Expr::Column(column) => schema
            .maybe_index_of_column(column)
            .filter(|at| !schema.field(*at).data_type().is_nested()),
        // Of a float, this only makes its two zeros one.
        Expr::ScalarFunction(call) if call.name() == "sort_key" => {
            place(call.args.first()?, schema)
        }
        _ => None,
    }
}

/// Whether a condition says the same of a row whenever it is asked, with no other part of the plan.
fn is_of_the_row_alone(condition: &Expr) -> bool {
    use Expr::{Exists, InSubquery, OuterReferenceColumn, ScalarSubquery, SetComparison};
    let needs_more = |it: &Expr| {
        let has_rows =
            matches!(it, ScalarSubquery(_) | Exists(_) | InSubquery(_) | SetComparison(_));
        Ok(has_rows || matches!(it, OuterReferenceColumn(..)) || it.is_volatile_node())
    };
    condition.exists(needs_more).is_ok_and(|found| !found)
}
