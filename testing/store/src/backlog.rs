//! Counting the work that a node has taken on, so that it can turn more away.
//!
//! Reads and writes are counted apart, as a slow disk holds up only writes. Every shard may use its
//! share whatever the others do, so one that has no leader cannot shut out the rest.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::map::ShardId;

/// Some tens of milliseconds' work for a node.
const MOST_REQUESTS: usize = 1024;
/// So many bytes of a body count as one more request.
const REQUEST_BYTES: usize = 16 << 10;
/// A large upload is slowed by its own connection, and a few dozen of them are no overload.
const HEAVIEST: usize = 16;
const SMALLEST_SHARE: usize = 16;

pub struct Backlog {
    total: AtomicUsize,
    shards: Vec<AtomicUsize>,
}

impl Backlog {
    pub fn new(shards: u64) -> Self {
        Self { total: 0.into(), shards: (0..shards).map(|_| 0.into()).collect() }
    }

    pub fn has_room(&self, shard: ShardId) -> bool {
        let share = (MOST_REQUESTS / self.shards.len()).max(SMALLEST_SHARE);
        self.total.load(Relaxed) < MOST_REQUESTS
            || self.shards[shard as usize].load(Relaxed) < share
    }

    /// Counts a request until the result is dropped.
    pub fn enter(&self, shard: ShardId, bytes: usize) -> impl Sized {
        let counts = [&self.total, &self.shards[shard as usize]];
        let weight = (1 + bytes / REQUEST_BYTES).min(HEAVIEST);
        counts.iter().for_each(|count| _ = count.fetch_add(weight, Relaxed));
        scopeguard::guard(counts, move |counts| {
            counts.iter().for_each(|count| _ = count.fetch_sub(weight, Relaxed));
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_shard_leaves_the_others_their_share() {
        let backlog = Backlog::new(8);
        let fill = |shard| {
            let enter = || backlog.has_room(shard).then(|| backlog.enter(shard, 0));
            std::iter::from_fn(enter).collect::<Vec<_>>()
        };
        let stuck = fill(0);
        assert_eq!((stuck.len(), fill(1).len()), (MOST_REQUESTS, MOST_REQUESTS / 8));
        drop(stuck);
        let _bodies = [backlog.enter(0, 2 * REQUEST_BYTES), backlog.enter(0, 1 << 30)];
        assert_eq!(fill(1).len(), MOST_REQUESTS - 3 - HEAVIEST);
    }
}
