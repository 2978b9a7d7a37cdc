//! A second witness for a lake in a folder, whose files are dated by the very clock that is in doubt.
//!
//! Setting a machine's wall clock does not change how long it has been up. So the lake keeps a note
//! of when the machine started, as its wall clock would have it. If that moves forward, the clock has
//! *leapt*: it is wrong now, or it was wrong before, or the machine was paused or switched off. Only
//! the user knows which, so leaps add up and stay in doubt until the user trusts the clock.

use std::time::Duration;

use ledgerline_format::Time;

use crate::clock::ERROR;

/// How old the note's last sight of the machine may be at a look, before it is written again.
const SEEN_EVERY: Duration = Duration::from_mins(1);

/// Stands for the start of a machine that does not tell its uptime.
const UNKNOWN: &str = "unknown";

/// How long a machine has been up, sleep included.
#[derive(Clone, Debug)]
pub struct Uptime {
    /// Names this start of this machine. It holds no space.
    pub boot: String,
    /// The time since then.
    pub elapsed: Duration,
    /// Whether the user says that this machine's wall clock is always right.
    pub is_clock_trusted: bool,
}

impl Uptime {
    /// Only Linux tells it. Elsewhere it stands still, so all the time that passes is in doubt.
    pub(crate) fn of_this_machine() -> Self {
        let (boot, elapsed) = Self::told().unwrap_or((UNKNOWN.to_owned(), Duration::ZERO));
        Self { boot, elapsed, is_clock_trusted: crate::is_switched_on("LEDGERLINE_TRUST_CLOCK") }
    }

    /// The name of this start and the time since, where the system tells them.
    pub(crate) fn told() -> Option<(String, Duration)> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let seconds = std::fs::read_to_string("/proc/uptime").ok()?;
        let elapsed = Duration::try_from_secs_f64(seconds.split(' ').next()?.parse().ok()?).ok()?;
        Some((boot.trim().to_owned(), elapsed))
    }
}

/// When the machine started, and what is in doubt of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Starts {
    /// By its clock as it was last seen.
    start: Time,
    /// The uptime at which the machine was last seen. Zero until it is seen after this start.
    seen: Duration,
    /// How far the wall clock may be ahead.
    pub lead: Duration,
}

impl Starts {
    /// For a lake that has no note, as one that was copied here. Like a restart, that puts in doubt
    /// all the time since it was `written` to.
    pub fn unwitnessed(up: &Uptime, wall: Time, written: Time) -> Self {
        let lead = Some(wall.since(written)).filter(|lead| *lead > ERROR).unwrap_or_default();
        Self { start: wall - up.elapsed, seen: up.elapsed, lead }
    }

    /// What to believe, now that the wall clock says `wall`. With no `old` note, that clock.
    pub fn after(old: Option<Self>, up: &Uptime, wall: Time) -> Self {
        let (start, seen) = (wall - up.elapsed, up.elapsed);
        let Some(old) = old else { return Self { start, seen, lead: Duration::ZERO } };
        let (ahead, back) = (start.since(old.start), old.start.since(start));
        if ahead.max(back) > ERROR {
            let lead = old.lead.saturating_add(ahead).saturating_sub(back);
            Self { start, seen, lead: if lead > ERROR { lead } else { Duration::ZERO } }
        } else if old.seen.is_zero() || seen > old.seen + SEEN_EVERY {
            Self { seen, ..old }
        } else {
            old
        }
    }

    /// 0.1.0 would take a note without the last five words for a damaged one, and trust the clock.
    pub fn encode(&self, up: &Uptime) -> String {
        let Self { start, seen, lead } = *self;
        let (last, seen, lead) = (start + seen, seen.as_micros(), lead.as_micros());
        format!("{} {} {seen} {lead} {} 0 0 false false", up.boot, start.0, last.0)
    }

    /// None if it is damaged. One from another start says that this start followed at once.
    pub fn decode(bytes: &[u8], up: &Uptime) -> Option<Self> {
        let words = Vec::from_iter(str::from_utf8(bytes).ok()?.split(' '));
        let [boot, start, seen, lead, _, earlier_lead, ..] = words[..] else { return None };
        let span = |word: &str| word.parse().ok().map(Duration::from_micros);
        let (start, seen) = (Time(start.parse().ok()?), span(seen)?);
        let (start, seen) = match boot {
            _ if boot == up.boot => (start, seen),
            // It may be of this very start, so an earlier one does not show that the clock was set back.
            UNKNOWN => (start - up.elapsed, Duration::ZERO),
            _ => (start + seen, Duration::ZERO),
        };
        Some(Self { start, seen, lead: span(lead)? + span(earlier_lead)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);

    /// The lead in days after each look. A look names a start, and gives the day of uptime and the
    /// day on which that start seems to have been.
    fn leads(looks: &[(&str, u32, i64)]) -> Vec<u64> {
        let mut note = String::new();
        let look = |&(boot, day, started): &(&str, u32, i64)| {
            let up = Uptime { boot: boot.to_owned(), elapsed: DAY * day, is_clock_trusted: false };
            let wall = Time((20_000 + started) * 86_400_000_000) + up.elapsed;
            let starts = Starts::after(Starts::decode(note.as_bytes(), &up), &up, wall);
            note = starts.encode(&up);
            starts.lead.as_secs() / 86_400
        };
        looks.iter().map(look).collect()
    }

    #[test]
    fn the_time_that_a_machine_seems_to_have_been_off_is_doubted_like_a_leap() {
        assert_eq!(leads(&[("a", 1, 0), ("a", 9, 0), ("b", 1, 39), ("b", 9, 39)]), [0, 0, 30, 30]);
        // Its clock is set right, or it is restarted under the same wrong one.
        assert_eq!(leads(&[("a", 9, 0), ("b", 1, 39), ("b", 2, 9)]), [0, 30, 0]);
        assert_eq!(leads(&[("a", 9, 0), ("b", 1, 39), ("c", 1, 40)]), [0, 30, 30]);
    }

    #[test]
    fn a_process_that_is_told_no_uptime_undoes_no_leap() {
        let looks = [("a", 50, 0), ("a", 51, 30), (UNKNOWN, 0, 81), ("a", 51, 30)];
        assert_eq!(leads(&looks), [0, 30, 30, 30]);
    }

    #[test]
    fn leaps_add_up_and_are_doubted_until_they_are_undone() {
        let looks = [("a", 1, 0), ("a", 2, 30), ("a", 400, 30), ("a", 401, 32), ("a", 402, 0)];
        assert_eq!(leads(&looks), [0, 30, 30, 32, 0]);
    }

    #[test]
    fn what_was_dated_by_a_slow_clock_is_not_aged_by_setting_it_right() {
        assert_eq!(leads(&[("a", 0, 0), ("a", 1, -5), ("a", 2, 0)]), [0, 0, 5]);
    }
}
