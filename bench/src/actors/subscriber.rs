//! Subscribers, each with a lake of its own. They decode every row, and write down its digest.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::UInt64Type;
use futures::TryStreamExt;
use ledgerline::{Changes, Error, Lake, SubscribeOptions, Subscription};

use super::{Process, together};
use crate::past::TICKS;
use crate::record::{Received, Record};
use crate::rows::{Digest, table_name};

/// By then the relays are on the roster.
const BEGIN_S: f64 = -1.0;
/// Once the run is over, a subscriber ends if nothing has come for this long.
const QUIET_S: f64 = 4.0;

pub async fn subscribers(process: &Arc<Process>) -> Result<()> {
    let numbers = process.part.share(process.plan.workload.subscribers.count);
    together(numbers.map(|number| subscriber(process.clone(), number))).await
}

async fn subscriber(process: Arc<Process>, number: usize) -> Result<()> {
    let (plan, past, lake) = (&process.plan, &process.past, process.lake()?);
    let table = plan.workload.subscribers.table(number, plan.workload.lake.tables);
    let mut after = past.version(table, TICKS) + u64::from(past.loaded(table).is_some());
    process.recorder.write(&Record::Subscribed {
        subscriber: number,
        table,
        after,
        process: process.part.name(),
    });
    plan.sleep_until(BEGIN_S).await;
    let mut subscription = None;
    loop {
        let end = plan.now().max(plan.workload.duration_s) + QUIET_S;
        let received = tokio::select! {
            received = receive(&lake, table, after, &mut subscription) => received,
            () = plan.sleep_until(end) => return Ok(()),
        };
        match received {
            Ok((through, commits)) => {
                let received = Received { at: plan.now(), through, commits };
                process.recorder.write(&Record::Received(number, received));
                after = through;
            }
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable(_))) => {
                subscription = None;
                plan.sleep_until(plan.now() + 0.5).await;
            }
            Err(error) => return Err(error),
        }
    }
}

async fn receive(
    lake: &Lake,
    table: usize,
    after: u64,
    subscription: &mut Option<Subscription>,
) -> Result<(u64, Vec<(u64, Digest)>)> {
    let subscription = match subscription {
        Some(subscription) => subscription,
        None => {
            let options = SubscribeOptions { after: Some(after), ..SubscribeOptions::default() };
            subscription.insert(lake.table(&table_name(table)).await?.subscribe(options).await?)
        }
    };
    let changes = subscription.next().await?;
    Ok((changes.through(), digests(&changes).await?))
}

async fn digests(changes: &Changes) -> Result<Vec<(u64, Digest)>> {
    let (mut batches, mut commits) = (changes.stream(), Vec::<(u64, Digest)>::new());
    while let Some(batch) = batches.try_next().await? {
        let (version, digest) = (version_of(&batch)?, Digest::of_values(&batch)?);
        match commits.last_mut() {
            Some((last, sum)) if *last == version => *sum = *sum + digest,
            _ => commits.push((version, digest)),
        }
    }
    Ok(commits)
}

/// The commit that inserted all the rows of a batch.
fn version_of(batch: &RecordBatch) -> Result<u64> {
    let versions = batch["_commit_version"].as_primitive::<UInt64Type>().values();
    let version = *versions.first().context("a batch is empty")?;
    let (kinds, rest) = batch["_change_type"].as_string::<i32>().value_data().as_chunks();
    let are_inserts = rest.is_empty() && kinds.iter().all(|kind| kind == b"insert");
    ensure!(are_inserts && versions.iter().all(|it| *it == version), "{version} is no append");
    Ok(version)
}
