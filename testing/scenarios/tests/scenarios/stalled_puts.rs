//! Puts that hang or fail while gets succeed: those of one relay, or everyone's.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Faulty, Profile, Verb};
use ledgerline_format::layout::{is_segment, segment_at};
use ledgerline_kit::World;
use ledgerline_log::Target;
use ledgerline_relay::{Via, roster};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::at_most;
use crate::load::{Load, Mix, SECOND};

const FAULTS: [Fault; 4] =
    [Fault::Stall(Duration::from_hours(1)), Fault::Throttled, Fault::Error, Fault::Rejected];

fn mix(seed: u64) -> Mix {
    Mix { writers: 10, tables: 4, width: 1 + seed as usize / 4 % 2, bytes: 0 }
}

fn of_puts(keys: fn(&str) -> bool, fault: Fault) -> impl Fn(Verb, &str) -> Option<Fault> + Clone {
    move |verb, key| (verb != Verb::Get && keys(key)).then_some(fault)
}

/// The seed also chooses the fault, whether commits are transactions, and the number of relays.
async fn is_left_and_says_so(seed: u64, keys: fn(&str) -> bool) -> Result<(), String> {
    is_left_for(FAULTS[seed as usize % 4], seed, keys).await
}

async fn is_left_for(fault: Fault, seed: u64, keys: fn(&str) -> bool) -> Result<(), String> {
    let load = Load::start(World::new(Profile::S3, seed), &["a"], mix(seed)).await;
    let world = &load.world;
    if seed / 8 % 2 == 1 {
        world.start_relay("b").await;
    }
    load.offer(5.0, SECOND * 2).await;
    let objects = world.process(Via::Direct).logs.objects().clone();
    let relays = roster(&objects).await.unwrap();
    let owner = relays.iter().max_by_key(|it| it.score(load.tables[0].into())).unwrap();
    let (relay, bucket) = (world.wires.relay(&owner.address), world.wires.bucket(&owner.address));

    bucket.script(of_puts(keys, fault));
    load.keeps_up(5.0, SECOND * 10, SECOND * 10).await?;
    load.keeps_up(5.0, SECOND * 40, SECOND * 4).await?;
    if !relay.has_stalled_puts() {
        return Err("it calls itself healthy".to_owned());
    }

    bucket.script(|_, _| None);
    sleep(SECOND * 35).await;
    assert!(relay.is_ready() && !relay.has_stalled_puts(), "seed {seed}");
    assert_eq!(roster(&objects).await.unwrap(), relays, "seed {seed}");
    load.offer(5.0, SECOND * 4).await;
    load.keeps_up(5.0, SECOND * 2, SECOND).await
}

#[test]
fn a_relay_whose_puts_stall_is_left_within_seconds() {
    crate::meets_its_limit_on_every_seed(async |seed| is_left_and_says_so(seed, |_| true).await);
}

#[test]
fn so_is_one_whose_puts_stall_only_for_segments() {
    crate::meets_its_limit_on_every_seed(async |seed| is_left_and_says_so(seed, is_segment).await);
}

#[test]
fn so_is_one_whose_puts_stall_only_for_the_segments_of_tables() {
    let keys = |key: &str| is_segment(key) && key.starts_with("tables/");
    crate::meets_its_limit_on_every_seed(async |seed| is_left_and_says_so(seed, keys).await);
}

#[test]
fn a_relay_whose_puts_take_seconds_is_not_taken_back() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let delay = SECOND * [4, 6, 9][seed as usize % 3];
        is_left_for(Fault::Stall(delay), seed, |_| true).await
    });
}

#[test]
fn a_store_that_is_as_bad_for_everyone_sends_nobody_to_the_bucket() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let relays = &["a", "b"][..1 + seed as usize / 12 % 2];
        let load = Load::start(World::new(Profile::S3, seed), relays, mix(0)).await;
        let (world, slow) = (&load.world, Fault::Stall(SECOND * 5));
        match seed % 6 {
            0 => world.slow_down(SECOND * 3),
            1 => world.script(of_puts(|_| true, slow)),
            2 => world.script(of_puts(|_| true, Fault::Throttled)),
            3 => world.script(of_puts(is_segment, slow)),
            4 => world.script(of_puts(|key| key.starts_with("tables/"), slow)),
            _ => world.script(of_puts(|key| key.contains("/log/5/"), Fault::Error)),
        }
        load.offer(5.0, SECOND * 20).await;
        world.script(|_, _| None);
        load.offer(5.0, SECOND * 10).await;
        load.keeps_up(5.0, SECOND * 2, SECOND).await?;
        at_most(0, load.strays(), "writers raced the relays")
    });
}

