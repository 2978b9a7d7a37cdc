//! Writers with only the bucket, in simulated time.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::TableId;
use ledgerline_kit::{Process, World};
use ledgerline_relay::Via;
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

#[tokio::test(start_paused = true)]
async fn a_direct_writer_is_not_starved_by_a_relay_that_never_rests() {
    let world = World::new(Profile::S3, 1);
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
