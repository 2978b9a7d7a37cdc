//! Merges and deletes of the streams' own keys, each a statement that stands alone.
//!
//! The benchmark links no SQL, so the merge is in plain Rust. It does what this would:
//! `MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use arrow::array::{AsArray, RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Int64Type};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline::{
    Alone, Batches, Commit, Edit, Editing, Error, Extent, Isolation, Named, Operation, Run,
    Statement, Table, Target, Token,
};
use ledgerline_data::{KeyCollector, ROW_ID_COLUMN};

use super::{Process, outcome};
use crate::between::between;
use crate::keyed;
use crate::record::{Began, Ended, Kind, Record};
use crate::rows::{BLOCK, Lot, Tag, table_name, tag};

/// No stream, merge job or newcomer has this number.
const ACTOR: usize = 1 << 20;
/// As in SQL, a merge of more keys than this reads the whole table and not its index.
const MOST_LOOKUPS: u64 = 1 << 20;

/// Makes each statement once at rest, and then all of them in turn beside the streams.
pub async fn statements(process: &Process) -> Result<()> {
    let (plan, workload) = (&process.plan, &process.plan.workload);
    let lot = |keys: &u64, deletes| Lot { deletes, ..Lot::whole(0, 0..keys / BLOCK) };
    let merges = workload.statements.merges.iter().map(|keys| lot(keys, false));
    let lots =
        workload.statements.deletes.iter().map(|keys| lot(keys, true)).chain(merges).collect_vec();
    let lake = process.lake()?;
    let (table, mut tags) = (lake.table(&table_name(0)).await?, (0..).map(|at| tag(ACTOR, at)));
    plan.sleep_until(-workload.statements.rest_s).await;
    for (lot, tag) in lots.iter().zip(&mut tags) {
        make(process, &table, lot, tag).await?;
    }
    plan.sleep_until(workload.statements.pause_s).await;
    for (lot, tag) in lots.iter().cycle().zip(tags) {
        if plan.now() > workload.duration_s {
            break;
        }
        make(process, &table, lot, tag).await?;
        plan.sleep_until(plan.now() + workload.statements.pause_s).await;
    }
    lake.close().await;
    Ok(())
}

async fn make(process: &Process, table: &Table, lot: &Lot, tag: Tag) -> Result<()> {
    let (plan, scheduled, lots) = (&process.plan, process.plan.now(), vec![lot.clone()]);
    let (kind, name) = (Kind::Statement, process.part.name());
    process.recorder.write(&Record::Began(Began {
        tag,
        kind,
        process: name,
        scheduled,
        is_first: false,
        lots,
    }));
    let numbers = lot.blocks.start * BLOCK..lot.blocks.end * BLOCK;
    let saved = if lot.deletes {
        // A delete has no rows to bear its tag.
        let table = table.once(Token { name: "deletes".to_owned(), epoch: 0, sequence: tag });
        table.delete(between("number", numbers.start as i64..=numbers.end as i64 - 1)).await
    } else {
        Run::until_saved(|run| merge(table, numbers.clone(), tag, run)).await
    };
    let (at, outcome) = (plan.now(), outcome(saved.clone().map(|commit| vec![commit.version])));
    process.recorder.write(&Record::Ended(Ended {
        phases: None,
        tag,
        due: scheduled,
        lag: 0.0,
        at,
        basis: None,
        outcome,
    }));
    if let Ok(Commit { version, .. }) = saved {
        let view = table.view(Target::Version(version)).await?;
        let commits = view.log_view().commits_after(version - 1).await?.try_concat().await?;
        let rows = commits.iter().map(|commit| commit.change.undone).sum();
        process.recorder.write(&Record::Undone { tag, rows });
    }
    Ok(())
}

