//! How many keys a second some maintainers resolve between them, each on a core of its own.
//!
//! The table has no compaction and no key index, so that resolving is all they do.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline::{Table, Target};
use ledgerline_format::Shards;
use rustix::process::Signal;
use serde_json::json;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::streams::Relays;
use super::{Job, Site, open, quantile, report};
use crate::keyed;
use crate::preload::preload;
use crate::rows::table_name;
use crate::stage::{resident_megabytes, signal};

/// Each has its own keys, so the order of their commits does not matter.
const WRITERS: u64 = 16;
const COMMIT_KEYS: u64 = 20_000;
/// So many changes in a row must be resolved within that time, before the maintainers count as ready.
const PROMPT: (u32, Duration) = (12, Duration::from_secs(1));
const LONGEST_WAIT: Duration = Duration::from_mins(5);
const POLL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 100_000_000)]
    rows: u64,
    /// How many there are, in turn.
    #[arg(long, value_delimiter = ',', default_value = "1,2,4")]
    maintainers: Vec<u32>,
    /// Each one's memory for keys. At 30 bytes a row, the others go to disk.
    #[arg(long, default_value_t = 500)]
    key_memory_mb: u64,
    /// How many keys each burst upserts. Writers are slowed above 4 million.
    #[arg(long, default_value_t = 3_200_000)]
    keys: u64,
    #[arg(long, default_value_t = 3)]
    bursts: u32,
}

/// Upserts, and remembers the tag of each key's last row.
#[derive(Clone)]
struct Stream {
    table: Table,
    tags: Arc<[AtomicU32]>,
}

pub async fn resolve(args: Args, settings: &[String]) -> Result<()> {
    let site =
        Site::start(&[format!("changes.rows={}", args.rows), "history.days=0".into()], settings)?;
    preload(&site.workload, site.store.connect()?).await?;
    site.slow_down().await?;
    let _relays = Relays::start(&site, 1).await?;
    let table = open(site.store.connect()?).table(&table_name(0)).await?;
    let off = ["auto-compact", "key-index"].map(|name| (name.into(), Some("false".into())));
    table.configure(None, None, None, off.into()).await?;
    let stream = Stream { table, tags: (0..args.rows).map(|_| AtomicU32::new(0)).collect() };

    let (job, mut running) = (Job::Maintain { key_memory_mb: args.key_memory_mb }, Vec::new());
    for count in args.maintainers {
        while running.len() < count as usize {
            running.push(site.on_one_core(&job, running.len())?);
        }
        let began = Instant::now();
        timeout(LONGEST_WAIT, stream.until_shared_by(count)).await??;
        let (ready_s, mut rates) = (began.elapsed().as_secs(), Vec::new());
        for _ in 0..args.bursts {
            timeout(LONGEST_WAIT, stream.until_shared_by(count)).await??;
            rates.push(timeout(LONGEST_WAIT, stream.burst(args.keys, &running)).await??);
        }
        let memory = running.iter().filter_map(|child| resident_megabytes(child.id()?));
        let figures = json!({
            "maintainers": count,
            "ready_s": ready_s,
            "keys_per_s": ([0.0, 0.5, 1.0].map(|share| quantile(rates.clone(), share))),
            "heap_mb": memory.map(|megabytes| megabytes as u64).max(),
        });
        report("resolved", figures);
    }
    stream.check().await
}

impl Site {
    /// Starts a job that may run only on one core. Neighbouring numbers may be threads of the same one.
    fn on_one_core(&self, job: &Job, number: usize) -> Result<Child> {
        let (inner, mut command) = (self.command(job)?.into_std(), Command::new("taskset"));
        command.args(["--cpu-list", &(2 * number).to_string()]);
        command.arg(inner.get_program()).args(inner.get_args());
        command.envs(self.store.environment()).kill_on_drop(true);
        command.spawn().context("this trial needs taskset")
    }
}

impl Stream {
    async fn upsert(&self, writer: u64) -> Result<()> {
        let (own, tag) = (self.tags.len() as u64 / WRITERS, rand::random::<u32>());
        let places = rand::seq::index::sample(&mut rand::rng(), own as usize, COMMIT_KEYS as usize);
        let numbers = Vec::from_iter(places.iter().map(|place| place as u64 * WRITERS + writer));
        self.table.upsert(keyed::rows(numbers.clone(), tag.into())?).await?;
        numbers.iter().for_each(|number| self.tags[*number as usize].store(tag, Relaxed));
        Ok(())
    }

    /// Waits until no change is unresolved. Gives how many shards the widest of the last resolves had.
    async fn until_resolved(&self) -> Result<u32> {
        let logs = self.table.lake().logs();
        loop {
            let head = logs.glance(&logs.log(self.table.id())).await?;
            if head.state.table.lag.is_none() {
                let all = (0..Shards::COUNT).map(|shard| [shard].into_iter().collect());
                let lasts = all.map(|shard| head.state.table.last_resolve_of(shard));
                return Ok(lasts.counts().into_values().max().unwrap_or(0) as u32);
            }
            sleep(POLL).await;
        }
    }

    /// Streams until so many maintainers each resolve their own share, and do so promptly.
    async fn until_shared_by(&self, count: u32) -> Result<()> {
        let mut prompt = 0;
        while prompt < PROMPT.0 {
            try_join_all([0, 1].map(|writer| self.upsert(writer))).await?;
            let most = timeout(PROMPT.1, self.until_resolved()).await.unwrap_or(Ok(u32::MAX))?;
            prompt = if most <= Shards::COUNT.div_ceil(count) { prompt + 1 } else { 0 };
        }
        Ok(())
    }

    /// The keys a second at which a backlog is resolved. The maintainers are frozen while it is written,
    /// or the writers would set the pace.
    async fn burst(&self, keys: u64, maintainers: &[Child]) -> Result<u64> {
        let tell = |what| maintainers.iter().filter_map(Child::id).for_each(|id| signal(id, what));
        let commits = keys.div_ceil(WRITERS * COMMIT_KEYS);
        tell(Signal::STOP);
        let writers = (0..WRITERS).map(|writer| {
            let stream = self.clone();
            tokio::spawn(async move {
                for _ in 0..commits {
                    stream.upsert(writer).await?;
                }
                anyhow::Ok(())
            })
        });
        try_join_all(writers).await?.into_iter().collect::<Result<()>>()?;
        let began = Instant::now();
        tell(Signal::CONT);
        self.until_resolved().await?;
        Ok(((commits * WRITERS * COMMIT_KEYS) as f64 / began.elapsed().as_secs_f64()) as u64)
    }

    /// Every key has one row, which is its last.
    async fn check(&self) -> Result<()> {
        let view = self.table.view(Target::Latest).await?;
        let (mut batches, mut seen) =
            (view.scan(None, None)?.stream(), vec![false; self.tags.len()]);
        while let Some(batch) = batches.try_next().await? {
            for row in keyed::read(&batch)? {
                let number = row.number as usize;
                ensure!(!std::mem::replace(&mut seen[number], true), "{row:?} is doubled");
                let is_last = row.tag == u64::from(self.tags[number].load(Relaxed));
                ensure!(row.is_intact && is_last, "{row:?} is not its key's last row");
            }
        }
        ensure!(seen.iter().all(|is_seen| *is_seen), "a row is lost");
        report("checked", json!({ "rows": seen.len() }));
        Ok(())
    }
}
