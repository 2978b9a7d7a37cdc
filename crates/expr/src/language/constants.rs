//! Large constants. A step that needs one in every row copies it for each, all at once.

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility,
};

use super::sizes;

/// A batch of these takes 32 MiB.
const LARGE_BYTES: usize = 4096;

pub fn is_large(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(|it| it.size() > LARGE_BYTES)
}

/// For an expression whose constants are folded. Has each large one ask for the memory first,
/// unless it is only compared or measured.
pub fn guarded(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let guard = |value: Expr| match is_large(&value) {
        true => {
            let spread = Spread(Signature::any(1, Volatility::Volatile));
            Ok(Transformed::yes(ScalarUDF::from(spread).call(vec![value])))
        }
        false => Ok(Transformed::no(value)),
    };
    let operands = expr.transform_up(|expr| match &expr {
        Expr::ScalarFunction(call) if call.name() == Spread::NAME => Ok(Transformed::no(expr)),
        Expr::ScalarFunction(_) | Expr::BinaryExpr(_) | Expr::Case(_) | Expr::Alias(_)
            if !expr
                .get_type(schema)
                .is_ok_and(|it| it.is_primitive() || it == DataType::Boolean) =>
        {
            expr.map_children(guard)
        }
        _ => Ok(Transformed::no(expr)),
    });
    operands?.transform_data(guard)
}

/// Fails unless there is room to copy a call's constants for each of its rows.
pub fn check(call: &ScalarFunctionArgs) -> Result<()> {
    let sizes = call.args.iter().map(|argument| match argument {
        ColumnarValue::Scalar(one) => one.size(),
        ColumnarValue::Array(_) => 0,
    });
    sizes::check(sizes.sum::<usize>() as f64 * call.number_rows as f64)
}

/// Passes a constant on. It is called volatile, or else it would be folded away.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Spread(Signature);

impl Spread {
    const NAME: &str = "spread";
}

impl ScalarUDFImpl for Spread {
    fn name(&self) -> &str {
        Self::NAME
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(given[0].clone())
    }

    fn return_field_from_args(&self, given: ReturnFieldArgs<'_>) -> Result<FieldRef> {
        Ok(given.arg_fields[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check(&call).map(|()| call.args.remove(0))
    }
}
