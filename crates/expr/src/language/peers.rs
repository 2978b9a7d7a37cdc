//! The type that values come to when they meet, as in `a < b`, `coalesce(a, b)` or a union.

use std::collections::BTreeSet;

use arrow::datatypes::DataType::{Date32, Duration, Interval, Time32, Time64, Timestamp};
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::{Between, BinaryExpr, Case, Expr, ExprSchemable, Operator, cast};
use ledgerline_data::uuids::BYTES;

use super::casts::{self, convert, timestamp};
use super::spans::{Months, check_key, to_duration};
use super::uuids::{self, Otherwise};
use super::{bytes, parts};

/// Why values are brought to one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To be compared, after which they are dropped.
    Compare,
    /// To make a result.
    Compute,
}

/// Unifies the operands of one operation.
pub fn settle(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    use Operator::{Eq, IsDistinctFrom, IsNotDistinctFrom, NotEq};
    let tests_equality = match &expr {
        Expr::BinaryExpr(it) => matches!(it.op, Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom),
        other => !matches!(other, Expr::Between(_)),
    };
    for (peers, purpose) in groups(&mut expr) {
        if tests_equality && purpose == Purpose::Compare {
            uuids::check_lengths(&peers, schema)?;
        }
        unify(Vec::from_iter(peers.into_iter().map(|peer| (peer, schema))), purpose)?;
    }
    Ok(expr)
}

