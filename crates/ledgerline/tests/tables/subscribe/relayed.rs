//! Subscribers beside relays: what they wait, and what they cost the store.

use ledgerline::Via;
use ledgerline_kit::{World as Kit, on_each_seed, simulate};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::*;
use crate::carried::uploading;

const COMMITS: i64 = 40;

fn process(kit: &Kit, via: Via) -> (Lake, Arc<Faulty>) {
    let options = Options { via, network: Some(kit.wires.clone()), ..Options::default() };
    let bucket = kit.bucket();
    (Lake::new(bucket.clone(), kit.env(), options), bucket)
}

/// Two relays, and a writer's handle on the table "t".
async fn lake(seed: u64, via: Via, options: TableOptions) -> (Kit, Table) {
    let kit = Kit::new(Profile::S3, seed).dating_replies();
    kit.start_relay("a").await;
    kit.start_relay("b").await;
    sleep(Duration::from_secs(2)).await;
    let table = process(&kit, via).0.create_table("t", &schema(), &options).await.unwrap();
    (kit, table)
}

/// A process that checks each row, and gives when it had each.
async fn subscriber(kit: &Kit) -> (JoinHandle<Vec<Instant>>, Arc<Faulty>) {
    let (lake, bucket) = process(kit, Via::Auto);
    let mut subscription = after(&lake.table("t").await.unwrap(), 0).await.unwrap();
    let task = tokio::spawn(async move {
        let mut times = Vec::new();
        while times.len() < COMMITS as usize {
            for line in shown(&subscription.next().await.unwrap()).await {
                times.push(Instant::now());
                assert_eq!(line, format!("{0} insert {0} 0", times.len()));
            }
        }
        times
    });
    (task, bucket)
}

/// When each commit was acknowledged.
async fn write(table: &Table) -> Vec<Instant> {
    let mut times = Vec::new();
    for id in 1..=COMMITS {
        table.append(rows(&[(id, 0)])).await.unwrap();
        times.push(Instant::now());
    }
    times
}

async fn longest_lag(saved: &[Instant], task: JoinHandle<Vec<Instant>>) -> Duration {
    task.await.unwrap().iter().zip(saved).map(|(had, saved)| *had - *saved).max().unwrap()
}

/// The store's gets while a writer commits beside so many subscribers, and their longest lag.
async fn cost(seed: u64, count: usize, via: Via, options: TableOptions) -> (u64, Duration) {
    let (kit, table) = lake(seed, via, options).await;
    let subscribers = futures::future::join_all((0..count).map(|_| subscriber(&kit))).await;
    sleep(Duration::from_secs(1)).await;
    kit.take_counts();
    let (saved, mut lag) = (write(&table).await, Duration::ZERO);
    for (task, bucket) in subscribers {
        lag = lag.max(longest_lag(&saved, task).await);
        let gets = bucket.take_counts().gets;
        assert!(gets <= 2, "a subscriber made {gets} gets, where the roster takes two");
    }
    (kit.take_counts().gets, lag)
}

#[test]
fn many_cost_the_store_what_one_does() {
    let (carried, uploaded) = (TableOptions::default(), uploading(TableOptions::default()));
    for (via, options, most_ms) in
        [(Via::Auto, &carried, 5), (Via::Auto, &uploaded, 250), (Via::Direct, &carried, 1500)]
    {
        on_each_seed(0..6, |seed| {
            let [(one, _), (many, lag)] =
                [1, 50].map(|count| simulate(cost(seed, count, via, options.clone())));
            println!("{via:?}: {one} gets for one, {many} for many, and a lag of {lag:?}");
            assert!(many <= one * 3 / 2 + 30 && lag.as_millis() <= most_ms, "seed {seed}");
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_table_costs_its_relay_under_two_gets_a_second_and_shows_a_direct_writers_commits()
{
    let (kit, table) = lake(0, Via::Direct, TableOptions::default()).await;
    let (task, _) = subscriber(&kit).await;
    sleep(Duration::from_secs(20)).await;
    let gets = kit.count_keys(None, table.id().to_string());
    sleep(Duration::from_secs(60)).await;
    let gets = gets.load(std::sync::atomic::Ordering::Relaxed);
    assert!(gets < 2 * 60, "{gets} gets");
    let lag = longest_lag(&write(&table).await, task).await;
    assert!(lag < Duration::from_millis(1500), "{lag:?}");
}

#[test]
fn it_goes_on_when_relays_freeze_and_die() {
    on_each_seed(0..12, |seed| {
        simulate(async {
            let (kit, table) = lake(seed, Via::Auto, TableOptions::default()).await;
            let (task, _) = subscriber(&kit).await;
            let blows = async {
                sleep(Duration::from_millis(500)).await;
                kit.wires.freeze("a");
                sleep(Duration::from_millis(1000)).await;
                kit.wires.kill("b");
            };
            let (saved, ()) = futures::join!(write(&table), blows);
            let lag = longest_lag(&saved, task).await;
            assert!(lag < Duration::from_secs(3), "seed {seed}: {lag:?}");
        });
    });
}

#[tokio::test(start_paused = true)]
async fn one_that_is_behind_its_relay_catches_up_from_the_bucket() {
    let (kit, table) = lake(1, Via::Auto, TableOptions::default()).await;
    for id in 1..=COMMITS {
        table.append(rows(&[(id, 0)])).await.unwrap();
        sleep(Duration::from_secs(5)).await;
    }
    let (task, bucket) = subscriber(&kit).await;
    task.await.unwrap();
    assert!(bucket.take_counts().gets > COMMITS as u64);
}

#[test]
fn a_steady_stage_reads_no_log_in_order_to_save_its_place() {
    let run = async |seed| {
        let (kit, table) = lake(seed, Via::Auto, TableOptions::default()).await;
        let (lake, bucket) = process(&kit, Via::Auto);
        let output = lake.create_table("a", &schema(), &TableOptions::default()).await.unwrap();
        let options = SubscribeOptions { name: Some("copy".to_owned()), ..Default::default() };
        let mut stage = lake.table("t").await.unwrap().subscribe(options).await.unwrap();
        for batch in -4..COMMITS {
            if batch == 0 {
                bucket.take_counts();
            }
            let changes = named::one_more(&table, &mut stage).await;
            named::save(&lake, &[&changes], &[&output]).await.unwrap();
        }
        bucket.take_counts().gets
    };
    for (seed, gets) in on_each_seed(0..6, |seed| simulate(Box::pin(run(seed)))) {
        assert!(gets < COMMITS as u64 / 2, "seed {seed}: {gets} gets");
    }
}

#[test]
fn a_subscriber_gets_every_commit_after_its_relays_reads_have_panicked() {
    on_each_seed(0..4, |seed| {
        simulate(async move {
            let kit = Kit::new(Profile::S3, seed).dating_replies();
            kit.start_relay("a").await;
            let panics = Instant::now() + Duration::from_secs(10);
            // Only the relay has a bucket so far.
            kit.watch(move |_, key| {
                let is_due = (panics..panics + Duration::from_secs(3)).contains(&Instant::now());
                assert!(!(is_due && key.starts_with("tables/")), "on purpose");
            });
            let (lake, options) = (process(&kit, Via::Direct).0, TableOptions::default());
            let table = lake.create_table("t", &schema(), &options).await.unwrap();
            let (task, _) = subscriber(&kit).await;
            sleep(Duration::from_secs(20)).await;
            write(&table).await;
            tokio::time::timeout(Duration::from_secs(10), task).await.unwrap().unwrap();
        });
    });
}
