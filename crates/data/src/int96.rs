//! Parquet's old 96-bit timestamps, which Spark and Hive still write.
//!
//! Arrow reads them as nanoseconds, and those wrap around outside the years 1677 to 2262. Such
//! tables often hold 9999-12-31, so they are read as microseconds, as Spark itself does.
//! Hive and Impala may write nanoseconds, so a file's values are looked at before it is taken in.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, TimeUnit};
use itertools::Itertools;
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::Type as Physical;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{Int96, Int96Type};
use parquet::errors::Result;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;

const ROWS_AT_ONCE: usize = 8192;

/// Changes nothing if the file has no such column, or says itself which unit it was written from.
pub fn int96_as_microseconds(read: ArrowReaderMetadata) -> Result<ArrowReaderMetadata> {
    if rounded_leaves(&read).is_empty() {
        return Ok(read);
    }
    let leaves = read.parquet_schema().columns().iter();
    let mut are_int96 = leaves.map(|leaf| leaf.physical_type() == Physical::INT96);
    let fields = read.schema().fields().iter().map(|field| retype(field, &mut are_int96));
    let schema = Schema::new(Fields::from_iter(fields));
    let options = ArrowReaderOptions::new().with_schema(Arc::new(schema));
    ArrowReaderMetadata::try_new(read.metadata().clone(), options)
}

/// The leaves that [`int96_as_microseconds`] changes.
pub fn rounded_leaves(read: &ArrowReaderMetadata) -> Vec<usize> {
    let mut notes = read.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    let has_units = notes.any(|note| note.key == ARROW_SCHEMA_META_KEY);
    let leaves = read.parquet_schema().columns().iter();
    leaves.positions(|leaf| !has_units && leaf.physical_type() == Physical::INT96).collect()
}

/// Which units hold every one of some times.
#[derive(Clone, Copy, Debug)]
pub struct Fit {
    pub microseconds: bool,
    pub nanoseconds: bool,
}

impl Fit {
    /// That of no times at all.
    pub const ANY: Self = Self { microseconds: true, nanoseconds: true };

    /// Takes in these leaves of a row group.
    pub fn see(
        &mut self,
        file: &Arc<impl ChunkReader + 'static>,
        group: &RowGroupMetaData,
        leaves: &[usize],
    ) -> Result<()> {
        for column in leaves.iter().map(|leaf| group.column(*leaf)) {
            let rows = group.num_rows().unsigned_abs() as usize;
            let pages = Box::new(SerializedPageReader::new(file.clone(), column, rows, None)?);
            let mut reader = ColumnReaderImpl::<Int96Type>::new(column.column_descr_ptr(), pages);
            loop {
                let (mut defined, mut repeated, mut times) = (Vec::new(), Vec::new(), Vec::new());
                let levels = (Some(&mut defined), Some(&mut repeated));
                if reader.read_records(ROWS_AT_ONCE, levels.0, levels.1, &mut times)?.2 == 0 {
                    break;
                }
                times.iter().for_each(|time| self.see_one(time));
            }
        }
        Ok(())
    }

    fn see_one(&mut self, time: &Int96) {
        // Both counts wrap around, but by as much.
        let rest = time.to_nanos().wrapping_sub(time.to_micros().wrapping_mul(1000));
        self.microseconds &= rest == 0;
        self.nanoseconds &=
            i128::from(time.to_micros()) * 1000 + i128::from(rest) == time.to_nanos().into();
    }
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
