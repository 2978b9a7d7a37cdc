//! Trials with very many files, none of which exist. `peers/run.py plan` is the match of the plans.

use std::time::{Duration, Instant};

use anyhow::Result;
use ledgerline::{Table, Target};
use ledgerline_format::{Basis, Change, IdSet, Operation};
use ledgerline_manifest::attach_ids;
use serde_json::json;
use tokio::time::sleep;

use super::jobs::Committed;
use super::streams::{Relays, Streams};
use super::{Job, Site, open, quantile, report};
use crate::meter::Meter;
use crate::past::ROWS;
use crate::plan::wall_clock;
use crate::preload::{FIRST_DAY, FIRST_ID, Phantoms, preload};
use crate::rows::table_name;

const FILES_PER_DAY: u64 = 1000;
/// Files or dead rows in a commit, while the table is built.
const BATCH: u64 = 100_000;
const CHECKPOINTS: usize = 12;
const TAKEOVERS: usize = 3;
/// How long the streams are watched after each event.
const AFTERMATH: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Live files, a thousand to a partition.
    #[arg(long, default_value_t = 1_000_000)]
    files: u64,
    /// Gives each file a random partition. Otherwise partitions follow load order.
    #[arg(long)]
    scattered: bool,
    /// Rows to delete, all over the table, before planning again.
    #[arg(long, default_value_t = 3_000_000)]
    dead_rows: u64,
    /// Stops after the first plans.
    #[arg(long)]
    plans_only: bool,
    /// New processes for each filter.
    #[arg(long, default_value_t = 21)]
    repeats: usize,
}

pub async fn files(args: Args, settings: &[String]) -> Result<()> {
    let site = Site::start(&[], settings)?;
    preload(&site.workload, site.store.connect()?).await?;
    let keeper = Keeper::open(&site).await?;
    keeper.load(&args).await?;
    site.slow_down().await?;
    plans(&site, &args, "").await?;
    if args.plans_only {
        return Ok(());
    }

    site.store.speed_up().await;
    for _ in 0..args.dead_rows.div_ceil(BATCH) {
        keeper.commit(keeper.deletion(&args, BATCH.min(args.dead_rows)).await?).await?;
        keeper.checkpoint().await?;
    }
    site.slow_down().await?;
    plans(&site, &args, "_with_dead_rows").await?;
    Keeper::open(&site).await?.checkpoints(&args).await?;
    takeovers(&site).await
}

async fn plans(site: &Site, args: &Args, suffix: &str) -> Result<()> {
    let days = args.files.div_ceil(FILES_PER_DAY);
    for (column, first, values) in [("day", FIRST_DAY, days), ("id", FIRST_ID, args.files * ROWS)] {
        let jobs = (0..args.repeats).map(|_| {
            let filter = (column.to_owned(), first + rand::random_range(0..values) as i64);
            Job::Plan { filter, version: None, as_of: None }
        });
        report(&format!("by_{column}{suffix}"), site.plans(jobs).await?);
    }
    Ok(())
}

/// Kills the table's relay again and again. Each successor has never opened the table.
async fn takeovers(site: &Site) -> Result<()> {
    let mut relays = Relays::start(site, TAKEOVERS + 1).await?;
    let (streams, mut kills) = (Streams::start(site).await?, Vec::new());
    for _ in 0..TAKEOVERS {
        kills.push(relays.kill_owner().await?);
        sleep(AFTERMATH).await;
    }
    let appends = streams.stop().await?;
    let after = |kill: &f64| appends.during(kill - 0.5..kill + AFTERMATH.as_secs_f64());
    report("takeovers", kills.iter().map(after).collect());
    Ok(())
}

/// Changes the table, and checkpoints it when told to.
struct Keeper {
    table: Table,
    phantoms: Phantoms,
    meter: Meter,
}

impl Keeper {
    async fn open(site: &Site) -> Result<Self> {
        let meter = Meter::default();
        let table = open(meter.wrap(site.store.connect()?)).table(&table_name(0)).await?;
        Ok(Self { phantoms: Phantoms::of(&table).await?, table, meter })
    }

    async fn load(&self, args: &Args) -> Result<()> {
        let began = Instant::now();
        for first in (0..args.files).step_by(BATCH as usize) {
            self.commit(self.addition(args, first..args.files.min(first + BATCH))).await?;
        }
        self.checkpoint().await?;
        let files = self.table.view(Target::Latest).await?.log_view().totals().await?.files;
        eprintln!("Loaded {files} files in {:.1?}", began.elapsed());
        Ok(())
    }

