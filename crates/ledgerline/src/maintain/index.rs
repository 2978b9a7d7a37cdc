//! Keeping a table's key index up to date, without ever waiting for a long build or merge.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{Result, Table, TableView, Target, Version};

/// So that small runs are still merged while the largest are.
const MERGES_AT_ONCE: usize = 2;
/// A build that takes longer goes on in the background. Its files' keys are scanned meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Every reader has to fetch and sort a backlog, which for so many keys takes as long as all else.
const HEAVY_BACKLOG: u64 = 32 << 10;

/// The build and the merges under way for one table. They stop when it is dropped.
#[derive(Debug, Default)]
pub struct Indexer {
    build: JoinSet<Result<u64>>,
    merges: JoinSet<Result<()>>,
    /// What the last resolve began with.
    backlog: u64,
    /// The id under which it reserves the backlog.
    reservation: Option<u64>,
}

impl Indexer {
    /// Indexes a version's new files, unless an earlier build is still going on. A later call
    /// returns the errors of what is left to the background.
    pub async fn step(&mut self, view: TableView) -> Result<()> {
        if !view.may_have_index() {
            self.build = JoinSet::new();
            return Ok(());
        }
        if let Some(ended) = self.build.try_join_next() {
            ended.unwrap_or(Ok(0))?;
        }
        if !self.is_building() {
            let view = view.clone();
            self.build.spawn(async move { view.extend_index().await });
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
        Ok(())
    }

    /// Whether it takes another step to be sure that the last one's files are indexed.
    pub fn is_building(&self) -> bool {
        !self.build.is_empty()
    }

    /// Whether changes by key come so fast that the next resolve should follow soon.
    pub fn is_pressed(&self) -> bool {
        self.backlog >= HEAVY_BACKLOG
    }

    /// Does [`Table::resolve`], for a version that it has just indexed, so that few keys are scanned.
    pub async fn resolve(&mut self, table: &Table) -> Result<Option<Version>> {
        let view = table.view(Target::Latest).await?;
        self.backlog = view.log_view().backlog();
        if self.backlog == 0 {
            return Ok(None);
        }
        // It is not given up, so that it lasts from one slow resolve to the next.
        let id =
            *self.reservation.get_or_insert_with(|| table.lake.logs().objects().env().random());
        let resolve = async {
            if let Err(error) = self.step(view.clone()).await {
                tracing::warn!(table = table.name(), %error, "new keys could not be indexed");
            }
            match view.resolve().await? {
                None => table.resolve().await,
                resolved => Ok(resolved),
            }
        };
        let resolved = table.holding_backlog(id, Box::pin(resolve)).await?;
        tracing::debug!(table = table.name(), keys = self.backlog, resolved, "resolved");
        Ok(resolved)
    }
}
