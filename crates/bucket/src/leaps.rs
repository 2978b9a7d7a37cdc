//! A second witness for a lake in a folder, whose files are dated by the very clock that is in doubt.
//!
//! Setting a machine's wall clock does not change how long it has been up. So the lake keeps a note
//! of when the machine started, as its wall clock would have it. If that moves forward, the clock has
//! *leapt*: it is wrong now, or else it was wrong before, or the machine was paused. Nothing tells
//! which, so cleanup goes on as if the newest leap had not happened.

use std::time::Duration;

use ledgerline_format::Time;

use crate::clock::{ERROR, MOST_SKEW};

/// A leap that has stood for this long is believed.
const DOUBTED_FOR: Duration = Duration::from_hours(7 * 24);
/// How long cleanup waits for a clock that leapt out of the blue to be set right.
const AWAITED_FOR: Duration = Duration::from_hours(1);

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
}

impl Starts {
    /// What to believe, now that the wall clock says `wall`.
    pub fn after(earlier: Option<Self>, up: &Uptime, wall: Time) -> Self {
        let newest = wall - up.elapsed;
        let fresh = Self { trusted: newest, newest, since: up.elapsed, is_lone: true };
        let Some(old) = earlier else { return fresh };
        let is_settled = old.lead().is_zero() || up.elapsed > old.since + DOUBTED_FOR;
        let is_same = newest.since(old.newest).max(old.newest.since(newest)) <= ERROR;
        if is_same {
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
        let Self { trusted, newest, since, is_lone } = self;
        format!("{} {} {} {} {is_lone}", up.boot, trusted.0, newest.0, since.as_secs())
    }

    /// None if it is damaged, or from another start or another machine.
    pub fn decode(bytes: &[u8], up: &Uptime) -> Option<Self> {
        let words = Vec::from_iter(str::from_utf8(bytes).ok()?.split(' '));
        let [boot, trusted, newest, since, is_lone] = words[..] else { return None };
        let starts = Self {
            trusted: Time(trusted.parse().ok()?),
            newest: Time(newest.parse().ok()?),
            since: Duration::from_secs(since.parse::<u32>().ok()?.into()),
            is_lone: is_lone.parse().ok()?,
        };
        (boot == up.boot).then_some(starts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);

    /// The lead in days after each look, given as the day of uptime and the days that the clock is ahead.
    fn leads(looks: &[(u32, i64)]) -> Vec<u64> {
        let mut note = String::new();
        let look = |&(day, ahead): &(u32, i64)| {
            let up = Uptime { boot: "a".to_owned(), elapsed: DAY * day };
            let wall = Time((20_000 + ahead) * 86_400_000_000) + up.elapsed;
            let starts = Starts::after(Starts::decode(note.as_bytes(), &up), &up, wall);
            note = starts.encode(&up);
            starts.lead().as_secs() / 86_400
        };
        looks.iter().map(look).collect()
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
