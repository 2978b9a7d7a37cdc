//! What a snapshot of busy tables costs, in simulated time on a store with S3's latencies.
//!
//! `cargo run -p ledgerline-log --example snapshots`

#![allow(clippy::unwrap_used, reason = "a measurement")]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_kit::World;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

const SNAPSHOTS: usize = 20;

fn main() {
    println!("tables writers lead_ms | torn refused | median, most: rounds ms requests");
    for (tables, writers, lead) in
        [(3, 0, 0), (3, 1, 0), (200, 0, 0), (200, 20, 0), (200, 20, 50), (200, 20, 900)]
    {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(measure(tables, writers, Duration::from_millis(lead)));
    }
}

/// Each writer appends to two tables in turn, without rest. The first one's clock has the `lead`.
async fn measure(count: usize, writers: usize, lead: Duration) {
    let mut world = World::new(Profile::S3, 1);
    world.policy.hedge = false;
    let reader = world.process(Via::Direct);
    let founder = world.process(Via::Direct);
    let tables = join_all((0..count).map(async |at| founder.create(&format!("t{at:03}")).await));
    let tables = tables.await;
    for pair in 0..writers {
        let writer = world.process_ahead(Via::Direct, lead * u32::from(pair == 0));
        let both = [tables[pair], tables[count - 1 - pair]];
        tokio::spawn(async move {
            for table in both.iter().cycle() {
                writer.append(&[*table]).await.unwrap();
            }
        });
    }
    // Nobody writes to the middle table, so each round reads its floor once.
    let (rounds, quiet) = (Arc::new(AtomicU64::new(0)), format!("{}/floor/", tables[count / 2]));
    let counter = rounds.clone();
    reader.bucket.script(move |_, key| {
        counter.fetch_add(key.contains(&quiet).into(), Relaxed);
        None
    });
    reader.logs.snapshot(None, None).await.ok();

    let (mut torn, mut refused, mut costs) = (0, 0, [vec![], vec![], vec![]]);
    for _ in 0..SNAPSHOTS {
        sleep(Duration::from_millis(500)).await;
        let began = Instant::now();
        rounds.store(0, Relaxed);
        reader.bucket.take_counts();
        match reader.logs.snapshot(None, None).await {
            Ok(views) => {
                let versions = Vec::from_iter(views.values().map(|view| view.mark.version));
                let lag = |pair: usize| versions[pair].checked_sub(versions[count - 1 - pair]);
                torn += u32::from((0..writers).any(|pair| !matches!(lag(pair), Some(0 | 1))));
            }
            Err(_) => refused += 1,
        }
        let millis = began.elapsed().as_millis() as u64;
        let cost = [rounds.load(Relaxed), millis, reader.bucket.take_counts().gets];
        costs.iter_mut().zip(cost).for_each(|(all, one)| all.push(one));
    }
    let costs = costs.map(|mut all| {
        all.sort_unstable();
        format!("{}, {}", all[SNAPSHOTS / 2], all[SNAPSHOTS - 1])
    });
    let lead = lead.as_millis();
    println!("{count:6} {writers:7} {lead:7} | {torn:4} {refused:7} | {}", costs.join("   "));
}
