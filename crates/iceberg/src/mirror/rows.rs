//! From the ids of rows to their positions in a file.

use std::num::NonZeroUsize;
use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline::{LiveFile, Plan, Result, TableId, TableView};
use ledgerline_data::{ROW_ID_COLUMN, Reader, row_ids};
use ledgerline_format::{FileId, IdSet, RowIds};
use lru::LruCache;
use parking_lot::Mutex;

const FILES_REMEMBERED: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// The row ids of compacted files. Their ranges overlap, so most that might hold a row do not.
pub struct StoredIds(Mutex<LruCache<(TableId, FileId), Arc<IdSet>>>);

impl StoredIds {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(FILES_REMEMBERED)))
    }

    /// Whether a file holds any of these rows.
    pub async fn holds_any(&self, view: &TableView, live: &LiveFile, rows: &IdSet) -> Result<bool> {
        let may_hold = rows.range_cardinality(live.row_range()) > 0;
        if !may_hold || live.file.stored_ids.is_none() {
            return Ok(may_hold);
        }
        let key = (view.table().id(), live.id);
        let known = self.0.lock().get(&key).cloned();
        let ids = match known {
            Some(ids) => ids,
            None => {
                let mut ids = view.row_ids(std::slice::from_ref(live)).await?;
                ids.optimize();
                self.0.lock().get_or_insert(key, || Arc::new(ids)).clone()
            }
        };
        Ok(!ids.is_disjoint(rows))
    }
}

/// Where in a file these rows lie, ascending. None if they are all of its rows.
pub async fn positions(
    view: &TableView,
    live: &LiveFile,
    rows: &IdSet,
) -> Result<Option<Vec<u64>>> {
    let mut positions = Vec::new();
    if let RowIds::Counted(ids) = live.row_ids() {
        let count = rows.range_cardinality(ids);
        if count == live.file.rows {
            return Ok(None);
        }
        let mut from_first = rows.iter();
        from_first.advance_to(live.first_row);
        positions.extend(from_first.take(count as usize).map(|id| id - live.first_row));
    } else {
        let reader = Reader::new(view.shape(), &[ROW_ID_COLUMN.to_owned()], None)?;
        let mut batches = view.read(reader, Plan { files: vec![live.clone()], ..Plan::default() });
        let mut start = 0;
        while let Some(batch) = batches.try_next().await? {
            let found = (start..).zip(row_ids(&batch)).filter(|(_, id)| rows.contains(*id));
            positions.extend(found.map(|(position, _)| position));
            start += batch.num_rows() as u64;
        }
    }
    Ok(Some(positions).filter(|positions| (positions.len() as u64) < live.file.rows))
}
