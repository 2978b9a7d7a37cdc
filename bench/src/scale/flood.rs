//! A relay's own limit. Callers commit as fast as they are answered, and their files do not exist.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{try_join, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline::{Lake, Table, Version};
use ledgerline_commit::Edit;
use ledgerline_format::Change;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::streams::Relays;
use super::{Job, Site, open, quantile, report};
use crate::plan::wall_clock;
use crate::preload::{Phantoms, preload};
use crate::rows::table_name;

/// In this time every table is opened, and gets its first commits.
const WARM_UP_S: f64 = 10.0;
const OPENED_AT_ONCE: usize = 64;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Each commit goes to any of them, with even chances.
    #[arg(long, default_value_t = 1)]
    tables: usize,
    /// With more than 1, each commit is a transaction of so many tables.
    #[arg(long, default_value_t = 1)]
    parts: usize,
    /// How many relays share the tables.
    #[arg(long, default_value_t = 1)]
    relays: usize,
    /// How many threads each relay commits on. [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// How many commits are under way at once.
    #[arg(long, default_value_t = 4000)]
    callers: usize,
    /// The callers are spread over these.
    #[arg(long, default_value_t = 8)]
    processes: usize,
    /// How long to measure, after the warm-up.
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
}

/// The callers of one process, which share a handle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Callers {
    count: usize,
    tables: usize,
    parts: usize,
    /// In seconds since 1970.
    until: f64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Saved {
    table: usize,
    version: Version,
    began: f64,
    ended: f64,
}

pub async fn flood(args: Args, settings: &[String]) -> Result<()> {
    let Args { tables, parts, relays, threads, callers, processes, seconds } = args;
    ensure!(
        (1..=tables).contains(&parts) && (1..=callers).contains(&processes),
        "give each process a caller, and each part a table"
    );
    let site = Site::start(&[format!("lake.tables={tables}")], settings)?;
    preload(&site.workload, site.store.connect()?).await?;
    let before = versions(&site, tables).await?;
    site.slow_down().await?;
    let relay = Relays::with_threads(&site, relays, threads).await?;

    let from = wall_clock() + WARM_UP_S;
    let job =
        Job::Flood(Callers { count: callers / processes, tables, parts, until: from + seconds });
    let work = try_join_all((0..processes).map(|_| site.in_new_process::<Vec<Saved>>(&job)));
    let measure = async {
        sleep(Duration::from_secs_f64(WARM_UP_S)).await;
        let cpu = relay.cpu_seconds();
        sleep(Duration::from_secs_f64(seconds)).await;
        Ok(relay.cpu_seconds() - cpu)
    };
    let (saved, cpu) = try_join(work, measure).await?;
    let saved = saved.into_iter().concat();
    check(&saved, &before, &versions(&site, tables).await?)?;

    let measured = || saved.iter().filter(|it| (from..from + seconds).contains(&it.ended));
    let wait = |share| quantile(measured().map(|it| ((it.ended - it.began) * 1e3) as u64), share);
    let count = (measured().count() / parts) as f64;
    let figures = json!({
        "tables": tables,
        "relays": relays,
        "per_s": (count / seconds) as u64,
        "per_s_of_a_core": (count / cpu) as u64,
        "relay_cores": (cpu / seconds * 100.0).round() / 100.0,
        "p50": wait(0.5),
        "p99": wait(0.99),
    });
    report("flood", figures);
    Ok(())
}

/// Each table's latest version, as a new handle finds it.
async fn versions(site: &Site, tables: usize) -> Result<Vec<Version>> {
    let lake = open(site.store.connect()?);
    let version = async |rank| Ok(lake.table(&table_name(rank)).await?.version().await?);
    stream::iter(0..tables).map(version).buffered(OPENED_AT_ONCE).try_collect().await
}

/// The versions that a table gained must be exactly those that were acknowledged, once each.
fn check(saved: &[Saved], before: &[Version], after: &[Version]) -> Result<()> {
    let mut given = BTreeMap::<_, Vec<_>>::new();
    saved.iter().for_each(|it| given.entry(it.table).or_default().push(it.version));
    for (table, (before, after)) in before.iter().zip(after).enumerate() {
        let given = given.remove(&table).unwrap_or_default().into_iter().sorted();
        ensure!(given.eq(before + 1..=*after), "{} has other versions", table_name(table));
    }
    Ok(())
}

impl Callers {
    pub async fn run(self, lake: Lake) -> Result<Vec<Saved>> {
        let ready = async |rank| {
            let table = lake.table(&table_name(rank)).await?;
            anyhow::Ok((Phantoms::of(&table).await?, table))
        };
        let tables = stream::iter(0..self.tables).map(ready).buffered(OPENED_AT_ONCE);
        let tables: std::sync::Arc<[_]> = tables.try_collect::<Vec<_>>().await?.into();
        let callers = JoinSet::from_iter((0..self.count).map(|_| {
            let tables = tables.clone();
            async move { call(&tables, self.parts, self.until).await }
        }));
        callers.join_all().await.into_iter().flatten_ok().collect()
    }
}

async fn call(tables: &[(Phantoms, Table)], parts: usize, until: f64) -> Result<Vec<Saved>> {
    let mut saved = Vec::new();
    while wall_clock() < until {
        let chosen = rand::seq::index::sample(&mut rand::rng(), tables.len(), parts).into_vec();
        let edit = |rank: &usize| {
            let (phantoms, table) = &tables[*rank];
            let add = vec![phantoms.numbered(rand::random::<u32>().into(), 0)].into();
            let change = Some(Change { add, ..Change::default() }.into());
            Edit { table: table.id(), name: table.name().to_owned(), change, basis: None }
        };
        let (began, writer) = (wall_clock(), tables[0].1.lake().writer());
        let marks = writer.commit(chosen.iter().map(edit).collect()).await?.marks;
        let ended = wall_clock();
        let each = chosen.into_iter().zip(marks);
        saved.extend(each.map(|(table, it)| Saved { table, version: it.version, began, ended }));
    }
    Ok(saved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_that_is_lost_or_given_twice_fails_the_check() {
        let holds = |versions: &[Version]| {
            let saved = |&version| Saved { table: 0, version, began: 0.0, ended: 0.0 };
            check(&Vec::from_iter(versions.iter().map(saved)), &[4], &[6]).is_ok()
        };
        assert!(holds(&[6, 5]));
        assert!(!holds(&[5, 5]) && !holds(&[5]) && !holds(&[5, 6, 7]));
    }
}
