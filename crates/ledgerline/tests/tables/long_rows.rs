//! Sorting rows of which a few fill the sorter's memory.

use ledgerline::CompactOptions;
use ledgerline::arrow::array::{ArrayRef, ListArray, StringArray};
use ledgerline::arrow::buffer::OffsetBuffer;
use ledgerline::arrow::datatypes::Int8Type;

use super::*;

/// Short rows come first, so that nothing at the start gives the long ones away.
async fn sorts_in_8_mib(wrap: impl Fn(ArrayRef) -> ArrayRef, long_rows: i64, length: usize) {
    let text = |id: i64| match id < 0 {
        true => format!("{id}{}", "d".repeat(length)),
        false => id.to_string(),
    };
    let batch = |ids: Vec<i64>| {
        let texts = wrap(Arc::new(StringArray::from_iter_values(ids.iter().copied().map(text))));
        let ids: ArrayRef = Arc::new(Int64Array::from(ids));
        RecordBatch::try_from_iter([("id", ids), ("text", texts)]).unwrap()
    };
    let (lake, short) = (World::new(1).lake(), batch((0..5000).rev().collect()));
    let table = lake.create_table("t", &short.schema(), &TableOptions::default()).await.unwrap();
    table.append(short).await.unwrap();
    for part in 0..20 {
        table.append(batch((part - long_rows..0).step_by(20).collect())).await.unwrap();
    }
    let sort_by = vec!["id".to_owned()];
    let options = CompactOptions { sort_by, sort_memory_bytes: 8 << 20, ..Default::default() };
    assert_eq!(table.compact(options).await.unwrap().files_removed, 21);
    let mut next = -long_rows;
    for found in table.scan(ScanOptions::default()).await.unwrap().collect().await.unwrap() {
        let end = next + found.num_rows() as i64;
        assert!(found.columns() == batch((next..end).collect()).columns(), "rows {next} to {end}");
        next = end;
    }
    assert_eq!(next, 5000);
}

#[tokio::test(start_paused = true)]
async fn long_rows_are_sorted_in_little_memory() {
    sorts_in_8_mib(|texts| texts, 2000, 10_000).await;
    sorts_in_8_mib(|texts| texts, 60, 300_000).await;
}

#[tokio::test(start_paused = true)]
async fn so_are_rows_that_would_each_fill_half_of_it() {
    sorts_in_8_mib(|texts| texts, 20, 4_000_000).await;
}

#[tokio::test(start_paused = true)]
async fn so_are_rows_whose_length_is_within_a_list() {
    let in_list = |texts: ArrayRef| {
        let item = Arc::new(Field::new("item", DataType::Utf8, true));
        let offsets = OffsetBuffer::from_repeated_length(1, texts.len());
        Arc::new(ListArray::new(item, offsets, texts, None)) as _
    };
    sorts_in_8_mib(in_list, 2000, 10_000).await;
}

#[tokio::test(start_paused = true)]
async fn so_are_rows_that_are_sorted_by_a_long_list_of_small_values() {
    sort_by_lists(20_000, 100).await;
    sort_by_lists(15_000, 1).await;
}

async fn sort_by_lists(items: usize, rows_per_append: usize) {
    let lists = (0..100).rev().map(|first| Some((0..items).map(move |_| Some(first))));
    let lists: ArrayRef = Arc::new(ListArray::from_iter_primitive::<Int8Type, _, _>(lists));
    let (lake, rows) = (World::new(1).lake(), RecordBatch::try_from_iter([("l", lists)]).unwrap());
    let table = lake.create_table("t", &rows.schema(), &TableOptions::default()).await.unwrap();
    for row in (0..100).step_by(rows_per_append) {
        table.append(rows.slice(row, rows_per_append)).await.unwrap();
    }
    let sort_by = vec!["l".to_owned()];
    let options = CompactOptions { sort_by, sort_memory_bytes: 8 << 20, ..Default::default() };
    table.compact(options).await.unwrap();
    let sorted = table.scan(ScanOptions::default()).await.unwrap().collect().await.unwrap();
    let lists = sorted.iter().flat_map(|batch| batch.column(0).as_list::<i32>().iter().flatten());
    assert!(lists.map(|list| list.as_primitive::<Int8Type>().value(0)).eq(0..100));
}
