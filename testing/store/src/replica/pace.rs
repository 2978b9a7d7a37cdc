//! How quickly a node's disk syncs, so that work can be moved off one that is slow.

use std::time::{Duration, Instant};

/// A disk that syncs within this time is never called slow.
pub const QUICK: Duration = Duration::from_millis(50);
/// A slow disk takes this many times as long as another. If all are slow, moving work gains nothing.
const SLOWER: u32 = 4;
/// A disk that has been slow is not trusted again for this long, or leaders would go to and fro.
const MEMORY: Duration = Duration::from_secs(10);
/// Slow syncs count once they have gone on for this long. A burst of large puts is over sooner.
const LASTING: Duration = Duration::from_secs(1);

/// Whether a disk with this sync time is slow beside one with that.
pub fn is_slow(sync_time: Duration, beside: Duration) -> bool {
    sync_time > QUICK.max(beside * SLOWER)
}

/// The times of a node's recent syncs.
#[derive(Default)]
pub struct Pace {
    under_way: Option<Instant>,
    last: [Duration; 5],
    /// For how long it has been syncing with the median of those over [`QUICK`].
    slow_for: Duration,
    /// The highest median that has lasted, and when it was seen.
    worst: Option<(Duration, Instant)>,
}

impl Pace {
    pub fn begin(&mut self, now: Instant) {
        self.under_way = Some(now);
    }

    pub fn end(&mut self, now: Instant) {
        self.last.rotate_right(1);
        self.last[0] = self.under_way.take().map_or(Duration::ZERO, |began| now - began);
        let mut sorted = self.last;
        sorted.sort_unstable();
        let median = sorted[sorted.len() / 2];
        self.slow_for = match self.slow_for {
            _ if median <= QUICK => Duration::ZERO,
            Duration::ZERO => self.last.iter().sum(),
            so_far => so_far + self.last[0],
        };
        let median = if self.slow_for > LASTING { median } else { median.min(QUICK) };
        if self.worst.is_none_or(|(worst, at)| median >= worst || now - at > MEMORY) {
            self.worst = Some((median, now));
        }
    }

    /// The worst that syncs have lately taken, stragglers and bursts aside. One that hangs counts too.
    pub fn sync_time(&self, now: Instant) -> Duration {
        let hung = self.under_way.map(|began| now - began).filter(|taken| *taken > LASTING);
        hung.max(self.worst.map(|(worst, _)| worst)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_slow_after_a_few_slow_syncs_and_stays_so_for_a_while() {
        let (mut pace, mut now) = (Pace::default(), Instant::now());
        let mut is_slow_after = |count: usize, ms: u64| {
            for _ in 0..count {
                pace.begin(now);
                now += Duration::from_millis(ms);
                pace.end(now);
            }
            is_slow(pace.sync_time(now), Duration::from_millis(2))
        };
        assert!(!is_slow_after(8, 100), "a burst");
        assert!(!is_slow_after(5, 2));
        assert!(!is_slow_after(2, 400), "two stragglers");
        assert!(is_slow_after(1, 400));
        assert!(is_slow_after(4000, 2));
        assert!(!is_slow_after(2000, 2));

        pace.begin(now);
        assert!(is_slow(pace.sync_time(now + LASTING * 2), Duration::ZERO), "a sync that hangs");
    }
}
