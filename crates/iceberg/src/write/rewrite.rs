//! An engine's copy-on-write as a change of rows.
//!
//! The files that it removes stay in the table, and their live rows are killed by id. So the log
//! sees a racing delete of one of those rows as a conflict, and a racing compaction as none.
//! Compaction later drops the files, which engines are no longer shown.

use futures::{TryStreamExt, try_join};
use ledgerline::{Isolation, LiveFile, Operation, Plan, Table, TableView, Target, Version};
use ledgerline_data::{Reader, key_hashes};
use ledgerline_format::{Basis, Bounds, Change, DataFile, Filter, KeySet, Location};
use ledgerline_manifest::{attach_ids, attach_keys};

use super::files::FileEdit;
use crate::failure::{Result, invalid};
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
    let (rows, keys) = try_join!(parent.row_ids(&files), keys(now, &change.add))?;
    let objects = table.lake().logs().objects();
    let (kill, keys) = try_join!(
        attach_ids(objects, table.id(), rows - &*dead),
        attach_keys(objects, table.id(), keys),
    )?;
    let unite = |some: &[LiveFile]| {
        some.iter().map(|live| live.file.bounds.clone()).reduce(|a: Bounds, b| a.union(&b))
    };
    let taken = files.chunks(files.len().div_ceil(MOST_BOUNDS).max(1)).filter_map(unite).collect();

    let is_strict = now.definition().isolation == Isolation::Serializable;
    let basis = Basis { version, read: is_strict.then_some(Filter::ALL) };
    let operation = if change.add.is_empty() { Operation::Delete } else { Operation::Merge };
    Ok((Change { operation, kill, keys, taken, ..change }, basis))
}

async fn removed_files(view: &TableView, edit: &FileEdit) -> Result<Vec<LiveFile>> {
    if edit.removed.is_empty() {
        return Ok(Vec::new());
    }
    let table: &Table = view.table();
    let path = |live: &LiveFile| table.lake().path(table.id(), &live.file.location);
    let mut files = view.files(&Filter::ALL).await?;
    files.retain(|live| edit.removed.contains(&path(live)));
    if files.len() != edit.removed.len() {
        return Err(invalid("a removed file is not in the parent snapshot"));
    }
    Ok(files)
}

/// The keys in new files, so that a MERGE and an upsert cannot both insert one.
async fn keys(view: &TableView, added: &[DataFile]) -> ledgerline::Result<KeySet> {
    let (shape, mut hashes) = (view.shape(), Vec::new());
    let columns = Vec::from_iter(shape.key().map(|field| field.name.clone()));
    if !columns.is_empty() {
        let files = added.iter().map(|file| LiveFile { id: 0, first_row: 0, file: file.clone() });
        let plan = Plan { files: files.collect(), ..Plan::default() };
        let mut batches = view.read(Reader::new(shape, &columns, None)?, plan);
        while let Some(batch) = batches.try_next().await? {
            hashes.extend(key_hashes(shape, &batch)?.into_iter().map(|hash| hash as u64));
        }
    }
    Ok(hashes.into_iter().collect())
}
