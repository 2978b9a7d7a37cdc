//! From an expression to a [`Filter`]. Whatever is not understood here matches every row.

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{Between, BinaryExpr, Cast, Expr, Like, Operator, TryCast};
use ledgerline_data::filters::{all, any, between, equals};
use ledgerline_data::{MOST_RANGES, Shape, cover, leaf_type, value_at, widens};
use ledgerline_format::{Field, Filter, Type, Value};

const DEEPEST: usize = 24;

/// A filter that every row for which `expr` is true meets. `expr`'s types must be settled.
pub fn filter_for(shape: &Shape, expr: &Expr) -> Filter {
    Pruner { shape, depth: 0 }.rows_where(expr, true)
}

/// A filter that every row for which `expr` is false or null meets.
pub fn filter_against(shape: &Shape, expr: &Expr) -> Filter {
    let columns = expr.column_refs().into_iter().filter_map(|c| shape.column(&c.name).ok());
    let nulls = columns.map(|field| Filter::Null(field.id));
    any(nulls.chain([Pruner { shape, depth: 0 }.rows_where(expr, false)]))
}

#[derive(Clone, Copy)]
struct Pruner<'a> {
    shape: &'a Shape,
    depth: usize,
}

impl Pruner<'_> {
    /// The rows for which `expr` may be `truth`, or may be null though no column is.
    fn rows_where(&self, expr: &Expr, truth: bool) -> Filter {
        let inner = (self.depth < DEEPEST).then_some(Self { depth: self.depth + 1, ..*self });
        inner.and_then(|inner| inner.understood(expr, truth)).unwrap_or(Filter::ALL)
    }

    fn understood(&self, expr: &Expr, truth: bool) -> Option<Filter> {
        let join = |parts: Vec<Filter>, every: bool| if every { all(parts) } else { any(parts) };
        Some(match expr {
            Expr::Literal(ScalarValue::Boolean(value), _) if *value == Some(!truth) => Filter::NONE,
            Expr::Not(inner) => self.rows_where(inner, !truth),
            Expr::Column(_) => {
                let field =
                    column_of(self.shape, expr).filter(|field| field.kind == Type::Boolean)?;
                Filter::equals(field.id, Value::Int(truth.into()))
            }
            Expr::IsTrue(inner) if truth => self.rows_where(inner, true),
            Expr::IsFalse(inner) if truth => self.rows_where(inner, false),
            Expr::IsNull(inner) | Expr::IsNotNull(inner) => {
                let field = column_of(self.shape, inner)?;
                match matches!(expr, Expr::IsNull(_)) == truth {
                    true => Filter::Null(field.id),
                    false => between(field, Unbounded, Unbounded),
                }
            }
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::And | Operator::Or),
                right,
            }) => {
                let parts = vec![self.rows_where(left, truth), self.rows_where(right, truth)];
                join(parts, (*op == Operator::And) == truth)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let op = if truth { *op } else { op.negate()? };
                self.compare(left, op, right).or_else(|| self.compare(right, op.swap()?, left))?
            }
            Expr::Between(Between { expr, negated, low, high }) if *negated != truth => all([
                self.compare(expr, Operator::GtEq, low)?,
                self.compare(expr, Operator::LtEq, high)?,
            ]),
            Expr::InList(InList { expr, list, negated })
                if *negated != truth && list.len() > MOST_RANGES =>
            {
                let field = column_of(self.shape, expr)?;
                let values = list.iter().map(|item| constant_for(field, item));
                let values = values.collect::<Option<Vec<_>>>()?;
                let ranges =
                    cover(values.iter().map(|value| (value.into(), value.into())).collect());
                any(ranges
                    .into_iter()
                    .map(|(low, high)| between(field, Included(low.into()), Included(high.into()))))
            }
            Expr::InList(InList { expr, list, negated }) => {
                let op = if *negated == truth { Operator::NotEq } else { Operator::Eq };
                let parts = list.iter().map(|item| self.compare(expr, op, item));
                join(parts.collect::<Option<_>>()?, op == Operator::NotEq)
            }
            Expr::Like(like) if like.negated != truth => self.prefix(like)?,
            _ => return None,
        })
    }

    fn compare(&self, column: &Expr, op: Operator, constant: &Expr) -> Option<Filter> {
        let field = column_of(self.shape, column)?;
        let value = constant_for(field, constant)?;
        let below = |end: fn(Value) -> Bound<Value>| between(field, Unbounded, end(value.clone()));
        let above = |end: fn(Value) -> Bound<Value>| between(field, end(value.clone()), Unbounded);
        Some(match op {
            Operator::Eq | Operator::IsNotDistinctFrom => equals(self.shape, field, &value),
            Operator::NotEq => any([below(Excluded), above(Excluded)]),
            Operator::Lt => below(Excluded),
            Operator::LtEq => below(Included),
            Operator::Gt => above(Excluded),
            Operator::GtEq => above(Included),
            _ => return None,
        })
    }

    /// Text that matches a pattern starts with whatever comes before the pattern's first wildcard.
    fn prefix(&self, like: &Like) -> Option<Filter> {
        let field = column_of(self.shape, &like.expr).filter(|field| field.kind == Type::String)?;
        let is_plain = !like.case_insensitive && like.escape_char.is_none();
        let Value::Bytes(pattern) = constant_for(field, &like.pattern).filter(|_| is_plain)? else {
            return None;
        };
        let prefix = pattern.split(|byte| b"%_\\".contains(byte)).next()?;
        let end = |bytes: Vec<u8>| Value::Bytes(bytes.into());
        let beyond = [prefix, &[u8::MAX]].concat();
        Some(between(field, Included(end(prefix.to_vec())), Excluded(end(beyond))))
    }
}

/// The column that `expr` is, under any casts that leave its values as they are.
pub fn column_of<'a>(shape: &'a Shape, expr: &Expr) -> Option<&'a Field> {
    match expr {
        Expr::Column(column) => shape.column(&column.name).ok(),
        Expr::Cast(Cast { expr, field: to }) | Expr::TryCast(TryCast { expr, field: to }) => {
            let field = column_of(shape, expr).filter(|_| matches!(**expr, Expr::Column(_)))?;
            let to = leaf_type(to.data_type()).filter(|to| *to != Type::Date)?;
            counts_alike(&field.kind, &to).then_some(field)
        }
        _ => None,
    }
}

/// A constant's value, if it counts in the column's own unit and has a place in the order.
pub fn constant_for(field: &Field, expr: &Expr) -> Option<Value> {
    let Expr::Literal(scalar, _) = expr else { return None };
    let is_comparable = match (&field.kind, leaf_type(&scalar.data_type())?) {
        (Type::Date, _) => matches!(scalar, ScalarValue::Date32(_)),
        (kind, other) => counts_alike(kind, &other),
    };
    let value = value_at(&scalar.to_array().ok().filter(|_| is_comparable)?, 0)?;
    (!matches!(value, Value::Float(float) if float.is_nan())).then_some(value)
}

/// Whether a value of one type is the same number in the other. An instant is, in every zone.
fn counts_alike(from: &Type, to: &Type) -> bool {
    match (from, to) {
        (Type::Timestamp { unit, zone }, Type::Timestamp { unit: other, zone: other_zone }) => {
            unit == other && zone.is_some() == other_zone.is_some()
        }
        _ => widens(from, to),
    }
}
