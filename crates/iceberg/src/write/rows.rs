//! An engine's position deletes and new rows, as a statement that takes rows away by their ids.
//!
//! An id names one row for good, so it does not matter how the engine was shown it, or where compaction
//! has put it since. The row must be live in the version that the statement rests on. The core then
//! claims its key, and the log refuses the commit if anything has touched either.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::{ArrayRef, RecordBatch, StructArray};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future, stream, try_join};
use itertools::Itertools;
use ledgerline::{EditPlan, Error, OnConflict, Operation, Plan, Rows, StagedEdits, TableView};
use ledgerline_commit::Edit;
use ledgerline_data::{Batches, ROW_ID_COLUMN, Reader};
use ledgerline_format::{Filter, IdSet};

use super::adopt::{Upload, refuse};
use super::files::{FileEdit, Folder, READS_AT_ONCE};
use super::named::files_at;
use super::positions::{Positions, check_within, ids_at};
use crate::failure::{Failure, Result};

/// What the core would commit for a statement that read `view`.
pub async fn edit(
    view: &TableView,
    files: &FileEdit,
    uploads: &[Upload],
    mut positions: Positions,
) -> Result<Edit> {
    let (destination, new) = (view.destination(), new_rows(view, uploads, &mut positions)?);
    let operation = match (uploads.is_empty(), view.definition().key.is_empty()) {
        (true, _) => Operation::Delete,
        (false, false) => Operation::Merge,
        // With no key, a merge would conflict with every append. Its rivals are looked for instead.
        (false, true) => Operation::Update,
    };
    let on_conflict = OnConflict::Refuse;
    let plan = EditPlan { operation, range: None, checks_keys: true, on_conflict, token: None };
    let new = destination.stage_edits(plan.clone(), Rows::stream(new)).map_err(refuse);
    let (old, new) = try_join!(stage_old_rows(view, plan.clone(), files, positions), new)?;
    Ok(destination.prepare_edits(plan, view, vec![old, new]).await?)
}

/// The uploads' rows, but for those that the same transaction has deleted. Takes their positions.
fn new_rows(view: &TableView, uploads: &[Upload], positions: &mut Positions) -> Result<Batches> {
    let (mut dead, mut first_row) = (IdSet::new(), 0);
    for Upload { uri, file, .. } in uploads {
        let own = positions.remove(uri).unwrap_or_default();
        check_within(uri, &own, file.rows)?;
        dead.extend(own.iter().map(|position| first_row + position));
        first_row += file.rows;
    }
    let (folder, shape) =
        (Folder { lake: view.table().lake(), table: view.table().id() }, view.shape());
    Ok(folder.read(Reader::new(shape, &shape.names(), None)?.without(dead.into()), uploads))
}

/// Stages the removal of the rows at some positions, and of all the live rows of the removed files.
async fn stage_old_rows(
    view: &TableView,
    plan: EditPlan,
    edit: &FileEdit,
    mut positions: Positions,
) -> Result<StagedEdits> {
    positions.retain(|uri, _| !edit.removed.contains(uri) && !edit.withdrawn.contains(uri));
    let version = view.version();
    let outdated = |what| Failure::Outdated(format!("version {version} of the table lacks {what}"));
    let all = view.plan(&Filter::ALL).await?;
    let named = files_at(view.table(), &all.files, positions.keys().chain(&edit.removed));
    let named = named.ok_or_else(|| outdated("a file that this change names"))?;
    let finds = positions.iter().map(async |(uri, positions)| {
        let files = &named[&**uri];
        check_within(uri, positions, files.iter().map(|live| live.file.rows).sum())?;
        ids_at(view, files, positions).await
    });
    let finds = stream::iter(Vec::from_iter(finds)).buffer_unordered(READS_AT_ONCE);
    let mut ids = finds.try_fold(IdSet::new(), |all, ids| future::ok(all | ids)).await?;
    let removed = Vec::from_iter(edit.removed.iter().flat_map(|uri| named[&**uri].clone()));
    if !removed.is_empty() {
        ids |= view.row_ids(&removed).await? - &*view.plan_for(removed).await?.dead;
    }

    let files =
        named.into_values().flatten().unique_by(|live| live.id).sorted_by_key(|live| live.id);
    let columns = [view.shape().key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
    let (wanted, found) = (ids.len(), Arc::new(AtomicU64::new(0)));
    let reader = Reader::new(view.shape(), &columns, None)?.only(ids.into());
    let (live, counter) =
        (view.read(reader, Plan { files: files.collect(), ..all }), found.clone());
    let old = live.and_then(move |batch| {
        counter.fetch_add(batch.num_rows() as u64, Relaxed);
        future::ready(as_old_rows(batch))
    });
    let staged = view.destination().stage_edits(plan, Rows::stream(old)).await?;
    // Its engine read an earlier version, or has written other files' deletes again.
    (found.load(Relaxed) == wanted)
        .then_some(staged)
        .ok_or_else(|| outdated("a row that this change takes"))
}

fn as_old_rows(keys: RecordBatch) -> Result<RecordBatch, Error> {
    let old = Arc::new(StructArray::from(keys)) as ArrayRef;
    RecordBatch::try_from_iter([(ROW_ID_COLUMN, old)])
        .map_err(|it| Error::InvalidInput(it.to_string()))
}
