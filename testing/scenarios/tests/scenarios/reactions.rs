//! What callers and relays do about a relay that is late, lost or restarted must add little load.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_kit::{Process, Wires, World};
use ledgerline_log::Target;
use ledgerline_relay::{Health, Member, Network, News, Unreachable, Via};
use tokio::time::{Instant, sleep};

use crate::at_most;
use crate::load::{Load, Mix, SECOND};

const MS: Duration = Duration::from_millis(1);
const TWELVE: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
const PAIRS: Mix = Mix { writers: 100, tables: 40, width: 2, bytes: 0 };

/// One caller's way to the relays.
#[derive(Debug)]
struct Line {
    wires: Arc<Wires>,
    pings: AtomicU64,
    /// Whether the next call loses its reply, with its connection.
    breaks: AtomicBool,
    called: parking_lot::Mutex<Vec<String>>,
}

fn caller(world: &World) -> (Process, Arc<Line>) {
    let (pings, breaks, called) = Default::default();
    let line = Arc::new(Line { wires: world.wires.clone(), pings, breaks, called });
    (world.process_with(Via::Auto, Some(line.clone()), |now| now), line)
}

#[async_trait]
impl Network for Line {
    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.called.lock().push(relay.address.clone());
        let reply = self.wires.call(relay, call).await;
        let reset = Unreachable { reason: "reset".to_owned(), may_have_arrived: true };
        if self.breaks.swap(false, Relaxed) { Err(reset) } else { reply }
    }

    async fn call_as_reader(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.wires.call_as_reader(relay, call).await
    }

    async fn health(&self, relay: &Member) -> Option<Health> {
        self.pings.fetch_add(1, Relaxed);
        self.wires.health(relay).await
    }

    async fn news(&self, relay: &Member, known: &News) -> Option<News> {
        self.wires.news(relay, known).await
    }
}

#[tokio::test(start_paused = true)]
async fn one_broken_connection_does_not_take_a_writer_from_its_relay() {
    let load = Load::start(World::new(Profile::S3, 1), &["a", "b"], PAIRS).await;
    let ((me, line), table) = (caller(&load.world), &load.tables[..1]);
    let before = me.append(table).await.unwrap().marks[0].version;
    line.breaks.store(true, Relaxed);
    assert_eq!(me.append(table).await.unwrap().marks[0].version, before + 1);
    let called = line.called.lock();
    assert!(called.iter().all(|it| *it == called[0]), "{called:?}");
}

#[test]
fn relays_that_all_become_slower_at_once_soon_trust_each_other_again() {
    crate::meets_its_limit_on(1..7, async |seed| {
        let load = Load::start(World::new(Profile::S3, seed), &TWELVE[..4], PAIRS).await;
        load.offer(100.0, SECOND * 3).await;
        load.world.wires.delay(MS * 100);
        load.offer(100.0, SECOND * 5).await;
        let lost =
            |address: &&str| load.world.wires.relay(address).writer().stats().lost.load(Relaxed);
        let before: u64 = TWELVE[..4].iter().map(lost).sum();
        load.offer(100.0, SECOND * 5).await;
        at_most(0, TWELVE[..4].iter().map(lost).sum::<u64>() - before, "races were lost")?;
        at_most(0, load.strays(), "writers went to the bucket")
    });
}

#[test]
fn the_callers_of_a_large_lake_do_not_ping_relays_that_take_half_a_second() {
    crate::meets_its_limit_on(1..5, async |seed| {
        let load = Load::start(World::new(Profile::S3, seed), &TWELVE, PAIRS).await;
        let callers = Vec::from_iter(load.tables.iter().map(|table| (caller(&load.world), *table)));
        let round = async || {
            let append =
                async |((me, _), table): &((Process, _), _)| me.append(&[*table]).await.unwrap();
            join_all(callers.iter().map(append)).await;
            callers.iter().map(|((_, line), _)| line.pings.swap(0, Relaxed)).sum()
        };
        round().await;
        *load.world.wires.queue.lock() = MS * 200;
        load.world.wires.delay(MS * 20);
        round().await;
        at_most(0, round().await, "pings came with 40 commits")
    });
}

