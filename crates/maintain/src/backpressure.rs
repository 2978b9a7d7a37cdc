//! When a maintainer has fallen behind, and how far it then slows a table's writers. No I/O.

use std::time::Duration;

use tokio::time::Instant;

/// One large write makes a backlog that is soon gone. One that grows by half the limit gets no patience.
const PATIENCE: Duration = Duration::from_secs(8);
/// At first the writers may add an eighth of the limit each second.
const FIRST_SHARE: u64 = 8;
/// That is halved each time that the backlog grows by a quarter of the limit, but only so often:
/// a maintainer that can do nothing must not stop the table.
const MOST_HALVINGS: u64 = 7;

/// Watches a backlog of keys or of files.
#[derive(Debug)]
pub struct Backpressure {
    limit: u64,
    /// When the backlog passed the limit, and the least that it has been since.
    behind: Option<(Instant, u64)>,
    is_slowing: bool,
}

impl Backpressure {
    pub fn new(limit: u64) -> Self {
        Self { limit: limit.max(1), behind: None, is_slowing: false }
    }

    /// Takes note of the backlog. Gives how much the writers may add to it a second, if they must slow.
    pub fn rate_at(&mut self, backlog: u64, now: Instant) -> Option<u64> {
        if backlog <= if self.is_slowing { self.limit / 2 } else { self.limit } {
            *self = Self::new(self.limit);
            return None;
        }
        let (since, least) = self.behind.get_or_insert((now, backlog));
        *least = backlog.min(*least);
        let halvings = ((backlog - *least) / self.limit.div_ceil(4)).min(MOST_HALVINGS);
        self.is_slowing |= now - *since >= PATIENCE || backlog - *least >= self.limit.div_ceil(2);
        self.is_slowing.then(|| ((self.limit / FIRST_SHARE) >> halvings).max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 1 << 20;

    /// The backlog at each second, if writers offer so much a second and upkeep does so much.
    fn backlogs(first: u64, offered: u64, done: u64) -> Vec<(u64, Option<u64>)> {
        let (mut watch, mut backlog, start) = (Backpressure::new(LIMIT), first, Instant::now());
        let step = |second| {
            let rate = watch.rate_at(backlog, start + Duration::from_secs(second));
            backlog = (backlog + offered.min(rate.unwrap_or(offered))).saturating_sub(done);
            (backlog, rate)
        };
        (0..1800).map(step).collect()
    }

    #[test]
    fn the_backlog_is_level_however_slow_upkeep_is() {
        for done in [2_000, 10_000, 50_000, 140_000] {
            let most = backlogs(0, 150_000, done).into_iter().map(|(backlog, _)| backlog).max();
            assert!(most < Some(4 * LIMIT), "{most:?} at {done} a second");
        }
    }

    #[test]
    fn a_fast_stream_is_slowed_before_the_backlog_is_twice_the_limit() {
        let first = backlogs(0, LIMIT / 4, 0).into_iter().find(|(_, rate)| rate.is_some());
        assert!(first.is_some_and(|(backlog, _)| backlog < 2 * LIMIT), "{first:?}");
    }

    #[test]
    fn writers_are_never_stopped_and_one_large_write_does_not_slow_a_light_stream() {
        assert_eq!(backlogs(0, 150_000, 0)[1799].1, Some(1024));
        let after_load = backlogs(50 * LIMIT, 10_000, 100_000);
        assert!(after_load.iter().all(|(_, rate)| rate.is_none_or(|rate| rate > 10_000)));
        assert_eq!(after_load[1799], (0, None));
    }
}
