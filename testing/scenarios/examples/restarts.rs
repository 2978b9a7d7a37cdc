//! Scratch.
#![allow(clippy::all, missing_docs)]
use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{LogId, Record, Ruling};
use ledgerline_kit::{World, on_each_seed, simulate};
use ledgerline_relay::{Via, roster};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

fn arg(name: &str, default: f64) -> f64 {
    std::env::args()
        .find_map(|it| it.strip_prefix(&format!("{name}="))?.parse().ok())
        .unwrap_or(default)
}
fn main() {
    for (seed, text) in
        on_each_seed(arg("from", 1.0) as u64..arg("to", 5.0) as u64, |seed| simulate(run(seed)))
    {
        println!("seed {seed}\n{text}");
    }
}
fn afflict(world: &World, address: &str, is_sick: bool) {
    use ledgerline_bucket::testing::Fault;
    let ms = |it: f64| Duration::from_secs_f64(it / 1e3);
    let (wires, env, address) = (world.wires.clone(), world.env(), address.to_owned());
    let delay = Arc::new(Mutex::new(Duration::ZERO));
    let (now, slow, root) = (delay.clone(), ms(arg("slow", 0.0)), ms(arg("root", 0.0)));
    wires.bucket(&address).script(move |_, key| {
        Some(Fault::Stall(
            *now.lock()
                + slow
                + if key.starts_with("lake/checkpoints") { root } else { Duration::ZERO },
        ))
    });
    if is_sick {
        tokio::spawn(async move {
            loop {
                let share = (env.random() % 1000) as f64 / 1e3;
                *delay.lock() = ms(10.0 + arg("held", 290.0) * share.powi(9));
                wires.slow_down(&address, *delay.lock() / 2);
                sleep(ms(200.0)).await;
            }
        });
    }
}
async fn run(seed: u64) -> String {
    let s = Duration::from_secs_f64;
    let (count, writers, rate, relays) = (
        arg("tables", 1000.0) as usize,
        arg("writers", 1000.0) as usize,
        arg("rate", 700.0),
        arg("relays", 8.0) as usize,
    );
    let world = Arc::new(World::new(Profile::S3, seed));
    let founder = world.process(Via::Direct);
    let mut tables = vec![];
    for chunk in Vec::from_iter(0..count).chunks(200) {
        tables.extend(
            join_all(chunk.iter().map(async |n| founder.create(&format!("t{n}")).await)).await,
        );
    }
    founder.writer.close().await;
    for n in 0..relays {
        world.start_relay(&format!("old{seed}-{n}")).await;
    }
    for n in 0..relays {
        afflict(&world, &format!("old{seed}-{n}"), (n as f64) < arg("sick", 0.0));
    }
    world.wires.delay(s(0.001));
    sleep(s(3.0)).await;
    let mut sum = 0.0;
    let zipf = Arc::new(Vec::from_iter((1..=count).map(|n| {
        sum += (n as f64).powf(-1.2);
        sum
    })));
    let (start, end, tables) = (Instant::now(), 6.0 + 2.25 * relays as f64 + 6.0, Arc::new(tables));
    let waits = Arc::new(Mutex::new(Vec::new()));
    let tasks = Vec::from_iter((0..writers).map(|_| {
        let (me, zipf, tables, waits) =
            (world.process(Via::Auto), zipf.clone(), tables.clone(), waits.clone());
        tokio::spawn(async move {
            let env = me.logs.objects().env().clone();
            let u = || (env.random() % 1_000_000) as f64 / 1e6;
            let period = writers as f64 / rate;
            let mut due = u() * period;
            while due < end {
                sleep_until(start + s(due)).await;
                let width = if u() < 0.1 { 2 + env.random() % 7 } else { 1 };
                let mut chosen = Vec::from_iter((0..width).map(|_| {
                    let x = u() * sum;
                    tables[zipf.partition_point(|it| *it < x)]
                }));
                chosen.sort();
                chosen.dedup();
                let began = start + s(due);
                let ok = me.append(&chosen).await.is_ok();
                waits.lock().push((began - start, began.elapsed(), chosen.len() > 1, ok));
                due += period * (0.5 + u());
            }
            me.writer.stats().won.load(Relaxed)
                + me.writer.stats().lost.load(Relaxed)
                + me.router.inbox().stats().posted.load(Relaxed)
                > 0
        })
    }));
    let log = Mutex::new(String::new());
    let restart = async |n: usize| {
        sleep_until(start + s(6.0 + 2.25 * n as f64)).await;
        let (old, new) = (format!("old{seed}-{n}"), format!("new{seed}-{n}"));
        let owner = async |log| {
            roster(founder.logs.objects())
                .await
                .unwrap()
                .into_iter()
                .max_by_key(|it| it.score(log))
                .unwrap()
                .address
        };
        let (lake, hot) = (owner(LogId::Lake).await == old, owner(tables[0].into()).await == old);
        let at = start.elapsed();
        let (took, (l2, h2, up)) = tokio::join!(
            async {
                if arg("drain", 1.0) > 0.0 {
                    world.wires.drain(&old).await
                } else {
                    world.wires.stop(&old).await
                };
                start.elapsed() - at
            },
            async {
                sleep(s(1.0)).await;
                tokio::join!(biased; world.start_relay(&new), async { afflict(&world, &new, (n as f64) < arg("sick", 0.0)) });
                (
                    owner(LogId::Lake).await == new,
                    owner(tables[0].into()).await == new,
                    start.elapsed(),
                )
            }
        );
        *log.lock() += &format!(
            "  stop {at:.1?} took {took:.1?} {}{}; up {up:.1?} {}{}\n",
            ["", "LAKE "][lake as usize],
            ["", "HOT"][hot as usize],
            ["", "LAKE "][l2 as usize],
            ["", "HOT"][h2 as usize]
        );
    };
    join_all((0..relays).map(restart)).await;
    let strays = join_all(tasks).await.into_iter().filter(|it| *it.as_ref().unwrap()).count();
    let (lake, mut aborts) = (world.process(Via::Direct).logs.lake(), 0);
    for position in 1.. {
        let Some(found) = lake.segment(position, ledgerline_bucket::Hedging::Normal).await.unwrap()
        else {
            break;
        };
        aborts += found
            .records
            .iter()
            .filter(|it| matches!(it, Record::Verdict(it, _) if it.ruling == Ruling::Abort))
            .count();
    }
    let (mut text, waits) =
        (if arg("v", 1.0) > 0.0 { log.into_inner() } else { String::new() }, waits.lock());
    for txn in [false, true] {
        for second in 0..end as u64 {
            let max = waits
                .iter()
                .filter(|it| it.0.as_secs() == second && it.2 == txn)
                .map(|it| it.1)
                .max()
                .unwrap_or_default();
            if arg("v", 1.0) > 0.0 {
                text += &format!("{:.1} ", max.as_secs_f64());
            }
        }
        let mut all =
            Vec::from_iter(waits.iter().filter(|it| it.0 > s(6.0) && it.2 == txn).map(|it| it.1));
        all.sort();
        text += &format!(
            " | p50 {:.2?} p99 {:.2?} max {:.2?}\n",
            all[all.len() / 2],
            all[all.len() * 99 / 100],
            all[all.len() - 1]
        );
    }
    text + &format!(
        "strays {strays} aborts {aborts} failed {}",
        waits.iter().filter(|it| !it.3).count()
    )
}
