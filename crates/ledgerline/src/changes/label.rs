//! The three columns that say what became of each row, and in which commit.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, RecordBatch, StringArray, TimestampMicrosecondArray, UInt64Array, new_null_array,
};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use ledgerline_data::{Shape, key_hashes};
use ledgerline_format::{KeyHashes, Mark};

use super::Changes;
use crate::{Result, invalid};

const COLUMNS: [&str; 3] = ["_change_type", "_commit_version", "_commit_timestamp"];

pub(super) fn check_names(shape: &Shape) -> Result<()> {
    COLUMNS.iter().find(|name| shape.column(name).is_ok()).map_or(Ok(()), |name| {
        Err(invalid(format!("changes have a column {name:?} of their own: rename the table's")))
    })
}

/// Without old rows, a deleted key is null in the table's other columns.
pub(super) fn schema(shape: &Shape, old_rows: bool) -> SchemaRef {
    let time = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let added = COLUMNS.into_iter().zip([DataType::Utf8, DataType::UInt64, time]);
    let added = added.map(|(name, kind)| Arc::new(Field::new(name, kind, false)));
    let key = shape.key_names();
    let loosen = |field: &FieldRef| match old_rows || key.is_empty() || key.contains(field.name()) {
        true => field.clone(),
        false => Arc::new(Field::clone(field).with_nullable(true)),
    };
    Arc::new(Schema::new(Vec::from_iter(shape.schema().fields().iter().map(loosen).chain(added))))
}

/// Which rows of a commit are the two sides of an update.
#[derive(Clone)]
pub(super) enum Updated {
    None,
    All,
    Keys(Arc<HashSet<u128>>),
}

/// The keys of a change by key, and which of them its rows have had so far.
///
/// Its transaction may also have appended rows, with any keys. Only a key's first row replaces others.
pub(super) struct Upserts {
    keys: KeyHashes,
    is_met: Vec<bool>,
}

impl Upserts {
    pub fn new(keys: KeyHashes) -> Self {
        Self { is_met: vec![false; keys.as_slice().len()], keys }
    }

    /// Says which of the commit's next rows are upserts.
    pub fn meet(&mut self, shape: &Shape, batch: &RecordBatch) -> Result<Vec<bool>> {
        let is_first = |hash| {
            let found = self.keys.as_slice().binary_search(&hash);
            found.is_ok_and(|at| !std::mem::replace(&mut self.is_met[at], true))
        };
        Ok(key_hashes(shape, batch)?.into_iter().map(is_first).collect())
    }

    /// The keys that no row has had.
    pub fn unmet(self) -> Vec<u128> {
        let keys = self.keys.as_slice().iter().zip(self.is_met);
        keys.filter(|(_, is_met)| !is_met).map(|(key, _)| *key).collect()
    }
}

impl Changes {
    pub(super) fn label(
        &self,
        batch: RecordBatch,
        mark: Mark,
        updated: &Updated,
        is_old: bool,
    ) -> Result<RecordBatch> {
        let kind = |is_update| match (is_update, is_old) {
            (false, false) => "insert",
            (false, true) => "delete",
            (true, true) => "update_preimage",
            (true, false) => "update_postimage",
        };
        let kinds = match updated {
            Updated::None => StringArray::new_repeated(kind(false), batch.num_rows()),
            Updated::All => StringArray::new_repeated(kind(true), batch.num_rows()),
            Updated::Keys(keys) => {
                let hashes = key_hashes(&self.shape, &batch)?;
                StringArray::from_iter_values(hashes.iter().map(|it| kind(keys.contains(it))))
            }
        };
        self.labelled(batch.columns(), kinds, mark)
    }

    /// The new rows of a change by key, if old rows are not wanted.
    pub(super) fn label_upserts(
        &self,
        batch: RecordBatch,
        mark: Mark,
        upserts: &mut Upserts,
    ) -> Result<RecordBatch> {
        let kinds = upserts.meet(&self.shape, &batch)?.into_iter();
        let kinds = kinds.map(|is_upsert| if is_upsert { "upsert" } else { "insert" });
        self.labelled(batch.columns(), StringArray::from_iter_values(kinds), mark)
    }

    /// The keys that it deletes.
    pub(super) fn label_deleted(&self, keys: &RecordBatch, mark: Mark) -> Result<RecordBatch> {
        let rows = keys.num_rows();
        let column = |field: &FieldRef| match keys.column_by_name(field.name()) {
            Some(column) => column.clone(),
            None => new_null_array(field.data_type(), rows),
        };
        let columns = Vec::from_iter(self.shape.schema().fields().iter().map(column));
        self.labelled(&columns, StringArray::new_repeated("delete", rows), mark)
    }

    fn labelled(
        &self,
        columns: &[ArrayRef],
        kinds: StringArray,
        mark: Mark,
    ) -> Result<RecordBatch> {
        let kinds: ArrayRef = Arc::new(kinds);
        let rows = kinds.len();
        let added: [ArrayRef; 3] = [
            kinds,
            Arc::new(UInt64Array::from_value(mark.version, rows)),
            Arc::new(TimestampMicrosecondArray::from_value(mark.time.0, rows).with_timezone("UTC")),
        ];
        RecordBatch::try_new(self.schema.clone(), [columns, &added].concat()).map_err(invalid)
    }
}
