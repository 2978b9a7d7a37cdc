//! Arithmetic that is safe to store. DataFusion's defaults wrap integers and cut quotients short.
//!
//! As in DuckDB, `0.1` is an exact decimal, dividing by or into a decimal gives a float, and an
//! integer that overflows is an error.

use arrow::compute::kernels::numeric;
use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::utils::take_function_args;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, binary_expr, cast, lit,
};
use datafusion::physical_expr_common::datum::apply;
use datafusion::sql::sqlparser::ast::BinaryOperator;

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
                } else if matches!(op, Operator::Plus | Operator::Minus | Operator::Multiply)
                    && let Ok(kind) = expr.get_type(schema)
                    && kind.is_integer()
                    && [left, right]
                        .iter()
                        .all(|s| s.get_type(schema).is_ok_and(|t| t.is_integer()))
                {
                    let sides = [left, right].map(|side| cast((**side).clone(), kind.clone()));
                    Some(ScalarUDF::from(Checked::new(*op)).call(sides.into()))
                } else {
                    None
                }
            }
            _ => None,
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

/// `+`, `-` or `*` of two integers of one type.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked(Operator, Signature);

impl Checked {
    fn new(operator: Operator) -> Self {
        Self(operator, Signature::any(2, Volatility::Immutable))
    }
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        match self.0 {
            Operator::Plus => "checked_add",
            Operator::Minus => "checked_subtract",
            _ => "checked_multiply",
        }
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        take_function_args(self.name(), types).map(|[left, _]| left.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [left, right] = take_function_args(self.name(), &call.args)?;
        match self.0 {
            Operator::Plus => apply(left, right, numeric::add),
            Operator::Minus => apply(left, right, numeric::sub),
            _ => apply(left, right, numeric::mul),
        }
    }
}
