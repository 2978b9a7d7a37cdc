//! Splits a call's time into phases, with no help from the code that is being timed.

use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// How long each phase of a call took, in microseconds. All but the last follow each other.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Phases(pub [u32; 7]);

impl Phases {
    pub const NAMES: [&str; 7] = [
        "behind its caller's last",
        "behind its process",
        "open",
        "prove",
        "upload",
        "commit or plan",
        "computing, within those",
    ];

    /// From when the call was due, and then when each phase ended. One that did not take place may
    /// have any earlier time.
    pub fn of(due: f64, ends: [f64; 6], computed: Duration) -> Self {
        let (mut phases, mut began) = ([computed.as_micros() as u32; 7], due);
        for (phase, end) in phases.iter_mut().zip(ends) {
            *phase = ((end - began) * 1e6).round() as u32;
            began = began.max(end);
        }
        Self(phases)
    }

    pub fn seconds(&self, phase: usize) -> f64 {
        f64::from(self.0[phase]) / 1e6
    }
}

/// What `work` gives, and for how long it had the thread. The tasks that it starts are left out.
pub async fn computing<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let (mut work, mut spent) = (pin!(work), Duration::ZERO);
    let output = poll_fn(|context| {
        let began = Instant::now();
        let polled = work.as_mut().poll(context);
        spent += began.elapsed();
        polled
    });
    (output.await, spent)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_phases_add_up_to_the_call_though_some_did_not_take_place() {
        let phases =
            Phases::of(1.0, [0.5, 1.001, 1.021, 0.0, 1.061, 1.1], Duration::from_millis(2));
        assert_eq!(phases.0, [0, 1_000, 20_000, 0, 40_000, 39_000, 2_000]);
    }
}
