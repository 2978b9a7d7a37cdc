//! Watches the hottest table for work that is piling up, and times the store's own requests.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline::{Table, Target};
use ledgerline_bucket::Bucket;
use ledgerline_format::layout::{self, Area, SHARDS};
use ledgerline_format::{Filter, LogId};

use super::Process;
use crate::check::log_after;
use crate::past::TICKS;
use crate::record::Record;
use crate::rows::table_name;

const YARDSTICKS_PER_SECOND: f64 = 10.0;
/// About what one stream's commit writes, with room to spare.
const SMALL_BYTES: u64 = 64 << 10;

pub async fn observe(process: &Process) -> Result<()> {
    let table = process.lake()?.table(&table_name(0)).await?;
    let (bucket, upkeep) = (process.bucket()?, &process.plan.workload.upkeep);
    tokio::join!(
        every(process, 1.0 / YARDSTICKS_PER_SECOND, async || yardstick(process, &*bucket).await),
        every(process, 1.0, async || backlog(process, &table).await),
        every(process, upkeep.census_every_s, async || census(process, &table).await),
        follow_log(process, &table),
    );
    Ok(())
}

/// A reading that fails, as in an outage, is left out.
async fn every(process: &Process, period: f64, take: impl AsyncFn() -> Result<()>) {
    let (plan, mut time) = (&process.plan, period / 2.0);
    while 0.0 < time && time < plan.workload.duration_s {
        plan.sleep_until(time).await;
        let _ = take().await;
        time = (time + period).max(plan.now());
    }
}

async fn yardstick(process: &Process, bucket: &dyn Bucket) -> Result<()> {
    let (key, began) = (format!("bench/yardstick/{}", rand::random::<u64>()), process.plan.now());
    bucket.create(&key, Bytes::from_static(&[0; 1024])).await?;
    let written = process.plan.now();
    bucket.get(&key, None).await?;
    process.gauge([("put_s", written - began), ("get_s", process.plan.now() - written)]);
    Ok(())
}

async fn backlog(process: &Process, table: &Table) -> Result<()> {
    let view = table.view(Target::Latest).await?;
    let small = view.log_view().small_files(SMALL_BYTES).await?.len();
    let Some(head) = table.lake().logs().log(table.id()).cached() else { return Ok(()) };
    let covered = head.state.checkpoints.newest().map_or(0, |newest| newest.position);
    let lag = head.state.position - covered;
    process.gauge([("checkpoint_lag", lag as f64), ("small_files", small as f64)]);
    if process.keys.is_some() {
        process.gauge([("unresolved_keys", view.log_view().backlog() as f64)]);
    }
    Ok(())
}

/// If the run's own versions will expire, writes down whose each is while the log still says so.
async fn follow_log(process: &Process, table: &Table) {
    if process.plan.workload.lake.retention_s as f64 > process.plan.deadline() {
        return;
    }
    let last = AtomicU64::new(process.past.version(0, TICKS));
    let follow = async || {
        let view = table.view(Target::Latest).await?;
        let (commits, sharded) = log_after(&view, last.swap(view.version(), Relaxed)).await?;
        process.recorder.write(&Record::Logged(commits));
        process.recorder.write(&Record::Sharded(sharded));
        Ok(())
    };
    every(process, 1.0, follow).await;
}

/// Garbage is every data file that the latest version does without, whether or not it is due to go.
async fn census(process: &Process, table: &Table) -> Result<()> {
    let (log, bucket) = (LogId::from(table.id()), table.lake().logs().objects().bucket());
    let area = |area| (0..SHARDS).map(move |shard| layout::shard(log, area, shard));
    let segments = (0..SHARDS).map(|shard| format!("{}/log/{shard:x}/", layout::home(log)));
    let metadata = segments.chain(area(Area::Checkpoints)).chain(area(Area::Sets));
    let (files, _) = measure(&**bucket, area(Area::Data)).await?;
    let (_, bytes) = measure(&**bucket, metadata).await?;
    let live = table.view(Target::Latest).await?.files(&Filter::ALL).await?;
    let real = live.iter().filter(|live| !crate::preload::is_phantom(&live.file)).count();
    let garbage = files.saturating_sub(real);
    process.gauge([("garbage_files", garbage as f64), ("metadata_bytes", bytes as f64)]);
    Ok(())
}

/// How many objects these folders hold, and their bytes.
async fn measure(
    bucket: &dyn Bucket,
    folders: impl Iterator<Item = String>,
) -> Result<(usize, u64)> {
    let measure = async |folder: String| {
        let (mut after, mut count, mut bytes) = (None::<String>, 0, 0);
        loop {
            let mut page = bucket.list(&folder, after.as_deref()).await?;
            count += page.len();
            bytes += page.iter().map(|listed| listed.bytes).sum::<u64>();
            let Some(last) = page.pop() else { return anyhow::Ok((count, bytes)) };
            after = Some(last.key);
        }
    };
    let sizes = try_join_all(folders.map(measure)).await?;
    Ok(sizes.into_iter().fold((0, 0), |sum, size| (sum.0 + size.0, sum.1 + size.1)))
}
