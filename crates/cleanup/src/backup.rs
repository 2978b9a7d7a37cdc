//! Deleting from a backup what its original has deleted.
//!
//! Nothing may be appended to a backup's logs. But they hold the original's fences, so the steps of a
//! round that only delete can run behind those, and what they delete is garbage for good here too.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_bucket::Objects;
use ledgerline_commit::Writer;
use ledgerline_format::backup::Cleaning;
use ledgerline_format::{Action, Error, IdSet, LogId, Result, State, TableId, layout};
use ledgerline_log::Head;

use crate::damaged::DAMAGED;
use crate::listing::Folders;
use crate::sweep::Sweep;
use crate::table::Round;
use crate::{Options, Report};

/// Deletes what the fence in one of a backup's logs has made needless, if `round` is still its last.
pub fn clean_backup(
    writer: &Writer,
    round: u64,
    log: LogId,
    how: Cleaning,
) -> BoxFuture<'_, Result<Report>> {
    Box::pin(async move {
        let mut sweep = Sweep::begin(writer, log, Options::default()).await?;
        let cleaned = async {
            let head = writer.logs().settled_or_stopped(&sweep.log).await?;
            // Otherwise the head may be that of a lake of its own, which has its own cleaners.
            if sweep.objects.last_round().await?.is_none_or(|(last, _)| last != round) {
                return Ok(());
            }
            head.state.check_writable()?;
            match sweep.clean_behind(&head, how).await {
                Err(error) => sweep.excuse(error, &head).await,
                done => done,
            }
        };
        match cleaned.await {
            // A later round has purged the table.
            Ok(()) | Err(Error::NotFound(_)) => Ok(sweep.report),
            Err(error) => Err(error),
        }
    })
}

/// Deletes a backup's copy of a table that the original has purged.
pub fn purge_from_backup(writer: &Writer, table: TableId) -> BoxFuture<'_, Result<Report>> {
    Box::pin(async move {
        let mut sweep = Sweep::begin(writer, table.into(), Options::default()).await?;
        sweep.erase(Some(&State::default())).await.map(|()| sweep.report)
    })
}

/// Whether a log that is gone was shut while damaged, and not by a purge.
pub async fn was_shut_damaged(objects: &Objects, log: LogId) -> Result<bool> {
    Ok(objects.read_named::<IdSet>(&layout::kept(log)).await?.contains(DAMAGED))
}

/// Whether this is or was a backup whose copy of a table stops short, as the original's was damaged.
pub async fn was_stopped(objects: &Objects, table: TableId) -> Result<bool> {
    let last = objects.last_round().await?;
    Ok(last.is_some_and(|(_, round)| round.stopped.iter().any(|(it, _)| *it == table)))
}

/// The tables whose folders a listing shows.
pub async fn table_folders(objects: &Objects) -> Result<BTreeSet<TableId>> {
    let (mut folders, mut all) = (Folders::default(), BTreeSet::new());
    while let Some(tables) = folders.next(objects).await? {
        all.extend(tables);
    }
    Ok(all)
}

impl Sweep<'_> {
    async fn clean_behind(&mut self, head: &Head, how: Cleaning) -> Result<()> {
        let fence = head.state.fence;
        // A part ahead of the fence may yet bring files back. The original has not acted on it either.
        if head.state.queue.iter().any(|entry| matches!(entry.action, Action::Fence(_))) {
            return Ok(());
        }
        let retained = self.log.checkpoint_where(head, |it| it.number <= fence.checkpoint).await?;
        let retained = self.retained(retained).await?;
        let LogId::Table(table) = self.log.id() else {
            let Some(retained) = retained else { return Ok(()) };
            return self.trim(head, &retained, &[], &[]).await;
        };
        // A catalog that serves the backup writes here, and the original knows nothing of that.
        if let Some(definition) = &head.state.table.definition {
            let copies = self.delete_old_cache(table, definition, head.state.time).await?;
            Box::pin(self.delete_unused_copies(table, copies)).await?;
        }
        let pins = self.older_pins(head, fence, &[]).await?;
        // What the log says was swept, was swept in the original.
        let mut head = head.clone();
        head.state.swept.oldest = 0;
        let round = Round { table, fence, head: Arc::new(head), retained, pins, released: vec![] };
        let oldest = Box::pin(self.delete_expired(&round)).await?;
        match how {
            Cleaning::Nothing | Cleaning::Expired => {}
            Cleaning::Old => self.delete_all_unused(&round, &oldest).await?,
            Cleaning::All => self.delete_every_unused(&round, &oldest).await?,
        }
        match &round.retained {
            Some(retained) => {
                self.trim(&round.head, retained, &round.pins, &oldest.covered_sets).await
            }
            None => Ok(()),
        }
    }
}
