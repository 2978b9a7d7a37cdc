//! Parquet's old 96-bit timestamps, which Spark and Hive still write.
//!
//! Arrow reads them as nanoseconds, and those wrap around outside the years 1677 to 2262. Such
//! tables often hold 9999-12-31, so they are read as microseconds, as Spark itself does.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, TimeUnit};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::Type as Physical;
use parquet::errors::Result;

/// Changes nothing if the file has no such column, or says itself which unit it was written from.
pub fn int96_as_microseconds(read: ArrowReaderMetadata) -> Result<ArrowReaderMetadata> {
    let leaves = read.parquet_schema().columns().iter();
    let mut are_int96 = leaves.map(|leaf| leaf.physical_type() == Physical::INT96);
    let mut notes = read.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    if !are_int96.clone().any(|is| is) || notes.any(|note| note.key == ARROW_SCHEMA_META_KEY) {
        return Ok(read);
    }
    let fields = read.schema().fields().iter().map(|field| retype(field, &mut are_int96));
    let schema = Schema::new(Fields::from_iter(fields));
    let options = ArrowReaderOptions::new().with_schema(Arc::new(schema));
    ArrowReaderMetadata::try_new(read.metadata().clone(), options)
}

/// Takes one answer from `are_int96` for each leaf, in the file's order.
fn retype(field: &FieldRef, are_int96: &mut impl Iterator<Item = bool>) -> FieldRef {
    let kind = match field.data_type() {
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(|field| retype(field, are_int96)).collect())
        }
        DataType::List(item) => DataType::List(retype(item, are_int96)),
        DataType::Map(entries, is_sorted) => DataType::Map(retype(entries, are_int96), *is_sorted),
        _ if are_int96.next() == Some(true) => DataType::Timestamp(TimeUnit::Microsecond, None),
        other => other.clone(),
    };
    Arc::new(Field::clone(field).with_data_type(kind))
}
