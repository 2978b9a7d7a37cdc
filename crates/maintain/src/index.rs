//! Keeping a table's key index up to date, without ever waiting for a long build or merge.

use std::time::Duration;

use ledgerline::chore::{Chore, Lease};
use ledgerline::{Fleeting, Lake, Result, TableView, is_auto_compacted};
use ledgerline_data::memory::Allowance;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::caught;

/// Enough for the index of a billion keys.
const BYTES_ON_DISK: u64 = 32 << 30;
/// So that small runs are still merged while the largest are.
const MERGES_AT_ONCE: usize = 2;
/// A build that takes longer goes on in the background. Its files' keys are scanned meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Small files that outlast this are indexed after all, as those of many partitions may.
const OF_WRITERS: Fleeting = Fleeting { small: Duration::from_secs(5), medium: Duration::ZERO };
/// Under the heaviest streams, the files that those are merged into are soon merged again.
const UNFINISHED: Fleeting = Fleeting { medium: Duration::from_secs(10), ..OF_WRITERS };
/// While no resolve needs the index, so many runs are left unmerged. Most go with their files.
const RUNS_LEFT: usize = 32;
/// A build of fewer rows costs less than reserving it would.
const WORTH_RESERVING: u64 = 256 << 10;

/// Gives a maintainer's indexes room on disk, and an eighth of its memory for their builds.
pub fn make_room(lake: &Lake) {
    lake.indexes().keep_on_disk(BYTES_ON_DISK);
    lake.indexes().sort_in_memory(Allowance::now().limit() / 8);
}

/// The changes by key that a table is getting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    Light,
    /// Each resolve scans whatever the index lacks.
    Heavy,
    /// Heavy, but only lookups use the index.
    ResolvedFromMemory,
}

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
    pub async fn step(&mut self, view: TableView, stream: Stream) -> Result<bool> {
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
            if Chore::Index.holder(&head.state, table.lake().logs().objects().now()).is_some() {
                return Ok(true);
            }
            // Whoever resolves a heavy stream has its index too.
            let is_long = stream == Stream::Light && view.has_unindexed(WORTH_RESERVING).await?;
            if is_long && !lease.hold(None).await? {
                return Ok(true);
            }
            let left_out = match (stream, is_auto_compacted(view.definition())) {
                (Stream::Light, _) | (_, false) => Fleeting::default(),
                (Stream::Heavy, true) => OF_WRITERS,
                (Stream::ResolvedFromMemory, true) => UNFINISHED,
            };
            let view = view.clone();
            self.build.spawn(caught(Box::pin(async move {
                if !is_long {
                    return view.extend_index(left_out).await;
                }
                lease.during(Box::pin(view.index_keys())).await
            })));
            if let Ok(Some(ended)) = timeout(LONGEST_WAIT, self.build.join_next()).await {
                ended.unwrap_or(Ok(0))?;
            }
        }
        while let Some(ended) = self.merges.try_join_next() {
            ended.unwrap_or(Ok(()))?;
        }
        if self.merges.len() < MERGES_AT_ONCE {
            let left = if stream == Stream::ResolvedFromMemory { RUNS_LEFT } else { 0 };
            self.merges.spawn(caught(Box::pin(async move { view.merge_index(left).await })));
        }
        Ok(!self.build.is_empty())
    }
}
