use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Profile};
use ledgerline_bucket::{Env, Hedging, Memory, Policy};
use tokio::task::JoinHandle;

use super::state::{COUNTED_FOR, HELD_FOR};
use super::*;

const SLOW: Duration = Duration::from_millis(500);
/// How long each turn is held, so that the relay gets through a thousand calls a second.
const TURN: Duration = Duration::from_millis(CALLS_A_ROUND as u64);

fn slow_bucket() -> Objects {
    let env = Env::simulated(1, Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    bucket.script(|_, _| Some(Fault::Stall(SLOW)));
    Objects::new(bucket, env, Policy { hedge: false, ..Policy::default() })
}

fn enter(admission: &Admission, priority: Priority) -> Entry {
    admission.enter(Demand { priority, room: Need::Bytes(100), patience: None }, 100, 0).unwrap()
}

/// How long it takes until it has had its turn.
async fn call(admission: Arc<Admission>, priority: Priority) -> Duration {
    let (began, mut entry) = (Instant::now(), enter(&admission, priority));
    assert!(entry.await_turn().await);
    sleep(TURN).await;
    began.elapsed()
}

/// Offers so many calls in each four milliseconds of five seconds.
async fn offer(
    admission: &Arc<Admission>,
    priority: Priority,
    each: u32,
) -> Vec<JoinHandle<Duration>> {
    let mut calls = Vec::new();
    for _ in 0..1250 {
        calls.extend((0..each).map(|_| tokio::spawn(call(admission.clone(), priority))));
        sleep(Duration::from_millis(4)).await;
    }
    calls
}

async fn longest(calls: Vec<JoinHandle<Duration>>) -> Duration {
    join_all(calls).await.into_iter().map(Result::unwrap).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn twice_the_load_is_served_at_full_pace() {
    let (admission, began) = (Arc::new(Admission::new(slow_bucket())), Instant::now());
    longest(offer(&admission, Priority::Commit, 8).await).await;
    assert!(began.elapsed() < Duration::from_millis(10_500), "{:?}", began.elapsed());
    assert_eq!(admission.queue(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn new_calls_do_not_wait_for_the_backlog_of_a_surge() {
    let admission = Arc::new(Admission::new(slow_bucket()));
    let surge = offer(&admission, Priority::Commit, 8).await;
    let later = offer(&admission, Priority::Commit, 1).await;
    assert!(admission.queue() > BACKLOG);
    assert!(longest(later).await < TURN * 3);
    assert!(longest(surge).await < Duration::from_secs(8));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_reads_delays_no_commit_and_a_flood_of_commits_stops_no_read() {
    let admission = Arc::new(Admission::new(slow_bucket()));
    for (flood, other) in [(Priority::Read, Priority::Commit), (Priority::Commit, Priority::Read)] {
        let others = async {
            for _ in 0..100 {
                let took = call(admission.clone(), other).await;
                assert!(took <= TURN * 3, "{other:?} took {took:?}");
            }
        };
        longest(tokio::join!(offer(&admission, flood, 8), others).0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn calls_wait_outside_while_the_bucket_has_a_backlog() {
    let objects = slow_bucket();
    let admission = Arc::new(Admission::new(objects.clone()));
    for _ in 0..10_000 {
        let (admission, objects) = (admission.clone(), objects.clone());
        tokio::spawn(async move {
            enter(&admission, Priority::Commit).take_turn().await;
            objects.get("key", None, Hedging::Normal).await.ok()
        });
    }
    sleep(SLOW * 5).await;
    assert!(admission.queue() >= SLOW * 4, "{:?}", admission.queue());
}

#[tokio::test]
async fn other_work_goes_ahead_of_a_crowd_of_calls() {
    let admission = Arc::new(Admission::new(slow_bucket()));
    let served = Arc::new(AtomicUsize::new(0));
    let calls = Vec::from_iter((0..1000).map(|_| {
        let (admission, served) = (admission.clone(), served.clone());
        tokio::spawn(async move {
            enter(&admission, Priority::Urgent).take_turn().await;
            served.fetch_add(1, Relaxed);
        })
    }));
    let seen = served.clone();
    let ahead = tokio::spawn(async move { seen.load(Relaxed) }).await.unwrap();
    assert!(ahead <= CALLS_A_ROUND, "{ahead}");
    join_all(calls).await;
    assert_eq!(served.load(Relaxed), 1000);
}

/// A relay that has given out every turn.
fn stalled() -> (Admission, Vec<Entry>) {
    let admission = Admission::new(slow_bucket());
    let turns = Vec::from_iter((0..CALLS_A_ROUND).map(|_| enter(&admission, Priority::Urgent)));
    (admission, turns)
}

#[tokio::test(start_paused = true)]
async fn only_so_many_wait_unless_they_are_urgent_and_none_beyond_its_patience() {
    let (admission, _turns) = stalled();
    for (priority, most) in [(Priority::Urgent, 40_000), (Priority::Read, MOST_WAITING)] {
        let demand = Demand { priority, room: Need::Answer, patience: Some(SLOW) };
        let mut queue = Vec::from_iter((0..40_000).map_while(|_| admission.enter(demand, 0, 0)));
        assert_eq!(queue.len(), most);
        let began = Instant::now();
        assert!(!queue[0].take_turn().await && began.elapsed() == SLOW);
    }
}

#[tokio::test(start_paused = true)]
async fn of_eight_turns_urgent_calls_get_five_commits_two_and_reads_one() {
    use Priority::{Commit, Read, Urgent};
    for shares in [&[(Urgent, 5), (Commit, 2), (Read, 1)][..], &[(Commit, 7), (Read, 1)]] {
        let (admission, mut turns) = stalled();
        let _queues =
            Vec::from_iter(shares.iter().map(|(it, _)| [(); 10].map(|()| enter(&admission, *it))));
        turns.truncate(CALLS_A_ROUND - 8);
        for &(priority, share) in shares {
            assert_eq!(
                admission.0.state.lock().queues[priority as usize].waiting.len(),
                10 - share
            );
        }
    }
}

const MEGABYTE: Demand =
    Demand { priority: Priority::Commit, room: Need::Bytes(1 << 20), patience: None };

/// One whose budget has room for one megabyte's call at a time.
fn limited() -> Arc<Admission> {
    let admission = Arc::new(Admission::new(slow_bucket()));
    let (timed, state) = (admission.clone(), &mut *admission.0.state.lock());
    state.budget.note_traffic(1 << 20);
    (0..2).for_each(|_| state.budget.note_times([SLOW; 2], 0));
    tokio::spawn(async move { timed.keep_time().await });
    admission.clone()
}

#[tokio::test(start_paused = true)]
async fn a_turn_that_was_asked_for_is_kept_for_its_call_and_not_for_ever() {
    let admission = limited();
    for does_come in [true, false] {
        let mut asked = admission.enter(MEGABYTE, 20, 1).unwrap();
        assert!(asked.take_turn().await);
        admission.hold(asked, 7);
        let (began, mut other) = (Instant::now(), admission.enter(MEGABYTE, 20, 2).unwrap());
        if does_come {
            assert!(admission.enter(MEGABYTE, 1 << 20, 7).unwrap().take_turn().await);
        }
        assert!(other.take_turn().await);
        assert_eq!(began.elapsed().as_secs(), if does_come { 0 } else { HELD_FOR.as_secs() });
    }
    assert_eq!(admission.0.state.lock().committing(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_stuck_keeps_out_no_small_call_and_no_commit_for_long() {
    let (admission, began) = (limited(), Instant::now());
    let mut stuck = admission.enter(MEGABYTE, 0, 0).unwrap();
    assert!(stuck.take_turn().await);
    let mut next = admission.enter(MEGABYTE, 0, 0).unwrap();
    let small = Demand { room: Need::Nothing, ..MEGABYTE };
    assert!(admission.enter(small, 0, 0).unwrap().take_turn().await && began.elapsed().is_zero());
    assert!(next.take_turn().await);
    assert!((COUNTED_FOR..COUNTED_FOR * 2 + SLOW).contains(&began.elapsed()));
    drop((stuck, next));
    assert_eq!(admission.0.state.lock().committing(), 0);
}

#[tokio::test(start_paused = true)]
async fn once_calls_wait_for_their_turns_a_request_has_no_second_copy() {
    let env = Env::simulated(1, Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    bucket.set(|faults| faults.profile = Profile::S3);
    let objects = Objects::new(bucket.clone(), env, Policy::default());
    let admission = Admission::new(objects.clone());
    for (wait, copies) in [(THRIFT_AFTER / 2, 2), (THRIFT_AFTER * 2, 1)] {
        let mut turns =
            Vec::from_iter((0..=CALLS_A_ROUND).map(|_| enter(&admission, Priority::Commit)));
        let mut last = turns.pop().unwrap();
        sleep(wait).await;
        drop(turns);
        last.take_turn().await;
        objects.get("key", None, Hedging::Copies(2)).await.unwrap();
        sleep(SLOW).await;
        assert_eq!(bucket.take_counts().gets, copies);
    }
}
