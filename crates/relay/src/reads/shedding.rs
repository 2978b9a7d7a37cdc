//! Load shedding: turning new reads away while they make the relay slow for commits.
//!
//! Admission puts a commit's *beginning* ahead of reads. But it then needs dozens of rounds of the
//! schedulers, of the sockets' too, and readers who use all the time that is left make each one long.

use std::time::Duration;

use ledgerline_bucket::Env;
use parking_lot::Mutex;

/// Threads that take longer than this to get round to a task are slow.
const SLOW: Duration = Duration::from_millis(10);
/// By how much the share of reads that is shed rises for each slow check, and falls for any other.
const RISE: f64 = 0.04;
const FALL: f64 = 0.02;
/// The share starts so far below nothing that a burst or a short stall sheds none.
const AT_REST: f64 = -8.0 * RISE;
/// What is left of a count of calls after each check.
const MEMORY: f64 = 0.95;
/// A count under this, about 750 a second, is too little to slow a thread.
const FEW_CALLS: f64 = 450.0;
/// A read is sent away for about this long, times the share. So under a heavy load most give up.
const LONGEST_ABSENCE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Shedding(Mutex<State>);

#[derive(Debug)]
struct State {
    share: f64,
    readers_calls: f64,
    other_calls: f64,
}

impl Shedding {
    pub fn new() -> Self {
        Self(Mutex::new(State { share: AT_REST, readers_calls: 0.0, other_calls: 0.0 }))
    }

    /// Counts a call that has come.
    pub fn note_call(&self, is_readers: bool) {
        let state = &mut *self.0.lock();
        *(if is_readers { &mut state.readers_calls } else { &mut state.other_calls }) += 1.0;
    }

    /// Call it a few dozen times a second, with how far the slowest threads are behind.
    pub fn note_lag(&self, lag: Duration) {
        let state = &mut *self.0.lock();
        // Readers are not the cause unless most calls are theirs.
        let most = (1.0 - state.other_calls / state.readers_calls.max(1.0)).max(0.0);
        let most = if state.readers_calls < FEW_CALLS { 0.0 } else { most };
        state.share = (state.share + if lag > SLOW { RISE } else { -FALL }).clamp(AT_REST, most);
        state.readers_calls *= MEMORY;
        state.other_calls *= MEMORY;
    }

    /// After how long a new read should come back, unless it may begin.
    pub fn absence(&self, env: &Env) -> Option<Duration> {
        let share = self.0.lock().share;
        let is_shed = share > 0.0 && (env.random() as f64) < share * u64::MAX as f64;
        is_shed.then(|| env.jitter(LONGEST_ABSENCE.mul_f64(share)))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reads_are_shed_only_while_they_keep_the_threads_behind() {
        let (shedding, env) = (Shedding::new(), Env::simulated(1, Instant::now()));
        let shed_after = |checks, lag, reads, commits| {
            for _ in 0..checks {
                (0..reads + commits).for_each(|call| shedding.note_call(call < reads));
                shedding.note_lag(Duration::from_millis(lag));
            }
            (0..1000).filter_map(|_| shedding.absence(&env)).count()
        };
        assert_eq!(shed_after(100, 1, 400, 100), 0, "the threads keep up");
        assert_eq!(shed_after(7, 50, 400, 100), 0, "a short stall");
        assert!((700..800).contains(&shed_after(30, 50, 400, 100)));
        assert_eq!(shed_after(40, 1, 400, 100), 0, "they have caught up");
        assert_eq!(shed_after(100, 50, 100, 400), 0, "commits are the load");
        assert_eq!(shed_after(200, 50, 5, 0), 0, "something else is");
    }
}
