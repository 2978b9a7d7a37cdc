//! A relay that is slow but answers hands its logs to its peers, unless its own load is the cause.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Profile};
use ledgerline_format::LogId;
use ledgerline_kit::World;
use ledgerline_relay::{Via, roster};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::at_most;
use crate::load::{Load, Mix, SECOND, at_rate};

const MS: Duration = Duration::from_millis(1);
const RELAYS: [&str; 4] = ["a", "b", "c", "d"];
const TRANSACTIONS: Mix = Mix { writers: 20, tables: 12, width: 3, bytes: 0 };

#[derive(Clone, Copy, Debug)]
enum Sickness {
    /// Its machine stands still for 270 ms in every 300.
    Starved,
    /// One round trip in eight loses a packet.
    Lossy,
    /// Only its requests to the bucket are slow.
    FarFromBucket,
}

/// The relay has this sickness whenever `is_on` says so, given the time from now.
fn sicken(
    world: &World,
    address: &str,
    sickness: Sickness,
    is_on: impl Fn(Duration) -> bool + Send + Sync + 'static,
) {
    let (began, env) = (Instant::now(), world.env());
    let delay = move || match sickness {
        _ if !is_on(began.elapsed()) => Duration::ZERO,
        Sickness::Starved => MS * 270u32.saturating_sub(began.elapsed().as_millis() as u32 % 300),
        Sickness::Lossy => MS * if env.random().is_multiple_of(8) { 220 } else { 0 },
        Sickness::FarFromBucket => MS * 200,
    };
    match sickness {
        Sickness::FarFromBucket => {
            world.wires.bucket(address).script(move |_, _| Some(Fault::Stall(delay())))
        }
        _ => world.wires.sicken(address, delay),
    }
}

/// Which relay left the roster or came back, and when.
type Moves = Arc<Mutex<Vec<(&'static str, Duration)>>>;

fn follow_roster(world: &World) -> Moves {
    let (moves, began) = (Moves::default(), Instant::now());
    let (noted, me) = (moves.clone(), world.process(Via::Direct));
    tokio::spawn(async move {
        let mut was_listed = [true; RELAYS.len()];
        loop {
            let listed = roster(me.logs.objects()).await.unwrap();
            for (address, was_listed) in RELAYS.into_iter().zip(&mut was_listed) {
                let is_listed = listed.iter().any(|it| it.address == address);
                // A peer's edit may overwrite that of a relay which has just joined, until its next.
                let is_new = |(who, at): &(&str, Duration)| {
                    *who == address && began.elapsed() < *at + SECOND
                };
                let is_settling = *was_listed && noted.lock().iter().any(is_new);
                if !is_settling && std::mem::replace(was_listed, is_listed) != is_listed {
                    noted.lock().push((address, began.elapsed()));
                }
            }
            sleep(MS * 100).await;
        }
    });
    moves
}

async fn owner(world: &World, log: LogId) -> &'static str {
    let listed = roster(world.process(Via::Direct).logs.objects()).await.unwrap();
    let owner = listed.into_iter().max_by_key(|it| it.score(log)).unwrap();
    RELAYS.into_iter().find(|it| *it == owner.address).unwrap()
}

/// Transactions over twelve tables, of which the first also has a stream of appends for so long.
async fn busy_lake(seed: u64, span: Duration) -> Arc<Load> {
    let load = Load::start(World::new(Profile::S3, seed), &RELAYS, TRANSACTIONS).await;
    let (me, table) = (load.world.process(Via::Auto), load.tables[0]);
    tokio::spawn(at_rate(100.0, span, move |_| {
        let me = me.clone();
        async move { drop(me.append(&[table]).await.unwrap()) }
    }));
    load.offer(30.0, SECOND * 8).await;
    load
}

/// By the seed, it is the coordinator, the hottest table's relay or another table's.
#[test]
fn a_sick_relay_hands_its_logs_over_within_seconds_and_takes_them_back_when_well() {
    crate::meets_its_limit_on(0..27, async |seed| {
        let load = busy_lake(seed, SECOND * 70).await;
        let logs = [LogId::Lake, load.tables[0].into(), load.tables[1].into()];
        let sick = owner(&load.world, logs[seed as usize % 3]).await;
        let sickness =
            [Sickness::Starved, Sickness::Lossy, Sickness::FarFromBucket][seed as usize / 3 % 3];
        let moves = follow_roster(&load.world);
        sicken(&load.world, sick, sickness, |time| time < SECOND * 20);
        load.keeps_up(30.0, SECOND * 4, SECOND * 3).await?;
        load.keeps_up(30.0, SECOND * 13, MS * 700).await?;
        load.keeps_up(30.0, SECOND * 38, SECOND * 2).await?;
        at_most(0, load.strays(), "writers went to the bucket")?;
        match moves.lock()[..] {
            [(who, left), (_, back)] if who == sick && left < SECOND * 6 && back > SECOND * 45 => {
                Ok(())
            }
            ref moves => Err(format!("{sick} was {sickness:?}, and the moves were {moves:?}")),
        }
    });
}

