//! Functions that are told how large a value to make. They ask for the memory all at once, and a
//! refusal would end the process, so the size is checked first.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

use crate::memory;

/// A result is copied as it is built, and again as it is handed on.
const COPIES: u64 = 4;
/// Each group sets room aside for all its centroids.
const MOST_CENTROIDS: f64 = 1e6;

/// For an operation whose operands have their types.
pub fn settle(mut expr: Expr) -> Result<Expr> {
    match &mut expr {
        Expr::ScalarFunction(call)
            if matches!(
                call.name(),
                "repeat" | "lpad" | "rpad" | "array_repeat" | "array_resize"
            ) =>
        {
            call.func = ScalarUDF::from(Measured((*call.func).clone())).into();
        }
        Expr::AggregateFunction(call) if call.func.name().starts_with("approx_percentile_cont") => {
            let at = if call.func.name().ends_with("weight") { 3 } else { 2 };
            if call.params.args.get(at).and_then(constant).is_some_and(|it| it > MOST_CENTROIDS) {
                return plan_err!("a digest has at most {MOST_CENTROIDS} centroids");
            }
        }
        _ => {}
    }
    Ok(expr)
}

fn constant(number: &Expr) -> Option<f64> {
    let folded = ExprSimplifier::new(SimplifyContext::builder().build()).simplify(number.clone());
    folded.ok()?.as_literal()?.cast_to(&DataType::Float64).ok()?.try_into().ok()
}

/// One whose first argument is a value, and whose second is a count.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Measured(ScalarUDF);

impl Measured {
    fn bytes(&self, call: &ScalarFunctionArgs) -> Result<u64> {
        let [values, counts, ..] = &call.args[..] else { return Ok(0) };
        let rows = call.number_rows.max(1);
        let (values, counts) = (array(values)?, cast(&array(counts)?, &DataType::Int64)?);
        let each = match self.name() {
            "lpad" | "rpad" => 1,
            "array_resize" => size_of::<i64>(),
            _ => values.to_data().get_slice_memory_size()?.div_ceil(values.len().max(1)),
        };
        let given = counts.as_primitive::<Int64Type>().iter().flatten();
        let total = given.map(|it| it.max(0).unsigned_abs()).fold(0, u64::saturating_add);
        Ok(total.saturating_mul((each * rows / counts.len().max(1)) as u64))
    }
}

fn array(value: &ColumnarValue) -> Result<ArrayRef> {
    match value {
        ColumnarValue::Array(array) => Ok(array.clone()),
        ColumnarValue::Scalar(one) => ScalarValue::to_array(one),
    }
}

impl ScalarUDFImpl for Measured {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(given)
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.return_type(given)
    }

    fn return_field_from_args(&self, given: ReturnFieldArgs<'_>) -> Result<FieldRef> {
        self.0.return_field_from_args(given)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        memory::check(self.bytes(&call)?.saturating_mul(COPIES))?;
        self.0.invoke_with_args(call)
    }
}
