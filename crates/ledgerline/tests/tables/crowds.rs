//! Many readers of a table whose changes by key are not resolved yet.

use std::time::Duration;

use futures::future::join_all;
use ledgerline::Error;
use ledgerline_bucket::ReadLimiter;
use ledgerline_bucket::testing::{Fault, Verb};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::requests::{count, trace};
use super::*;

/// Twenty rows, and an upsert of each. The first is then changed once more.
async fn upserted(world: &World) -> Table {
    let table = world.table("t", &[&Vec::from_iter((0..20).map(|id| (id, 0)))]).await;
    for id in (0..20).chain([0]) {
        table.upsert(rows(&[(id, 1)])).await.unwrap();
    }
    table
}

#[tokio::test(start_paused = true)]
async fn a_plan_opens_no_file_and_a_count_only_those_that_have_lost_rows() {
    let world = World::new(1);
    let scan = upserted(&world).await.scan(ScanOptions::default()).await.unwrap();
    assert_eq!(count(&trace(&world, scan.plan()).await, Verb::Get, "/data/"), 0);
    assert_eq!(count(&trace(&world, scan.count()).await, Verb::Get, "/data/"), 2);
    assert_eq!(pairs(&scan).await, Vec::from_iter((0..20).map(|id| (id, 1))));

    let reader = Reader::new(scan.view().shape(), &["id".to_owned()], None).unwrap();
    let planned = scan.view().read(reader, scan.plan().await.unwrap());
    let planned: Vec<_> = planned.try_collect().await.unwrap();
    assert_eq!(planned.iter().map(RecordBatch::num_rows).sum::<usize>(), 20);
}

/// Counts of as many handles of one process, and the data files that have been asked for so far.
/// Each takes 0.7 s to come.
async fn crowd(world: &World, readers: usize) -> (Vec<Scan>, Arc<Mutex<usize>>) {
    let (limiter, mut scans) = (Some(ReadLimiter::default()), Vec::new());
    for _ in 0..readers {
        let options = Options { limiter: limiter.clone(), hedge: false, ..Options::default() };
        let table = Lake::new(world.bucket.clone(), world.env.clone(), options).table("t").await;
        scans.push(table.unwrap().scan(ScanOptions::default()).await.unwrap());
    }
    let opened = Arc::new(Mutex::new(0));
    let seen = opened.clone();
    world.bucket.script(move |verb, key| {
        (verb == Verb::Get && key.contains("/data/")).then(|| {
            *seen.lock() += 1;
            Fault::Stall(Duration::from_millis(700))
        })
    });
    (scans, opened)
}

#[tokio::test(start_paused = true)]
async fn only_a_few_counts_look_for_keys_at_once_and_a_resolver_waits_for_none() {
    let world = World::new(1);
    upserted(&world).await;
    let (scans, opened) = crowd(&world, 50).await;
    let meanwhile = async {
        sleep(Duration::from_millis(500)).await;
        assert_eq!(*opened.lock(), 4 * 2);
        scans[0].view().table().resolve().await.unwrap().unwrap();
        assert!(*opened.lock() < 50);
    };
    let (counts, ()) = futures::join!(join_all(scans.iter().map(Scan::count)), meanwhile);
    assert!(counts.into_iter().all(|rows| rows.unwrap() == 20));
}

#[tokio::test(start_paused = true)]
async fn a_count_is_refused_once_it_has_waited_a_minute_for_its_turn() {
    let world = World::new(1);
    upserted(&world).await;
    let (scans, _) = crowd(&world, 400).await;
    let counts = join_all(scans.iter().map(Scan::count)).await;
    let (served, refused): (Vec<_>, Vec<_>) = counts.into_iter().partition(Result::is_ok);
    assert!((300..400).contains(&served.len()), "{}", served.len());
    assert!(served.into_iter().all(|rows| rows.unwrap() == 20));
    assert!(refused.iter().all(|it| matches!(it, Err(Error::Unavailable(_)))));
}

/// Expected to fail: see `journal/bugs/H5-reads-under-upserts.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "small files wait for the index")]
async fn a_maintainer_merges_small_files_while_it_builds_an_index() {
    let world = World::new(1);
    let table = upserted(&world).await;
    for id in 0..200 {
        table.upsert(rows(&[(id, 2)])).await.unwrap();
    }
    // An index of a large table takes as long to build.
    world.bucket.script(|verb, key| {
        let is_build = verb != Verb::Get && key.contains("/index/");
        is_build.then_some(Fault::Stall(Duration::from_secs(25)))
    });
    let maintainer = world.lake().maintainer();
    let files = async {
        sleep(Duration::from_secs(20)).await;
        let files = table.scan(ScanOptions::default()).await.unwrap().files().await.unwrap();
        assert!(files.len() < 100, "small files wait for the index");
    };
    maintainer.run(files).await.unwrap();
}
