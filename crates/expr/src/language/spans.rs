//! An interval as a duration.
//!
//! Arrow's interval counts months, days and nanoseconds apart, and orders them field by field, so
//! that 240 hours are less than one day. A duration is a single count, and so orders rightly.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::compute::nullif;
use arrow::datatypes::{
    DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
};
use arrow::temporal_conversions::{NANOSECONDS, NANOSECONDS_IN_DAY};
use datafusion::common::{Result, exec_datafusion_err, exec_err, plan_err};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, UnaryOperator, Value};
use ledgerline_data::conform::cast;

use super::casts::{change_within, within};
use super::kernel::Kernel;

/// What an interval's months are worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Months {
    /// As in PostgreSQL's and DuckDB's comparisons.
    ThirtyDays,
    /// The duration might be added to a date, where a month has no one length.
    Refused,
}

/// The length of an interval, or of each in a list or a tuple, with days of 24 hours. It fails
/// unless `unit` holds it exactly.
pub fn to_duration(interval: &Expr, unit: TimeUnit, months: Months) -> Expr {
    ToDuration { unit, months }.of([interval.clone()])
}

/// The planner writes a minus in front of an interval's text, where it reaches only the first part
/// of `'1 day 2 hours'`.
pub fn reparse(expr: &mut ast::Expr) {
    if let ast::Expr::Interval(interval) = expr {
        distribute(&mut interval.value, false);
    } else if let ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr: inner } = expr
        && let ast::Expr::Interval(interval) = &mut **inner
    {
        distribute(&mut interval.value, true);
        *expr = (**inner).clone();
    }
}

/// Gives each number in an interval's value the signs that stand before it.
fn distribute(value: &mut ast::Expr, is_negative: bool) {
    let opposite = |word: &str| match word.strip_prefix('-') {
        Some(rest) => rest.to_owned(),
        None if word.starts_with(char::is_alphabetic) => word.to_owned(),
        None => format!("-{}", word.trim_start_matches('+')),
    };
    match value {
        ast::Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } => {
            distribute(expr, is_negative != (*op == UnaryOperator::Minus));
            *value = (**expr).clone();
        }
        ast::Expr::BinaryOp { left, right, .. } => {
            distribute(left, is_negative);
            distribute(right, false);
        }
        ast::Expr::Value(literal) if is_negative => {
            if let Value::SingleQuotedString(text) | Value::Number(text, _) = &mut literal.value {
                *text = Vec::from_iter(text.split_whitespace().map(opposite)).join(" ");
            }
        }
        _ => {}
    }
}

pub fn nanoseconds_in(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => NANOSECONDS,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    }
}

/// Refuses to sort, group or choose by a value of this type, if it is or holds an interval.
pub fn check_key(kind: &DataType) -> Result<()> {
    if within(kind, kind, &is_interval) {
        return plan_err!("intervals have no order here: use the difference of two timestamps");
    }
    Ok(())
}

fn is_interval(kind: &DataType, _: &DataType) -> bool {
    matches!(kind, DataType::Interval(_))
}

/// Does so for the operands of a function that orders them or tells them apart.
pub fn check_keys(expr: &Expr, operands: &[DataType]) -> Result<()> {
    let has_keys = match expr {
        Expr::ScalarFunction(call) => {
            let of_lists = ["max", "min", "sort", "except", "intersect", "remove", "replace"];
            let name = call.name().split('_').nth(1).unwrap_or_default();
            matches!(call.name(), "greatest" | "least") || of_lists.contains(&name)
        }
        other => matches!(other, Expr::AggregateFunction(_) | Expr::WindowFunction(_)),
    };
    operands.iter().filter(|_| has_keys).try_for_each(check_key)
}

/// Text on its way to being a length or a time of day. Arrow would take a number without a unit
/// for months, or for a count of ticks.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct WithUnits {
    /// Whether such text gives null, as in `TRY_CAST`.
    pub is_lenient: bool,
}

impl Kernel for WithUnits {
    const NAME: &str = "with_units";

    fn gives(&self, _: &[DataType]) -> DataType {
        DataType::Utf8
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let texts = cast(&arguments[0], &DataType::Utf8)?;
        let is_bare =
            |text: &str| text.split_whitespace().last().is_some_and(|it| it.parse::<f64>().is_ok());
        match texts.as_string::<i32>().iter().flatten().find(|text| is_bare(text)) {
            Some(text) if !self.is_lenient => exec_err!("{text:?} has a number without a unit"),
            _ => Ok(nullif(&texts, &BooleanArray::from_unary(texts.as_string::<i32>(), is_bare))?),
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ToDuration {
    unit: TimeUnit,
    months: Months,
}

impl ToDuration {
    fn ticks(&self, interval: IntervalMonthDayNano) -> Result<i64> {
        if interval.months != 0 && self.months == Months::Refused {
            return exec_err!("a month has no fixed duration: give the interval in days");
        }
        let days = i128::from(interval.months) * 30 + i128::from(interval.days);
        let nanoseconds = days * i128::from(NANOSECONDS_IN_DAY) + i128::from(interval.nanoseconds);
        let tick = i128::from(nanoseconds_in(self.unit));
        let ticks = i64::try_from(nanoseconds / tick).ok().filter(|_| nanoseconds % tick == 0);
        ticks.ok_or_else(|| {
            exec_datafusion_err!("Duration({}) cannot hold this interval", self.unit)
        })
    }
}

impl Kernel for ToDuration {
    const NAME: &str = "to_duration";

    fn gives(&self, given: &[DataType]) -> DataType {
        self.tried_on(&given[0])
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        change_within(&arguments[0], arguments[0].data_type(), is_interval, &|intervals| {
            let intervals = cast(intervals, &DataType::Interval(IntervalUnit::MonthDayNano))?;
            let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
            let ticks: Int64Array = intervals.try_unary(|interval| self.ticks(interval))?;
            Ok(cast(&(Arc::new(ticks) as _), &DataType::Duration(self.unit))?)
        })
    }
}
