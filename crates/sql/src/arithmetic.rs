//! Arithmetic that is safe to store. DataFusion's defaults wrap integers and cut quotients short.
//!
//! As in DuckDB, `0.1` is an exact decimal, dividing by or into a decimal gives a float, and an
//! integer that overflows is an error.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use ledgerline_data::checked;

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
