//! Upkeep that is missing, held up or broken.

use std::future::pending;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ledgerline::{Error, VacuumOptions};
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_kit::{on_each_seed, simulate};
use ledgerline_maintain::Maintainer;
use parking_lot::Mutex;
use tokio::task;
use tokio::time::{Instant, sleep};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

fn run(maintainer: Maintainer) -> Maintainer {
    let running = maintainer.clone();
    tokio::spawn(async move { running.run(pending()).await });
    maintainer
}

async fn files(table: &Table) -> u64 {
    table.view(Target::Latest).await.unwrap().log_view().totals().await.unwrap().files
}

async fn six_files(world: &World, name: String) -> Table {
    world.uploading_table(&name, &[&[(1, 1)][..]; 6]).await
}

#[tokio::test(start_paused = true)]
async fn with_no_maintainer_writers_keep_small_files_few() {
    for is_compacted in [true, false] {
        let lake = World::new(1).lake();
        let properties = [("auto-compact".to_owned(), is_compacted.to_string())].into();
        let options =
            TableOptions { partition_by: vec!["kg".into()], properties, ..TableOptions::default() };
        let (table, mut most) = (lake.create_table("t", &schema(), &options).await.unwrap(), 0);
        for id in 0..170 {
            table.append(rows(&Vec::from_iter((0..64).map(|kg| (id, kg))))).await.unwrap();
            most = most.max(files(&table).await);
            sleep(SECOND).await;
        }
        assert_eq!(most < 10_000, is_compacted, "{most}");
        assert_eq!(table.version().await == Ok(170), !is_compacted);
        assert_eq!(table.scan(ScanOptions::default()).await.unwrap().count().await, Ok(170 * 64));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_streams_small_files_are_merged_once_a_thousand_have_gathered() {
    let world = World::new(1);
    let table = world.lake().create_table("t", &schema(), &TableOptions::default()).await.unwrap();
    run(Maintainer::new(&world.lake()));
    let mut most = 0;
    for tenth in 0..140 {
        let appends = (0..50).map(|id| table.append(rows(&[(id, tenth)])));
        let tick = sleep(Duration::from_millis(100));
        tokio::join!(futures::future::try_join_all(appends), tick).0.unwrap();
        // The maintainer has found the stream by then.
        if tenth >= 80 && tenth % 5 == 0 {
            most = most.max(files(&table).await);
        }
    }
    assert!(most < 1600, "{most} files, where five seconds bring 2,500");
}

#[test]
fn long_rewrites_hold_up_no_other_tables_upkeep() {
    on_each_seed(0..3, |seed| {
        simulate(async {
            let world = World::new(seed);
            let all = join_all((0..80).map(|number| six_files(&world, format!("t{number}")))).await;
            sleep(MINUTE).await;
            let bucket = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
            // The first eight tables that it rewrites take an hour.
            let slow = Mutex::new(Vec::new());
            bucket.script(move |verb, key| {
                let (table, _) = key.split_once("/data/").filter(|_| verb == Verb::Put)?;
                let (mut slow, table) = (slow.lock(), table.to_owned());
                if slow.len() < 8 && !slow.contains(&table) {
                    slow.push(table.clone());
                }
                slow.contains(&table).then_some(Fault::Stall(60 * MINUTE))
            });
            let options = Options { timeout: 600 * MINUTE, ..Options::default() };
            run(Maintainer::new(&Lake::new(bucket, world.env.clone(), options)));
            sleep(20 * SECOND).await;
            let counts = join_all(all.iter().map(files)).await;
            assert_eq!(counts.iter().filter(|files| **files == 1).count(), 72);

            let late = world.table("late", &[]).await;
            late.upsert(rows(&[(1, 2)])).await.unwrap();
            sleep(20 * SECOND).await;
            assert_eq!(late.view(Target::Latest).await.unwrap().log_view().backlog(), 0);
        });
    });
}

#[tokio::test(start_paused = true)]
async fn a_visit_that_panics_is_a_failure_and_is_tried_again() {
    let world = World::new(1);
    let table = six_files(&world, "t".into()).await;
    // The clock panics so many times, in the task that last read it before a look at the table.
    let [last, looker] = [(); 2].map(|()| Arc::new(Mutex::new(None)));
    let panics = Arc::new(AtomicU32::new(0));
    let (env, reader, victim, left) =
        (world.env.clone(), last.clone(), looker.clone(), panics.clone());
    let clock = move || {
        *reader.lock() = task::try_id();
        let is_victim = *victim.lock() == task::try_id();
        assert!(
            !(is_victim && left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok())
        );
        env.now()
    };
    let lake = Lake::new(world.bucket.clone(), Env::seeded(9, clock), Options::default());
    let maintainer = run(Maintainer::new(&lake));
    sleep(10 * MINUTE).await;
    world.bucket.script(move |_, key| {
        if key.starts_with("tables/") && looker.lock().is_none() {
            *looker.lock() = *last.lock();
        }
        None
    });
    sleep(10 * MINUTE).await;
    // The second of two in a row comes between visits, and ends the task.
    for (count, failures) in [(1, 1), (2, 3)] {
        panics.store(count, Relaxed);
        sleep(10 * MINUTE).await;
        assert_eq!(maintainer.report().failures, failures);
    }
    try_join_all((0..6).map(|id| table.append(rows(&[(id, 0)])))).await.unwrap();
    sleep(10 * MINUTE).await;
    assert_eq!((files(&table).await, maintainer.problems().len()), (1, 0));
}

/// Ten tables at a 10,000th of the usual rate stand for 100,000 at that rate.
#[test]
fn in_a_very_large_lake_a_table_that_wakes_to_a_slow_stream_is_soon_compacted() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let kit = ledgerline_kit::World::new(Profile::default(), seed);
            let options = Options { network: Some(kit.wires.clone()), ..Options::default() };
            let lake = || Lake::new(kit.bucket(), kit.env(), options.clone());
            for name in (0..10).map(|number| format!("t{number}")) {
                lake().create_table(&name, &schema(), &TableOptions::default()).await.unwrap();
            }
            sleep(180 * MINUTE).await;
            kit.start_relay("relay").await;
            run(Maintainer::at_rate(&lake(), 0.01));
            sleep(MINUTE).await;
            let table = lake().table("t7").await.unwrap();
            for id in 0..60 {
                table.append(rows(&[(id, 0)])).await.unwrap();
                sleep(3 * SECOND).await;
            }
            assert!(files(&table).await < 30);
        });
    });
}

