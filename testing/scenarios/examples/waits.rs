//! Commit waits of the shipped protocol in simulated time, with CPU free. For trying designs quickly.
//!
//! ```text
//! cargo run --release -p ledgerline-scenarios --example waits -- relays=2 tables=2000 multi=0.05
//! ```
//! Settings: writers, rate, seconds, tables, multi, relays, freeze (the hot table's relay freezes
//! every so many seconds, and a new one starts in between), crash (1 kills it instead), cut_off (writers with no way to relays),
//! outage (for so many seconds, from the tenth), hang (1 holds its requests, where 0 fails them),
//! uploads (1 puts a data file for each commit), cold (1 counts the opening and upload of a writer's
//! first), burst (1 fires all writers together), direct (so many writers), wide (1 is the black-box
//! check's load: a writer has a home table, and a transaction about four), capacity (the store's
//! requests a second), kill (a second at which the busiest leader dies), every (prints the rate
//! saved in each span of so many seconds), insist (1 is `Via::Relay`), hedge, narrow, near (1 adds
//! no latency), kb (the length of each commit's file), carry (0 uploads it first), pack_kb, bursts
//! (the share of the writers who also fire together every tenth second), zipf (the exponent of the
//! benchmark's law for tables), most_tables (of a transaction, under that law), opens (0 opens no part),
//! floats_among (the transactions at once from which parts float), delay (ms each way, between callers and relays), slow (ms more for the last relay),
//! noisy (the mean ms for which a sixth of the store's nodes are held up), seed.
//! `RUST_LOG=ledgerline_commit::transaction=debug` prints the phases of each transaction.

#![allow(clippy::unwrap_used, missing_docs)]

mod common;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_bucket::{Env, Hedging};
use ledgerline_format::TableId;
use ledgerline_kit::{Process, World, definition, edit};
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep, sleep_until};

use self::common::{blows, print_waits, setting, strike_relays, uniform, with_rows};

/// The hottest table half of the time, and otherwise by Zipf's law.
fn pick(env: &Env, tables: &[TableId]) -> TableId {
    let rank =
        if uniform(env) < 0.5 { 0 } else { (tables.len() as f64).powf(uniform(env)) as usize };
    tables[rank.min(tables.len() - 1)]
}

/// The tables of one commit, as the benchmark chooses them.
fn choose_by_law(env: &Env, tables: &[TableId]) -> Vec<TableId> {
    static SUMS: LazyLock<Vec<f64>> = LazyLock::new(|| {
        let (exponent, mut sum) = (setting("zipf", 0.0), 0.0);
        Vec::from_iter((1..=setting("tables", 1.0) as u32).map(|rank| {
            sum += f64::from(rank).powf(-exponent);
            sum
        }))
    });
    let several = 2 + env.random() as usize % (setting("most_tables", 2.0) as usize - 1);
    let count = if uniform(env) < setting("multi", 0.0) { several } else { 1 };
    let mut chosen = Vec::new();
    while chosen.len() < count.min(tables.len()) {
        let point = uniform(env) * SUMS[SUMS.len() - 1];
        let table = tables[SUMS.partition_point(|sum| *sum < point)];
        chosen.extend((!chosen.contains(&table)).then_some(table));
    }
    chosen
}

/// The tables of one commit.
fn choose(env: &Env, tables: &[TableId], home: Option<TableId>) -> Vec<TableId> {
    if setting("zipf", 0.0) > 0.0 {
        return choose_by_law(env, tables);
    }
    let mut chosen = vec![home.filter(|_| uniform(env) < 0.7).unwrap_or_else(|| pick(env, tables))];
    if uniform(env) < setting("multi", 0.0) {
        chosen.push(pick(env, tables));
        if home.is_some() {
            let busy = || tables[env.random() as usize % tables.len().min(6)];
            chosen.extend([pick(env, tables), busy(), busy()]);
            chosen.sort();
        }
        chosen.dedup();
    }
    chosen
}

/// Each key is on one of 48 nodes, so all copies of a request meet the same delay. That changes every 300 ms.
fn slow_nodes(mean: Duration) -> impl Fn(Verb, &str) -> Option<Fault> + Clone {
    let (began, hasher) = (Instant::now(), BuildHasherDefault::<DefaultHasher>::default());
    move |_, key| {
        let node = hasher.hash_one(key) % 48;
        let draw = hasher.hash_one((node, began.elapsed().as_millis() / 300)) % 10_000 + 1;
        (node < 8).then(|| Fault::Stall(mean.mul_f64(-(draw as f64 / 1e4).ln())))
    }
}

