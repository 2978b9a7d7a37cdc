//! A second witness for a lake in a folder, whose files are dated by the very clock that is in doubt.
//!
//! Setting a machine's wall clock does not change how long it has been up. So the lake keeps a note
//! of when the machine started, as its wall clock would have it. If that moves forward, the clock has
//! *leapt*: it is wrong now, or else it was wrong before, or the machine was paused. Nothing tells
//! which, so cleanup goes on as if the newest leap had not happened.
//!
//! Only that clock says how long the machine was switched off, so a restart is a leap too: from
//! when the lake last saw the machine, to when it seems to have started again.

use std::time::Duration;

use ledgerline_format::Time;

use crate::clock::{ERROR, MOST_SKEW};

/// A leap that has stood for this long is believed.
const DOUBTED_FOR: Duration = Duration::from_hours(7 * 24);
/// How long cleanup waits for a clock that leapt out of the blue to be set right.
const AWAITED_FOR: Duration = Duration::from_hours(1);
/// How old the note's last sight of the machine may grow.
const SEEN_EVERY: Duration = Duration::from_hours(1);

/// How long a machine has been up, sleep included.
#[derive(Clone, Debug)]
pub struct Uptime {
    /// Names this start of this machine. It holds no space.
    pub boot: String,
    /// The time since then.
    pub elapsed: Duration,
}

impl Uptime {
    /// None unless it runs Linux.
    pub(crate) fn of_this_machine() -> Option<Self> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let seconds = std::fs::read_to_string("/proc/uptime").ok()?;
        let elapsed = Duration::try_from_secs_f64(seconds.split(' ').next()?.parse().ok()?).ok()?;
        Some(Self { boot: boot.trim().to_owned(), elapsed })
    }
}

/// When the machine started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Starts {
    /// By its clock before the newest leap.
    trusted: Time,
    /// By its clock as it was last seen.
    newest: Time,
    /// The uptime at which that was first seen.
    since: Duration,
    /// Whether no other leap was in doubt then.
    is_lone: bool,
    /// The uptime at which the machine was last seen. Zero until it is seen after this start.
    seen: Duration,
}

impl Starts {
    /// What to believe, now that the wall clock says `wall`.
    pub fn after(earlier: Option<Self>, up: &Uptime, wall: Time) -> Self {
        let newest = wall - up.elapsed;
        let fresh =
            Self { trusted: newest, newest, since: up.elapsed, is_lone: true, seen: up.elapsed };
        let Some(old) = earlier else { return fresh };
        let is_settled = old.lead().is_zero() || up.elapsed > old.since + DOUBTED_FOR;
        let is_same = newest.since(old.newest).max(old.newest.since(newest)) <= ERROR;
        if is_same {
            let is_recent = !old.seen.is_zero() && up.elapsed <= old.seen + SEEN_EVERY;
            let old = if is_recent { old } else { Self { seen: up.elapsed, ..old } };
            return if is_settled { Self { trusted: old.newest, ..old } } else { old };
        }
        // A clock that leaps again and again is that of a machine which is often paused.
        let is_repeat = !is_settled && old.lead() > MOST_SKEW && newest > old.newest + MOST_SKEW;
        let trusted = if is_settled || is_repeat { old.newest } else { old.trusted };
        Self { trusted: trusted.min(newest), is_lone: !is_repeat, ..fresh }
    }

    /// How far the wall clock may be ahead.
    pub fn lead(&self) -> Duration {
        Some(self.newest.since(self.trusted)).filter(|lead| *lead > ERROR).unwrap_or_default()
    }

    /// Whether the clock has only just leapt, and far.
    pub fn has_just_leapt(&self, up: &Uptime) -> bool {
        self.is_lone && self.lead() > MOST_SKEW && up.elapsed < self.since + AWAITED_FOR
    }

