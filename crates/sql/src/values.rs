//! `VALUES` lists: the types of their columns, and subqueries in their cells.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::binary::type_union_resolution;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Union, Values,
};
use ledgerline_expr::language::{Purpose, check_part, check_unasked, unify};

use crate::settle::types;

/// Gives each column one type.
pub fn unite_cells(mut rows: Vec<Vec<Expr>>) -> Result<LogicalPlan> {
    let nothing = DFSchema::empty();
    for at in 0..rows.first().map_or(0, Vec::len) {
        unify(rows.iter_mut().map(|row| (&mut row[at], &nothing)).collect(), Purpose::Compute)?;
    }
    let given = rows.iter().flatten().map(|cell| cell.get_type(&nothing));
    let given = given.collect::<Result<Vec<_>>>()?;
    let united = LogicalPlanBuilder::values(rows)?.build()?;
    for (from, to) in given.iter().zip(Vec::from_iter(types(united.schema())).iter().cycle()) {
        check_unasked(from, to)?;
        if from.is_nested() {
            check_part(from, to)?;
        }
    }
    without_subqueries(united)
}

/// DataFusion works out a list while it plans, when no subquery can run. So a row that has one
/// becomes a `SELECT`, in a union with the others.
fn without_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_subquery = |part: &Expr| {
        use Expr::{Exists, InSubquery, ScalarSubquery, SetComparison};
        Ok(matches!(part, ScalarSubquery(_) | Exists(_) | InSubquery(_) | SetComparison(_)))
    };
    let has_subquery =
        |row: &Vec<Expr>| row.iter().any(|it| it.exists(is_subquery).unwrap_or(true));
    let (schema, rows) = match &plan {
        LogicalPlan::Values(list) if list.values.iter().any(has_subquery) => {
            (&list.schema, &list.values)
        }
        _ => return Ok(plan),
    };
    let mut inputs = Vec::new();
    for run in rows.chunk_by(|one, next| !has_subquery(one) && !has_subquery(next)) {
        let input = if has_subquery(&run[0]) {
            let named =
                run[0].iter().zip(schema.fields()).map(|(it, of)| it.clone().alias(of.name()));
            LogicalPlanBuilder::empty(true).project(named)?.build()?
        } else {
            LogicalPlan::Values(Values { schema: schema.clone(), values: run.to_vec() })
        };
        inputs.push(Arc::new(input));
    }
    match inputs.len() {
        1 => Ok(Arc::unwrap_or_clone(inputs.remove(0))),
        _ => Union::try_new_with_loose_types(inputs).map(LogicalPlan::Union),
    }
}

/// Undoes the casts with which the planner gave one type to each column of a `VALUES` list, so
/// that [`unite_cells`] can choose that type.
pub fn uncast_values(plan: LogicalPlan) -> Result<LogicalPlan> {
    let uncast = plan.transform_up_with_subqueries(|mut plan| {
        if let LogicalPlan::Values(values) = &mut plan {
            (0..values.schema.fields().len()).try_for_each(|at| uncast_column(values, at))?;
        }
        plan.map_subqueries(select_from_list).map(|plan| Transformed::yes(plan.data))
    });
    Ok(uncast?.data)
}

/// DataFusion takes the cells of `x IN (VALUES ...)` for its columns, unless it is selected from.
fn select_from_list(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match plan {
        LogicalPlan::Subquery(inner) if matches!(*inner.subquery, LogicalPlan::Values(_)) => {
            let columns = inner.subquery.schema().columns().into_iter().map(Expr::Column);
            let list = LogicalPlanBuilder::new_from_arc(inner.subquery.clone());
            let selected = list.project(columns)?.build()?;
            Ok(Transformed::yes(LogicalPlan::Subquery(inner.with_plan(selected.into()))))
        }
        other => Ok(Transformed::no(other)),
    }
}

fn uncast_column(Values { schema, values }: &mut Values, at: usize) -> Result<()> {
    let (column, nothing) = (schema.field(at).data_type(), DFSchema::empty());
    let uncast = |row: &Vec<Expr>| match &row[at] {
        Expr::Cast(cast) if cast.field.data_type() == column => (*cast.expr).clone(),
        cell => cell.clone(),
    };
    let cells = Vec::from_iter(values.iter().map(uncast));
    let given = cells.iter().filter(|cell| !cell.as_literal().is_some_and(|it| it.is_null()));
    let kinds = given.map(|cell| cell.get_type(&nothing)).collect::<Result<Vec<_>>>()?;
    // Unless the planner would have chosen this very type, it was asked for.
    let unite =
        |all: Option<DataType>, next: Option<DataType>| type_union_resolution(&[all?, next?]);
    if kinds.into_iter().map(Some).reduce(unite).flatten().as_ref() == Some(column) {
        values.iter_mut().zip(cells).for_each(|(row, cell)| row[at] = cell);
    }
    Ok(())
}
