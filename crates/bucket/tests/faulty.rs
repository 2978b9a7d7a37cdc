//! The faulty bucket does what it says, and [`Objects`] copes with it.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Listing, Profile};
use ledgerline_bucket::{Bucket, Claim, Env, Hedging, Memory, Objects, Policy};
use ledgerline_format::{Error, LogId, TableId, layout};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

fn faulty(faults: Faults) -> (Arc<Faulty>, Objects) {
    let env = Env::simulated(7, Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), faults);
    (bucket.clone(), Objects::new(bucket, env, Policy::default()))
}

#[tokio::test(start_paused = true)]
async fn latencies_fit_their_profile() {
    let (bucket, _) = faulty(Faults { profile: Profile::S3, ..Faults::default() });
    let began = Instant::now();
    let put = async |_| bucket.put("a", "x".into()).await.map(|()| began.elapsed().as_millis());
    let puts = (0..5000).map(put).collect::<futures::stream::FuturesUnordered<_>>();
    let waits: Vec<_> = futures::TryStreamExt::try_collect(puts).await.unwrap();
    assert!((38..44).contains(&waits[2500]) && (140..180).contains(&waits[4950]));
    assert_eq!(bucket.take_counts().puts, 5000);
}

#[tokio::test(start_paused = true)]
async fn a_late_write_lands_after_its_error() {
    let (bucket, _) = faulty(Faults::default());
    let mut once = Some(Fault::Late(SECOND));
    bucket.script(move |_, _| once.take());
    assert!(bucket.create("a", "x".into()).await.is_err());
    assert!(bucket.get("a", None).await.unwrap().is_none());
    sleep(SECOND * 2).await;
    assert!(bucket.get("a", None).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_lagging_listing_shows_the_past() {
    let (bucket, _) = faulty(Faults { listing: Listing::Lagging(SECOND), ..Faults::default() });
    let keys = async || -> Vec<_> {
        bucket.list("f/", None).await.unwrap().into_iter().map(|object| object.key).collect()
    };
    bucket.put("f/old", "x".into()).await.unwrap();
    sleep(SECOND * 2).await;
    bucket.put("f/new", "x".into()).await.unwrap();
    bucket.delete(&["f/old".to_owned()]).await.unwrap();
    assert_eq!(keys().await, ["f/old"]);
    sleep(SECOND * 2).await;
    assert_eq!(keys().await, ["f/new"]);
}

#[tokio::test(start_paused = true)]
async fn a_claim_has_exactly_one_winner_whatever_happens_to_the_replies() {
    let (bucket, objects) = faulty(Faults {
        profile: Profile::S3,
        errors: 0.1,
        lost_replies: 0.3,
        late_writes: 0.1,
        late_by: SECOND,
        conflicts: 0.1,
        ..Faults::default()
    });
    for key in (0..200).map(|round| round.to_string()) {
        let claims =
            (0..4).map(|racer| objects.claim(&key, vec![racer].into(), Hedging::Copies(2)));
        let claims = join_all(claims).await.into_iter().map(Result::unwrap);
        assert_eq!(claims.filter(|claim| matches!(claim, Claim::Won)).count(), 1);
    }
    assert!(bucket.take_counts().faults > 500);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_that_passes_is_outlasted_and_one_that_lasts_is_soon_told() {
    let (bucket, objects) = faulty(Faults { profile: Profile::S3, ..Faults::default() });
    for fault in [Fault::Rejected, Fault::RejectedAfterEffect] {
        let (key, until) = (format!("{fault:?}"), Instant::now() + SECOND);
        bucket.script(move |_, _| (Instant::now() < until).then_some(fault));
        assert!(matches!(objects.claim(&key, "x".into(), Hedging::Normal).await, Ok(Claim::Won)));
    }
    bucket.script(|_, _| Some(Fault::Rejected));
    let began = Instant::now();
    assert!(matches!(objects.get("a", None, Hedging::Prompt).await, Err(Error::Denied(_))));
    assert!(began.elapsed() < SECOND * 4);
}

#[tokio::test(start_paused = true)]
async fn refused_copies_do_not_cut_short_one_that_is_slow() {
    let (bucket, objects) = faulty(Faults { profile: Profile::S3, ..Faults::default() });
    let mut first = Some(Fault::Stall(SECOND * 10));
    bucket.script(move |_, _| first.take().or(Some(Fault::Rejected)));
    assert!(matches!(objects.claim("a", "x".into(), Hedging::Copies(3)).await, Ok(Claim::Won)));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_ignores_conditions_is_refused() {
    let (_, objects) = faulty(Faults { ignores_conditions: true, ..Faults::default() });
    assert!(matches!(objects.prepare_to_write().await, Err(Error::Unsupported(_))));
    assert!(matches!(objects.test_racing_writes().await, Err(Error::Unsupported(_))));
}

#[tokio::test(start_paused = true)]
async fn requests_beyond_a_thousand_wait_their_turn() {
    use ledgerline_bucket::{Hedging, Objects, Policy};

    let env = Env::simulated(1, tokio::time::Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    bucket.script(|_, _| Some(Fault::Stall(Duration::from_millis(100))));
    let objects = Objects::new(bucket.clone(), env, Policy::default());
    let get = async move |objects: Objects| objects.get("key", None, Hedging::Idle).await;
    // A new handle has fewer places.
    let first = Vec::from_iter((0..500).map(|_| tokio::spawn(get(objects.clone()))));
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert_eq!(bucket.take_counts().gets, 64);
    join_all(first).await;
    bucket.take_counts();
    let gets = Vec::from_iter((0..2000).map(|_| tokio::spawn(get(objects.clone()))));
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert_eq!(bucket.take_counts().gets, 1024);
    for get in gets {
        assert!(get.await.unwrap().unwrap().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn requests_that_nobody_polls_or_that_hang_hold_up_no_others() {
    use ledgerline_bucket::{Hedging, Objects, Policy};

    for stall in [Duration::from_millis(100), Duration::from_secs(3600)] {
        let env = Env::simulated(1, tokio::time::Instant::now());
        let memory = Arc::new(Memory::new(env.clone()));
        let bucket = Faulty::new(memory, env.clone(), Faults::default());
        bucket.script(move |_, key| (key == "slow").then_some(Fault::Stall(stall)));
        let objects = Objects::new(bucket, env, Policy::default());
        let get = |key| Box::pin(tokio::task::unconstrained(objects.get(key, None, Hedging::Idle)));
        let mut unpolled = Vec::from_iter((0..2000).map(|_| get("slow")));
        for get in &mut unpolled {
            assert!(futures::poll!(get).is_pending());
        }
        let other = tokio::time::timeout(Duration::from_secs(2), get("other")).await;
        assert!(matches!(other, Ok(Ok(None))), "{stall:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_work_on_a_log_is_ended_only_by_a_failure_there() {
    let [ours, other] = [1, 2].map(|id| LogId::Table(TableId(id)));
    for (failing, goes_on) in [(ours, false), (other, true), (LogId::Lake, true)] {
        let ((bucket, objects), key) = (faulty(Faults::default()), layout::hint(failing));
        bucket.script(|_, _| Some(Fault::Rejected));
        let work = objects.in_time_at(ours, async {
            sleep(SECOND).await;
            objects.get(&key, None, Hedging::Idle).await.unwrap_err();
            sleep(100 * SECOND).await;
            Ok(())
        });
        assert_eq!(work.await.is_ok(), goes_on, "{key}");
    }
}
