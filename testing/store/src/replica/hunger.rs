//! How much of its time a node is kept from running, so that one that is starved leads nothing.

use std::time::{Duration, Instant};

/// A node that loses no more than this is never called starved.
const HARMLESS_PERCENT: u8 = 25;
/// A starved node loses this many times as much as another. If all are, moving work gains nothing.
const HUNGRIER: u8 = 3;
/// A loss counts once it has lasted for three spans. One freeze, however long, ends one.
const SPAN: Duration = Duration::from_millis(400);
/// A node that was starved is not trusted again for this long, or leaders would go to and fro.
const MEMORY: Duration = Duration::from_secs(10);

/// Whether a node that loses this share of its time is starved beside one that loses that.
pub fn is_starved(lost_percent: u8, beside: u8) -> bool {
    lost_percent > HARMLESS_PERCENT.max(beside.saturating_mul(HUNGRIER))
}

/// Whether it loses more than that one, and enough to matter. Such a node gets no shard back.
pub fn is_hungrier(lost_percent: Option<u8>, beside: Option<u8>) -> bool {
    lost_percent > beside.max(Some(HARMLESS_PERCENT))
}

/// How late a node's timer has been.
pub struct Hunger {
    began: Instant,
    lost: Duration,
    last_percents: [u8; 3],
    /// The highest loss that has lasted, and when it was seen.
    worst: (u8, Instant),
}

impl Hunger {
    pub fn new(now: Instant) -> Self {
        Self { began: now, lost: Duration::ZERO, last_percents: [0; 3], worst: (0, now) }
    }

    /// Takes a timer that was `due` and has ended `now`. Gives the percent of time lately lost.
    pub fn note(&mut self, due: Instant, now: Instant) -> u8 {
        self.lost += now - due;
        if now - self.began >= SPAN {
            self.last_percents.rotate_right(1);
            self.last_percents[0] = (100.0 * self.lost.div_duration_f64(now - self.began)) as u8;
            (self.began, self.lost) = (now, Duration::ZERO);
            let lasting = self.last_percents.into_iter().min().unwrap_or(0);
            if lasting >= self.worst.0 || now - self.worst.1 > MEMORY {
                self.worst = (lasting, now);
            } else if lasting > HARMLESS_PERCENT {
                self.worst.1 = now;
            }
        }
        self.worst.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_starved_after_a_second_of_stalls_and_stays_so_for_a_while() {
        let mut now = Instant::now();
        let mut hunger = Hunger::new(now);
        let mut lost_after = |ticks: usize, late_ms: u64| {
            let tick = |_| {
                let due = now + Duration::from_millis(50);
                now = due + Duration::from_millis(late_ms);
                hunger.note(due, now)
            };
            (0..ticks).map(tick).collect::<Vec<_>>()[ticks - 1]
        };
        assert!(!is_starved(lost_after(100, 5), 0));
        assert!(!is_starved(lost_after(1, 60_000), 0), "one freeze");
        assert!(!is_starved(lost_after(100, 0), 0));
        let lost = lost_after(7, 250);
        assert!(is_starved(lost, 10) && !is_starved(lost, 40), "{lost}");
        assert!(is_hungrier(Some(lost), Some(40)) && !is_hungrier(Some(20), Some(0)));
        assert!(is_starved(lost_after(180, 0), 0));
        assert!(!is_starved(lost_after(60, 0), 0));
    }
}
