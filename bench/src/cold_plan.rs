//! How long a new process takes to plan a scan of a large table. `peers/run.py plan` is its match.

use std::time::Instant;

use anyhow::{Result, ensure};
use ledgerline::{Lake, Options, ScanOptions};
use ledgerline_bucket::Env;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::meter::Meter;
use crate::past::{Past, ROWS};
use crate::plan::connect;
use crate::preload::{FIRST_DAY, FIRST_ID, preload};
use crate::rows::table_name;
use crate::stage::{Store, myself, resident_megabytes};
use crate::workload::Workload;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Live files, a thousand to a partition. They are metadata only.
    #[arg(long, default_value_t = 1_000_000)]
    files: u64,
    #[arg(long, default_value_t = 5)]
    repeats: usize,
    /// Overrides a setting, such as store.profile=express.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Planned {
    ms: u64,
    files_planned: usize,
    requests: u64,
    bytes_read: u64,
    memory_mb: Option<u64>,
}

pub async fn compare(Args { files, repeats, settings }: Args) -> Result<()> {
    let shape = [format!("history.commits={files}"), "history.compact_every=0".to_owned()];
    let workload = Workload::load("base", &[&shape[..], &settings].concat())?;
    let store = Store::start(&workload.store)?;
    preload(&workload, store.connect()?).await?;
    store.slow_down(&workload.store).await?;

    let (middle, mut figures) = (files / 2, json!({ "peer": "ledgerline", "files": files }));
    let day = FIRST_DAY + (middle / Past::of(&workload).spell) as i64;
    for (column, value) in [("day", day), ("id", FIRST_ID + (middle * ROWS) as i64)] {
        let mut command = myself()?;
        command.envs(store.environment());
        command.args(["plan-once", store.lake(), &format!("{column} = {value}")]);
        let run = |_| {
            let output = command.output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            Ok(serde_json::from_slice::<Planned>(&output.stdout)?)
        };
        let mut runs = (0..repeats.max(1)).map(run).collect::<Result<Vec<_>>>()?;
        runs.sort_by_key(|run| run.ms);
        let all: Vec<_> = runs.iter().map(|run| run.ms).collect();
        figures[column] = json!({ "median": runs[runs.len() / 2], "all_ms": all });
    }
    println!("{figures}");
    Ok(())
}

pub async fn once(lake: &str, filter: &str) -> Result<()> {
    let (began, meter) = (Instant::now(), Meter::default());
    let lake = Lake::new(meter.wrap(connect(lake)?), Env::system(), Options::default());
    let scan = lake.table(&table_name(0)).await?.scan(ScanOptions::matching(filter)).await?;
    let files_planned = scan.plan().await?.files.len();
    let planned = Planned {
        ms: began.elapsed().as_millis() as u64,
        files_planned,
        requests: meter.total().metadata.reads,
        bytes_read: meter.total().bytes_received,
        memory_mb: resident_megabytes(std::process::id()).map(|megabytes| megabytes as u64),
    };
    println!("{}", serde_json::to_string(&planned)?);
    Ok(())
}
