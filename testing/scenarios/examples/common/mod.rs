//! What the examples that put a lake under load have in common.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::{Env, Hedging};
use ledgerline_commit::Edit;
use ledgerline_format::TableId;
use ledgerline_kit::{Process, World};
use ledgerline_relay::roster;
use tokio::time::{Instant, sleep, sleep_until};

pub fn setting(name: &str, default: f64) -> f64 {
    let given =
        std::env::args().find_map(|arg| arg.strip_prefix(&format!("{name}="))?.parse().ok());
    given.unwrap_or(default)
}

pub fn uniform(env: &Env) -> f64 {
    (env.random() >> 11) as f64 / (1u64 << 53) as f64
}

/// Gives a commit's file its content, within the time of the call.
pub async fn with_rows(me: &Process, mut edit: Edit) -> Edit {
    static ZEROS: [u8; 1 << 20] = [0; _];
    let content = bytes::Bytes::from_static(&ZEROS[..setting("kb", 0.0) as usize * 1000]);
    if !content.is_empty() && setting("carry", 1.0) > 0.0 {
        let change = Arc::make_mut(edit.change.as_mut().unwrap());
        change.add = change.add.iter().map(|it| it.clone().enclosing(content.clone())).collect();
    } else if !content.is_empty() {
        me.logs.objects().put("data", content, Hedging::Normal).await.unwrap();
    }
    edit
}

/// The seconds at which a relay is struck.
pub fn blows() -> impl Iterator<Item = f64> {
    let every = setting("freeze", 0.0);
    let all = (1..).map(move |number| f64::from(number) * every);
    all.take_while(|at| *at > 0.0 && *at < setting("seconds", 60.0))
}

pub async fn strike_relays(world: &World, me: &Process, hottest: TableId, start: Instant) {
    for at in blows() {
        sleep_until(start + Duration::from_secs_f64(at)).await;
        let relays = roster(me.logs.objects()).await.unwrap();
        let owner = &relays.iter().max_by_key(|it| it.score(hottest.into())).unwrap().address;
        if setting("crash", 0.0) > 0.0 {
            world.wires.kill(owner)
        } else {
            world.wires.freeze(owner)
        }
        sleep(Duration::from_secs_f64(setting("freeze", 0.0) / 2.0)).await;
        world.start_relay(&format!("after{at}")).await;
    }
}

/// Prints the quantiles of each class of waits, which are in milliseconds.
pub fn print_waits(waits: impl IntoIterator<Item = (&'static str, f64)>) {
    let mut classes = BTreeMap::<_, Vec<f64>>::new();
    waits.into_iter().for_each(|(class, ms)| classes.entry(class).or_default().push(ms));
    for (class, mut waits) in classes {
        waits.sort_by(f64::total_cmp);
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|q| waits[((waits.len() - 1) as f64 * q) as usize]);
        println!(
            "{class:>6} {:>6}: p50 {p50:.0}  p99 {p99:.0}  p99.9 {p999:.0}  max {max:.0} ms",
            waits.len()
        );
    }
}
