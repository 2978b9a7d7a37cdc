//! An engine's copy-on-write as a change of rows.
//!
//! The files that it removes stay in the table, and their live rows are killed by id. So the log
//! sees a racing delete of one of those rows as a conflict, and a racing compaction as none.
//! Compaction later drops the files, which engines are no longer shown.

use futures::{TryStreamExt, try_join};
use ledgerline::{Isolation, LiveFile, Operation, Plan, Table, TableView, Target, Version};
use ledgerline_data::{Reader, key_hashes};
use ledgerline_format::{Basis, Bounds, Change, Filter, IdSet, KeySet, Location};
use ledgerline_manifest::{attach_ids, attach_keys};

use super::files::FileEdit;
use crate::failure::{Result, invalid};
use crate::mirror::copies::original_of;
use crate::mirror::metadata::loaded_version;

const MOST_BOUNDS: usize = 4;

/// Makes an append of `change.add` into the replacement of what `edit` removes from `parent`.
pub async fn rewrite(
    now: &TableView,
    parent: Version,
    edit: &FileEdit,
    change: Change,
) -> Result<(Change, Basis)> {
    // An engine moves its snapshot onto the newest before it commits, so `parent` is not what it
    // read. The folder that it was told to write to is.
    let loaded = change.add.iter().filter_map(|file| match &file.location {
        Location::Foreign { path, .. } => loaded_version(path),
        _ => None,
    });
    let (table, version) = (now.table(), loaded.fold(parent, Version::min));
    let (read, parent) =
        try_join!(table.view(Target::Version(version)), table.view(Target::Version(parent)))?;
    // Rows that have died since it read them are killed again, which is what makes the conflict.
    let Plan { files, dead } = read.plan_for(removed_files(&parent, edit).await?).await?;
    let added = change.add.iter().map(|file| LiveFile { id: 0, first_row: 0, file: file.clone() });
    let (rows, old_keys, new_keys) = try_join!(
        parent.row_ids(&files),
        keys(&parent, Plan { files: files.clone(), dead: dead.clone() }),
        keys(now, Plan { files: added.collect(), ..Plan::default() }),
    )?;
    let keys = old_keys.into_iter().chain(new_keys).collect();
    let objects = table.lake().logs().objects();
    let (kill, keys) = try_join!(
        attach_ids(objects, table.id(), rows - &*dead),
        attach_keys(objects, table.id(), keys),
    )?;
    let bounds = Vec::from_iter(files.into_iter().map(|live| live.file.bounds));
    let taken = Bounds::at_most(MOST_BOUNDS, &bounds);

    let is_strict = now.definition().isolation == Isolation::Serializable;
    let basis = Basis { version, read: is_strict.then_some(Filter::ALL) };
    let operation = if change.add.is_empty() { Operation::Delete } else { Operation::Merge };
    Ok((Change { operation, kill, keys, claims_taken: true, taken, ..change }, basis))
}

async fn removed_files(view: &TableView, edit: &FileEdit) -> Result<Vec<LiveFile>> {
    if edit.removed.is_empty() {
        return Ok(Vec::new());
    }
    let table: &Table = view.table();
    let path = |live: &LiveFile| table.lake().path(table.id(), &live.file.location);
    let mut files = view.files(&Filter::ALL).await?;
    let copied = IdSet::from_iter(edit.removed.iter().filter_map(|uri| original_of(table, uri)));
    files.retain(|live| copied.contains(live.id) || edit.removed.contains(&path(live)));
    if files.len() != edit.removed.len() {
        return Err(invalid("a removed file is not in the parent snapshot"));
    }
    Ok(files)
}

/// The claims of a plan's keys. Those of the old rows keep a racing upsert from being lost, and
/// those of the new keep a MERGE and an upsert from both inserting one.
async fn keys(view: &TableView, plan: Plan) -> ledgerline::Result<Vec<u64>> {
    let (shape, mut claims) = (view.shape(), Vec::new());
    if !shape.definition().key.is_empty() {
        let mut batches = view.read(Reader::new(shape, &shape.key_names(), None)?, plan);
        while let Some(batch) = batches.try_next().await? {
            claims.extend(key_hashes(shape, &batch)?.into_iter().map(KeySet::claim));
        }
    }
    Ok(claims)
}
