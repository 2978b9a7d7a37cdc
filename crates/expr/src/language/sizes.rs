//! Functions whose result can be far larger than their arguments. A refusal of the memory for it
//! would end the process, so its size is checked first.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::length::length;
use arrow::datatypes::DataType::{
    self, Date32, FixedSizeBinary, Float64, Int64, Interval, Timestamp,
};
use arrow::datatypes::{Float64Type, Int64Type, IntervalMonthDayNanoType};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::{Result, ScalarValue, plan_err, resources_err};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use ledgerline_data::conform::item_of;
use ledgerline_data::memory::{self, BATCH_ROWS, TOO_LITTLE};

use super::casts::within;
use super::kernel::Around;
use super::spans::nanoseconds_in;

/// A result is copied as it is built, and again as it is handed on.
const COPIES: f64 = 4.0;
/// Each group sets room aside for all its centroids.
const MOST_CENTROIDS: f64 = 1e6;
/// What a number takes, or the note of where a text or a list ends.
const WORD: f64 = 8.0;
/// The others make at most a few times what they are given.
const GROWING: &str = "array_repeat array_replace_all array_replace_n array_resize \
    array_to_string concat_ws generate_series lpad range regexp_match regexp_replace repeat \
    replace rpad";

/// For an operation whose operands have their types.
pub fn settle(mut expr: Expr) -> Result<Expr> {
    match &mut expr {
        Expr::ScalarFunction(call) if GROWING.split(' ').any(|it| it == call.name()) => {
            Measured.wrap(call);
        }
        Expr::AggregateFunction(call) if call.func.name().starts_with("approx_percentile_cont") => {
            let at = if call.func.name().ends_with("weight") { 3 } else { 2 };
            let count = call.params.args.get(at).and_then(constant);
            let count = count.and_then(|it| f64::try_from(it.cast_to(&Float64).ok()?).ok());
            if count.is_some_and(|it| it > MOST_CENTROIDS) {
                return plan_err!("a digest has at most {MOST_CENTROIDS} centroids");
            }
        }
        // What a batch adds to the result is counted only once it has been added.
        Expr::AggregateFunction(call) if call.func.name() == "string_agg" => {
            let separator = call.params.args.get(1).and_then(constant);
            check(separator.map_or(0, |it| it.size()) as f64 * BATCH_ROWS as f64)?;
        }
        _ => {}
    }
    Ok(expr)
}

/// Even a null of a fixed width takes all of it.
pub fn check_width(kind: &DataType) -> Result<()> {
    let is_wide = |part: &DataType, _: &DataType| matches!(part, FixedSizeBinary(width) if check(f64::from(*width) * BATCH_ROWS as f64).is_err());
    if within(kind, kind, &is_wide) { resources_err!("{TOO_LITTLE}") } else { Ok(()) }
}

fn constant(value: &Expr) -> Option<ScalarValue> {
    let folded = ExprSimplifier::new(SimplifyContext::builder().build()).simplify(value.clone());
    folded.ok()?.as_literal().cloned()
}

/// Fails unless there is room for a result of so many bytes.
pub fn check(bytes: f64) -> Result<()> {
    memory::check((bytes * COPIES) as u64).map_err(crate::exhausted)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Measured;

impl Around for Measured {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let name = function.name();
        // DataFusion would ask for room for a negative length as for a huge one.
        if let ("lpad" | "rpad", Some(counts)) = (name, call.args.get_mut(1)) {
            let given = cast(&array(counts)?, &Int64)?;
            let least = given.as_primitive::<Int64Type>().unary::<_, Int64Type>(|it| it.max(0));
            *counts = match counts {
                ColumnarValue::Array(_) => ColumnarValue::Array(Arc::new(least)),
                ColumnarValue::Scalar(_) => ScalarValue::try_from_array(&least, 0)?.into(),
            };
        }
        let of = |at, measure| Each::of(&call, at, measure);
        let total = |one: Each, other: Each| one.times(&other, call.number_rows);
        check(match name {
            "repeat" => total(of(0, bytes)?, of(1, numbers)?),
            "array_repeat" => total(of(0, bytes)?.map(|it| it.max(WORD)), of(1, numbers)?),
            "lpad" | "rpad" => total(of(2, bytes)?.map(|it| it.clamp(1.0, 4.0)), of(1, numbers)?),
            "array_resize" => total(of(2, bytes)?.map(|it| it.max(WORD)), of(1, numbers)?),
            "array_to_string" => {
                total(of(0, items)?, of(1, bytes)?) + total(of(0, items)?, of(2, bytes)?)
            }
            "array_replace_all" | "array_replace_n" => total(of(0, items)?, of(2, bytes)?),
            "concat_ws" => total(of(0, bytes)?, Each(vec![call.args.len() as f64])),
            "regexp_match" => total(of(0, bytes)?, of(1, signs::<'('>)?),
            "range" | "generate_series" => terms(&call)? * WORD,
            _ => replacements(function, &call)?,
        })?;
        function.invoke_with_args(call)
    }
}

