//! What a commit costs in requests of each kind, in simulated time on the `s3` profile.
//!
//! ```text
//! cargo run --release -p ledgerline-scenarios --example bill -- 300 100 30
//! ```
//! The arguments are the commits and the reads a second, and the seconds. As in `corvid`, 400 writers
//! and two relays start cold, half of all calls go to the hottest of 2,000 tables, and one commit in
//! twenty is a transaction. No file is uploaded, and the readers' own requests are left out.

#![allow(clippy::unwrap_used, missing_docs)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Profile, Verb};
use ledgerline_kit::World;
use ledgerline_log::Target;
use ledgerline_relay::Via;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TABLES: usize = 2000;
const WRITERS: usize = 400;
const EXPONENT: f64 = 1.73;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let argument =
        |place, usual| std::env::args().nth(place).map_or(usual, |it| it.parse().unwrap());
    let (commits, reads, seconds): (f64, f64, f64) =
        (argument(1, 300.0), argument(2, 0.0), argument(3, 30.0));
    let world = World::new(Profile::S3, 1).dating_replies();
    let (owner, env) = (world.process(Via::Direct), world.env());
    let names = Vec::from_iter((0..TABLES).map(|number| format!("t{number}")));
    let mut tables = Vec::new();
    for names in names.chunks(50) {
        tables.extend(join_all(names.iter().map(|name| owner.create(name))).await);
    }
    join_all(tables.iter().map(async |table| owner.append(&[*table]).await.unwrap())).await;
    owner.writer.close().await;
    sleep(Duration::from_mins(5)).await;
    for address in ["a", "b"] {
        world.start_relay(address).await;
    }
    sleep(Duration::from_secs(2)).await;

    let writers = Vec::from_iter((0..WRITERS).map(|_| (world.newcomer(), Mutex::new(Vec::new()))));
    let counts = Arc::new(Mutex::new(BTreeMap::<_, u64>::new()));
    let counted = counts.clone();
    world.watch(move |verb, key| {
        let mut parts = key.split('/');
        let home = parts.next().unwrap();
        let kind = parts.nth(usize::from(home == "tables")).unwrap_or_default();
        *counted.lock().entry((verb != Verb::Get, format!("{home} {kind}"))).or_default() += 1;
    });
    let share = || env.random() as f64 / u64::MAX as f64;
    let weights = Vec::from_iter((1..=TABLES).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-EXPONENT);
        Some(*sum)
    }));
    let choose = || {
        let point = share() * weights[TABLES - 1];
        weights.partition_point(|sum| *sum < point)
    };
    let write = async |number: usize| {
        sleep(Duration::from_secs_f64(share() * seconds)).await;
        let (me, opened) = &writers[number % WRITERS];
        let mut chosen = Vec::from_iter((0..=usize::from(share() < 0.05)).map(|_| choose()));
        chosen.dedup();
        let (began, is_warm) =
            (Instant::now(), chosen.len() == 1 && opened.lock().contains(&chosen[0]));
        for &rank in &chosen {
            if !opened.lock().contains(&rank) {
                me.writer.table_id(&names[rank]).await.unwrap();
                opened.lock().push(rank);
            }
        }
        me.append(&Vec::from_iter(chosen.iter().map(|rank| tables[*rank]))).await.unwrap();
        (is_warm, began.elapsed())
    };
    let read = async |_| {
        sleep(Duration::from_secs_f64(share() * seconds)).await;
        world.newcomer().writer.view_named(&names[choose()], Target::Latest).await.unwrap();
    };
    let [writes, reads] = [commits, reads].map(|rate| 0..(rate * seconds) as usize);
    let (saved, _) = tokio::join!(join_all(writes.map(write)), join_all(reads.map(read)));

    let mut total = 0.0;
    for ((is_write, kind), count) in counts.lock().iter() {
        let each = *count as f64 / saved.len() as f64;
        let (verb, dollars) = if *is_write { ("put", each * 5.0) } else { ("get", each * 0.4) };
        total += dollars;
        println!("{verb} {kind:<20} {each:6.3} a commit  ${dollars:.2} a million");
    }
    println!("${total:.2} a million commits");
    for (calls, only_warm) in [("all calls", false), ("warm appends", true)] {
        let waits = saved.iter().filter(|(is_warm, _)| *is_warm || !only_warm);
        let mut waits = Vec::from_iter(waits.map(|(_, wait)| wait.as_millis()));
        waits.sort_unstable();
        println!(
            "{calls}: p50 {} ms, p99 {} ms",
            waits[waits.len() / 2],
            waits[waits.len() * 99 / 100]
        );
    }
}
