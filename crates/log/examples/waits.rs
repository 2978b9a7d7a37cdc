//! Commit waits of the shipped protocol in simulated time, with CPU free. For trying designs quickly.
//!
//! ```text
//! cargo run --release -p ledgerline-log --example waits -- relays=2 tables=2000 multi=0.05
//! ```
//! Settings: writers, rate, seconds, tables, multi, relays, freeze (a second at which the hot
//! table's relay freezes, five before a new one starts), cut_off (writers with no way to relays),
//! outage (for so many seconds, from the tenth), hang (1 holds its requests, where 0 fails them),
//! uploads (1 puts a data file for each commit), cold (1 counts the opening and upload of a writer's
//! first), burst (1 fires all writers together), direct (so many writers), hedge, narrow, seed.

#![allow(clippy::unwrap_used, missing_docs)]

#[path = "../tests/world/mod.rs"]
mod world;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_bucket::{Env, Haste};
use ledgerline_format::TableId;
use ledgerline_log::Via;
use tokio::time::{Instant, sleep, sleep_until};
use world::{Process, World, edit};

fn setting(name: &str, default: f64) -> f64 {
    let given =
        std::env::args().find_map(|arg| arg.strip_prefix(&format!("{name}="))?.parse().ok());
    given.unwrap_or(default)
}

fn uniform(env: &Env) -> f64 {
    (env.random() >> 11) as f64 / (1u64 << 53) as f64
}

/// The hottest table half of the time, and otherwise by Zipf's law.
fn pick(env: &Env, tables: &[TableId]) -> TableId {
    let rank =
        if uniform(env) < 0.5 { 0 } else { (tables.len() as f64).powf(uniform(env)) as usize };
    tables[rank.min(tables.len() - 1)]
}

/// Uploads keep to their schedule whatever becomes of the commits, and shape a process's timers.
async fn upload(me: Process, gap: Duration) {
    loop {
        let objects = me.logs.objects().clone();
        objects.pause(gap).await;
        tokio::spawn(async move { objects.put("data", bytes::Bytes::new(), Haste::Normal).await });
    }
}

async fn write(
    me: Process,
    via: Via,
    tables: Arc<[TableId]>,
    start: Instant,
) -> Vec<(&'static str, f64, f64)> {
    let env = me.logs.objects().env().clone();
    let (gap, multi) = (setting("writers", 400.0) / setting("rate", 300.0), setting("multi", 0.0));
    let (end, is_burst) = (setting("seconds", 60.0), setting("burst", 0.0) > 0.0);
    let (mut due, mut waits) = (if is_burst { 0.0 } else { gap * uniform(&env) }, Vec::new());
    let outage = setting("outage", 0.0);
    if setting("uploads", 0.0) > 0.0 {
        tokio::spawn(upload(me.clone(), Duration::from_secs_f64(gap)));
    }
    while due < end {
        let mut chosen = vec![pick(&env, &tables)];
        if uniform(&env) < multi {
            chosen.push(pick(&env, &tables));
            chosen.dedup();
        }
        let class = match chosen[..] {
            _ if waits.is_empty() => "first",
            _ if via == Via::Inbox => "cut off",
            _ if via == Via::Direct => "direct",
            _ if due < 4.0 => "early",
            _ if outage > 0.0 && due < 15.0 + outage => "outage",
            [table] if table == tables[0] => "hot",
            [_] => "other",
            _ => "multi",
        };
        let due_at = start + Duration::from_secs_f64(due);
        sleep_until(due_at - Duration::from_millis(50)).await;
        let is_cold = waits.is_empty() && setting("cold", 0.0) > 0.0;
        if is_cold {
            sleep_until(due_at).await;
            me.logs.table_id("t0").await.unwrap();
        }
        let edits =
            join_all(chosen.iter().map(async |&table| edit(table, me.staged(table).await))).await;
        if is_cold {
            me.logs.objects().put("data", bytes::Bytes::new(), Haste::Normal).await.unwrap();
        }
        sleep_until(due_at).await;
        let is_saved = due_at.elapsed().as_secs() < 30 && me.logs.commit(edits).await.is_ok();
        waits.push((
            class,
            if is_saved { due_at.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY },
            due,
        ));
        due += if is_burst { gap } else { gap * (0.75 + 0.5 * uniform(&env)) };
    }
    waits
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let profile = if setting("narrow", 0.0) > 0.0 { Profile::S3Narrow } else { Profile::S3 };
    let mut world = World::new(profile, setting("seed", 1.0) as u64);
    world.hedge = setting("hedge", 1.0) > 0.0;
    let founder = world.process(Via::Direct);
    let names = (0..setting("tables", 1.0) as usize).map(|n| format!("t{n}"));
    let tables: Arc<[_]> =
        join_all(names.map(async |name| founder.create(&name).await)).await.into();
    founder.logs.close().await;
    let mut relays = Vec::new();
    for number in 0..setting("relays", 0.0) as usize {
        relays.push(world.start_relay(&format!("r{number}")).await);
    }
    sleep(Duration::from_secs(2)).await;
    world.take_counts();

    let via = |number| match number {
        number if number < setting("direct", 0.0) as usize => Via::Direct,
        number if number < setting("cut_off", 0.0) as usize => Via::Inbox,
        _ => Via::Auto,
    };
    let start = Instant::now() + Duration::from_millis(50);
    let writers = (0..setting("writers", 400.0) as usize).map(|number| {
        tokio::spawn(write(world.process(via(number)), via(number), tables.clone(), start))
    });
    let writers: Vec<_> = writers.collect();
    if setting("freeze", 0.0) > 0.0 {
        sleep(Duration::from_secs_f64(setting("freeze", 0.0))).await;
        let busiest =
            (0..relays.len()).max_by_key(|&n| relays[n].logs().stats().records.load(Relaxed));
        world.wires.freeze(&format!("r{}", busiest.unwrap()));
        sleep(Duration::from_secs(5)).await;
        world.start_relay("spare").await;
    }
    if setting("outage", 0.0) > 0.0 {
        sleep(Duration::from_secs(10)).await;
        let span = Duration::from_secs_f64(setting("outage", 0.0));
        if setting("hang", 0.0) > 0.0 { world.freeze(span).await } else { world.outage(span).await }
    }
    let mut waits = BTreeMap::<_, Vec<f64>>::new();
    let mut last_slow = 0f64;
    for (class, wait, due) in join_all(writers).await.into_iter().flat_map(Result::unwrap) {
        waits.entry(class).or_default().push(wait);
        last_slow = last_slow.max(if wait > 1e3 { due + wait / 1e3 } else { 0.0 });
    }
    if setting("outage", 0.0) > 0.0 {
        println!("drained in {:.1} s", last_slow - 10.0 - setting("outage", 0.0));
    }

    let commits = waits.values().map(Vec::len).sum::<usize>() as f64;
    for (class, mut waits) in waits {
        waits.sort_by(f64::total_cmp);
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|q| waits[((waits.len() - 1) as f64 * q) as usize]);
        println!(
            "{class:>6} {:>6}: p50 {p50:.0}  p99 {p99:.0}  p99.9 {p999:.0}  max {max:.0} ms",
            waits.len()
        );
    }
    let counts = world.take_counts();
    let (puts, gets) =
        ((counts.creates + counts.puts) as f64 / commits, counts.gets as f64 / commits);
    println!("a commit: {puts:.2} puts, {gets:.1} gets; ${:.2} a million", puts * 5.0 + gets * 0.4);
}
