//! What a filtered read leaves unfetched, and that it still gives the rows of a whole read.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use arrow::array::{Float64Array, Int64Array, ListArray, RecordBatch, StringArray};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Int32Type};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf, ident};
use datafusion::prelude::SessionContext;
use ledgerline_bucket::testing::{Fault, Faults, Faulty};
use ledgerline_bucket::{Env, Hedging, Memory, Objects, Policy};
use ledgerline_data::{Predicate, ROW_ID_COLUMN, Reader, check_file, describe, parse};
use ledgerline_format::{Error, IdSet, LiveFile, Location, Time};
use parquet::arrow::ArrowWriter;

use crate::{Fixture, batch};

const ROWS: u64 = 200_000;

fn mix(row: u64) -> u64 {
    let bits = (row + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits.rotate_left(29).wrapping_mul(0x2545_f491_4f6c_dd1d)
}

/// `n` and `kg` ascend, but for some nulls and one NaN. Bounds say nothing of `code`, which is 500 once.
fn rows(count: u64) -> RecordBatch {
    let code = |row| if row == 110_000 { 500 } else { (mix(row) % 500 * 2 + 1) as i64 };
    let note = |row| format!("{:x}{:x}{:x}", mix(row), mix(mix(row) / 2), mix(mix(row) / 3));
    let n =
        |row| (!(60_000..101_000).contains(&row)).then_some((row << 20 | mix(row) >> 44) as i64);
    let kg = |row| if row == 7 { f64::NAN } else { row as f64 };
    let stops = |row| Some((0..row % 3).map(|stop| Some(stop as i32)));
    batch([
        ("n", Arc::new(Int64Array::from_iter((0..count).map(n)))),
        ("code", Arc::new(Int64Array::from_iter_values((0..count).map(code)))),
        ("note", Arc::new(StringArray::from_iter_values((0..count).map(note)))),
        ("kg", Arc::new(Float64Array::from_iter_values((0..count).map(kg)))),
        (
            "stops",
            Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>((0..count).map(stops))),
        ),
    ])
}

fn empty_table(like: &RecordBatch) -> (Fixture, Arc<Faulty>) {
    let env = Env::system();
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    let objects = Objects::new(bucket.clone(), env, Policy { hedge: false, ..Policy::default() });
    (Fixture { objects, ..Fixture::new(like, &[]) }, bucket)
}

/// One large file, of ours or else of the `parquet` crate's own writer.
async fn table(is_imported: bool) -> (Fixture, Arc<Faulty>) {
    let rows = rows(ROWS);
    let (mut table, bucket) = empty_table(&rows);
    if !is_imported {
        table.write(&rows).await.unwrap();
        return (table, bucket);
    }
    let mut plain = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    plain.write(&rows).unwrap();
    let (bytes, location) = (plain.into_inner().unwrap(), Location::Imported("outside".to_owned()));
    table.objects.put("outside", bytes.clone().into(), Hedging::Idle).await.unwrap();
    let file = describe(&table.shape, table.source(&location), location, bytes.len() as u64).await;
    table.files.push(LiveFile { id: 0, first_row: 1000, file: file.unwrap().0 });
    (table, bucket)
}

fn predicate(table: &Fixture, sql: &str) -> Predicate {
    Predicate::new(&table.shape, parse(&table.shape, sql).unwrap(), Time(0)).unwrap()
}