#[test]
fn a_relay_that_is_sick_every_other_ten_seconds_leaves_once() {
    crate::meets_its_limit_on(1..9, async |seed| {
        let load = busy_lake(seed, SECOND * 8).await;
        let moves = follow_roster(&load.world);
        sicken(&load.world, "a", Sickness::Starved, |time| time.as_secs() % 20 < 10);
        load.offer(30.0, SECOND * 90).await;
        let moves = moves.lock();
        if moves.len() == 1 { Ok(()) } else { Err(format!("{moves:?}")) }
    });
}

#[test]
fn relays_that_fall_sick_in_turn_leave_only_until_a_third_are_gone() {
    crate::meets_its_limit_on(1..5, async |seed| {
        let load = busy_lake(seed, SECOND * 8).await;
        let moves = follow_roster(&load.world);
        for address in &RELAYS[..3] {
            sicken(&load.world, address, Sickness::FarFromBucket, |_| true);
            load.offer(30.0, SECOND * 7).await;
        }
        match moves.lock()[..] {
            [("a", _), ("b", _)] => Ok(()),
            ref moves => Err(format!("{moves:?}")),
        }
    });
}

#[test]
fn the_heir_of_the_lake_log_keeps_it_for_a_while_though_it_falls_sick_too() {
    crate::meets_its_limit_on(1..5, async |seed| {
        let load = busy_lake(seed, SECOND * 8).await;
        let moves = follow_roster(&load.world);
        for _ in 0..2 {
            let coordinator = owner(&load.world, LogId::Lake).await;
            sicken(&load.world, coordinator, Sickness::FarFromBucket, |_| true);
            load.offer(30.0, SECOND * 10).await;
        }
        let moves = moves.lock();
        if moves.len() == 1 { Ok(()) } else { Err(format!("{moves:?}")) }
    });
}

#[test]
fn nobody_moves_for_one_pause_or_when_most_relays_or_the_store_are_slow() {
    crate::meets_its_limit_on(0..24, async |seed| {
        let load = busy_lake(seed, SECOND * 25).await;
        let (world, moves) = (&load.world, follow_roster(&load.world));
        let sicken_all = |relays: &[&str], sickness| {
            relays.iter().for_each(|address| sicken(world, address, sickness, |_| true));
        };
        match seed % 4 {
            0 => sicken(world, "a", Sickness::Starved, |time| time < MS * 600),
            1 => sicken_all(&RELAYS, Sickness::Lossy),
            2 => sicken_all(&RELAYS[1..], Sickness::FarFromBucket),
            _ => world.slow_down(MS * 150),
        }
        load.offer(30.0, SECOND * 15).await;
        let moves = moves.lock();
        at_most(0, moves.len() as u64, &format!("moves: {moves:?}"))
    });
}

/// If its relay had carried nearly as much before, it tries once whether a peer does better.
#[test]
fn a_table_that_is_too_hot_for_any_relay_is_not_passed_round() {
    crate::meets_its_limit_on(0..8, async |seed| {
        let mix = Mix { writers: 100, tables: 1, width: 1, bytes: 16_000 };
        let load = Load::start(World::new(Profile::S3, seed), &RELAYS, mix).await;
        RELAYS.iter().for_each(|address| load.world.wires.limit(address, 1e6));
        let (hot, moves) =
            (owner(&load.world, load.tables[0].into()).await, follow_roster(&load.world));
        load.offer(if seed.is_multiple_of(2) { 5.0 } else { 30.0 }, SECOND * 10).await;
        load.offer(80.0, SECOND * 40).await;
        let moves = moves.lock();
        match moves[..] {
            [] => Ok(()),
            [(who, left), (_, back)] if who == hot && back - left < SECOND * 10 => Ok(()),
            _ => Err(format!("{hot} had the table, and the moves were {moves:?}")),
        }
    });
}

#[test]
fn a_relay_that_stands_aside_returns_when_its_peers_are_lost() {
    crate::meets_its_limit_on(1..9, async |seed| {
        let load = busy_lake(seed, SECOND * 8).await;
        sicken(&load.world, "a", Sickness::FarFromBucket, |_| true);
        load.offer(30.0, SECOND * 6).await;
        assert!(load.world.wires.relay("a").stands_aside());
        RELAYS[1..].iter().for_each(|address| load.world.wires.kill(address));
        sleep(SECOND * 5).await;
        let listed = roster(load.world.process(Via::Direct).logs.objects()).await.unwrap();
        assert_eq!(Vec::from_iter(listed.iter().map(|it| &*it.address)), ["a"]);
        Ok(())
    });
}
