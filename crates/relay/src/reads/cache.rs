//! What a relay keeps for its readers. Nothing in it can change.

use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{FileName, RequestId, Result, TableId, Version};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::sharing::{Sharing, Until};

const MOST_BYTES: usize = 128 << 20;
/// What an entry takes beside its bytes.
const OVERHEAD: usize = 200;
/// A file that cleanup has deleted is served for no longer than this.
const LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Key {
    /// A reply with the head that the checkpoint with this root was made from.
    Past(TableId, FileName),
    /// A segment, a pack or a data file, by its key. A segment counts only as its files' checksums allow.
    Rows(String),
    /// A reply to subscribers, by its last commit and how many it has.
    Commits(TableId, RequestId, Version, usize),
    /// The same to readers who look for resolves.
    Resolves(TableId, RequestId, Version, usize),
    /// A range of a uniquely named file.
    File(TableId, FileName, Option<(u64, u64)>),
    /// A reply with the frames of a piece between these offsets, repacked.
    Frames(TableId, FileName, Vec<u64>),
}

#[derive(Debug)]
pub(super) struct Cache {
    kept: Mutex<Kept<Key, Bytes>>,
    making: Sharing<Key, Bytes>,
}

/// Values for a while, within a limit on their bytes. The newest stays whatever its size.
#[derive(Debug)]
pub(super) struct Kept<K: Hash + Eq, V> {
    /// The oldest goes first, however often it is used.
    entries: LruCache<K, (V, usize, Instant)>,
    bytes: usize,
    most_bytes: usize,
}

impl Cache {
    pub fn new() -> Self {
        Self::within(MOST_BYTES)
    }

    pub fn within(most_bytes: usize) -> Self {
        Self { kept: Mutex::new(Kept::new(most_bytes)), making: Sharing::new(1) }
    }

    pub fn has(&self, key: &Key) -> bool {
        self.kept.lock().get(key).is_some()
    }

    /// What is kept under this key, or else what `make` gives, which all who ask meanwhile share.
    pub async fn get(
        &self,
        key: Key,
        make: impl Future<Output = Result<Bytes>> + Send + 'static,
    ) -> Result<Bytes> {
        if let Some(bytes) = self.kept.lock().get(&key) {
            return Ok(bytes);
        }
        let (bytes, _) = self.making.run(key.clone(), Until::ItEnds, make).await?;
        let mut kept = self.kept.lock();
        if kept.get(&key).is_none() {
            // A copy, because a reply's bytes may keep a larger buffer alive.
            kept.put(key, Bytes::copy_from_slice(&bytes), bytes.len());
        }
        Ok(bytes)
    }
}

impl<K: Hash + Eq, V: Clone> Kept<K, V> {
    pub fn new(most_bytes: usize) -> Self {
        Self { entries: LruCache::unbounded(), bytes: 0, most_bytes }
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        self.evict();
        self.entries.peek(key).map(|(value, ..)| value.clone())
    }

    fn evict(&mut self) {
        while let Some((_, (_, bytes, made))) = self.entries.peek_lru()
            && (self.bytes > self.most_bytes && self.entries.len() > 1 || made.elapsed() > LIFETIME)
        {
            self.bytes -= bytes;
            self.entries.pop_lru();
        }
    }

    pub fn put(&mut self, key: K, value: V, bytes: usize) {
        let replaced = self.entries.put(key, (value, bytes + OVERHEAD, Instant::now()));
        self.bytes = self.bytes + bytes + OVERHEAD - replaced.map_or(0, |(_, bytes, _)| bytes);
        self.evict();
    }
}
