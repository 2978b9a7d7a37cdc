//! Keeping a table's key index up to date, without ever waiting for a long merge.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::{Result, Table, TableView, Target, Version};

/// So that small runs are still merged while the largest are.
const MERGES_AT_ONCE: usize = 3;

/// The merges under way for one table. They stop when the last clone is dropped.
#[derive(Clone, Debug, Default)]
pub struct Indexer {
    merges: Arc<Mutex<JoinSet<Result<()>>>>,
}

impl Indexer {
    /// Indexes a version's new files.
    pub async fn extend(&self, view: TableView) -> Result<()> {
        view.extend_index().await?;
        self.merge(view)
    }

    /// Does [`Table::resolve`]. It indexes the small files first, so that each is opened only once.
    pub async fn resolve(&self, table: &Table) -> Result<Option<Version>> {
        let view = table.view(Target::Latest).await?;
        if view.log_view().backlog() == 0 {
            return Ok(None);
        }
        let indexing = async {
            let indexed = view.extend_index_to_small().await;
            if let Err(error) = indexed.and_then(|_| self.merge(view.clone())) {
                tracing::warn!(table = table.name(), %error, "new keys could not be indexed");
            }
        };
        match view.resolve_after(indexing).await? {
            None => table.resolve().await,
            resolved => Ok(resolved),
        }
    }

    /// Merges go on in the background, and a later call returns their errors.
    fn merge(&self, view: TableView) -> Result<()> {
        let mut merges = self.merges.lock();
        while let Some(ended) = merges.try_join_next() {
            ended.unwrap_or(Ok(()))?;
        }
        if view.may_have_index() && merges.len() < MERGES_AT_ONCE {
            merges.spawn(async move { view.merge_index().await });
        }
        Ok(())
    }
}
