//! Conditions that compare columns with constants. They need no SQL planner, and can be sent.
//!
//! Each comparison is planned as ranges of its column's values, and `not` as the gaps between them.
//! So a null meets neither, as in SQL.

use std::any::Any;
use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::fmt;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use itertools::Itertools;
use ledgerline_data::{Cell, KeyHasher, filters, for_each};
use ledgerline_format::{Type, Value};
use serde::{Deserialize, Serialize};

use crate::{
    Bounds, Condition, Filter, Formula, Named, Plannable, Predicate, Result, Shape, Time, invalid,
};

const DEEPEST: usize = 32;
/// Lists for several of the key's columns are multiplied out to no more keys than this.
const MOST_KEYS: usize = 1 << 20;

/// How a column's value must stand to a constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Comparison {
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// A condition that means what it would in SQL: the two zeros are equal, and NaN is the greatest float.
///
/// Constants are arrays with no null, and must fit their column as they would in an append.
#[derive(Clone, Debug)]
pub enum Where {
    /// All of these.
    And(Vec<Where>),
    /// Any of these.
    Or(Vec<Where>),
    /// This is false.
    Not(Box<Where>),
    /// The column is null.
    IsNull(String),
    /// The column equals one of these.
    In(String, ArrayRef),
    /// The column stands so to this one constant.
    Compare(String, Comparison, ArrayRef),
    /// The column's text begins with this.
    StartsWith(String, String),
}

type Range = (Bound<Value>, Bound<Value>);

/// A [`Where`] in the terms of one definition.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Test {
    All(Vec<Test>),
    Any(Vec<Test>),
    Null(String, bool),
    /// The ranges ascend, and do not overlap.
    Within(String, Vec<Range>),
}

impl Where {
    /// The test for the rows of which it is `truth`.
    fn plan(&self, shape: &Shape, truth: bool, depth: usize) -> Result<Test> {
        if depth > DEEPEST {
            return Err(invalid(format!("a condition may nest {DEEPEST} deep at most")));
        }
        let (column, ranges) = match self {
            Self::And(parts) | Self::Or(parts) => {
                let parts =
                    parts.iter().map(|it| it.plan(shape, truth, depth + 1)).try_collect()?;
                let needs_all = matches!(self, Self::And(_)) == truth;
                return Ok(if needs_all { Test::All(parts) } else { Test::Any(parts) });
            }
            Self::Not(inner) => return inner.plan(shape, !truth, depth + 1),
            Self::IsNull(column) => return Ok(Test::Null(column.clone(), truth)),
            Self::In(column, values) => {
                let point = |value: Value| (Included(value.clone()), Included(value));
                (column, constants(shape, column, values)?.into_iter().map(point).collect())
            }
            Self::Compare(column, how, value) => {
                let value = <[Value; 1]>::try_from(constants(shape, column, value)?);
                let [value] = value.map_err(|_| invalid("a comparison takes one constant"))?;
                let range = match how {
                    Comparison::Less => (Unbounded, Excluded(value)),
                    Comparison::LessOrEqual => (Unbounded, Included(value)),
                    Comparison::Greater => (Excluded(value), Unbounded),
                    Comparison::GreaterOrEqual => (Included(value), Unbounded),
                };
                (column, vec![range])
            }
            Self::StartsWith(column, prefix) => {
                if shape.column(column)?.kind != Type::String {
                    return Err(invalid(format!("{column:?} holds no text")));
                }
                // No UTF-8 has this byte.
                let beyond = Value::Bytes([prefix.as_bytes(), &[u8::MAX]].concat().into());
                let first = Value::Bytes(Bytes::from(prefix.clone()));
                (column, vec![(Included(first), Excluded(beyond))])
            }
        };
        Ok(Test::Within(column.clone(), if truth { ranges } else { gaps(ranges) }))
    }
}

/// The distinct values that some constants are in a column, ascending.
fn constants(shape: &Shape, column: &str, given: &ArrayRef) -> Result<Vec<Value>> {
    let (fitted, mut cells) = (shape.conform_column(column, given)?, Vec::new());
    for_each(&fitted, |_, cell| cells.push(canonical(cell)));
    if cells.len() < given.len() {
        return Err(invalid(format!(
            "{column:?} cannot be compared with a null or a nested value"
        )));
    }
    cells.sort_unstable_by(|a, b| order(*a, *b));
    cells.dedup_by(|a, b| order(*a, *b) == Equal);
    Ok(cells.into_iter().map(Value::from).collect())
}

