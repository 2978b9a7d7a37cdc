//! Whether the rows that a caller or the log names are in a version's files.

use std::sync::Arc;

use futures::TryStreamExt;
use ledgerline_data::{ROW_ID_COLUMN, Reader, compute, key_hashes, row_ids, sort_on_all_cores};
use ledgerline_format::{Filter, IdSet, RowId, layout};
use ledgerline_keys::Found;

use crate::{Error, LiveFile, Plan, Result, TableView};

/// How many batches of keys are hashed at once.
const HASHED_AT_ONCE: usize = 8;

/// A sum over keys' hashes and their rows' ids that does not depend on their order.
fn digest(rows: impl IntoIterator<Item = (u128, RowId)>) -> u128 {
    let terms = rows.into_iter().map(|(key, id)| key.wrapping_mul(u128::from(id) << 1 | 1));
    terms.fold(0, u128::wrapping_add)
}

impl TableView {
    /// Whether `files` hold each of these rows, dead or not. If the table has a key, each must have
    /// the one that `keys` gives beside its id. That takes the key index, or else the key's columns.
    pub(crate) async fn stores(
        &self,
        files: &[LiveFile],
        ids: &IdSet,
        keys: &[(u128, RowId)],
    ) -> Result<bool> {
        if self.definition().key.is_empty() {
            return Ok(ids.is_subset(&self.row_ids(files).await?));
        }
        let mut keys = keys.to_vec();
        sort_on_all_cores(&mut keys);
        keys.dedup();
        if keys.len() as u64 != ids.len() {
            return Ok(false);
        }
        let mut hashes = Vec::from_iter(keys.iter().map(|(key, _)| *key));
        hashes.dedup();
        let Found { entries, unindexed, .. } = self.look_up(&hashes, files.to_vec()).await?;
        let indexed = entries.iter().filter(|it| ids.contains(it.row));
        let indexed = digest(indexed.map(|it| (it.hash, it.row)));

        let shape = self.shape();
        let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = Reader::new(shape, &columns, None)?.only(Arc::new(ids.clone()));
        let digests =
            self.read_small_first(reader, unindexed, Arc::default()).map_ok(|(_, rows)| {
                let (shape, bytes) = (shape.clone(), rows.num_rows() * size_of::<u128>());
                compute(bytes as u64, move || {
                    Ok(digest(key_hashes(&shape, &rows)?.into_iter().zip(row_ids(&rows))))
                })
            });
        let add = |sum: u128, more| std::future::ready(Ok(sum.wrapping_add(more)));
        Ok(digests.try_buffered(HASHED_AT_ONCE).try_fold(indexed, add).await? == digest(keys))
    }

    /// Fails if a row that is marked dead lies in no file. Each such id takes one from every count.
    pub(crate) async fn verify_dead_rows(&self) -> Result<()> {
        let Plan { mut files, dead, .. } = self.plan_marked(&Filter::ALL).await?;
        files.retain(|live| dead.range_cardinality(live.row_range()) > 0);
        match dead.difference_len(&self.row_ids(&files).await?) {
            0 => Ok(()),
            stray => Err(Error::corrupt(
                &layout::home(self.table().id.into()),
                format!(
                    "version {} has {stray} deleted rows that lie in no file, so its count is too \
                     low: copy its rows to a new table",
                    self.version()
                ),
            )),
        }
    }
}
