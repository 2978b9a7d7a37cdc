//! The parts from which a condition's [`Filter`] is built.

use std::ops::Bound::{self, Excluded, Included};

use ledgerline_format::{Field, Filter, Transform, Value};

use crate::{Shape, apply_transform};

/// A filter may go into the log, and is tested against every file, so it must stay small.
const MOST_TERMS: usize = 1024;

/// The rows in which a column has this value. Names the bucket, if the column is bucketed.
pub fn equals(shape: &Shape, field: &Field, value: &Value) -> Filter {
    let partitions = shape.definition().partition_by.iter();
    let buckets = partitions
        .filter(|p| p.source == field.id && matches!(p.transform, Transform::Bucket(_)))
        .filter_map(|p| {
            let bucket = apply_transform(p.transform, &field.kind, value.into())?;
            Some(Filter::equals(p.id, Value::Int(bucket)))
        });
    all([between(field, Included(value.clone()), Included(value.clone()))]
        .into_iter()
        .chain(buckets))
}

/// The rows that meet every part, or as many parts as there is room for.
pub fn all(parts: impl IntoIterator<Item = Filter>) -> Filter {
    let (parts, mut room) = (parts.into_iter().filter(|part| *part != Filter::ALL), MOST_TERMS);
    let fits = |part: &Filter| room.checked_sub(terms(part)).map(|left| room = left).is_some();
    let parts: Vec<_> = parts.filter(fits).collect();
    <[_; 1]>::try_from(parts).map_or_else(Filter::And, |[only]| only)
}

/// The rows that meet any part, or all rows if the parts are too many.
pub fn any(parts: impl IntoIterator<Item = Filter>) -> Filter {
    let parts: Vec<_> = parts.into_iter().collect();
    let is_vague =
        parts.contains(&Filter::ALL) || parts.iter().map(terms).sum::<usize>() > MOST_TERMS;
    if is_vague { Filter::ALL } else { Filter::Or(parts) }
}

fn terms(filter: &Filter) -> usize {
    match filter {
        Filter::And(parts) | Filter::Or(parts) => parts.iter().map(terms).sum(),
        Filter::Null(_) | Filter::Between(..) => 1,
    }
}

/// SQL holds the two zeros equal, and bounds do not, so a range that ends at zero takes in both.
pub fn between(field: &Field, low: Bound<Value>, high: Bound<Value>) -> Filter {
    let end = |end: Bound<Value>, zero: f64| match end {
        Included(Value::Float(0.0)) | Excluded(Value::Float(0.0)) => Included(Value::Float(zero)),
        other => other,
    };
    Filter::Between(field.id, end(low, -0.0), end(high, 0.0))
}
