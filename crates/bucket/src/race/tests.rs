use std::sync::atomic::{AtomicU32, Ordering};

use tokio::time::sleep;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);

/// Races copies of a transfer, each of which fills its buffer, moves for some seconds, and then
/// ends as `end` says, or hangs. Gives the answer, the number of copies and the time taken.
async fn transfer(
    seconds: u32,
    end: impl Fn(u32) -> Option<Result<(), Failure>>,
) -> (Result<(), Failure>, u32, Duration) {
    let (began, copies) = (Instant::now(), AtomicU32::new(0));
    let plan = Plan {
        copies: 1,
        delay: SECOND,
        budget: Budget::new(),
        places: Places::new(),
        priority: Priority::Normal,
        key: 0,
        stuck: SECOND,
        deadline: began + PATIENCE,
        patience: PATIENCE,
        lasting_refusal: SECOND,
        gauge: None,
    };
    let attempt = || {
        let end = end(copies.fetch_add(1, Ordering::SeqCst));
        async move {
            Progress::current().note(4 << 20);
            for _ in 0..seconds * 2 {
                sleep(SECOND / 2).await;
                Progress::current().note(64 << 10);
            }
            if let Some(end) = end { end } else { std::future::pending().await }
        }
    };
    let answer = race(&Env::simulated(1, began), plan, attempt).await;
    (answer, copies.into_inner(), began.elapsed())
}

fn broken() -> Result<(), Failure> {
    Err(Failure::Transient(String::new()))
}

#[tokio::test(start_paused = true)]
async fn a_transfer_that_moves_is_sent_once_and_waited_for() {
    assert_eq!(transfer(600, |_| Some(Ok(()))).await, (Ok(()), 1, SECOND * 600));
}

#[tokio::test(start_paused = true)]
async fn one_that_breaks_or_hangs_late_is_sent_again() {
    for first in [Some(broken()), None] {
        let end = |copy| if copy == 0 { first.clone() } else { Some(Ok(())) };
        assert!(matches!(transfer(60, end).await, (Ok(()), 2, _)), "{first:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_never_gets_further_is_given_up() {
    for end in [Some(broken()), None] {
        let (answer, _, took) = transfer(60, |_| end.clone()).await;
        assert!(answer.is_err() && took < SECOND * 140, "{end:?}: {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn filling_a_buffer_is_no_progress() {
    assert!(matches!(transfer(0, |_| None).await, (Err(_), 2.., PATIENCE)));
}
