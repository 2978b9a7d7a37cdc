//! `+`, `-`, `*`, `/` and `%` that lose nothing. DataFusion's wrap integers, cut a decimal's
//! quotient short, and drop the hours that are added to a date.

use arrow::datatypes::DataType::{
    Date32, Duration, Float64, Int32, Int64, Interval, Time32, Time64, Timestamp,
};
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::Operator::{Divide, Minus, Multiply, Plus};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, cast};

use super::casts::{convert, timestamp};
use super::checked::checked;
use super::peers::{Purpose, unify};

pub fn settle(binary: BinaryExpr, schema: &DFSchema) -> Result<Expr> {
    let kinds = (binary.left.get_type(schema)?, binary.right.get_type(schema)?);
    let BinaryExpr { mut left, op, mut right } = widen(binary, &kinds.0, &kinds.1)?;
    match &kinds {
        (a, b) if a.is_integer() && b.is_integer() && matches!(op, Plus | Minus | Multiply) => {
            return checked(*left, op, *right, schema);
        }
        // A count of days is multiplied into seconds, which cannot wrap from 32 bits.
        (Date32, count) if count.is_integer() => *right = cast(*right, Int32),
        (count, Date32) if count.is_integer() => *left = cast(*left, Int32),
        // DataFusion's estimate of a filter takes this for a duration, and fails.
        (Date32, Date32) if op == Minus => {
            for day in [&mut *left, &mut *right] {
                *day = cast(cast(std::mem::take(day), Int32), Int64);
            }
        }
        (a, b) if is_span(a) != is_span(b) => {}
        _ => unify(vec![(&mut left, schema), (&mut right, schema)], Purpose::Compute)?,
    }
    Ok(Expr::BinaryExpr(BinaryExpr { left, op, right }))
}

/// Casts the operands of an operation whose result would not fit in their own types.
pub fn widen(mut binary: BinaryExpr, left: &DataType, right: &DataType) -> Result<BinaryExpr> {
    let BinaryExpr { left: one, op, right: other } = &mut binary;
    let is_inexact = [left, right].iter().all(|kind| kind.is_numeric())
        && [left, right].iter().any(|kind| kind.is_decimal());
    if *op == Divide && is_inexact {
        convert(one, left, &Float64)?;
        convert(other, right, &Float64)?;
    } else if let (Timestamp(a, Some(_)), Timestamp(b, Some(_))) = (left, right) {
        // The planner finds no common type if both their units and their zones differ.
        convert(one, left, &timestamp(*a.max(b), true))?;
        convert(other, right, &timestamp(*a.max(b), true))?;
    } else if matches!(op, Plus | Minus) && is_span(left) != is_span(right) {
        let ((time, kind), (span, length)) = match is_span(right) {
            true => ((one, left), (other, right)),
            false => ((other, right), (one, left)),
        };
        let unit = if let Duration(unit) = length { *unit } else { TimeUnit::Microsecond };
        match kind {
            Date32 if !is_whole_days(span) => convert(time, kind, &timestamp(unit, false))?,
            Timestamp(own, zone) if *own < unit && !is_whole_days(span) => {
                convert(time, kind, &timestamp(unit, zone.is_some()))?;
            }
            Time32(_) => convert(time, kind, &Time64(TimeUnit::Microsecond))?,
            _ => {}
        }
        if let (Timestamp(own, _), Duration(_)) = (kind, length) {
            convert(span, length, &Duration(unit.max(*own)))?;
        }
    }
    Ok(binary)
}

fn is_span(kind: &DataType) -> bool {
    matches!(kind, Duration(_) | Interval(_))
}

pub fn is_whole_days(span: &Expr) -> bool {
    let literal = span.as_literal();
    matches!(literal, Some(ScalarValue::IntervalMonthDayNano(Some(it))) if it.nanoseconds == 0)
}
