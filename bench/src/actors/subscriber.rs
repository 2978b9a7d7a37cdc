//! Follows the hottest table, reads every row, and writes down when it had each batch of commits.

use std::time::Duration;

use anyhow::Result;
use arrow::array::AsArray;
use arrow::datatypes::UInt64Type;
use futures::TryStreamExt;
use ledgerline::{Changes, SubscribeOptions};
use tokio::time::timeout;

use super::Process;
use crate::record::{Delivery, Record};
use crate::rows::{Digest, table_name};

/// After the run's time, so long without a commit means that the writers are done.
const SILENCE: Duration = Duration::from_secs(3);

pub async fn subscribe(process: &Process) -> Result<()> {
    let (plan, table) = (&process.plan, process.lake()?.table(&table_name(0)).await?);
    let mut subscription = table.subscribe(SubscribeOptions::default()).await?;
    loop {
        let changes = match timeout(SILENCE, subscription.next()).await {
            Ok(changes) => changes?,
            Err(_) if plan.now() < plan.workload.duration_s => continue,
            Err(_) if table.version().await? == subscription.through() => return Ok(()),
            Err(_) => continue,
        };
        let (after, through, digest) = (changes.after(), changes.through(), read(&changes).await?);
        let (subscriber, at) = (process.part.index, plan.now());
        process.recorder.write(&Record::Delivery(Delivery {
            subscriber,
            after,
            through,
            at,
            digest,
        }));
    }
}

async fn read(changes: &Changes) -> Result<Digest> {
    let (mut batches, mut digest, mut last) = (changes.stream(), Digest::default(), 0);
    while let Some(batch) = batches.try_next().await? {
        let [.., kinds, versions, _] = batch.columns() else {
            anyhow::bail!("columns are missing")
        };
        let versions = versions.as_primitive::<UInt64Type>().values();
        let is_in_order = versions.is_sorted() && versions.first().is_none_or(|it| *it >= last);
        let are_inserts = kinds.as_string::<i32>().iter().all(|kind| kind == Some("insert"));
        anyhow::ensure!(is_in_order && are_inserts, "the changes after {last} are not as written");
        last = versions.last().copied().unwrap_or(last);
        digest = digest + Digest::of_batch(&batch, |row| versions[row])?;
    }
    Ok(digest)
}
