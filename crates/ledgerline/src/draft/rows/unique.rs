//! Writes that may not put a key in a second row: inserts, merges, and updates of the key.
//!
//! Each looks for its new keys in the draft's view, and claims them, so that a racing write of one
//! of them is a conflict.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use itertools::{EitherOrBoth, Itertools};
use ledgerline_data::{KeyCollector, Keys, Reader, Shape, key_text, sort_on_all_cores};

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
///
/// Most rows are written back under their own keys. Those pairs are left out as they come.
pub(super) struct Rekeying {
    taken: Vec<u128>,
    written: Vec<u128>,
    /// All the keys written.
    pub collector: KeyCollector,
}

impl Rekeying {
    pub fn new(shape: &Shape) -> Result<Self> {
        Ok(Self { taken: Vec::new(), written: Vec::new(), collector: KeyCollector::new(shape)? })
    }

    /// Of one edit, given the keys of the rows that it takes away.
    pub fn of(shape: &Shape, mut taken: Vec<u128>, added: &[RecordBatch]) -> Result<Self> {
        let mut keys = Self::new(shape)?;
        added.iter().try_for_each(|rows| keys.collector.add(shape, rows))?;
        let mut written = keys.collector.hashes().to_vec();
        if written != taken {
            written.sort_unstable();
            taken.sort_unstable();
        }
        for pair in written.into_iter().merge_join_by(taken, u128::cmp) {
            match pair {
                EitherOrBoth::Left(key) => keys.written.push(key),
                EitherOrBoth::Right(key) => keys.taken.push(key),
                EitherOrBoth::Both(..) => {}
            }
        }
        Ok(keys)
    }

    pub fn join(&mut self, other: Self) -> Result<()> {
        self.taken.extend(other.taken);
        self.written.extend(other.written);
        self.collector.join(other.collector)
    }

    /// The keys written. Fails if the write adds a row to a key that then has several.
    /// So keys may be swapped, and rows that appends have given one key may still be changed.
    /// It does not look again for the keys that were `located`.
    pub async fn finish(
        mut self,
        view: &TableView,
        how: Operation,
        located: Option<Arc<Located>>,
    ) -> Result<Keys> {
        let (mut new, keys) = (self.gained(view.shape())?, self.collector.distinct());
        if let Some(located) = located.filter(|_| !new.is_empty()) {
            view.note_read(keys.filter());
            located.retain_unsure(view, &mut new);
        }
        require_absent(view, &Arc::new(Keys::new(new, keys.filter().clone())), how).await?;
        Ok(keys)
    }

    /// The keys that get a row and lose none, ascending. Fails if any other gets more than it loses.
    pub fn gained(&mut self, shape: &Shape) -> Result<Vec<u128>> {
        let (new, repeats) =
            (gained(shape, &mut self.written, &mut self.taken)?, self.collector.repeats());
        // A key that was also in a pair has got two rows for one.
        if new.iter().any(|key| repeats.contains(key)) { Err(doubled(shape)) } else { Ok(new) }
    }
}

/// As [`Rekeying::gained`]. It sorts both lists.
pub(super) fn gained(shape: &Shape, written: &mut [u128], taken: &mut [u128]) -> Result<Vec<u128>> {
    sort_on_all_cores(taken);
    sort_on_all_cores(written);
    let [written, taken] = [&*written, &*taken].map(|it| it.iter().dedup_with_count());
    let mut new = Vec::new();
    for counts in written.merge_join_by(taken, |a, b| a.1.cmp(b.1)) {
        match counts {
            EitherOrBoth::Left((1, key)) => new.push(*key),
            EitherOrBoth::Both((written, _), (taken, _)) if written <= taken => {}
            EitherOrBoth::Right(_) => {}
            _ => return Err(doubled(shape)),
        }
    }
    Ok(new)
}

fn doubled(shape: &Shape) -> Error {
    let key = shape.key_names().join(", ");
    invalid(format!(
        "duplicate key: this would give several rows the same {key}, so write one row for each key"
    ))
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
