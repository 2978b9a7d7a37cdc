//! What each call costs in requests to the bucket.

use std::sync::{Arc, Weak};

use ledgerline::arrow::array::record_batch;
use ledgerline::arrow::datatypes::{DataType, Field};
use ledgerline::{Error, Isolation, Lake, Options, ScanOptions, Table, Target};
use ledgerline_bucket::testing::Verb;
use ledgerline_expr::sql;
use ledgerline_format::Filter;
use ledgerline_manifest::Shape;
use parking_lot::Mutex;

use crate::{World, merge, rows};

/// The requests that `work` makes.
pub async fn trace<T>(
    world: &World,
    work: impl Future<Output = ledgerline::Result<T>>,
) -> Vec<(Verb, String)> {
    let trace = Arc::new(Mutex::new(Vec::new()));
    let seen = trace.clone();
    world.bucket.script(move |verb, key| {
        seen.lock().push((verb, key.to_owned()));
        None
    });
    work.await.unwrap();
    std::mem::take(&mut trace.lock())
}

pub fn count(trace: &[(Verb, String)], verb: Verb, folder: &str) -> usize {
    trace.iter().filter(|(v, key)| *v == verb && key.contains(folder)).count()
}

/// A warm handle with no checkpoint due.
async fn warm(world: &World, name: &str) -> Table {
    world.uploading_table(name, &[]).await;
    let options = Options { checkpoint_every: 1000, hedge: false, ..Options::default() };
    let table =
        Lake::new(world.bucket.clone(), world.env.clone(), options).table(name).await.unwrap();
    for id in 0..8 {
        table.append(rows(&[(id * 10, 1), (id * 10 + 5, 2)])).await.unwrap();
    }
    table
}