/// One commit: its class, when it was due in seconds, and how long it waited in milliseconds.
struct Wait {
    class: &'static str,
    due: f64,
    ms: f64,
    /// Whether its writer had written to its tables before.
    is_warm: bool,
}

impl Wait {
    fn end(&self) -> f64 {
        self.due + self.ms / 1e3
    }
}

/// Uploads keep to their schedule whatever becomes of the commits, and shape a process's timers.
async fn upload(me: Process, gap: Duration) {
    loop {
        let objects = me.logs.objects().clone();
        objects.pause(gap).await;
        tokio::spawn(
            async move { objects.put("data", bytes::Bytes::new(), Hedging::Normal).await },
        );
    }
}

async fn write(me: Process, via: Via, tables: Arc<[TableId]>, start: Instant) -> Vec<Wait> {
    let env = me.logs.objects().env().clone();
    let gap = setting("writers", 400.0) / setting("rate", 300.0);
    let home = (setting("wide", 0.0) > 0.0).then(|| pick(&env, &tables));
    let (end, is_burst) = (setting("seconds", 60.0), setting("burst", 0.0) > 0.0);
    let (mut due, mut waits) = (if is_burst { 0.0 } else { gap * uniform(&env) }, Vec::new());
    let (outage, mut written) = (setting("outage", 0.0), BTreeSet::new());
    if setting("uploads", 0.0) > 0.0 {
        tokio::spawn(upload(me.clone(), Duration::from_secs_f64(gap)));
    }
    while due < end {
        let chosen = choose(&env, &tables, home);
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
            me.writer.table_id("t0").await.unwrap();
        }
        let edits =
            join_all(chosen.iter().map(async |&table| edit(table, me.staged(table).await))).await;
        if is_cold {
            me.logs.objects().put("data", bytes::Bytes::new(), Hedging::Normal).await.unwrap();
        }
        sleep_until(due_at).await;
        let edits = join_all(edits.into_iter().map(|edit| with_rows(&me, edit))).await;
        let is_saved = due_at.elapsed().as_secs() < 30 && me.writer.commit(edits).await.is_ok();
        let ms = if is_saved { due_at.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY };
        let is_warm = chosen.iter().all(|table| written.contains(table));
        written.extend(chosen);
        waits.push(Wait { class, due, ms, is_warm });
        let next = due + if is_burst { gap } else { gap * (0.75 + 0.5 * uniform(&env)) };
        let (burst, share) = ((due / 10.0).floor() * 10.0 + 10.0, setting("bursts", 0.0));
        due = if share > 0.0 && burst < next && uniform(&env) < share { burst } else { next };
    }
    waits
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    tracing_subscriber::fmt::init();
    let profile = match () {
        () if setting("near", 0.0) > 0.0 => Profile::None,
        () if setting("narrow", 0.0) > 0.0 => Profile::S3Narrow,
        () => Profile::S3,
    };
    let mut world = World::new(profile, setting("seed", 1.0) as u64);
    world.policy.hedge = setting("hedge", 1.0) > 0.0;
    world.options.pack_bytes = setting("pack_kb", 512.0) as u64 * 1024;
    world.options.floats_among = setting("floats_among", 8.0) as usize;
    let mut definition = definition();
    let refuses = setting("opens", 1.0) == 0.0;
    definition.properties.extend(refuses.then(|| ("open-parts".into(), "false".into())));
    let founder = world.process(Via::Direct);
    let names = (0..setting("tables", 1.0) as usize).map(|n| format!("t{n}"));
    let create = async |name: String| {
        founder.writer.create_table(&name, definition.clone()).await.unwrap().id.table
    };
    let tables: Arc<[_]> =
        stream::iter(names).map(create).buffered(100).collect::<Vec<_>>().await.into();
    founder.writer.close().await;
    for number in 0..setting("relays", 0.0) as usize {
        world.start_relay(&format!("r{number}")).await;
    }
    let ms = |name| Duration::from_secs_f64(setting(name, 0.0) / 1e3);
    world.wires.delay(ms("delay"));
    world.wires.slow_down(&format!("r{}", setting("relays", 0.0) - 1.0), ms("slow"));
    sleep(Duration::from_secs(2)).await;
    world.take_counts();

    let via = |number| match number {
        number if number < setting("direct", 0.0) as usize => Via::Direct,
        number if number < setting("cut_off", 0.0) as usize => Via::Inbox,
        _ if setting("insist", 0.0) > 0.0 => Via::Relay,
        _ => Via::Auto,
    };
    let start = Instant::now() + Duration::from_millis(50);
    let vias = (0..setting("writers", 400.0) as usize).map(via);
    let mut writers = Vec::from_iter(vias.map(|via| {
        let process = world.process(via);
        (process.clone(), tokio::spawn(write(process, via, tables.clone(), start)))
    }));
    if setting("noisy", 0.0) > 0.0 {
        world.script(slow_nodes(ms("noisy")));
    }
    if setting("capacity", 0.0) > 0.0 {
        world.limit(setting("capacity", 0.0));
    }
    if setting("kill", 0.0) > 0.0 {
        sleep(Duration::from_secs_f64(setting("kill", 0.0))).await;
        writers.sort_by_key(|(process, _)| process.router.inbox().stats().taken.load(Relaxed));
        let (busiest, writer) = writers.pop().unwrap();
        busiest.bucket.set(|faults| faults.errors = 1.0);
        writer.abort();
    }
    if setting("freeze", 0.0) > 0.0 {
        strike_relays(&world, &founder, tables[0], start).await;
    }
    if setting("outage", 0.0) > 0.0 {
        sleep(Duration::from_secs(10)).await;
        let span = Duration::from_secs_f64(setting("outage", 0.0));
        if setting("hang", 0.0) > 0.0 { world.freeze(span).await } else { world.outage(span).await }
    }
    let waits = join_all(writers.into_iter().map(|(_, writer)| writer)).await;
    let waits = Vec::from_iter(waits.into_iter().flat_map(Result::unwrap));
    report_progress(&waits);
    let all = waits.iter().flat_map(|wait| [(wait.class, wait.ms), ("all", wait.ms)]);
    let appends = waits.iter().filter(|wait| matches!(wait.class, "hot" | "other"));
    print_waits(all.chain(appends.filter(|wait| wait.is_warm).map(|wait| ("warm", wait.ms))));
    let (counts, commits) = (world.take_counts(), waits.len() as f64);
    let (puts, gets) =
        ((counts.creates + counts.puts) as f64 / commits, counts.gets as f64 / commits);
    let (dollars, kb) = (puts * 5.0 + gets * 0.4, counts.bytes_written as f64 / commits / 1e3);
    println!("a commit: {puts:.2} puts of {kb:.1} KB, {gets:.1} gets; ${dollars:.2} a million");
}

