//! What it costs a large lake when relays are sick, lost or restarted, in simulated time.
//!
//! ```text
//! cargo run --release -p ledgerline-scenarios --example moves -- relays=12 lose=4
//! ```
//! Settings: relays, tables, writers, rate, multi, readers, reads (a second), seconds, seed, and the
//! blow of the eighth second: lose (so many relays freeze), restart (seconds between restarts), sick
//! (1 starved, 2 lossy, 3 far from the bucket) or behind (ms more each way to all relays).
//! The coordinator is struck first, then the hottest table's relay. `skip` spares so many of those.

#![allow(clippy::unwrap_used, missing_docs, dead_code)]

mod common;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use ledgerline_bucket::Env;
use ledgerline_bucket::testing::{Fault, Profile};
use ledgerline_format::{LogId, TableId};
use ledgerline_kit::{Process, World, definition};
use ledgerline_log::Target;
use ledgerline_relay::{Relay, Via, roster};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::common::{setting, uniform};

const SECOND: Duration = Duration::from_secs(1);
const MS: Duration = Duration::from_millis(1);

/// The waits of each kind of call in ms, by the second in which they were due.
type Waits = Arc<Mutex<BTreeMap<(u64, &'static str), Vec<u64>>>>;

/// By Zipf's law, with a quarter of the draws on the first.
fn pick(env: &Env, count: usize) -> usize {
    let draw = uniform(env);
    if draw < 0.25 {
        0
    } else {
        (count as f64).powf(((draw - 0.25) / 0.75).powf(1.5)) as usize % count
    }
}

async fn call(me: Process, tables: Arc<[TableId]>, writes: bool, start: Instant, waits: Waits) {
    let env = me.logs.objects().env().clone();
    let gap = match writes {
        true => setting("writers", 1000.0) / setting("rate", 700.0),
        false => setting("readers", 0.0) / setting("reads", 800.0),
    };
    let (mut due, multi) = (start + SECOND.mul_f64(gap * uniform(&env)), setting("multi", 0.1));
    while due < start + SECOND.mul_f64(setting("seconds", 20.0)) {
        sleep_until(due).await;
        let width = if writes && uniform(&env) < multi {
            2 + env.random() % setting("wide", 7.0) as u64
        } else {
            1
        };
        let mut chosen = Vec::from_iter((0..width).map(|_| pick(&env, tables.len())));
        chosen.sort_unstable();
        chosen.dedup();
        let (kind, is_done) = if writes {
            let chosen = Vec::from_iter(chosen.iter().map(|it| tables[*it]));
            join_all(chosen.iter().map(|it| me.writer.data_names(*it))).await;
            let kind = if chosen.len() > 1 { "transaction" } else { "append" };
            (kind, me.append(&chosen).await.is_ok())
        } else {
            ("read", me.writer.view_named(&format!("t{}", chosen[0]), Target::Latest).await.is_ok())
        };
        let ms = if is_done { due.elapsed().as_millis() as u64 } else { 99_999 };
        waits.lock().entry(((due - start).as_secs(), kind)).or_default().push(ms);
        due += SECOND.mul_f64(gap * (0.75 + 0.5 * uniform(&env)));
    }
}

async fn strike(world: &World, hottest: TableId, relays: &Mutex<Vec<Arc<Relay>>>) {
    let mut listed = roster(world.newcomer().logs.objects()).await.unwrap();
    for log in [hottest.into(), LogId::Lake] {
        let owner = (0..listed.len()).max_by_key(|at| listed[*at].score(log)).unwrap();
        listed[..=owner].rotate_right(1);
    }
    let victims =
        Vec::from_iter(listed.into_iter().skip(setting("skip", 0.0) as usize).map(|it| it.address));
    let (wires, began, env) = (&world.wires, Instant::now(), world.env());
    victims.iter().take(setting("lose", 0.0) as usize).for_each(|it| wires.freeze(it));
    wires.delay(MS * (2 + setting("behind", 0.0) as u32));
    match setting("sick", 0.0) as u32 {
        1 => wires.sicken(&victims[0], move || {
            MS * 270u32.saturating_sub(began.elapsed().as_millis() as u32 % 300)
        }),
        2 => wires.sicken(&victims[0], move || MS * if env.random() % 8 == 0 { 220 } else { 0 }),
        3 => wires.bucket(&victims[0]).script(|_, _| Some(Fault::Stall(MS * 200))),
        4 => {
            for delay in (10..=140).step_by(10) {
                wires.slow_down(&victims[0], MS * delay);
                sleep(MS * 200).await;
            }
            wires.bucket(&victims[0]).script(|_, _| Some(Fault::Stall(MS * 200)));
        }
        _ => {}
    }
    let gap = SECOND.mul_f64(setting("restart", 0.0));
    for (number, address) in victims.iter().enumerate().filter(|_| !gap.is_zero()) {
        sleep_until(began + gap * number as u32).await;
        wires.stop(address).await;
        let new = world.start_relay(&format!("{address}'")).await;
        relays.lock().push(new);
    }
}

struct Clock(Instant);

impl tracing_subscriber::fmt::time::FormatTime for Clock {
    fn format_time(
        &self,
        to: &mut tracing_subscriber::fmt::format::Writer<'_>,
    ) -> std::fmt::Result {
        write!(to, "{:.3}", Instant::now().duration_since(self.0).as_secs_f64())
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let world = World::new(Profile::S3, setting("seed", 1.0) as u64);
    let founder = world.process(Via::Direct).writer;
    let create =
        async |n| founder.create_table(&format!("t{n}"), definition()).await.unwrap().id.table;
    let tables = stream::iter(0..setting("tables", 1000.0) as usize).map(create).buffered(100);
    let tables: Arc<[_]> = tables.collect::<Vec<_>>().await.into();
    founder.close().await;
    let relays = Mutex::new(Vec::new());
    for number in 0..setting("relays", 12.0) as usize {
        let relay = world.start_relay(&format!("r{number}")).await;
        relays.lock().push(relay);
    }
    world.wires.delay(MS * 2);
    sleep(SECOND * 2).await;
    let (start, waits) = (Instant::now(), Waits::default());
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_timer(Clock(start))
        .init();
    let counts = [(true, setting("writers", 1000.0)), (false, setting("readers", 0.0))];
    let callers = counts.into_iter().flat_map(|(writes, count)| vec![writes; count as usize]);
    let (callers, calls): (Vec<_>, Vec<_>) = (callers.map(|writes| {
        let me = world.newcomer();
        (me.clone(), tokio::spawn(call(me, tables.clone(), writes, start, waits.clone())))
    }))
    .unzip();
    let gets = Arc::new(Mutex::new([0u64; 3]));
    for me in &callers {
        let gets = gets.clone();
        me.bucket.script(move |_, key| {
            let kinds =
                [key.starts_with("lake/permits"), key.ends_with("/relays"), key.contains("/log")];
            gets.lock().iter_mut().zip(kinds).for_each(|(count, is)| *count += u64::from(is));
            None
        });
    }
    let (mut reactions, wires) = (Vec::new(), &world.wires);
    let count = async {
        for second in 1..=setting("seconds", 20.0) as u32 {
            sleep_until(start + SECOND * second).await;
            let [pings, news, calls, reads] =
                [&wires.pings, &wires.news, &wires.calls, &wires.reads]
                    .map(|it| it.swap(0, Relaxed));
            let relays = relays.lock();
            let (mut aborts, mut lost) = (0, 0);
            for stats in relays.iter().map(|it| it.writer().stats()) {
                aborts += stats.aborts.swap(0, Relaxed);
                lost += stats.lost.swap(0, Relaxed);
            }
            let aside = relays.iter().filter(|it| it.stands_aside()).count();
            let [beacons, rosters, logs] = std::mem::take(&mut *gets.lock());
            reactions.push(format!(
                "calls {:5} pings {pings:5} news {news:5} beacons {beacons:5} rosters {rosters:5} logs {logs:5} \
                 aborts {aborts:3} lost {lost:3} aside {aside}", calls + reads
            ));
        }
    };
    let blow = async {
        sleep(SECOND * 8).await;
        strike(&world, tables[0], &relays).await;
    };
    tokio::join!(join_all(calls), count, blow);
    let mut longest = BTreeMap::new();
    for (second, reactions) in (0..).zip(reactions).skip(5) {
        print!("{second:2}");
        for kind in ["append", "transaction", "read"] {
            let Some(mut waits) = waits.lock().remove(&(second, kind)) else { continue };
            waits.sort_unstable();
            let last = waits[waits.len() - 1];
            print!(" {} {:4}/{last:<5}", &kind[..1], waits[waits.len() / 2]);
            longest.entry(kind).and_modify(|it: &mut u64| *it = last.max(*it)).or_insert(last);
        }
        println!(" {reactions}");
    }
    println!("longest, in ms: {longest:?}");
}