#[test]
fn a_rolling_restart_costs_each_writer_about_one_call_to_each_informant_for_each_relay() {
    crate::meets_its_limit_on(1..5, async |seed| {
        let load = Load::start(World::new(Profile::S3, seed), &TWELVE, PAIRS).await;
        let wires = &load.world.wires;
        load.offer(100.0, SECOND * 3).await;
        wires.news.store(0, Relaxed);
        let restart = async {
            for address in TWELVE {
                let replace = async {
                    wires.stop(address).await;
                    load.world.start_relay(&format!("new {address}")).await
                };
                tokio::join!(replace, sleep(SECOND));
            }
        };
        tokio::join!(load.keeps_up(100.0, SECOND * 12, SECOND * 3), restart).0?;
        at_most(0, load.strays(), "writers went to the bucket")?;
        at_most(3 * 12 * PAIRS.writers as u64, wires.news.load(Relaxed), "calls for news")
    });
}

#[test]
fn nobody_waits_three_seconds_when_a_third_of_the_relays_freeze() {
    crate::meets_its_limit_on(1..9, async |seed| {
        let load = Load::start(World::new(Profile::S3, seed), &TWELVE, PAIRS).await;
        let read = async |number: usize| {
            let (me, mut longest) = (load.world.newcomer(), Duration::ZERO);
            for round in 0..4 {
                me.logs.objects().pause(SECOND * 2).await;
                let (began, name) =
                    (Instant::now(), format!("t{}", (number + round) % PAIRS.tables));
                me.writer.view_named(&name, Target::Latest).await.unwrap();
                longest = longest.max(began.elapsed());
            }
            longest.as_millis() as u64
        };
        let freeze = async {
            sleep(SECOND * 4).await;
            TWELVE.iter().skip(seed as usize).take(4).for_each(|it| load.world.wires.freeze(it));
        };
        let commits = load.keeps_up(200.0, SECOND * 8, SECOND * 3);
        let (commits, reads, ()) = tokio::join!(commits, join_all((0..100).map(read)), freeze);
        at_most(0, load.strays(), "writers went to the bucket")?;
        commits.and(at_most(3000, reads.into_iter().max().unwrap(), "ms for a read"))
    });
}

#[test]
fn a_caller_of_a_large_lake_reads_few_beacons_however_many_relays_are_behind() {
    crate::meets_its_limit_on(1..3, async |seed| {
        let mix = Mix { writers: 20, width: 1, ..PAIRS };
        let load = Load::start(World::new(Profile::S3, seed), &TWELVE, mix).await;
        let wires = load.world.wires.clone();
        tokio::spawn(async move {
            loop {
                TWELVE.iter().for_each(|address| wires.relay(address).fall_behind());
                sleep(MS * 100).await;
            }
        });
        let callers = Vec::from_iter((0..20).map(|_| load.world.newcomer()));
        join_all(callers.iter().map(|me| me.append(&load.tables[..1]))).await;
        sleep(SECOND).await;
        let beacons = Arc::new(AtomicU64::new(0));
        for me in &callers {
            let beacons = beacons.clone();
            me.bucket.script(move |_, key| {
                beacons.fetch_add(key.starts_with("lake/permits").into(), Relaxed);
                None
            });
        }
        load.world.wires.delay(SECOND);
        let append = async |(me, table): (&Process, _)| {
            me.logs.objects().pause(SECOND * 2).await;
            me.append(&[table]).await.unwrap()
        };
        let calls = callers.iter().flat_map(|me| load.tables[..12].iter().map(move |it| (me, *it)));
        let began = Instant::now();
        join_all(calls.map(append)).await;
        let each = 3 + began.elapsed().as_secs() / 3;
        at_most(20 * each, beacons.load(Relaxed), &format!("gets in {:?}", began.elapsed()))
    });
}
