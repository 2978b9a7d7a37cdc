//! Whether the other tables that a statement has read, its *sources*, still serve for a pass.

use std::pin::pin;

use futures::TryStreamExt;
use ledgerline_commit::Backlog;

use super::Revised;
use crate::{Error, Extent, Result, TableId, Target, Time, Version};

impl Revised {
    /// The sources of which a missed transaction has written or read other rows than the statement did.
    pub(super) async fn sources_ahead(
        &self,
        missed: &Backlog,
        extent: &Extent,
    ) -> Result<Vec<TableId>> {
        let mut ahead = Vec::new();
        for &(source, read) in &extent.sources {
            if let Some(last) = missed.commits.iter().rfind(|it| it.tables.contains(&source))
                && self.may_have_changed(source, read, last.mark.time).await?
            {
                ahead.push(source);
            }
        }
        Ok(ahead)
    }

    /// Whether a source changed before one of the missed commits, whose writer may have relied on that.
    pub(super) async fn has_stale_source(&self, missed: &Backlog, extent: &Extent) -> Result<bool> {
        let Some(last) = missed.commits.last() else { return Ok(false) };
        for &(source, read) in &extent.sources {
            if self.may_have_changed(source, read, last.mark.time).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether all the sources still exist.
    pub(super) async fn can_read_again(&self, extent: &Extent) -> Result<bool> {
        for &(source, _) in &extent.sources {
            match self.base.table().lake.logs().view(source, Target::Latest).await {
                Err(Error::NotFound(_)) => return Ok(false),
                view => view?,
            };
        }
        Ok(true)
    }

    /// Whether a table may have had other rows at `time` than in the version `read`.
    async fn may_have_changed(&self, source: TableId, read: Version, time: Time) -> Result<bool> {
        let logs = self.base.table().lake.logs();
        let search = async {
            if logs.view(source, Target::Latest).await?.mark.version <= read {
                return Ok(false);
            }
            let then = logs.view(source, Target::AsOf(time)).await?;
            if then.mark.version <= read {
                return Ok(false);
            }
            let mut batches = pin!(then.commits_in(read + 1..=then.mark.version).await?);
            while let Some(commits) = batches.try_next().await? {
                if commits.iter().any(|it| !it.change.operation.keeps_rows()) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        match search.await {
            Err(Error::NotFound(_) | Error::Expired(_)) => Ok(true),
            result => result,
        }
    }
}