/// The longest time with no commit to the hottest table, within these seconds.
fn longest_gap(waits: &[Wait], from: f64, to: f64) -> f64 {
    let mut ends = Vec::from_iter(waits.iter().filter(|it| it.class == "hot").map(Wait::end));
    ends.retain(|end| (from..to.min(setting("seconds", 60.0))).contains(end));
    ends.sort_by(f64::total_cmp);
    ends.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max)
}

fn report_progress(waits: &[Wait]) {
    if setting("outage", 0.0) > 0.0 {
        let last_slow = waits.iter().filter(|it| it.ms > 1e3).map(Wait::end).fold(0.0, f64::max);
        println!("drained in {:.1} s", last_slow - 10.0 - setting("outage", 0.0));
    }
    if setting("kill", 0.0) > 0.0 {
        println!("longest gap on the hottest table {:.2} s", longest_gap(waits, 0.0, f64::MAX));
    }
    for at in blows() {
        let back = at + setting("freeze", 0.0) / 2.0;
        let [lost, joined] = [at, back].map(|at| longest_gap(waits, at - 0.5, at + 2.0) * 1e3);
        println!("gaps of {lost:.0} and, as a new relay joined, {joined:.0} ms");
    }
    let span = setting("every", 0.0);
    if span > 0.0 {
        let saved = |n| waits.iter().filter(|it| (it.end() / span) as usize == n).count();
        let spans = 0..(setting("seconds", 60.0) / span) as usize;
        let rates = spans.map(|n| (saved(n) as f64 / span).round() as usize);
        println!("saved a second: {:?}", Vec::from_iter(rates));
    }
}
