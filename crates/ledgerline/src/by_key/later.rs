//! Learning a version's superseded rows from the resolves that came after it.
//!
//! Nearly every version of a busy table has unresolved changes, and keeps them for ever. But a
//! resolver has found their rows a moment later, or is about to, and says how old each one is.

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_format::{Change, IdSet};
use ledgerline_log::Head;
use ledgerline_manifest::fetch;

use crate::{Error, Result, TableView, Time};

const POLL: Duration = Duration::from_millis(100);
/// How far past its own version a reader looks. It takes a few seconds to read so many commits.
const MOST_COMMITS: u64 = 32 << 10;

impl TableView {
    /// None if no resolve tells. It waits for one only while they come less than `patience` apart.
    pub(super) async fn superseded_by_later_resolves(
        &self,
        patience: Duration,
    ) -> Result<Option<IdSet>> {
        match Box::pin(self.follow_resolves(patience)).await {
            // A pin outlives the commits that followed it.
            Err(Error::Expired(_) | Error::Corrupt { .. } | Error::NotFound(_)) => Ok(None),
            rows => rows,
        }
    }

    async fn follow_resolves(&self, patience: Duration) -> Result<Option<IdSet>> {
        let Some(last) = self.view.last_unresolved() else { return Ok(Some(IdSet::new())) };
        let logs = self.table().lake.logs();
        let (log, end) = (logs.log(self.table().id), self.version().saturating_add(MOST_COMMITS));
        let (mut rows, mut read) = (IdSet::new(), self.version());
        let mut deadline = tokio::time::Instant::now() + patience;
        loop {
            let head = logs.settled(&log).await?;
            if head.state.table.last_resolve > read {
                let through = head.state.table.last_resolve.min(end);
                let mut batches = pin!(log.commits(&head, read + 1..=through));
                while let Some(commits) = batches.try_next().await? {
                    for commit in commits {
                        // Rows that a gap in the commits hid would be taken for live.
                        read += 1;
                        if commit.mark.version != read {
                            return Ok(None);
                        }
                        let Some(resolved) = commit.resolves() else { continue };
                        let Some(more) = self.told_by(&commit.change).await? else {
                            return Ok(None);
                        };
                        rows |= more;
                        if resolved >= last {
                            return Ok(Some(rows));
                        }
                        deadline = tokio::time::Instant::now() + patience;
                    }
                }
            }
            let is_late = tokio::time::Instant::now() >= deadline;
            if read == end || is_late || !has_resolved_since(&head, logs.objects().now() - patience)
            {
                return Ok(None);
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// The rows that a later resolve kills, and that were superseded at this version already.
    async fn told_by(&self, change: &Change) -> Result<Option<IdSet>> {
        let (objects, table) = (self.table().lake.logs().objects(), self.table().id);
        // A restore resolves too, but kills other rows besides.
        let Some(resolved) = change.resolves else { return Ok(None) };
        let Some(kill) = &change.kill else { return Ok(Some(IdSet::new())) };
        let Some(ages) = &change.ages else { return Ok(None) };
        let (kill, ages) =
            futures::try_join!(fetch(objects, table, kill), fetch(objects, table, ages))?;
        Ok(ages.at_least(resolved.saturating_sub(self.version()), kill))
    }
}

/// Whether a resolver seems to be at work.
pub fn has_resolved_since(head: &Head, time: Time) -> bool {
    let last = Some(head.state.table.last_resolve).filter(|version| *version > 0);
    last.and_then(|version| head.mark_up_to(version)).is_some_and(|mark| mark.time >= time)
}
