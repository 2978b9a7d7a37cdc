//! Sorting by lists and structs.
//!
//! The sorter encodes its keys in memory that it has not set aside, and a list of small values then
//! takes ten times its length. So such keys are encoded beforehand, as a column that it does count.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{SortOptions, take_record_batch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::Batches;

use crate::invalid;

/// Rows are encoded about so many bytes at a time, or one batch could outgrow the sorter's memory.
const PIECE_BYTES: usize = 64 << 10;

/// Adds a last column, which orders rows as some of their columns do.
#[derive(Clone)]
pub struct Encoder {
    converter: Arc<RowConverter>,
    places: Vec<usize>,
    pub schema: SchemaRef,
    pub column: String,
}

impl Encoder {
    /// None if the sorter can be left to encode these columns, or to refuse them.
    pub fn new(schema: &Schema, columns: &[String]) -> Option<Self> {
        let places: Vec<_> =
            columns.iter().map(|name| schema.index_of(name).ok()).collect::<Option<_>>()?;
        let types = || places.iter().map(|place| schema.field(*place).data_type());
        types().find(|kind| kind.is_nested())?;
        let order = SortOptions::default().nulls_last();
        let keys = types().map(|kind| SortField::new_with_options(kind.clone(), order));
        let converter = Arc::new(RowConverter::new(keys.collect()).ok()?);
        // Longer than the name of any other column.
        let column = "k".repeat(schema.fields().iter().map(|it| it.name().len()).max()? + 1);
        let key = Arc::new(Field::new(&column, DataType::Binary, false));
        let fields = Vec::from_iter(schema.fields().iter().cloned().chain([key]));
        Some(Self { converter, places, schema: Arc::new(Schema::new(fields)), column })
    }

    pub fn encode(&self, batches: Batches) -> Batches {
        let encoder = self.clone();
        let pieces = move |batch: RecordBatch| {
            let (encoder, rows) = (encoder.clone(), batch.num_rows());
            let step = (rows * PIECE_BYTES / batch.get_array_memory_size().max(1)).max(1);
            stream::iter((0..rows).step_by(step)).map(move |first| {
                let piece = (first..rows.min(first + step)).map(|row| row as u32).collect();
                encoder.encode_piece(&batch, &piece).map_err(invalid)
            })
        };
        batches.map_ok(pieces).try_flatten().boxed()
    }

    /// It copies the rows, since a slice would be counted at the size of its whole batch.
    fn encode_piece(
        &self,
        batch: &RecordBatch,
        rows: &UInt32Array,
    ) -> Result<RecordBatch, ArrowError> {
        let (_, mut columns, _) = take_record_batch(batch, rows)?.into_parts();
        let keys = Vec::from_iter(self.places.iter().map(|place| columns[*place].clone()));
        columns.push(Arc::new(self.converter.convert_columns(&keys)?.try_into_binary()?));
        RecordBatch::try_new(self.schema.clone(), columns)
    }
}
