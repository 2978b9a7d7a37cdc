//! What `status` says as maintainers come, go and fail.

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use ledgerline::health::Cause::{self, *};
use ledgerline::health::{Problem, State};
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_kit::{World, on_each_seed, simulate};
use ledgerline_maintain::Maintainer;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn process(world: &World, host: &str) -> (Lake, Arc<Faulty>) {
    let options = Options { host: Some(host.to_owned()), ..Options::default() };
    let bucket = world.bucket();
    (Lake::new(bucket.clone(), world.env(), options), bucket)
}

fn maintain(lake: &Lake) -> JoinHandle<()> {
    let maintainer = Maintainer::new(lake);
    tokio::spawn(async move { drop(maintainer.run(pending()).await) })
}

/// As a new process that may not write finds them.
async fn causes(world: &World) -> Vec<Cause> {
    let (lake, bucket) = process(world, "");
    let status = ledgerline_maintain::status(&lake).await.unwrap();
    let counts = bucket.take_counts();
    assert_eq!(counts.puts + counts.creates + counts.deletes + counts.lists, 0);
    assert_eq!(status.is_well, status.problems.is_empty());
    Problem::causes(&status.problems)
}

async fn create(world: &World, name: &str) -> Table {
    process(world, "").0.create_table(name, &schema(), &TableOptions::default()).await.unwrap()
}

async fn stream(table: &Table, commits_a_second: u32, seconds: u32) {
    for n in 0..commits_a_second * seconds {
        table.append(rows(&[(n.into(), 0)])).await.unwrap();
        sleep(SECOND / commits_a_second).await;
    }
}

fn on_seeds(test: impl AsyncFn(World) + Sync) {
    on_each_seed(0..4, |seed| simulate(test(World::new(Profile::default(), seed))));
}

#[test]
fn a_dead_maintainer_shows_within_a_minute_until_it_is_replaced_or_no_longer_missed() {
    on_seeds(async |world| {
        stream(&create(&world, "t").await, 1, 20).await;
        sleep(60 * SECOND).await;
        assert_eq!(causes(&world).await, [], "a small, quiet lake needs none");

        let [first, second] = ["a", "b"].map(|host| maintain(&process(&world, host).0));
        sleep(SECOND).await;
        first.abort();
        sleep(40 * SECOND).await;
        assert_eq!(causes(&world).await, [MaintainerDead]);
        let third = maintain(&process(&world, "c").0);
        sleep(SECOND).await;
        assert_eq!(causes(&world).await, []);

        second.abort();
        sleep(40 * SECOND).await;
        assert_eq!(causes(&world).await, [MaintainerDead]);
        sleep(Duration::from_mins(15)).await;
        assert_eq!(causes(&world).await, [], "the other does its work");

        third.abort();
        sleep(Duration::from_hours(23)).await;
        assert_eq!(causes(&world).await, [MaintainerDead]);
        sleep(Duration::from_hours(2)).await;
        assert_eq!(causes(&world).await, [MaintainerDead]);
        Maintainer::new(&process(&world, "d").0).run(sleep(15 * SECOND)).await.unwrap();
        assert_eq!(causes(&world).await, []);
    });
}

#[test]
fn one_that_was_stopped_is_missed_only_once_a_table_needs_it() {
    on_seeds(async |world| {
        let table = create(&world, "t").await;
        Maintainer::new(&process(&world, "a").0).run(sleep(15 * SECOND)).await.unwrap();
        sleep(60 * SECOND).await;
        assert_eq!(causes(&world).await, []);
        stream(&table, 2, 40).await;
        assert_eq!(causes(&world).await, [MaintainerMissing]);
        let worst = &ledgerline_maintain::status(table.lake()).await.unwrap().worst_tables[0];
        assert_eq!((&*worst.name, worst.small_files), ("t", 80));

        let _running = maintain(&process(&world, "a").0);
        for _ in 0..12 {
            stream(&table, 5, 10).await;
            assert_eq!(causes(&world).await, []);
        }
    });
}

#[test]
fn one_that_may_not_write_knows_it_and_is_missed() {
    on_seeds(async |world| {
        let (table, _relay) = (create(&world, "t").await, world.start_relay("r").await);
        let options = Options { network: Some(world.wires.clone()), ..Options::default() };
        let bucket = world.bucket();
        bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
        let maintainer = Maintainer::new(&Lake::new(bucket.clone(), world.env(), options));
        let watch = async {
            stream(&table, 2, 40).await;
            assert_eq!(maintainer.problems()[0].cause, MaintainerReadOnly);
            assert_eq!(causes(&world).await, [MaintainerMissing]);

            bucket.script(|_, _| None);
            sleep(120 * SECOND).await;
            assert!(maintainer.problems().is_empty());
            assert_eq!(causes(&world).await, []);
        };
        maintainer.run(watch).await.unwrap();
    });
}

