//! Transactions through a relay, on a store that has become slower.

use std::time::Duration;

use ledgerline_bucket::testing::Profile;
use ledgerline_kit::World;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

use crate::load::{Load, Mix, SECOND};

const PAIRS: Mix = Mix { writers: 20, tables: 2, width: 2, bytes: 0 };

#[test]
fn transactions_keep_their_rate_when_every_request_becomes_slower() {
    crate::meets_its_limit_on_every_seed(async |seed| {
        let world = World::new(Profile::S3, seed);
        world.start_relay("a").await;
        let me = world.process(Via::Auto);
        let (tables, mut calls) = ([me.create("a").await, me.create("b").await], Vec::new());
        for number in 0..3000 {
            if number == 1000 {
                world.slow_down(Duration::from_millis(150));
            }
            let (me, began) = (me.clone(), Instant::now());
            calls.push(tokio::spawn(
                async move { me.append(&tables).await.map(|_| began.elapsed()) },
            ));
            sleep(Duration::from_millis(2)).await;
        }
        let mut longest = Duration::ZERO;
        for call in calls {
            longest = longest.max(call.await.unwrap().unwrap());
        }
        if longest < SECOND * 2 { Ok(()) } else { Err(format!("one waited {longest:?}")) }
    });
}

/// A put takes about 50 ms before that.
fn slows_in_proportion_on(seeds: std::ops::Range<u64>) {
    crate::meets_its_limit_on(seeds, async |seed| {
        let slower_ms = [150, 400, 1000][seed as usize % 3];
        let load = Load::start(World::new(Profile::S3, seed), &["a"], PAIRS).await;
        load.offer(1500.0, SECOND * 2).await;
        load.world.slow_down(Duration::from_millis(slower_ms));
        let least = 1500.0 * 50.0 / (50 + slower_ms) as f64;
        let span = SECOND * 6 + Duration::from_millis(slower_ms) * 60;
        load.offer(least * 2.0, span).await;
        let kept = load.rate(span * 2 / 3);
        if kept >= least { Ok(()) } else { Err(format!("{kept} a second, {slower_ms} ms slower")) }
    });
}

#[test]
fn a_much_slower_store_slows_transactions_no_more_than_in_proportion() {
    slows_in_proportion_on(1..7);
}

#[test]
fn a_relay_that_has_only_known_a_slow_store_catches_up() {
    crate::meets_its_limit_on(1..4, async |seed| {
        let load = Load::start(World::new(Profile::S3, seed), &["a"], PAIRS).await;
        load.world.slow_down(Duration::from_millis(400));
        load.offer(120.0, SECOND * 55).await;
        load.keeps_up(120.0, SECOND * 2, SECOND * 4).await
    });
}

#[test]
fn transactions_that_are_slow_on_a_quick_store_get_more_turns_at_once() {
    crate::meets_its_limit_on(1..4, async |seed| {
        let mix = Mix { tables: 8, width: 3, ..PAIRS };
        let load = Load::start(World::new(Profile::S3, seed), &["a", "b", "c"], mix).await;
        load.world.wires.delay(Duration::from_millis(120));
        load.offer(250.0, SECOND * 10).await;
        load.keeps_up(250.0, SECOND * 2, SECOND * 4).await
    });
}
