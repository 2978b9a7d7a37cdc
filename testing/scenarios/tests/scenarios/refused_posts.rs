//! A bucket that refuses writes to the inbox, and takes no time to do so.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Segment, codec, layout};
use ledgerline_kit::World;
use ledgerline_relay::Via;
use tokio::time::advance;

#[tokio::test(start_paused = true)]
async fn a_post_that_failed_is_not_sent_again_at_once() {
    let world = World::new(Profile::default(), 1);
    let (founder, writer) = (world.process(Via::Direct), world.process(Via::Inbox));
    let table = founder.create("a").await;
    let first = founder.logs.log(table).segment(1, Hedging::Idle).await.unwrap().unwrap();
    let promise = Segment {
        position: 2,
        id: 2,
        parent: first.id,
        polled_lanes: 16,
        records: vec![],
        ..first
    };
    let key = layout::segment(table.into(), 2);
    founder.logs.objects().create(&key, codec::encode(&promise)).await.unwrap();
    writer.bucket.script(|verb, key| {
        (verb == Verb::Create && key.contains("/inbox/")).then_some(Fault::Rejected)
    });

    let router = writer.router.clone();
    tokio::spawn(async move { writer.append(&[table]).await });
    // The clock is pushed, as it would stand still while the committer spins.
    for _ in 0..1000 {
        advance(Duration::from_micros(10)).await;
    }
    let posts = router.inbox().stats().posted.load(Relaxed);
    assert!((1..=4).contains(&posts), "{posts} posts in 10 ms");
}
