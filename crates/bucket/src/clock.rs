//! How a process tells the time from two witnesses, either of which may be wrong: its machine's wall
//! clock, and the dates that the store puts on objects (R8).
//!
//! One reading of the store that agrees with the wall clock settles the time. If none of many does,
//! the store is believed, unless the two are too far apart to date a commit by either. Between
//! readings the time follows the steady clock. Whatever is believed, nothing is deleted until both
//! witnesses say that its time is up: see `Objects::now_or_earlier`.

use std::time::Duration;

use ledgerline_format::Time;
use tokio::time::Instant;

/// Stores round their times down to a second.
pub const ROUNDING: Duration = Duration::from_secs(1);
/// A reading that took longer than this says little about the time.
const QUICK: Duration = Duration::from_secs(1);
/// How far a quick reading may be wrong, either way.
pub const ERROR: Duration = ROUNDING.saturating_add(QUICK);
/// The store is believed against the wall clock up to this far. S3 refuses requests beyond it.
pub const MOST_SKEW: Duration = Duration::from_mins(15);
/// A wall clock that strays this far from the steady one was set, or the machine slept.
const JUMP: Duration = Duration::from_millis(500);
const SHORTEST_LIFETIME: Duration = Duration::from_secs(5);
const LONGEST_LIFETIME: Duration = Duration::from_hours(1);

/// The store's time and the wall clock's, at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    at: Instant,
    wall: Time,
    store: Time,
    /// How much later than `store` it may really be, if the reading was slow.
    doubt: Duration,
}

impl Reading {
    /// The store dated an object `modified` at some moment since `sent`. The wall clock now says `wall`.
    pub fn new(sent: Instant, wall: Time, modified: Time) -> Self {
        let at = Instant::now();
        // The smallest correction that fits what was seen: none, for a wall clock that is right.
        // A slow reading errs towards the past, since cleanup by a fast clock would delete too soon.
        let store = wall.clamp(modified, modified + ROUNDING + QUICK.min(at - sent));
        Self { at, wall, store, doubt: (at - sent).saturating_sub(QUICK) }
    }

    /// The reading to go by: the quickest that agrees with the wall clock, or else the median.
    pub fn choose(readings: &[Self]) -> Option<Self> {
        let agreeing = readings.iter().filter(|it| it.agrees()).min_by_key(|it| it.doubt);
        agreeing.copied().or_else(|| {
            let least = readings.iter().map(|it| it.doubt).min()?;
            let mut quickest = Vec::from_iter(readings.iter().filter(|it| it.doubt == least));
            quickest.sort_by_key(|it| it.now());
            quickest.get(quickest.len() / 2).map(|it| **it)
        })
    }

    /// Whether the wall clock may be right, by this reading.
    pub fn agrees(&self) -> bool {
        self.skew() <= ERROR
    }

    /// Whether it was quick, and left the wall clock as it was, which now says `wall`.
    pub fn confirms(&self, wall: Time) -> bool {
        self.store == self.wall && !self.is_slow() && !self.has_jumped(wall, Instant::now())
    }

    /// Whether it was taken a moment ago.
    pub fn is_new(&self) -> bool {
        self.at.elapsed() < SHORTEST_LIFETIME
    }

    /// Whether it may be more than two seconds slow.
    pub fn is_slow(&self) -> bool {
        !self.doubt.is_zero()
    }

    fn now(&self) -> Time {
        self.store + self.at.elapsed()
    }

    /// The least that the two witnesses can be apart.
    fn skew(&self) -> Duration {
        self.store.since(self.wall).max(self.wall.since(self.store + self.doubt))
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.now().since(other.now()) <= other.doubt + ERROR
            && other.now().since(self.now()) <= self.doubt + ERROR
    }

    fn has_jumped(&self, wall: Time, at: Instant) -> bool {
        let expected = self.wall + (at - self.at);
        wall.since(expected).max(expected.since(wall)) > JUMP
    }
}

/// What a process believes the time to be.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    reading: Reading,
    /// The last reading, believed or not.
    last: Reading,
    /// How far apart the witnesses are, if that is too far to believe either.
    rift: Option<Duration>,
    /// Since when no quick reading has agreed with the wall clock.
    unsure_since: Option<Instant>,
    is_disputed: bool,
    /// Whether a dispute caused the reading. Whoever keeps giving a wrong time must cause few.
    was_disputed: bool,
}

