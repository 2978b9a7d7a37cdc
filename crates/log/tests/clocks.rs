//! Time passes while both of a process's clocks stand still, as on a suspended machine.
#![allow(clippy::unwrap_used)]

mod world;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_bucket::testing::Profile;
use ledgerline_bucket::{Env, Memory};
use ledgerline_log::{Target, Via};
use tokio::time::sleep;
use world::World;

const CLOSE: Duration = Duration::from_secs(2);

/// A world, its store's clock, and the seconds by which that has left all the others behind.
fn leaping() -> (World, Env, Arc<AtomicU64>) {
    let (mut world, leap) = (World::new(Profile::S3, 1), Arc::new(AtomicU64::new(0)));
    let (env, seconds) = (world.env(), leap.clone());
    let store = Env::seeded(0, move || env.now() + Duration::from_secs(seconds.load(Relaxed)));
    world.memory = Arc::new(Memory::new(store.clone()));
    (world, store, leap)
}

#[tokio::test(start_paused = true)]
async fn a_relay_learns_from_a_writer_that_it_has_fallen_behind() {
    let (world, store, leap) = leaping();
    world.start_relay("a").await;
    let early = world.process(Via::Relay);
    let tables = [early.create("a").await, early.create("b").await];
    for (seconds, count) in [(20, 1), (200, 1), (400, 2)] {
        early.append(&tables).await.unwrap();
        sleep(CLOSE * 5).await;
        leap.store(seconds, Relaxed);
        let began = store.now();
        let saved = world.process(Via::Relay).append(&tables[..count]).await.unwrap();
        assert!(began.since(saved.marks[0].time) <= CLOSE, "after {seconds} s");
        sleep(CLOSE * 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_learns_from_what_it_reads_that_it_has_fallen_behind() {
    let (world, store, leap) = leaping();
    let writer = world.process(Via::Direct);
    let table = writer.create("t").await;
    sleep(CLOSE * 5).await;
    leap.store(200, Relaxed);
    world.process(Via::Direct).append(&[table]).await.unwrap();

    writer.logs.view(table, Target::Latest).await.unwrap();
    writer.append(&[table]).await.unwrap();
    assert!(store.now().since(writer.logs.objects().now()) <= CLOSE);
}
