//! Rows that are uploaded and not yet committed.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_bucket::Hedging;
use ledgerline_data::evolve::all_fields;
use ledgerline_data::{
    Folder, Predicate, Shape, WriteOptions, Writer, key_hashes, narrowed, slices,
};
use ledgerline_format::codec;
use ledgerline_format::{DataFile, KeySet, Location, Premise};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::destination::layout_of;
use crate::draft::omissions::{Missing, Omissions, loosened};
use crate::draft::premise::rounded;
use crate::draft::staged::StagedKeys;
use crate::grown::{Gathered, Grown};
use crate::{Expression, Result, Rows, Table, TableId, invalid};

const LOOKS_AT_ONCE: usize = 64;
/// A write of up to this much sends its files with its commit. A longer one gains little by that.
pub(crate) const MOST_ENCLOSED_BYTES: u64 = 256 << 10;
/// An append lists its keys up to this many. Every reader fetches them, so they must be a small part of it.
pub(crate) const MOST_LISTED_KEYS: usize = 16;

/// An append or a change by key that is ready to be committed to one table, once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staged {
    /// The table.
    pub table: TableId,
    /// The files.
    pub files: Vec<DataFile>,
    /// The handle on a lake that uploaded them, which need not look for them again.
    #[serde(default)]
    pub(crate) by: Option<u64>,
    /// The keys of their rows, if the table has a key and they are few.
    #[serde(default)]
    pub keys: Option<KeySet>,
    /// Present if it is a change by key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) by_key: Option<StagedKeys>,
    /// Present if its files have columns that its commit must add or widen.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) grown: Option<Grown>,
    /// What its commit must find true of the table's definition.
    #[serde(default, skip_serializing_if = "Premise::is_empty")]
    pub(crate) premise: Premise,
    /// Present if it was staged for a replace: the [layout](layout_of) that its files have. Until that
    /// is saved, another change of the table may give the same ids to other columns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) layout: Option<u64>,
}

/// A change by key or of columns has a kind of its own, so that no older release takes it for a plain append.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct StagedChanges(Staged);

codec::kinds!(b'W' => Staged, b'w' => StagedChanges);

impl Staged {
    /// Files that this table's handle has uploaded.
    pub(crate) fn of(table: &Table, files: Vec<DataFile>) -> Self {
        let (by, premise) = (Some(table.lake.handle()), Premise::default());
        let (keys, by_key, grown, layout) = Default::default();
        Self { table: table.id, files, by, keys, by_key, grown, premise, layout }
    }

    /// How many rows it holds.
    pub fn rows(&self) -> u64 {
        self.files.iter().map(|file| file.rows).fold(0, u64::saturating_add)
    }

    /// A form to send to the process that commits.
    pub fn to_bytes(&self) -> Bytes {
        match self.by_key.is_some() || self.grown.is_some() {
            true => codec::encode(&StagedChanges(self.clone())),
            false => codec::encode(self),
        }
    }

    /// Reads what [`Self::to_bytes`] gave.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let decoded = match codec::decode(bytes) {
            Err(codec::DecodeError::WrongKind) => codec::decode(bytes).map(|StagedChanges(it)| it),
            decoded => decoded,
        };
        decoded.map_err(|error| invalid(format!("this is no staged write: {error}")))
    }
}

impl Table {
    /// Fails unless these rows were uploaded to this lake. A copy of it has tables with the same ids.
    ///
    /// Rows that were staged for a replace are refused until that very replace has been saved.
    pub(crate) async fn check_staged(&self, staged: &[Staged]) -> Result<()> {
        let layouts = || staged.iter().filter(|it| it.table == self.id).filter_map(|it| it.layout);
        if layouts().next().is_some() {
            let saved = layout_of(&*Box::pin(self.definition()).await?);
            if layouts().any(|it| it != saved) {
                return Err(invalid(format!(
                    "these rows were staged for a replace of {:?} that has not been saved: give \
                     them to its `create`, or stage them again",
                    self.name
                )));
            }
        }
        let others =
            staged.iter().filter(|it| it.table == self.id && it.by != Some(self.lake.handle()));
        let looks = Vec::from_iter(others.flat_map(|it| &it.files).map(|file| self.look_for(file)));
        stream::iter(looks).buffer_unordered(LOOKS_AT_ONCE).try_collect().await
    }

    async fn look_for(&self, file: &DataFile) -> Result<()> {
        let elsewhere =
            || invalid(format!("these rows were not staged for {:?} in this lake", self.name));
        let (Location::Own(name), Some(key)) = (&file.location, file.location.key(self.id)) else {
            return Err(elsewhere());
        };
        if file.within.is_some() {
            return Err(elsewhere());
        }
        let last_byte = file.bytes.saturating_sub(1)..file.bytes;
        let found = self.lake.logs().objects().get(&key, Some(last_byte), Hedging::Normal).await?;
        if found.is_some_and(|found| !found.bytes.is_empty()) {
            return Ok(());
        }
        // Cleanup may have taken it. Then the log refuses it too, and says why.
        let state = &self.head().await?.state;
        let is_refused = name.stamp < state.fence.stamp || state.table.has_committed(*name);
        if is_refused { Ok(()) } else { Err(elsewhere()) }
    }
}

