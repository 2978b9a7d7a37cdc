//! What a new process pays to open a table by name and use it, in simulated time on the `s3` profile.
//!
//! ```text
//! cargo run --release -p ledgerline-scenarios --example first_call -- 2000
//! ```
//! The argument is the number of tables, after which `relay` leaves out the runs with none. The hot
//! one has twenty writers, of which one makes
//! transactions. Each process that takes a quiet table takes another, which its relay has yet to open
//! or else has open. Requests are those of the new process, and the relay's read of its pass. A
//! commit's file is not uploaded.

#![allow(clippy::unwrap_used, missing_docs)]

use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::Filter;
use ledgerline_kit::World;
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

const SAMPLES: u32 = 400;

/// Prints the waits, and the mean requests.
async fn measure(world: &World, what: &str, name: impl Fn(u32) -> String, writes: bool) {
    let sample = async |number| {
        sleep(Duration::from_millis(10) * number).await;
        let (me, name, began) = (world.newcomer(), name(number), Instant::now());
        let opened = if writes {
            let table = me.writer.table_id(&name).await.unwrap();
            let opened = began.elapsed();
            me.writer.definition(table).await.unwrap();
            me.append(&[table]).await.unwrap();
            opened
        } else {
            let view = me.writer.view_named(&name, Target::Latest).await.unwrap();
            let opened = began.elapsed();
            view.files(&Filter::ALL).await.unwrap();
            opened
        };
        let counts = me.bucket.take_counts();
        (began.elapsed(), opened, counts.gets + counts.creates + counts.puts)
    };
    let samples = join_all((0..SAMPLES).map(sample)).await;
    let quantiles = |mut waits: Vec<Duration>| {
        waits.sort_unstable();
        [0.5, 0.75, 0.99].map(|q| waits[((waits.len() - 1) as f64 * q) as usize].as_millis())
    };
    let whole = quantiles(samples.iter().map(|it| it.0).collect());
    let opening = quantiles(samples.iter().map(|it| it.1).collect());
    let requests = samples.iter().map(|it| it.2).sum::<u64>() as f64 / f64::from(SAMPLES);
    println!("  {what:<28} {whole:?}, opening {opening:?}, {requests:.1} requests");
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let tables: u32 = std::env::args().nth(1).map_or(2000, |count| count.parse().unwrap());
    let only_relay = std::env::args().any(|it| it == "relay");
    let world = World::new(Profile::S3, 1).dating_replies();
    let owner = world.process(Via::Direct);
    let (hot, other) = (owner.create("hot").await, owner.create("other").await);
    for batch in Vec::from_iter(0..tables.max(SAMPLES * 2)).chunks(100) {
        join_all(batch.iter().map(async |number| owner.create(&format!("t{number}")).await)).await;
    }
    sleep(Duration::from_mins(2)).await;
    for number in 0..20 {
        let writer = world.process(Via::Auto);
        let tables = if number < 1 { vec![hot, other] } else { vec![hot] };
        tokio::spawn(async move {
            while writer.append(&tables).await.is_ok() {
                writer.logs.objects().pause(Duration::from_millis(100)).await;
            }
        });
    }
    for relays in ["no relay", "a relay"].into_iter().skip(only_relay.into()) {
        if relays == "a relay" {
            world.start_relay("r").await;
        }
        sleep(Duration::from_secs(5)).await;
        println!("With {relays}: p50, p75 and p99 in ms");
        for (what, writes, first) in [("commit to", true, 0), ("read", false, SAMPLES)] {
            let quiet = |number| format!("t{}", first + number);
            measure(&world, &format!("{what} the hot table"), |_| "hot".to_owned(), writes).await;
            measure(&world, &format!("{what} a quiet table"), quiet, writes).await;
            measure(&world, &format!("{what} it again"), quiet, writes).await;
        }
    }
}
