//! The index that pandas saves in no column.
//!
//! It keeps evenly spaced numbers, such as consecutive ids, only in a schema's metadata. If such an
//! index has a name, it is data.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use ledgerline_format::Error;
use serde_json::Value;

use crate::invalid;

/// A named index that is in none of a schema's columns.
#[derive(Clone, Debug)]
pub struct RangeIndex {
    /// The name of the column that it stands for.
    pub name: String,
    /// None if they are no 64-bit integers.
    start_stop_step: Option<(i64, i64, i64)>,
}

impl RangeIndex {
    /// That of a schema, if it has one.
    pub fn of(schema: &Schema) -> Option<Self> {
        let text = schema.metadata().get("pandas").filter(|it| it.contains("\"range\""))?;
        let pandas: Value = serde_json::from_str(text).ok()?;
        let index = pandas["index_columns"].as_array()?.iter().find(|it| it["kind"] == "range")?;
        let name = match &index["name"] {
            Value::Null => return None,
            Value::String(name) => name.clone(),
            other => other.to_string(),
        };
        let [start, stop, step] = ["start", "stop", "step"].map(|it| index[it].as_i64());
        let start_stop_step = (|| Some((start?, stop?, step.filter(|it| *it != 0)?)))();
        let is_hidden = !name.is_empty() && schema.column_with_name(&name).is_none();
        is_hidden.then_some(Self { name, start_stop_step })
    }

    /// Fails if rows with this schema have one.
    pub fn refuse(schema: &Schema) -> Result<(), Error> {
        Self::of(schema).map_or(Ok(()), |it| Err(it.lost_from_rows()))
    }

    /// The error for rows in memory, which may have been sorted or filtered since pandas wrote them.
    pub fn lost_from_rows(self) -> Error {
        invalid(format!(
            "pandas kept the index {:?} of these rows in no column: give them as a pandas frame, \
             or leave it out with replace_schema_metadata()",
            self.name
        ))
    }

    /// The error for a file that is to be read where it lies.
    pub fn lost_from_file(self, file: &str) -> Error {
        invalid(format!(
            "pandas kept the index {:?} of {file} in no column: append the file's rows instead, \
             or save it again with index=True",
            self.name
        ))
    }

    /// All the rows of its file, in their order, with the index as a last column.
    ///
    /// A file that pyarrow has sorted keeps the note, and nothing tells it from one that was not. So
    /// several rows are refused, unless the user says that the file `is_in_order`.
    pub fn added_to(
        self,
        mut rows: impl RecordBatchReader + Send,
        is_in_order: bool,
    ) -> Result<impl RecordBatchReader + Send, ArrowError> {
        let column = Arc::new(Field::new(&self.name, DataType::Int64, true));
        let fields = Vec::from_iter(rows.schema().fields().iter().cloned().chain([column]));
        let schema = SchemaRef::new(Schema::new(fields));
        let name = self.name.clone();
        let misfit = move || {
            ArrowError::SchemaError(format!(
                "the index {name:?} that pandas noted is of other rows"
            ))
        };
        let (start, stop, step) = self.start_stop_step.ok_or_else(&misfit)?;
        let mut ids = std::iter::successors(Some(start), move |id| id.checked_add(step))
            .take_while(move |id| stop.cmp(id) == step.cmp(&0));
        if !is_in_order && ids.clone().nth(1).is_some() {
            return Err(ArrowError::SchemaError(format!(
                "pandas kept the index {:?} in no column, so it fits the rows only if nothing has \
                 sorted them since: if so, pass --trust-pandas-index, or else save the frame again \
                 with index=True",
                self.name
            )));
        }
        let whole = schema.clone();
        let mut next = move || {
            let Some(batch) = rows.next().transpose()? else {
                return ids.next().map_or(Ok(None), |_| Err(misfit()));
            };
            let ids = Int64Array::from(Vec::from_iter(ids.by_ref().take(batch.num_rows())));
            if ids.len() < batch.num_rows() {
                return Err(misfit());
            }
            RecordBatch::try_new(whole.clone(), [batch.columns(), &[Arc::new(ids)]].concat())
                .map(Some)
        };
        Ok(RecordBatchIterator::new(std::iter::from_fn(move || next().transpose()), schema))
    }
}