/// Uploads a user's rows.
#[derive(Clone)]
pub(crate) struct Stager {
    pub table: Table,
    folder: Folder,
    pub shape: Shape,
    /// Whether the shape is only the last one seen, so that rows may fit a newer one.
    may_be_stale: bool,
    may_enclose: bool,
    /// Present if the shape is not saved yet.
    pub grown: Option<Grown>,
    /// Whether any rows or keys have gone by the shape.
    is_used: bool,
    /// What they have taken from it. Its clones add to the same one.
    pub premise: Arc<Mutex<Premise>>,
}

impl Stager {
    /// Without a shape to keep to, takes the last one seen, so that a warm handle reads nothing.
    pub async fn new(table: &Table, fixed: Option<Shape>) -> Result<Self> {
        let may_be_stale = fixed.is_none();
        let shape = async {
            match fixed {
                Some(shape) => Ok(shape),
                None => table.lake.writer().definition(table.id).await.map(Shape::new),
            }
        };
        let (shape, folder) = futures::try_join!(shape, table.lake.folder(table.id))?;
        shape.definition().check_writable()?;
        Ok(Self {
            table: table.clone(),
            folder,
            shape,
            may_be_stale,
            may_enclose: true,
            grown: None,
            is_used: false,
            premise: Arc::default(),
        })
    }

    /// For rows that another handle may commit. It reads the definition, since no refusal would
    /// tell this one of a change.
    pub async fn for_others(table: &Table) -> Result<Self> {
        let shape = Shape::new(table.definition().await?);
        Ok(Self::new(table, Some(shape)).await?.uploading())
    }

    /// Has it keep to a definition that may not be saved yet.
    pub fn growing(self, grown: Grown) -> Self {
        let shape = grown.shape();
        Self { shape, may_be_stale: false, grown: Some(grown).filter(Grown::is_new), ..self }
    }

    /// Takes up the columns of rows that [ask for it](Rows::merge_schema), but for `deleted`.
    pub async fn merging(self, mut rows: Rows, deleted: Option<&str>) -> Result<(Self, Rows)> {
        if !rows.merges_schema {
            return Ok((self, rows));
        }
        let gathered = Box::pin(Gathered::of(&mut rows, deleted)).await?;
        let start = match self.grown.clone() {
            Some(grown) => grown,
            // By an older one, it would write to a column that was dropped, and not add that again.
            None if self.may_be_stale => Grown::of(Box::pin(self.table.definition()).await?),
            None => Grown::of(self.shape.definition().clone()),
        };
        let grown = start.with(&gathered.columns)?;
        self.premise.lock().extend(gathered.premise(&grown, rows.missing));
        let stager = self.growing(grown);
        let rows = gathered.rows(stager.shape.clone()).missing(rows.missing);
        Ok((stager, rows))
    }

    /// Has even the smallest files uploaded.
    pub fn uploading(self) -> Self {
        Self { may_enclose: false, ..self }
    }

    /// `inspect` sees every row, in the table's shape, before it is written.
    pub async fn stage(
        self,
        rows: Rows,
        inspect: impl FnMut(&Shape, &RecordBatch) -> Result<()> + Send,
    ) -> Result<Staged> {
        let (stager, rows) = self.merging(rows.missing(Missing::Null), None).await?;
        Ok(stager.stage_by_key(rows, inspect).await?.0)
    }