#[tokio::test(start_paused = true)]
async fn upkeep_of_a_whole_lake_ends_soon_if_no_table_can_be_reached() {
    let world = World::new(1);
    let lake = world.lake();
    for name in (0..1200).map(|number| format!("t{number}")) {
        lake.create_table(&name, &schema(), &TableOptions::default()).await.unwrap();
        if name.ends_with("00") || name.ends_with("50") {
            lake.drop_table(&name).await.unwrap();
        }
    }
    lake.close().await;
    world.bucket.script(|_, key| key.starts_with("tables/").then_some(Fault::Error));
    for way in ["vacuum", "maintain", "dropped"] {
        let (lake, began, options) = (world.lake(), Instant::now(), VacuumOptions::default());
        let outcome = match way {
            "vacuum" => lake.vacuum(options, |_, _| ()).await.map(drop),
            "maintain" => Maintainer::new(&lake).once(|_, _| ()).await.map(drop),
            _ => ledgerline_cleanup::vacuum_lake_log(lake.writer(), options).await.map(drop),
        };
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{way}: {outcome:?}");
        assert!(began.elapsed() < 3 * MINUTE, "{way}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn cleanup_that_stays_behind_deletes_faster_until_the_bucket_throttles() {
    let kit = ledgerline_kit::World::new(Profile::S3, 1);
    let bucket = kit.bucket();
    let lake = Lake::new(bucket.clone(), kit.env(), Options::default());
    let keys = Vec::from_iter((0..1000).map(|n| format!("{n}/garbage")));
    let deleted_in = async |span| {
        let (began, mut deleted) = (Instant::now(), 0);
        while began.elapsed() < span {
            try_join_all([(); 4].map(|()| lake.logs().objects().delete_slowly(&keys)))
                .await
                .unwrap();
            deleted += 4 * keys.len();
        }
        deleted
    };
    assert!(deleted_in(20 * SECOND).await <= 24_000);
    deleted_in(MINUTE).await;
    assert!(deleted_in(5 * SECOND).await >= 16_000);
    let is_first = AtomicBool::new(true);
    bucket.script(move |_, _| is_first.swap(false, Relaxed).then_some(Fault::Throttled));
    assert!(deleted_in(20 * SECOND).await <= 32_000);
}
