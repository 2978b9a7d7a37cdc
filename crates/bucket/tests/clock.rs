//! Reading the store's clock from a process whose own is wrong.

#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Faults, Faulty, Profile, Verb};
use ledgerline_bucket::{Env, Memory, Objects, Policy};
use ledgerline_format::Time;
use tokio::time::Instant;

const DAY: Duration = Duration::from_secs(86_400);
const CLOSE: Duration = Duration::from_secs(2);

/// How far ahead of the store and how far behind it a process is, once it has looked.
async fn error(
    wall: impl Fn(Time, Duration) -> Time + Send + Sync + 'static,
    script: impl FnMut(Verb, &str) -> Option<Fault> + Send + 'static,
) -> (Duration, Duration) {
    let began = Instant::now();
    let store = Env::simulated(0, began);
    let faults = Faults { profile: Profile::S3, ..Faults::default() };
    let bucket = Faulty::new(Arc::new(Memory::new(store.clone())), store.clone(), faults);
    bucket.script(script);
    let truth = store.clone();
    let env = Env::seeded(1, move || wall(truth.now(), began.elapsed()));
    let objects = Objects::new(bucket, env, Policy::default());
    objects.prepare_to_write().await.unwrap();
    (objects.now().since(store.now()), store.now().since(objects.now()))
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_set_forward_during_the_look_does_not_count() {
    let jumping = |now, elapsed: Duration| if elapsed.is_zero() { now } else { now + DAY };
    let (ahead, behind) = error(jumping, |_, _| None).await;
    assert!(ahead <= CLOSE && behind <= CLOSE, "{ahead:?} ahead, {behind:?} behind");
}

#[tokio::test(start_paused = true)]
async fn slow_looks_never_leave_a_process_ahead_of_the_store() {
    let stall = |verb, _: &str| (verb == Verb::Put).then_some(Fault::Stall(CLOSE * 10));
    let (ahead, _) = error(|now, _| now + DAY, stall).await;
    assert!(ahead <= CLOSE, "{ahead:?} ahead");
}

#[tokio::test(start_paused = true)]
async fn one_slow_look_is_made_good_by_another() {
    let thaw = Instant::now() + CLOSE * 10;
    let hold =
        move |verb, _: &str| (verb == Verb::Get).then(|| Fault::SlowReply(thaw - Instant::now()));
    let (_, behind) = error(|now, _| now - DAY, hold).await;
    assert!(behind <= CLOSE, "{behind:?} behind");
}