    pub fn encode(&self, up: &Uptime) -> String {
        let Self { trusted, newest, since, is_lone, seen } = self;
        let (since, seen) = (since.as_secs(), seen.as_secs());
        format!("{} {} {} {since} {is_lone} {seen}", up.boot, trusted.0, newest.0)
    }

    /// None if it is damaged. One from another start says that this start followed at once.
    pub fn decode(bytes: &[u8], up: &Uptime) -> Option<Self> {
        let words = Vec::from_iter(str::from_utf8(bytes).ok()?.split(' '));
        let [boot, trusted, newest, since, is_lone, seen] = words[..] else { return None };
        let seconds = |word: &str| Some(Duration::from_secs(word.parse::<u32>().ok()?.into()));
        let (trusted, newest) = (Time(trusted.parse().ok()?), Time(newest.parse().ok()?));
        let (since, is_lone, seen) = (seconds(since)?, is_lone.parse().ok()?, seconds(seen)?);
        if boot == up.boot {
            return Some(Self { trusted, newest, since, is_lone, seen });
        }
        let (trusted, newest) = (trusted + seen, newest + seen);
        Some(Self { trusted, newest, since: Duration::ZERO, is_lone, seen: Duration::ZERO })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);

    /// The lead in days after each look, given as the day of uptime and the days that the clock is ahead.
    fn leads(looks: &[(u32, i64)]) -> Vec<u64> {
        leads_through_restarts(&Vec::from_iter(looks.iter().map(|&(day, ahead)| ("a", day, ahead))))
    }

    /// Each look names a start, and gives the day of uptime and the day on which it seems to have been.
    fn leads_through_restarts(looks: &[(&str, u32, i64)]) -> Vec<u64> {
        let mut note = String::new();
        let look = |&(boot, day, started): &(&str, u32, i64)| {
            let up = Uptime { boot: boot.to_owned(), elapsed: DAY * day };
            let wall = Time((20_000 + started) * 86_400_000_000) + up.elapsed;
            let starts = Starts::after(Starts::decode(note.as_bytes(), &up), &up, wall);
            note = starts.encode(&up);
            starts.lead().as_secs() / 86_400
        };
        looks.iter().map(look).collect()
    }

    #[test]
    fn the_time_that_a_machine_seems_to_have_been_off_is_doubted_like_a_leap() {
        let leads = leads_through_restarts;
        assert_eq!(leads(&[("a", 1, 0), ("a", 9, 0), ("b", 1, 39), ("b", 9, 39)]), [0, 0, 30, 0]);
        // Its clock is set right, or it is restarted under the same wrong one.
        assert_eq!(leads(&[("a", 9, 0), ("b", 1, 39), ("b", 2, 9)]), [0, 30, 0]);
        assert_eq!(leads(&[("a", 9, 0), ("b", 1, 39), ("c", 1, 40)]), [0, 30, 30]);
        // One that is off every other day is late by a day, and another that was up all along by nothing.
        assert_eq!(leads(&[("a", 1, 0), ("b", 1, 2), ("c", 1, 4), ("d", 6, 0)]), [0, 1, 1, 0]);
    }

    #[test]
    fn a_leap_is_doubted_until_it_is_undone_or_has_stood_for_a_week() {
        assert_eq!(leads(&[(0, 0), (40, 30), (41, 30), (42, 0), (43, 30)]), [0, 30, 30, 0, 30]);
        assert_eq!(leads(&[(0, 0), (1, 30), (7, 30), (9, 30), (10, 32)]), [0, 30, 30, 0, 2]);
    }

    #[test]
    fn what_was_dated_by_a_slow_clock_is_not_aged_by_setting_it_right() {
        assert_eq!(leads(&[(0, 0), (1, -5), (2, 0)]), [0, 0, 5]);
    }

    #[test]
    fn a_machine_that_is_paused_every_night_is_late_by_one_night() {
        assert_eq!(leads(&[(0, 0), (1, 1), (2, 2), (3, 3)]), [0, 1, 1, 1]);
    }
}
