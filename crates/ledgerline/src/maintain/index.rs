//! Keeping a table's key index up to date, without ever waiting for a long build or merge.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::timeout;

use super::chore::{Chore, Lease};
use crate::compact::is_auto_compacted;
use crate::{Result, TableView};

/// So that small runs are still merged while the largest are.
const MERGES_AT_ONCE: usize = 2;
/// A build that takes longer goes on in the background. Its files' keys are scanned meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Small files that outlast this are indexed after all, as those of many partitions may.
const MERGED_WITHIN: Duration = Duration::from_secs(5);
/// A build of fewer rows costs less than reserving it would.
const WORTH_RESERVING: u64 = 256 << 10;

/// The build and the merges under way for one table. They stop when it is dropped.
#[derive(Debug, Default)]
pub struct Indexer {
    build: JoinSet<Result<u64>>,
    merges: JoinSet<Result<()>>,
}

impl Indexer {
    /// Indexes a version's new files, unless an earlier build is still going on, here or in another
    /// maintainer. Says whether it takes another step to be sure that they are indexed. A later call
    /// returns the errors of what is left to the background.
    ///
    /// A heavy stream's small files are merged within seconds. A build that took them in would end
    /// after they had gone, and would keep the files that replace them waiting.
    pub async fn step(&mut self, view: TableView, is_heavy: bool) -> Result<bool> {
        if !view.may_have_index() {
            self.build = JoinSet::new();
            return Ok(false);
        }
        if let Some(ended) = self.build.try_join_next() {
            ended.unwrap_or(Ok(0))?;
        }
        if self.build.is_empty() {
            let (table, mut lease) = (view.table(), Lease::new(view.table(), Chore::Index));
            let head = table.last_head().await?;
            if Chore::Index.holder(&head.state, table.lake.logs().objects().now()).is_some() {
                return Ok(true);
            }
            // Whoever resolves a heavy stream has its index too.
            let is_long = !is_heavy && view.has_unindexed(WORTH_RESERVING).await?;
            if is_long && !lease.hold(None).await? {
                return Ok(true);
            }
            let leaves_small = is_heavy && is_auto_compacted(view.definition());
            let (view, least_age) =
                (view.clone(), if leaves_small { MERGED_WITHIN } else { Duration::ZERO });
            self.build.spawn(async move {
                if !is_long {
                    return view.extend_index(least_age).await;
                }
                lease.during(Box::pin(view.index_keys())).await
            });
            if let Ok(Some(ended)) = timeout(LONGEST_WAIT, self.build.join_next()).await {
                ended.unwrap_or(Ok(0))?;
            }
        }
        while let Some(ended) = self.merges.try_join_next() {
            ended.unwrap_or(Ok(()))?;
        }
        if self.merges.len() < MERGES_AT_ONCE {
            self.merges.spawn(async move { view.merge_index().await });
        }
        Ok(!self.build.is_empty())
    }
}
