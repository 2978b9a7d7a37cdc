//! Integer arithmetic that fails on overflow. DataFusion's wraps, and an update would store that.

use arrow::compute::kernels::numeric;
use arrow::datatypes::DataType;
use datafusion::common::utils::take_function_args;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, binary_expr, lit,
};
use datafusion::physical_expr_common::datum::apply;

/// `+`, `-` or `*` of two integers.
pub fn checked(left: Expr, op: Operator, right: Expr, schema: &DFSchema) -> Result<Expr> {
    let kinds = (left.get_type(schema)?, right.get_type(schema)?);
    let kind = BinaryTypeCoercer::new(&kinds.0, &op, &kinds.1).get_result_type()?;
    // A signed integer and an unsigned one of 64 bits meet as decimals, which do not wrap.
    if !kind.is_integer() {
        return Ok(binary_expr(left, op, right));
    }
    let sides = vec![left.cast_to(&kind, schema)?, right.cast_to(&kind, schema)?];
    Ok(ScalarUDF::from(Checked::new(op)).call(sides))
}

/// The least integer of a type has no opposite in it.
pub fn negation(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match (expr.get_type(schema)?, expr) {
        (kind, Expr::Negative(value)) if kind.is_signed_integer() => {
            checked(lit(ScalarValue::new_zero(&kind)?), Operator::Minus, *value, schema)
        }
        (_, other) => Ok(other),
    }
}

/// An operator on two integers of one type.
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
