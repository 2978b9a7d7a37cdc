//! A relay is lost under load, and another takes its tables.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_kit::{Process, World};
use ledgerline_relay::{Via, roster};
use tokio::time::{Instant, sleep};

use crate::thin::{quiet_lake, version};

const SECOND: Duration = Duration::from_secs(1);

fn claims(me: &Process) -> u64 {
    me.writer.stats().won.load(Relaxed) + me.writer.stats().lost.load(Relaxed)
}

#[test]
fn a_busy_table_pauses_for_under_400_ms_when_its_relay_freezes_or_dies() {
    crate::meets_its_limit_on_every_seed(lose_a_relay);
}

async fn lose_a_relay(seed: u64) -> Result<(), String> {
    let world = World::new(Profile::S3, seed);
    let founder = world.process(Via::Direct);
    let tables = [founder.create("t").await];
    world.start_relay("a").await;
    world.start_relay("b").await;
    let start = Instant::now();
    let stream = async |_| {
        let (me, mut saved) = (world.process(Via::Auto), Vec::new());
        while start.elapsed() < SECOND * 6 {
            me.logs.objects().pause(SECOND / 2).await;
            me.append(&tables).await.unwrap();
            saved.push(start.elapsed());
        }
        assert_eq!(claims(&me), 0, "a writer went to the bucket");
        saved
    };
    let strike = async {
        sleep(SECOND * 4).await;
        let relays = roster(founder.logs.objects()).await.unwrap();
        let owner = &relays.iter().max_by_key(|it| it.score(tables[0].into())).unwrap().address;
        if seed.is_multiple_of(2) { world.wires.kill(owner) } else { world.wires.freeze(owner) }
    };
    let mut saved = tokio::join!(join_all((0..60).map(stream)), strike).0.concat();
    saved.retain(|at| (SECOND * 3..SECOND * 6).contains(at));
    saved.sort();
    let gap = saved.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    if gap < SECOND * 2 / 5 { Ok(()) } else { Err(format!("a gap of {gap:?}")) }
}

#[test]
fn readers_soon_leave_a_relay_that_its_peer_has_given_up() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = quiet_lake(seed, true).await;
        for writer in (0..5).map(|_| world.process(Via::Auto)) {
            tokio::spawn(async move { while writer.append(&[table]).await.is_ok() {} });
        }
        let (old, new) = (world.newcomer(), world.newcomer());
        version(&old).await;
        sleep(SECOND * 3).await;
        let relays = roster(old.logs.objects()).await.unwrap();
        world.wires.freeze(&relays.iter().max_by_key(|it| it.score(table.into())).unwrap().address);
        let began = Instant::now();
        tokio::join!(version(&old), version(&new));
        assert!(!old.logs.has_read(table) && new.logs.has_remote(), "a reader went to the bucket");
        // Only then would their own pings have timed out.
        crate::at_most(600, began.elapsed().as_millis() as u64, "ms")
    });
}

#[tokio::test(start_paused = true)]
async fn a_process_takes_only_four_logs_to_the_bucket_while_its_relay_pauses() {
    let world = World::new(Profile::Express, 1);
    let founder = world.process(Via::Direct);
    let tables = join_all((0..40).map(async |n| founder.create(&format!("t{n}")).await)).await;
    world.start_relay("a").await;
    let me = world.process(Via::Auto);
    me.append(&tables[..1]).await.unwrap();

    world.wires.delay(SECOND * 3600);
    let heal = async {
        sleep(SECOND * 4 / 5).await;
        world.wires.delay(Duration::ZERO);
    };
    let append = async |table| me.append(&[table]).await.unwrap();
    tokio::join!(join_all(tables.iter().copied().map(append)), heal);
    assert!((1..=4).contains(&claims(&me)), "{} claims", claims(&me));
}

#[test]
fn a_relay_opens_busy_logs_before_it_joins_and_no_transaction_waits_half_a_second() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let world = World::new(Profile::S3, seed);
        let founder = world.process(Via::Direct);
        let tables = [founder.create("t").await, founder.create("u").await];
        world.start_relay("a").await;
        let start = Instant::now();
        let stream = async |_| {
            let (me, mut longest) = (world.process(Via::Auto), Duration::ZERO);
            me.append(&tables).await.unwrap();
            while start.elapsed() < SECOND * 5 {
                me.logs.objects().pause(SECOND / 2).await;
                let began = Instant::now();
                me.append(&tables).await.unwrap();
                longest = longest.max(began.elapsed());
            }
            longest
        };
        let join = async {
            sleep(SECOND * 3).await;
            let relay = world.start_relay("b").await;
            let has_read = tables.map(|table| relay.writer().logs().has_read(table));
            let relays = roster(founder.logs.objects()).await.unwrap();
            for (table, has_read) in tables.into_iter().zip(has_read) {
                let owner = relays.iter().max_by_key(|it| it.score(table.into())).unwrap();
                assert!(has_read || owner.address == "a", "it joined with a cold log");
            }
        };
        let longest = tokio::join!(join_all((0..20).map(stream)), join).0.into_iter().max();
        crate::at_most(499, longest.unwrap().as_millis() as u64, "ms")
    });
}
