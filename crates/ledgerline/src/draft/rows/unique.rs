//! Writes that may not put a key in a second row: inserts, merges, and updates of the key.
//!
//! Each looks for its new keys in the draft's view, and claims them, so that a racing write of one
//! of them is a conflict.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use itertools::{EitherOrBoth, Itertools};
use ledgerline_data::{KeyCollector, Keys, Reader, Shape, key_hashes, key_text};
use ledgerline_format::KeySet;

use crate::draft::Draft;
use crate::{Operation, Result, TableView, Version, invalid};

impl Draft {
    /// Claims the keys that a write gave its rows. Those of an insert are guarded too, as with `since`,
    /// so that an append of one refuses it.
    pub(super) fn claim_written(&mut self, keys: Keys, operation: Operation, seen: Version) {
        self.keys.extend(keys.hashes().iter().copied().map(KeySet::claim));
        if operation == Operation::Append {
            self.since = self.since.into_iter().chain([seen]).min();
            self.by_key.push(Arc::new(keys));
        }
    }
}

/// The keys of the rows that one write takes away, and of those that it writes.
pub(super) struct Rekeying {
    taken: Vec<u128>,
    written: Vec<u128>,
    collector: KeyCollector,
}

impl Rekeying {
    pub fn new(shape: &Shape) -> Result<Self> {
        Ok(Self { taken: Vec::new(), written: Vec::new(), collector: KeyCollector::new(shape)? })
    }

    pub fn take(&mut self, shape: &Shape, rows: &RecordBatch) -> Result<()> {
        self.taken.extend(key_hashes(shape, &shape.conform_key(rows)?)?);
        Ok(())
    }

    pub fn write(&mut self, shape: &Shape, rows: &RecordBatch) -> Result<()> {
        self.written.extend(key_hashes(shape, rows)?);
        self.collector.add(shape, rows)
    }

    /// The keys written. Fails if the write adds a row to a key that then has several.
    /// So keys may be swapped, and rows that appends have given one key may still be changed.
    pub async fn finish(mut self, view: &TableView) -> Result<Keys> {
        self.taken.sort_unstable();
        self.written.sort_unstable();
        let [written, taken] = [&self.written, &self.taken].map(|it| it.iter().dedup_with_count());
        let mut new = Vec::new();
        for counts in written.merge_join_by(taken, |a, b| a.1.cmp(b.1)) {
            match counts {
                EitherOrBoth::Left((1, key)) => new.push(*key),
                EitherOrBoth::Both((written, _), (taken, _)) if written <= taken => {}
                EitherOrBoth::Right(_) => {}
                _ => {
                    let key = view.shape().key_names().join(", ");
                    return Err(invalid(format!(
                        "duplicate key: this would give several rows the same {key}, so write \
                         one row for each key"
                    )));
                }
            }
        }
        let keys = self.collector.distinct();
        require_absent(view, &Arc::new(Keys::new(new, keys.filter().clone()))).await?;
        Ok(keys)
    }
}

/// Only a key that is found counts as read. Claims guard the others, and more exactly than bounds.
async fn require_absent(view: &TableView, keys: &Arc<Keys>) -> Result<()> {
    if keys.hashes().is_empty() {
        return Ok(());
    }
    let (shape, view) = (view.shape(), view.narrowed(keys.hashes(), keys.filter()).await?);
    let reader = Reader::new(shape, &shape.key_names(), None)?.with_keys(keys.clone());
    let mut batches = view.read(reader, view.plan(keys.filter()).await?);
    while let Some(found) = batches.try_next().await? {
        if found.num_rows() > 0 {
            view.note_read(keys.filter());
            return Err(invalid(format!(
                "duplicate key: {:?} already has a row with {}. To replace it, use INSERT OR REPLACE",
                view.table().name(),
                key_text(shape, &found, 0).unwrap_or_default()
            )));
        }
    }
    Ok(())
}