#[test]
fn a_relay_whose_puts_stall_only_when_large_is_left_and_says_so() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let mix = Mix { bytes: 20_000, ..mix(seed) };
        let load = Load::start(World::new(Profile::S3, seed), &["a"], mix).await;
        let (relay, bucket) = (load.world.wires.relay("a"), load.world.wires.bucket("a"));
        bucket.fail_large_puts(Some((10_000, FAULTS[seed as usize % 3])));
        load.keeps_up(2.0, SECOND * 20, SECOND * 25).await?;
        load.keeps_up(2.0, SECOND * 40, SECOND * 4).await?;
        if !relay.has_stalled_puts() {
            return Err("it calls itself healthy".to_owned());
        }
        bucket.fail_large_puts(None);
        sleep(SECOND * 35).await;
        assert!(relay.is_ready() && !relay.has_stalled_puts(), "seed {seed}");
        Ok(())
    });
}

/// Such a put could land after a trim, and bring back erased values.
#[test]
fn no_trial_puts_a_segment_again_and_a_reader_makes_none() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let load = Load::start(World::new(Profile::S3, seed), &["a"], mix(0)).await;
        let (world, table) = (&load.world, load.tables[0]);
        load.keeps_up(5.0, SECOND * 4, SECOND * 4).await?;
        let reader = world.process(Via::Auto);
        let last =
            world.process(Via::Direct).logs.log(table).refresh().await.unwrap().state.position;
        let repeats = Arc::new(Mutex::new(0));
        let (counted, stall) = (repeats.clone(), of_puts(|_| true, FAULTS[seed as usize % 4]));
        world.wires.bucket("a").script(move |verb, key| {
            let is_old = segment_at(key).is_some_and(|it| it.0 == table.into() && it.1 < last);
            *counted.lock() += u64::from(verb == Verb::Create && is_old);
            // Slow gets make the reader ping.
            stall(verb, key).or(Some(Fault::Stall(SECOND / 3)))
        });
        let reads = async {
            for _ in 0..60 {
                let read = timeout(SECOND * 5, reader.logs.view(table, Target::Latest));
                read.await.expect("a read hung").unwrap();
                sleep(SECOND).await;
            }
        };
        tokio::join!(load.offer(2.0, SECOND * 20), reads);
        let counts = reader.bucket.take_counts();
        at_most(0, counts.puts + counts.creates, "puts were a reader's")?;
        at_most(0, *repeats.lock(), "segments were put again")
    });
}

async fn keeps_up_under(rate: f64, strike: impl Fn(&Faulty)) -> Result<(), String> {
    let mix = Mix { writers: 4, tables: 1, width: 1, bytes: 400_000 };
    let load = Load::start(World::new(Profile::S3, 1), &["a"], mix).await;
    strike(&load.world.wires.bucket("a"));
    for _ in 0..3 {
        load.offer(rate, SECOND / 50).await;
        sleep(SECOND * 15).await;
    }
    load.keeps_up(rate, SECOND / 50, SECOND * 10).await
}

#[tokio::test(start_paused = true)]
async fn a_sound_relay_keeps_up_with_bursts_of_large_commits() {
    for rate in [300.0, 800.0] {
        keeps_up_under(rate, |_| {}).await.unwrap();
    }
}

/// A known issue: see `journal/bugs/a-relay-whose-packs-stalled.md`.
#[tokio::test(start_paused = true)]
#[should_panic = "commits took over"]
async fn a_relay_whose_puts_stall_only_for_packs_is_left() {
    let strike = |it: &Faulty| it.script(of_puts(|key| key.contains("/packs/"), FAULTS[0]));
    keeps_up_under(800.0, strike).await.unwrap();
}

/// The same issue.
#[tokio::test(start_paused = true)]
#[should_panic = "commits took over"]
async fn a_relay_whose_puts_stall_only_above_a_mebibyte_is_left() {
    keeps_up_under(300.0, |it| it.fail_large_puts(Some((1 << 20, FAULTS[0])))).await.unwrap();
}
