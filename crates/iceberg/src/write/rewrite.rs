//! An engine's copy-on-write as a change of rows.
//!
//! The files that it removes stay in the table, and their live rows are killed by id. So the log
//! sees a racing delete of one of those rows as a conflict, and a racing compaction as none.
//! Compaction later drops the files, which engines are no longer shown.

use std::sync::Arc;

use futures::{TryStreamExt, try_join};
use itertools::Itertools;
use ledgerline::{Isolation, LiveFile, Operation, Plan, Table, TableView, Target, Version};
use ledgerline_data::{Reader, key_hashes};
use ledgerline_format::{Basis, Bounds, Change, Filter, IdSet, KeySet, RowId};
use ledgerline_manifest::{attach_ids, attach_keys};

use super::files::FileEdit;
use super::named::files_at;
use super::seen::Seen;
use crate::failure::{Failure, Result, invalid};

pub const MOST_BOUNDS: usize = 4;

/// Makes an append of `change.add`, whose keys are `claims`, into the replacement of what `edit`
/// removes from `parent`. Only the rows that the engine has `seen` are replaced.
pub async fn rewrite(
    (now, parent): (&TableView, &TableView),
    seen: Seen,
    edit: &FileEdit,
    claims: Vec<u64>,
    change: Change,
) -> Result<(Change, Basis)> {
    let (table, files) = (now.table(), removed_files(parent, edit).await?);
    let mut rows = parent.row_ids(&files).await?;
    let unseen = unseen(parent, seen, &rows).await?;
    let has_missed_rows = !unseen.is_empty() || was_moved_past_a_restore(table, seen).await?;
    // Only appended rows may stay. For any others, what may be an overwrite must conflict as one.
    let (version, replaces) = match has_missed_rows && seen.surely < seen.basis {
        true => (seen.surely, change.replaces.clone().or(Some(Filter::ALL))),
        false => (seen.basis, change.replaces.clone()),
    };
    let read = table.view(Target::Version(version)).await?;
    // Rows that have died since it read them are killed again, which is what makes the conflict.
    let Plan { files, dead, .. } = read.plan_for(files).await?;
    rows -= &unseen;
    let dead = Arc::new(unseen | &*dead);
    let old_claims =
        keys(parent, Plan { files: files.clone(), dead: dead.clone(), superseded: None }).await?;
    rows -= &*dead;
    let objects = table.lake().logs().objects();
    let (kill, keys) = try_join!(
        attach_ids(objects, table.id(), rows),
        attach_keys(objects, table.id(), old_claims.into_iter().chain(claims).collect()),
    )?;
    let bounds = Vec::from_iter(files.into_iter().map(|live| live.file.bounds));
    let taken = Bounds::at_most(MOST_BOUNDS, &bounds);

    let is_strict = now.definition().isolation == Isolation::Serializable;
    let basis = Basis { version, read: is_strict.then_some(Filter::ALL), seen: None };
    let operation = if change.add.is_empty() { Operation::Delete } else { Operation::Merge };
    Ok((Change { operation, kill, keys, claims_taken: true, taken, replaces, ..change }, basis))
}

/// Those of `rows` that the engine has not seen. They stay, as if they had come after the rewrite.
///
/// Fails if it may have seen some of those after all, since it would then have written them again.
async fn unseen(parent: &TableView, seen: Seen, rows: &IdSet) -> Result<IdSet> {
    if seen.surely == parent.version() || rows.is_empty() {
        return Ok(IdSet::new());
    }
    let (table, mut unseen) = (parent.table(), rows.clone());
    unseen.remove_range(..end_of_rows(table, seen.surely).await?);
    if let Some(first) = unseen.min().filter(|_| seen.at_most > seen.surely)
        && first < end_of_rows(table, seen.at_most).await?
    {
        return Err(Failure::Outdated(format!(
            "the job loaded version {} of the table, and may have read rows of version {}",
            seen.surely, seen.at_most
        )));
    }
    Ok(unseen)
}

/// The rows that a restore brings back have old ids, so those do not tell that they are unseen.
async fn was_moved_past_a_restore(table: &Table, seen: Seen) -> Result<bool> {
    if seen.surely >= seen.basis {
        return Ok(false);
    }
    let logs = table.lake().logs();
    let head = logs.settled(&logs.log(table.id())).await?;
    Ok(head.state.table.restores.range(seen.surely + 1..=seen.basis).next().is_some())
}

/// Above the id of every row of a version, and no higher than that of any row added later.
pub async fn end_of_rows(table: &Table, version: Version) -> ledgerline::Result<RowId> {
    let view = table.view(Target::Version(version)).await?;
    let files = view.files(&Filter::ALL).await?;
    Ok(files.iter().map(|live| live.row_range().end().saturating_add(1)).max().unwrap_or(0))
}

pub async fn removed_files(view: &TableView, edit: &FileEdit) -> Result<Vec<LiveFile>> {
    if edit.removed.is_empty() {
        return Ok(Vec::new());
    }
    let named = files_at(view.table(), &view.files(&Filter::ALL).await?, &edit.removed);
    let named = named.ok_or_else(|| invalid("a removed file is not in the parent snapshot"))?;
    Ok(named
        .into_values()
        .flatten()
        .sorted_by_key(|it| it.id)
        .dedup_by(|a, b| a.id == b.id)
        .collect())
}

/// The claims of a plan's keys, which keep a racing upsert of an old row from being lost.
pub async fn keys(view: &TableView, plan: Plan) -> ledgerline::Result<Vec<u64>> {
    let (shape, mut claims) = (view.shape(), Vec::new());
    if !shape.definition().key.is_empty() {
        let mut batches = view.read(Reader::new(shape, &shape.key_names(), None)?, plan);
        while let Some(batch) = batches.try_next().await? {
            claims.extend(key_hashes(shape, &batch)?.into_iter().map(KeySet::claim));
        }
    }
    Ok(claims)
}
