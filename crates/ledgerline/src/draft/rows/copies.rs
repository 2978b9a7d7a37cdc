//! Keeping the rows of a key in order when an engine rewrites whole files.
//!
//! The engine copies the rows that it keeps, and does not say which those are. So a row that equals
//! one that the write takes is a copy of it, and keeps its place among the rows of its key.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_data::{
    Batches, KeyCollector, Keys, ROW_ID_COLUMN, Reader, Shape, key_hashes, row_hashes, row_ids,
};
use ledgerline_format::{Bounds, DataFile, IdSet, KeySet, RowId};

use super::doubled::{Successor, keep_last_in_order, numbered};
use crate::stage::Stager;
use crate::{Result, TableView};

/// What a rewrite adds, and what it must take besides its own rows.
#[derive(Debug, Default)]
pub struct InOrder {
    /// The rewrite's rows, and copies of the moved ones.
    pub files: Vec<DataFile>,
    /// Rows that the rewrite left, but that are newer than one of their key which it copied.
    pub moved: IdSet,
    /// Where the moved rows lie.
    pub moved_bounds: Vec<Bounds>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    key: u128,
    id: RowId,
    /// The hash of the columns that were read.
    values: u64,
}

impl TableView {
    /// Orders the `files` of a write that takes the rows `taken` from this view, so that no copy of
    /// a row becomes newer than a row of its key that it was older than.
    pub async fn keep_copies_in_order(
        &self,
        shape: &Shape,
        taken: &IdSet,
        mut files: Vec<DataFile>,
    ) -> Result<InOrder> {
        let Some((view, keys)) = self.doubled_keys(shape, taken, &files).await? else {
            return Ok(InOrder { files, ..InOrder::default() });
        };
        let whole = || Result::<_>::Ok(with_ids(shape, shape.names())?.with_keys(keys.clone()));
        let plan = view.plan(keys.filter()).await?;
        let old = rows(shape, view.read(whole()?, plan.clone())).await?;
        let new = rows(shape, self.read_new(whole()?, &files)).await?;
        let moved = overtaken(&old, &successors(&old, &new, taken)) - taken;

        let stager = Stager::new(self.table(), Some(shape.clone())).await?.uploading();
        let reader = Reader::new(shape, &shape.names(), None)?.only(Arc::new(moved.clone()));
        let (mut batches, mut writer) = (view.read(reader, plan), stager.writer()?);
        while let Some(batch) = batches.try_next().await? {
            writer.write_shaped(&batch).await?;
        }
        let copies = writer.finish().await?;
        let moved_bounds = copies.iter().map(|file| file.bounds.clone()).collect();
        files.extend(copies);

        let new = rows(shape, self.read_new(whole()?, &files)).await?;
        let successors = successors(&old, &new, &(taken | &moved));
        let files = keep_last_in_order(&stager, files, successors).await?;
        Ok(InOrder { files, moved, moved_bounds })
    }

    /// Those of the files' keys that have several rows here, of which one is taken, and a view
    /// that is narrowed to them. None if there are none.
    async fn doubled_keys(
        &self,
        shape: &Shape,
        taken: &IdSet,
        files: &[DataFile],
    ) -> Result<Option<(Self, Arc<Keys>)>> {
        if shape.definition().key.is_empty() || taken.is_empty() || files.is_empty() {
            return Ok(None);
        }
        let mut written = KeyCollector::new(shape)?;
        let mut batches = self.read_new(Reader::new(shape, &shape.key_names(), None)?, files);
        while let Some(batch) = batches.try_next().await? {
            written.add(shape, &batch)?;
        }
        let written = Arc::new(written.distinct());
        let view = self.narrowed(written.hashes(), written.filter()).await?;
        let reader = with_ids(shape, shape.key_names())?.with_keys(written.clone());
        let old = rows(shape, view.read(reader, view.plan(written.filter()).await?)).await?;
        let doubled = (old.chunk_by(|a, b| a.key == b.key))
            .filter(|rows| rows.len() > 1 && rows.iter().any(|row| taken.contains(row.id)));
        let keys = Keys::new(doubled.map(|rows| rows[0].key).collect(), written.filter().clone());
        Ok((!keys.hashes().is_empty()).then(|| (view, Arc::new(keys))))
    }

    /// Each row has its place in these files for an id.
    fn read_new(&self, reader: Reader, files: &[DataFile]) -> Batches {
        self.table().read(reader, numbered(files)).map_ok(|(_, batch)| batch).boxed()
    }
}

fn with_ids(shape: &Shape, columns: Vec<String>) -> Result<Reader> {
    Reader::new(shape, &[columns, vec![ROW_ID_COLUMN.to_owned()]].concat(), None)
}

/// The rows that a reader [`with_ids`] gives, by key and then by id.
async fn rows(shape: &Shape, mut batches: Batches) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    while let Some(batch) = batches.try_next().await? {
        let values = row_hashes(&batch.columns()[..batch.num_columns() - 1])?;
        let read = key_hashes(shape, &batch)?.into_iter().zip(row_ids(&batch)).zip(values);
        rows.extend(read.map(|((key, id), values)| Row { key, id, values }));
    }
    rows.sort_unstable();
    Ok(rows)
}

/// Each new row replaces an equal one that is taken. A key that has any other new row is left out,
/// since the engine has written it on purpose, and in an order of its own.
fn successors(old: &[Row], new: &[Row], taken: &IdSet) -> Vec<Successor> {
    let taken = old.iter().filter(|row| taken.contains(row.id));
    let mut originals = taken.map(|row| ((row.key, row.values), row.id)).into_group_map();
    let mut follow = |row: &Row| {
        let replaces = originals.get_mut(&(row.key, row.values))?.pop()?;
        Some(Successor { claim: KeySet::claim(row.key), replaces, place: row.id })
    };
    let copies = |rows: &[Row]| rows.iter().rev().map(&mut follow).collect::<Option<Vec<_>>>();
    new.chunk_by(|a, b| a.key == b.key).filter_map(copies).flatten().collect()
}

/// The rows that are newer than a copied one of their key, unless all its rows are equal.
fn overtaken(old: &[Row], successors: &[Successor]) -> IdSet {
    let oldest: HashMap<_, _> =
        successors.iter().map(|it| (it.claim, it.replaces)).into_grouping_map().min();
    let is_newer = |row: &&Row| oldest.get(&KeySet::claim(row.key)).is_some_and(|it| row.id > *it);
    let unequal = (old.chunk_by(|a, b| a.key == b.key))
        .filter(|rows| !rows.iter().map(|row| row.values).all_equal());
    unequal.flatten().filter(is_newer).map(|row| row.id).collect()
}
