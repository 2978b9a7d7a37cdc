//! Functions of numbers that DataFusion computes by way of too few digits, or where they have no
//! value.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::binary;
use arrow::datatypes::DataType::{self, Float64};
use arrow::datatypes::{Field, Float64Type};
use datafusion::common::{DFSchema, Result, exec_err};
use datafusion::functions::math::expr_fn::log10;
use datafusion::logical_expr::{ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF};
use ledgerline_data::conform::cast;

use super::casts::convert;
use super::kernel::{Around, Kernel};
use super::settle_operation;

/// What a call becomes before its operands come to one type, if it is another.
pub fn call(name: &str, arguments: &[Expr], schema: &DFSchema) -> Result<Option<Expr>> {
    // By way of natural logarithms, that of 1000 is less than 3.
    let common = |value: &Expr| {
        let (kind, mut value) = (value.get_type(schema)?, value.clone());
        if kind.is_numeric() {
            convert(&mut value, &kind, &Float64)?;
        }
        settle_operation(log10(value), schema)
    };
    match (name, arguments) {
        ("log", [value]) => common(value).map(Some),
        ("log", [base, value]) => {
            settle_operation(common(value)? / OfBase.of([common(base)?]), schema).map(Some)
        }
        _ => Ok(None),
    }
}

/// For an operation whose operands are yet to come to one type.
pub fn prepare(expr: &mut Expr, schema: &DFSchema) -> Result<()> {
    let Expr::ScalarFunction(call) = expr else { return Ok(()) };
    if is_outside(call.name()).is_some() {
        InDomain.wrap(call);
    }
    let (name @ ("round" | "trunc"), [value, places @ ..]) = (call.func.name(), &mut call.args[..])
    else {
        return Ok(());
    };
    match value.get_type(schema)? {
        // DataFusion would make a float of it.
        kind @ (DataType::Int64 | DataType::UInt64) if name == "trunc" => {
            convert(value, &kind, &DataType::Decimal128(20, 0))?;
        }
        kind if kind.is_floating() && !places.is_empty() => ToPlaces.wrap(call),
        _ => {}
    }
    Ok(())
}

/// DataFusion first multiplies a float by a power of ten, in its own type. A short float then
/// gains an error, and a large one, which has no places to lose, becomes infinity.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ToPlaces;

impl Around for ToPlaces {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (rows, kind) = (call.number_rows, call.return_type().clone());
        let given = cast(&call.args[0].to_array(rows)?, &Float64)?;
        call.args[0] = given.clone().into();
        call.return_field = Field::new("", Float64, true).into();
        call.arg_fields[0] = call.return_field.clone();
        let made = function.invoke_with_args(call)?.into_array(rows)?;
        let [given, made] = [&given, &made].map(|it| it.as_primitive::<Float64Type>());
        let finite: Float64Array =
            binary(given, made, |given, made| if made.is_finite() { made } else { given })?;
        Ok(cast(&(Arc::new(finite) as _), &kind)?.into())
    }
}

/// The numbers for which a function fails, as it does in DuckDB and PostgreSQL.
fn is_outside(function: &str) -> Option<fn(f64) -> bool> {
    match function {
        "ln" | "log2" | "log10" => Some(|it| it <= 0.0),
        "acos" | "asin" | "atanh" => Some(|it| it.abs() > 1.0),
        "cos" | "sin" | "tan" => Some(f64::is_infinite),
        "cot" => Some(|it| it == 0.0 || it.is_infinite()),
        _ => None,
    }
}

/// DataFusion would give NaN, which is greater than every number: `ln(kg) > 5` would hold for -1.
#[derive(Debug, PartialEq, Eq, Hash)]
struct InDomain;

impl Around for InDomain {
    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let given = cast(&call.args[0].to_array(call.number_rows)?, &Float64)?;
        let mut given = given.as_primitive::<Float64Type>().iter().flatten();
        match is_outside(function.name()).and_then(|is_outside| given.find(|it| is_outside(*it))) {
            Some(number) => exec_err!("{} has no value for {number}", function.name()),
            None => function.invoke_with_args(call),
        }
    }
}

/// Passes on the logarithm of a base, by which another is divided.
#[derive(Debug, PartialEq, Eq, Hash)]
struct OfBase;

impl Kernel for OfBase {
    const NAME: &str = "of_base";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let logarithms = cast(&arguments[0], &Float64)?;
        match logarithms.as_primitive::<Float64Type>().iter().any(|it| it == Some(0.0)) {
            true => exec_err!("log has no value for a base of 1"),
            false => Ok(arguments[0].clone()),
        }
    }
}