fn reader(table: &Fixture, predicate: Option<&Predicate>) -> Reader {
    let columns = [table.shape.names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
    Reader::new(&table.shape, &columns, predicate).unwrap()
}

#[tokio::test]
async fn a_filtered_read_gives_the_matching_rows_of_a_whole_read_with_their_ids() {
    for is_imported in [false, true] {
        let (table, _) = table(is_imported).await;
        // The one row whose code is 500 is dead, so that the last condition never divides by zero.
        let dead = (0..ROWS).step_by(7).chain([110_000]).map(|row| row + table.files[0].first_row);
        let dead = Arc::new(IdSet::from_iter(dead));
        let read = |it| table.read(reader(&table, it).without(dead.clone()), &table.files);
        let whole = read(None).await.unwrap();
        let schema = DFSchema::try_from(whole.schema()).unwrap();
        let conditions = [
            "code = 3",
            "code > 3",
            "code = 4",
            "n IS NULL",
            "n IS NOT NULL AND kg < 110000",
            "n BETWEEN 20000000000 AND 22000000000",
            "n < 9000000 OR n > 200000000000",
            "n > 150000000000 AND code < 9",
            "n < 9000000 OR code = 3",
            "kg > 190000",
            "note LIKE '%abc'",
            "1000 / (code - 500) > 400",
        ];
        for (sql, predicate) in &conditions.map(|sql| (sql, predicate(&table, sql))) {
            let test =
                SessionContext::new().create_physical_expr(predicate.expr().clone(), &schema);
            let keep = test.unwrap().evaluate(&whole).unwrap().into_array(whole.num_rows());
            let keep = arrow::array::AsArray::as_boolean(&keep.unwrap()).clone();
            let read =
                table.read(reader(&table, Some(predicate)).without(dead.clone()), &table.files);
            assert!(read.await.unwrap() == filter_record_batch(&whole, &keep).unwrap(), "{sql}");
        }
    }
}

#[tokio::test]
async fn other_columns_are_fetched_only_for_the_rows_that_pass() {
    for is_imported in [false, true] {
        let (table, bucket) = table(is_imported).await;
        let (length, predicate) = (table.files[0].file.bytes, predicate(&table, "code = 500"));
        bucket.take_counts();
        let read = table.read(reader(&table, Some(&predicate)), &table.files).await.unwrap();
        let counts = bucket.take_counts();
        // Most of it is dictionaries.
        assert!(
            read.num_rows() == 1 && counts.bytes_read < length / 2,
            "{is_imported} {counts:?} {length}"
        );
    }
}

#[tokio::test]
async fn pages_are_skipped_by_their_bounds() {
    for is_imported in [false, true] {
        let (table, _) = table(is_imported).await;
        let filter = predicate(&table, "n BETWEEN 50000000000 AND 50001000000").filter().clone();
        let read = table.read(reader(&table, None).skipping(filter), &table.files).await.unwrap();
        assert!((1..25_000).contains(&read.num_rows()), "{}", read.num_rows());
    }
}

#[tokio::test]
async fn damage_in_the_page_index_is_noticed() {
    let (table, _) = table(false).await;
    let (file, predicate) = (&table.files[0].file, predicate(&table, "n < 5"));
    let source = table.source(&file.location);
    let whole = table.objects.get(&source.key, None, Hedging::Idle).await.unwrap().unwrap().bytes;
    let footer = u32::from_le_bytes(whole[whole.len() - 8..][..4].try_into().unwrap()) as usize;
    let mut altered = whole.to_vec();
    altered[whole.len() - 8 - footer - 5] ^= 1;
    table.objects.put(&source.key, altered.into(), Hedging::Idle).await.unwrap();
    let read = table.read(reader(&table, Some(&predicate)), &table.files).await;
    assert!(matches!(read, Err(Error::Corrupt { .. })));
    let checked = check_file(source, &file.location, file.bytes).await;
    assert!(matches!(checked, Err(Error::Corrupt { .. })));
}

#[tokio::test(start_paused = true)]
async fn many_small_files_are_fetched_at_once_each_with_one_request() {
    const WAIT: Duration = Duration::from_millis(100);
    let rows = rows(10);
    let (mut table, bucket) = empty_table(&rows);
    for _ in 0..250 {
        table.write(&rows).await.unwrap();
    }
    bucket.take_counts();
    bucket.script(|_, _| Some(Fault::Stall(WAIT)));
    let began = tokio::time::Instant::now();
    assert_eq!(table.read_all().await.unwrap().num_rows(), 2500);
    assert_eq!((began.elapsed(), bucket.take_counts().gets), (WAIT, 250));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rows_are_never_decoded_on_a_thread_of_the_network() {
    let rows = rows(10);
    let (mut table, _) = empty_table(&rows);
    table.write(&rows).await.unwrap();
    let threads = Arc::new(Mutex::new(Vec::new()));
    let seen = threads.clone();
    let note = Arc::new(move |values: &[ColumnarValue]| {
        seen.lock().unwrap().push(std::thread::current().id());
        Ok(values[0].clone())
    });
    let note = create_udf("note", vec![DataType::Int64], DataType::Int64, Volatility::Stable, note);
    let predicate = note.call(vec![ident("code")]).is_not_null();
    let predicate = Predicate::new(&table.shape, predicate, Time(0)).unwrap();
    table.read(reader(&table, Some(&predicate)), &table.files).await.unwrap();
    let network = tokio::spawn(async { std::thread::current().id() }).await.unwrap();
    let threads = threads.lock().unwrap();
    assert!(!threads.is_empty() && !threads.contains(&network));
}
