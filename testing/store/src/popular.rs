//! Large objects that many ask for at once.
//!
//! A key has one leader, whose link would have to carry every copy. But a chunk never changes. So a
//! node that is asked for a large object again asks the leader only which chunks it has now, and
//! fetches each of those once. See journal/store-speed.md.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::map::ShardId;
use crate::node::Node;
use crate::shard::{Answer, Piece, Query};

/// A shorter get is not worth a second trip to the leader.
const LARGE_BYTES: u64 = 256 << 10;
/// Of keys, and of pieces, which have a MiB at most.
const KEPT: NonZeroUsize = NonZeroUsize::new(32).unwrap();

pub struct Popular {
    /// The last large gets, by their keys and where they began.
    gets: Mutex<LruCache<(String, u64), ()>>,
    pieces: Mutex<LruCache<Piece, Arc<OnceCell<Bytes>>>>,
}

impl Default for Popular {
    fn default() -> Self {
        Self { gets: Mutex::new(LruCache::new(KEPT)), pieces: Mutex::new(LruCache::new(KEPT)) }
    }
}

impl Popular {
    pub fn has(&self, key: &str, start: u64) -> bool {
        self.gets.lock().iter().any(|((known, from), ())| *from == start && known == key)
    }

    pub fn note(&self, key: &str, range: &std::ops::Range<u64>) {
        if range.end - range.start >= LARGE_BYTES {
            self.gets.lock().put((key.to_owned(), range.start), ());
        }
    }
}

impl Node {
    /// Those who ask for one piece as `is_popular` share its bytes.
    pub async fn piece(
        self: &Arc<Self>,
        shard: ShardId,
        piece: Piece,
        is_popular: bool,
    ) -> io::Result<Bytes> {
        let shared = match is_popular {
            true => self.popular.pieces.lock().get_or_insert(piece.clone(), Arc::default).clone(),
            false => Arc::default(),
        };
        let fetch = async || match self.read(shard, Query::Piece(piece)).await {
            Ok(Answer::Piece(bytes)) => Ok(bytes),
            Ok(_) => Err(io::Error::from(io::ErrorKind::NotFound)),
            Err(failure) => Err(io::Error::other(failure)),
        };
        shared.get_or_try_init(fetch).await.cloned()
    }
}
