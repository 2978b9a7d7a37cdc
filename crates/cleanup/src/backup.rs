//! Cleaning a backup. Its logs are its source's, so it appends nothing, and goes by the fences that they hold.

use std::collections::BTreeSet;

use ledgerline_commit::Writer;
use ledgerline_format::{Fence, LogId, Result, State, TableId};

use crate::Options;
use crate::sweep::Sweep;

/// Deletes from a backup's table what its source's cleanup had made garbage by the backup's cut.
///
/// It looks for no orphans: a file that no commit has may be one of a round that is under way.
pub async fn prune_table(writer: &Writer, table: TableId) -> Result<()> {
    let mut sweep = begin(writer, table.into()).await?;
    let head = sweep.log.refresh().await?;
    let fence = head.state.fence;
    let retained = sweep.log.checkpoint_where(&head, |it| it.number <= fence.checkpoint).await?;
    let round = sweep.behind(table, fence, head, retained, Vec::new()).await?;
    let oldest = sweep.delete_expired(&round).await?;
    sweep.delete_all_unused(&round, &oldest).await?;
    let Some(retained) = &round.retained else { return Ok(()) };
    sweep.trim(&round.head, retained, &round.pins).await
}

/// Trims a backup's lake log up to a fence that it holds.
pub async fn prune_lake_log(writer: &Writer, fence: Fence) -> Result<()> {
    let mut sweep = begin(writer, LogId::Lake).await?;
    let head = sweep.log.refresh().await?;
    let number = head.floors.checkpoint().map_or(0, |floor| floor.number).max(fence.checkpoint);
    let retained = sweep.log.checkpoint_where(&head, |it| it.number <= number).await?;
    let Some(retained) = sweep.retained(retained).await? else { return Ok(()) };
    sweep.trim(&head, &retained, &[]).await
}

/// The tables that have a folder in a backup and that its lake log does not know.
pub async fn strays(writer: &Writer) -> Result<BTreeSet<TableId>> {
    let sweep = begin(writer, LogId::Lake).await?;
    sweep.strays(&*sweep.log.refresh().await?).await
}

/// Erases one of those from a backup, once its source has purged it.
pub async fn erase(writer: &Writer, table: TableId) -> Result<()> {
    begin(writer, table.into()).await?.erase(Some(&State::default())).await
}

async fn begin(writer: &Writer, log: LogId) -> Result<Sweep<'_>> {
    Ok(Sweep { is_backup: true, ..Sweep::begin(writer.into(), log, Options::default()).await? })
}
