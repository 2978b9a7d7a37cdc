//! Writers with only the bucket, in simulated time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::testing::{Profile, Verb};
use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_format::{Board, PROMISE, TableId, Time, codec, layout};
use ledgerline_kit::{Process, World, on_each_seed, simulate};
use ledgerline_relay::Via;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// Commits in order, while its uploads keep to their schedule. Gives each commit's due time and wait.
async fn stream(me: Process, table: TableId, seconds: u64) -> Vec<(Instant, Duration)> {
    let objects = me.logs.objects().clone();
    let start = Instant::now() + objects.env().jitter(Duration::from_secs(1));
    let schedule = (0..seconds).map(|second| start + Duration::from_secs(second));
    for due in schedule.clone() {
        let objects = objects.clone();
        tokio::spawn(async move {
            sleep_until(due).await;
            objects.put("data", Bytes::new(), Hedging::Normal).await
        });
    }
    let mut waits = Vec::new();
    for due in schedule {
        sleep_until(due).await;
        me.append(&[table]).await.unwrap();
        waits.push((due, due.elapsed()));
    }
    waits
}

#[tokio::test(start_paused = true)]
async fn no_writer_is_left_behind_after_the_store_hangs() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("t").await;
    let streams = (0..100).map(|_| tokio::spawn(stream(world.process(Via::Inbox), table, 18)));
    let streams = Vec::from_iter(streams);
    sleep(Duration::from_secs(4)).await;
    world.freeze(Duration::from_secs(5)).await;
    let drained = Instant::now() + Duration::from_secs(5);

    for (due, wait) in join_all(streams).await.into_iter().flat_map(Result::unwrap) {
        assert!(due + wait < drained || wait < Duration::from_secs(1), "one waited {wait:?}");
    }
}

/// The median wait of a stream after its first five seconds.
fn usual_wait(waits: &[(Instant, Duration)]) -> Duration {
    let mut waits = Vec::from_iter(waits[5..].iter().map(|(_, wait)| *wait));
    waits.sort();
    waits[waits.len() / 2]
}

#[test]
fn no_key_of_a_busy_inbox_is_overwritten_much_more_than_once_a_second() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let world = World::new(Profile::S3, seed);
        let table = world.process(Via::Direct).create("t").await;
        let puts = Arc::<Mutex<BTreeMap<String, u32>>>::default();
        let streams = (0..40).map(|_| {
            let (me, puts) = (world.process(Via::Inbox), puts.clone());
            me.bucket.script(move |verb, key| {
                if verb == Verb::Put && key.contains("/inbox/") {
                    *puts.lock().entry(key.to_owned()).or_default() += 1;
                }
                None
            });
            stream(me, table, 10)
        });
        let slowest = join_all(streams).await.iter().map(|waits| usual_wait(waits)).max().unwrap();
        let most = puts.lock().values().copied().max().unwrap();
        let is_met = most <= 15 && slowest < Duration::from_millis(600);
        if is_met { Ok(()) } else { Err(format!("{most} puts to a key; a wait of {slowest:?}")) }
    });
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_clock_is_off_learns_where_the_newest_board_is() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("t").await;
    let _crowd =
        Vec::from_iter((0..60).map(|_| tokio::spawn(stream(world.process(Via::Inbox), table, 70))));
    sleep(Duration::from_secs(3)).await;
    let off = [-1700, -400, -90, 90, 400, 1700].map(|millis: i64| {
        let me = world.process_with(Via::Inbox, None, move |now| Time(now.0 + millis * 1000));
        stream(me, table, 60)
    });
    let waits = Vec::from_iter(join_all(off).await.iter().map(|waits| usual_wait(&waits[25..])));
    assert!(waits.iter().all(|wait| *wait < Duration::from_millis(600)), "{waits:?}");
}

#[test]
fn four_hundred_new_writers_that_start_together_are_all_saved() {
    let runs = on_each_seed(1..5, |seed| {
        simulate(async {
            let world = World::new(Profile::S3, seed);
            let table = world.process(Via::Direct).create("t").await;
            let (began, tables) = (Instant::now(), [table]);
            let append = async |_| world.process(Via::Auto).append(&tables).await.unwrap().marks[0];
            let marks = join_all((0..400).map(append)).await;
            assert!(BTreeSet::from_iter(marks.iter().map(|it| it.version)).into_iter().eq(1..=400));
            began.elapsed()
        })
    });
    assert!(runs.iter().all(|(_, took)| *took < Duration::from_secs(3)), "{runs:?}");
}

#[test]
fn a_direct_writer_is_not_starved_by_a_relay_that_never_rests() {
    on_each_seed(1..13, |seed| simulate(direct_writer_beside_a_relay(seed)));
}

async fn direct_writer_beside_a_relay(seed: u64) {
    let world = World::new(Profile::S3, seed);
    let table = world.process(Via::Direct).create("t").await;
    world.start_relay("a").await;
    let crowd = (0..100).map(|_| world.process(Via::Relay)).map(|me| {
        tokio::spawn(async move {
            while me.append(&[table]).await.is_ok() {
                me.logs.objects().pause(Duration::from_millis(200)).await;
            }
        })
    });
    let _crowd = Vec::from_iter(crowd);
    sleep(Duration::from_secs(2)).await;

    let loner = world.process(Via::Direct);
    for _ in 0..10 {
        let began = Instant::now();
        loner.append(&[table]).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(3), "it waited {:?}", began.elapsed());
    }
}

#[test]
fn late_copies_of_a_resigned_leaders_boards_delay_commits_no_longer_than_their_promise() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let world = World::new(Profile::S3, seed);
        let table = world.process(Via::Direct).create("t").await;
        let crowd = Vec::from_iter((0..20).map(|_| world.process(Via::Inbox)));
        join_all(crowd.iter().map(|me| stream(me.clone(), table, 6))).await;
        let (objects, fixed) = (crowd[0].logs.objects(), layout::board(table.into()));
        let board = async |key: &str| world.memory.get(key, None).await.unwrap().map(|it| it.bytes);
        let is_led = async || {
            codec::decode::<Board>(&board(&fixed).await.unwrap()).unwrap().polled_lanes > 0
        };
        assert!(is_led().await);
        let mut copies = BTreeMap::new();
        while is_led().await {
            for key in (0..32).map(|it| layout::ring_board(table.into(), it)).chain([fixed.clone()])
            {
                copies.extend(board(&key).await.map(|bytes| (key, bytes)));
            }
            sleep(Duration::from_millis(20)).await;
        }
        for put in join_all(
            copies.iter().map(|(key, bytes)| objects.put(key, bytes.clone(), Hedging::Idle)),
        )
        .await
        {
            put.unwrap();
        }
        let (began, newcomer) = (Instant::now(), world.process(Via::Inbox));
        let append = async |me: &Process| me.append(&[table]).await.unwrap().marks[0].version;
        let mut versions = join_all([&crowd[1], &newcomer].map(append)).await;
        versions.sort_unstable();
        assert_eq!(versions, [121, 122]);
        crate::at_most(PROMISE.as_millis() as u64, began.elapsed().as_millis() as u64, "ms")
    });
}
