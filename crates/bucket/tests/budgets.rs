//! No reaction to overload adds load, and hedging covers a store's stalls. All in simulated time.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Profile, Verb};
use ledgerline_bucket::{Bucket, Claim, Env, Hedging, Memory, Objects, Policy};
use ledgerline_format::{Segment, codec};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const SECOND: Duration = Duration::from_secs(1);
const SEEDS: std::ops::Range<u64> = 0..6;

struct World {
    began: Instant,
    env: Env,
    bucket: Arc<Faulty>,
    /// For each second, the requests that came and those that were let through.
    seconds: Arc<Mutex<Vec<(u32, u32)>>>,
}

impl World {
    fn new(seed: u64, profile: Profile) -> Self {
        let began = Instant::now();
        let (env, faults) = (Env::simulated(seed, began), Faults { profile, ..Faults::default() });
        let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), faults);
        Self { began, env, bucket, seconds: Arc::new(Mutex::new(vec![(0, 0); 200])) }
    }

    fn handle(&self) -> Objects {
        Objects::new(self.bucket.clone(), self.env.clone(), Policy::default())
    }

    /// `rule` is given the time, the key, and how many requests this second has let through.
    fn rule(&self, mut rule: impl FnMut(f64, &str, u32) -> Option<Fault> + Send + 'static) {
        let (began, seconds) = (self.began, self.seconds.clone());
        self.bucket.script(move |_, key| {
            let now = began.elapsed().as_secs_f64();
            let (came, passed) = &mut seconds.lock()[now as usize];
            let fault = rule(now, key, *passed);
            (*came, *passed) = (*came + 1, *passed + u32::from(fault.is_none()));
            fault
        });
    }

    /// The means for a second.
    fn came_and_passed(&self, seconds: std::ops::Range<usize>) -> (u32, u32) {
        let seconds = &self.seconds.lock()[seconds];
        let mean =
            |of: fn(&(u32, u32)) -> u32| seconds.iter().map(of).sum::<u32>() / seconds.len() as u32;
        (mean(|it| it.0), mean(|it| it.1))
    }

    /// Makes calls on a schedule, and gives when each was due and how long it took, if it succeeded.
    async fn offer<F>(
        &self,
        rate: u32,
        seconds: u32,
        call: impl Fn(u32) -> F,
    ) -> Vec<(u32, Duration)>
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let mut calls = Vec::new();
        for number in 0..rate * seconds {
            let (due, call) = (self.began + SECOND * number / rate, call(number));
            sleep_until(due).await;
            let took = async move {
                (number / rate, if call.await { due.elapsed() } else { Duration::MAX })
            };
            calls.push(tokio::spawn(took));
        }
        try_join_all(calls).await.unwrap()
    }
}

fn get(objects: &Objects, key: String, hedging: Hedging) -> impl Future<Output = bool> + use<> {
    let objects = objects.clone();
    async move { objects.get(&key, None, hedging).await.is_ok() }
}

fn percentile(calls: &[(u32, Duration)], seconds: std::ops::Range<u32>, share: f64) -> Duration {
    let calls = calls.iter().filter(|(second, _)| seconds.contains(second));
    let mut waits = Vec::from_iter(calls.map(|(_, wait)| *wait));
    waits.sort_unstable();
    waits[((waits.len() - 1) as f64 * share) as usize]
}