/// One zero and one NaN, so that the total order of floats is SQL's.
fn canonical(cell: Cell<'_>) -> Cell<'_> {
    match cell {
        Cell::Float(float) if float.is_nan() => Cell::Float(f64::NAN.abs()),
        Cell::Float(float) => Cell::Float(float + 0.0),
        other => other,
    }
}

fn order(a: Cell<'_>, b: Cell<'_>) -> Ordering {
    match (a, b) {
        (Cell::Float(a), Cell::Float(b)) => a.total_cmp(&b),
        _ => a.partial_cmp(&b).unwrap_or(Equal),
    }
}

/// Whether a value lies past the end of a range, on the `side` of that end.
fn is_past(cell: Cell<'_>, end: &Bound<Value>, side: Ordering) -> bool {
    match end {
        Included(end) => order(cell, end.into()) == side,
        Excluded(end) => order(cell, end.into()) != side.reverse(),
        Unbounded => false,
    }
}

/// The one value in a range, if it has no other.
fn point(range: &Range) -> Option<&Value> {
    match range {
        (Included(low), Included(high)) if low == high => Some(low),
        _ => None,
    }
}

/// None if any list is missing.
fn concat<T>(lists: impl Iterator<Item = Option<Vec<T>>>) -> Option<Vec<T>> {
    Some(lists.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
}

fn gaps(ranges: Vec<Range>) -> Vec<Range> {
    let beside = |end| match end {
        Included(value) => Some(Excluded(value)),
        Excluded(value) => Some(Included(value)),
        Unbounded => None,
    };
    let (mut gaps, mut from) = (Vec::new(), Some(Unbounded));
    for (low, high) in ranges {
        gaps.extend(std::mem::replace(&mut from, beside(high)).zip(beside(low)));
    }
    gaps.extend(from.map(|from| (from, Unbounded)));
    gaps
}

impl Test {
    fn columns(&self) -> Vec<String> {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().flat_map(Self::columns).collect(),
            Self::Null(column, _) | Self::Within(column, _) => vec![column.clone()],
        }
    }

    /// The test for all other rows, those with nulls too.
    fn rest(&self) -> Self {
        match self {
            Self::All(parts) => Self::Any(parts.iter().map(Self::rest).collect()),
            Self::Any(parts) => Self::All(parts.iter().map(Self::rest).collect()),
            Self::Null(column, is_null) => Self::Null(column.clone(), !is_null),
            Self::Within(column, ranges) => Self::Any(vec![
                Self::Null(column.clone(), true),
                Self::Within(column.clone(), gaps(ranges.clone())),
            ]),
        }
    }

    /// Values of which a row must have one in `column` to pass, if it lists them.
    fn listed(&self, column: &str) -> Option<Vec<&Value>> {
        match self {
            Self::All(parts) => {
                parts.iter().filter_map(|it| it.listed(column)).min_by_key(Vec::len)
            }
            Self::Any(parts) => concat(parts.iter().map(|it| it.listed(column))),
            Self::Within(name, ranges) if name == column => ranges.iter().map(point).collect(),
            Self::Within(..) | Self::Null(..) => None,
        }
    }

    /// The hashes of keys of which a row must have one to pass, if it lists them.
    fn keys(&self, shape: &Shape) -> Option<Vec<u128>> {
        let product = || {
            let lists: Vec<_> =
                shape.key().map(|it| self.listed(&it.name)).collect::<Option<_>>()?;
            let count = lists.iter().map(Vec::len).fold(1, usize::saturating_mul);
            let hash = |values: Vec<&Value>| {
                let mut hasher = KeyHasher::default();
                values.into_iter().for_each(|value| hasher.add(value.into()));
                hasher.finish()
            };
            (count <= MOST_KEYS)
                .then(|| lists.into_iter().multi_cartesian_product().map(hash).collect())
        };
        match self {
            Self::Any(parts) => concat(parts.iter().map(|it| it.keys(shape))),
            Self::All(parts) => parts.iter().find_map(|it| it.keys(shape)).or_else(product),
            Self::Within(..) | Self::Null(..) => product(),
        }
    }

    fn filter(&self, shape: &Shape) -> Result<Filter> {
        let each = |all: &[Self]| all.iter().map(|it| it.filter(shape)).collect::<Result<Vec<_>>>();
        Ok(match self {
            Self::All(parts) => filters::all(each(parts)?),
            Self::Any(parts) => filters::any(each(parts)?),
            Self::Null(column, true) => Filter::Null(shape.column(column)?.id),
            Self::Null(column, false) => {
                filters::between(shape.column(column)?, Unbounded, Unbounded)
            }
            Self::Within(column, ranges) => {
                let field = shape.column(column)?;
                filters::any(ranges.iter().map(|range| match point(range) {
                    Some(value) => filters::equals(shape, field, value),
                    None => filters::between(field, range.0.clone(), range.1.clone()),
                }))
            }
        })
    }

    fn rows(&self, batch: &RecordBatch) -> Result<BooleanBuffer> {
        let values = |name: &str| {
            batch.column_by_name(name).ok_or_else(|| invalid(format!("{name:?} was not read")))
        };
        let (all, none) = (BooleanBuffer::new_set, BooleanBuffer::new_unset);
        let count = batch.num_rows();
        match self {
            Self::All(parts) => parts.iter().try_fold(all(count), |a, b| Ok(&a & &b.rows(batch)?)),
            Self::Any(parts) => parts.iter().try_fold(none(count), |a, b| Ok(&a | &b.rows(batch)?)),
            Self::Null(column, is_null) => {
                let values = values(column)?;
                Ok(BooleanBuffer::collect_bool(count, |row| values.is_null(row) == *is_null))
            }
            Self::Within(column, ranges) => {
                let mut is_within = vec![false; count];
                for_each(values(column)?, |row, cell| {
                    let cell = canonical(cell);
                    let next = ranges.partition_point(|(_, high)| is_past(cell, high, Greater));
                    is_within[row] = ranges.get(next).is_some_and(|it| !is_past(cell, &it.0, Less));
                });
                Ok(is_within.into())
            }
        }
    }
}

impl Formula for Test {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        Ok(Arc::new(BooleanArray::from(self.rows(batch)?)))
    }
}

