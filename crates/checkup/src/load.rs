//! Many writers append to one table through a relay, beside a maintainer, all in this process.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use ledgerline::arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use ledgerline::arrow::datatypes::Int64Type;
use ledgerline::{Commit, Error, Lake, Result, ScanOptions, Table, TableOptions};
use ledgerline_format::layout;
use ledgerline_maintain::Maintainer;
use ledgerline_relay::http;
use ledgerline_serve::Listen;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tokio::sync::{OnceCell, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Promise;
use crate::scratch::Scratch;
use crate::tally::Requests;

const TABLE: &str = "check";
/// With three random numbers in each, a commit has about 30 kB.
const ROWS: i64 = 1000;

/// The commits to offer.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// For how long to offer commits.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..=3600))]
    pub seconds: u32,
    /// How many a second. Each has about 30 kB.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub rate: u32,
    /// How many writers share them. Each has connections of its own.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=5000))]
    pub writers: u32,
}

/// What the commits took. A wait runs from when one was due, and a writer's first opens the table.
#[derive(Debug, Serialize)]
pub struct Measured {
    /// How many were offered.
    pub offered: usize,
    /// How many were acknowledged.
    pub saved: usize,
    /// The median wait of those.
    pub p50_ms: f64,
    /// The wait that one in a hundred of them passed.
    pub p99_ms: f64,
    /// The longest.
    pub max_ms: f64,
    /// Those of the writers, the relay and the maintainer meanwhile.
    pub requests: Requests,
    /// What those would cost for a million commits, at the prices of Amazon's S3 Standard.
    pub dollars_per_million: f64,
}

/// By its number, each call's wait and its result.
type Calls = BTreeMap<u32, (Duration, Result<Commit>)>;

impl Load {
    pub(crate) async fn run(&self, scratch: &Scratch) -> Result<(Measured, [Promise; 2])> {
        let (lake, upkeep) = (scratch.lake()?, Maintainer::new(&scratch.lake()?));
        lake.create_table(TABLE, &rows(0)?.schema(), &TableOptions::default()).await?;
        let (running, ended) = oneshot::channel::<()>();
        let ended = ended.map(drop).shared();
        let args = http::Args { listen: Listen::loopback(), advertise: None };
        let relay =
            http::serve(scratch.objects()?, args, Some(ledgerline_data::file_keys), ended.clone());
        let offer = async {
            let _running = running;
            let objects = lake.logs().objects();
            objects.in_time(await_relay(&lake)).await?;
            let before = scratch.requests();
            Ok((self.offer(scratch).await?, scratch.requests().since(before)))
        };
        let ((), _, (calls, requests)) = tokio::try_join!(relay, upkeep.run(ended), offer)?;

        let failure = calls.values().find_map(|(_, result)| result.as_ref().err());
        let reader = scratch.lake()?.table(TABLE).await?;
        let promises = [
            Promise { promise: "Every commit is saved", breach: failure.map(Error::to_string) },
            Promise {
                promise: "A new reader finds each at its version, and its rows once",
                breach: audit(&reader, &calls)
                    .await
                    .unwrap_or_else(|error| Some(error.to_string())),
            },
        ];
        Ok((measure(&calls, requests), promises))
    }

    async fn offer(&self, scratch: &Scratch) -> Result<Calls> {
        let writer = |_| Ok(Arc::new((scratch.lake()?, OnceCell::new())));
        let writers = (0..self.writers).map(writer).collect::<Result<Vec<_>>>()?;
        let (start, mut calls) = (Instant::now(), JoinSet::new());
        for (number, writer) in (0..self.seconds * self.rate).zip(writers.iter().cycle().cloned()) {
            let due = start + Duration::from_secs(number.into()) / self.rate;
            sleep_until(due).await;
            calls.spawn(async move {
                let (lake, table) = &*writer;
                let append = async {
                    table.get_or_try_init(|| lake.table(TABLE)).await?.append(rows(number)?).await
                };
                let result = append.await;
                (number, (due.elapsed(), result))
            });
        }
        Ok(calls.join_all().await.into_iter().collect())
    }
}

async fn await_relay(lake: &Lake) -> Result<()> {
    let objects = lake.logs().objects();
    while objects.get(layout::ROSTER, None, ledgerline_bucket::Hedging::Normal).await?.is_none() {
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

fn rows(number: u32) -> Result<RecordBatch> {
    let mut dice = SmallRng::seed_from_u64(number.into());
    let mut random = || Arc::new(Int64Array::from_iter_values((0..ROWS).map(|_| dice.random())));
    let call = Arc::new(Int64Array::from_value(number.into(), ROWS as usize));
    let columns: [(_, ArrayRef); 4] =
        [("call", call), ("a", random()), ("b", random()), ("c", random())];
    RecordBatch::try_from_iter(columns).map_err(|error| Error::InvalidInput(error.to_string()))
}

/// What the table has that it should not, or lacks.
async fn audit(table: &Table, calls: &Calls) -> Result<Option<String>> {
    let history = table.history(usize::MAX).await?;
    let logged = BTreeMap::from_iter(history.iter().map(|entry| (entry.version, entry.id)));
    let options = ScanOptions { columns: Some(vec!["call".to_owned()]), ..ScanOptions::default() };
    let (mut batches, mut counts) = (table.scan(options).await?.stream(), BTreeMap::new());
    while let Some(batch) = batches.try_next().await? {
        for number in batch.column(0).as_primitive::<Int64Type>().values() {
            *counts.entry(*number).or_insert(0) += 1;
        }
    }
    Ok(calls.iter().find_map(|(number, (_, result))| {
        let rows = counts.get(&i64::from(*number)).copied().unwrap_or(0);
        let is_right = match result {
            Ok(commit) => rows == ROWS && logged.get(&commit.version) == Some(&commit.id),
            Err(Error::CommitUnknown(_)) => rows == ROWS || rows == 0,
            Err(_) => rows == 0,
        };
        (!is_right)
            .then(|| format!("call {number} got {result:?}, and the table has {rows} of its rows"))
    }))
}

fn measure(calls: &Calls, requests: Requests) -> Measured {
    let mut waits = Vec::from_iter(calls.values().filter(|it| it.1.is_ok()).map(|it| it.0));
    waits.sort_unstable();
    let at = |percent: usize| {
        let wait = waits.get((waits.len() * percent).div_ceil(100).saturating_sub(1));
        wait.map_or(f64::NAN, |wait| wait.as_micros() as f64 / 1e3)
    };
    Measured {
        offered: calls.len(),
        saved: waits.len(),
        p50_ms: at(50),
        p99_ms: at(99),
        max_ms: at(100),
        requests,
        dollars_per_million: requests.dollars() * 1e6 / waits.len() as f64,
    }
}
