//! From the ids of rows to their positions in a file.
//!
//! Under changes by key, most large files lose a few rows between any two loads. So each file's ids
//! and its last answer are remembered, and only the rows that have died since are looked up.

use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline::{LiveFile, Plan, Result, TableId, TableView};
use ledgerline_data::{ROW_ID_COLUMN, Reader, row_ids};
use ledgerline_format::{FileId, IdSet, RowIds};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const BYTES_REMEMBERED: usize = 1 << 30;
/// Each takes 16 bytes until its file has been read.
const IDS_READ_AT_ONCE: u64 = 64 << 20;
/// Finding one id's rank takes about as long as walking past this many.
const STEPS_PER_RANK: u64 = 256;

/// The rows of one file.
struct Rows {
    ids: IdSet,
    /// The position of each, by ascending id. Empty if they ascend in the file too.
    order: Vec<u32>,
    /// The ids that were last asked about, and their positions.
    last: Mutex<(IdSet, IdSet)>,
    /// About the most memory that it may take.
    bytes: usize,
}

impl Rows {
    async fn read(view: &TableView, live: &LiveFile) -> Result<Self> {
        let (mut ids, mut order) = (IdSet::new(), Vec::new());
        if let RowIds::Counted(range) = live.row_ids() {
            ids.insert_range(range);
        } else {
            let reader = Reader::new(view.shape(), &[ROW_ID_COLUMN.to_owned()], None)?;
            let plan = Plan { files: vec![live.clone()], ..Plan::default() };
            let (mut batches, mut stored) = (view.read(reader, plan), Vec::new());
            while let Some(batch) = batches.try_next().await? {
                stored.extend(row_ids(&batch).zip(stored.len() as u32..));
            }
            if !stored.is_sorted() {
                stored.sort_unstable();
                order.extend(stored.iter().map(|(_, position)| position));
            }
            ids.extend(stored.into_iter().map(|(id, _)| id));
        }
        let bytes =
            1024 + 3 * ids.serialized_size().max(live.file.rows as usize / 8) + 4 * order.len();
        ids.optimize();
        Ok(Self { ids, order, last: Mutex::default(), bytes })
    }

    fn positions(&self, rows: &IdSet) -> IdSet {
        let (wanted, mut last) = (&self.ids & rows, self.last.lock());
        if !last.0.is_subset(&wanted) {
            *last = Default::default();
        }
        let new = &wanted - &last.0;
        let position = |rank: u64| self.order.get(rank as usize).map_or(rank, |at| (*at).into());
        if new.len() * STEPS_PER_RANK < self.ids.len() {
            last.1.extend(new.iter().map(|id| position(self.ids.rank(id) - 1)));
        } else {
            let mut new = new.iter().peekable();
            let found = (0..).zip(&self.ids).filter(|(_, id)| new.next_if_eq(id).is_some());
            last.1.extend(found.map(|(rank, _)| position(rank)));
        }
        last.0 = wanted;
        last.1.clone()
    }
}

struct Remembered {
    files: LruCache<(TableId, FileId), Arc<Rows>>,
    bytes: usize,
}

/// Finds rows in the files of a lake's tables.
pub struct Finder {
    remembered: Mutex<Remembered>,
    reading: Semaphore,
}

impl Finder {
    pub fn new() -> Self {
        let remembered = Mutex::new(Remembered { files: LruCache::unbounded(), bytes: 0 });
        Self { remembered, reading: Semaphore::new(IDS_READ_AT_ONCE as usize) }
    }

    /// Whether a file holds any of these rows. Compacted files' ranges overlap, so most that might do not.
    pub async fn holds_any(&self, view: &TableView, live: &LiveFile, rows: &IdSet) -> Result<bool> {
        let may_hold = rows.range_cardinality(live.row_range()) > 0;
        if !may_hold || live.file.stored_ids.is_none() {
            return Ok(may_hold);
        }
        Ok(!self.rows_of(view, live).await?.ids.is_disjoint(rows))
    }

    /// Where in a file these rows lie.
    pub async fn positions(
        &self,
        view: &TableView,
        live: &LiveFile,
        rows: &IdSet,
    ) -> Result<IdSet> {
        Ok(self.rows_of(view, live).await?.positions(rows))
    }

    async fn rows_of(&self, view: &TableView, live: &LiveFile) -> Result<Arc<Rows>> {
        let key = (view.table().id(), live.id);
        if let Some(rows) = self.remembered.lock().files.get(&key) {
            return Ok(rows.clone());
        }
        let stored = live.file.stored_ids.map_or(0, |_| live.file.rows.min(IDS_READ_AT_ONCE));
        let _turn = self.reading.acquire_many(stored as u32).await;
        let rows = Arc::new(Rows::read(view, live).await?);
        let mut remembered = self.remembered.lock();
        remembered.bytes += rows.bytes;
        remembered.bytes -= remembered.files.put(key, rows.clone()).map_or(0, |twin| twin.bytes);
        while remembered.bytes > BYTES_REMEMBERED
            && let Some((_, oldest)) = remembered.files.pop_lru()
        {
            remembered.bytes -= oldest.bytes;
        }
        Ok(rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_are_right_whether_rows_die_by_few_or_by_many_or_come_back() {
        // Row `n` of the file has the id 3 * (9999 - n).
        let (ids, order) = ((0..10_000).map(|n| 3 * n).collect(), (0..10_000).rev().collect());
        let rows = Rows { ids, order, last: Mutex::default(), bytes: 0 };
        for dead in [0..4, 0..10, 0..20_000, 0..20_010, 5..40, 0..0] {
            let expected = dead.clone().filter(|id| id % 3 == 0).map(|id| 9999 - id / 3);
            assert_eq!(rows.positions(&dead.collect()), IdSet::from_iter(expected));
        }
    }
}
