//! What can be said of a set of rows without reading them. Every doubt resolves to "may match".

use std::cmp::Ordering;
use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BoundsList, ColumnId};

/// A column's value, reduced to what ordering needs. Widening a column keeps its values comparable.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Value {
    /// Booleans, integers, and dates, times and durations in their column's unit.
    Int(i64),
    /// Unscaled decimals, and integers too large for `Int`.
    Wide(i128),
    /// Ordered by IEEE 754's total order.
    Float(f64),
    /// Text and binary, ordered bytewise.
    Bytes(Bytes),
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(match (self, other) {
            (Self::Int(a), Self::Int(b)) => a.cmp(b),
            (Self::Wide(a), Self::Wide(b)) => a.cmp(b),
            (Self::Int(a), Self::Wide(b)) => i128::from(*a).cmp(b),
            (Self::Wide(a), Self::Int(b)) => a.cmp(&i128::from(*b)),
            (Self::Float(a), Self::Float(b)) => a.total_cmp(b),
            (Self::Bytes(a), Self::Bytes(b)) => a.cmp(b),
            _ => return None,
        })
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

/// What one column holds in a set of rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnBounds {
    /// A field of the schema, or a partition field.
    pub column: ColumnId,
    /// No value is lower. None when unknown.
    pub min: Option<Value>,
    /// No value is higher. None when unknown.
    pub max: Option<Value>,
    /// Whether some row may be null.
    pub nulls: bool,
    /// Whether some row may be other than null.
    pub values: bool,
    /// Exactly how many rows are null, or 0 if that is not recorded. Nothing but engines goes by it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub null_count: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl ColumnBounds {
    fn may_reach(&self, low: Bound<&Value>, high: Bound<&Value>) -> bool {
        let below = match (&self.max, low) {
            (Some(max), Bound::Included(low)) => max < low,
            (Some(max), Bound::Excluded(low)) => max <= low,
            _ => false,
        };
        let above = match (&self.min, high) {
            (Some(min), Bound::Included(high)) => min > high,
            (Some(min), Bound::Excluded(high)) => min >= high,
            _ => false,
        };
        self.values && !below && !above
    }

    fn union(&self, other: &Self) -> Self {
        let end = |mine: &Option<Value>, theirs: &Option<Value>, outer: Ordering| {
            if !self.values || !other.values {
                return if self.values { mine.clone() } else { theirs.clone() };
            }
            let (mine, theirs) = (mine.as_ref()?, theirs.as_ref()?);
            Some(if mine.partial_cmp(theirs)? == outer { mine } else { theirs }.clone())
        };
        let counted = |of: &Self| (!of.nulls || of.null_count > 0).then_some(of.null_count);
        let null_count = counted(self).zip(counted(other)).and_then(|(a, b)| a.checked_add(b));
        Self {
            column: self.column,
            min: end(&self.min, &other.min, Ordering::Less),
            max: end(&self.max, &other.max, Ordering::Greater),
            nulls: self.nulls || other.nulls,
            values: self.values || other.values,
            null_count: null_count.unwrap_or(0),
        }
    }
}

/// What a set of rows holds. A column that is left out may hold anything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Bounds(pub BoundsList);

impl Bounds {
    /// The bounds of one column, if known.
    pub fn get(&self, column: ColumnId) -> Option<&ColumnBounds> {
        self.0.iter().find(|bounds| bounds.column == column)
    }

    /// Bounds that cover both sets of rows. Their counts of nulls are right if no row is in both.
    pub fn union(&self, other: &Self) -> Self {
        Self(self.0.iter().filter_map(|mine| Some(mine.union(other.get(mine.column)?))).collect())
    }

    /// At most `most` bounds that together cover all of these. Neighbours are united.
    pub fn at_most(most: usize, all: &[Self]) -> Vec<Self> {
        let unite = |some: &[Self]| some.iter().cloned().reduce(|a, b| a.union(&b));
        all.chunks(all.len().div_ceil(most).max(1)).filter_map(unite).collect()
    }
}

/// A condition that every row of interest meets. Other rows may meet it too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Filter {
    /// All of these.
    And(Vec<Filter>),
    /// Any of these.
    Or(Vec<Filter>),
    /// The column is null.
    Null(ColumnId),
    /// The column is not null, and lies between a low and a high end.
    Between(ColumnId, Bound<Value>, Bound<Value>),
}

impl Filter {
    /// Every row.
    pub const ALL: Self = Self::And(Vec::new());
    /// No row.
    pub const NONE: Self = Self::Or(Vec::new());

    /// The column equals a value.
    pub fn equals(column: ColumnId, value: Value) -> Self {
        Self::Between(column, Bound::Included(value.clone()), Bound::Included(value))
    }

    /// A filter that every row within any of these bounds meets. With none, any row may be meant.
    pub fn within(bounds: &[Bounds]) -> Self {
        let column = |column: &ColumnBounds| {
            let [low, high] = [&column.min, &column.max]
                .map(|end| end.clone().map_or(Bound::Unbounded, Bound::Included));
            let nulls = column.nulls.then_some(Self::Null(column.column));
            let values = column.values.then_some(Self::Between(column.column, low, high));
            Self::Or(nulls.into_iter().chain(values).collect())
        };
        let each = |bounds: &Bounds| Self::And(bounds.0.iter().map(column).collect());
        if bounds.is_empty() { Self::ALL } else { Self::Or(bounds.iter().map(each).collect()) }
    }

    /// Whether any row within `bounds` could meet this.
    pub fn may_match(&self, bounds: &Bounds) -> bool {
        match self {
            Self::And(all) => all.iter().all(|filter| filter.may_match(bounds)),
            Self::Or(any) => any.iter().any(|filter| filter.may_match(bounds)),
            Self::Null(column) => bounds.get(*column).is_none_or(|column| column.nulls),
            Self::Between(column, low, high) => {
                bounds.get(*column).is_none_or(|c| c.may_reach(low.as_ref(), high.as_ref()))
            }
        }
    }

    /// Whether any row could meet both filters.
    pub fn may_overlap(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Or(any), rest) | (rest, Self::Or(any)) => {
                any.iter().any(|filter| filter.may_overlap(rest))
            }
            (Self::And(all), rest) | (rest, Self::And(all)) => {
                all.iter().all(|filter| filter.may_overlap(rest))
            }
            (Self::Null(_), Self::Null(_)) => true,
            (Self::Null(a), Self::Between(b, ..)) | (Self::Between(a, ..), Self::Null(b)) => a != b,
            (Self::Between(a, a_low, a_high), Self::Between(b, b_low, b_high)) => {
                a != b || !(ends_before(a_high, b_low) || ends_before(b_high, a_low))
            }
        }
    }
}

fn ends_before(high: &Bound<Value>, low: &Bound<Value>) -> bool {
    use Bound::{Excluded, Included, Unbounded};
    match (high, low) {
        (Unbounded, _) | (_, Unbounded) => false,
        (Included(high), Included(low)) => high < low,
        (Included(high) | Excluded(high), Included(low) | Excluded(low)) => high <= low,
    }
}
