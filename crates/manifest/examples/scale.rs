//! What manifests cost on a very large table whose files do not exist.
//!
//! `cargo run --release -p ledgerline-manifest --example scale -- FILES [PARTITIONS]`
//!
//! The bucket is in memory. While plans are timed, a get takes 20 ms (80 ms at the 99th
//! percentile) and moves 90 MB a second. Everything runs on one thread.

#[path = "../tests/common/mod.rs"]
mod common;
#[path = "../tests/common/freight.rs"]
mod freight;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::{Bill, History, Metered, PARTITION, TABLE};
use freight::{Freight, ROWS, SERIAL};
use ledgerline_bucket::{Env, Hedging, Objects, Policy};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Attached, Change, Filter, IdSet, Manifest, Result, Root, State, Value, codec,
};
use ledgerline_manifest::Manifests;
use rand::Rng;
use tokio::time::Instant;

/// Set for the process that measures memory.
const FOLDER: &str = "SCALE_FOLDER";

struct Table {
    bucket: Arc<Metered>,
    objects: Objects,
    manifests: Manifests,
    history: History,
    freight: Freight,
    manifest: Manifest,
}

impl Table {
    fn root(&self) -> Bytes {
        let manifest = Arc::new(self.manifest.clone());
        codec::encode(&Root { log: TABLE.into(), state: State::default(), manifest, stretch: None })
    }

    /// Writes a checkpoint for each change, and prints what they cost.
    async fn run(
        &mut self,
        name: &str,
        count: u64,
        mut change: impl FnMut(&mut Freight) -> Change,
    ) -> Result<()> {
        let mut costs = Vec::new();
        for _ in 0..count {
            let commits = self.history.commit(change(&mut self.freight));
            let (began, _) = (Instant::now(), self.bucket.bill());
            let next = self.manifests.extend(TABLE, &self.manifest, &commits).await?;
            costs.push((self.bucket.bill(), began.elapsed()));
            let old = std::mem::replace(&mut self.manifest, next);
            let unused = old.pieces().filter(|old| !self.manifest.pieces().any(|new| new == *old));
            let keys = unused.map(|name| layout::file(TABLE.into(), Area::Checkpoints, name));
            self.objects.delete(&Vec::from_iter(keys)).await?;
        }
        let of = |what: fn(&(Bill, Duration)) -> f64| spread(costs.iter().map(what).collect());
        println!("{name}: {count} checkpoints, median / mean / worst");
        println!(
            "  puts {}, KB written {}",
            of(|c| c.0.puts as f64),
            of(|c| c.0.written as f64 / 1e3)
        );
        println!("  gets {}, CPU ms {}", of(|c| c.0.gets as f64), of(|c| c.1.as_secs_f64() * 1e3));
        println!(
            "  then {} pieces, and a root of {} bytes",
            self.manifest.pieces().count(),
            self.root().len()
        );
        Ok(())
    }

    /// Plans scans with an empty cache each time: the files, and then their dead rows.
    async fn plan(&mut self, name: &str, filter: impl Fn(&mut Freight) -> Filter) -> Result<()> {
        *self.bucket.wait.lock() = like_s3;
        let mut costs = Vec::new();
        for _ in 0..40 {
            let (manifests, filter) =
                (Manifests::new(self.objects.clone()), filter(&mut self.freight));
            let (began, _) = (Instant::now(), self.bucket.bill());
            let files = manifests.files(TABLE, &self.manifest, &[], &filter).await?;
            let ranges = Vec::from_iter(files.iter().map(|live| live.row_range()));
            manifests.dead_rows(TABLE, &self.manifest, &[], &ranges).await?;
            costs.push((self.bucket.bill(), began.elapsed(), files.len()));
        }
        *self.bucket.wait.lock() = |_| Duration::ZERO;
        let of =
            |what: fn(&(Bill, Duration, usize)) -> f64| spread(costs.iter().map(what).collect());
        println!(
            "plan by {name}: ms {}, files {}",
            of(|c| c.1.as_secs_f64() * 1e3),
            of(|c| c.2 as f64)
        );
        println!("  gets {}, KB read {}", of(|c| c.0.gets as f64), of(|c| c.0.read as f64 / 1e3));
        Ok(())
    }

