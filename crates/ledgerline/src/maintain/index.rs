//! Keeping a table's key index up to date, without ever waiting for a long merge.

use tokio::task::JoinSet;

use crate::{Result, Table, TableView, Target, Version};

/// So that small runs are still merged while the largest are.
const MERGES_AT_ONCE: usize = 2;

/// The merges under way for one table. They stop when it is dropped.
#[derive(Debug, Default)]
pub struct Indexer {
    merges: JoinSet<Result<()>>,
}

impl Indexer {
    /// Indexes a version's new files. Merges go on in the background, and a later call returns
    /// their errors.
    pub async fn step(&mut self, view: TableView) -> Result<()> {
        if !view.may_have_index() {
            return Ok(());
        }
        view.extend_index().await?;
        while let Some(ended) = self.merges.try_join_next() {
            ended.unwrap_or(Ok(()))?;
        }
        if self.merges.len() < MERGES_AT_ONCE {
            self.merges.spawn(async move { view.merge_index().await });
        }
        Ok(())
    }

    /// Does [`Table::resolve`], for a version that it has just indexed, so that no keys are scanned.
    pub async fn resolve(&mut self, table: &Table) -> Result<Option<Version>> {
        let view = table.view(Target::Latest).await?;
        if view.log_view().backlog() == 0 {
            return Ok(None);
        }
        if let Err(error) = self.step(view.clone()).await {
            tracing::warn!(table = table.name(), %error, "new keys could not be indexed");
        }
        match view.resolve().await? {
            None => table.resolve().await,
            resolved => Ok(resolved),
        }
    }
}
