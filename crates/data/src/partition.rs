//! Which partition a row belongs to. The transforms give the same numbers as Iceberg's.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take_record_batch;
use arrow::row::{RowConverter, SortField};
use chrono::{Datelike, NaiveDate};
use ledgerline_format::{
    ColumnBounds, ColumnId, Definition, Field, PartitionField, Result, TimeUnit, Transform, Type,
};

use crate::value::{Cell, for_each, value_at};
use crate::{Shape, define, invalid};

/// Reads `c`, `year(c)`, `month(c)`, `day(c)`, `hour(c)` or `bucket(n, c)`.
pub fn parse(text: &str, fields: &[Field], id: ColumnId) -> Result<PartitionField> {
    let bad = || {
        invalid(format!(
            "cannot partition by {text:?}: give a column, year(c), month(c) or day(c) of a date \
             or timestamp, hour(c) of a timestamp, or bucket(n, c)"
        ))
    };
    let call = text.trim().strip_suffix(')').and_then(|call| call.split_once('('));
    let (transform, name) = match call.map(|(function, rest)| (function.trim(), rest.trim())) {
        _ if fields.iter().any(|field| field.name == text) => (Transform::Identity, text),
        None => (Transform::Identity, text),
        Some(("year", name)) => (Transform::Year, name),
        Some(("month", name)) => (Transform::Month, name),
        Some(("day", name)) => (Transform::Day, name),
        Some(("hour", name)) => (Transform::Hour, name),
        Some(("bucket", arguments)) => {
            let (count, name) = arguments.split_once(',').ok_or_else(bad)?;
            let count = count.trim().parse::<i32>().ok().filter(|count| *count > 0);
            (Transform::Bucket(count.ok_or_else(bad)?.unsigned_abs()), name.trim())
        }
        Some(_) => return Err(bad()),
    };
    let source = define::comparable(fields, name, "a partition")?;
    let applies = match transform {
        Transform::Identity => true,
        Transform::Bucket(_) => source.kind != Type::Boolean,
        Transform::Hour => matches!(source.kind, Type::Timestamp { .. }),
        _ => matches!(source.kind, Type::Timestamp { .. } | Type::Date),
    };
    applies.then_some(PartitionField { id, source: source.id, transform }).ok_or_else(bad)
}

/// A partition field as a user would write it.
pub fn partition_text(definition: &Definition, partition: &PartitionField) -> String {
    let source = definition.fields.iter().find(|field| field.id == partition.source);
    let name = source.map_or("?", |field| &field.name);
    match partition.transform {
        Transform::Identity => name.to_owned(),
        Transform::Year => format!("year({name})"),
        Transform::Month => format!("month({name})"),
        Transform::Day => format!("day({name})"),
        Transform::Hour => format!("hour({name})"),
        Transform::Bucket(count) => format!("bucket({count}, {name})"),
    }
}

/// The number that a transform other than the identity gives a value of type `kind`.
pub fn apply(transform: Transform, kind: &Type, cell: Cell<'_>) -> Option<i64> {
    let micros = match (kind, cell) {
        (Type::Date, Cell::Whole(days)) => Some(days * 86_400_000_000),
        (Type::Timestamp { unit, .. } | Type::Time(unit), Cell::Whole(count)) => Some(match unit {
            TimeUnit::Second => count * 1_000_000,
            TimeUnit::Millisecond => count * 1_000,
            TimeUnit::Microsecond => count,
            TimeUnit::Nanosecond => count.div_euclid(1_000),
        }),
        _ => None,
    };
    let hour = || i64::try_from(micros?.div_euclid(3_600_000_000)).ok();
    let day = || Some(hour()?.div_euclid(24));
    match transform {
        Transform::Identity => None,
        Transform::Year => Some(month_of(day()?)?.div_euclid(12)),
        Transform::Month => month_of(day()?),
        Transform::Day => day(),
        Transform::Hour => hour(),
        Transform::Bucket(count) => {
            let hash = match (kind, cell) {
                (Type::Decimal { .. }, Cell::Whole(unscaled)) => {
                    let bits = 129 - (unscaled ^ (unscaled >> 127)).leading_zeros();
                    murmur(&unscaled.to_be_bytes()[16 - bits.div_ceil(8) as usize..])
                }
                (Type::Date, Cell::Whole(days)) => murmur(&days.to_le_bytes()[..8]),
                (_, Cell::Whole(whole)) => murmur(&micros.unwrap_or(whole).to_le_bytes()[..8]),
                (_, Cell::Bytes(bytes)) => murmur(bytes),
                (_, Cell::Float(_)) => None,
            };
            Some((hash? & 0x7fff_ffff).checked_rem(count)?.into())
        }
    }
}

fn murmur(mut bytes: &[u8]) -> Option<u32> {
    murmur3::murmur3_32(&mut bytes, 0).ok()
}

/// The calendar repeats every 400 years, which brings any day within chrono's range.
fn month_of(day: i64) -> Option<i64> {
    const CYCLE_DAYS: i64 = 146_097;
    let date = NaiveDate::from_epoch_days(day.rem_euclid(CYCLE_DAYS).try_into().ok()?)?;
    let within = i64::from(date.year() - 1970) * 12 + i64::from(date.month0());
    Some(day.div_euclid(CYCLE_DAYS) * 4800 + within)
}

