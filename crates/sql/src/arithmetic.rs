//! Arithmetic that is safe to store. DataFusion's defaults wrap integers and cut quotients short.
//!
//! As in DuckDB, `0.1` is an exact decimal, dividing by or into a decimal gives a float, so does
//! mixing one with a float, and an integer that overflows is an error.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, Result};
use datafusion::logical_expr::expr_rewriter::{
    FunctionRewrite, NamePreserver, coerce_plan_expr_for_schema,
};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, Union, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use ledgerline_data::{checked, floats};

#[derive(Debug)]
pub struct Arithmetic;

impl ExprPlanner for Arithmetic {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let types = [&raw.left, &raw.right].map(|side| side.get_type(schema).ok());
        let types = || types.iter().flatten();
        let has_decimal = types().any(DataType::is_decimal) && types().all(DataType::is_numeric);
        if raw.op != BinaryOperator::Divide || !has_decimal {
            return Ok(PlannerResult::Original(raw));
        }
        let float = |side| cast(side, DataType::Float64);
        Ok(PlannerResult::Planned(float(raw.left) / float(raw.right)))
    }
}

impl FunctionRewrite for Arithmetic {
    fn name(&self) -> &str {
        "arithmetic"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        Ok(checked(&expr, schema).map_or(Transformed::no(expr), Transformed::yes))
    }
}

/// Applies [`floats`] to a whole plan. That changes types, so it must come before they are told.
pub fn prefer_floats(plan: LogicalPlan) -> Result<LogicalPlan> {
    let settled = plan.transform_up_with_subqueries(|plan| {
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        let settle = |expr: Expr| {
            let name = names.save(&expr);
            let settled = expr.transform_up(|it| floats::prefer(it, &schema).map(Transformed::yes));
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
                    let wanted = with_float(input.schema(), at, &float)?;
                    if wanted != *input.schema() {
                        *input = coerce_plan_expr_for_schema((**input).clone(), &wanted)?.into();
                    }
                }
            }
        }
        _ => {}
    }
    Ok(plan)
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
