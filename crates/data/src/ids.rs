//! Row ids in batches. They mostly count up, so they are handled a run at a time.

use std::ops::RangeInclusive;

use arrow::array::{AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Int64Type;
use ledgerline_format::{IdSet, RowId};

use crate::ROW_ID_COLUMN;

/// Looking a range up in a set costs about as much as this many single ids.
const LONG_RUN: usize = 16;

fn column(batch: &RecordBatch) -> &[i64] {
    let ids = batch.column_by_name(ROW_ID_COLUMN);
    ids.and_then(|ids| ids.as_primitive_opt::<Int64Type>()).map_or(&[], |ids| ids.values())
}

fn runs(ids: &[i64]) -> impl Iterator<Item = RangeInclusive<RowId>> {
    let runs = ids.chunk_by(|a, b| a.cast_unsigned().checked_add(1) == Some(b.cast_unsigned()));
    runs.map(|run| run[0].cast_unsigned()..=run[run.len() - 1].cast_unsigned())
}

/// The ids in a batch that was read with [`ROW_ID_COLUMN`].
pub fn row_ids(batch: &RecordBatch) -> impl Iterator<Item = RowId> {
    column(batch).iter().map(|id| id.cast_unsigned())
}

/// Adds those ids to a set.
pub fn gather_ids(set: &mut IdSet, batch: &RecordBatch) {
    for run in runs(column(batch)) {
        if run.size_hint().0 < LONG_RUN {
            set.extend(run);
        } else {
            set.insert_range(run);
        }
    }
}

/// Which of the ids are in `set`.
pub fn members(ids: &[i64], set: &IdSet) -> BooleanBuffer {
    few_members(ids, set).unwrap_or_else(|| members_by_run(ids, set))
}

/// Changes by key leave a few dead rows everywhere, so it is those that are looked for.
/// None unless the ids ascend, and outnumber the set's members among them.
fn few_members(ids: &[i64], set: &IdSet) -> Option<BooleanBuffer> {
    let (first, last) = (u64::try_from(*ids.first()?).ok()?, ids.last()?.cast_unsigned());
    if !ids.is_sorted_by(|a, b| a < b) || set.range_cardinality(first..=last) >= ids.len() as u64 {
        return None;
    }
    let (mut found, mut wanted, mut at) = (BooleanBufferBuilder::new(ids.len()), set.iter(), 0);
    found.append_n(ids.len(), false);
    wanted.advance_to(first);
    for id in wanted.take_while(|id| *id <= last).map(u64::cast_signed) {
        // Where no id is missing, it lies exactly so far on.
        let furthest = (ids.len() - 1).min(at + (id - ids[at]).max(0) as usize);
        at = match ids[furthest] == id {
            true => furthest,
            false => at + ids[at..=furthest].partition_point(|other| *other < id),
        };
        found.set_bit(at, ids[at] == id);
    }
    Some(found.finish())
}

fn members_by_run(ids: &[i64], set: &IdSet) -> BooleanBuffer {
    let mut found = BooleanBufferBuilder::new(ids.len());
    for run in runs(ids) {
        let length = run.size_hint().0;
        match (length >= LONG_RUN).then(|| set.range_cardinality(run.clone())) {
            Some(0) => found.append_n(length, false),
            Some(count) if count == length as u64 => found.append_n(length, true),
            _ => run.for_each(|id| found.append(set.contains(id))),
        }
    }
    found.finish()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use proptest::prelude::*;

    use super::*;

    /// Runs, short and long, around the places where a set's containers and an `i64` end.
    fn ids() -> impl Strategy<Value = Vec<i64>> {
        let edge = prop::sample::select(vec![0, 1 << 16, 1 << 32, i64::MAX]);
        let run = (edge, -60..60_i64, 1..60_i64).prop_map(|(edge, offset, length)| {
            Vec::from_iter((offset..offset + length).map(|step| edge.wrapping_add(step)))
        });
        prop::collection::vec(run, 0..12).prop_map(|runs| runs.concat())
    }

    proptest! {
        #[test]
        fn a_few_members_are_found_among_ascending_ids(
            edge in prop::sample::select(vec![0, (1 << 16) - 99, (1 << 32) - 99, i64::MAX - 300]),
            ids in prop::collection::btree_set(0..=300_i64, 41..280),
            others in prop::collection::vec(0..=400_u64, 0..40),
        ) {
            let ids = Vec::from_iter(ids.into_iter().map(|id| edge + id));
            let set = IdSet::from_iter(others.into_iter().map(|id| edge.cast_unsigned() + id));
            let expected = ids.iter().map(|id| set.contains(id.cast_unsigned()));
            prop_assert_eq!(few_members(&ids, &set), Some(BooleanBuffer::from_iter(expected)));
        }

        #[test]
        fn runs_give_what_single_ids_would(ids in ids(), others in ids()) {
            let set = IdSet::from_iter(others.iter().map(|id| id.cast_unsigned()));
            let expected = ids.iter().map(|id| set.contains(id.cast_unsigned()));
            prop_assert_eq!(members(&ids, &set), BooleanBuffer::from_iter(expected));

            let column = Arc::new(Int64Array::from(ids));
            let batch = RecordBatch::try_from_iter([(ROW_ID_COLUMN, column as _)])?;
            let mut gathered = set.clone();
            gather_ids(&mut gathered, &batch);
            prop_assert!(gathered.iter().eq(&(set | IdSet::from_iter(row_ids(&batch)))));
        }
    }
}
