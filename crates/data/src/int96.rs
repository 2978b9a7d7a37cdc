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
use parquet::data_type::{self, Int96, Int96Type};
use parquet::errors::Result;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;

use crate::text::parts_of;

const ROWS_AT_ONCE: usize = 8192;

/// Changes nothing if the file has no such column, or says itself which unit it was written from.
pub fn int96_as_microseconds(read: ArrowReaderMetadata) -> Result<ArrowReaderMetadata> {
    int96_as(read, TimeUnit::Microsecond, &Fields::empty())
}

/// The same in any unit. Such times do not say whether they are instants, so each takes the zone of
/// the field of `table` that has its name.
pub fn int96_as(
    read: ArrowReaderMetadata,
    unit: TimeUnit,
    table: &Fields,
) -> Result<ArrowReaderMetadata> {
    if rounded_leaves(&read).is_empty() {
        return Ok(read);
    }
    let leaves = read.parquet_schema().columns().iter();
    let mut units = leaves.map(|leaf| (leaf.physical_type() == Physical::INT96).then_some(unit));
    let fields = retype_all(read.schema().fields(), table, &mut units);
    let schema = Schema::new_with_metadata(fields, read.schema().metadata().clone());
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
        let see = |leaf: &usize| each_value::<Int96Type>(file, group, *leaf, |it| self.see_one(it));
        leaves.iter().try_for_each(see)
    }

    fn see_one(&mut self, time: &Int96) {
        // Both counts wrap around, but by as much.
        let rest = time.to_nanos().wrapping_sub(time.to_micros().wrapping_mul(1000));
        self.microseconds &= rest == 0;
        self.nanoseconds &=
            i128::from(time.to_micros()) * 1000 + i128::from(rest) == time.to_nanos().into();
    }
}

/// Visits the values of one leaf in a row group as they are stored, without the nulls.
pub fn each_value<T: data_type::DataType>(
    file: &Arc<impl ChunkReader + 'static>,
    group: &RowGroupMetaData,
    leaf: usize,
    mut visit: impl FnMut(&T::T),
) -> Result<()> {
    let (column, rows) = (group.column(leaf), group.num_rows().unsigned_abs() as usize);
    let pages = Box::new(SerializedPageReader::new(file.clone(), column, rows, None)?);
    let mut reader = ColumnReaderImpl::<T>::new(column.column_descr_ptr(), pages);
    loop {
        let (mut defined, mut repeated, mut values) = (Vec::new(), Vec::new(), Vec::new());
        let levels = (Some(&mut defined), Some(&mut repeated));
        if reader.read_records(ROWS_AT_ONCE, levels.0, levels.1, &mut values)?.2 == 0 {
            return Ok(());
        }
        values.iter().for_each(&mut visit);
    }
}

/// One for each leaf, in the file's order. None for a leaf that stays as it is.
type Units<'a> = dyn Iterator<Item = Option<TimeUnit>> + 'a;

fn retype_all(fields: &Fields, table: &Fields, units: &mut Units<'_>) -> Fields {
    let own = |field: &FieldRef| table.find(field.name()).map(|(_, own)| own);
    fields.iter().map(|field| retype(field, own(field), units)).collect()
}

fn retype(field: &FieldRef, own: Option<&FieldRef>, units: &mut Units<'_>) -> FieldRef {
    let own = own.map_or(&DataType::Null, |own| own.data_type());
    let parts = parts_of(own);
    let kind = match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(retype_all(fields, &parts.into(), units)),
        DataType::List(item) => DataType::List(retype(item, parts.first(), units)),
        DataType::Map(entries, is_sorted) => {
            DataType::Map(retype(entries, parts.first(), units), *is_sorted)
        }
        other => match (units.next().flatten(), own) {
            (Some(unit), DataType::Timestamp(_, zone)) => DataType::Timestamp(unit, zone.clone()),
            (Some(unit), _) => DataType::Timestamp(unit, None),
            (None, _) => other.clone(),
        },
    };
    Arc::new(Field::clone(field).with_data_type(kind))
}
