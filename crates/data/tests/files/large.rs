//! Large writes are stored in fewer bytes, and large reads keep many requests under way.

use std::time::Duration;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::{Faults, Faulty, Profile};
use ledgerline_data::describe;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::WriterProperties;
use tokio::time::Instant;

use super::*;

fn numbers(rows: i64) -> RecordBatch {
    let column =
        |value: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values((0..rows).map(value)));
    batch([
        ("rising", column(|row| row)),
        ("few", column(|row| row * 7919 % 1009)),
        ("noise", column(|row| xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes()).cast_signed())),
    ])
}

/// Whether each column of the first row group has zstd, and a dictionary.
async fn forms(rows: i64, options: fn(WriteOptions) -> WriteOptions) -> Vec<(bool, bool)> {
    let given = numbers(rows);
    let mut table = Fixture::new(&given, &[]);
    table.options = options(table.options);
    table.write(&given).await.unwrap();
    assert_eq!(table.read_all().await.unwrap(), given);
    let key = table.source(&table.files[0].file.location).key;
    let file = table.objects.get(&key, None, Hedging::Normal).await.unwrap().unwrap();
    let footer = ParquetMetaDataReader::new().parse_and_finish(&file.bytes).unwrap();
    let chunks = footer.row_group(0).columns().iter();
    let is_zstd = |codec| matches!(codec, Compression::ZSTD(_));
    chunks.map(|it| (is_zstd(it.compression()), it.dictionary_page_offset().is_some())).collect()
}

#[tokio::test]
async fn only_a_large_write_takes_zstd_and_any_drops_its_useless_dictionaries() {
    assert_eq!(forms(1000, |usual| usual).await, [(false, false); 3]);
    assert_eq!(forms(30_000, |usual| usual).await, [(false, false), (false, true), (false, false)]);
    assert_eq!(forms(400_000, |usual| usual).await, [(true, false), (true, true), (true, false)]);
    let chosen = |usual| WriteOptions { large_compression: Compression::SNAPPY, ..usual };
    assert_eq!(forms(400_000, chosen).await, [(false, false), (false, true), (false, false)]);
}

#[tokio::test(start_paused = true)]
async fn an_eager_reader_gives_the_same_rows_after_fewer_waits() {
    const ROWS: i64 = 200_000;
    let (given, env) = (numbers(ROWS), Env::simulated(1, Instant::now()));
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    let objects = Objects::new(bucket.clone(), env, Policy::default());
    let mut table = Fixture { objects, ..Fixture::new(&given, &[]) };
    let short = WriterProperties::builder().set_max_row_group_row_count(Some(1000)).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), given.schema(), Some(short)).unwrap();
    writer.write(&given).unwrap();
    let (whole, location) = (writer.into_inner().unwrap(), Location::Imported("old".to_owned()));
    let (source, length) = (table.source(&location), whole.len() as u64);
    table.objects.put("old", whole.into(), Hedging::Idle).await.unwrap();
    let (file, _) = describe(&table.shape, source, location, length, None).await.unwrap();
    table.files.push(LiveFile { id: 0, first_row: 0, file });
    bucket.set(|faults| faults.profile = Profile::S3);
    let time = async |reader: Reader| -> Duration {
        let start = Instant::now();
        let rows = table.read(reader, &table.files).await.unwrap();
        assert!(rows.column(0).as_primitive::<Int64Type>().values().iter().copied().eq(0..ROWS));
        start.elapsed()
    };
    let reader = Reader::new(&table.shape, &table.shape.names(), None).unwrap();
    let reader = reader.one_of(usize::MAX);
    let (usual, eager) = (time(reader.clone()).await, time(reader.eager()).await);
    assert!(eager < usual / 2, "{eager:?} against {usual:?}");
}
