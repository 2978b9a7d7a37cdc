#![allow(clippy::unwrap_used)]

use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use arrow::compute::concat_batches;
use arrow::datatypes::Int8Type;
use futures::stream;
use ledgerline_data::ROW_ID_COLUMN;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

use super::*;

type Row = ((Option<String>, Option<Vec<i8>>), i64);

fn batch(rows: &[Row]) -> RecordBatch {
    let lists = rows.iter().map(|((_, list), _)| Some(list.clone()?.into_iter().map(Some)));
    let columns: [(_, ArrayRef, _); _] = [
        ("text", Arc::new(StringArray::from_iter(rows.iter().map(|row| row.0.0.clone()))), true),
        ("list", Arc::new(ListArray::from_iter_primitive::<Int8Type, _, _>(lists)), true),
        (ROW_ID_COLUMN, Arc::new(Int64Array::from_iter(rows.iter().map(|row| row.1))), false),
    ];
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The least memory spills every row by itself, and merges two runs at a time.
    #[test]
    fn rows_come_in_one_order_however_little_memory_there_is(
        values in vec((option::of("(x{20}|y{900})?[ab]{0,2}"), option::of(vec(-1..2i8, 0..3))), 0..120),
        batch_rows in 1..50usize,
        power in 0..20usize,
        sorts in 1..3usize,
    ) {
        let mut rows: Vec<Row> = values.into_iter().zip((0..).map(|n| n * 37 % 127)).collect();
        let batches = Vec::from_iter(rows.chunks(batch_rows).map(batch));
        let read = || stream::iter(batches.clone()).map(Ok).boxed();
        let memory = Memory { shares: 2, share_bytes: 1usize << power, free: Semaphore::new(2).into() };
        let (schema, columns) = (batch(&[]).schema(), ["text", "list"].map(str::to_owned));
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let found = runtime.block_on(sorted(read, schema.clone(), &columns, &memory, sorts));
        let found: Vec<_> = runtime.block_on(found.unwrap().try_collect()).unwrap();

        rows.sort_by_key(|((text, list), id)| {
            (text.is_none(), text.clone(), list.is_none(), list.clone(), *id)
        });
        prop_assert_eq!(concat_batches(&schema, &found).unwrap(), batch(&rows));
        prop_assert_eq!(memory.free.available_permits(), 2);
    }
}
