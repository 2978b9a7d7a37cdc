use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Profile};
use ledgerline_bucket::{Env, Hedging, Memory, Policy};
use tokio::time::sleep;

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

/// Obeys refusals until it is served. Returns how many it met, and how long it took.
async fn call(admission: Arc<Admission>, priority: Priority, checksum: u32) -> (u32, Duration) {
    let (began, mut refusals) = (Instant::now(), 0);
    loop {
        let asked = Instant::now();
        match admission.enter(priority, checksum) {
            Ok(entry) => {
                let _turn = entry.turn().await;
                sleep(TURN).await;
                return (refusals, began.elapsed());
            }
            Err(absence) => {
                assert_eq!(asked.elapsed(), Duration::ZERO, "a refusal comes at once");
                refusals += 1;
                sleep(absence).await;
            }
        }
    }
}

/// Offers so many calls in each millisecond of five seconds.
async fn offer(admission: &Arc<Admission>, priority: Priority, each: u32) -> Vec<(u32, Duration)> {
    let mut calls = Vec::new();
    for _ in 0..5000 {
        for _ in 0..each {
            calls.push(tokio::spawn(call(admission.clone(), priority, calls.len() as u32)));
        }
        sleep(Duration::from_millis(1)).await;
    }
    Vec::from_iter(join_all(calls).await.into_iter().map(Result::unwrap))
}

#[tokio::test(start_paused = true)]
async fn twice_the_load_is_served_at_full_pace_and_hardly_any_call_is_refused_twice() {
    let (admission, began) = (Arc::new(Admission::new(slow_bucket())), Instant::now());
    let calls = offer(&admission, Priority::Commit, 2).await;
    assert!(began.elapsed() < Duration::from_millis(10_500), "{:?}", began.elapsed());
    let refused = |times| calls.iter().filter(|(refusals, _)| *refusals >= times).count();
    assert!(refused(1) > 3000 && refused(2) < 100, "{} and {}", refused(1), refused(2));
    assert_eq!(admission.queue(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_reads_delays_no_commit_and_a_flood_of_commits_stops_no_read() {
    let admission = Arc::new(Admission::new(slow_bucket()));
    for (flood, other, limit) in
        [(Priority::Read, Priority::Commit, TURN * 3), (Priority::Commit, Priority::Read, TURN * 3)]
    {
        let others = async {
            for checksum in 0..100 {
                let (refusals, took) = call(admission.clone(), other, checksum).await;
                assert!(refusals == 0 && took <= limit, "{other:?} took {took:?}");
            }
        };
        tokio::join!(offer(&admission, flood, 2), others);
    }
}

#[tokio::test(start_paused = true)]
async fn calls_wait_outside_while_the_bucket_has_a_backlog() {
    let objects = slow_bucket();
    let admission = Arc::new(Admission::new(objects.clone()));
    for checksum in 0..10_000 {
        let (admission, objects) = (admission.clone(), objects.clone());
        tokio::spawn(async move {
            admission.enter(Priority::Commit, checksum).ok()?.take_turn().await;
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
    let calls = Vec::from_iter((0..1000).map(|checksum| {
        let (admission, served) = (admission.clone(), served.clone());
        tokio::spawn(async move {
            admission.enter(Priority::Urgent, checksum).unwrap().take_turn().await;
            served.fetch_add(1, Relaxed);
        })
    }));
    let seen = served.clone();
    let ahead = tokio::spawn(async move { seen.load(Relaxed) }).await.unwrap();
    assert!(ahead <= CALLS_A_ROUND, "{ahead}");
    join_all(calls).await;
    assert_eq!(served.load(Relaxed), 1000);
}

/// A relay that has found its pace, and then given out every turn.
async fn stalled() -> (Arc<Admission>, Vec<Entry>) {
    let admission = Arc::new(Admission::new(slow_bucket()));
    for priority in [Priority::Urgent, Priority::Commit, Priority::Read] {
        offer(&admission, priority, 2).await;
    }
    let turns = (0..CALLS_A_ROUND).map(|_| admission.enter(Priority::Urgent, 0).unwrap());
    (admission.clone(), turns.collect())
}

/// Sends new calls until one is refused, or there are ten seconds' worth.
fn fill(admission: &Admission, priority: Priority) -> Vec<Entry> {
    (1..=10_000).map_while(|number| admission.enter(priority, u32::MAX - number).ok()).collect()
}

#[tokio::test(start_paused = true)]
async fn commits_queue_for_a_second_and_reads_for_a_quarter_and_what_is_urgent_without_end() {
    let (admission, _turns) = stalled().await;
    let [urgent, commits, reads] =
        [Priority::Urgent, Priority::Commit, Priority::Read].map(|it| fill(&admission, it).len());
    assert_eq!(urgent, 10_000);
    assert!((850..1150).contains(&commits) && (200..300).contains(&reads), "{commits}, {reads}");
}

#[tokio::test(start_paused = true)]
async fn a_refused_call_gets_in_ahead_of_new_ones_once_and_none_is_sent_away_for_long() {
    let (admission, _turns) = stalled().await;
    let (_queue, enter) =
        (fill(&admission, Priority::Commit), |it| admission.enter(Priority::Commit, it));
    let absences = Vec::from_iter((100_000..130_000).map(|it| enter(it).unwrap_err()));
    assert!(absences[..5000].is_sorted_by(|a, b| a < b), "each has a moment of its own");
    assert!(absences.iter().all(|absence| *absence <= LONGEST_ABSENCE));
    assert!(enter(100_000).is_ok() && enter(100_000).is_err());
}

#[tokio::test(start_paused = true)]
async fn of_eight_turns_urgent_calls_get_five_commits_two_and_reads_one() {
    use Priority::{Commit, Read, Urgent};
    for shares in [&[(Urgent, 5), (Commit, 2), (Read, 1)][..], &[(Commit, 7), (Read, 1)]] {
        let (admission, mut turns) = stalled().await;
        let _queues = Vec::from_iter(shares.iter().map(|(it, _)| fill(&admission, *it)));
        let waiting = || admission.0.state.lock().queues.each_ref().map(|it| it.waiting.len());
        let before = waiting();
        turns.truncate(CALLS_A_ROUND - 8);
        for &(priority, share) in shares {
            assert_eq!(before[priority as usize] - waiting()[priority as usize], share);
        }
    }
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
            Vec::from_iter((0..=CALLS_A_ROUND).map(|_| admission.enter(Priority::Commit, 0)));
        let last = turns.pop().unwrap().unwrap();
        sleep(wait).await;
        drop(turns);
        last.take_turn().await;
        objects.get("key", None, Hedging::Copies(2)).await.unwrap();
        sleep(SLOW).await;
        assert_eq!(bucket.take_counts().gets, copies);
    }
}
