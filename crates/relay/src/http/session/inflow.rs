//! Finding out that many callers' uploads are sharing a full link.
//!
//! Each caller's pings then wait behind its own upload, and it would take the relay for dead.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::admission::LEAST_RATE;

/// A frame that has been arriving for this long is slow.
const SLOW: Duration = Duration::from_millis(50);
/// Fewer slow frames at once may be those of callers who are far away.
const CROWD: usize = 8;
const SPAN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Inflow(Mutex<State>);

#[derive(Default)]
struct State {
    slow_frames: usize,
    /// Since when their bytes have been counted, and how many have come.
    counted: Option<(Instant, usize)>,
}

/// One frame that is arriving.
pub(super) struct Arrival<'a> {
    inflow: &'a Inflow,
    began: Instant,
    is_slow: bool,
}

impl Inflow {
    pub(super) fn begin(&self) -> Arrival<'_> {
        Arrival { inflow: self, began: Instant::now(), is_slow: false }
    }
}

impl Arrival<'_> {
    /// So many more of its bytes have come. Says whether the link is full, and yet wide enough to stay with.
    pub fn note(&mut self, bytes: usize) -> bool {
        if self.began.elapsed() < SLOW {
            return false;
        }
        let state = &mut *self.inflow.0.lock();
        state.slow_frames += usize::from(!std::mem::replace(&mut self.is_slow, true));
        state.counted.get_or_insert((Instant::now(), 0)).1 += bytes;
        state.counted.take_if(|(since, _)| since.elapsed() > SPAN).is_some_and(|(since, bytes)| {
            // Only the slow frames' part of the traffic has been counted.
            let is_wide = bytes as f64 / since.elapsed().as_secs_f64() > LEAST_RATE / 4.0;
            is_wide && state.slow_frames >= CROWD
        })
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        if self.is_slow {
            let state = &mut *self.inflow.0.lock();
            state.slow_frames -= 1;
            state.counted.take_if(|_| state.slow_frames == 0);
        }
    }
}
