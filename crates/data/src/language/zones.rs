//! Summer time after 2099, where Arrow's tables of zones end. A later time is converted as the
//! same day of the last year before then that has its calendar. Texts with a format go the same way.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::compute::kernels::numeric::{add, sub};
use arrow::datatypes::DataType::{self, Int64, Timestamp, Utf8};
use arrow::datatypes::{Int64Type, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use chrono::format::{Parsed, StrftimeItems, parse};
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
            (name, [_, _, ..]) if gives_time(name) || name == "to_date" => Formatted.wrap(call),
            (name, [text]) if gives_time(name) => {
                let kind = text.get_type(schema)?;
                prepare(text, &kind, &Timestamp(TimeUnit::Microsecond, None));
            }
            _ => {}
        }
    }
    Ok(expr)
}

fn gives_time(function: &str) -> bool {
    function.starts_with("to_timestamp") || function == "to_unixtime"
}

/// Reads a formatted time as a cast would. DataFusion would also drop the zone of a time that it
/// skips or repeats, and both the zone and the time if that has no minutes.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Formatted;

impl Around for Formatted {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if !call.args.iter().all(|it| it.data_type().is_string()) {
            return function.invoke_with_args(call);
        }
        let given = ColumnarValue::values_to_arrays(&call.args)?;
        let given = given.iter().map(|it| Ok(cast(it, &Utf8)?.as_string::<i32>().clone()));
        let given = given.collect::<Result<Vec<_>>>()?;
        let (mut times, is_for_date) = (Vec::new(), function.name() == "to_date");
        for (row, text) in given[0].iter().enumerate() {
            let mut formats =
                given[1..].iter().filter(|it| it.is_valid(row)).map(|it| it.value(row));
            let fitted = formats.find_map(|format| fit(text?, format));
            let text = fitted.and_then(|(parsed, zone)| for_cast(parsed, zone, is_for_date));
            let time = text.map(|it| string_to_datetime(&Utc, &in_utc(&it).unwrap_or(it)));
            times.push(time.transpose()?.map(|it| it.to_rfc3339()));
        }
        if times.iter().any(Option::is_some) {
            let texts = times.iter().zip(&given[0]).map(|(ours, own)| ours.as_deref().or(own));
            let formats =
                times.iter().zip(&given[1]).map(|(ours, own)| ours.as_ref().map(|_| "%+").or(own));
            call.args[0] = ColumnarValue::Array(Arc::new(StringArray::from_iter(texts)));
            call.args[1] = ColumnarValue::Array(Arc::new(StringArray::from_iter(formats)));
        }
        function.invoke_with_args(call)
    }
}

/// What a text says, and the zone that it names, if it fits a format.
fn fit<'a>(text: &'a str, format: &str) -> Option<(Parsed, &'a str)> {
    let (format, (text, zone)) = match format.strip_suffix(" %Z") {
        Some(format) => (format, text.trim_end().rsplit_once(' ')?),
        None => (format, (text, "UTC")),
    };
    let mut parsed = Parsed::new();
    parse(&mut parsed, text, StrftimeItems::new(format)).ok()?;
    let has_day = parsed.timestamp().is_some() || parsed.to_naive_date().is_ok();
    // Any other `%Z` has been skipped, not read.
    (has_day && zone.parse::<Tz>().is_ok() && !format.contains("%Z")).then_some((parsed, zone))
}

/// The same as a cast reads it. None for what is left to DataFusion.
fn for_cast(mut parsed: Parsed, zone: &str, is_for_date: bool) -> Option<String> {
    if parsed.timestamp().is_some() || is_for_date && parsed.to_naive_time().is_err() {
        return None;
    }
    // Each sets only what the text has left out.
    let _ = (parsed.set_ampm(false), parsed.set_hour12(12), parsed.set_minute(0));
    let time = parsed.to_naive_datetime_with_offset(0).ok()?;
    let zone = parsed.to_fixed_offset().map_or(zone.to_owned(), |offset| offset.to_string());
    (0..=9999).contains(&time.year()).then(|| format!("{time} {zone}"))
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
