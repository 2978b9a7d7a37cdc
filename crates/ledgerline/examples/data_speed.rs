//! Times the data path against plain Parquet, on a bucket in memory so that only CPU counts.
//!
//! `cargo run --release -p ledgerline --example data_speed [ROWS]`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ledgerline::arrow::array::{
    ArrayRef, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use ledgerline::{Lake, Options, ScanOptions, Table, TableOptions};
use ledgerline_expr::sql;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

const BATCH_ROWS: i64 = 100_000;
const ROUNDS: usize = 5;

fn shipments(ids: impl Iterator<Item = i64> + Clone) -> Outcome<RecordBatch> {
    let noise = ids.clone().map(|id| id.wrapping_mul(0x1e37_79b9_7f4a_7c15) >> 20 & 0xffff_ffff);
    let text = |form: fn(i64) -> String| StringArray::from_iter_values(noise.clone().map(form));
    let columns: [(_, ArrayRef); 6] = [
        ("id", Arc::new(Int64Array::from_iter_values(ids.clone()))),
        ("ts", Arc::new(TimestampMicrosecondArray::from_iter_values(ids.map(|id| id * 9973)))),
        ("depot", Arc::new(Int32Array::from_iter_values(noise.clone().map(|n| n as i32 & 31)))),
        ("kg", Arc::new(Float64Array::from_iter_values(noise.clone().map(|n| n as f64 / 1e7)))),
        ("status", Arc::new(text(|n| format!("status-{}", n % 7)))),
        ("tracking", Arc::new(text(|n| format!("CF-{n:012}")))),
    ];
    Ok(RecordBatch::try_from_iter(columns)?)
}

/// The process's CPU time so far, which a busy machine distorts less. Zero except on Linux.
fn cpu_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let ticks = stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<u64>().ok());
    Duration::from_millis(ticks.sum::<u64>() * 10)
}

/// Prints the least, median and greatest wall time of one `work`, and its mean CPU time.
async fn time(label: &str, each: u32, mut work: impl AsyncFnMut() -> Outcome) -> Outcome {
    let (mut times, cpu_before) = (Vec::new(), cpu_time());
    for _ in 0..ROUNDS {
        let began = Instant::now();
        for _ in 0..each {
            work().await?;
        }
        times.push(began.elapsed() / each);
    }
    times.sort();
    let cpu = (cpu_time() - cpu_before) / each / ROUNDS as u32;
    let [least, median, greatest] = [0, ROUNDS / 2, ROUNDS - 1].map(|place| times[place]);
    println!("{label:<44} {least:>10.2?} {median:>10.2?} {greatest:>10.2?} {cpu:>10.2?}");
    Ok(())
}

fn write_plain(batches: &[RecordBatch]) -> Result<Bytes, ParquetError> {
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batches[0].schema(), Some(properties))?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    writer.into_inner().map(Bytes::from)
}

fn read_plain(file: &Bytes) -> Result<Vec<RecordBatch>, ParquetError> {
    Ok(ParquetRecordBatchReader::try_new(file.clone(), 64 << 10)?.collect::<Result<_, _>>()?)
}

/// Runs `work` on each item, with a thread for each.
fn on_threads<I: Send, T: Send>(
    items: impl Iterator<Item = I>,
    work: impl Fn(I) -> Result<T, ParquetError> + Sync,
) -> Outcome<Vec<T>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(|| work(item))).collect();
        threads
            .into_iter()
            .map(|thread| Ok(thread.join().map_err(|_| "a thread panicked")??))
            .collect()
    })
}

async fn new_table(like: &RecordBatch, compression: &str, partition_by: &[&str]) -> Outcome<Table> {
    let options = TableOptions {
        key: vec!["id".to_owned()],
        partition_by: partition_by.iter().map(ToString::to_string).collect(),
        properties: [("compression".to_owned(), compression.to_owned())].into(),
        ..TableOptions::default()
    };
    let lake = Lake::open("memory://", Options::default())?;
    Ok(lake.create_table("t", &like.schema(), &options).await?)
}

async fn bulk(batches: &[RecordBatch]) -> Outcome {
    for threads in [1, std::thread::available_parallelism()?.get().min(16)] {
        let write = || on_threads(batches.chunks(batches.len().div_ceil(threads)), write_plain);
        let files = write()?;
        let label = format!(
            "plain, {threads} threads, {} MB",
            files.iter().map(Bytes::len).sum::<usize>() >> 20
        );
        time(&format!("write {label}"), 1, async || write().map(drop)).await?;
        time(&format!("read  {label}"), 1, async || on_threads(files.iter(), read_plain).map(drop))
            .await?;
    }
    for (compression, partitions) in [("snappy", &[][..]), ("zstd", &[]), ("snappy", &["depot"])] {
        let load = async || -> Outcome<Table> {
            let table = new_table(&batches[0], compression, partitions).await?;
            table.append(batches.to_vec()).await?;
            Ok(table)
        };
        let table = load().await?;
        let label = format!(
            "{compression} {partitions:?}, {} MB",
            table.history(1).await?[0].bytes_added >> 20
        );
        time(&format!("append {label}"), 1, async || load().await.map(drop)).await?;
        let scan = table.scan(ScanOptions::default()).await?;
        time(&format!("scan   {label}"), 1, async || Ok(scan.collect().await.map(drop)?)).await?;
    }
    Ok(())
}

async fn row_changes(batches: &[RecordBatch], rows: i64) -> Outcome {
    let table = new_table(&batches[0], "snappy", &[]).await?;
    table.append(batches.to_vec()).await?;
    for keys in [10, 10_000, 1_000_000.min(rows)] {
        let batch = shipments((0..keys).map(|n| n * (rows / keys)))?;
        let upsert = async || Ok(table.upsert(batch.clone()).await.map(drop)?);
        time(&format!("upsert {keys} scattered keys"), 1, upsert).await?;
    }
    let scan = table.scan(ScanOptions::default()).await?;
    time("scan after the upserts", 1, async || Ok(scan.collect().await.map(drop)?)).await
}

async fn small() -> Outcome {
    let batch = shipments(0..1000)?;
    time("write 1,000 rows plain", 200, async || {
        Ok(write_plain(std::slice::from_ref(&batch)).map(drop)?)
    })
    .await?;
    for compression in ["zstd", "snappy"] {
        let table = new_table(&batch, compression, &[]).await?;
        let stage = async || Ok(table.stage(batch.clone()).await.map(drop)?);
        time(&format!("stage 1,000 rows, {compression}"), 200, stage).await?;
    }
    let table = new_table(&batch, "snappy", &[]).await?;
    time("append 1,000 rows", 200, async || Ok(table.append(batch.clone()).await.map(drop)?))
        .await?;
    time("plan with a condition, 1,000 files", 200, async || {
        let scan =
            table.scan(ScanOptions::matching(sql("id > 5000 and status = 'status-1'"))).await?;
        Ok(scan.files().await.map(drop)?)
    })
    .await
}

#[tokio::main]
async fn main() -> Outcome {
    let rows =
        std::env::args().nth(1).map_or(Ok(10_000_000), |rows| rows.parse::<i64>())?.max(BATCH_ROWS);
    let firsts = (0..rows).step_by(BATCH_ROWS as usize);
    let batches =
        firsts.map(|first| shipments(first..first + BATCH_ROWS)).collect::<Outcome<Vec<_>>>()?;
    println!("{:<44}      least     median   greatest        CPU", format!("{rows} rows"));
    small().await?;
    bulk(&batches).await?;
    row_changes(&batches, rows).await
}
