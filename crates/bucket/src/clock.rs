//! The local clock, corrected by the store's when they disagree (R8).

use std::time::Duration;

use ledgerline_format::Time;
use tokio::time::Instant;

/// Stores round their times down to a second.
const ROUNDING: Duration = Duration::from_secs(1);
/// A look that took longer than this says little about the time.
const QUICK: Duration = Duration::from_secs(1);
/// How far a quick look may be wrong, either way.
const ERROR: Duration = ROUNDING.saturating_add(QUICK);
/// A wall clock that strays this far from the steady one was set, or the machine slept.
const JUMP: Duration = Duration::from_millis(500);
const LIFETIME: Duration = Duration::from_secs(3600);
const ROUGH_LIFETIME: Duration = Duration::from_secs(30);
/// Two good readings of the store's clock are never further apart.
const DISAGREEMENT: Duration = Duration::from_secs(4);
/// So that whoever keeps giving a wrong time causes few looks.
const DISPUTED_LIFETIME: Duration = Duration::from_secs(5);

/// What one look at the store's clock showed.
#[derive(Clone, Copy, Debug)]
pub struct Calibration {
    steady: Instant,
    wall: Time,
    store: Time,
    /// How much later than `store` it may really be, after a slow look.
    doubt: Duration,
    is_disputed: bool,
}

impl Calibration {
    /// The store dated an object `modified` at some moment since `sent`. The wall clock now says `wall`.
    pub fn new(sent: Instant, wall: Time, modified: Time) -> Self {
        let steady = Instant::now();
        // The smallest correction that fits what was seen: none, for a clock that is right. After a
        // slow look it errs towards the past, since cleanup by a fast clock would delete too soon.
        let store = wall.clamp(modified, modified + ROUNDING + QUICK.min(steady - sent));
        let doubt = (steady - sent).saturating_sub(QUICK);
        Self { steady, wall, store, doubt, is_disputed: false }
    }

    /// Whether it may be more than two seconds slow. It is never more than that fast.
    pub fn is_rough(&self) -> bool {
        !self.doubt.is_zero()
    }

    /// Whether it may be more than four seconds slow. A commit so dated would expire early.
    pub fn is_vague(&self) -> bool {
        self.doubt > ERROR
    }

    /// This look, with the doubt of an `earlier` one that was sharper and that it bears out.
    pub fn after(self, earlier: Self) -> Self {
        let store = earlier.store + (self.steady - earlier.steady);
        let is_borne_out = self.store.since(store) <= earlier.doubt + ERROR
            && store.since(self.store) <= self.doubt;
        let is_trusted = !earlier.is_disputed && !earlier.has_jumped(self.wall);
        if is_borne_out && is_trusted && earlier.doubt < self.doubt {
            return Self { store: store.max(self.store), doubt: earlier.doubt, ..self };
        }
        self
    }

    /// The time now. It follows the steady clock, so a wall clock that jumps cannot drag it.
    pub fn now(&self) -> Time {
        self.store + self.steady.elapsed()
    }

    /// The time now, erring towards the future. For dating a file, whose grace must not be cut short.
    pub fn now_or_later(&self) -> Time {
        self.now() + self.doubt
    }

    /// Takes note of a time that has passed by someone else's reading. Nothing else shows that both
    /// of this machine's clocks stood still, as they may while it is suspended.
    pub fn hear_of(&mut self, time: Time) {
        self.is_disputed |= time.since(self.now_or_later()) > DISAGREEMENT;
    }

    /// Whether it is time for another look.
    pub fn is_stale(&self, wall: Time) -> bool {
        let lifetime = if self.is_rough() { ROUGH_LIFETIME } else { LIFETIME };
        let lifetime = if self.is_disputed { DISPUTED_LIFETIME } else { lifetime };
        self.has_jumped(wall) || self.steady.elapsed() > lifetime
    }

    fn has_jumped(&self, wall: Time) -> bool {
        let expected = self.wall + self.steady.elapsed();
        wall.since(expected).max(expected.since(wall)) > JUMP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_freeze_while_looking_makes_cleanup_late_and_no_file_early() {
        let (sent, modified, freeze) = (Instant::now(), Time(0), Duration::from_secs(10));
        tokio::time::advance(freeze).await;
        let calibration = Calibration::new(sent, modified + freeze, modified);
        assert!(calibration.now() <= modified + freeze);
        assert!(calibration.now_or_later() >= modified + freeze);
    }
}
