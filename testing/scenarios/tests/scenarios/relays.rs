//! When a writer leaves its relay, when it comes back, and what the relay saves it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Error, State};
use ledgerline_kit::World;
use ledgerline_relay::Via;
use tokio::time::{sleep, timeout};

#[tokio::test(start_paused = true)]
async fn a_writer_stays_with_a_relay_that_is_no_slower_than_the_bucket() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("t").await;
    world.start_relay("a").await;
    let (me, slow) = (world.process(Via::Auto), Duration::from_millis(700));
    me.bucket.script(move |_, _| Some(Fault::Stall(slow)));
    world.wires.delay(slow / 2);
    for _ in 0..5 {
        me.append(&[table]).await.unwrap();
    }
    assert!(me.logs.log(table).cached().is_none(), "it opened the log");
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_gets_nowhere_in_the_bucket_goes_back_to_its_relay() {
    let world = World::new(Profile::S3, 2);
    let table = world.process(Via::Direct).create("t").await;
    let relay = world.start_relay("a").await;
    let me = world.process(Via::Auto);
    me.append(&[table]).await.unwrap();
    me.bucket.script(|verb, _| (verb == Verb::Create).then_some(Fault::Error));
    world.wires.delay(Duration::from_secs(3600));

    let heal = async {
        sleep(Duration::from_secs(3)).await;
        world.wires.delay(Duration::ZERO);
    };
    let tables = [table];
    let (saved, ()) = tokio::join!(timeout(Duration::from_secs(8), me.append(&tables)), heal);
    assert_eq!(saved.unwrap().unwrap().marks[0].version, 2);
    assert_eq!(relay.writer().stats().records.load(Relaxed), 2);
}

#[tokio::test(start_paused = true)]
async fn a_writer_reads_no_log_once_it_has_written_and_its_names_are_fresh() {
    let world = World::new(Profile::S3, 3);
    let owner = world.process(Via::Direct);
    let tables = [owner.create("a").await, owner.create("b").await];
    world.start_relay("x").await;
    world.start_relay("y").await;
    sleep(Duration::from_secs(2)).await;

    let me = world.process(Via::Auto);
    me.bucket.script(|_, key| key.starts_with("lake/log/").then_some(Fault::Rejected));
    assert_eq!(me.writer.table_id("a").await, Ok(tables[0]));
    me.bucket.script(|_, key| key.contains("/log/").then_some(Fault::Rejected));
    me.writer.definition(tables[0]).await.unwrap();
    me.append(&tables[..1]).await.unwrap();
    assert_eq!(me.writer.table_id("b").await, Ok(tables[1]));
    me.bucket.script(|_, _| None);

    owner.writer.rename_table("a", "c").await.unwrap();
    owner.writer.rename_table("b", "a").await.unwrap();
    assert_eq!(me.writer.table_id("a").await, Ok(tables[1]));
    assert_eq!(me.writer.table_id("c").await, Ok(tables[0]));
    owner.writer.drop_table("a").await.unwrap();
    for name in ["a", "b"] {
        let new = world.process(Via::Auto).writer;
        assert!(matches!(new.table_id(name).await, Err(Error::NotFound(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_insists_on_relays_reads_no_log_even_to_open_its_first_table() {
    let world = World::new(Profile::S3, 3);
    let table = world.process(Via::Direct).create("t").await;
    world.start_relay("x").await;
    sleep(Duration::from_secs(2)).await;

    let me = world.process(Via::Relay);
    me.bucket.script(|_, key| key.contains("/log/").then_some(Fault::Rejected));
    assert_eq!(me.writer.table_id("t").await, Ok(table));
}

#[tokio::test(start_paused = true)]
async fn a_reader_with_no_way_to_the_relays_finds_its_table_in_the_bucket() {
    let world = World::new(Profile::default(), 4);
    let table = world.process(Via::Direct).create("t").await;
    world.start_relay("a").await;
    world.start_relay("b").await;
    world.wires.delay(Duration::from_secs(3600));
    let reader = world.process(Via::Auto).writer;
    assert_eq!(timeout(Duration::from_millis(400), reader.table_id("t")).await, Ok(Ok(table)));
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_is_back_with_its_relay_stops_reading_the_log() {
    let world = World::new(Profile::S3, 5);
    let table = world.process(Via::Direct).create("t").await;
    world.start_relay("a").await;
    let me = world.process(Via::Auto);
    me.append(&[table]).await.unwrap();
    me.bucket.script(|_, key| key.contains("/log/").then_some(Fault::Error));
    world.wires.delay(Duration::from_secs(3600));
    let heal = async {
        sleep(Duration::from_secs(2)).await;
        world.wires.delay(Duration::ZERO);
    };
    let tables = [table];
    tokio::join!(me.append(&tables), heal).0.unwrap();

    sleep(Duration::from_secs(3)).await;
    me.bucket.take_counts();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(me.bucket.take_counts().gets, 0);
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_conditions_are_ignored_may_use_a_relay_but_claims_nothing() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("t").await;
    world.start_relay("r").await;
    let writer = world.process(Via::Auto);
    writer.bucket.set(|faults| faults.ignores_conditions = true);
    assert_eq!(writer.append(&[table]).await.unwrap().marks[0].version, 1);

    world.wires.freeze("r");
    assert!(writer.append(&[table]).await.is_err());
    let head = world.process(Via::Direct).logs.log(table).refresh().await.unwrap();
    assert_eq!(head.state.table.mark.version, 1);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_transactions_is_begun_no_faster_than_the_store_allows() {
    let most = most_undecided(Duration::from_millis(300)).await;
    assert!((2..=128).contains(&most), "{most} were undecided at once on a slow store");
    let most = most_undecided(Duration::ZERO).await;
    assert!((400..2000).contains(&most), "{most} were undecided at once");
}

async fn most_undecided(delay: Duration) -> usize {
    let world = World::new(Profile::S3, 7);
    world.start_relay("a").await;
    let me = world.process(Via::Auto);
    let tables = [me.create("a").await, me.create("b").await];
    world.slow_down(delay);
    futures::future::try_join_all((0..2000).map(|_| me.append(&tables))).await.unwrap();

    let log = me.logs.log(tables[0]);
    let (mut state, mut most) = (State::default(), 0);
    while let Some(segment) = log.segment(state.position + 1, Hedging::Normal).await.unwrap() {
        state.apply(&segment, &mut Vec::new());
        most = most.max(state.undecided().count());
    }
    most
}
