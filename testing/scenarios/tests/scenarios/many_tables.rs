//! What a relay spends on a lake of many tables or many transactions.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Profile, Verb};
use ledgerline_kit::World;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

use crate::{at_most, meets_its_limit_on_every_seed};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_relay_with_many_busy_logs_sends_few_copies() {
    meets_its_limit_on_every_seed(async |seed| {
        let world = World::new(Profile::S3, seed);
        let (relay, me) = (world.start_relay("a").await, world.process(Via::Relay));
        let puts = Arc::new(AtomicU64::new(0));
        let counted = puts.clone();
        world.watch(move |verb, key| {
            counted.fetch_add(u64::from(verb != Verb::Get && key.contains("/log/")), Relaxed);
        });
        for number in 0..100 {
            let me = me.clone();
            tokio::spawn(async move {
                let table = me.create(&format!("t{number}")).await;
                while me.append(&[table]).await.is_ok() {}
            });
        }
        let totals = || (puts.load(Relaxed), relay.writer().stats().won.load(Relaxed));
        sleep(SECOND * 2).await;
        let before = totals();
        sleep(SECOND / 2).await;
        let (puts, segments) = (totals().0 - before.0, totals().1 - before.1);
        assert!(segments > 500, "{segments} segments");
        at_most(120, puts * 100 / segments, "puts for a hundred segments")
    });
}

#[tokio::test(start_paused = true)]
async fn a_lake_log_with_a_large_root_is_checkpointed_less_often_and_followed_without_it() {
    let world = World::new(Profile::S3, 1);
    world.start_relay("a").await;
    let (me, follower) = (world.process(Via::Relay), world.process(Via::Direct));
    let tables = [me.create("t").await, me.create("u").await];
    for _ in 0..42 {
        join_all((0..100).map(async |_| me.append(&tables).await.unwrap())).await;
    }
    let (lake, began) = (follower.logs.lake(), Instant::now());
    let from = lake.refresh().await.unwrap().state.position;
    let roots = world.count_keys(Some(Verb::Get), "lake/checkpoints/".to_owned());
    while began.elapsed() < SECOND * 12 {
        let stream = async |_| {
            for _ in 0..6 {
                me.append(&tables).await.unwrap();
            }
        };
        join_all((0..4).map(stream)).await;
        lake.refresh().await.unwrap();
    }
    assert_eq!(roots.load(Relaxed), 0);

    let head = world.process(Via::Direct).logs.lake().refresh().await.unwrap();
    assert!(head.state.catalog.verdicts().eq(lake.cached().unwrap().state.catalog.verdicts()));
    let positions = head.state.checkpoints.iter().map(|it| it.position);
    let positions = Vec::from_iter(positions.filter(|position| *position > from));
    assert!(positions.len() > 1, "{positions:?}");
    assert!(positions.is_sorted_by(|earlier, later| later - earlier >= 64), "{positions:?}");
}

#[tokio::test(start_paused = true)]
async fn a_relay_forgets_the_tables_that_it_used_longest_ago_and_commits_to_them_again() {
    let world = World::new(Profile::default(), 1);
    let (relay, me) = (world.start_relay("a").await, world.process(Via::Relay));
    let mut tables = Vec::new();
    for batch in 0..60 {
        let names = Vec::from_iter((0..100).map(|number| format!("t{batch}_{number}")));
        tables.extend(join_all(names.iter().map(|name| me.create(name))).await);
        sleep(SECOND / 10).await;
    }
    for _ in 0..15 {
        me.append(&tables[..1]).await.unwrap();
        sleep(SECOND).await;
    }
    let is_kept = |table| relay.writer().logs().has_read(table);
    let kept = tables.iter().filter(|table| is_kept(**table)).count();
    assert!((4000..5500).contains(&kept), "{kept} tables");
    assert_eq!([0, 1, 5999].map(|at| is_kept(tables[at])), [true, false, true]);
    assert_eq!(me.append(&tables[1..2]).await.unwrap().marks[0].version, 1);
}
