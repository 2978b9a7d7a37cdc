//! What a relay keeps for its readers. Nothing in it can change.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{FileName, Position, RequestId, Result, TableId, Version};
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
    /// The summary of a confirmed head, by its position and its segment's id.
    Summary(TableId, Position, u64),
    /// The same of its outline.
    Outline(TableId, Position, u64),
    /// The summary of the head that the checkpoint with this root was made from.
    Past(TableId, FileName),
    /// A segment, a pack or a data file, by its key. A segment counts only as its files' checksums allow.
    Rows(String),
    /// A reply to subscribers, by its last commit and how many it has.
    Commits(TableId, RequestId, Version, usize),
    /// The same to readers who look for resolves.
    Resolves(TableId, RequestId, Version, usize),
    /// A range of a uniquely named file.
    File(TableId, FileName, Option<(u64, u64)>),
}

#[derive(Debug)]
pub(super) struct Cache {
    kept: Mutex<Kept>,
    making: Sharing<Key, Bytes>,
}

#[derive(Debug)]
struct Kept {
    /// The oldest goes first, however often it is used.
    entries: LruCache<Key, (Bytes, Instant)>,
    bytes: usize,
}

impl Cache {
    pub fn new() -> Self {
        let kept = Kept { entries: LruCache::unbounded(), bytes: 0 };
        Self { kept: Mutex::new(kept), making: Sharing::new(1) }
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
        self.kept.lock().keep(key, &bytes);
        Ok(bytes)
    }
}

impl Kept {
    fn get(&mut self, key: &Key) -> Option<Bytes> {
        while let Some((_, (oldest, made))) = self.entries.peek_lru()
            && (self.bytes > MOST_BYTES || made.elapsed() > LIFETIME)
        {
            self.bytes -= oldest.len() + OVERHEAD;
            self.entries.pop_lru();
        }
        self.entries.peek(key).map(|(bytes, _)| bytes.clone())
    }

    fn keep(&mut self, key: Key, bytes: &[u8]) {
        if self.get(&key).is_none() {
            self.bytes += bytes.len() + OVERHEAD;
            // A copy, because a reply's bytes may keep a larger buffer alive.
            self.entries.put(key, (Bytes::copy_from_slice(bytes), Instant::now()));
        }
    }
}
