//! Summer time after 2099, where Arrow's tables of zones end. A later time is converted as the
//! same day of the last year before then that has its calendar.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::compute::kernels::numeric::{add, sub};
use arrow::datatypes::DataType::{self, Int64, Timestamp, Utf8};
use arrow::datatypes::{Int64Type, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use chrono::{Datelike, Days, NaiveDate, SecondsFormat, Utc};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF};

use super::casts::{change_within, within};
use super::kernel::{Around, Kernel};
use super::spans::nanoseconds_in;
use crate::conform::cast;

const LAST_YEAR: i32 = 2099;

/// The year that stands in for a later one, and the days from it to that.
fn stand_in(year: i32) -> Option<(i32, i64)> {
    let start = |year| NaiveDate::from_yo_opt(year, 1);
    let own = start(year).filter(|_| year > LAST_YEAR)?;
    // In the last year itself, the tables do not reach to the end in every zone.
    let mut earlier = (0..LAST_YEAR).rev().map_while(start);
    let like =
        earlier.find(|it| (it.weekday(), it.leap_year()) == (own.weekday(), own.leap_year()));
    like.map(|it| (it.year(), (own - it).num_days()))
}

/// For an operation whose operands have their types.
pub fn settle(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::ScalarFunction(call) = &mut expr {
        match (call.func.name(), &mut call.args[..]) {
            ("timezone" | "to_local_time", _) => InKnownYears.wrap(call),
            (name, [text]) if name.starts_with("to_timestamp") || name == "to_unixtime" => {
                let kind = text.get_type(schema)?;
                prepare(text, &kind, &Timestamp(TimeUnit::Microsecond, None));
            }
            _ => {}
        }
    }
    Ok(expr)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct InKnownYears;

impl Around for InKnownYears {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (rows, kind) = (call.number_rows, call.return_field.data_type().clone());
        let (Some(given), Timestamp(unit, _)) = (call.args.last_mut(), &kind) else {
            return function.invoke_with_args(call);
        };
        let zone = if let Timestamp(_, zone) = given.data_type() { zone } else { None };
        let (own, day) = (Timestamp(*unit, zone), NANOSECONDS_IN_DAY / nanoseconds_in(*unit));
        let ticks = cast(&cast(&given.to_array(rows)?, &own)?, &Int64)?;
        let back: Int64Array = ticks.as_primitive::<Int64Type>().unary(|ticks| {
            let date = i32::try_from(ticks / day).ok().and_then(NaiveDate::from_epoch_days);
            date.and_then(|it| stand_in(it.year())).map_or(0, |(_, days)| days * day)
        });
        *given = cast(&sub(&ticks, &back)?, &own)?.into();
        let converted = cast(&function.invoke_with_args(call)?.into_array(rows)?, &Int64)?;
        Ok(cast(&add(&converted, &back)?, &kind)?.into())
    }
}

/// Readies a value for its cast, if that makes a timestamp of any text in it.
pub fn prepare(value: &mut Expr, from: &DataType, to: &DataType) {
    if within(from, to, &reads_time) {
        *value = LateTimes(to.clone()).of([std::mem::take(value)]);
    }
}

fn reads_time(from: &DataType, to: &DataType) -> bool {
    from.is_string() && matches!(to, Timestamp(..))
}

/// Respells in UTC the late times that a cast to this type will read.
#[derive(Debug, PartialEq, Eq, Hash)]
struct LateTimes(DataType);

impl Kernel for LateTimes {
    const NAME: &str = "late_times";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        change_within(&arguments[0], &self.0, reads_time, &|values| {
            let texts = cast(values, &Utf8)?;
            let respelt = |text: &str| in_utc(text).unwrap_or_else(|| text.to_owned());
            let texts = texts.as_string::<i32>().iter().map(|text| text.map(respelt));
            Ok(cast(&(Arc::new(StringArray::from_iter(texts)) as _), values.data_type())?)
        })
    }
}

/// None for text that needs no help, or that is left for the cast to judge.
fn in_utc(text: &str) -> Option<String> {
    let (year, rest) = text.trim().split_at_checked(4)?;
    let (year, days) = stand_in(year.parse().ok()?)?;
    let time = string_to_datetime(&Utc, &format!("{year}{rest}")).ok()?;
    // To add a length of time would lose a leap second.
    let time = time.checked_add_days(Days::new(days.unsigned_abs()))?;
    (time.year() <= 9999).then(|| time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}
