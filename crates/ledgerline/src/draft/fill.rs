//! Writing an upsert's files again, with the values that its rows leave out.
//!
//! Some of its rows are held in memory, and the old rows of their keys stream past them.
//! Appends may have left a key in several rows. They have no order, so they must agree on what is kept.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, StructArray, UInt64Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{concat_batches, filter_record_batch, is_null, nullif, take_record_batch};
use arrow::error::ArrowError;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{
    Batches, Keys, ROW_ID_COLUMN, Reader, Shape, Writer, key_hashes, key_text, row_hashes, row_ids,
};
use ledgerline_format::{ColumnId, DataFile, Field, RowId, Type};

use super::keyed::next_chunk;
use super::omissions::{Omissions, loosened};
use crate::stage::Stager;
use crate::view::Overlay;
use crate::{LiveFile, Plan, Result, TableView, invalid};

pub struct Filler<'a> {
    /// The table, with the earlier writes of the draft.
    view: &'a TableView,
    /// The keys whose committed rows those writes have taken away, though the view still has them.
    taken: &'a [(Arc<Keys>, u32)],
    omissions: &'a Omissions,
    /// For each kind of row, the fields that it keeps.
    kept: Vec<BTreeSet<ColumnId>>,
    /// The columns that any of those lie in.
    columns: Vec<String>,
    loose: Shape,
}

/// The old rows of some keys.
struct OldRows {
    keys: Vec<(u128, RowId)>,
    batches: Batches,
    may_have_values: bool,
}

impl<'a> Filler<'a> {
    pub fn new(
        view: &'a TableView,
        taken: &'a [(Arc<Keys>, u32)],
        omissions: &'a Omissions,
    ) -> Self {
        let kept = omissions.kept_in(view.definition());
        let all = BTreeSet::from_iter(kept.iter().flatten().copied());
        let columns = view.definition().fields.iter().filter(|field| holds_any(field, &all));
        let columns = columns.map(|field| field.name.clone()).collect();
        Self { view, taken, omissions, kept, columns, loose: loosened(view.shape()) }
    }

    /// The files to commit in place of these. They are the same if there is nothing to keep.
    ///
    /// With `only`, they have just the rows of those keys.
    pub async fn fill(
        &self,
        files: &[DataFile],
        only: Option<&Arc<Keys>>,
    ) -> Result<Vec<DataFile>> {
        let may_stay = !self.omissions.lacks_required && only.is_none();
        if self.columns.is_empty() && may_stay {
            return Ok(files.to_vec());
        }
        let stager = Stager::new(self.view.table(), Some(self.view.shape().clone())).await?;
        let mut given = self.read_given(files, only)?;
        let mut writer = stager.writer()?;
        for number in 0.. {
            let (chunk, is_last) = next_chunk(&mut given).await?;
            let rows = concat_batches(self.loose.schema(), &chunk).map_err(invalid)?;
            drop(chunk);
            if self.columns.is_empty() {
                writer.write_shaped(&self.tightened(&rows)?).await?;
            } else {
                let old = self.old_rows(&rows).await?;
                if number == 0 && is_last && !old.may_have_values && may_stay {
                    return Ok(files.to_vec());
                }
                self.write(&rows, old, &mut writer).await?;
            }
            if is_last {
                break;
            }
        }
        writer.finish().await
    }

    fn read_given(&self, files: &[DataFile], only: Option<&Arc<Keys>>) -> Result<Batches> {
        let live = |(file, id): (&DataFile, _)| LiveFile { id, first_row: id, file: file.clone() };
        let files = Vec::from_iter(files.iter().zip(Overlay::FIRST_ID..).map(live));
        // A view that knows them for its own can tell cleanup's work from damage.
        let mut view = self.view.clone();
        view.overlay = Arc::new(Overlay { added: files.clone(), ..Overlay::default() });
        let reader = Reader::new(&self.loose, &self.loose.names(), None)?;
        let reader = only.cloned().into_iter().fold(reader, Reader::with_keys);
        Ok(view.read(reader, Plan { files, ..Plan::default() }))
    }

