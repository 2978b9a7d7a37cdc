//! Keeps a float's digits wherever in a plan it meets a decimal. [`floats`] says why.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, Result};
use datafusion::logical_expr::binary::type_union_resolution;
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::{NamePreserver, coerce_plan_expr_for_schema};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, Union, Values};
use datafusion::optimizer::analyzer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use ledgerline_data::floats;

/// Applies [`floats`] to a whole plan. That changes types, so it must come before they are told.
pub fn prefer_floats(plan: LogicalPlan) -> Result<LogicalPlan> {
    let settled = plan.transform_up_with_subqueries(|plan| {
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        let settle = |expr: Expr| {
            let name = names.save(&expr);
            let settled = expr.transform_up(|it| {
                with_subquery(floats::prefer(it, &schema)?, &schema).map(Transformed::yes)
            });
            Ok(settled?.update_data(|expr| name.restore(expr)))
        };
        let plan = plan.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(settle),
            _ => settle(expr),
        });
        between_inputs(plan?.data)?.recompute_schema().map(Transformed::yes)
    });
    Ok(settled?.data)
}

/// Refuses a plan in which a float would still be rounded, though nobody asked for that.
pub fn refuse_rounding(plan: &LogicalPlan, options: &ConfigOptions) -> Result<()> {
    // If it cannot be coerced, running it will say why.
    let Ok(coerced) = TypeCoercion::new().analyze(plan.clone(), options) else { return Ok(()) };
    floats::refuse_unasked(roundings(plan)?, roundings(&coerced)?)
}

fn roundings(plan: &LogicalPlan) -> Result<usize> {
    let mut count = 0;
    plan.apply_with_subqueries(|plan| {
        let schema = merge_schema(&plan.inputs());
        plan.apply_expressions(|expr| {
            count += floats::roundings(expr, &schema)?;
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(count)
}

/// Undoes the casts with which the planner gave one type to each column of a `VALUES` list.
pub fn unround_values(plan: LogicalPlan) -> Result<LogicalPlan> {
    // These were cast to the table's types, as they should be.
    if let LogicalPlan::Dml(insert) = &plan
        && matches!(insert.input.inputs()[..], [LogicalPlan::Values(_)])
    {
        return Ok(plan);
    }
    let unrounded = plan.transform_up_with_subqueries(|mut plan| {
        if let LogicalPlan::Values(values) = &mut plan {
            (0..values.schema.fields().len()).try_for_each(|at| unround_column(values, at))?;
        }
        Ok(Transformed::yes(plan))
    });
    Ok(unrounded?.data)
}

fn unround_column(Values { schema, values }: &mut Values, at: usize) -> Result<()> {
    let (column, nothing) = (schema.field(at).data_type(), DFSchema::empty());
    if !column.is_decimal() {
        return Ok(());
    }
    let uncast = |row: &Vec<Expr>| match &row[at] {
        Expr::Cast(cast) => (*cast.expr).clone(),
        cell => cell.clone(),
    };
    let mut cells = Vec::from_iter(values.iter().map(uncast));
    let given = cells.iter().filter(|cell| !cell.as_literal().is_some_and(|it| it.is_null()));
    let kinds = given.map(|cell| cell.get_type(&nothing)).collect::<Result<Vec<_>>>()?;
    // Unless the planner would have chosen this very type, it was asked for.
    let unite =
        |all: Option<DataType>, next: Option<DataType>| type_union_resolution(&[all?, next?]);
    let chosen = kinds.iter().cloned().map(Some).reduce(unite).flatten();
    let Some(float) = floats::widest(kinds.iter()).filter(|_| chosen.as_ref() == Some(column))
    else {
        return Ok(());
    };
    floats::blend(Vec::from_iter(cells.iter_mut().map(|cell| (cell, &nothing))))?;
    for (row, cell) in values.iter_mut().zip(cells) {
        row[at] = cell.cast_to(float, &nothing)?;
    }
    *schema = with_float(schema, at, float)?;
    Ok(())
}

/// `IN` and `ANY` compare a value with a subquery's column.
fn with_subquery(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::InSubquery(InSubquery { expr: value, subquery, .. })
    | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) = &mut expr
        && let [column] = &subquery.subquery.schema().columns()[..]
    {
        let mut column = Expr::Column(column.clone());
        floats::blend(vec![(value, schema), (&mut column, subquery.subquery.schema())])?;
        if let Expr::Cast(cast) = column {
            make_float(&mut subquery.subquery, 0, cast.field.data_type())?;
        }
    }
    Ok(expr)
}

/// A float may also meet a decimal in a union, or in the keys of a join.
fn between_inputs(mut plan: LogicalPlan) -> Result<LogicalPlan> {
    match &mut plan {
        LogicalPlan::Join(Join { left, right, on, .. }) => {
            for (one, other) in on {
                floats::blend(vec![(one, left.schema()), (other, right.schema())])?;
            }
        }
        LogicalPlan::Union(Union { inputs, schema }) => {
            for at in 0..schema.fields().len() {
                let kinds = inputs.iter().map(|input| input.schema().field(at).data_type());
                let Some(float) = floats::widest(kinds).cloned() else { continue };
                *schema = with_float(schema, at, &float)?;
                for input in &mut *inputs {
                    make_float(input, at, &float)?;
                }
            }
        }
        _ => {}
    }
    Ok(plan)
}

/// Makes a plan give a float in one column, if it gave a decimal.
fn make_float(plan: &mut Arc<LogicalPlan>, at: usize, float: &DataType) -> Result<()> {
    let wanted = with_float(plan.schema(), at, float)?;
    if wanted != *plan.schema() {
        *plan = coerce_plan_expr_for_schema((**plan).clone(), &wanted)?.into();
    }
    Ok(())
}

/// The same schema, with a float in one column if that held a decimal.
fn with_float(schema: &DFSchemaRef, at: usize, float: &DataType) -> Result<DFSchemaRef> {
    if !schema.field(at).data_type().is_decimal() {
        return Ok(schema.clone());
    }
    let mut fields = Vec::from_iter(schema.iter().map(|(of, field)| (of.cloned(), field.clone())));
    fields[at].1 = schema.field(at).as_ref().clone().with_data_type(float.clone()).into();
    DFSchema::new_with_metadata(fields, schema.metadata().clone()).map(Into::into)
}
