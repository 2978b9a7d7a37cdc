//! The storm: bursts of work and lulls, under faults that do not wait for a request.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::testing::{Faults, Listing};
use tokio::time::{Instant, sleep, sleep_until};

use super::World;
use crate::plan::WrongClock;

/// Lets faults strike from now on.
pub fn unleash(world: &World) {
    world.bucket.set(|faults| *faults = world.plan.hazards.bucket);
    world.is_stormy.store(true, Relaxed);
}

/// Runs the storm to its end, and returns once the last fault has run its course.
pub async fn rage(world: &World) {
    for &(burst, lull) in &world.plan.rounds {
        let end = Instant::now() + burst;
        upset_clocks(world);
        while let Some(every) = world.plan.hazards.blows_every {
            let next = Instant::now() + every.mul_f64(world.dice.one_of([0.2, 1.0, 1.8]));
            if next >= end {
                break;
            }
            sleep_until(next).await;
            strike(world);
        }
        sleep_until(end).await;
        if world.plan.neglects_tables {
            world.living().iter().for_each(|process| process.crash());
        }
        world.trace(format_args!("a lull of {lull:?} begins"));
        *world.lull_until.lock() = end + lull;
        sleep(lull).await;
    }
    world.is_stormy.store(false, Relaxed);
    world.bucket.set(|faults| *faults = Faults { profile: faults.profile, ..Faults::default() });
    world.trace(format_args!("the storm is over"));
}

/// How long after the storm a fault may still be felt.
pub fn aftermath(world: &World) -> Duration {
    world.plan.hazards.longest.max(world.plan.hazards.bucket.late_by)
}

fn upset_clocks(world: &World) {
    if let Some((clock @ (WrongClock::Node | WrongClock::Store), seconds)) =
        world.plan.hazards.wrong_clock
    {
        let span = world.fault_span();
        world.trace(format_args!("a node of the store is {seconds} s ahead, for {span:?}"));
        world.count("fault: a node's clock wrong");
        world.store.node_error.set(seconds, span);
        if clock == WrongClock::Store {
            world.count("fault: the whole store behind");
            world.store.others_error.set(seconds, span);
        }
    }
    world.living().iter().for_each(|process| process.risk_wrong_clock());
}

fn strike(world: &World) {
    let living = world.living();
    let Some(victim) = world.dice.pick(&living) else { return };
    let span = world.fault_span();
    let until = Instant::now() + span;
    let what = match world.dice.within(0..16) {
        0..3 => return victim.crash(),
        3..6 => return victim.freeze(span),
        6..8 => {
            victim.troubles.lock().no_bucket = until;
            "fault: cut off from the bucket"
        }
        8 => {
            victim.troubles.lock().mute = until;
            "fault: cannot send to others"
        }
        9 => {
            victim.troubles.lock().deaf = until;
            "fault: cannot hear others"
        }
        10..12 => {
            victim.set_clock();
            "fault: clock jump"
        }
        12 => {
            world.bucket.set(|faults| faults.listing = Listing::Frozen(world.now()));
            "fault: listings frozen"
        }
        13..15 => {
            living.iter().for_each(|process| process.troubles.lock().no_bucket = until);
            "fault: outage of the bucket"
        }
        _ => {
            living.iter().for_each(|process| process.crash());
            "fault: every process killed"
        }
    };
    victim.trace(format_args!("{what}, {span:?}"));
    world.count(what);
}