#[derive(Debug)]
pub(crate) struct Planned {
    test: Arc<Test>,
    filter: Filter,
    /// Every row that fails the test meets this.
    rest: Filter,
}

impl Planned {
    pub fn new(shape: &Shape, test: Arc<Test>) -> Result<Self> {
        Ok(Self { filter: test.filter(shape)?, rest: test.rest().filter(shape)?, test })
    }
}

/// The form of a condition that a worker can test.
pub(crate) fn sendable(predicate: &Predicate) -> Result<Arc<Test>> {
    match (&**predicate as &dyn Any).downcast_ref() {
        Some(Planned { test, .. }) => Ok(test.clone()),
        None => Err(invalid(format!("{predicate} cannot be sent to workers: give it as a Where"))),
    }
}

impl Plannable for Where {
    fn condition(&self, shape: &Shape, _: Time) -> Result<Predicate> {
        Ok(Arc::new(Planned::new(shape, Arc::new(self.plan(shape, true, 0)?))?))
    }

    fn value(&self, _: &Shape, column: &str, _: Time) -> Result<Arc<dyn Formula>> {
        Err(invalid(format!("a condition cannot be the new value of {column:?}")))
    }
}

impl Condition for Planned {
    fn columns(&self) -> Vec<String> {
        self.test.columns().into_iter().unique().collect()
    }

    fn formula(&self, _: &SchemaRef) -> Result<Arc<dyn Formula>> {
        Ok(self.test.clone())
    }

    fn filter(&self) -> &Filter {
        &self.filter
    }

    fn is_steady(&self) -> bool {
        true
    }

    fn covers(&self, bounds: &Bounds) -> bool {
        !self.rest.may_match(bounds)
    }

    fn named_keys(&self, shape: &Shape) -> Named {
        Named::Keys(self.only_keys(shape).unwrap_or_default())
    }

    fn only_keys(&self, shape: &Shape) -> Option<Vec<u128>> {
        shape.key().next()?;
        Some(self.test.keys(shape)?.into_iter().sorted_unstable().dedup().collect())
    }
}

impl fmt::Display for Planned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the condition on {}", self.columns().join(", "))
    }
}
