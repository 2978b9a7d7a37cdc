//! A lake that is left to its maintainers.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline::{Error, Isolation};
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_kit::{on_each_seed, simulate};
use ledgerline_maintain::{MaintainReport, Maintainer};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::*;

const MINUTE: Duration = Duration::from_secs(60);

fn maintain(world: &World, span: Duration) -> JoinHandle<MaintainReport> {
    let maintainer = Maintainer::new(&world.lake());
    tokio::spawn(async move { maintainer.run(sleep(span)).await.unwrap() })
}

async fn objects(table: &Table, folder: &str) -> usize {
    let prefix = format!("tables/{}/{folder}/", table.id());
    table.lake().logs().objects().list(&prefix, None).await.unwrap().len()
}

async fn short_lived(world: &World, name: &str) -> Table {
    let (key, retention, grace) = (vec!["id".to_owned()], 2 * MINUTE, MINUTE);
    let options = TableOptions { key, retention, grace, ..TableOptions::default() };
    world.lake().create_table(name, &schema(), &options).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn three_maintainers_leave_a_new_table_compact_and_clean() {
    let world = World::new(1);
    let running = [0; 3].map(|_| maintain(&world, 20 * MINUTE));
    sleep(MINUTE).await;
    let table = short_lived(&world, "t").await;
    for n in 0..300 {
        table.upsert(rows(&[(n % 100, n)])).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    for report in futures::future::try_join_all(running).await.unwrap() {
        assert_eq!((report.failures, report.compaction.bytes_wasted), (0, 0), "{report:?}");
    }
    assert_eq!(latest(&table).await, Vec::from_iter((0..100).map(|id| (id, id + 200))));
    assert!(objects(&table, "data").await < 6);
    assert!(objects(&table, "log").await < 30);
    assert!(objects(&table, "checkpoints").await < 12, "write sets go with their checkpoints");
    table.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn idle_tables_cost_a_read_in_five_minutes_until_they_wake() {
    idle_tables(1, MINUTE).await;
}

#[tokio::test(start_paused = true)]
async fn tables_that_have_been_idle_for_a_month_cost_a_sixth_of_that() {
    idle_tables(30, 6 * MINUTE).await;
}

async fn idle_tables(days: u64, unit: Duration) {
    let world = World::new(2);
    let mut tables = Vec::new();
    for number in 0..50 {
        tables.push(world.table(&format!("t{number}"), &[&[(1, 1)]]).await);
    }
    sleep(Duration::from_hours(24 * days)).await;
    let maintainer = Maintainer::new(&world.lake());
    maintainer.once(|_, _| ()).await.unwrap();
    let running = maintain(&world, 100 * unit);
    sleep(20 * unit).await;
    let counted = Arc::new(std::sync::Mutex::new(Vec::new()));
    let verbs = counted.clone();
    world.bucket.script(move |verb, key| {
        verbs.lock().unwrap().extend(key.starts_with("tables/").then_some(verb));
        None
    });
    sleep(50 * unit).await;
    let verbs = counted.lock().unwrap().clone();
    assert!(verbs.iter().all(|verb| *verb == Verb::Get));
    assert!((50 * 8..50 * 13).contains(&verbs.len()), "{}", verbs.len());

    for id in 2..20 {
        tables[7].append(rows(&[(id, id)])).await.unwrap();
    }
    assert_eq!(running.await.unwrap().compaction.files_removed, 19);
}

/// Twenty tables at a 5,000th of the usual rate stand for 100,000 at that rate.
#[tokio::test(start_paused = true)]
async fn a_large_idle_lake_costs_ten_requests_a_table_to_start_and_then_under_a_hundred_a_second() {
    const TABLES: u64 = 20;
    let world = World::new(2);
    for number in 0..TABLES {
        world.table(&format!("t{number}"), &[&[(1, 1)]]).await.lake().close().await;
    }
    sleep(Duration::from_hours(24)).await;
    let requests = Arc::new(AtomicU64::new(0));
    let counted = requests.clone();
    world.bucket.script(move |_, key| {
        counted.fetch_add(key.starts_with("tables/").into(), Relaxed);
        None
    });
    let scale = 100_000.0 / TABLES as f64;
    let lake = Lake::new(world.bucket.clone(), world.env.clone(), Options::default());
    let maintainer = Maintainer::at_rate(&lake, 100.0 / scale);
    let running = tokio::spawn(async move { maintainer.run(std::future::pending()).await });
    sleep(10 * MINUTE).await;
    let start = requests.swap(0, Relaxed);
    assert!(start <= 10 * TABLES, "{start} requests");

    // Each table is first cleaned within a week, and then every week.
    for week in 0..2 {
        let span = Duration::from_hours(7 * 24);
        sleep(span).await;
        let rate = requests.swap(0, Relaxed) as f64 * scale / span.as_secs_f64();
        assert!(rate < 100.0, "{rate} requests a second in week {week}");
    }
    running.abort();
    for table in lake.tables().await.unwrap() {
        let head = lake.logs().log(table.id()).refresh().await.unwrap();
        assert!(
            head.state.fenced_at > head.state.table.mark.time,
            "{} was not cleaned",
            table.name()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_lets_a_reader_that_may_not_write_read_a_quiet_table_as_of_yesterday() {
    let world = World::new(5);
    let objects = world.table("t", &[&[(1, 1)]]).await.lake().logs().objects().clone();
    maintain(&world, Duration::from_hours(24 * 3 + 20)).await.unwrap();
    world.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
    let read = async |ago| world.lake().snapshot(None, Some(objects.now() - ago)).await;
    assert_eq!(read(Duration::from_hours(13)).await.unwrap().versions()["t"], 1);
    assert!(matches!(read(MINUTE).await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn one_broken_table_holds_up_no_other() {
    let world = World::new(3);
    let broken = world.table("broken", &[&[(1, 1)], &[(2, 2)]]).await;
    world.table("sound", &[&[(1, 1)], &[(2, 2)]]).await;
    let kept = world.table("kept", &[&[(1, 1)], &[(2, 2)]]).await;
    let opt_out = [("auto-compact".to_owned(), Some("false".to_owned()))];
    kept.configure(None, None, None, opt_out.into()).await.unwrap();
    let folder = format!("tables/{}/data/", broken.id());
    world.bucket.script(move |_, key| key.starts_with(&folder).then_some(Fault::Rejected));
    let maintainer = Maintainer::new(&world.lake());
    assert!(maintainer.once(|_, _| ()).await.is_err());
    let report = maintainer.report();
    assert_eq!((report.tables, report.failures, report.compaction.commits), (3, 1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_began_before_the_oldest_write_set_has_expired() {
    let world = World::new(4);
    let table = short_lived(&world, "t").await;
    table.append(rows(&[(1, 1), (2, 2)])).await.unwrap();
    let late = world.lake().transaction(Isolation::default());
    late.table("t").await.unwrap().delete(sql("id = 1")).await.unwrap();
    let running = maintain(&world, 10 * MINUTE);
    for n in 0..500 {
        table.upsert(rows(&[(1 + n.min(1), n)])).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    running.await.unwrap();
    let result = late.commit().await;
    assert!(matches!(result, Err(Error::Expired(_))), "{result:?}");
}

/// The folders of the tables that a maintainer has asked for.
type Touched = Arc<std::sync::Mutex<BTreeSet<String>>>;

/// At five requests a second, a dozen tables make a large lake. It is refused the keys that hold `denied`.
fn sharing(world: &World, denied: &'static str) -> (Touched, JoinHandle<Result<MaintainReport>>) {
    let bucket = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    let touched = Touched::default();
    let noted = touched.clone();
    bucket.script(move |_, key| {
        let folder = key.strip_prefix("tables/").and_then(|rest| rest.split('/').next());
        noted.lock().unwrap().extend(folder.map(str::to_owned));
        key.contains(denied).then_some(Fault::Rejected)
    });
    let maintainer =
        Maintainer::at_rate(&Lake::new(bucket, world.env.clone(), Options::default()), 5.0);
    (touched, tokio::spawn(async move { maintainer.run(std::future::pending()).await }))
}

async fn dozen_tables(world: &World) -> Vec<Table> {
    let table = async |number| world.uploading_table(&format!("t{number}"), &[]).await;
    futures::future::join_all((0..12).map(table)).await
}

/// Gives each table six more files, and requires that they are merged within so long.
async fn require_compaction(tables: &[Table], within: Duration) {
    for (table, id) in tables.iter().flat_map(|table| (0..6).map(move |id| (table, id))) {
        table.append(rows(&[(id, 0)])).await.unwrap();
    }
    sleep(within).await;
    for table in tables {
        let files = table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap();
        assert_eq!(files.len(), 1, "{}", table.name());
    }
}

#[test]
fn maintainers_share_out_a_large_lake_and_take_over_from_one_that_dies() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let world = World::new(seed);
            let tables = dozen_tables(&world).await;
            let all = [(); 3].map(|()| sharing(&world, "nothing"));
            require_compaction(&tables, MINUTE).await;
            let counts = all.each_ref().map(|(touched, _)| touched.lock().unwrap().len());
            assert_eq!(counts.iter().sum::<usize>(), tables.len(), "{counts:?}");
            assert!(!counts.contains(&tables.len()));

            all[(0..3).max_by_key(|at| counts[*at]).unwrap()].1.abort();
            require_compaction(&tables, 2 * MINUTE).await;
        });
    });
}

#[test]
fn the_tables_at_which_one_maintainer_fails_are_looked_after_by_another() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let world = World::new(seed);
            let tables = dozen_tables(&world).await;
            let _all = ["/data/", "nothing", "nothing"].map(|denied| sharing(&world, denied));
            require_compaction(&tables, 3 * MINUTE).await;
        });
    });
}

/// A lake of so many empty tables, which have been idle for two hours, and a way to open it.
async fn large_lake(seed: u64, tables: usize) -> (ledgerline_kit::World, Options) {
    let kit = ledgerline_kit::World::new(Profile::default(), seed);
    let options = Options { network: Some(kit.wires.clone()), ..Options::default() };
    let (lake, plain) =
        (Lake::new(kit.bucket(), kit.env(), options.clone()), TableOptions::default());
    for number in 0..tables {
        lake.create_table(&format!("t{number}"), &schema(), &plain).await.unwrap();
    }
    sleep(120 * MINUTE).await;
    (kit, options)
}

#[tokio::test(start_paused = true)]
async fn more_maintainers_open_no_more_tables_a_second_unless_the_relays_are_gone() {
    let (kit, options) = large_lake(0, 600).await;
    kit.start_relay("relay").await;
    let all = [(); 3]
        .map(|()| Maintainer::at_rate(&Lake::new(kit.bucket(), kit.env(), options.clone()), 10.0));
    for maintainer in all.clone() {
        tokio::spawn(async move { maintainer.run(std::future::pending()).await });
    }
    let visits = || all.iter().map(|it| it.report().visits).sum::<u64>();
    sleep(MINUTE / 3).await;
    // Each opens 64 at once. At this rate they then open four a second between them, rounded up.
    assert!((3 * 64 + 60..3 * 64 + 120).contains(&visits()), "{}", visits());
    kit.wires.kill("relay");
    sleep(MINUTE / 3).await;
    assert!(visits() < 3 * 64 + 240, "{}", visits());
    sleep(MINUTE / 2).await;
    assert!(visits() >= 600, "{}", visits());
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_starts_in_a_large_lake_asks_only_for_the_tables_that_were_busy() {
    let (kit, options) = large_lake(0, 300).await;
    kit.start_relay("first").await;
    let table = Lake::new(kit.bucket(), kit.env(), options).table("t7").await.unwrap();
    for id in 0..200 {
        tokio::join!(table.append(rows(&[(id, 0)])), sleep(MINUTE / 150)).0.unwrap();
    }
    kit.wires.stop("first").await;
    sleep(MINUTE).await;
    let relay = kit.start_relay("second").await;
    let others = Arc::new(AtomicU64::new(0));
    let (counted, home) = (others.clone(), format!("tables/{}/", table.id()));
    kit.wires.bucket("second").script(move |_, key| {
        counted.fetch_add((key.starts_with("tables/") && !key.starts_with(&home)).into(), Relaxed);
        None
    });
    sleep(MINUTE / 6).await;
    assert!(relay.writer().logs().has_read(table.id()));
    assert_eq!(others.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn a_maintainers_handle_reads_the_bucket_where_an_overloaded_relay_turns_others_away() {
    let (kit, options) = large_lake(0, 0).await;
    kit.start_relay("relay").await;
    let [own, other] = [(); 2].map(|()| Lake::new(kit.bucket(), kit.env(), options.clone()));
    Maintainer::new(&own).run(sleep(MINUTE)).await.unwrap();
    other.create_table("t", &schema(), &TableOptions::default()).await.unwrap();
    let tables = [own.table("t").await.unwrap(), other.table("t").await.unwrap()];
    // Whoever has lately read a log itself is never turned away.
    sleep(MINUTE).await;
    *kit.wires.queue.lock() = MINUTE / 60;
    let stall = |_, key: &str| key.starts_with("tables/").then_some(Fault::Stall(MINUTE));
    kit.wires.bucket("relay").script(stall);
    let (served, refused) =
        tokio::join!(tables[0].view(Target::Latest), tables[1].view(Target::Latest));
    assert!(matches!(refused, Err(Error::Unavailable(_))));
    assert_eq!(served.unwrap().log_view().mark.version, 0);
}

/// The tables take 83 at most, as the test of a large idle lake shows.
#[tokio::test(start_paused = true)]
async fn two_relays_and_a_maintainer_add_under_seventeen_requests_a_second_to_an_idle_lake() {
    let (kit, options) = large_lake(0, 210).await;
    tokio::join!(kit.start_relay("a"), kit.start_relay("b"));
    let maintainer = Maintainer::new(&Lake::new(kit.bucket(), kit.env(), options));
    tokio::spawn(async move { maintainer.run(std::future::pending()).await });
    sleep(5 * MINUTE).await;
    let requests = kit.count_keys(None, "lake/".to_owned());
    sleep(4 * MINUTE).await;
    assert!(requests.load(Relaxed) < 17 * 240, "{} a second", requests.load(Relaxed) / 240);
}

#[tokio::test(start_paused = true)]
async fn in_a_large_lake_all_maintainers_merge_a_flooded_tables_files_until_the_flood_ends() {
    let (kit, options) = large_lake(0, 210).await;
    let lake = || Lake::new(kit.bucket(), kit.env(), options.clone());
    kit.start_relay("relay").await;
    let all = [(); 3].map(|()| Maintainer::new(&lake()));
    for maintainer in all.clone() {
        tokio::spawn(async move { maintainer.run(std::future::pending()).await });
    }
    let reads_at_rest = async || {
        sleep(5 * MINUTE).await;
        let before = kit.wires.reads.load(Relaxed);
        sleep(MINUTE).await;
        kit.wires.reads.load(Relaxed) - before
    };
    let usual = reads_at_rest().await;
    let (table, mut most) = (lake().table("t7").await.unwrap(), 0);
    for tenth in 0..200 {
        let appends = (0..50).map(|id| table.append(rows(&[(id, tenth)])));
        tokio::join!(futures::future::try_join_all(appends), sleep(MINUTE / 600)).0.unwrap();
        if tenth >= 80 && tenth % 5 == 0 {
            let view = table.view(Target::Latest).await.unwrap();
            most = most.max(view.log_view().totals().await.unwrap().files);
        }
    }
    assert!(most < 1200, "{most} files");
    let done = all.each_ref().map(|it| it.report().compaction);
    assert!(done.iter().all(|it| it.files_removed > 1000 && it.conflicts == 0), "{done:?}");
    assert_eq!(table.scan(ScanOptions::default()).await.unwrap().count().await, Ok(10_000));

    let reads = reads_at_rest().await;
    assert!(reads < usual + 30, "some still follow it: {reads} reads a minute, and {usual} before");
}

#[test]
fn in_a_large_lake_a_table_that_turns_busy_is_soon_compacted_and_quiet_ones_can_wait() {
    on_each_seed(0..2, |seed| {
        simulate(async {
            let (kit, options) = large_lake(seed, 400).await;
            let lake = || Lake::new(kit.bucket(), kit.env(), options.clone());
            kit.start_relay("relay").await;
            let maintainer = Maintainer::new(&lake());
            let running = maintainer.clone();
            tokio::spawn(async move { running.run(std::future::pending()).await });
            sleep(MINUTE / 15).await;
            assert!((64..200).contains(&maintainer.report().visits), "{:?}", maintainer.report());
            sleep(MINUTE / 4).await;
            assert!(maintainer.report().visits >= 400);

            let table = lake().table("t7").await.unwrap();
            for _ in 0..20 {
                let appends = (0..40).map(|id| table.append(rows(&[(id, 0)])));
                tokio::join!(futures::future::try_join_all(appends), sleep(MINUTE / 120))
                    .0
                    .unwrap();
            }
            assert!(maintainer.report().compaction.files_removed >= 128);
        });
    });
}
