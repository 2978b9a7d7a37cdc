//! Many readers of a table whose changes by key are not resolved yet.

use std::time::Duration;

use futures::future::join_all;
use ledgerline::Error;
use ledgerline_bucket::ReadLimiter;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_maintain::Maintainer;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::requests::{count, trace};
use super::*;

/// Twenty rows, and an upsert of each. The first is then changed once more.
async fn upserted(world: &World) -> Table {
    let table = world.uploading_table("t", &[&Vec::from_iter((0..20).map(|id| (id, 0)))]).await;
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

#[tokio::test(start_paused = true)]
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
    let maintainer = Maintainer::new(&world.lake());
    let files = async {
        sleep(Duration::from_secs(20)).await;
        let files = table.scan(ScanOptions::default()).await.unwrap().files().await.unwrap();
        assert!(files.len() < 100, "small files wait for the index");
    };
    maintainer.run(files).await.unwrap();
}

/// Upserts twenty times a second for 20 s. Gives the most files and unresolved changes at once.
async fn stream_beside(maintainer: Maintainer, table: &Table) -> (usize, usize) {
    let mut most = (0, 0);
    let stream = async {
        for id in 0..400 {
            table.upsert(rows(&[(id, 2)])).await.unwrap();
            sleep(Duration::from_millis(50)).await;
            let view = table.view(Target::Latest).await.unwrap();
            let files = view.files(&Filter::ALL).await.unwrap().len();
            let changes = view.log_view().unresolved().await.unwrap().len();
            most = (most.0.max(files), most.1.max(changes));
        }
    };
    maintainer.run(stream).await.unwrap();
    most
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_resolves_while_it_builds_an_index() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(0, 0)][..]; 40]).await;
    world.bucket.script(|verb, key| {
        let is_build = verb != Verb::Get && key.contains("/index/");
        is_build.then_some(Fault::Stall(Duration::from_secs(25)))
    });
    let (_, changes) = stream_beside(Maintainer::new(&world.lake()), &table).await;
    assert!(changes < 300, "{changes}");
}

/// Wears out the only file of a table, and makes it slow to read.
async fn stall_a_rewrite(world: &World, table: &Table) {
    table.delete(sql("id = -1")).await.unwrap();
    let worn = table.scan(ScanOptions::default()).await.unwrap().files().await.unwrap().remove(0);
    let worn = worn.file.location.key(table.id()).unwrap();
    sleep(Duration::from_secs(60)).await;
    world
        .bucket
        .script(move |_, key| (key == worn).then_some(Fault::Stall(Duration::from_secs(25))));
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_merges_small_files_during_a_long_rewrite() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(-1, 0), (-2, 0)]]).await;
    stall_a_rewrite(&world, &table).await;
    let (files, _) = stream_beside(Maintainer::new(&world.lake()), &table).await;
    assert!(files < 300, "{files}");
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_merges_no_new_file_once_it_is_told_not_to_during_a_long_rewrite() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(-1, 0), (-2, 0)]]).await;
    stall_a_rewrite(&world, &table).await;
    let stream = async {
        sleep(Duration::from_secs(1)).await;
        let off = [("auto-compact".to_owned(), Some("false".to_owned()))];
        table.configure(None, None, None, off.into()).await.unwrap();
        for id in 0..200 {
            table.append(rows(&[(id, 2)])).await.unwrap();
        }
        sleep(Duration::from_secs(15)).await;
        let files = table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap();
        assert_eq!(files.len(), 201);
    };
    Maintainer::new(&world.lake()).run(stream).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_long_timeout_lets_a_plan_wait_longer_for_its_turn() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(0, 0)]]).await;
    table.upsert(rows(&Vec::from_iter((0..20_000).map(|id| (id, 1))))).await.unwrap();
    let (limiter, timeout) = (Some(ReadLimiter::default()), Duration::from_mins(10));
    let options = Options { limiter, timeout, hedge: false, ..Options::default() };
    let mut scans = Vec::new();
    for _ in 0..17 {
        let lake = Lake::new(world.bucket.clone(), world.env.clone(), options.clone());
        scans.push(lake.table("t").await.unwrap().scan(ScanOptions::default()).await.unwrap());
    }
    let slow = Fault::Stall(Duration::from_secs(40));
    world.bucket.script(move |_, key| key.contains("/sets/").then_some(slow));
    for plan in join_all(scans.iter().map(Scan::plan)).await {
        plan.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn only_some_plans_hold_a_heavy_backlog_at_once() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(0, 0)]]).await;
    table.upsert(rows(&Vec::from_iter((0..20_000).map(|id| (id, 1))))).await.unwrap();
    let (scans, _) = crowd(&world, 40).await;
    let fetched = Arc::new(Mutex::new(0));
    let seen = fetched.clone();
    world.bucket.script(move |_, key| {
        key.contains("/sets/").then(|| {
            *seen.lock() += 1;
            Fault::Stall(Duration::from_millis(700))
        })
    });
    let meanwhile = async {
        sleep(Duration::from_millis(500)).await;
        assert_eq!(*fetched.lock(), 16);
    };
    let (plans, ()) = futures::join!(join_all(scans.iter().map(Scan::plan)), meanwhile);
    let keys = |plan: Result<Plan>| plan.unwrap().superseded.unwrap().each().count();
    assert!(plans.into_iter().all(|plan| keys(plan) == 20_000));
}

/// A change of so many keys always has the turn, and the fourth makes the backlog large.
async fn delete_many(world: &World) {
    let keys = rows(&Vec::from_iter((0..270_000).map(|id| (id, 0)))).project(&[0]).unwrap();
    world.lake().table("t").await.unwrap().delete_keys(keys).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_resolver_that_dies_holds_up_no_writer_and_keeps_the_backlog_only_for_its_lease() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(0, 0)]]).await;
    for _ in 0..3 {
        delete_many(&world).await;
    }
    let backlog = async || table.view(Target::Latest).await.unwrap().log_view().backlog();
    world.bucket.script(|verb, key| {
        (verb == Verb::Get && key.contains("/data/"))
            .then_some(Fault::Stall(Duration::from_secs(20)))
    });
    tokio::time::timeout(Duration::from_secs(10), delete_many(&world)).await.unwrap_err();
    world.bucket.script(|_, _| None);
    tokio::time::timeout(Duration::from_secs(2), delete_many(&world)).await.unwrap();
    assert!(backlog().await >= 5 * 270_000);
    sleep(ledgerline_format::LEASE).await;
    delete_many(&world).await;
    assert_eq!(backlog().await, 0);
}

#[tokio::test(start_paused = true)]
async fn writers_leave_a_large_backlog_to_the_one_that_is_resolving_it() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(0, 0)]]).await;
    let first = table.scan(ScanOptions::default()).await.unwrap().files().await.unwrap().remove(0);
    let (first, scans) = (first.file.location.key(table.id()).unwrap(), Arc::new(Mutex::new(0)));
    let seen = scans.clone();
    world.bucket.script(move |_, key| {
        (key == first).then(|| {
            *seen.lock() += 1;
            Fault::Stall(Duration::from_secs(20))
        })
    });
    let delete = async |pause| {
        sleep(Duration::from_secs(pause)).await;
        delete_many(&world).await;
    };
    join_all([0, 1, 2, 3, 4, 17].map(delete)).await;
    assert_eq!(*scans.lock(), 1);
    assert!(latest(&table).await.is_empty());
}
