//! Floats with only one NaN, and no infinity made of finite numbers.
//!
//! Arrow compares, sorts and groups floats by their bits. A NaN with its sign bit set, which is
//! what `0.0 / 0.0` gives on x86, would be less than every number and unlike any other NaN. So a
//! NaN is made the usual one wherever it can enter: when it is read, and when it is computed.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, make_array};
use arrow::compute::kernels::numeric;
use arrow::compute::{CastOptions, nullif};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float32Type, Float64Type};
use datafusion::common::float_semantics::has_float_leaf;
use datafusion::common::{DFSchema, Result, exec_err};
use datafusion::logical_expr::Operator::{self, Divide, Minus, Multiply, Plus};
use datafusion::logical_expr::{BinaryExpr, ColumnarValue, Expr, ExprSchemable};
use ledgerline_data::conform::{cast, item_of};

use super::kernel::Kernel;

/// Has a value that may hold floats give only the usual NaN.
pub fn one_nan(value: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(if has_float_leaf(&value.get_type(schema)?) { OneNan.of([value]) } else { value })
}

/// Does so if the topmost operation can make a NaN of its own.
pub fn settle(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let computes = match &expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Plus | Minus | Multiply | Divide),
            right,
        }) if expr.get_type(schema)?.is_floating() => {
            return Ok(Arithmetic(*op).of([(**left).clone(), (**right).clone()]));
        }
        Expr::BinaryExpr(binary) => binary.op.is_numerical_operators(),
        Expr::Negative(_) => true,
        Expr::ScalarFunction(call)
            if call.name() == "arrow_cast"
                && may_overflow(&call.args[0].get_type(schema)?, &expr.get_type(schema)?) =>
        {
            let cast = ToFloat { to: expr.get_type(schema)?, is_lenient: false };
            return Ok(cast.of([call.args[0].clone()]));
        }
        // These only pass their arguments on, and the planner looks for some of them by name.
        Expr::ScalarFunction(call) => {
            !matches!(call.name(), "struct" | "named_struct" | "make_array" | "coalesce")
        }
        _ => false,
    };
    if computes { one_nan(expr, schema) } else { Ok(expr) }
}

/// The same rows, with every NaN the usual one.
pub fn with_one_nan(batch: &RecordBatch) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(usual).collect::<Result<_>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &rows)?)
}

fn usual(array: &ArrayRef) -> Result<ArrayRef> {
    fn leaf<T: ArrowPrimitiveType>(array: &ArrayRef, nan: T::Native) -> ArrayRef {
        let floats = array.as_primitive::<T>();
        let is_nan = |value: &T::Native| value.partial_cmp(value).is_none();
        match floats.values().iter().fold(false, |found, value| found | is_nan(value)) {
            true => Arc::new(floats.unary::<_, T>(|it| if is_nan(&it) { nan } else { it })),
            false => array.clone(),
        }
    }
    Ok(match array.data_type() {
        DataType::Float32 => leaf::<Float32Type>(array, f32::NAN),
        DataType::Float64 => leaf::<Float64Type>(array, f64::NAN),
        nested if has_float_leaf(nested) => {
            let parts = parts(array).into_iter().map(|part| Ok(usual(&part)?.to_data()));
            let parts = parts.collect::<Result<_>>()?;
            make_array(array.to_data().into_builder().child_data(parts).build()?)
        }
        _ => array.clone(),
    })
}

fn parts(array: &ArrayRef) -> Vec<ArrayRef> {
    array.to_data().child_data().iter().cloned().map(make_array).collect()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OneNan;

impl Kernel for OneNan {
    const NAME: &str = "one_nan";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        usual(&arguments[0])
    }
}

/// An operator on two floats of one type, which fails on overflow.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Arithmetic(Operator);

impl Kernel for Arithmetic {
    const NAME: &str = "float_arithmetic";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let (left, right) = (&arguments[0], &arguments[1]);
        let result = match self.0 {
            Plus => numeric::add(left, right),
            Minus => numeric::sub(left, right),
            Multiply => numeric::mul(left, right),
            _ => numeric::div(left, right),
        }?;
        if infinities(&result)? > 0 {
            let wide = |floats| cast(floats, &DataType::Float64);
            let all = [wide(left)?, wide(right)?, wide(&result)?];
            let [left, right, result] = all.each_ref().map(|it| it.as_primitive::<Float64Type>());
            // A division by zero is infinite by rights.
            let overflows = |row| {
                let (a, b) = (left.value(row), right.value(row));
                result.value(row).is_infinite() && a.is_finite() && b.is_finite() && b != 0.0
            };
            if (0..result.len()).any(|row| result.is_valid(row) && overflows(row)) {
                return exec_err!("the result of {} is too large for a float", self.0);
            }
        }
        usual(&result)
    }
}

/// Whether a cast may meet a number that is too large for the float that it is to become.
pub fn may_overflow(from: &DataType, to: &DataType) -> bool {
    let is_wider = matches!(from, DataType::Float64 | DataType::Decimal256(..));
    (from.is_string() && has_float_leaf(to)) || (is_wider && *to == DataType::Float32)
}

/// Such a cast. Arrow's gives infinity.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct ToFloat {
    pub to: DataType,
    /// Whether a value that does not fit gives null, as in `TRY_CAST`.
    pub is_lenient: bool,
}

impl Kernel for ToFloat {
    const NAME: &str = "to_float";

    fn gives(&self, _: &[DataType]) -> DataType {
        self.to.clone()
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let options = CastOptions { safe: self.is_lenient, ..CastOptions::default() };
        let (given, to) = (&arguments[0], &self.to);
        let made = ColumnarValue::from(given.clone()).cast_to(to, Some(&options))?;
        let made = usual(&made.into_array(given.len())?)?;
        if infinities(&made)? == 0 {
            return Ok(made);
        }
        let grew = |row| Ok(infinities(&made.slice(row, 1))? > infinities(&given.slice(row, 1))?);
        let grown = (0..made.len()).map(grew).collect::<Result<Vec<_>>>()?;
        if !self.is_lenient && grown.contains(&true) {
            return exec_err!("a number is too large for {to}");
        }
        Ok(nullif(&made, &grown.into())?)
    }
}

/// How many infinities some values hold or spell.
fn infinities(array: &ArrayRef) -> Result<usize> {
    let sum = |parts: &[ArrayRef]| parts.iter().map(infinities).sum();
    match array.data_type() {
        kind if kind.is_floating() => {
            let floats = cast(array, &DataType::Float64)?;
            let floats = floats.as_primitive::<Float64Type>().iter().flatten();
            Ok(floats.filter(|float| float.is_infinite()).count())
        }
        kind if kind.is_string() => {
            let texts = cast(array, &DataType::Utf8)?;
            let texts = texts.as_string::<i32>().iter().flatten();
            Ok(texts.map(|text| text.to_lowercase().matches("inf").count()).sum())
        }
        DataType::Struct(_) => sum(array.as_struct().columns()),
        DataType::Map(..) => {
            sum(&Vec::from_iter(array.as_map().iter().flatten().map(|it| Arc::new(it) as _)))
        }
        kind => item_of(kind).map_or(Ok(0), |item| {
            let lists = cast(array, &DataType::List(item))?;
            sum(&Vec::from_iter(lists.as_list::<i32>().iter().flatten()))
        }),
    }
}
