//! Imported and adopted files, which lie outside the lake and so are not in its backup.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline_format::{
    Catalog, Change, Commit, DataFile, Error, IdSet, Manifest, Result, TableId,
};
use ledgerline_log::Logs;

use crate::invalid;

const FILES_AT_ONCE: usize = 4096;

fn is_outside(file: &DataFile) -> bool {
    file.location.import_hash().is_some()
}

/// Whether a change brings such a file.
pub fn imports(change: &Change) -> bool {
    change.add.iter().chain(change.revive.iter().map(|live| &live.file)).any(is_outside)
}

/// Whether a pin or a retained version has such a file. A dropped table can be read and brought back
/// until its versions expire.
pub async fn needs_outside(logs: &Logs, table: TableId) -> Result<bool> {
    let log = logs.log(table);
    let head = logs.settled_or_stopped(&log).await?;
    for pin in Vec::from_iter(head.state.table.pins.values()) {
        if has_outside(logs, table, &logs.pinned(&log, pin).await?.base.manifest, &[]).await? {
            return Ok(true);
        }
    }
    let oldest = head.state.fence.oldest;
    if head.state.table.dropped && oldest >= head.state.table.mark.version {
        return Ok(false);
    }
    let start = log.checkpoint_where(&head, |it| it.mark.version <= oldest).await?;
    let first = start.map_or(0, |it| it.mark.version + 1);
    let tail = log.commits(&head, first..=oldest).try_concat().await?;
    if has_outside(logs, table, &log.base(start).await?.manifest, &tail).await? {
        return Ok(true);
    }
    let mut later = pin!(log.commits(&head, oldest + 1..=head.state.table.mark.version));
    while let Some(commits) = later.try_next().await? {
        if commits.iter().any(|commit| imports(&commit.change)) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn has_outside(
    logs: &Logs,
    table: TableId,
    base: &Manifest,
    tail: &[Commit],
) -> Result<bool> {
    let mut left = logs.manifests().ids(table, base, tail).await?;
    while !left.is_empty() {
        let ids = IdSet::from_iter(left.iter().take(FILES_AT_ONCE));
        let files = logs.manifests().files_by_id(table, base, tail, &ids).await?;
        if files.iter().any(|live| is_outside(&live.file)) {
            return Ok(true);
        }
        left -= ids;
    }
    Ok(false)
}

/// The names that these tables have or last had, in order.
pub fn names_of(catalog: &Catalog, tables: impl Iterator<Item = TableId>) -> Vec<String> {
    let named = catalog.names.iter().map(|(name, table)| (*table, name.as_str()));
    let names = BTreeMap::from_iter(named.chain(catalog.dropped_tables()));
    let name = |table| names.get(&table).map_or(table.to_string(), |it| it.to_string());
    tables.map(name).sorted().dedup().collect()
}

pub fn refusal(catalog: &Catalog, tables: &[TableId]) -> Error {
    let dropped = match tables.iter().any(|table| catalog.dropped.contains_key(table)) {
        true => ". A dropped table counts until its retention is over and it is vacuumed",
        false => "",
    };
    invalid(format!(
        "a backup would lack the imported or adopted files of {}, which lie outside the lake. Keep \
         those files safe in another way, and pass --leave-outside (in Python, leave_outside=True){dropped}",
        names_of(catalog, tables.iter().copied()).join(", ")
    ))
}