/// Casts values that must come to one type, each given with the columns that it may name.
/// Types for which DataFusion's own choice is right are left to it.
pub fn unify(mut peers: Vec<(&mut Expr, &DFSchema)>, purpose: Purpose) -> Result<()> {
    let kinds = peers.iter().map(|(peer, schema)| peer.get_type(*schema));
    let kinds = kinds.collect::<Result<Vec<_>>>()?;
    let (float, time, span) = (widest_float(&kinds), finest_time(&kinds), finest_span(&kinds));
    let numbers = kinds.iter().filter(|kind| purpose == Purpose::Compute && kind.is_numeric());
    let number = numbers.cloned().reduce(|a, b| comparison_coercion(&a, &b).unwrap_or(a));
    let day = kinds.iter().find(|kind| **kind == Date32);
    let bytes = kinds.iter().any(DataType::is_binary).then_some(&DataType::Binary);
    let uuid = kinds.contains(&BYTES).then(|| match purpose {
        Purpose::Compare => uuids::beside(&peers),
        Purpose::Compute => Otherwise::Fail,
    });
    let has_duration = kinds.iter().any(|kind| matches!(kind, Duration(_)));
    let clock = finest_clock(&kinds);
    let nested = BTreeSet::from_iter(kinds.iter().filter(|kind| kind.is_nested()));
    for ((peer, schema), kind) in peers.iter_mut().zip(&kinds) {
        match (kind, float, &time) {
            (_, Some(float), _) if kind.is_decimal() => convert(peer, kind, float)?,
            (Timestamp(..) | Date32, _, Some(time)) => convert(peer, kind, time)?,
            (_, _, Some(time)) if kind.is_string() => {
                casts::read_times(peer, kind, time);
                convert(peer, kind, time)?;
            }
            (Time32(_) | Time64(_), ..) => convert(peer, kind, clock.as_ref().unwrap_or(kind))?,
            (Duration(_), ..) => convert(peer, kind, &Duration(span))?,
            _ if purpose == Purpose::Compare && check_key(kind).is_err() => {
                nested.iter().try_for_each(|to| read_texts(peer, kind, to))?;
                **peer = to_duration(peer, span, Months::ThirtyDays);
            }
            (Interval(_), ..) if has_duration => **peer = to_duration(peer, span, Months::Refused),
            _ if let Some(otherwise) = uuid.filter(|_| kind.is_string()) => {
                uuids::read(peer, kind, &BYTES, otherwise)?;
            }
            // `coalesce(zip, 0)` would drop the zeros of every '00456'.
            _ if kind.is_string() && number.is_some() && peer.as_literal().is_none() => {
                return plan_err!("text and a number have no common type: cast one of them");
            }
            // DataFusion would keep the sign of '-nan', and a `CASE` would make text of the others.
            _ if kind.is_string() => {
                if let Some(to) = float.or(day).or(clock.as_ref()).or(number.as_ref()).or(bytes) {
                    **peer = casts::settle(cast(std::mem::take(*peer), to.clone()), schema)?;
                }
            }
            _ if kind.is_nested() => {
                nested.iter().try_for_each(|to| read_texts(peer, kind, to))?;
                if nested.len() > 1 {
                    casts::move_to_utc(peer, kind);
                    parts::loosen(peer, schema)?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// Readies the texts within a value for the times and the bytes that they meet.
fn read_texts(value: &mut Expr, from: &DataType, to: &DataType) -> Result<()> {
    casts::read_times(value, from, to);
    bytes::read(value, from, to)?;
    uuids::read(value, from, to, Otherwise::Fail)
}

/// DataFusion would cast a float to a decimal of 15 places, so that `f IN (0.0)` matches 1e-20.
fn widest_float(kinds: &[DataType]) -> Option<&DataType> {
    kinds.iter().filter(|kind| kind.is_floating()).max_by_key(|kind| kind.primitive_width())
}

/// DataFusion would read text and dates as nanoseconds, and text in the zone of the timestamp.
fn finest_time(kinds: &[DataType]) -> Option<DataType> {
    let units = kinds.iter().filter_map(|kind| match kind {
        Timestamp(unit, _) => Some(*unit),
        _ => None,
    });
    let for_text = kinds.iter().any(DataType::is_string).then_some(TimeUnit::Microsecond);
    let unit = units.max()?.max(for_text.unwrap_or(TimeUnit::Second));
    let is_mixed = kinds.iter().any(|kind| *kind != kinds[0]);
    let is_zoned = kinds.iter().any(|kind| matches!(kind, Timestamp(_, Some(_))));
    is_mixed.then(|| timestamp(unit, is_zoned))
}

/// DataFusion would cut text to the unit of the time of day that it meets.
fn finest_clock(kinds: &[DataType]) -> Option<DataType> {
    let units = kinds.iter().filter_map(|kind| match kind {
        Time32(unit) | Time64(unit) => Some(*unit),
        _ => None,
    });
    let unit = units.max()?.max(TimeUnit::Microsecond);
    let mut known = kinds.iter().filter(|kind| !kind.is_null());
    let first = known.next()?;
    known.any(|kind| kind != first).then_some(Time64(unit))
}

/// DataFusion would make intervals of durations, and compare their months, days and rest in turn.
fn finest_span(kinds: &[DataType]) -> TimeUnit {
    let units = kinds.iter().filter_map(|kind| match kind {
        Duration(unit) => Some(*unit),
        Interval(_) => Some(TimeUnit::Microsecond),
        _ => None,
    });
    units.max().unwrap_or(TimeUnit::Microsecond)
}

/// The operands of `expr`, in groups that must each come to one type.
fn groups(expr: &mut Expr) -> Vec<(Vec<&mut Expr>, Purpose)> {
    use Purpose::{Compare, Compute};
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => {
            vec![(vec![left, right], Compare)]
        }
        Expr::Between(Between { expr, low, high, .. }) => vec![(vec![expr, low, high], Compare)],
        Expr::InList(list) => {
            vec![(list.list.iter_mut().chain([&mut *list.expr]).collect(), Compare)]
        }
        Expr::ScalarFunction(call) => match call.func.name() {
            "coalesce" | "greatest" | "least" | "make_array" => {
                vec![(call.args.iter_mut().collect(), Compute)]
            }
            "nvl2" => vec![(call.args.iter_mut().skip(1).collect(), Compute)],
            _ => Vec::new(),
        },
        Expr::Case(Case { expr, when_then_expr, else_expr }) => {
            let pairs = when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then));
            let (mut tests, mut values): (Vec<_>, Vec<_>) = pairs.unzip();
            tests.extend(expr.as_deref_mut());
            values.extend(else_expr.as_deref_mut());
            vec![(tests, Compare), (values, Compute)]
        }
        _ => Vec::new(),
    }
}
