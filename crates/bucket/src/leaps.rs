//! A second witness for a lake in a folder, whose files are dated by the very clock that is in doubt.
//!
//! Setting a machine's wall clock does not change how long it has been up. So the lake keeps a note
//! of when the machine started, as its wall clock would have it. If that moves forward, the clock has
//! *leapt*: it is wrong now, or else it was wrong before, or the machine was paused. Nothing tells
//! which, so cleanup goes on as if the newest leap had not happened, or the week's greatest.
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

/// A move of the clock that is in doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Leap {
    size: Duration,
    /// When it was first seen, by the clock that had leapt.
    since: Time,
}

impl Leap {
    /// What is left of it when the clock is set `back`, to `wall`.
    fn less(self, back: Duration, wall: Time) -> Self {
        Self { size: self.size.saturating_sub(back), since: self.since.min(wall) }
    }

    /// None of it, unless it is still in doubt at `now`.
    fn at(self, now: Time) -> Self {
        if self.size > ERROR && now <= self.since + DOUBTED_FOR { self } else { Self::default() }
    }
}

/// When the machine started, and what is in doubt of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Starts {
    /// By its clock as it was last seen.
    start: Time,
    /// The uptime at which the machine was last seen. Zero until it is seen after this start.
    seen: Duration,
    newest: Leap,
    /// The greatest of those before it. A restart must not vouch for a clock that had leapt further.
    earlier: Leap,
    /// Whether cleanup waits for the newest to be undone.
    is_awaited: bool,
    /// Whether the last vacuum did wait.
    is_owed: bool,
}

impl Starts {
    /// What to believe, now that the wall clock says `wall`.
    pub fn after(old: Option<Self>, up: &Uptime, wall: Time) -> Self {
        let start = wall - up.elapsed;
        let Some(old) = old else { return Self { start, seen: up.elapsed, ..Self::default() } };
        let mut new = old;
        let is_same = start.since(old.start).max(old.start.since(start)) <= ERROR;
        if !is_same {
            new.start = start;
        }
        if !is_same || old.seen.is_zero() || up.elapsed > old.seen + SEEN_EVERY {
            new.seen = up.elapsed;
        }
        let (ahead, back) = (new.start.since(old.start), old.start.since(new.start));
        new.newest = old.newest.less(back, wall).at(old.start + up.elapsed);
        let was_far = new.newest.size > MOST_SKEW;
        new.earlier = old.earlier.less(back, wall).at(wall);
        if was_far && ahead > MOST_SKEW {
            // A clock that leaps again and again is that of a machine which is often paused.
            new.earlier = new.earlier.max(new.newest.at(wall));
            (new.newest, new.is_awaited) = (Leap { size: ahead, since: wall }, false);
        } else if !ahead.is_zero() {
            new.newest.size += ahead;
            // Short stops begin no doubt anew, or frequent ones would put off cleanup for ever.
            if !was_far {
                (new.newest.since, new.is_awaited) = (wall, !old.is_owed);
            }
        }
        new
    }

    /// What is to be noted of a vacuum. One that waits is owed, so that the next leap stops no other:
    /// a vacuum that runs only after restarts would never do anything.
    pub fn after_vacuum(self, up: &Uptime) -> Self {
        Self { is_owed: self.has_just_leapt(up), ..self }
    }

    /// How far the wall clock may be ahead.
    pub fn lead(&self) -> Duration {
        self.newest.size.max(self.earlier.size)
    }

    /// Whether the clock has only just leapt, far and out of the blue.
    pub fn has_just_leapt(&self, up: &Uptime) -> bool {
        let Leap { size, since } = self.newest;
        self.is_awaited && size > MOST_SKEW && self.start + up.elapsed < since + AWAITED_FOR
    }

    pub fn encode(&self, up: &Uptime) -> String {
        let Self { start, seen, newest, earlier, is_awaited, is_owed } = self;
        let leap = |it: &Leap| format!("{} {}", it.size.as_micros(), it.since.0);
        let (seen, newest, earlier) = (seen.as_micros(), leap(newest), leap(earlier));
        format!("{} {} {seen} {newest} {earlier} {is_awaited} {is_owed}", up.boot, start.0)
    }

    /// None if it is damaged. One from another start says that this start followed at once.
    pub fn decode(bytes: &[u8], up: &Uptime) -> Option<Self> {
        let words = Vec::from_iter(str::from_utf8(bytes).ok()?.split(' '));
        let [boot, start, seen, size, since, earlier_size, earlier_since, is_awaited, is_owed] =
            words[..]
        else {
            return None;
        };
        let span = |word: &str| word.parse().ok().map(Duration::from_micros);
        let time = |word: &str| word.parse().ok().map(Time);
        let leap = |size, since| Some(Leap { size: span(size)?, since: time(since)? });
        let (start, seen) = (time(start)?, span(seen)?);
        let (start, seen) =
            if boot == up.boot { (start, seen) } else { (start + seen, Duration::ZERO) };
        let (newest, earlier) = (leap(size, since)?, leap(earlier_size, earlier_since)?);
        let (is_awaited, is_owed) = (is_awaited.parse().ok()?, is_owed.parse().ok()?);
        Some(Self { start, seen, newest, earlier, is_awaited, is_owed })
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
    fn a_machine_that_is_started_every_ten_minutes_is_cleaned_up() {
        let (mut note, mut waits, mut most_lead) = (String::new(), 0, Duration::ZERO);
        for start in 0..30 * 144 {
            let up = Uptime { boot: start.to_string(), elapsed: Duration::from_secs(30) };
            let wall = Time(0) + DAY * 20_000 + Duration::from_mins(10) * start;
            let starts = Starts::after(Starts::decode(note.as_bytes(), &up), &up, wall);
            note = starts.encode(&up);
            waits += u32::from(starts.has_just_leapt(&up));
            most_lead = most_lead.max(starts.lead());
        }
        assert!(waits <= 5 * 6 && most_lead <= DOUBTED_FOR, "{waits} {most_lead:?}");
    }

    #[test]
    fn a_vacuum_that_runs_only_after_restarts_never_waits_twice_in_a_row() {
        let (mut note, mut waits) = (String::new(), Vec::new());
        for month in 0..6 {
            // Writers use the lake for ten days. It is next seen by a vacuum, after a restart.
            for (day, is_vacuum) in [(0, true), (0, true), (10, false)] {
                let elapsed = DAY * day + Duration::from_secs(30);
                let up = Uptime { boot: month.to_string(), elapsed };
                let wall = Time(0) + DAY * (20_000 + 30 * month) + elapsed;
                let mut starts = Starts::after(Starts::decode(note.as_bytes(), &up), &up, wall);
                if is_vacuum {
                    starts = starts.after_vacuum(&up);
                    waits.push(u8::from(starts.has_just_leapt(&up)));
                }
                note = starts.encode(&up);
            }
        }
        assert_eq!(waits, [0, 0, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1]);
    }

    #[test]
    fn a_later_and_smaller_leap_vouches_for_none_before_it() {
        let leads = leads_through_restarts;
        // The clock leaps a month, and the machine is then switched off every other day.
        let looks =
            [("a", 1, 0), ("a", 1, 30), ("b", 1, 32), ("c", 1, 34), ("d", 1, 36), ("e", 1, 38)];
        assert_eq!(leads(&looks), [0, 30, 30, 30, 30, 1]);
        assert_eq!(leads(&[("a", 1, 0), ("a", 1, 30), ("b", 1, 32), ("b", 2, 2)]), [0, 30, 30, 0]);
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
