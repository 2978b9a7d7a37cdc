//! Long uploads give way to other puts while those are slow.
//!
//! An upload in parts keeps dozens of chunks on their way. A disk that has fallen behind writes all of
//! those before the next small put, which then waits for most of a second. See `journal/store-falter.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::map::ShardId;

/// A body of over this size is a long upload, or a part of one.
pub const LONG_BYTES: usize = 6 << 20;
/// The chunks that a node has on their way to one shard. While puts are slow, it has one.
const CHUNKS: usize = 8;
const SLOW: Duration = Duration::from_millis(40);
/// Puts are quick again as soon as uploads give way, so that says little.
const MEMORY: Duration = Duration::from_secs(10);

pub struct RightOfWay {
    /// The recent mean time of the other puts, and when that was last slow.
    puts: Mutex<(Duration, Option<Instant>)>,
    /// For each shard, the places of its chunks, and the one place of those that give way.
    chunks: Vec<[Semaphore; 2]>,
}

impl RightOfWay {
    pub fn new(shards: u64) -> Self {
        let chunks = (0..shards).map(|_| [CHUNKS, 1].map(Semaphore::new)).collect();
        Self { puts: Mutex::default(), chunks }
    }

    /// Takes the time that a put took to replicate, if it was no long upload.
    pub fn note(&self, taken: Duration) {
        let (mean, was_slow) = &mut *self.puts.lock();
        *mean = (*mean * 7 + taken.min(SLOW * 4)) / 8;
        if *mean > SLOW {
            *was_slow = Some(Instant::now());
        }
    }

    /// Waits for the turn of a long upload's chunk. Hold it until that is written.
    pub async fn turn(&self, shard: ShardId) -> impl Sized {
        let [many, one] = &self.chunks[shard as usize];
        let place = many.acquire().await;
        // Only now, since puts may have become slow while it waited.
        let gives_way = self.puts.lock().1.is_some_and(|was_slow| was_slow.elapsed() < MEMORY);
        (place, if gives_way { Some(one.acquire().await) } else { None })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_shard_takes_one_chunk_at_a_time_once_puts_are_slow() {
        let way = RightOfWay::new(2);
        let turns = |shard| Vec::from_iter(std::iter::from_fn(|| way.turn(shard).now_or_never()));
        (0..100).for_each(|_| way.note(SLOW / 8));
        way.note(SLOW * 100);
        assert_eq!(turns(0).len(), CHUNKS, "one straggler");
        (0..3).for_each(|_| way.note(SLOW * 4));
        (0..100).for_each(|_| way.note(SLOW / 8));
        let (first, second) = (turns(0), turns(1));
        assert_eq!((first.len(), second.len()), (1, 1));
    }
}
