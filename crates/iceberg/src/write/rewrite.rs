//! An engine's change of rows, as dead row ids and claimed keys.
//!
//! The rows that its delete files name, and those of the files that it removes, are killed by id.
//! So the log sees a racing delete of one of those rows as a conflict, and a racing compaction as
//! none. A removed file stays in the table until compaction drops it, but engines are not shown it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream, try_join};
use ledgerline::{Isolation, LiveFile, Operation, Plan, TableView, Target, Version};
use ledgerline_data::{ROW_ID_COLUMN, Reader, key_hashes, row_ids};
use ledgerline_format::{Basis, Bounds, Change, Filter, IdSet, KeySet, RowIds};
use ledgerline_manifest::{attach_ids, attach_keys};

use super::deletes::Positions;
use super::files::{FileEdit, Names, READS_AT_ONCE};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::spec::partition_of;

const MOST_BOUNDS: usize = 4;

/// Makes an append of `change.add` into the replacement of the rows at `positions`, and of the
/// files that `edit` removes from `parent`, by an engine that read `version`.
pub async fn rewrite(
    now: &TableView,
    (version, parent): (Version, Version),
    (edit, positions): (&FileEdit, &Positions),
    change: Change,
) -> Result<(Change, Basis)> {
    let table = now.table();
    let (read, parent) =
        try_join!(table.view(Target::Version(version)), table.view(Target::Version(parent)))?;
    let (removed, named) =
        try_join!(files_at(&parent, edit.removed.iter()), files_at(&read, positions.keys()))?;
    let removed = removed.ok_or_else(|| invalid("a removed file is not in the parent snapshot"))?;
    let named = named.ok_or_else(|| stale("a file"))?;

    // Rows that have died since it read them are killed again, which is what makes the conflict.
    let (Plan { mut files, dead, .. }, whole, picked) = try_join!(
        async { Ok(read.plan_for([&removed[..], &named].concat()).await?) },
        async { Ok(parent.row_ids(&removed).await?) },
        ids_at(&read, &named, positions),
    )?;
    let is_vector = |names: &Names| matches!(names, Names::Vector { .. });
    let repeats = edit.merges_deletes || edit.deletes.iter().any(|file| is_vector(&file.names));
    if !repeats && !picked.is_disjoint(&dead) {
        return Err(stale("a row"));
    }
    let rows = Arc::new((whole | picked) - &*dead);
    files.sort_by_key(|live| live.id);
    files.dedup_by_key(|live| live.id);
    let bounds = Vec::from_iter(files.iter().map(|live| live.file.bounds.clone()));

    let added = change.add.iter().map(|file| LiveFile { id: 0, first_row: 0, file: file.clone() });
    let (old_keys, new_keys) =
        try_join!(keys(&parent, files, Some(rows.clone())), keys(now, added.collect(), None))?;
    let objects = table.lake().logs().objects();
    let (kill, keys) = try_join!(
        attach_ids(objects, table.id(), Arc::unwrap_or_clone(rows)),
        attach_keys(objects, table.id(), old_keys.into_iter().chain(new_keys).collect()),
    )?;
    let taken = Bounds::at_most(MOST_BOUNDS, &bounds);
    let is_strict = now.definition().isolation == Isolation::Serializable;
    let basis = Basis { version, read: is_strict.then_some(Filter::ALL) };
    let operation = if change.add.is_empty() { Operation::Delete } else { Operation::Merge };
    Ok((Change { operation, kill, keys, claims_taken: true, taken, ..change }, basis))
}

/// Fails if a file without a partition may hold rows in `range`. Engines leave such files alone.
pub async fn check_split(view: &TableView, range: &Filter) -> Result<()> {
    let files = view.files(range).await?;
    match files.iter().find(|live| partition_of(view.definition(), &live.file.bounds).is_none()) {
        Some(live) => Err(unsupported(format!(
            "{} is not split by partition, so none can be overwritten dynamically: give a filter",
            uri(view, live)
        ))),
        None => Ok(()),
    }
}

/// An engine may load a table again between reading and writing, and so write to a later folder.
fn stale(what: &str) -> Failure {
    Failure::Outdated(format!("it deletes from {what} that was gone when it loaded the table"))
}

/// The files with these URIs. None unless the version has them all.
async fn files_at(
    view: &TableView,
    uris: impl Iterator<Item = &String>,
) -> Result<Option<Vec<LiveFile>>> {
    let uris = BTreeSet::from_iter(uris);
    let mut files = if uris.is_empty() { Vec::new() } else { view.files(&Filter::ALL).await? };
    files.retain(|live| uris.contains(&uri(view, live)));
    Ok(Some(files).filter(|files| files.len() == uris.len()))
}

fn uri(view: &TableView, live: &LiveFile) -> String {
    view.table().lake().path(view.table().id(), &live.file.location)
}

/// The ids of the rows at these positions.
async fn ids_at(view: &TableView, files: &[LiveFile], positions: &Positions) -> Result<IdSet> {
    let lookups = files.iter().map(async |live| {
        let uri = uri(view, live);
        let wanted = positions.get(&uri).filter(|wanted| wanted.max() < Some(live.file.rows));
        let wanted =
            wanted.ok_or_else(|| invalid(format!("a delete lies past the end of {uri}")))?;
        if let RowIds::Counted(_) = live.row_ids() {
            return Ok(wanted.iter().map(|position| live.first_row + position).collect());
        }
        let reader = Reader::new(view.shape(), &[ROW_ID_COLUMN.to_owned()], None)?;
        let mut batches = view.read(reader, Plan { files: vec![live.clone()], ..Plan::default() });
        let (mut wanted, mut start, mut ids) = (wanted.iter().peekable(), 0, IdSet::new());
        while let Some(batch) = batches.try_next().await? {
            let rows = (start..).zip(row_ids(&batch));
            ids.extend(rows.filter_map(|(at, id)| wanted.next_if_eq(&at).map(|_| id)));
            start += batch.num_rows() as u64;
        }
        Ok(ids)
    });
    let lookups = stream::iter(Vec::from_iter(lookups)).buffer_unordered(READS_AT_ONCE);
    lookups.try_fold(IdSet::new(), async |all, ids: IdSet| Ok(all | ids)).await
}

/// The claims of the keys in some files, or of `only` some rows there. Those of the old rows keep a
/// racing upsert from being lost, and those of the new keep a MERGE and an upsert from both
/// inserting one.
async fn keys(
    view: &TableView,
    files: Vec<LiveFile>,
    only: Option<Arc<IdSet>>,
) -> ledgerline::Result<Vec<u64>> {
    let (shape, mut claims) = (view.shape(), Vec::new());
    if !shape.definition().key.is_empty() {
        let reader =
            only.into_iter().fold(Reader::new(shape, &shape.key_names(), None)?, Reader::only);
        let mut batches = view.read(reader, Plan { files, ..Plan::default() });
        while let Some(batch) = batches.try_next().await? {
            claims.extend(key_hashes(shape, &batch)?.into_iter().map(KeySet::claim));
        }
    }
    Ok(claims)
}