    /// What a checkpoint costs after each kind of change: the median, the mean and the most.
    async fn checkpoints(&self, args: &Args) -> Result<()> {
        for kind in ["300_new_files", "100_removals", "10000_dead_rows"] {
            let mut costs = Vec::new();
            for round in 0..CHECKPOINTS as u64 {
                let first = args.files + round * 300;
                let change = match kind {
                    "300_new_files" => self.addition(args, first..first + 300),
                    "100_removals" => Change {
                        operation: Operation::Delete,
                        remove: scattered(100, args.files),
                        ..Change::default()
                    },
                    _ => self.deletion(args, 10_000).await?,
                };
                self.commit(change).await?;
                let (began, before) = (Instant::now(), self.meter.total());
                self.checkpoint().await?;
                let after = self.meter.total();
                costs.push([
                    (after.metadata_bytes_sent - before.metadata_bytes_sent) / 1000,
                    (after.bytes_received - before.bytes_received) / 1000,
                    began.elapsed().as_millis() as u64,
                ]);
            }
            let [written, read, ms] = [0, 1, 2].map(|figure| {
                let all = || costs.iter().map(|cost| cost[figure]);
                [
                    quantile(all(), 0.5),
                    all().sum::<u64>() / costs.len() as u64,
                    quantile(all(), 1.0),
                ]
            });
            let figures = json!({ "kb_written": written, "kb_read": read, "ms": ms });
            report(&format!("checkpoint_{kind}"), figures);
        }
        Ok(())
    }

    fn addition(&self, args: &Args, numbers: std::ops::Range<u64>) -> Change {
        let day = |number| match args.scattered {
            true => rand::random_range(0..args.files.div_ceil(FILES_PER_DAY)),
            false => number / FILES_PER_DAY,
        };
        let add = numbers.map(|number| self.phantoms.numbered(number, day(number)));
        Change { add: add.collect(), ..Change::default() }
    }

    async fn deletion(&self, args: &Args, rows: u64) -> Result<Change> {
        let (objects, rows) =
            (self.table.lake().logs().objects(), scattered(rows, args.files * ROWS));
        let kill = attach_ids(objects, self.table.id(), rows).await?;
        Ok(Change { operation: Operation::Delete, kill, ..Change::default() })
    }

    async fn commit(&self, change: Change) -> Result<()> {
        let basis = Basis { version: self.table.version().await?, read: None, seen: None };
        self.table.commit_change(change, Some(basis)).await?;
        Ok(())
    }

    async fn checkpoint(&self) -> Result<()> {
        let writer = self.table.lake().writer();
        let log = writer.logs().log(self.table.id());
        loop {
            let head = log.refresh().await?;
            let covered = head.state.checkpoints.newest().map(|newest| newest.mark);
            // One that the committer began by itself may come first, and cover less.
            if covered == Some(head.state.table.mark)
                || writer.checkpoint(&log, &head).await?.is_some()
            {
                return Ok(());
            }
        }
    }
}

fn scattered(count: u64, below: u64) -> IdSet {
    (0..count).map(|_| rand::random_range(0..below)).collect()
}

#[derive(Debug, clap::Args)]
pub struct GiantArgs {
    /// The files of each giant commit.
    #[arg(long, num_args = 1.., default_values_t = [30_000, 300_000, 300_000, 750_000])]
    files: Vec<u64>,
}

pub async fn giant(GiantArgs { files }: GiantArgs, settings: &[String]) -> Result<()> {
    let site = Site::start(&[], settings)?;
    preload(&site.workload, site.store.connect()?).await?;
    site.slow_down().await?;
    let _relays = Relays::start(&site, 1).await?;
    let (streams, mut giants) = (Streams::start(&site).await?, Vec::new());
    let began = wall_clock();
    sleep(AFTERMATH).await;
    for files in files {
        giants.push((files, site.in_new_process::<Committed>(&Job::Giant { files }).await?));
        sleep(AFTERMATH).await;
    }
    let appends = streams.stop().await?;
    report("appends_before", appends.during(began..began + AFTERMATH.as_secs_f64()));
    for (files, Committed { began, ended, .. }) in giants {
        let appends = appends.during(began..ended + AFTERMATH.as_secs_f64());
        let ms = ((ended - began) * 1e3) as u64;
        report("giant", json!({ "files": files, "ms": ms, "appends": appends }));
    }
    Ok(())
}
