//! Arithmetic that is safe to store. DataFusion's defaults wrap integers and cut quotients short.
//!
//! As in DuckDB, `0.1` is an exact decimal, dividing by or into a decimal gives a float, and an
//! integer that overflows is an error.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, binary_expr, cast, lit};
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
        let is_double = |expr: &Expr| expr.get_type(schema).is_ok_and(|t| t == DataType::Float64);
        let rewritten = match &expr {
            Expr::Cast(cast) if is_double(&expr) => nearest_float(&cast.expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                if let Some(left) = nearest_float(left).filter(|_| is_double(right)) {
                    Some(binary_expr(left, *op, (**right).clone()))
                } else if let Some(right) = nearest_float(right).filter(|_| is_double(left)) {
                    Some(binary_expr((**left).clone(), *op, right))
                } else {
                    checked(&expr, schema)
                }
            }
            _ => checked(&expr, schema),
        };
        Ok(rewritten.map_or(Transformed::no(expr), Transformed::yes))
    }
}

/// A cast from a decimal rounds twice, and so misses the float that a long literal spells.
fn nearest_float(expr: &Expr) -> Option<Expr> {
    let text = match expr.as_literal()? {
        ScalarValue::Decimal128(Some(digits), _, scale) => format!("{digits}e{}", -scale),
        ScalarValue::Decimal256(Some(digits), _, scale) => format!("{digits}e{}", -scale),
        _ => return None,
    };
    text.parse::<f64>().ok().map(lit)
}
