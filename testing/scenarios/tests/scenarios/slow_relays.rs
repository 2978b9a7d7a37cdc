//! Relays whose machines are held up, as those of a crowded host are.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::{Fault, Profile};
use ledgerline_format::{LogId, Record, Ruling};
use ledgerline_kit::World;
use ledgerline_relay::{Member, Via, roster};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::at_most;
use crate::load::{Load, Mix, SECOND};

const MS: Duration = Duration::from_millis(1);

/// From now on a relay's round trips take longer, by a time that changes five times a second. One in
/// eight is over 100 ms, and the longest is 300.
fn hold_up(world: &World, address: &str) {
    let (wires, env, address) = (world.wires.clone(), world.env(), address.to_owned());
    let delay = Arc::new(Mutex::new(Duration::ZERO));
    let now = delay.clone();
    wires.bucket(&address).script(move |_, _| Some(Fault::Stall(*now.lock())));
    tokio::spawn(async move {
        loop {
            let share = (env.random() % 1000) as f64 / 1e3;
            *delay.lock() = MS * 10 + (MS * 290).mul_f64(share.powi(9));
            wires.slow_down(&address, *delay.lock() / 2);
            sleep(MS * 200).await;
        }
    });
}

pub async fn aborts(world: &World) -> u64 {
    let (lake, mut aborts) = (world.process(Via::Direct).logs.lake(), 0);
    let is_abort =
        |it: &&Record| matches!(it, Record::Verdict(it, _) if it.ruling == Ruling::Abort);
    for position in 1.. {
        let Some(found) = lake.segment(position, Hedging::Normal).await.unwrap() else { break };
        aborts += found.records.iter().filter(is_abort).count() as u64;
    }
    aborts
}

#[test]
fn a_relay_that_is_held_up_now_and_then_does_not_take_that_for_a_full_link() {
    crate::meets_its_limit_on(1..5, async |seed| {
        let mix = Mix { writers: 100, tables: 40, width: 1, bytes: 16_000 };
        let load = Load::start(World::new(Profile::S3, seed), &["a"], mix).await;
        load.offer(250.0, SECOND * 2).await;
        hold_up(&load.world, "a");
        load.keeps_up(250.0, SECOND * 25, SECOND * 3 / 2).await
    });
}

/// Its successor is sent the same transactions in another order, and opens the parts of only the later ones.
#[test]
fn transactions_that_outlive_their_coordinator_do_not_wait_for_each_other_for_long() {
    crate::meets_its_limit_on(1..13, async |seed| {
        let mix = Mix { writers: 20, tables: 3, width: 3, bytes: 0 };
        let load = Load::start(World::new(Profile::S3, seed), &["a", "b", "c"], mix).await;
        let coordinator =
            append_beside(&load).await.into_iter().max_by_key(|it| it.score(LogId::Lake));
        let kill = async {
            sleep(SECOND * 3).await;
            load.world.wires.kill(&coordinator.unwrap().address);
        };
        tokio::join!(load.keeps_up(80.0, SECOND * 5, SECOND * 5 / 2), kill).0
    });
}

/// Starts a stream of lone writes, so that parts are opened. Gives the relays.
async fn append_beside(load: &Load) -> Vec<Member> {
    let (me, tables) = (load.world.process(Via::Auto), load.tables.clone());
    let relays = roster(me.logs.objects()).await.unwrap();
    tokio::spawn(crate::load::at_rate(120.0, SECOND * 18, move |number| {
        let (me, table) = (me.clone(), tables[number % tables.len()]);
        async move { drop(me.append(&[table]).await.unwrap()) }
    }));
    relays
}

#[test]
fn transactions_that_only_wait_for_a_slow_relay_are_not_aborted() {
    crate::meets_its_limit_on(1..4, async |seed| {
        let mix = Mix { writers: 20, tables: 12, width: 3, bytes: 0 };
        let load = Load::start(World::new(Profile::S3, seed), &["a", "b", "c"], mix).await;
        let relays = append_beside(&load).await;
        load.offer(200.0, SECOND * 2).await;
        let before = aborts(&load.world).await;
        let slow = relays.iter().min_by_key(|it| it.score(LogId::Lake)).unwrap();
        // All at once, it would pass for dead.
        for delay in (10..=140).step_by(10) {
            load.world.wires.slow_down(&slow.address, MS * delay);
            load.offer(200.0, MS * 200).await;
        }
        load.world.wires.bucket(&slow.address).script(|_, _| Some(Fault::Stall(MS * 200)));
        let kept_up = load.keeps_up(200.0, SECOND * 12, SECOND * 4).await;
        at_most(0, aborts(&load.world).await - before, "attempts were aborted").and(kept_up)
    });
}
