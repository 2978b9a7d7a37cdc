//! Integer arithmetic that fails on overflow. DataFusion's wraps, and an update would store that.

use arrow::compute::kernels::numeric;
use arrow::datatypes::DataType;
use datafusion::common::utils::take_function_args;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, binary_expr, cast, lit,
};
use datafusion::physical_expr_common::datum::apply;

/// What to put in place of one operation, if it could wrap. Ask before constants are folded.
pub fn checked(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let call = |op, sides: [Expr; 2]| ScalarUDF::from(Checked::new(op)).call(sides.into());
    match expr {
        Expr::Negative(inner) => {
            let kind = inner.get_type(schema).ok().filter(DataType::is_signed_integer)?;
            Some(call(
                Operator::Minus,
                [lit(ScalarValue::new_zero(&kind).ok()?), (**inner).clone()],
            ))
        }
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Operator::Plus | Operator::Minus | Operator::Multiply),
            right,
        }) => {
            let kinds = (left.get_type(schema).ok()?, right.get_type(schema).ok()?);
            let (left, right) = ((**left).clone(), (**right).clone());
            // A count of days is multiplied into seconds, which cannot wrap from 32 bits.
            let days = |count| cast(count, DataType::Int32);
            match kinds {
                (a, b) if a.is_integer() && b.is_integer() => {
                    let kind = expr.get_type(schema).ok().filter(DataType::is_integer)?;
                    Some(call(*op, [left, right].map(|side| cast(side, kind.clone()))))
                }
                (a, b) if a.is_temporal() && b.is_integer() && *op != Operator::Multiply => {
                    Some(binary_expr(left, *op, days(right)))
                }
                (a, b) if a.is_integer() && b.is_temporal() && *op == Operator::Plus => {
                    Some(binary_expr(days(left), *op, right))
                }
                _ => None,
            }
        }
        _ => None,
    }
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
