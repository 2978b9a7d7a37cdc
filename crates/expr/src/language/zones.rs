//! Summer time after 2099, where Arrow's tables of zones end. A later time is converted as the
//! same day of the last year before then that has its calendar. Texts with a format go the same way.

use std::error::Error;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::compute::kernels::numeric::{add, sub};
use arrow::datatypes::DataType::{self, Int64, Timestamp, Utf8};
use arrow::datatypes::{Field, Int64Type, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use chrono::format::{Fixed, Item, Parsed, StrftimeItems, parse};
use chrono::{DateTime, Datelike, NaiveDate, Utc};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_datafusion_err, plan_err};
use datafusion::logical_expr::{ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF};
use ledgerline_data::conform::cast;
use ledgerline_data::late_times::{in_utc, late_times_in_utc, stand_in};

use super::casts::{change_within, within};
use super::kernel::{Around, Kernel};
use super::spans::nanoseconds_in;

/// For an operation whose operands have their types.
pub fn settle(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::ScalarFunction(call) = &mut expr {
        match (call.func.name(), &mut call.args[..]) {
            ("timezone" | "to_local_time", _) => InKnownYears.wrap(call),
            (name, all @ [_, _, ..]) if gives_time(name) || name == "to_date" => {
                for argument in all {
                    // DataFusion would pass over the format of a number.
                    if !is_text(&argument.get_type(schema)?) {
                        return plan_err!("with a format, {name} takes only text: cast the value");
                    }
                }
                Formatted.wrap(call);
            }
            (name, [text]) if gives_time(name) => {
                let kind = text.get_type(schema)?;
                prepare(text, &kind, &Timestamp(TimeUnit::Microsecond, None));
            }
            _ => {}
        }
    }
    Ok(expr)
}

fn is_text(kind: &DataType) -> bool {
    match kind {
        DataType::Dictionary(_, values) => values.is_string(),
        other => other.is_string() || other.is_null(),
    }
}

fn gives_time(function: &str) -> bool {
    function.starts_with("to_timestamp") || function == "to_unixtime"
}

/// Reads a formatted time as a cast would. DataFusion drops whatever keeps it from making a time:
/// first the zone, and then the time of day. So it is shown only texts that are whole and in UTC.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Formatted;

impl Around for Formatted {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let given = ColumnarValue::values_to_arrays(&call.args)?;
        let given = given.iter().map(|it| Ok(cast(it, &Utf8)?.as_string::<i32>().clone()));
        let given = given.collect::<Result<Vec<_>>>()?;
        let respelt = |(row, text): (usize, Option<&str>)| {
            let mut time = Ok(None);
            for formats in given[1..].iter().filter(|it| it.is_valid(row)) {
                let (Some(text), format) = (text, formats.value(row)) else { break };
                time = read(text, format, function.name() == "to_date").map(Some).map_err(|why| {
                    exec_datafusion_err!("'{text}' is no time of the format '{format}': {why}")
                });
                if time.is_ok() {
                    break;
                }
            }
            time.map(|time| time.map(|it| it.to_rfc3339()))
        };
        let texts: StringArray = given[0].iter().enumerate().map(respelt).collect::<Result<_>>()?;
        call.args = vec![ColumnarValue::Array(Arc::new(texts)), ScalarValue::from("%+").into()];
        call.arg_fields = vec![Field::new("", Utf8, true).into(); 2];
        function.invoke_with_args(call)
    }
}

/// The time that a text names. For a date it is the clock that is written, whatever its zone.
fn read(text: &str, format: &str, is_for_date: bool) -> Result<DateTime<Utc>, Box<dyn Error>> {
    let (format, (text, zone)) = match format.trim_end().strip_suffix(" %Z") {
        Some(format) => (format, text.trim_end().rsplit_once(' ').ok_or("it has no zone")?),
        None => (format, (text, "UTC")),
    };
    let items = StrftimeItems::new(format);
    // The parser would skip such a zone.
    if items.clone().any(|it| it == Item::Fixed(Fixed::TimezoneName)) {
        return Err("%Z is only supported at the end, after a space".into());
    }
    let mut parsed = Parsed::new();
    parse(&mut parsed, text, items)?;
    zone.parse::<Tz>()?;
    if parsed.timestamp().is_some() {
        return Ok(parsed.to_datetime()?.to_utc());
    }
    // Each sets only what the text has left out.
    let _ = (parsed.set_ampm(false), parsed.set_hour12(12));
    let _ = (parsed.set_minute(0), parsed.set_second(0));
    let clock = parsed.to_naive_datetime_with_offset(0)?;
    if is_for_date {
        return Ok(clock.and_utc());
    } else if parsed.offset().is_some() {
        return Ok(parsed.to_datetime()?.to_utc());
    }
    let text = format!("{clock} {zone}");
    Ok(string_to_datetime(&Utc, &in_utc(&text).unwrap_or(text))?)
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
            let texts = late_times_in_utc(cast(values, &Utf8)?.as_string());
            Ok(cast(&texts, values.data_type())?)
        })
    }
}
