//! Every cell of the tables in `spec/conflicts.md`, which this reads.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline::arrow::datatypes::{DataType, Field};
use ledgerline::{
    Commit, Error, Isolation, Options, Reason, Result, ScanOptions, Table, Target, Transaction, Via,
};
use ledgerline_bucket::{Bucket, Creation, Failure, Listed, Object};
use ledgerline_expr::sql;
use tokio::sync::Semaphore;

use crate::{World, compact, latest, merge, only, pairs, rewrite, rows, set};

const DOCUMENT: &str = include_str!("../../../../spec/conflicts.md");

/// Holds back a process's claims on logs, so that its commit is ready but comes second.
#[derive(Debug)]
struct Held {
    bucket: Arc<dyn Bucket>,
    gate: Semaphore,
}

#[async_trait::async_trait]
impl Bucket for Held {
    async fn create(&self, key: &str, bytes: bytes::Bytes) -> Result<Creation, Failure> {
        if key.contains("/log/") {
            // Only closing the gate ends this wait.
            let _ = self.gate.acquire().await;
        }
        self.bucket.create(key, bytes).await
    }

    async fn get(
        &self,
        key: &str,
        range: Option<std::ops::Range<u64>>,
    ) -> Result<Option<Object>, Failure> {
        self.bucket.get(key, range).await
    }

    async fn put(&self, key: &str, bytes: bytes::Bytes) -> Result<(), Failure> {
        self.bucket.put(key, bytes).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.bucket.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.bucket.list(prefix, after).await
    }
}

