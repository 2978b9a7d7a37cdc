//! What the planner is told of a scan. It counts dead rows, so none of it is exact.

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::stats::Precision;
use datafusion::common::{ColumnStatistics, ScalarValue, Statistics};
use ledgerline::LiveFile;
use ledgerline_data::Shape;
use ledgerline_format::{Bounds, Value};

/// A guess at the size of a value whose type does not fix it.
const TEXT_BYTES: usize = 24;
/// If rows are stored in more than this, any of their texts may be nearly all of it.
const LONG_ROW_BYTES: usize = 2 << 10;
/// So much of a file may be no row's.
const FOOTER_BYTES: u64 = 8 << 10;

/// Sizes let a join hold its smaller side, and bounds tell how much a filter will leave.
pub fn estimate(shape: &Shape, schema: &Schema, files: &[LiveFile]) -> Statistics {
    let rows = files.iter().map(|live| live.file.rows).fold(0, u64::saturating_add) as usize;
    // Of every file, not of a sample: the planner may take a column for a constant on their word.
    let ids = Vec::from_iter(
        schema.fields().iter().filter_map(|f| Some(shape.column(f.name()).ok()?.id)),
    );
    let mut all = files.iter().map(|live| &live.file.bounds);
    let wanted =
        |first: &Bounds| Bounds(ids.iter().filter_map(|id| first.get(*id).cloned()).collect());
    let bounds = all.next().map(|first| all.fold(wanted(first), |so_far, next| so_far.union(next)));
    let stored = files.iter().map(|live| live.file.bytes.saturating_sub(FOOTER_BYTES));
    let row_bytes = stored.fold(0, u64::saturating_add) as usize / rows.max(1);
    let text_bytes = if row_bytes > LONG_ROW_BYTES { row_bytes } else { TEXT_BYTES };
    let bytes = |field: &Field| {
        rows.saturating_mul(field.data_type().primitive_width().unwrap_or(text_bytes))
    };
    let column = |field: &Field| {
        let known = shape.column(field.name()).ok().and_then(|it| bounds.as_ref()?.get(it.id));
        let end = |end: Option<&Value>| {
            let scalar = end.and_then(|end| scalar(end, field.data_type()));
            scalar.map_or(Precision::Absent, Precision::Inexact)
        };
        let has_no_null = known.is_some_and(|known| !known.nulls);
        ColumnStatistics {
            min_value: end(known.and_then(|known| known.min.as_ref())),
            max_value: end(known.and_then(|known| known.max.as_ref())),
            null_count: if has_no_null { Precision::Inexact(0) } else { Precision::Absent },
            byte_size: Precision::Inexact(bytes(field)),
            ..ColumnStatistics::new_unknown()
        }
    };
    let fields = || schema.fields().iter();
    let total = fields().map(|field| bytes(field)).fold(0, usize::saturating_add);
    Statistics {
        num_rows: Precision::Inexact(rows),
        total_byte_size: Precision::Inexact(total),
        column_statistics: fields().map(|field| column(field)).collect(),
    }
}

fn scalar(value: &Value, kind: &DataType) -> Option<ScalarValue> {
    match (value, kind) {
        (Value::Int(digits), &DataType::Decimal128(precision, scale)) => {
            Some(ScalarValue::Decimal128(Some((*digits).into()), precision, scale))
        }
        (Value::Int(int), _) => ScalarValue::from(*int).cast_to(kind).ok(),
        _ => None,
    }
}
