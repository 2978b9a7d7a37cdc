//! Writes that may not put a key in a second row: inserts, merges, and updates of the key.
//!
//! Each looks for its new keys in the draft's view, and claims them, so that a racing write of one
//! of them is a conflict.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use itertools::{EitherOrBoth, Itertools};
use ledgerline_data::{KeyCollector, Keys, Reader, Shape, key_hashes, key_text};

use crate::draft::Draft;
use crate::{Error, Located, Operation, Result, TableView, invalid};

impl Draft {
    /// Guards the keys that its statement inserts, since that will not be redone.
    pub(in crate::draft) fn guard_inserted(&mut self) {
        let Some(seen) = self.base.as_ref().map(|base| base.mark.version) else { return };
        std::mem::take(&mut self.conditions.inserted)
            .into_iter()
            .for_each(|keys| self.conditions.guard(keys, seen));
    }
}

/// The keys of the rows that one write takes away, and of those that it writes.
pub(super) struct Rekeying {
    taken: Vec<u128>,
    written: Vec<u128>,
    collector: KeyCollector,
    /// What the write has already learnt of some keys.
    pub located: Option<Arc<Located>>,
}

impl Rekeying {
    pub fn new(shape: &Shape) -> Result<Self> {
        let (taken, written, located) = Default::default();
        Ok(Self { taken, written, collector: KeyCollector::new(shape)?, located })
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
    pub async fn finish(mut self, view: &TableView, how: Operation) -> Result<Keys> {
        let (mut new, keys) = (self.gained(view.shape())?, self.collector.distinct());
        if let Some(located) = self.located.filter(|_| !new.is_empty()) {
            view.note_read(keys.filter());
            located.retain_unsure(view, &mut new);
        }
        require_absent(view, &Arc::new(Keys::new(new, keys.filter().clone())), how).await?;
        Ok(keys)
    }

    /// The keys that get a row and lose none, ascending. Fails if any other gets more than it loses.
    pub fn gained(&mut self, shape: &Shape) -> Result<Vec<u128>> {
        gained(shape, &mut self.written, &mut self.taken)
    }
}

/// As [`Rekeying::gained`]. It sorts both lists.
pub(super) fn gained(shape: &Shape, written: &mut [u128], taken: &mut [u128]) -> Result<Vec<u128>> {
    taken.sort_unstable();
    written.sort_unstable();
    let [written, taken] = [&*written, &*taken].map(|it| it.iter().dedup_with_count());
    let mut new = Vec::new();
    for counts in written.merge_join_by(taken, |a, b| a.1.cmp(b.1)) {
        match counts {
            EitherOrBoth::Left((1, key)) => new.push(*key),
            EitherOrBoth::Both((written, _), (taken, _)) if written <= taken => {}
            EitherOrBoth::Right(_) => {}
            _ => {
                let key = shape.key_names().join(", ");
                return Err(invalid(format!(
                    "duplicate key: this would give several rows the same {key}, so write \
                         one row for each key"
                )));
            }
        }
    }
    Ok(new)
}

/// To look for keys is to read them, since an append claims none. But an insert guards those that
/// it does not find, and more exactly than bounds would.
pub(super) async fn require_absent(
    view: &TableView,
    keys: &Arc<Keys>,
    how: Operation,
) -> Result<()> {
    if keys.hashes().is_empty() {
        return Ok(());
    } else if how != Operation::Append {
        view.note_read(keys.filter());
    }
    let (shape, view) = (view.shape(), view.cached().narrowed(keys.hashes(), keys.filter()).await?);
    let reader = Reader::new(shape, &shape.key_names(), None)?.with_keys(keys.clone());
    let mut batches = view.read(reader, view.plan(keys.filter()).await?);
    while let Some(found) = batches.try_next().await? {
        if found.num_rows() > 0 {
            view.note_read(keys.filter());
            return Err(duplicate_key(&view, &found, 0));
        }
    }
    Ok(())
}

/// The error for a write that gives another row the key of this one.
pub fn duplicate_key(view: &TableView, rows: &RecordBatch, row: usize) -> Error {
    invalid(format!(
        "duplicate key: {:?} already has a row with {}. To replace it, use INSERT OR REPLACE",
        view.table().name(),
        key_text(view.shape(), rows, row).unwrap_or_default()
    ))
}