impl Clock {
    /// The belief after a new reading.
    pub fn new(new: Reading, earlier: Option<Self>) -> Self {
        let is_sure = new.agrees() && !new.is_slow();
        let unsure_since = earlier.and_then(|it| it.unsure_since).unwrap_or(new.at);
        let mut clock = Self {
            reading: new,
            last: new,
            rift: Some(new.skew()).filter(|skew| *skew > MOST_SKEW),
            unsure_since: (!is_sure).then_some(unsure_since),
            is_disputed: false,
            was_disputed: earlier.is_some_and(|it| it.is_disputed),
        };
        let Some(Self { reading: old, rift, is_disputed, .. }) = earlier else { return clock };
        let (fits, has_jumped) = (new.overlaps(&old), old.has_jumped(new.wall, new.at));
        if fits && rift.is_none() && !old.is_slow() {
            // The steady clock sides with the store, however far the wall clock has gone.
            clock.rift = None;
        }
        // An old reading outlives a slower one that fits it, and one that cannot be believed.
        let stands =
            if fits { old.doubt < new.doubt && !is_disputed } else { clock.rift.is_some() };
        if stands && !has_jumped {
            clock.reading =
                Reading { store: old.store + (new.at - old.at), doubt: old.doubt, ..new };
        }
        clock
    }

    /// The time now. It follows the steady clock, so a wall clock that jumps cannot drag it.
    pub fn now(&self) -> Time {
        self.reading.now()
    }

    /// The time now, erring towards the future.
    pub fn now_or_later(&self) -> Time {
        self.now() + self.reading.doubt
    }

    /// The latest that the time can be, if either witness is right. The wall clock says `wall`.
    pub fn latest(&self, wall: Time) -> Time {
        let now = self.now_or_later();
        match self.rift {
            Some(_) => now.max(wall).max(self.last.now()),
            // A wall clock that is further ahead has been outvoted by the steady one.
            None => wall.clamp(now, now + MOST_SKEW),
        }
    }

    /// Whether it may be more than four seconds slow. A commit so dated would expire early.
    pub fn is_vague(&self) -> bool {
        self.reading.doubt > ERROR
    }

    /// If neither witness can be believed: how far apart they are, and since when it has been unsure.
    pub fn rift(&self) -> Option<(Duration, Instant)> {
        self.rift.zip(self.unsure_since)
    }

    /// Whether a commit that it cannot date is worth another reading.
    pub fn is_old(&self) -> bool {
        self.reading.at.elapsed() > SHORTEST_LIFETIME
    }

    /// Takes note of a time that has passed by someone else's clock. Nothing else shows that both
    /// of this machine's clocks stood still, as they may while it is suspended.
    pub fn hear_of(&mut self, time: Time) {
        self.is_disputed |= time.since(self.now_or_later()) > ERROR * 2;
    }

    /// Whether it is time for another reading. A fault that has just begun may soon pass, while a
    /// wall clock that stays wrong should not cost many requests.
    pub fn is_stale(&self, wall: Time) -> bool {
        let lifetime = match self.unsure_since {
            _ if self.is_disputed && !self.was_disputed => return true,
            _ if self.is_disputed => SHORTEST_LIFETIME,
            Some(since) => (since.elapsed() / 8).clamp(SHORTEST_LIFETIME, LONGEST_LIFETIME),
            None => LONGEST_LIFETIME,
        };
        self.reading.has_jumped(wall, Instant::now()) || self.reading.at.elapsed() > lifetime
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_freeze_while_looking_makes_cleanup_late_and_no_file_early() {
        let (sent, modified, freeze) = (Instant::now(), Time(0), Duration::from_secs(10));
        tokio::time::advance(freeze).await;
        let clock = Clock::new(Reading::new(sent, modified + freeze, modified), None);
        assert!(clock.now() <= modified + freeze);
        assert!(clock.now_or_later() >= modified + freeze);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_other_readings_does_not_move_the_time() {
        let (began, second) = (Instant::now(), Duration::from_secs(1));
        let truth = || Time(0) + began.elapsed();
        let first = Clock::new(Reading::new(began, truth(), truth()), None);
        tokio::time::advance(second * 2).await;
        let slow = Reading::new(began, truth(), truth());
        tokio::time::advance(second / 4).await;
        assert_eq!(Clock::new(slow, Some(first)).now(), truth());
    }
}
