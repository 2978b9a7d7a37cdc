//! What each kind of read costs beside four relays, in simulated time on the `s3` profile.
//!
//! ```text
//! cargo run --release -p ledgerline-scenarios --example relayed_reads -- 60
//! ```
//! The argument is how many milliseconds longer the hot table's puts take, as when they carry many
//! files. That table is always in a transaction. The steady one gains three commits a second.

#![allow(clippy::unwrap_used, missing_docs)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Cause;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Filter, TableId};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

const SAMPLES: u32 = 1000;
const QUIET_TABLES: u32 = 1000;

async fn read(me: &Process, what: &str, number: u32) {
    let quiet = format!("t{}", number % QUIET_TABLES);
    let view = match what {
        "old" => {
            let version = me.logs.objects().env().random() % 10_000;
            me.logs.view_named("hot", Target::Version(version)).await
        }
        "snapshot" => {
            let names = ["hot", "other"].map(String::from);
            me.logs.snapshot(Some(&names), None).await.map(|views| views["hot"].clone())
        }
        "cold" | "quiet" => me.logs.view_named(&quiet, Target::Latest).await,
        name => me.logs.view_named(name, Target::Latest).await,
    };
    view.unwrap().files(&Filter::ALL).await.unwrap();
}

fn stream(world: &World, tables: Vec<TableId>, pause: u64) {
    let writer = world.process(Via::Auto);
    tokio::spawn(async move {
        while writer.append(&tables).await.is_ok() {
            writer.logs.objects().pause(Duration::from_millis(pause)).await;
        }
    });
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let slower = Duration::from_millis(std::env::args().nth(1).map_or(0, |it| it.parse().unwrap()));
    let world = World::new(Profile::S3, 1).dating_replies();
    let owner = world.process(Via::Direct);
    let tables = join_all(["hot", "other", "steady"].map(|name| owner.create(name))).await;
    for batch in Vec::from_iter(0..QUIET_TABLES).chunks(100) {
        join_all(batch.iter().map(async |number| owner.create(&format!("t{number}")).await)).await;
    }
    sleep(Duration::from_mins(2)).await;
    for address in ["a", "b", "c", "d"] {
        world.start_relay(address).await;
    }
    let (relays_gets, hot) = (Arc::new(AtomicU64::new(0)), format!("{}/log/", tables[0]));
    let count = relays_gets.clone();
    world.script(move |verb, key| {
        count.fetch_add((Cause::current() == Cause::Readers).into(), Relaxed);
        (verb != Verb::Get && key.contains(&hot)).then_some(Fault::Stall(slower))
    });
    (0..40).for_each(|number| stream(&world, tables[..1 + usize::from(number < 8)].to_vec(), 100));
    stream(&world, vec![tables[2]], 300);
    sleep(Duration::from_secs(100)).await;

    println!("read: p50, p90 and p99 in ms; the reader's requests and calls; the relays' requests");
    for what in ["hot", "steady", "cold", "quiet", "old", "snapshot"] {
        let before = [&world.wires.reads, &*relays_gets].map(|it| it.load(Relaxed));
        let sample = async |number| {
            sleep(Duration::from_millis(10) * number).await;
            let (me, began) = (world.newcomer(), Instant::now());
            read(&me, what, number).await;
            (began.elapsed().as_millis(), me.bucket.take_counts().gets)
        };
        let mut samples = join_all((0..SAMPLES).map(sample)).await;
        samples.sort_unstable();
        let waits = [50, 90, 99].map(|percent| samples[samples.len() * percent / 100].0);
        let [own, calls, relayed] = [
            samples.iter().map(|it| it.1).sum(),
            world.wires.reads.load(Relaxed) - before[0],
            relays_gets.load(Relaxed) - before[1],
        ]
        .map(|total: u64| total as f64 / f64::from(SAMPLES));
        println!("{what:<9} {waits:?}; {own:.1}, {calls:.1}; {relayed:.1}");
    }
}