/// Rows that share all their partition values.
#[derive(Debug)]
pub struct Share {
    /// Equal for the same partition, in any batch.
    pub key: Vec<u8>,
    /// The values, as a file records them.
    pub bounds: Vec<ColumnBounds>,
    pub rows: RecordBatch,
    /// Where those were in their batch. Empty if the table has no partitions.
    pub members: ScalarBuffer<u32>,
}

/// Splits rows that are in the table's shape, keeping their order within each partition.
pub fn split(shape: &Shape, batch: RecordBatch) -> Result<Vec<Share>> {
    let partitions = &shape.definition().partition_by;
    if partitions.is_empty() {
        let members = Vec::new().into();
        return Ok(vec![Share { key: Vec::new(), bounds: Vec::new(), rows: batch, members }]);
    }
    let values = partitions.iter().map(|partition| values(shape, partition, &batch));
    let values = values.collect::<Result<Vec<_>>>()?;
    let runs = arrow::compute::partition(&values).map_err(invalid)?.ranges();
    // Most batches of a stream have one partition.
    let rows = if runs.len() == 1 { 1 } else { batch.num_rows() };
    let keyed = Vec::from_iter(values.iter().map(|array| array.slice(0, rows)));
    let types = values.iter().map(|array| SortField::new(array.data_type().clone()));
    let keys = RowConverter::new(types.collect()).and_then(|rows| rows.convert_columns(&keyed));
    let keys = keys.map_err(invalid)?;
    let mut members = BTreeMap::<_, Vec<u32>>::new();
    for run in runs {
        members.entry(keys.row(run.start)).or_default().extend(run.map(|row| row as u32));
    }
    let share = |(key, members): (arrow::row::Row<'_>, Vec<u32>)| {
        let bound = |(partition, array): (&PartitionField, &ArrayRef)| {
            let value = value_at(array, members[0] as usize);
            let (nulls, values) = (value.is_none(), value.is_some());
            ColumnBounds {
                column: partition.id,
                min: value.clone(),
                max: value,
                nulls,
                values,
                null_count: 0,
            }
        };
        let bounds = partitions.iter().zip(&values).map(bound).collect();
        let members = UInt32Array::from(members);
        let rows = match members.len() == batch.num_rows() {
            true => batch.clone(),
            false => take_record_batch(&batch, &members).map_err(invalid)?,
        };
        Ok(Share { key: key.as_ref().to_vec(), bounds, rows, members: members.into_parts().1 })
    };
    members.into_iter().map(share).collect()
}

fn values(shape: &Shape, partition: &PartitionField, batch: &RecordBatch) -> Result<ArrayRef> {
    let source = shape.column_by_id(partition.source);
    let (source, array) = source
        .and_then(|source| Some((source, batch.column_by_name(&source.name)?)))
        .ok_or_else(|| invalid("the rows lack a column that the table is partitioned by"))?;
    if partition.transform == Transform::Identity {
        return Ok(array.clone());
    }
    let mut numbers = vec![None; array.len()];
    for_each(array, |row, cell| numbers[row] = apply(partition.transform, &source.kind, cell));
    Ok(Arc::new(Int64Array::from(numbers)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The examples in appendix B of Iceberg's specification.
    #[test]
    fn buckets_match_iceberg() {
        let micros = Type::Timestamp { unit: TimeUnit::Microsecond, zone: None };
        let nanos = Type::Timestamp { unit: TimeUnit::Nanosecond, zone: None };
        for (kind, cell, hash) in [
            (Type::Int32, Cell::Whole(34), 2_017_239_379_i32),
            (Type::Decimal { precision: 9, scale: 2 }, Cell::Whole(1420), -500_754_589),
            (Type::Date, Cell::Whole(17_486), -653_330_422),
            (Type::Time(TimeUnit::Second), Cell::Whole(81_068), -662_762_989),
            (micros, Cell::Whole(1_510_871_468_000_000), -2_047_944_441),
            (nanos, Cell::Whole(1_510_871_468_000_001_001), -1_207_196_810),
            (Type::String, Cell::Bytes(b"iceberg"), 1_210_000_089),
            (Type::Binary, Cell::Bytes(&[0, 1, 2, 3]), -188_683_207),
        ] {
            let expected = i64::from(hash & i32::MAX) % 1_000_003;
            assert_eq!(
                apply(Transform::Bucket(1_000_003), &kind, cell),
                Some(expected),
                "{kind:?}"
            );
        }
    }

    #[test]
    fn time_units_round_down_on_both_sides_of_1970() {
        let kind = Type::Timestamp { unit: TimeUnit::Second, zone: None };
        let units = |seconds| {
            [Transform::Year, Transform::Month, Transform::Day, Transform::Hour]
                .map(|transform| apply(transform, &kind, Cell::Whole(seconds)).unwrap())
        };
        assert_eq!(units(-1), [-1; 4]);
        assert_eq!(units(0), [0; 4]);
        assert_eq!(units(1_510_871_468), [47, 574, 17_486, 419_686]);
    }
}