    /// Reads them once if they fit in memory, and otherwise their keys first.
    async fn old_rows(&self, rows: &RecordBatch) -> Result<OldRows> {
        let keys = [self.loose.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let scan = self.view.get(rows.clone(), Some([&self.columns[..], &keys].concat())).await?;
        let (few, are_all) = next_chunk(&mut scan.stream()).await?;
        let mut values = few.iter().flat_map(|batch| &batch.columns()[..self.columns.len()]);
        let may_have_values = !are_all || values.any(|it| it.null_count() < it.len());
        let again = || stream::iter(few.clone()).map(Ok).boxed();
        let (mut found, batches) = match are_all {
            true => (again(), again()),
            false => (scan.narrow(keys, None)?.stream(), scan.stream()),
        };
        let mut keys = Vec::new();
        while let Some(batch) = found.try_next().await? {
            for (key, id) in key_hashes(&self.loose, &batch)?.into_iter().zip(row_ids(&batch)) {
                let has_it = |(keys, _): &(Arc<Keys>, _)| keys.hashes().binary_search(&key).is_ok();
                if id >= Overlay::FIRST_ID || !self.taken.iter().any(has_it) {
                    keys.push((key, id));
                }
            }
        }
        Ok(OldRows { keys, batches, may_have_values })
    }

    async fn write(&self, rows: &RecordBatch, mut old: OldRows, writer: &mut Writer) -> Result<()> {
        let keys = key_hashes(&self.loose, rows)?;
        let place_of = HashMap::<_, u64>::from_iter(keys.iter().zip(0..));
        let places = old.keys.iter().filter_map(|(key, id)| Some((*id, *place_of.get(key)?)));
        let places = HashMap::<RowId, u64>::from_iter(places);
        let found = HashSet::<u128>::from_iter(old.keys.iter().map(|(key, _)| *key));
        let mut written = (old.keys.len() > found.len()).then(HashMap::new);
        while let Some(batch) = old.batches.try_next().await? {
            let places = Vec::from_iter(row_ids(&batch).map(|id| places.get(&id).copied()));
            let is_replaced = BooleanArray::from_iter(places.iter().map(Option::is_some));
            let mut batch = filter_record_batch(&batch, &is_replaced).map_err(invalid)?;
            batch.remove_column(batch.num_columns() - 1);
            let places = UInt64Array::from_iter_values(places.into_iter().flatten());
            let kinds = places.values().iter().map(|at| self.omissions.kind_of(keys[*at as usize]));
            let kept = Vec::from_iter(kinds.map(|kind| &self.kept[kind]));
            let given = take_record_batch(rows, &places).map_err(invalid)?;
            let mut filled =
                self.combine(&given, &self.loose.conform(&batch)?, &kept).map_err(invalid)?;
            if let Some(written) = &mut written {
                filled = self.without_repeats(&filled, places.values(), written)?;
            }
            writer.write_shaped(&self.tightened(&filled)?).await?;
        }
        let is_new = BooleanArray::from_iter(keys.iter().map(|key| !found.contains(key)));
        let new = filter_record_batch(rows, &is_new).map_err(invalid)?;
        writer.write_shaped(&self.tightened(&new)?).await
    }

    /// Each old row of a key fills the given row once. Leaves the first result, and fails if another
    /// differs. `written` has the hash of that result for each of the given rows' `places` so far.
    fn without_repeats(
        &self,
        filled: &RecordBatch,
        places: &[u64],
        written: &mut HashMap<u64, u64>,
    ) -> Result<RecordBatch> {
        let mut is_first = Vec::new();
        for (row, hash) in row_hashes(filled.columns())?.into_iter().enumerate() {
            let earlier = written.insert(places[row], hash);
            if earlier.is_some_and(|it| it != hash) {
                return Err(invalid(format!(
                    "a key is in several rows of {:?} that differ in what this upsert leaves out: \
                     {}. First upsert every column of that key, or delete it",
                    self.view.table().name(),
                    key_text(&self.loose, filled, row).unwrap_or_default()
                )));
            }
            is_first.push(earlier.is_none());
        }
        filter_record_batch(filled, &is_first.into()).map_err(invalid)
    }

    fn combine(
        &self,
        given: &RecordBatch,
        old: &RecordBatch,
        kept: &[&BTreeSet<ColumnId>],
    ) -> Result<RecordBatch, ArrowError> {
        let pairs = given.columns().iter().zip(old.columns());
        let columns = self.loose.definition().fields.iter().zip(pairs);
        let columns = columns.map(|(field, (given, old))| combine(field, given, old, kept));
        RecordBatch::try_new(given.schema(), columns.collect::<Result<_, _>>()?)
    }

    fn tightened(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        self.view.shape().conform(rows).map_err(|error| {
            invalid(format!("a required column is missing, and has no old value to keep: {error}"))
        })
    }
}

pub fn holds_any(field: &Field, ids: &BTreeSet<ColumnId>) -> bool {
    ids.contains(&field.id)
        || matches!(&field.kind, Type::Struct(all) if all.iter().any(|it| holds_any(it, ids)))
}

/// One field of some rows: its old value in those that keep it, and otherwise what was given.
pub fn combine(
    field: &Field,
    given: &ArrayRef,
    old: &ArrayRef,
    kept: &[&BTreeSet<ColumnId>],
) -> Result<ArrayRef, ArrowError> {
    let keeps = BooleanArray::from_iter(kept.iter().map(|fields| fields.contains(&field.id)));
    if keeps.true_count() == keeps.len() {
        return Ok(old.clone());
    }
    let mut given = given.clone();
    if let Type::Struct(members) = &field.kind {
        let (fields, parts, nulls) = given.as_struct().clone().into_parts();
        let (was_null, old) = (is_null(old)?, old.as_struct().columns());
        let parts = members.iter().zip(parts.iter().zip(old));
        let parts =
            parts.map(|(it, (given, old))| combine(it, given, &nullif(old, &was_null)?, kept));
        given = Arc::new(StructArray::try_new(fields, parts.collect::<Result<_, _>>()?, nulls)?);
    }
    if keeps.true_count() == 0 { Ok(given) } else { zip(&keeps, old, &given) }
}
