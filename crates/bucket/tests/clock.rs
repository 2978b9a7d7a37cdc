//! Telling the time when the machine's clock is wrong, or the store's.

#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Faults, Faulty, Profile, Verb};
use ledgerline_bucket::{Env, Memory, Objects, Policy};
use ledgerline_format::Time;
use tokio::time::{Instant, sleep};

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

const YEAR: i64 = 365 * 86_400;

#[tokio::test(start_paused = true)]
async fn one_wrong_reply_does_not_count() {
    for seconds in [-YEAR, -600, -20, 20, 600, YEAR] {
        let mut lies = vec![Fault::Misdated(seconds)];
        let lie = move |verb, _: &str| if verb == Verb::Get { lies.pop() } else { None };
        let (ahead, behind) = error(|now, _| now, lie).await;
        assert!(ahead.max(behind) <= CLOSE, "{seconds}: {ahead:?} ahead, {behind:?} behind");
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_node_does_not_count_even_if_it_has_most_of_the_probes() {
    for seconds in [-YEAR, -600, -20, 20, 600, YEAR] {
        let lie = move |_, key: &str| (key < "lake/probes/b").then_some(Fault::Misdated(seconds));
        let (ahead, behind) = error(|now, _| now, lie).await;
        assert!(ahead.max(behind) <= CLOSE, "{seconds}: {ahead:?} ahead, {behind:?} behind");
    }
}

/// A process whose machine's clock is ahead by as many seconds as the last value says.
fn process() -> (Objects, Arc<Faulty>, Env, Arc<AtomicI64>) {
    let (store, seconds) = (Env::simulated(0, Instant::now()), Arc::new(AtomicI64::new(0)));
    let bucket =
        Faulty::new(Arc::new(Memory::new(store.clone())), store.clone(), Faults::default());
    let (truth, skew) = (store.clone(), seconds.clone());
    let env = Env::seeded(1, move || Time(truth.now().0 + skew.load(Relaxed) * 1_000_000));
    (Objects::new(bucket.clone(), env, Policy::default()), bucket, store, seconds)
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_far_ahead_for_a_while_only_delays_commits() {
    for has_begun in [false, true] {
        let (objects, bucket, store, _) = process();
        if has_begun {
            objects.prepare_to_stamp().await.unwrap();
            sleep(DAY).await;
        }
        let end = Instant::now() + Duration::from_secs(20);
        bucket.script(move |_, _| (Instant::now() < end).then_some(Fault::Misdated(7200)));
        objects.prepare_to_stamp().await.unwrap();
        assert!(objects.unique_name().stamp <= store.now() + CLOSE);
        assert!(!has_begun || objects.now() == store.now());

        objects.prepare_to_date().await.unwrap();
        assert_eq!(objects.now(), store.now());
    }
}

#[tokio::test(start_paused = true)]
async fn commits_go_on_within_seconds_of_the_end_of_a_long_fault() {
    let (objects, bucket, ..) = process();
    bucket.script(|_, _| Some(Fault::Misdated(YEAR)));
    for _ in 0..2 {
        sleep(DAY).await;
        objects.prepare_to_stamp().await.unwrap();
    }
    bucket.script(|_, _| None);
    sleep(CLOSE * 3).await;
    objects.prepare_to_date().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_far_off_dates_commits_only_if_it_was_right_before() {
    let (objects, _, store, skew) = process();
    skew.store(YEAR, Relaxed);
    objects.prepare_to_stamp().await.unwrap();
    let error = objects.prepare_to_date().await.unwrap_err();
    assert!(error.to_string().contains("minutes apart"), "{error}");

    for seconds in [0, YEAR, -YEAR] {
        skew.store(seconds, Relaxed);
        objects.prepare_to_stamp().await.unwrap();
        objects.prepare_to_date().await.unwrap();
        assert!(objects.now().since(store.now()).max(store.now().since(objects.now())) <= CLOSE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_stays_wrong_is_soon_checked_as_seldom_as_a_right_one() {
    for (seconds, most) in [(0, 1), (600, 17)] {
        let (objects, bucket, _, skew) = process();
        skew.store(seconds, Relaxed);
        for minute in 0..11 * 60 {
            if minute == 10 * 60 {
                bucket.take_counts();
            }
            objects.prepare_to_stamp().await.unwrap();
            sleep(Duration::from_mins(1)).await;
        }
        assert!(bucket.take_counts().puts <= most);
    }
}
