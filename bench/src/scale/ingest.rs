//! How many small batches one process can append, and how many one can compact. The files are real.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use futures::future::try_join_all;
use ledgerline::{CompactOptions, ScanOptions, Table};
use serde_json::json;

use super::streams::Relays;
use super::{Site, open, report};
use crate::preload::preload;
use crate::rows::{Lot, table_name, tag};
use crate::stage::my_cpu_seconds;

const ROWS: u64 = 1000;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Appends under way at once.
    #[arg(long, default_value_t = 256)]
    at_once: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

pub async fn ingest(Args { at_once, seconds }: Args, settings: &[String]) -> Result<()> {
    let site = Site::start(&[], settings)?;
    preload(&site.workload, site.store.connect()?).await?;
    site.slow_down().await?;
    let _relays = Relays::start(&site, 1).await?;
    let table = async || anyhow::Ok(open(site.store.connect()?).table(&table_name(0)).await?);

    let (writer, days) = (table().await?, site.workload.lake.days);
    let (began, cpu) = (Instant::now(), my_cpu_seconds());
    let end = began + Duration::from_secs(seconds);
    let streams = (0..at_once).map(|n| tokio::spawn(append(writer.clone(), n, n % days, end)));
    let appends = try_join_all(streams).await?.into_iter().sum::<Result<u64>>()?;
    let (took, cpu) = (began.elapsed().as_secs_f64(), my_cpu_seconds() - cpu);
    report("ingest", pace(appends, took, cpu));

    let compactor = table().await?;
    let (began, cpu) = (Instant::now(), my_cpu_seconds());
    let done = compactor.compact(CompactOptions::default()).await?;
    let (took, cpu) = (began.elapsed().as_secs_f64(), my_cpu_seconds() - cpu);
    report("compaction", pace(done.files_removed, took, cpu));

    // A count would take the log's word for it, and read no file.
    let grams = ScanOptions { columns: Some(vec!["grams".to_owned()]), ..ScanOptions::default() };
    let (mut batches, mut rows) = (compactor.scan(grams).await?.stream(), 0);
    while let Some(batch) = batches.try_next().await? {
        let grams = batch.column(0).as_primitive::<Int64Type>().iter().flatten();
        rows += grams.filter(|grams| grams % 2 >= 0).count() as u64;
    }
    ensure!(rows == appends * ROWS, "{appends} appends left {rows} rows");
    Ok(())
}

async fn append(table: Table, stream: usize, day: usize, end: Instant) -> Result<u64> {
    let mut appends = 0;
    while Instant::now() < end {
        let tag = tag(stream, appends);
        table.append(Lot::appended(0, tag, ROWS).on_day(tag, day)?).await?;
        appends += 1;
    }
    Ok(appends as u64)
}

fn pace(files: u64, seconds: f64, cpu_seconds: f64) -> serde_json::Value {
    json!({
        "files_per_s": (files as f64 / seconds) as u64,
        "rows_per_s": ((files * ROWS) as f64 / seconds) as u64,
        "cpu_us_per_file": (cpu_seconds * 1e6 / files as f64) as u64,
    })
}