    /// The same, and notes what the rows leave out if that is to be kept.
    pub async fn stage_by_key(
        mut self,
        Rows { mut batches, missing, .. }: Rows,
        mut inspect: impl FnMut(&Shape, &RecordBatch) -> Result<()> + Send,
    ) -> Result<(Staged, Arc<Omissions>)> {
        let (mut writer, mut files) = (self.writer()?, Vec::new());
        let (mut omissions, is_unchecked) = (Omissions::default(), self.may_be_stale);
        let mut keys = (!self.shape.definition().key.is_empty()).then(Vec::new);
        while let Some(batch) = batches.try_next().await? {
            for mut slice in slices(&batch) {
                let keeps = missing == Missing::Keep;
                let notes = keeps.then(|| Omissions::take_notes(&self.shape, &mut slice)).flatten();
                let mut shaped = self.shape.conform(&slice);
                if shaped.is_err() && self.may_be_stale {
                    self.refresh().await?;
                    files = std::mem::replace(&mut writer, self.writer()?).finish().await?;
                    shaped = self.shape.conform(&slice);
                }
                let lacked_required = omissions.lacks_required;
                let kinds = keeps.then(|| omissions.classify(&self.shape, &slice, notes.as_ref()));
                if omissions.lacks_required && !lacked_required {
                    (self.shape, self.may_be_stale) = (loosened(&self.shape), false);
                    files.extend(std::mem::replace(&mut writer, self.writer()?).finish().await?);
                    shaped = self.shape.conform(&slice);
                }
                let shaped = shaped?;
                if was_rounded_in_vain(&slice, &shaped) {
                    let version = Box::pin(self.table.version()).await?;
                    return Err(crate::Error::conflict(
                        self.table.name(),
                        version,
                        crate::Reason::Definition,
                    ));
                }
                self.note_use(&slice, &shaped);
                omissions.remember(&self.shape, &shaped, kinds.unwrap_or_default())?;
                inspect(&self.shape, &shaped)?;
                keys.take_if(|keys| keys.len() + shaped.num_rows() > MOST_LISTED_KEYS);
                if let Some(keys) = &mut keys {
                    keys.extend(key_hashes(&self.shape, &shaped)?.into_iter().map(KeySet::claim));
                }
                writer.write_shaped(&shaped).await?;
            }
        }
        files.extend(writer.finish().await?);
        let keys = keys.map(KeySet::from_iter);
        if is_unchecked {
            let definition = self.shape.definition();
            let ids = all_fields(&definition.fields).into_iter().map(|field| field.id);
            let filled =
                ids.filter(|id| files.iter().any(|it| definition.may_be_filled_in(*id, it)));
            self.premise.lock().filled.extend(filled);
        }
        let (grown, premise) = (self.grown, self.premise.lock().clone());
        let staged = Staged { keys, by: None, grown, premise, ..Staged::of(&self.table, files) };
        Ok((staged, Arc::new(omissions)))
    }

    /// Stages the rows of an overwrite, which must all lie in its range. Gives that range too.
    pub async fn stage_within(
        self,
        range: Option<Expression>,
        rows: Rows,
    ) -> Result<(Staged, Option<Predicate>)> {
        let (stager, rows) = self.merging(rows.missing(Missing::Null), None).await?;
        let now = stager.table.lake.logs().objects().now();
        let range = range.map(|range| range.condition(&stager.shape, now)).transpose()?;
        let check = |_: &_, batch: &_| require_within(range.as_ref(), batch);
        Ok((stager.stage(rows, check).await?, range))
    }

    /// The key's columns of a user's rows, in the table's types.
    pub async fn keys_of(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let mut keys = self.shape.conform_key(batch);
        if keys.is_err() && self.may_be_stale {
            self.refresh().await?;
            keys = self.shape.conform_key(batch);
        }
        let names = batch.schema_ref().fields().iter().map(|field| field.name());
        let columns = &self.shape.definition().fields;
        let unknown = names.filter(|name| columns.iter().all(|column| column.name != **name));
        self.premise.lock().no_key.extend(unknown.cloned());
        keys.inspect(|keys| self.note_use(batch, keys))
    }

    /// Takes up the latest shape. The rows so far stay as they are, so their names must mean the same in it.
    async fn refresh(&mut self) -> Result<()> {
        let names_of = self.is_used.then(|| self.shape.definition().revision);
        self.premise.lock().extend(Premise { names_of, ..Premise::default() });
        (self.shape, self.may_be_stale) = (Shape::new(self.table.definition().await?), false);
        Ok(())
    }

    /// Notes that some rows were fitted to the shape.
    fn note_use(&mut self, given: &RecordBatch, shaped: &RecordBatch) {
        let is_saved = |id: &_| self.grown.as_ref().is_none_or(|it| *id < it.saved.next_column);
        let rounded = rounded(&self.shape, given, shaped).into_iter().filter(is_saved);
        self.premise.lock().rounded.extend(rounded);
        self.is_used = true;
    }

    pub fn writer(&self) -> Result<Writer> {
        let mut options = WriteOptions::of(self.shape.definition())?;
        if self.may_enclose && self.shape.definition().wants_enclosed_files() {
            options.enclosed_bytes = MOST_ENCLOSED_BYTES;
        }
        Writer::new(self.folder.clone(), self.shape.clone(), options)
    }
}

pub(crate) fn require_within(range: Option<&Predicate>, rows: &RecordBatch) -> Result<()> {
    match range {
        Some(range) if !range.holds_for(rows)? => {
            Err(invalid(format!("some of the new rows lie outside what they overwrite, {range}")))
        }
        _ => Ok(()),
    }
}

/// Whether their writer has cast some rows for a column that has since been widened.
fn was_rounded_in_vain(given: &RecordBatch, shaped: &RecordBatch) -> bool {
    given.schema_ref().fields().iter().filter(|it| narrowed::is_marked(it)).any(|column| {
        let now = shaped.column_by_name(column.name());
        now.is_some_and(|now| narrowed::is_widened(column.data_type(), now.data_type()))
    })
}