    async fn plans(&mut self, partitions: i64) -> Result<()> {
        let equals = |column, value| Filter::equals(column, Value::Int(value));
        self.plan("partition", |f| equals(PARTITION, f.random.random_range(0..partitions))).await?;
        self.plan("load order", |f| {
            equals(SERIAL, f.random.random_range(0..f.made * ROWS).cast_signed())
        })
        .await
    }
}

/// Copies the table to a folder, and has a new process plan a scan of it.
async fn measure_memory(table: &Table) -> Result<(), Box<dyn std::error::Error>> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().to_string_lossy().into_owned();
    let copy = open(&path)?;
    for name in table.manifest.pieces() {
        let key = layout::file(TABLE.into(), Area::Checkpoints, name);
        let piece =
            table.objects.get(&key, None, Hedging::Idle).await?.ok_or("a piece is missing")?;
        copy.put(&key, piece.bytes, Hedging::Idle).await?;
    }
    copy.put("root", table.root(), Hedging::Idle).await?;
    std::process::Command::new(std::env::current_exe()?).env(FOLDER, path).status()?;
    Ok(())
}

async fn plan_once(path: &str) -> Result<(), Box<dyn std::error::Error>> {
    let objects = open(path)?;
    let root: Root = objects.read_named("root").await?;
    let filter = Filter::equals(PARTITION, Value::Int(0));
    let files = Manifests::new(objects).files(TABLE, &root.manifest, &[], &filter).await?;
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim();
    println!("a new process found {} files of one partition, in {peak} of memory", files.len());
    Ok(())
}

fn open(path: &str) -> Result<Objects> {
    let bucket = ledgerline_bucket::open(path, [("", ""); 0])?;
    Ok(Objects::new(bucket, Env::system(), Policy::default()))
}

fn like_s3(bytes: usize) -> Duration {
    let normal = (0..12).map(|_| rand::random::<f64>()).sum::<f64>() - 6.0;
    Duration::from_secs_f64(0.020 * 4f64.powf(normal / 2.326) + bytes as f64 / 90e6)
}

fn spread(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    format!("{:.0} / {mean:.1} / {:.0}", values[values.len() / 2], values[values.len() - 1])
}

fn scattered(freight: &mut Freight, count: usize, below: u64) -> IdSet {
    (0..count).map(|_| freight.random.random_range(0..below)).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    if let Ok(path) = std::env::var(FOLDER) {
        return plan_once(&path).await;
    }
    let argument = |place| std::env::args().nth(place).and_then(|text| text.parse::<u64>().ok());
    let files = argument(1).unwrap_or(1_000_000);
    let partitions = argument(2).unwrap_or(files / 1000).max(1).cast_signed();
    let (bucket, objects) = Metered::new();
    let (manifests, mut history) = (Manifests::new(objects.clone()), History::default());
    let manifest = manifests.extend(TABLE, &Manifest::default(), &history.create()).await?;
    let freight = Freight::new(partitions);
    let mut table = Table { bucket, objects, manifests, history, freight, manifest };

    table
        .run("load, 10,000 files each", files.div_ceil(10_000), |f| f.append(10_000, 100 << 20))
        .await?;
    table.plans(partitions).await?;
    measure_memory(&table).await?;

    // Every tenth second, the small files from 10 to 20 seconds ago become one.
    table
        .run("300 small files each, soon compacted", 600, |freight| {
            let mut change = freight.append(300, 40 << 10);
            let (made, second) = (freight.made, (freight.made - files) / 300);
            if second % 10 == 0 && second > 10 {
                change.remove.insert_range(made - 6000..made - 3001);
            }
            change
        })
        .await?;
    table
        .run("100 scattered removals each", 100, |freight| Change {
            remove: scattered(freight, 100, files),
            ..Change::default()
        })
        .await?;
    table
        .run("10,000 scattered dead rows each", 300, |freight| {
            let kill = Some(Attached::Inline(scattered(freight, 10_000, files * ROWS)));
            Change { kill, ..Change::default() }
        })
        .await?;
    Ok(table.plans(partitions).await?)
}
