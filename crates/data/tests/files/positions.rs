//! A few rows, read by their positions, against the same rows of a whole read.

use std::sync::Arc;

use arrow::array::{Float64Array, Int64Array, ListArray, RecordBatch, StringArray, UInt64Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::Int32Type;
use ledgerline_bucket::testing::{Faults, Faulty};
use ledgerline_bucket::{Env, Hedging, Memory, Objects, Policy};
use ledgerline_data::{Positions, ROW_ID_COLUMN, Reader, Shape, TableOptions, define};
use ledgerline_format::{Error, IdSet, Result};
use parquet::basic::{Compression, ZstdLevel};

use crate::{Fixture, batch};

const ROWS: u64 = 200_000;

fn mix(row: u64) -> u64 {
    (row + 1)
        .wrapping_mul(0x9e37_79b9_7f4a_7c15)
        .rotate_left(29)
        .wrapping_mul(0x2545_f491_4f6c_dd1d)
}

/// One file of several row groups. One column has no dictionary, one outgrows it, one keeps it, and
/// one is nested.
async fn table(key: &[&str]) -> (Fixture, Arc<Faulty>) {
    table_with(key, Compression::ZSTD(ZstdLevel::default())).await
}

async fn table_with(key: &[&str], compression: Compression) -> (Fixture, Arc<Faulty>) {
    let each = || (0..ROWS).map(mix);
    let list = |bits: u64| {
        (!bits.is_multiple_of(7)).then(|| (0..bits % 5).map(move |at| Some((bits >> at) as i32)))
    };
    let rows = batch([
        (
            "id",
            Arc::new(StringArray::from_iter_values(
                each().map(|bits| format!("{bits:x}{:048x}", mix(bits))),
            )),
        ),
        (
            "kg",
            Arc::new(Float64Array::from_iter(
                each().map(|bits| (bits % 9 > 0).then_some(bits as f64)),
            )),
        ),
        ("depot", Arc::new(Int64Array::from_iter_values(each().map(|bits| (bits % 40) as i64)))),
        ("stops", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(each().map(list)))),
    ]);
    let options = TableOptions {
        key: key.iter().map(ToString::to_string).collect(),
        ..TableOptions::default()
    };
    let bucket =
        Faulty::new(Arc::new(Memory::new(Env::system())), Env::system(), Faults::default());
    let mut table = Fixture {
        objects: Objects::new(
            bucket.clone(),
            Env::system(),
            Policy { hedge: false, ..Policy::default() },
        ),
        shape: Shape::new(Arc::new(define(&rows.schema(), &options).unwrap())),
        ..Fixture::new(&rows, &[])
    };
    table.options.large_compression = compression;
    table.write(&rows).await.unwrap();
    (table, bucket)
}

fn reader(table: &Fixture) -> Reader {
    Reader::new(&table.shape, &[table.shape.names(), vec![ROW_ID_COLUMN.to_owned()]].concat(), None)
        .unwrap()
}

async fn read_at(table: &Fixture, reader: Reader, rows: &[u64]) -> Result<RecordBatch> {
    table.read(reader.at(Arc::new(Positions::from([(0, rows.to_vec())]))), &table.files).await
}

#[tokio::test]
async fn rows_at_positions_are_those_of_a_whole_read_whether_or_not_pages_are_listed() {
    for key in [&["id"][..], &[]] {
        let (table, _) = table(key).await;
        let whole = table.read(reader(&table), &table.files).await.unwrap();
        let mut choices = vec![vec![], vec![0], vec![ROWS - 1], Vec::from_iter(19_000..90_000)];
        choices.extend(
            [1023, 1024, 20_000, 20_480, 7, 61_111]
                .map(|step| Vec::from_iter((0..ROWS).step_by(step))),
        );
        choices.extend((0..12).map(|seed| vec![mix(seed) % ROWS]));
        for mut rows in choices {
            let dead = IdSet::from_iter(rows.iter().copied().skip(1).step_by(3));
            let read = read_at(&table, reader(&table).without(Arc::new(dead.clone())), &rows).await;
            rows.retain(|row| !dead.contains(*row));
            assert!(read.unwrap() == take_record_batch(&whole, &UInt64Array::from(rows)).unwrap());
        }
    }
}

#[tokio::test]
async fn one_row_costs_a_page_of_each_column_and_damage_there_is_noticed() {
    // Snappy leaves a random value's bytes as they are, to be found below.
    let (table, bucket) = table_with(&["id"], Compression::SNAPPY).await;
    assert!(table.files[0].file.bytes > 8 << 20);
    bucket.take_counts();
    let row = read_at(&table, reader(&table), &[100_000]).await.unwrap();
    let counts = bucket.take_counts();
    assert!(counts.gets <= 7 && counts.bytes_read < 500_000, "{counts:?}");

    let key = table.source(&table.files[0].file.location).key;
    let mut bytes =
        table.objects.get(&key, None, Hedging::Idle).await.unwrap().unwrap().bytes.to_vec();
    let kg = arrow::array::AsArray::as_primitive::<arrow::datatypes::Float64Type>(row.column(1))
        .value(0);
    let at = bytes.windows(8).position(|window| window == kg.to_le_bytes()).unwrap();
    bytes[at] ^= 1;
    table.objects.put(&key, bytes.into(), Hedging::Idle).await.unwrap();
    assert!(matches!(
        read_at(&table, reader(&table), &[100_000]).await,
        Err(Error::Corrupt { .. })
    ));
}

#[tokio::test]
async fn a_rare_value_costs_its_column_and_a_page_of_each_other() {
    let (table, bucket) = table(&["id"]).await;
    let row = (100_000..).find(|row| !mix(*row).is_multiple_of(9)).unwrap();
    let expected = read_at(&table, reader(&table), &[row]).await.unwrap();
    let condition = ledgerline_expr::sql(format!("kg = '{}'::DOUBLE", mix(row) as f64));
    let predicate = condition.condition(&table.shape, Default::default()).unwrap();
    let columns = [table.shape.names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
    for (reader, most_bytes) in [
        (Reader::new(&table.shape, &columns, Some(&predicate)).unwrap(), 2_200_000),
        (reader(&table).only(Arc::new(IdSet::from_iter([row]))), 500_000),
    ] {
        bucket.take_counts();
        assert_eq!(table.read(reader, &table.files).await.unwrap(), expected);
        let counts = bucket.take_counts();
        assert!(counts.bytes_read < most_bytes, "{counts:?}");
    }
}
