//! Whether a lake is too large for a crowd to open.
//!
//! The lake log's root has every name. Callers who all left slow relays for it would fill the store's
//! links and their own processors, and so keep those relays slow.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Hint, LogId, Result, codec, layout};

/// A lake whose root is longer than this has some 5,000 names and recent verdicts, or more.
const LARGE_ROOT_BYTES: u64 = 128 << 10;

#[derive(Debug)]
pub(super) struct LakeSize {
    objects: Objects,
    /// A lake seldom shrinks, and the question comes when the store has the least to spare.
    was_large: AtomicBool,
}

impl LakeSize {
    pub fn new(objects: Objects) -> Self {
        Self { objects, was_large: AtomicBool::new(false) }
    }

    pub async fn is_large(&self) -> Result<bool> {
        if self.was_large.load(Relaxed) {
            return Ok(true);
        }
        let get =
            async |key: String, range| self.objects.get(&key, Some(range), Hedging::Normal).await;
        let hint = get(layout::hint(LogId::Lake), 0..Hint::BYTES as u64).await?;
        let Some(hint) = hint.and_then(|it| codec::decode::<Hint>(&it.bytes).ok()) else {
            return Ok(false);
        };
        let root = layout::file(LogId::Lake, layout::Area::Checkpoints, hint.checkpoint.root);
        let past = get(root, LARGE_ROOT_BYTES..LARGE_ROOT_BYTES + 1).await?;
        let is_large = past.is_some_and(|it| !it.bytes.is_empty());
        self.was_large.store(is_large, Relaxed);
        Ok(is_large)
    }
}
