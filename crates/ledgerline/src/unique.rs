//! Appends may put a key in a second row. An engine that takes keys for unique must be refused then.

use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline_data::key_hashes;

use crate::{Result, Scan, invalid};

/// About so many hashes are held in memory. A scan of more rows is read several times.
pub(crate) const KEYS_AT_ONCE: u64 = 16 << 20;

impl Scan {
    /// Fails if two of its rows have one key. It reads the key's columns.
    pub async fn require_unique_keys(&self) -> Result<()> {
        if self.view().definition().key.is_empty() {
            return Ok(());
        }
        let rows: u64 = self.files().await?.iter().map(|live| live.file.rows).sum();
        self.require_unique_keys_in(rows.div_ceil(KEYS_AT_ONCE)).await
    }

    pub(crate) async fn require_unique_keys_in(&self, passes: u64) -> Result<()> {
        let shape = self.view().shape();
        for pass in 0..passes {
            let (mut batches, mut keys) =
                (self.narrow(shape.key_names(), None)?.stream(), Vec::new());
            while let Some(batch) = batches.try_next().await? {
                let hashes = key_hashes(shape, &batch)?.into_iter();
                keys.extend(hashes.filter(|hash| *hash as u64 % passes == pass));
            }
            keys.sort_unstable();
            if keys.iter().tuple_windows().any(|(one, next)| one == next) {
                return Err(invalid(format!(
                    "version {} of {:?} has a key in several rows, and this reader takes keys for \
                     unique. Find them with `ledgerline sql` and GROUP BY {} HAVING count(*) > 1, \
                     and upsert or delete them",
                    self.version(),
                    self.view().table().name(),
                    shape.key_names().join(", ")
                )));
            }
        }
        Ok(())
    }
}
