//! Rows in the types that an engine has.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use futures::StreamExt;
use itertools::Itertools;
use ledgerline::{Batches, Result, Shape, TableOptions};
use ledgerline_data::{define, uuids};

use crate::failure::invalid;

/// How one wanted column is made.
struct Column {
    from: usize,
    field: FieldRef,
    /// Unless it has its type already: that with UUIDs as text, and a table of this column alone.
    cast: Option<(DataType, Shape)>,
}

impl Column {
    fn new(given: &Schema, wanted: &Field) -> Result<Self> {
        let missing = |_| invalid(format!("these rows have no column {:?}", wanted.name()));
        let from = given.index_of(wanted.name()).map_err(missing)?;
        let field = given.fields()[from].clone();
        if field.data_type() == wanted.data_type() {
            return Ok(Self { from, field, cast: None });
        }
        let alone = define(&Schema::new(vec![wanted.clone()]), &TableOptions::default())?;
        let (spelt, shape) = (uuids::as_text(&field).data_type().clone(), Shape::new(alone.into()));
        Ok(Self { from, field: shape.schema().fields()[0].clone(), cast: Some((spelt, shape)) })
    }

    fn of(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let values = batch.column(self.from);
        let Some((spelt, shape)) = &self.cast else { return Ok(values.clone()) };
        shape.conform_column(self.field.name(), &uuids::spelt(values, spelt).map_err(invalid)?)
    }
}

/// Picks columns by name, and casts them as an append would: exactly, or not at all.
pub fn cast(given: &Schema, wanted: &Schema, batches: Batches) -> Result<(Arc<Schema>, Batches)> {
    let columns: Vec<_> = wanted.fields().iter().map(|it| Column::new(given, it)).try_collect()?;
    let schema = Arc::new(Schema::new(Vec::from_iter(columns.iter().map(|it| it.field.clone()))));
    let shown = schema.clone();
    let convert = move |batch: Result<RecordBatch>| {
        let batch = batch?;
        let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        let arrays = columns.iter().map(|it| it.of(&batch)).try_collect()?;
        RecordBatch::try_new_with_options(schema.clone(), arrays, &rows).map_err(invalid)
    };
    Ok((shown, batches.map(convert).boxed()))
}
