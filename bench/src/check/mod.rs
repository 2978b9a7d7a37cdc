//! Reads the lake afresh after a run, and holds it against the records.

mod audit;

use std::pin::pin;

use anyhow::{Context, Result};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Operation, TableView, Target};
use ledgerline_format::{Change, Value};

pub use self::audit::Verdict;
use self::audit::{Found, audit};
use crate::past::{Past, TICKS};
use crate::plan::{Plan, connect};
use crate::record::Records;
use crate::rows::{Tag, Tally, table_name};

const TABLES_AT_ONCE: usize = 128;

pub async fn check(plan: &Plan, records: &Records, skew: f64) -> Result<Verdict> {
    let (past, lake) = (Past::of(&plan.workload), plan.open(connect(&plan.lake)?)?);
    let cut = lake.logs().cut().await?;
    let inspections = (0..plan.workload.lake.tables).map(|rank| {
        let (lake, cut, base) = (lake.clone(), cut.clone(), past.version(rank, TICKS));
        let inspection = tokio::spawn(async move {
            let table = lake.table_in(&cut, &table_name(rank))?;
            let view = TableView::new(table.clone(), cut.view(table.id(), Target::Latest).await?);
            inspect(&view, base).await
        });
        async move { inspection.await?.with_context(|| format!("cannot read table t{rank}")) }
    });
    let found: Vec<_> = stream::iter(inspections).buffered(TABLES_AT_ONCE).try_collect().await?;
    Ok(audit(&past, records, &found, skew))
}

async fn inspect(view: &TableView, base: u64) -> Result<Found> {
    let logs = view.table().lake().logs();
    let log = logs.log(view.table().id());
    let head = logs.settled(&log).await?;
    let (expired, mut commits) = (head.state.fence.oldest, Vec::new());
    let mut batches = pin!(log.commits(&head, base.max(expired) + 1..=view.version()));
    while let Some(batch) = batches.try_next().await? {
        for commit in batch {
            commits.push((commit.mark.version, tag_of(view, &commit.change)?));
        }
    }
    Ok(Found { expired, commits, tally: tally(view).await? })
}

/// The tag that all the rows of a commit have, which the bounds of its files give away.
fn tag_of(view: &TableView, change: &Change) -> Result<Option<Tag>> {
    if matches!(change.operation, Operation::Compact | Operation::Alter) {
        return Ok(None);
    }
    let column = view.definition().fields.iter().find(|field| field.name == "tag");
    let bounds = change.add.iter().map(|file| file.bounds.clone()).reduce(|a, b| a.union(&b));
    let tags = column.zip(bounds.as_ref()).and_then(|(column, bounds)| bounds.get(column.id));
    match tags.map(|tags| (&tags.min, &tags.max)) {
        Some((Some(Value::Int(low)), Some(Value::Int(high)))) if low == high => {
            Ok(Some(*low as u64))
        }
        _ => anyhow::bail!("a commit holds rows that no one writer wrote: {change:?}"),
    }
}

async fn tally(view: &TableView) -> Result<Tally> {
    let (mut batches, mut tally) =
        (view.scan(None, Some("id >= 0".into()))?.stream(), Tally::default());
    while let Some(batch) = batches.try_next().await? {
        tally.add(&batch)?;
    }
    Ok(tally)
}
