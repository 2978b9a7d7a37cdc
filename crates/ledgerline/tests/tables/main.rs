//! The API as a user meets it, on a bucket in memory.

#![allow(clippy::unwrap_used, clippy::panic)]

mod backup;
mod bad_input;
mod basics;
mod by_key;
mod cache;
mod carried;
mod compaction;
mod conflicts;
mod crowds;
mod deaths;
mod distributed;
mod erasure;
mod far_client;
mod forgotten;
mod grants;
mod hindsight;
mod import;
mod index;
mod keeping_up;
mod left_out;
mod long_rows;
mod maintain;
mod merge_schema;
mod model;
mod offsets;
mod overtaken;
mod redo;
mod requests;
mod resolvers;
mod short_lived;
mod since;
mod slow_upserts;
mod splits;
mod staged;
mod stale_writers;
mod status;
mod subscribe;
mod transactions;
mod upgrade;
mod upkeep;
mod wide;

use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline::arrow::array::{AsArray, Int64Array, RecordBatch};
use ledgerline::arrow::datatypes::{DataType, Field, Int64Type, Schema};
use ledgerline::{
    Commit, Expression, Isolation, Lake, Operation, Options, Plan, Result, Scan, ScanOptions,
    Table, TableOptions, TableView, Target,
};
use ledgerline_bucket::testing::{Faults, Faulty, Profile};
use ledgerline_bucket::{Env, Memory};
use ledgerline_data::{ROW_ID_COLUMN, Reader, WriteOptions, Writer};
use ledgerline_expr::sql;
use ledgerline_format::{Basis, Change, Filter};
use ledgerline_manifest::attach_ids;

/// A bucket that any number of processes can open.
struct World {
    bucket: Arc<Faulty>,
    env: Env,
}

impl World {
    fn new(seed: u64) -> Self {
        let kit = ledgerline_kit::World::new(Profile::default(), seed);
        Self { bucket: kit.bucket(), env: kit.env() }
    }

    /// The lake as a new process sees it.
    fn lake(&self) -> Lake {
        self.lake_with(None)
    }

    /// The same, with a cache.
    fn caching_lake(&self) -> Lake {
        self.lake_with(Some(1 << 30))
    }

    fn lake_with(&self, cache: Option<u64>) -> Lake {
        let options = Options { checkpoint_every: 4, hedge: false, cache, ..Options::default() };
        Lake::new(self.bucket.clone(), self.env.clone(), options)
    }

    /// A table with the key `id` and the column `kg`, with one commit for each slice of rows.
    async fn table(&self, name: &str, commits: &[&[(i64, i64)]]) -> Table {
        let options = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
        let table = self.lake().create_table(name, &schema(), &options).await.unwrap();
        for pairs in commits {
            table.append(rows(pairs)).await.unwrap();
        }
        table
    }
}

fn schema() -> Schema {
    Schema::new(["id", "kg"].map(|name| Field::new(name, DataType::Int64, true)).to_vec())
}

fn rows(pairs: &[(i64, i64)]) -> RecordBatch {
    let (ids, kgs): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
    let columns = [ids, kgs].map(|values| Arc::new(Int64Array::from(values)) as _);
    RecordBatch::try_new(Arc::new(schema()), columns.to_vec()).unwrap()
}

fn set(column: &str, value: &str) -> Vec<(String, Expression)> {
    vec![(column.to_owned(), sql(value))]
}

fn only(filter: &str) -> Option<Expression> {
    Some(sql(filter))
}

/// A scan's first two columns, sorted. Also checks its count.
async fn pairs(scan: &Scan) -> Vec<(i64, i64)> {
    let mut pairs = Vec::new();
    for batch in scan.collect().await.unwrap() {
        let column = |index| batch.column(index).as_primitive::<Int64Type>().values().to_vec();
        pairs.extend(column(0).into_iter().zip(column(1)));
    }
    assert_eq!(scan.count().await.unwrap(), pairs.len() as u64);
    pairs.sort_unstable();
    pairs
}

async fn latest(table: &Table) -> Vec<(i64, i64)> {
    pairs(&table.scan(ScanOptions::default()).await.unwrap()).await
}

/// A compaction of all the files in a view, which can be committed at a moment of one's choosing.
async fn rewrite(view: &TableView) -> (Change, Option<Basis>) {
    let (table, shape) = (view.table(), view.shape());
    let files = view.files(&Filter::ALL).await.unwrap();
    let dead = view.log_view().dead_rows(&[0..=u64::MAX]).await.unwrap().into();
    let plan = Plan { files, dead, superseded: None };
    let remove = plan.files.iter().map(|live| live.id).collect();
    let dropped = view.row_ids(&plan.files).await.unwrap() & &*plan.dead;
    let columns = [shape.names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
    let mut batches = view.read(Reader::new(shape, &columns, None).unwrap(), plan);
    let options =
        WriteOptions { store_row_ids: true, ..WriteOptions::of(view.definition()).unwrap() };
    let folder = table.lake().folder(table.id()).await.unwrap();
    let mut writer = Writer::new(folder, shape.clone(), options).unwrap();
    while let Some(batch) = batches.try_next().await.unwrap() {
        writer.write_shaped(&batch).await.unwrap();
    }
    let add = writer.finish().await.unwrap().into();
    let retire = attach_ids(table.lake().logs().objects(), table.id(), dropped).await.unwrap();
    let change = Change { operation: Operation::Compact, add, remove, retire, ..Change::default() };
    (change, Some(Basis { version: view.version(), read: None, seen: None }))
}

async fn compact(table: &Table) -> Result<Commit> {
    let (change, basis) = rewrite(&table.view(Target::Latest).await?).await;
    table.commit_change(change, basis).await
}

/// An upsert by a transaction that has read the table, and so finds the old rows before it commits.
async fn merge(table: &Table, rows: RecordBatch) -> Result<Commit> {
    let transaction = table.lake().transaction(Isolation::default());
    let joined = transaction.join(table)?;
    joined.view().await?;
    joined.upsert(rows).await?;
    Ok(transaction.commit().await?[table.name()])
}
