//! Reads the lake afresh after a run, and holds it against the records.

mod audit;
mod lookups;
mod replay;
mod subscribers;
mod unresolved;

use std::pin::pin;

use anyhow::{Context, Result};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Lake, Operation, TableView, Target};
use ledgerline_format::{Change, Scope, Value};
use ledgerline_log::Cut;

pub use self::audit::Verdict;
use self::audit::{Found, audit, writes};
use self::replay::{Replay, Replayed};
use crate::between::between;
use crate::keyed::Keys;
use crate::past::{Past, TICKS};
use crate::plan::{Plan, connect};
use crate::record::Records;
use crate::rows::{Tag, Tally, table_name};

const TABLES_AT_ONCE: usize = 128;
/// A replay of this many keys takes 256 MB.
const KEYS_AT_ONCE: u64 = 1 << 26;

pub async fn check(plan: &Plan, records: &Records, skew: f64) -> Result<Verdict> {
    let (past, lake) = (Past::of(&plan.workload), plan.open(connect(&plan.lake)?)?);
    let cut = lake.logs().cut().await?;
    if let Some(keys) = Keys::of(&plan.workload) {
        let view = latest(&lake, &cut, 0).await?;
        let mut found = read_log(&view, 0).await?;
        found.sharded.extend(&records.sharded);
        let commits = writes(&past, records, 0, &found);
        let seen = records.reads.iter().flat_map(|read| read.seen.iter().flatten());
        let numbers = seen.clone().filter_map(|seen| Some(seen.key.as_ref()?.0)).collect();
        found.looked_up = lookups::Writes::of(&numbers, &keys, &commits);
        let spans = seen.filter_map(|seen| Some((seen.unresolved_from?, seen.version))).collect();
        found.unresolved = unresolved::digests(&keys, &commits, &spans);
        let replay = Replay::new(&keys, commits);
        found.replayed = Some(compare(&view, replay, keys.end()).await?);
        return Ok(audit(&past, records, &[found], skew));
    }
    let inspections = (0..plan.workload.lake.tables).map(|rank| {
        let (lake, cut, base) = (lake.clone(), cut.clone(), past.version(rank, TICKS));
        let inspection = tokio::spawn(async move {
            let view = latest(&lake, &cut, rank).await?;
            anyhow::Ok(Found { tally: tally(&view).await?, ..read_log(&view, base).await? })
        });
        async move { inspection.await?.with_context(|| format!("cannot read table t{rank}")) }
    });
    let found: Vec<_> = stream::iter(inspections).buffered(TABLES_AT_ONCE).try_collect().await?;
    Ok(audit(&past, records, &found, skew))
}

async fn latest(lake: &Lake, cut: &Cut, rank: usize) -> Result<TableView> {
    let table = lake.table_in(cut, &table_name(rank)).await?;
    Ok(TableView::new(table.clone(), cut.view(table.id(), Target::Latest).await?))
}

async fn read_log(view: &TableView, base: u64) -> Result<Found> {
    let logs = view.table().lake().logs();
    let expired = logs.settled(&logs.log(view.table().id())).await?.state.fence.oldest;
    let (commits, sharded) = log_after(view, base.max(expired)).await?;
    Ok(Found { expired, commits, sharded: sharded.into_iter().collect(), ..Found::default() })
}

/// Each version with the tag of its rows, and those that resolve only some shards.
type Logged = (Vec<(u64, Option<Tag>)>, Vec<(u64, Scope)>);

/// Of the versions after this one, up to the view's.
pub async fn log_after(view: &TableView, version: u64) -> Result<Logged> {
    let mut batches = pin!(view.log_view().commits_after(version).await?);
    let (mut tags, mut sharded) = Logged::default();
    while let Some(batch) = batches.try_next().await? {
        for commit in batch {
            tags.push((commit.mark.version, tag_of(view, &commit.change)?));
            sharded.extend(commit.change.sharded.map(|scope| (commit.mark.version, scope)));
        }
    }
    Ok((tags, sharded))
}

/// The tag that all the rows of a commit have, which the bounds of its files give away.
fn tag_of(view: &TableView, change: &Change) -> Result<Option<Tag>> {
    if change.operation.keeps_rows() || change.operation == Operation::Alter {
        return Ok(None);
    }
    if let Some(token) = change.token.as_ref().filter(|_| change.operation == Operation::Delete) {
        return Ok(Some(token.sequence));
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
        (view.scan(None, Some(between("id", 0..=i64::MAX)))?.stream(), Tally::default());
    while let Some(batch) = batches.try_next().await? {
        tally.add(&batch)?;
    }
    Ok(tally)
}

/// The first and the last slice also take any row whose number is out of range.
async fn compare(view: &TableView, mut replay: Replay<'_>, end: u64) -> Result<Replayed> {
    while let Some(slice) = replay.next_slice(KEYS_AT_ONCE) {
        let low = if slice.start > 0 { slice.start as i64 } else { i64::MIN };
        let high = if slice.end < end { slice.end as i64 - 1 } else { i64::MAX };
        let mut batches = view.scan(None, Some(between("number", low..=high)))?.stream();
        while let Some(batch) = batches.try_next().await? {
            replay.compare(&batch)?;
        }
    }
    Ok(replay.finish())
}
