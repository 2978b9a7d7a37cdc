//! Which rows have some keys, as the key index tells it: with no read of the files that it covers.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::BoxFuture;
use ledgerline_data::{Keys, ROW_ID_COLUMN, Reader, key_hashes, row_ids};
use ledgerline_format::{IdSet, RowId};

use crate::view::Overlay;
use crate::{LiveFile, Plan, Result, TableView, Version};

/// Most of the files that the index lacks are tiny.
const FILES_AT_ONCE: usize = 128;

/// All the live rows of some keys in one view.
#[derive(Debug)]
pub struct Located {
    /// The id of each and the hash of its key, by ascending id.
    pub rows: Vec<(RowId, u128)>,
    /// The files that hold them.
    pub(crate) files: Vec<LiveFile>,
    sought: Arc<Keys>,
    version: Version,
    overlay: Arc<Overlay>,
}

impl Located {
    /// Leaves out of some keys those that it shows `view` to have no row of.
    pub(crate) fn retain_unsure(&self, view: &TableView, keys: &mut Vec<u128>) {
        if view.version() == self.version && Arc::ptr_eq(&view.overlay, &self.overlay) {
            let mut found = Vec::from_iter(self.rows.iter().map(|(_, key)| *key));
            found.sort_unstable();
            let is_in = |all: &[u128], key: &u128| all.binary_search(key).is_ok();
            keys.retain(|key| is_in(&found, key) || !is_in(self.sought.hashes(), key));
        }
    }
}

impl TableView {
    /// Finds the rows of some keys. It reads only the key's columns, of the files that are not indexed.
    pub fn locate<'a>(&'a self, keys: &'a Arc<Keys>) -> BoxFuture<'a, Result<Located>> {
        Box::pin(async move {
            let (view, entries) =
                self.cached().narrowed_by_index(keys.hashes(), keys.filter()).await?;
            let Plan { mut files, dead, superseded } = view.plan(keys.filter()).await?;
            let indexed = IdSet::from_iter(entries.iter().map(|entry| entry.file));
            let (mut rows, mut holders) = (Vec::new(), IdSet::new());
            for entry in entries.iter().filter(|entry| !dead.contains(entry.row)) {
                if !superseded.as_ref().is_some_and(|gone| gone.holds(entry.hash, entry.row)) {
                    rows.push((entry.row, entry.hash));
                    holders.insert(entry.file);
                }
            }

            let shape = self.shape();
            let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
            let reader = Reader::new(shape, &columns, None)?.with_keys(keys.clone());
            let rest = files.iter().filter(|live| !indexed.contains(live.id)).cloned().collect();
            let mut batches = view.read_by_file(
                reader.opening(FILES_AT_ONCE),
                Plan { files: rest, dead, superseded },
            );
            while let Some((file, batch)) = batches.try_next().await? {
                rows.extend(row_ids(&batch).zip(key_hashes(shape, &batch)?));
                holders.insert(file);
            }
            rows.sort_unstable();
            files.retain(|live| holders.contains(live.id));
            let (sought, overlay) = (keys.clone(), self.overlay.clone());
            Ok(Located { rows, files, sought, version: self.version(), overlay })
        })
    }
}
