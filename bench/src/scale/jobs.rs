//! What a trial has other processes do.

use std::time::Instant;

use anyhow::{Result, ensure};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Lake, ScanOptions, Target, Time, Version};
use ledgerline_bucket::{Env, Objects, Policy};
use ledgerline_format::{Basis, Change, Operation};
use ledgerline_maintain::{KeyRoom, Maintainer};
use ledgerline_manifest::{attach_ids, attach_keys};
use ledgerline_serve::{Listen, terminated};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::flood::Callers;
use super::{Site, open, quantile};
use crate::between::between;
use crate::meter::Meter;
use crate::plan::{connect, wall_clock};
use crate::preload::{Phantoms, key_hashes};
use crate::rows::{BLOCK, Lot, table_name};
use crate::stage::peak_megabytes;

const PLANS_AT_ONCE: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    /// Serves as a relay at this host and port.
    Relay(String),
    /// Opens the table by name and plans a scan, of the latest version unless told otherwise.
    /// The filter is a column and the value that it must have.
    Plan { filter: (String, i64), version: Option<Version>, as_of: Option<Time> },
    /// Commits so many files at once.
    Giant { files: u64 },
    /// Uploads so many rows, and commits them in place of as many old ones.
    Merge { keys: u64, basis: Version },
    /// Commits as fast as it is answered.
    Flood(Callers),
    /// Maintains the lake, with so much memory for keys.
    Maintain { key_memory_mb: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
struct Planned {
    ms: u64,
    files: u64,
    requests: u64,
    bytes: u64,
    peak_mb: u64,
}

/// A commit, in seconds since 1970.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Committed {
    pub began: f64,
    pub ended: f64,
    pub version: Version,
    pub requests: u64,
}

impl Job {
    pub async fn run(self, lake: &str) -> Result<()> {
        let (began, meter) = (Instant::now(), Meter::default());
        let bucket = meter.wrap(connect(lake)?);
        let figures = match self {
            Self::Relay(listen) => {
                let listen = Listen { listen, ..Listen::loopback() };
                let args = ledgerline_relay::http::Args { listen, advertise: None };
                let objects = Objects::new(bucket, Env::system(), Policy::default());
                return Ok(ledgerline_relay::http::serve(
                    objects,
                    args,
                    Some(ledgerline_data::file_keys),
                    terminated(),
                )
                .await?);
            }
            Self::Plan { filter: (column, value), version, as_of } => {
                let target = version.map(Target::Version).or(as_of.map(Target::AsOf));
                let options = ScanOptions::matching(between(&column, value..=value));
                let options = ScanOptions { target: target.unwrap_or_default(), ..options };
                let scan = open(bucket).table(&table_name(0)).await?.scan(options).await?;
                json!(Planned {
                    files: scan.plan().await?.files.len() as u64,
                    ms: began.elapsed().as_millis() as u64,
                    requests: meter.total().metadata.reads,
                    bytes: meter.total().bytes_received,
                    peak_mb: peak_megabytes().unwrap_or_default() as u64,
                })
            }
            Self::Maintain { key_memory_mb } => {
                let room = KeyRoom { memory: key_memory_mb * 1_000_000, ..KeyRoom::default() };
                json!(Maintainer::new(&open(bucket)).with_room(room).run(terminated()).await?)
            }
            Self::Flood(callers) => json!(callers.run(open(bucket)).await?),
            Self::Giant { files } => json!(giant(&open(bucket), &meter, files).await?),
            Self::Merge { keys, basis } => json!(merge(&open(bucket), &meter, keys, basis).await?),
        };
        println!("{figures}");
        Ok(())
    }
}

async fn giant(lake: &Lake, meter: &Meter, files: u64) -> Result<Committed> {
    let table = lake.table(&table_name(0)).await?;
    let phantoms = Phantoms::of(&table).await?;
    let add = (0..files).map(|number| phantoms.numbered(number, rand::random_range(0..1000)));
    let change = Change { add: add.collect(), ..Change::default() };
    timed(meter, async { Ok(table.commit_change(change, None).await?.version) }).await
}

/// The clock starts once the rows are uploaded, and covers the upload of the keys.
async fn merge(lake: &Lake, meter: &Meter, keys: u64, basis: Version) -> Result<Committed> {
    let table = lake.table(&table_name(0)).await?;
    let lot = Lot::whole(0, 0..keys.div_ceil(BLOCK));
    let staged = table.stage(lot.by_key(0, 8)?).await?;
    let commit = async {
        let (objects, id) = (lake.logs().objects(), table.id());
        let (kill, keys) = futures::try_join!(
            attach_ids(objects, id, (0..keys).collect()),
            attach_keys(objects, id, key_hashes(u64::MAX - keys..u64::MAX)),
        )?;
        let add = staged.files.into_iter().collect();
        let change = Change { operation: Operation::Upsert, add, kill, keys, ..Change::default() };
        let basis = Basis { version: basis, read: None, seen: None };
        Ok(table.commit_change(change, Some(basis)).await?.version)
    };
    timed(meter, commit).await
}

async fn timed(meter: &Meter, commit: impl Future<Output = Result<Version>>) -> Result<Committed> {
    let (began, before) = (wall_clock(), meter.total().metadata);
    let version = commit.await?;
    let bill = meter.total().metadata.less(before);
    Ok(Committed { began, ended: wall_clock(), version, requests: bill.reads + bill.writes })
}

impl Site {
    /// Has a new process make each plan, and sums them up. Counts are medians.
    pub(super) async fn plans(&self, jobs: impl Iterator<Item = Job>) -> Result<Value> {
        let plans = stream::iter(jobs).map(async |job| self.in_new_process(&job).await);
        let plans: Vec<Planned> = plans.buffered(PLANS_AT_ONCE).try_collect().await?;
        // Every filter is for a row that exists. A plan that lost it would be quick indeed.
        ensure!(plans.iter().all(|plan| plan.files > 0), "a plan found no file");
        let of = |figure: fn(&Planned) -> u64, share| quantile(plans.iter().map(figure), share);
        Ok(json!({
            "ms": [of(|plan| plan.ms, 0.5), of(|plan| plan.ms, 1.0)],
            "kb": [of(|plan| plan.bytes, 0.5) / 1000, of(|plan| plan.bytes, 1.0) / 1000],
            "gets": of(|plan| plan.requests, 0.5),
            "files": of(|plan| plan.files, 0.5),
            "peak_mb": of(|plan| plan.peak_mb, 1.0),
        }))
    }
}
