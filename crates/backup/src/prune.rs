//! Deleting from the copy what its source has expired or purged.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_cleanup::backup;
use ledgerline_commit::Writer;
use ledgerline_format::{Error, Fence, Result, TableId};
use ledgerline_log::Logs;
use parking_lot::Mutex;

use crate::is_gone;

const TABLES_AT_ONCE: usize = 16;

pub struct Pruner {
    source: Logs,
    copy: Writer,
    /// How far each table had expired, and how many pins it had, when it was last pruned.
    done: Mutex<BTreeMap<TableId, (u64, u64, usize)>>,
    /// A fence of the lake log behind which the copy's tables have noted every verdict (R7).
    lake_fence: Mutex<Option<Fence>>,
}

impl Pruner {
    pub fn new(source: Logs, copy: Writer) -> Self {
        Self { source, copy, done: Mutex::default(), lake_fence: Mutex::default() }
    }

    pub fn note_lake_fence(&self, fence: Fence) {
        *self.lake_fence.lock() = Some(fence);
    }

    pub async fn prune(&self) -> Result<()> {
        let lake = self.copy.logs().lake().refresh().await?;
        let tables =
            Vec::from_iter(lake.state.catalog.known_tables().into_iter().map(|it| self.table(it)));
        stream::iter(tables).buffer_unordered(TABLES_AT_ONCE).try_collect::<()>().await?;
        for table in backup::strays(&self.copy).await? {
            if is_gone(&self.source.log(table)).await? {
                backup::erase(&self.copy, table).await?;
            }
        }
        let fence = *self.lake_fence.lock();
        if let Some(fence) = fence {
            backup::prune_lake_log(&self.copy, fence).await?;
        }
        Ok(())
    }

    async fn table(&self, table: TableId) -> Result<()> {
        let state = match self.copy.logs().log(table).refresh().await {
            Err(Error::NotFound(_)) => return Ok(()),
            head => head?.state.clone(),
        };
        let pins = state.table.pins.len() + state.table.released.len();
        let progress = (state.fence.oldest, state.fence.checkpoint, pins);
        if (state.fence.oldest, state.fence.checkpoint) != (0, 0)
            && self.done.lock().get(&table) != Some(&progress)
        {
            backup::prune_table(&self.copy, table).await?;
            self.done.lock().insert(table, progress);
        }
        Ok(())
    }
}