async fn merge(
    table: &Table,
    numbers: Range<u64>,
    tag: Tag,
    run: Run,
) -> ledgerline::Result<Commit> {
    let transaction = table.lake().transaction(Isolation::default());
    let joined = transaction.join(table)?;
    let view = joined.view().await?;
    let mut keys = KeyCollector::new(view.shape())?;
    for block in numbers.start / BLOCK..numbers.end / BLOCK {
        keys.add(view.shape(), &keyed::block(block, tag).map_err(invalid)?)?;
    }
    let keys = Arc::new(keys.distinct());
    let view = match numbers.end - numbers.start <= MOST_LOOKUPS {
        true => view.narrowed(keys.hashes(), keys.filter()).await?,
        false => view,
    };
    let columns = [view.shape().names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
    let reader =
        ledgerline_data::Reader::new(view.shape(), &columns, None)?.with_keys(keys.clone());
    let old = view.read(reader, view.plan(keys.filter()).await?);

    let (filter, keys) = (keys.filter().clone(), Some(keys));
    let extent = Extent {
        filter,
        only: keys.clone(),
        inserts: keys,
        sources: Vec::new(),
        views: Vec::new(),
        is_by_name: false,
    };
    let edits = edits(old, numbers.clone().collect(), tag);
    let statement = Arc::new(Merge { extent, numbers, tag, by_hash: OnceLock::new() });
    let (operation, named_keys) = (Operation::Merge, Named::Keys(Vec::new()));
    let alone = Some(Alone { statement: Ok(statement), run });
    joined
        .edit(
            Editing {
                located: None,
                operation,
                claims_keys: true,
                named_keys,
                searched: ledgerline::Filter::ALL,
                reads: None,
                alone,
            },
            edits,
        )
        .await?;
    transaction.commit().await?.into_values().next().ok_or_else(|| invalid("nothing was saved"))
}

/// Replaces the `old` rows, and then inserts those of the `numbers` that none of them had.
fn edits(
    old: Batches,
    numbers: Vec<u64>,
    tag: Tag,
) -> BoxStream<'static, ledgerline::Result<Edit>> {
    let next = move |(mut old, mut left): (stream::Fuse<Batches>, BTreeSet<u64>)| async move {
        let edit = if let Some(removed) = old.try_next().await? {
            let column = removed.column_by_name("number").ok_or_else(|| invalid("no number"))?;
            let found = column.as_primitive::<Int64Type>().values().iter().map(|it| *it as u64);
            let added = keyed::rows(found.inspect(|number| _ = left.remove(number)), tag)
                .map_err(invalid)?;
            let replaced = removed.column_by_name(ROW_ID_COLUMN).cloned();
            Edit { removed, added: Some(added), replaced, inserted: 0 }
        } else if left.is_empty() {
            return Ok(None);
        } else {
            let new = std::iter::from_fn(|| left.pop_first()).take(BLOCK as usize);
            let added = keyed::rows(new, tag).map_err(invalid)?;
            let (removed, rows) = (added.slice(0, 0), added.num_rows());
            let replaced = Some(new_null_array(&DataType::Int64, rows));
            Edit { removed, added: Some(added), replaced, inserted: rows as u64 }
        };
        Ok(Some((edit, (old, left))))
    };
    stream::try_unfold((old.fuse(), BTreeSet::from_iter(numbers)), next).boxed()
}

#[derive(Debug)]
struct Merge {
    extent: Extent,
    numbers: Range<u64>,
    tag: Tag,
    /// Its numbers by their keys' hashes, ascending.
    by_hash: OnceLock<Vec<(u128, u64)>>,
}

impl Statement for Merge {
    fn extent(&self) -> &Extent {
        &self.extent
    }

    fn edits(
        &self,
        mut rows: Vec<RecordBatch>,
        keys: Vec<u128>,
    ) -> BoxFuture<'_, ledgerline::Result<BoxStream<'_, ledgerline::Result<Edit>>>> {
        let hashed =
            || self.numbers.clone().map(|it| (keyed::hash(it), it)).sorted_unstable().collect();
        let by_hash = self.by_hash.get_or_init(hashed);
        let number =
            |key: &u128| Some(by_hash[by_hash.binary_search_by_key(key, |it| it.0).ok()?].1);
        rows.retain(|batch| batch.num_rows() > 0);
        let old = stream::iter(rows).map(Ok).boxed();
        Box::pin(std::future::ready(Ok(edits(
            old,
            keys.iter().filter_map(number).collect(),
            self.tag,
        ))))
    }
}

fn invalid(problem: impl ToString) -> Error {
    Error::InvalidInput(problem.to_string())
}
