//! A relay with more calls than it has time for.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::TableId;
use ledgerline_kit::{Process, World, edit};
use ledgerline_log::Target;
use ledgerline_relay::{Via, roster};
use tokio::time::{sleep, timeout};

/// A lake with one table and one relay, and a writer that has used them.
async fn in_use(seed: u64) -> (World, Process, [TableId; 1]) {
    let world = World::new(Profile::Express, seed);
    let tables = [world.process(Via::Direct).create("t").await];
    world.start_relay("a").await;
    let me = world.process(Via::Auto);
    me.append(&tables).await.unwrap();
    (world, me, tables)
}

#[tokio::test(start_paused = true)]
async fn a_crowd_pings_its_relay_little_and_still_leaves_at_once_if_it_freezes() {
    let (world, me, tables) = in_use(1).await;
    world.start_relay("b").await;
    sleep(Duration::from_secs(1)).await;
    *world.wires.queue.lock() = Duration::from_secs(20);
    let writers = Vec::from_iter((0..2000).map(|_| {
        let writer = world.process(Via::Auto);
        tokio::spawn(async move { writer.append(&tables).await.unwrap() })
    }));
    sleep(Duration::from_secs(2)).await;
    world.wires.pings.store(0, Relaxed);
    sleep(Duration::from_secs(10)).await;
    let pings = world.wires.pings.load(Relaxed) / 10;
    assert!(pings < 2600, "{pings} pings a second");

    let relays = roster(me.logs.objects()).await.unwrap();
    let owner = relays.iter().max_by_key(|relay| relay.score(tables[0].into())).unwrap();
    world.wires.freeze(&owner.address);
    *world.wires.queue.lock() = Duration::ZERO;
    timeout(Duration::from_millis(1500), try_join_all(writers)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_writers_calls_share_their_pings_and_leave_the_only_relay_if_it_freezes() {
    let (world, me, tables) = in_use(6).await;
    world.wires.pings.store(0, Relaxed);
    *world.wires.queue.lock() = Duration::from_secs(3);
    let began = tokio::time::Instant::now();
    try_join_all((0..20).map(|_| me.append(&tables))).await.unwrap();
    assert!(world.wires.pings.load(Relaxed) <= 3 * 4);
    assert!(began.elapsed() < Duration::from_millis(3500), "{:?}", began.elapsed());
    assert_eq!(me.writer.stats().won.load(Relaxed), 0);

    world.wires.freeze("a");
    timeout(Duration::from_millis(1500), me.append(&tables)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_writer_waits_out_a_long_queue() {
    let (world, me, tables) = in_use(2).await;
    *world.wires.queue.lock() = Duration::from_secs(50);
    me.bucket.take_counts();
    me.append(&tables).await.unwrap();
    assert_eq!(me.bucket.take_counts().creates, 0);
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_relay_sends_each_segment_once_until_its_queue_ends() {
    let (world, me, _) = in_use(4).await;
    for (queue, copies) in [(1, 1), (0, 2)] {
        // A relay's first segment in a log is one that it sends twice.
        let founder = world.process(Via::Direct);
        let tables = [founder.create(&format!("t{queue}")).await];
        founder.writer.close().await;
        *world.wires.queue.lock() = Duration::from_secs(queue);
        sleep(Duration::from_secs(2)).await;
        let creates = world.count_requests(Verb::Create, tables[0]);
        me.append(&tables).await.unwrap();
        assert_eq!(creates.load(Relaxed), copies);
    }
}

/// A relay gives the room of such a call to the next, so it must not keep the call.
#[tokio::test(start_paused = true)]
async fn a_committer_that_is_stuck_keeps_no_request_whose_caller_has_gone() {
    let me = World::new(Profile::default(), 7).process(Via::Direct);
    let table = me.create("t").await;
    let stall = Fault::Stall(Duration::from_hours(1));
    me.bucket.script(move |verb, _| (verb == Verb::Create).then_some(stall));
    let patience = Duration::from_secs(1);
    timeout(patience, me.append(&[table])).await.unwrap_err();

    let next = edit(table, me.staged(table).await);
    let change = Arc::downgrade(next.change.as_ref().unwrap());
    timeout(patience, me.writer.commit(vec![next])).await.unwrap_err();
    sleep(patience).await;
    assert_eq!(change.strong_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn writers_stay_with_a_relay_that_is_too_far_behind_to_answer_pings_and_says_so() {
    let world = World::new(Profile::S3, 8);
    let tables = [world.process(Via::Direct).create("t").await];
    let (relay, me) = (world.start_relay("a").await, world.process(Via::Auto));
    world.wires.delay(Duration::from_secs(2));
    let behind = tokio::spawn(async move {
        loop {
            relay.fall_behind();
            sleep(Duration::from_millis(30)).await;
        }
    });
    assert_eq!(me.writer.table_id("t").await, Ok(tables[0]));
    me.append(&tables).await.unwrap();
    assert!(me.logs.log(tables[0]).cached().is_none(), "it opened the log");

    behind.abort();
    world.wires.freeze("a");
    timeout(Duration::from_secs(5), me.append(&tables)).await.unwrap().unwrap();
}

#[test]
fn callers_who_are_refused_a_relays_beacon_stay_with_it_but_not_for_ever() {
    crate::meets_its_limit_on(1..9, async |seed| {
        let world = World::new(Profile::S3, seed);
        let tables = [world.process(Via::Direct).create("t").await];
        let relay = world.start_relay("a").await;
        let [writers, readers] = [(); 2].map(|()| [(); 20].map(|()| world.newcomer()));
        try_join_all(writers.iter().map(|me| me.append(&tables))).await.unwrap();
        let strayed = Arc::new(AtomicU64::new(0));
        for me in writers.iter().chain(&readers) {
            let strayed = strayed.clone();
            me.bucket.script(move |_, key| {
                strayed.fetch_add(key.contains("/log/").into(), Relaxed);
                key.starts_with("lake/permits/").then_some(Fault::Throttled)
            });
        }

        world.wires.delay(Duration::from_secs(2));
        let behind = tokio::spawn(async move {
            loop {
                relay.fall_behind();
                sleep(Duration::from_millis(30)).await;
            }
        });
        let appends = try_join_all(writers.iter().map(|me| me.append(&tables)));
        let reads =
            try_join_all(readers.iter().map(|me| me.writer.view_named("t", Target::Latest)));
        tokio::try_join!(appends, reads).unwrap();
        let strayed = strayed.load(Relaxed);

        behind.abort();
        world.wires.freeze("a");
        timeout(Duration::from_secs(12), writers[0].append(&tables)).await.unwrap().unwrap();
        crate::at_most(0, strayed, "requests of callers went to the log")
    });
}