/// What `replace` or `regexp_replace` adds to its texts.
fn replacements(function: &ScalarUDF, call: &ScalarFunctionArgs) -> Result<f64> {
    let (texts, new) = (Each::of(call, 0, bytes)?, Each::of(call, 2, bytes)?);
    let groups = match function.name() {
        "replace" => 0.0,
        _ => texts.times(&Each::of(call, 2, signs::<'{'>)?, call.number_rows),
    };
    let at_most = texts.map(|it| it + 1.0).times(&new, call.number_rows) + groups;
    if check(at_most).is_ok() {
        return Ok(at_most);
    }
    // Few texts match everywhere. Replacing with one letter and with none tells how often they do.
    let length_with = |new: &str| {
        let mut trial = call.clone();
        trial.args[2] = ScalarValue::from(new).cast_to(&call.args[2].data_type())?.into();
        bytes(&array(&function.invoke_with_args(trial)?)?)
    };
    let matches = length_with("x")?.into_iter().zip(length_with("")?).map(|(a, b)| a - b);
    Ok(Each(matches.collect()).times(&new, call.number_rows) + groups)
}

/// How many terms the series have.
fn terms(call: &ScalarFunctionArgs) -> Result<f64> {
    let of = |at| Each::of(call, at, numbers);
    let (start, stop) = if call.args.len() == 1 { (of(1)?, of(0)?) } else { (of(0)?, of(1)?) };
    let step = if call.args.len() > 2 { of(2)? } else { Each(vec![1.0]) };
    let counts = (0..call.number_rows.max(1)).filter(|row| step.at(*row) != 0.0);
    Ok(counts.map(|row| ((stop.at(row) - start.at(row)) / step.at(row)).max(0.0)).sum())
}

/// A measure of an argument in each row, or once if it is the same in all.
struct Each(Vec<f64>);

impl Each {
    fn of(call: &ScalarFunctionArgs, at: usize, measure: Measure) -> Result<Self> {
        call.args.get(at).map_or(Ok(vec![0.0]), |value| measure(&array(value)?)).map(Self)
    }

    fn at(&self, row: usize) -> f64 {
        self.0.get(row).or(self.0.first()).copied().unwrap_or_default()
    }

    fn map(self, change: fn(f64) -> f64) -> Self {
        Self(self.0.into_iter().map(change).collect())
    }

    fn times(&self, other: &Self, rows: usize) -> f64 {
        (0..rows.max(1)).map(|row| (self.at(row) * other.at(row)).max(0.0)).sum()
    }
}

fn array(value: &ColumnarValue) -> Result<ArrayRef> {
    match value {
        ColumnarValue::Array(array) => Ok(array.clone()),
        ColumnarValue::Scalar(one) => one.to_array(),
    }
}

type Measure = fn(&ArrayRef) -> Result<Vec<f64>>;

/// Times and lengths of time are in nanoseconds. A null is NaN, which counts for nothing.
fn numbers(values: &ArrayRef) -> Result<Vec<f64>> {
    let (ticks, tick) = match values.data_type() {
        Interval(_) => {
            let steps = values.as_primitive::<IntervalMonthDayNanoType>().iter();
            return Ok(Vec::from_iter(steps.map(|step| {
                step.map_or(f64::NAN, |it| {
                    let days = f64::from(it.months) * 30.0 + f64::from(it.days);
                    days * NANOSECONDS_IN_DAY as f64 + it.nanoseconds as f64
                })
            })));
        }
        Date32 => (cast(values, &Int64)?, NANOSECONDS_IN_DAY),
        Timestamp(unit, _) => (cast(values, &Int64)?, nanoseconds_in(*unit)),
        _ => (values.clone(), 1),
    };
    let counts = cast(&ticks, &Float64)?;
    let counts = counts.as_primitive::<Float64Type>().iter();
    Ok(counts.map(|it| it.unwrap_or(f64::NAN) * tick as f64).collect())
}

fn bytes(values: &ArrayRef) -> Result<Vec<f64>> {
    match values.data_type() {
        DataType::Struct(_) => {
            let members = values.as_struct().columns().iter();
            members.map(bytes).try_fold(vec![0.0; values.len()], |all, member| {
                Ok(all.into_iter().zip(member?).map(|(all, it)| all + it.max(WORD)).collect())
            })
        }
        DataType::Map(..) => {
            let entries = Arc::new(values.as_map().entries().clone()) as ArrayRef;
            Ok(in_lists(values.as_map().offsets(), &bytes(&entries)?, WORD))
        }
        kind if kind.is_nested() => of_lists(values, bytes, WORD),
        kind => match length(values) {
            Ok(lengths) => Ok(numbers(&lengths)?.into_iter().map(|it| it.max(0.0)).collect()),
            Err(_) => Ok(vec![kind.primitive_width().unwrap_or(1) as f64; values.len()]),
        },
    }
}

/// With those of the lists within a list.
fn items(values: &ArrayRef) -> Result<Vec<f64>> {
    of_lists(values, items, 1.0)
}

fn of_lists(values: &ArrayRef, measure: Measure, least: f64) -> Result<Vec<f64>> {
    let Some(item) = item_of(values.data_type()) else { return Ok(vec![least; values.len()]) };
    let lists = cast(values, &DataType::List(item))?;
    let lists = lists.as_list::<i32>();
    Ok(in_lists(lists.offsets(), &measure(lists.values())?, least))
}

fn in_lists(ends: &[i32], items: &[f64], least: f64) -> Vec<f64> {
    let lists = ends.windows(2).map(|ends| &items[ends[0] as usize..ends[1] as usize]);
    lists.map(|items| items.iter().map(|it| it.max(least)).sum()).collect()
}

/// How often each text has this sign.
fn signs<const SIGN: char>(texts: &ArrayRef) -> Result<Vec<f64>> {
    let texts = cast(texts, &DataType::Utf8)?;
    let texts = texts.as_string::<i32>().iter();
    Ok(texts.map(|text| text.unwrap_or_default().matches(SIGN).count() as f64).collect())
}