/// One store counts each second apart. The other refuses a share, by its load over the last second or so.
fn full_store(is_smooth: bool, most: u32, env: Env) -> impl FnMut(f64, u32) -> bool {
    let (mut rate, mut last) = (0.0, 0.0);
    move |now, passed| {
        rate = rate * f64::exp(std::mem::replace(&mut last, now) - now) + 1.0;
        let chance = (env.random() % 1000) as f64 / 1000.0;
        if is_smooth { chance > f64::from(most) / rate } else { passed >= most }
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_store_is_sent_no_more_than_before_and_keeps_its_rate() {
    for (seed, is_smooth) in SEEDS.zip([false, true].into_iter().cycle()) {
        let world = World::new(seed, Profile::S3);
        let (objects, mut is_full) =
            (world.handle(), full_store(is_smooth, 200, world.env.clone()));
        world.rule(move |now, _, passed| {
            (is_full(now, passed) && (5.0..15.0).contains(&now)).then_some(Fault::Throttled)
        });
        let calls = world.offer(400, 25, |n| get(&objects, n.to_string(), Hedging::Normal)).await;
        let ((before, _), (came, passed)) =
            (world.came_and_passed(1..5), world.came_and_passed(5..15));
        println!("smooth {is_smooth}: {before} before, then {came} sent and {passed} answered");
        assert!(came <= 300 && passed >= 180, "{seed}: {came} came and {passed} passed");
        assert!((5..15).all(|at| world.came_and_passed(at..at + 1).0 <= before), "{seed}");
        assert!(percentile(&calls, 0..25, 1.0) < SECOND * 20, "{seed}");
        assert!(percentile(&calls, 20..25, 0.99) < SECOND / 10, "{seed}");
        assert!(world.came_and_passed(20..25).0 > 410, "{seed}: hedging has not resumed");
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_one_that_many_handles_fill_with_a_request_at_a_time() {
    for (seed, is_smooth) in SEEDS.zip([false, true].into_iter().cycle()) {
        let world = World::new(seed, Profile::S3);
        let mut is_full = full_store(is_smooth, 200, world.env.clone());
        world.rule(move |now, _, passed| {
            (is_full(now, passed) && (5.0..25.0).contains(&now)).then_some(Fault::Throttled)
        });
        let handles =
            Vec::from_iter((0..400).map(|_| Arc::new(tokio::sync::Mutex::new(world.handle()))));
        let call = |number: u32| {
            let handle = handles[number as usize % handles.len()].clone();
            async move { get(&*handle.lock().await, number.to_string(), Hedging::Normal).await }
        };
        let calls = world.offer(400, 35, call).await;
        let ((before, _), (came, passed)) =
            (world.came_and_passed(1..5), world.came_and_passed(10..25));
        println!("smooth {is_smooth}: {before} before, then {came} sent and {passed} answered");
        assert!(came <= before && passed >= 180, "{seed}: {came} came and {passed} passed");
        assert!(percentile(&calls, 31..35, 0.99) < SECOND / 5, "{seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_throttles_a_few_requests_at_any_load_keeps_its_rate() {
    for seed in SEEDS {
        let world = World::new(seed, Profile::S3);
        let (objects, env) = (world.handle(), world.env.clone());
        world.rule(move |_, _, _| env.random().is_multiple_of(10).then_some(Fault::Throttled));
        world.offer(1000, 8, |n| get(&objects, n.to_string(), Hedging::Normal)).await;
        let (came, passed) = world.came_and_passed(2..8);
        println!("{came} sent and {passed} answered");
        assert!(passed >= 950, "{seed}: {passed} passed");
    }
}

/// Callers that each wait for their last answer, and then for the pause.
#[tokio::test(start_paused = true)]
async fn one_that_throttles_half_at_any_load_leaves_a_third_of_the_rate_and_is_sent_no_more() {
    let callers = [(1, 0), (1, 300), (4, 0), (4, 100), (32, 0), (32, 300), (300, 100)];
    for (seed, (callers, pause_ms)) in SEEDS.flat_map(|seed| callers.map(|it| (seed, it))) {
        let world = World::new(seed, Profile::S3);
        let (objects, env) = (world.handle(), world.env.clone());
        let is_throttled = move |now| now > 10.0 && env.random().is_multiple_of(2);
        world.rule(move |now, _, _| is_throttled(now).then_some(Fault::Throttled));
        // Chance moves the share that is refused, unless there are some hundreds of requests.
        let end = if callers == 1 { 190 } else { 40 };
        let call = async |caller: u32| {
            while world.began.elapsed() < SECOND * end as u32 {
                assert!(get(&objects, caller.to_string(), Hedging::Normal).await, "{seed}");
                sleep(Duration::from_millis(pause_ms)).await;
            }
        };
        join_all((0..callers).map(call)).await;
        let [(before, _), (came, passed)] = [2..10, 15..end].map(|seconds| {
            let (span, all) = (seconds.len() as f64, world.seconds.lock());
            let sum = all[seconds].iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            (f64::from(sum.0) / span, f64::from(sum.1) / span)
        });
        let case =
            format!("{seed}, {callers}, {pause_ms}: {before:.1}, then {passed:.1} of {came:.1}");
        println!("{case}");
        assert!(passed >= before / 3.0 && came <= before * 1.1, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_reads_is_not_sent_again_and_again_to_a_store_that_takes_few() {
    for seed in SEEDS {
        let world = World::new(seed, Profile::S3);
        let objects = world.handle();
        world.rule(|_, _, passed| (passed >= 200).then_some(Fault::Throttled));
        let gets = (0..3200).map(|n| tokio::spawn(get(&objects, n.to_string(), Hedging::Normal)));
        assert!(try_join_all(gets).await.unwrap().into_iter().all(|is_ok| is_ok), "{seed}");
        let (sent, took) = (world.bucket.take_counts().gets, world.began.elapsed());
        println!("{sent} gets in {took:?}");
        assert!(sent < 5300 && took < SECOND * 16 * 10 / 9, "{seed}: {sent} gets in {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_handle_sends_few_requests_before_it_hears_of_throttling() {
    for seed in SEEDS {
        let world = World::new(seed, Profile::S3);
        let objects = world.handle();
        world.rule(|now, _, _| (now < 1.0).then_some(Fault::Throttled));
        let gets = (0..2000).map(|n| tokio::spawn(get(&objects, n.to_string(), Hedging::Normal)));
        assert!(try_join_all(gets).await.unwrap().into_iter().all(|is_ok| is_ok), "{seed}");
        let (came, _) = world.came_and_passed(0..1);
        assert!(came < 150, "{seed}: {came} came");
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_brings_few_retries_and_its_backlog_soon_goes() {
    for (seed, fault) in SEEDS.zip([Fault::Error, Fault::Throttled].into_iter().cycle()) {
        let world = World::new(seed, Profile::S3);
        let objects = world.handle();
        world.rule(move |now, _, _| (2.0..10.0).contains(&now).then_some(fault));
        let calls = world.offer(200, 15, |n| get(&objects, n.to_string(), Hedging::Prompt)).await;
        let ((before, _), (came, _)) = (world.came_and_passed(0..2), world.came_and_passed(3..10));
        let last =
            calls.iter().filter(|it| it.0 < 10).map(|it| SECOND * it.0 + it.1).max().unwrap();
        println!("{fault:?}: {before} before, then {came}; the last ended at {last:?}");
        assert!(came <= before, "{seed}: {came} came, and {before} before");
        assert!(last < SECOND * 13, "{seed}: {last:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_become_slow_gets_few_copies() {
    for seed in SEEDS {
        let world = World::new(seed, Profile::S3);
        let objects = world.handle();
        world.rule(|now, _, _| (now > 2.0).then_some(Fault::Stall(SECOND * 3)));
        world.offer(200, 12, |n| get(&objects, n.to_string(), Hedging::Prompt)).await;
        let ((before, _), (came, _)) = (world.came_and_passed(0..2), world.came_and_passed(2..12));
        println!("{before} before, then {came}");
        assert!(came <= before, "{seed}: {came} came, and {before} before");
    }
}

#[tokio::test(start_paused = true)]
async fn commits_go_before_reads_and_reads_still_end() {
    for seed in SEEDS {
        let world = World::new(seed, Profile::S3);
        let (objects, mut is_full) = (world.handle(), full_store(true, 200, world.env.clone()));
        world.rule(move |now, _, passed| is_full(now, passed).then_some(Fault::Throttled));
        let low = objects.low_priority();
        let reads = world.offer(300, 15, |n| get(&low, format!("read/{n}"), Hedging::Prompt));
        let commits = world.offer(50, 15, |n| get(&objects, format!("log/{n}"), Hedging::Prompt));
        let (reads, commits) = tokio::join!(reads, commits);
        assert!(percentile(&commits, 3..15, 0.9) < SECOND / 4, "{seed}");
        assert!(percentile(&reads, 10..15, 0.5) > SECOND * 2, "{seed}");
        assert!(percentile(&reads, 0..15, 0.99) < SECOND * 30, "{seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn keys_that_always_fail_hold_up_no_others() {
    for (seed, fault) in SEEDS.zip([Fault::Error, Fault::Throttled].into_iter().cycle()) {
        let world = World::new(seed, Profile::S3);
        let objects = world.handle();
        world.rule(move |_, key, _| key.starts_with("bad").then_some(fault));
        let bad = join_all((0..20).map(|n| get(&objects, format!("bad/{n}"), Hedging::Prompt)));
        let good = world.offer(50, 28, |n| get(&objects, n.to_string(), Hedging::Normal));
        let (_, good) = tokio::join!(bad, good);
        assert!(percentile(&good, 2..28, 0.99) < SECOND / 5, "{seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_claim_knows_its_own_carrying_segment_by_the_frame_alone() {
    let [ours, theirs] = [1, 2].map(|id| {
        let mut segment = Segment { id, ..Segment::default() };
        segment.carry(&[vec![7; 1 << 20].into()]);
        codec::encode(&segment)
    });
    let world = World::new(1, Profile::S3);
    world.bucket.put("ours", ours.clone()).await.unwrap();
    world.bucket.put("theirs", theirs.clone()).await.unwrap();
    let objects = world.handle();
    assert!(matches!(objects.claim("ours", ours.clone(), Hedging::Normal).await, Ok(Claim::Won)));
    assert!(world.bucket.take_counts().bytes_read < 1000);
    let lost = objects.claim("theirs", ours, Hedging::Normal).await;
    assert!(matches!(lost, Ok(Claim::Lost(bytes)) if bytes == theirs));
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_gets_a_429_reads_who_won() {
    let world = World::new(1, Profile::S3);
    world.bucket.put("taken", "theirs".into()).await.unwrap();
    let mut refusals = 3;
    world.bucket.script(move |verb, key| {
        refusals -= i32::from(verb == Verb::Create && key == "free");
        (verb == Verb::Create && refusals > 0).then_some(Fault::TooOften)
    });
    let (objects, began) = (world.handle(), Instant::now());
    let lost = objects.claim("taken", "ours".into(), Hedging::Normal).await;
    assert!(matches!(lost, Ok(Claim::Lost(bytes)) if bytes == "theirs"));
    assert!(began.elapsed() < SECOND / 2);
    assert!(matches!(objects.claim("free", "ours".into(), Hedging::Normal).await, Ok(Claim::Won)));
}

/// Beside it one key is overwritten too often, and hedged uploads meet their twins. Neither is overload.
#[tokio::test(start_paused = true)]
async fn hedging_covers_stalls_whatever_the_size() {
    let cases = [
        (Hedging::Copies(3), 2_500_000, 200),
        (Hedging::Prompt, 25_000, 400),
        (Hedging::Normal, 25_000, 600),
        (Hedging::Idle, 1000, 800),
    ];
    for (seed, (hedging, length, most_ms)) in SEEDS.zip(cases) {
        let world = World::new(seed, Profile::S3Harsh);
        let (objects, bytes) = (world.handle(), Bytes::from(vec![7; length]));
        let claim = |number: u32| {
            let (objects, bytes) = (objects.clone(), bytes.clone());
            async move { objects.claim(&number.to_string(), bytes, hedging).await.is_ok() }
        };
        let put = |key: String, hedging| {
            let objects = objects.clone();
            async move { objects.put(&key, "x".into(), hedging).await.is_ok() }
        };
        let (claims, ..) = tokio::join!(
            world.offer(25, 120, claim),
            world.offer(1, 120, |_| put("hot".to_owned(), Hedging::Idle)),
            world.offer(10, 120, |n| put(format!("data/{n}"), Hedging::Prompt)),
        );
        let (worst, gets) = (percentile(&claims, 0..120, 0.999), world.bucket.take_counts().gets);
        println!(
            "{hedging:?}: p99 {:?}, p99.9 {worst:?}, {gets} read back",
            percentile(&claims, 0..120, 0.99)
        );
        assert!(worst < Duration::from_millis(most_ms), "{hedging:?}: {worst:?}");
        assert!(gets < 300, "{hedging:?}: {gets} of 3,000 were read back");
    }
}

#[tokio::test(start_paused = true)]
async fn bulk_deletes_take_a_thousand_keys_a_second_in_all() {
    let world = World::new(1, Profile::S3);
    let (objects, keys) = (world.handle(), Vec::from_iter((0..500).map(|n| n.to_string())));
    world.rule(|_, _, _| None);
    sleep(SECOND * 5).await;
    try_join_all((0..32).map(|_| objects.delete_slowly(&keys))).await.unwrap();
    assert!((5..21).all(|at| world.came_and_passed(at..at + 1).0 == 2));
}
