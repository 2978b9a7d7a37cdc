//! Copies of carried files that land after cleanup has deleted those files (R17).
//!
//! Whoever copies a file out may freeze before its put, and the copy may hold an erased value. Every
//! vacuum lists readers' copies, but an idle or a purged table has only one a week, and a cleaner's
//! copy is at the file's own key. So the maker also looks at the log again afterwards.

use ledgerline_bucket::Hedging;
use ledgerline_format::{Error, FileId, Floor, IdSet, Result, TableId, Version};
use ledgerline_log::{Logs, Target, View};

use crate::expired::{batches, queued};

/// Deletes those of these copies whose files no retained version or pin has, or can bring back.
/// They were made for `version`, and are given by their files' ids and keys. Says whether any went.
pub async fn withdraw_late_copies(
    logs: &Logs,
    table: TableId,
    version: Version,
    mut copies: Vec<(FileId, String)>,
) -> Result<bool> {
    let log = logs.log(table);
    let head = match logs.settled(&log).await {
        // The table has been purged.
        Err(Error::NotFound(_))
            if log.floors(Default::default(), Hedging::Normal).await?.last == Some(Floor::Gone) =>
        {
            return delete(logs, copies).await;
        }
        head => head?,
    };
    let state = &head.state;
    // A fence counts only once nothing is undecided ahead of it.
    let is_decided = state.undecided().next().is_none();
    let oldest = if is_decided { state.fence.oldest } else { state.swept.oldest };
    if oldest <= version {
        return Ok(false);
    }
    let mut gone = IdSet::from_iter(copies.iter().map(|(id, _)| *id));
    gone -= IdSet::from_iter(queued(state).flat_map(|it| &it.revive).map(|live| live.id));
    for pin in Vec::from_iter(state.table.pins.values().chain(state.table.released.values())) {
        spare(logs, table, &logs.pinned(&log, pin).await?, &mut gone).await?;
    }
    if !state.table.dropped || oldest < state.table.mark.version {
        let restores = state.table.restores.iter().copied().filter(|at| *at > oldest);
        for version in Vec::from_iter(restores.chain([oldest])) {
            spare(logs, table, &logs.view(table, Target::Version(version)).await?, &mut gone)
                .await?;
        }
    }
    copies.retain(|(id, _)| gone.contains(*id));
    delete(logs, copies).await
}

async fn delete(logs: &Logs, copies: Vec<(FileId, String)>) -> Result<bool> {
    let keys = Vec::from_iter(copies.into_iter().map(|(_, key)| key));
    logs.objects().delete(&keys).await?;
    Ok(!keys.is_empty())
}

/// Takes the files of `view` out of `ids`.
async fn spare(logs: &Logs, table: TableId, view: &View, ids: &mut IdSet) -> Result<()> {
    for batch in Vec::from_iter(batches(ids)) {
        let held = logs.manifests().files_by_id(table, &view.base.manifest, &view.tail, &batch);
        *ids -= IdSet::from_iter(held.await?.iter().map(|live| live.id));
    }
    Ok(())
}
