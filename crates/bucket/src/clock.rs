//! The local clock, corrected by the store's when they disagree (R8).

use std::time::Duration;

use ledgerline_format::Time;
use tokio::time::Instant;

/// Stores round their times down to a second.
const ROUNDING: Duration = Duration::from_secs(1);
/// A wall clock that strays this far from the steady one was set, or the machine slept.
const JUMP: Duration = Duration::from_millis(500);
const LIFETIME: Duration = Duration::from_secs(3600);

/// What one look at the store's clock showed.
#[derive(Clone, Copy, Debug)]
pub struct Calibration {
    steady: Instant,
    wall: Time,
    /// Microseconds to add to the wall clock.
    offset: i64,
}

impl Calibration {
    /// The store dated an object `modified`, by a put sent at `sent` and answered at `answered`.
    pub fn new(sent: Time, answered: Time, steady: Instant, modified: Time) -> Self {
        // The smallest correction that fits what was seen: none, for a clock that is right.
        let (least, most) = (modified.0 - answered.0, (modified + ROUNDING).0 - sent.0);
        Self { steady, wall: answered, offset: least.max(0).min(most) }
    }

    /// The time now. It follows the steady clock, so a wall clock that jumps cannot drag it.
    pub fn now(&self) -> Time {
        Time(self.wall.0.saturating_add(self.offset)) + self.steady.elapsed()
    }

    /// Whether it is time for another look.
    pub fn is_stale(&self, wall: Time) -> bool {
        let expected = self.wall + self.steady.elapsed();
        wall.since(expected).max(expected.since(wall)) > JUMP || self.steady.elapsed() > LIFETIME
    }
}
