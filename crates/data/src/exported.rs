//! Rows for a Parquet file that other programs will read.
//!
//! Parquet has no seconds and no 64-bit dates, and Arrow's writer saves them as bare integers.

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;

use crate::conform::cast;
use crate::extension::map_fields;
use crate::foreign::values_of;

/// The same columns, in types that Parquet has.
pub fn schema(given: &Schema) -> SchemaRef {
    let portable = |field: Field| {
        let kind = match values_of(field.data_type()) {
            DataType::Timestamp(TimeUnit::Second, zone) => {
                DataType::Timestamp(TimeUnit::Millisecond, zone.clone())
            }
            DataType::Time32(TimeUnit::Second) => DataType::Time32(TimeUnit::Millisecond),
            DataType::Date64 => DataType::Date32,
            _ => return field,
        };
        field.with_data_type(kind)
    };
    let fields = Vec::from_iter(given.fields().iter().map(|it| map_fields(it, &portable)));
    Schema::new_with_metadata(fields, given.metadata().clone()).into()
}

/// The same rows, in the types that [`schema`] gave.
pub fn rows(given: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns = given.columns().iter().zip(schema.fields());
    let columns = columns.map(|(it, to)| cast(it, to.data_type())).collect::<Result<_, _>>()?;
    let count = RecordBatchOptions::new().with_row_count(Some(given.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns, &count)
}