#[test]
fn one_that_keeps_failing_names_the_table_until_that_is_dropped() {
    on_seeds(async |world| {
        let table = create(&world, "broken").await;
        let ((lake, bucket), home) = (process(&world, "a"), format!("tables/{}/", table.id()));
        bucket.script(move |_, key| key.starts_with(&home).then_some(Fault::Rejected));
        let _running = maintain(&lake);
        sleep(50 * SECOND).await;
        let problems = ledgerline_maintain::status(table.lake()).await.unwrap().problems;
        assert_eq!(Problem::causes(&problems), [MaintainerFailing]);
        assert!(problems[0].detail.contains("\"broken\": the bucket refused"), "{problems:?}");
        let problems = ledgerline_maintain::status(&lake).await.unwrap().problems;
        assert_eq!(Problem::causes(&problems), [MaintainerFailing, TableUnreadable]);

        table.lake().drop_table("broken").await.unwrap();
        sleep(25 * SECOND).await;
        assert_eq!(causes(&world).await, []);
    });
}

#[test]
fn one_that_hangs_on_an_old_table_among_many_is_lagging_and_few_requests_show_it() {
    on_seeds(async |world| {
        let table = create(&world, "oldest").await;
        for number in 0..300 {
            let (name, options) = (format!("t{number}"), TableOptions::default());
            table.lake().create_table(&name, &schema(), &options).await.unwrap();
        }
        let bucket = world.bucket();
        let files = format!("tables/{}/data/", table.id());
        bucket.script(move |_, key| key.starts_with(&files).then_some(Fault::Stall(900 * SECOND)));
        let options = Options { timeout: 3600 * SECOND, ..Options::default() };
        let _running = maintain(&Lake::new(bucket, world.env(), options));
        stream(&table, 30, 30).await;
        sleep(60 * SECOND).await;

        let (lake, bucket) = process(&world, "");
        let findings = &mut ledgerline_maintain::TableFindings::default();
        for opened in [301, 64] {
            let status = ledgerline_maintain::status_after(&lake, findings).await.unwrap();
            assert_eq!(Problem::causes(&status.problems), [MaintainerLagging]);
            assert_eq!((status.tables, status.tables_examined), (301, 301));
            let gets = bucket.take_counts().gets;
            assert!(gets < opened * 20, "{gets}");
        }
        sleep(300 * SECOND).await;
        let status = ledgerline_maintain::status_after(&lake, findings).await.unwrap();
        let lately = lake.logs().objects().now() - 60 * SECOND;
        let is_recent = Vec::from_iter(status.examined_at.values().map(|at| *at > lately));
        assert_eq!((is_recent.len(), is_recent.iter().filter(|it| **it).count()), (301, 64));
        assert!((300..360).contains(&status.examined_within_seconds));
    });
}

#[test]
fn maintainers_that_start_together_get_a_slot_each_and_later_ones_use_those_again() {
    on_seeds(async |world| {
        create(&world, "t").await;
        let writes = Arc::new(parking_lot::Mutex::new(BTreeMap::<String, Vec<Instant>>::new()));
        let run = async |delay: u32| {
            sleep(delay * SECOND).await;
            let ((lake, bucket), writes) = (process(&world, "a"), writes.clone());
            bucket.script(move |verb, key| {
                if verb == Verb::Put && key.starts_with("lake/reports/") {
                    writes.lock().entry(key.to_owned()).or_default().push(Instant::now());
                }
                None
            });
            Maintainer::new(&lake).run(sleep(60 * SECOND + SECOND / 2)).await.unwrap();
        };
        for apart in [0, 3] {
            let count = async {
                sleep(45 * SECOND).await;
                let servers =
                    ledgerline_maintain::status(&process(&world, "").0).await.unwrap().servers;
                assert_eq!(servers.iter().filter(|it| it.state == State::Running).count(), 10);
            };
            tokio::join!(futures::future::join_all((1..=10).map(|n| run(n * apart))), count);
        }
        let writes = writes.lock();
        assert_eq!(writes.len(), 10);
        assert!(writes.values().all(|times| times.is_sorted_by(|a, b| *b - *a >= SECOND)));
    });
}