#[tokio::test(start_paused = true)]
async fn a_warm_append_is_an_upload_a_claim_and_at_most_a_floor_read() {
    let world = World::new(1);
    let table = warm(&world, "t").await;
    let trace = trace(&world, table.append(rows(&[(1, 10)]))).await;
    assert_eq!((count(&trace, Verb::Put, "/data/"), count(&trace, Verb::Create, "/log/")), (1, 1));
    assert_eq!(trace.len(), 2 + count(&trace, Verb::Get, "/floor/").min(1), "{trace:?}");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_only_adds_staged_rows_reads_nothing_before_its_commit() {
    let world = World::new(1);
    let table = warm(&world, "t").await;
    let transaction = table.lake().transaction(Isolation::Serializable);
    let joined = transaction.join(&table).unwrap();
    let staged = table.stage(rows(&[(1, 10)])).await.unwrap();
    assert_eq!(trace(&world, joined.commit([staged])).await.len(), 0);
    let described = trace(&world, table.definition()).await.len();
    let trace = trace(&world, table.stage(rows(&[(1, 10)]))).await;
    assert_eq!((trace.len(), count(&trace, Verb::Put, "/data/")), (described + 1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_only_writes_reads_nothing_before_its_commit() {
    let world = World::new(1);
    let table = warm(&world, "t").await;
    let transaction = table.lake().transaction(Isolation::Serializable);
    let joined = transaction.join(&table).unwrap();
    let writes = async {
        joined.append(rows(&[(1, 10)])).await?;
        joined.upsert(rows(&[(2, 20)])).await?;
        joined.delete_keys(rows(&[(5, 0)])).await
    };
    let trace = trace(&world, writes).await;
    assert_eq!((trace.len(), count(&trace, Verb::Put, "/data/")), (2, 2), "{trace:?}");
}

#[tokio::test(start_paused = true)]
async fn only_the_files_that_may_matter_are_read_and_each_with_one_request() {
    let world = World::new(1);
    let table = warm(&world, "t").await;
    let files_read = async |work| count(&trace::<()>(&world, work).await, Verb::Get, "/data/");
    let scan = async |filter: &str| table.scan(ScanOptions::matching(sql(filter))).await;
    macro_rules! assert_reads {
        ($files:expr, $work:expr) => {
            let work: std::pin::Pin<Box<dyn Future<Output = _>>> =
                Box::pin(async { $work.await.map(drop) });
            assert_eq!(files_read(work).await, $files, stringify!($work));
        };
    }
    assert_reads!(8, scan("true").await?.collect());
    assert_reads!(0, scan("kg = 1").await?.files());
    assert_reads!(2, scan("id in (0, 70)").await?.collect());
    assert_reads!(1, scan("id > 22").await?.count());
    assert_reads!(2, merge(&table, rows(&[(0, 3), (75, 3), (1000, 3)])));
    assert_reads!(0, table.delete(sql("id between 1001 and 2000")));
    // It covers three of these by bounds, and reads them only for the keys that it claims.
    assert_reads!(5, table.delete(sql("id between 10 and 42")));
    assert_reads!(6, scan("true").await?.collect());
}

#[tokio::test(start_paused = true)]
async fn a_warm_handle_learns_of_a_new_column_when_rows_need_it() {
    let world = World::new(1);
    let stale = warm(&world, "t").await;
    let note = Field::new("note", DataType::Utf8, true);
    world.lake().table("t").await.unwrap().add_column(&note).await.unwrap();
    let noted = record_batch!(("id", Int64, [101]), ("note", Utf8, ["late"])).unwrap();
    assert_eq!(stale.append(vec![rows(&[(100, 1)]), noted]).await.unwrap().rows_added, 2);
    let scan = stale.scan(ScanOptions::matching(sql("note = 'late'"))).await.unwrap();
    assert_eq!(scan.count().await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_reader_keeps_the_old_version_that_it_sought_and_not_each_that_was_the_latest() {
    let world = World::new(1);
    world.uploading_table("t", &[]).await;
    let (manifest_shape, hedge) = (Shape::TINY, false);
    let options = Options { checkpoint_every: 4, manifest_shape, hedge, ..Options::default() };
    let lake = Lake::new(world.bucket.clone(), world.env.clone(), options);
    let (writer, reader) = (lake.table("t").await.unwrap(), world.lake().table("t").await.unwrap());
    let plan = async |target| {
        let view = reader.view(target).await?;
        view.plan(&Filter::ALL).await.map(|_| Arc::downgrade(&view.log_view().base))
    };
    let (mut cached, mut bases, mut sought) = (Vec::new(), Vec::new(), Weak::new());
    for round in 0..12 {
        writer.overwrite(rows(&[]), None).await.unwrap();
        for id in 0..80 {
            writer.append(rows(&[(id, round)])).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
        bases.push(plan(Target::Latest).await.unwrap());
        if round == 1 {
            sought = plan(Target::Version(60)).await.unwrap();
            plan(Target::Version(140)).await.unwrap();
        } else if round > 1 {
            // One that is read every 80 s keeps its frames too, while the latest moves on.
            let view = reader.view(Target::Version(140)).await.unwrap();
            assert_eq!(count(&trace(&world, view.plan(&Filter::ALL)).await, Verb::Get, "/"), 0);
        }
        cached.push(reader.lake().logs().manifests().cached_bytes());
    }
    assert!(cached[0] > 0 && cached[11] < cached[2] * 3 / 2, "{cached:?}");
    assert_eq!(bases.iter().filter(|base| base.strong_count() > 0).count(), 1);
    assert!(sought.upgrade().is_some());
    assert_eq!(count(&trace(&world, plan(Target::Latest)).await, Verb::Get, "/checkpoints/"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_large_merge_that_has_lost_already_uploads_no_keys() {
    let world = World::new(1);
    let table = warm(&world, "t").await;
    let many = || rows(&Vec::from_iter((0..10_000).map(|id| (id, 0))));
    for (rival, sets) in [(20_000, 1), (9_999, 0)] {
        let transaction = table.lake().transaction(Isolation::default());
        let joined = transaction.join(&table).unwrap();
        joined.view().await.unwrap();
        joined.upsert(many()).await.unwrap();
        world.lake().table("t").await.unwrap().upsert(rows(&[(rival, 1)])).await.unwrap();
        let commit = async {
            let lost = matches!(transaction.commit().await, Err(Error::Conflict { .. }));
            assert_eq!(lost, sets == 0);
            Ok(())
        };
        assert_eq!(count(&trace(&world, commit).await, Verb::Put, "/sets/"), sets);
    }
}
