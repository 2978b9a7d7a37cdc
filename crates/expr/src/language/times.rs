//! Where numbers meet times: `extract`, `to_timestamp`, and the offsets of a window's frame.

use arrow::compute::DatePart;
use arrow::datatypes::DataType::{self, Date32, Duration, Float64, Int64, Timestamp};
use arrow::datatypes::TimeUnit;
use arrow::temporal_conversions::{NANOSECONDS, NANOSECONDS_IN_DAY};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::datetime::date_bin;
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Operator, WindowFrameBound, WindowFrameUnits, cast, lit,
};

use super::casts::{convert, timestamp};
use super::checked::checked;
use super::settle_operation;
use super::spans::nanoseconds_in;

/// What a call becomes, if DataFusion's function would not hold its result.
pub fn call(name: &str, arguments: &[Expr], schema: &DFSchema) -> Result<Option<Expr>> {
    match (name, arguments) {
        ("date_part", [Expr::Literal(part, _), value]) => {
            let length = part.try_as_str().flatten().and_then(length_of);
            let (Some(length), Duration(unit)) = (length, value.get_type(schema)?) else {
                return Ok(None);
            };
            // DataFusion's count has 32 bits, and is null beyond them.
            let (ticks, tick) = (cast(value.clone(), Int64), nanoseconds_in(unit));
            match length >= tick {
                true => Ok(Some(ticks / lit(length / tick))),
                false => checked(ticks, Operator::Multiply, lit(tick / length), schema).map(Some),
            }
        }
        // DataFusion's gives nanoseconds, and for a later time the last that they can hold.
        ("to_timestamp", [seconds]) if seconds.get_type(schema)?.is_numeric() => {
            let (kind, mut seconds) = (seconds.get_type(schema)?, seconds.clone());
            if kind.is_floating() {
                convert(&mut seconds, &kind, &Float64)?;
            }
            let mut micros = settle_operation(seconds * lit(1_000_000_i64), schema)?;
            if !kind.is_integer() {
                micros = settle_operation(round(vec![micros]), schema)?;
            }
            Ok(Some(cast(cast(micros, Int64), timestamp(TimeUnit::Microsecond, true))))
        }
        // The start of a bin may lie between two of the value's ticks.
        ("date_bin", [stride, value, origin @ ..]) => match value.get_type(schema)? {
            Timestamp(TimeUnit::Second | TimeUnit::Millisecond, zone) => {
                let value = cast(value.clone(), timestamp(TimeUnit::Microsecond, zone.is_some()));
                let arguments = [&[stride.clone(), value], origin].concat();
                settle_operation(date_bin().call(arguments), schema).map(Some)
            }
            _ => Ok(None),
        },
        _ => Ok(None),
    }
}

/// In nanoseconds.
fn length_of(part: &str) -> Option<i64> {
    Some(match part.trim_matches(['\'', '"']).parse().ok()? {
        DatePart::Week => 7 * NANOSECONDS_IN_DAY,
        DatePart::Day => NANOSECONDS_IN_DAY,
        DatePart::Hour => 3600 * NANOSECONDS,
        DatePart::Minute => 60 * NANOSECONDS,
        DatePart::Second => NANOSECONDS,
        DatePart::Millisecond => 1_000_000,
        DatePart::Microsecond => 1_000,
        DatePart::Nanosecond => 1,
        _ => return None,
    })
}

/// DataFusion reads the offsets of a `RANGE` in the type of the value that is ordered by, and
/// computes in that type. A bare number is then months to a date, and hours are lost on one.
pub fn frame(window: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
    let (frame, Some(sort)) = (&mut window.window_frame, window.order_by.first_mut()) else {
        return Ok(());
    };
    if frame.units != WindowFrameUnits::Range || frame.free_range() {
        return Ok(());
    }
    let kind = sort.expr.get_type(schema)?;
    for bound in [&mut frame.start_bound, &mut frame.end_bound] {
        let (WindowFrameBound::Preceding(ScalarValue::Utf8(Some(offset)))
        | WindowFrameBound::Following(ScalarValue::Utf8(Some(offset)))) = bound
        else {
            continue;
        };
        let places = offset.split_once('.').map_or(0, |it| it.1.trim_end_matches('0').len());
        match kind {
            Date32 if offset.parse::<u32>().is_ok() => offset.push_str(" days"),
            _ if kind.is_temporal() && offset.parse::<f64>().is_ok() => {
                return plan_err!("{offset} is no duration: write an INTERVAL, with its unit");
            }
            DataType::Decimal128(_, scale) if places > scale.max(0) as usize => {
                return plan_err!("{offset} has more places than {kind}: cast what is ordered by");
            }
            _ => {}
        }
    }
    let roomy = match &kind {
        Date32 => timestamp(TimeUnit::Microsecond, false),
        Timestamp(unit, zone) => timestamp(TimeUnit::Microsecond.max(*unit), zone.is_some()),
        DataType::Decimal128(_, scale) => DataType::Decimal128(38, *scale),
        DataType::UInt64 => DataType::Decimal128(38, 0),
        integer if integer.is_integer() => Int64,
        other => other.clone(),
    };
    convert(&mut sort.expr, &kind, &roomy)
}
