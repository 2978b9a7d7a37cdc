//! What pays for a handle's further copies of its requests. When a store is overloaded every request
//! is slow or fails, and copies of them all would keep it so.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

const HEDGES_EARNED_BY_AN_ANSWER: f64 = 0.45;
const MOST_HEDGES: f64 = 24.0;

const RETRIES_EARNED_BY_AN_ANSWER: f64 = 0.25;
/// More than it cost, so that the retries double with each round once an outage has ended.
const RETRIES_EARNED_BY_A_GOOD_RETRY: f64 = 2.0;
const RETRIES_EARNED_BY_A_SECOND: f64 = 20.0;
const MOST_RETRIES: f64 = 128.0;
/// Kept for requests that have had no retry, so that keys which always fail cannot use up all.
const FIRST_RETRIES: f64 = 8.0;

#[derive(Debug)]
pub struct Budget(Mutex<State>);

#[derive(Debug)]
struct State {
    /// Copies of requests that are only slow.
    hedges: f64,
    /// Copies of those that have failed, or are stuck.
    retries: f64,
    counted: Instant,
}

impl Budget {
    pub fn new() -> Arc<Self> {
        let (hedges, retries) = (MOST_HEDGES / 3.0, MOST_RETRIES);
        Arc::new(Self(Mutex::new(State { hedges, retries, counted: Instant::now() })))
    }

    /// An answer that came late earns nothing, so a store that has become slow gets no copies.
    pub fn note_answer(&self, is_in_good_time: bool, is_to_a_retry: bool) {
        let mut state = self.0.lock();
        if is_in_good_time {
            state.hedges = MOST_HEDGES.min(state.hedges + HEDGES_EARNED_BY_AN_ANSWER);
            state.retries = MOST_RETRIES.min(state.retries + RETRIES_EARNED_BY_AN_ANSWER);
        }
        if is_to_a_retry {
            state.retries = MOST_RETRIES.min(state.retries + RETRIES_EARNED_BY_A_GOOD_RETRY);
        }
    }

    pub fn pay_for_hedge(&self) -> bool {
        pay(&mut self.0.lock().hedges, 0.0)
    }

    pub fn pay_for_retry(&self, is_first: bool) -> bool {
        let (now, mut state) = (Instant::now(), self.0.lock());
        let seconds = (now - std::mem::replace(&mut state.counted, now)).as_secs_f64();
        state.retries = MOST_RETRIES.min(state.retries + seconds * RETRIES_EARNED_BY_A_SECOND);
        pay(&mut state.retries, if is_first { 0.0 } else { FIRST_RETRIES })
    }
}

fn pay(balance: &mut f64, leaving: f64) -> bool {
    let can = *balance >= leaving + 1.0;
    *balance -= f64::from(u8::from(can));
    can
}
