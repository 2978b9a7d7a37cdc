//! Trials on a table with a long history.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::time::sleep;

use super::jobs::Committed;
use super::streams::{Relays, Streams};
use super::{Job, Site, report};
use crate::past::{Past, TICKS};
use crate::plan::wall_clock;
use crate::preload::{FIRST_ID, preload};

/// How long the streams are watched with nothing else going on.
const ALONE: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1_000_000)]
    versions: u64,
    /// New processes of each kind.
    #[arg(long, default_value_t = 60)]
    repeats: usize,
}

pub async fn history(Args { versions, repeats }: Args, settings: &[String]) -> Result<()> {
    let site = Site::start(&[format!("history.commits={versions}")], settings)?;
    let dawn = preload(&site.workload, site.store.connect()?).await?;
    site.slow_down().await?;
    let _relays = Relays::start(&site, 1).await?;
    let streams = Streams::start(&site).await?;
    let began = wall_clock();

    let past = Past::of(&site.workload);
    let (last, age) = (past.version(0, TICKS), past.span(TICKS));
    let plan = |version: Option<u64>, as_of| {
        let row = rand::random_range(0..past.rows(version.unwrap_or(last)).max(1));
        Job::Plan { filter: ("id".to_owned(), FIRST_ID + row as i64), version, as_of }
    };
    let latest = (0..repeats).map(|_| plan(None, None));
    report("latest", site.plans(latest).await?);
    let by_version = (0..repeats).map(|_| plan(Some(rand::random_range(1..=last)), None));
    report("old_version", site.plans(by_version).await?);
    let by_time = (0..repeats).map(|_| {
        let share = rand::random_range(0.1..1.0);
        let row = rand::random_range(0..past.rows(past.version(0, (share * TICKS as f64) as u64)));
        let filter = ("id".to_owned(), FIRST_ID + row as i64);
        Job::Plan { filter, version: None, as_of: Some(dawn + age.mul_f64(share)) }
    });
    report("old_time", site.plans(by_time).await?);

    let ended = wall_clock();
    report("appends", streams.stop().await?.during(began..ended));
    Ok(())
}

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// The commits since the merge began. A tenth are upserts, unless history.upsert_every is set.
    #[arg(long, default_value_t = 1_000_000)]
    missed: u64,
    #[arg(long, default_value_t = 1_000_000)]
    keys: u64,
}

pub async fn merge(MergeArgs { missed, keys }: MergeArgs, settings: &[String]) -> Result<()> {
    // The merge has seen the commits whose rows it replaces.
    let seen = keys.div_ceil(crate::past::ROWS).next_multiple_of(1000);
    let history = [format!("history.commits={}", seen + missed), "history.upsert_every=10".into()];
    let site = Site::start(&history, settings)?;
    preload(&site.workload, site.store.connect()?).await?;
    site.slow_down().await?;
    let _relays = Relays::start(&site, 1).await?;
    let streams = Streams::start(&site).await?;
    let began = wall_clock();
    sleep(ALONE).await;
    let merge: Committed = site.in_new_process(&Job::Merge { keys, basis: seen }).await?;
    sleep(Duration::from_secs(1)).await;
    let appends = streams.stop().await?;
    let ms = ((merge.ended - merge.began) * 1e3) as u64;
    report(
        "merge",
        json!({ "ms": ms, "missed": merge.version - seen, "requests": merge.requests }),
    );
    report("appends_before", appends.during(began..merge.began));
    report("appends_meanwhile", appends.during(merge.began..merge.ended + 1.0));
    Ok(())
}