/// Runs the operation with this name on the row `id`. `kg` tells one writer's rows from another's.
fn run(table: Table, operation: &'static str, id: i64, kg: i64) -> BoxFuture<'static, Result<()>> {
    let (row, range) = (format!("id = {id}"), format!("id = {id} or id = {}", id + 100));
    let work = async move {
        match operation {
            "append" => table.append(rows(&[(id, kg)])).await,
            "delete" => in_transaction(&table, None, &row).await,
            "delete of a new key" => {
                in_transaction(&table, None, &format!("id = {}", id + 100)).await
            }
            "update" => in_transaction(&table, Some(kg), &row).await,
            "delete alone" => table.delete(sql(row)).await,
            "update alone" => table.update(set("kg", &kg.to_string()), only(&row)).await,
            "upsert" => table.upsert(rows(&[(id, kg)])).await,
            "insert by upsert" => table.upsert(rows(&[(id + 100, kg)])).await,
            "upsert since" => table.since(3).upsert(rows(&[(id, kg)])).await,
            "merge" => merge(&table, rows(&[(id, kg)])).await,
            "insert by merge" => merge(&table, rows(&[(id + 100, kg)])).await,
            "overwrite" => table.overwrite(rows(&[(id, kg)]), only(&range)).await,
            "restore" => table.restore(1).await,
            "compact" => compact(&table).await,
            "alter" => table.add_column(&Field::new(format!("c{kg}"), DataType::Int8, true)).await,
            _ => panic!("the document names an unknown operation, {operation:?}"),
        }
    };
    work.map(|result| result.map(drop)).boxed()
}

/// Sets `kg` in some rows, or else deletes them.
async fn in_transaction(table: &Table, kg: Option<i64>, filter: &str) -> Result<Commit> {
    let transaction = table.lake().transaction(Isolation::default());
    match (transaction.join(table)?, kg) {
        (joined, Some(kg)) => joined.update(set("kg", &kg.to_string()), only(filter)).await?,
        (joined, None) => joined.delete(sql(filter)).await?,
    }
    Ok(transaction.commit().await?[table.name()])
}

/// The rows 1 and 2 share a file. Version 1 lacks the row 3.
async fn start(world: &World, isolation: Isolation) -> Table {
    let table = world.table("t", &[&[(1, 10), (2, 20)], &[(3, 30)]]).await;
    table.configure(None, None, Some(isolation), [].into()).await.unwrap();
    table
}

/// Gives the same table from a process whose commits wait until the gate is closed.
fn held(world: &World, table: &Table) -> (Table, Arc<Held>) {
    let held = Arc::new(Held { bucket: world.bucket.clone(), gate: Semaphore::new(0) });
    let options = Options { via: Via::Direct, hedge: false, ..Options::default() };
    let lake = ledgerline::Lake::new(held.clone(), world.env.clone(), options);
    (lake.table_by_id(table.id(), table.name()), held)
}

/// Races two operations from one version, and gives the word for what became of the second.
async fn race(isolation: Isolation, first: &'static str, second: &'static str, id: i64) -> String {
    let world = World::new(1);
    let table = start(&world, isolation).await;
    let (late, held) = held(&world, &table);
    let loser = tokio::spawn(run(late, second, id, 222));
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    run(table.clone(), first, 1, 111).await.unwrap();
    let won = latest(&table).await;
    held.gate.close();
    let reason = match loser.await.unwrap() {
        Ok(()) => {
            assert_eq!(table.version().await.unwrap(), 5);
            let mut outcomes = vec![serially([(first, 1, 111), (second, id, 222)]).await];
            // One that read nothing, or is redone, has its effect at its version and in no other order.
            if !second.ends_with("upsert") && !second.ends_with("alone") {
                outcomes.push(serially([(second, id, 222), (first, 1, 111)]).await);
            }
            assert!(outcomes.contains(&latest(&table).await), "{first} and {second} on {id}");
            return "·".to_owned();
        }
        Err(Error::Conflict { table, version: 4, reason, .. }) if table == "t" => reason,
        Err(error) => panic!("{first} and {second}: {error}"),
    };
    assert_eq!((table.version().await.unwrap(), latest(&table).await), (4, won));
    let word = match reason {
        Reason::SameRow => "row",
        Reason::SameKey => "key",
        Reason::SameFile => "file",
        Reason::Replaced => "range",
        Reason::ReadChanged => "read",
        Reason::Definition => "schema",
        other => panic!("{other}"),
    };
    word.to_owned()
}

async fn serially(operations: [(&'static str, i64, i64); 2]) -> Vec<(i64, i64)> {
    let table = start(&World::new(1), Isolation::default()).await;
    for (operation, id, kg) in operations {
        run(table.clone(), operation, id, kg).await.unwrap();
    }
    latest(&table).await
}

async fn check_table(heading: &str, isolation: Isolation, second_row: i64) {
    let section = DOCUMENT.split_once(heading).unwrap().1.lines();
    let lines =
        section.skip_while(|line| !line.starts_with('|')).take_while(|l| l.starts_with('|'));
    let cells: Vec<Vec<_>> =
        lines.map(|line| line.trim_matches('|').split('|').map(str::trim).collect()).collect();
    assert_eq!(cells.len(), 17);
    let mut wrong = Vec::new();
    for line in &cells[2..] {
        for (first, expected) in cells[0].iter().zip(line).skip(1) {
            let outcome = race(isolation, first, line[0], second_row).await;
            if outcome != *expected {
                wrong.push(format!("{} after {first}: {outcome}, not {expected}", line[0]));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn on_the_same_row() {
    check_table("## On the same row", Isolation::WriteSerializable, 1).await;
}

#[tokio::test(start_paused = true)]
async fn on_different_rows_of_one_file() {
    check_table("## On different rows", Isolation::WriteSerializable, 2).await;
}

#[tokio::test(start_paused = true)]
async fn serializable_on_the_same_row() {
    check_table("## Serializable", Isolation::Serializable, 1).await;
}

#[tokio::test(start_paused = true)]
async fn an_overwrite_outlasts_a_compaction_of_the_files_that_it_removes() {
    let table = World::new(1).table("t", &[&[(1, 10), (2, 20)], &[(3, 30), (4, 40)]]).await;
    let (compaction, basis) = rewrite(&table.view(Target::Latest).await.unwrap()).await;
    // The compaction missed this delete, so its file holds the row, which must stay dead.
    table.delete(sql("id = 2")).await.unwrap();
    let transaction = table.lake().transaction(Isolation::default());
    transaction.join(&table).unwrap().overwrite(rows(&[(1, 11)]), only("id < 4")).await.unwrap();
    table.commit_change(compaction, basis).await.unwrap();
    assert_eq!(transaction.commit().await.unwrap()["t"].rows_removed, Some(2));
    assert_eq!(latest(&table).await, [(1, 11), (4, 40)]);

    table.overwrite(rows(&[(5, 50)]), None).await.unwrap();
    let view = table.view(Target::Latest).await.unwrap();
    assert_eq!(view.scan(None, None).unwrap().files().await.unwrap().len(), 1);
    assert!(view.log_view().dead_rows(&[0..=u64::MAX]).await.unwrap().is_empty());
}

/// Each of two transactions reads both tables, and empties one of them.
async fn write_skew(isolation: Isolation) -> Result<()> {
    let world = World::new(1);
    let tables = [world.table("a", &[&[(1, 1)]]).await, world.table("b", &[&[(1, 1)]]).await];
    let mut transactions = Vec::<Transaction>::new();
    for emptied in &tables {
        let transaction = world.lake().transaction(isolation);
        for table in &tables {
            transaction.join(table)?.scan(None, only("kg > 0")).await?.count().await?;
        }
        transaction.join(emptied)?.delete(sql("true")).await?;
        transactions.push(transaction);
    }
    assert!(transactions[0].commit().await?.keys().eq(["a"]));
    let second = transactions[1].commit().await;
    assert_eq!(latest(&tables[1]).await.is_empty(), second.is_ok());
    second.map(drop)
}

#[tokio::test(start_paused = true)]
async fn only_serializable_refuses_write_skew() {
    write_skew(Isolation::WriteSerializable).await.unwrap();
    let refused = Error::conflict("a", 2, Reason::ReadChanged);
    assert_eq!(write_skew(Isolation::Serializable).await, Err(refused));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_in_one_table_saves_nothing_in_another() {
    let world = World::new(1);
    let (a, b) = (world.table("a", &[]).await, world.table("b", &[&[(1, 10)]]).await);
    let transaction = world.lake().transaction(Isolation::default());
    transaction.join(&a).unwrap().append(rows(&[(7, 70)])).await.unwrap();
    transaction.join(&b).unwrap().update(set("id", "5"), None).await.unwrap();
    b.upsert(rows(&[(5, 50)])).await.unwrap();
    let refused = Error::conflict("b", 2, Reason::SameKey);
    assert_eq!(transaction.commit().await, Err(refused));
    assert_eq!(a.append(rows(&[])).await.unwrap().version, 1);
    assert_eq!(latest(&a).await, []);
}

#[tokio::test(start_paused = true)]
async fn large_merges_conflict_exactly_when_they_share_a_key() {
    let table = World::new(1).table("t", &[]).await;
    let keys = |first| (0..5000).map(|n| (first + 3 * n, first)).collect::<Vec<_>>();
    let mut transactions = Vec::new();
    for pairs in [keys(0), keys(1), [keys(2), vec![(1, 2)]].concat()] {
        let transaction = table.lake().transaction(Isolation::default());
        let joined = transaction.join(&table).unwrap();
        joined.view().await.unwrap();
        joined.upsert(rows(&pairs)).await.unwrap();
        transactions.push(transaction);
    }
    transactions[0].commit().await.unwrap();
    transactions[1].commit().await.unwrap();
    let third = transactions[2].commit().await;
    assert!(matches!(third, Err(Error::Conflict { version: 2, reason: Reason::SameKey, .. })));
    assert_eq!(merge(&table, rows(&keys(1))).await.unwrap().rows_removed, Some(5000));
    assert_eq!(latest(&table).await.len(), 10_000);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_missed_the_reuse_of_a_name_is_refused_once_and_an_append_never() {
    let world = World::new(1);
    let stale = world.table("t", &[&[(1, 10)]]).await;
    let staged = stale.stage(rows(&[(2, 20)])).await.unwrap();
    let table = world.lake().table("t").await.unwrap();
    table.drop_column("kg").await.unwrap();
    table.add_column(&Field::new("kg", DataType::Int64, true)).await.unwrap();
    table.delete(sql("true")).await.unwrap();
    let refused = stale.commit([staged]).await;
    assert!(matches!(refused, Err(Error::Conflict { reason: Reason::Definition, .. })));
    table.drop_column("kg").await.unwrap();
    table.add_column(&Field::new("kg", DataType::Int64, true)).await.unwrap();
    stale.append(rows(&[(2, 20)])).await.unwrap();
    assert_eq!(
        pairs(&table.scan(ScanOptions::matching(sql("kg > 0"))).await.unwrap()).await,
        [(2, 20)]
    );

    table.drop_column("kg").await.unwrap();
    table.add_column(&Field::new("kg", DataType::Int64, true)).await.unwrap();
    crate::transactions::assert_refused_once(&stale).await;
    let transaction = stale.lake().transaction(ledgerline::Isolation::default());
    transaction.join(&stale).unwrap().append(rows(&[(3, 30)])).await.unwrap();
    transaction.commit().await.unwrap();
    assert_eq!(
        pairs(&table.scan(ScanOptions::matching(sql("kg > 0"))).await.unwrap()).await,
        [(3, 30)]
    );
}

#[tokio::test(start_paused = true)]
async fn the_reuse_of_a_name_refuses_no_write_that_has_no_values_under_it() {
    let table = World::new(1).table("t", &[]).await;
    let only_id = |id| rows(&[(id, 0)]).project(&[0]).unwrap();
    let left_out = table.stage(only_id(1)).await.unwrap();
    table.drop_column("kg").await.unwrap();
    let lacking = table.stage(only_id(2)).await.unwrap();
    table.add_column(&Field::new("kg", DataType::Int64, true)).await.unwrap();
    let transaction = table.lake().transaction(Isolation::default());
    let joined = transaction.join(&table).unwrap();
    joined.commit([left_out, lacking]).await.unwrap();
    assert_eq!(joined.scan(None, only("kg is null")).await.unwrap().count().await, Ok(2));
    assert_eq!(transaction.commit().await.unwrap()["t"].rows_added, 2);
}
