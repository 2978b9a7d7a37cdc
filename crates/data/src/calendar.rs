//! Early dates and times that a file's writer counted in another calendar.
//!
//! Spark and Hive once counted days before 1582 in the Julian calendar, and can still be told to.
//! Their zones also had other offsets before 1900. Their readers put that right, and ours would not.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::basic::Type as Physical;
use parquet::data_type::{Int32Type, Int64Type, Int96Type};
use parquet::errors::Result;
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::ChunkReader;
use parquet::file::statistics::Statistics;

use crate::foreign::{leaves, values_of};
use crate::int96::each_value;

/// Spark puts this in every footer.
pub const SPARK_VERSION: &str = "org.apache.spark.version";
/// And this, also before it noted its version.
pub const SPARK_SCHEMA: &str = "org.apache.spark.sql.parquet.row.metadata";
/// 1582-10-15 and 1900-01-01T00:00Z, from which on all count alike.
const FIRST_DAY: i64 = -141_427;
const FIRST_SECOND: i64 = -2_208_988_800;

/// A leaf column of a row group, which may hold a value that would be misread.
#[derive(Clone, Copy, Debug)]
pub struct Doubt {
    pub leaf: usize,
    /// The lowest value that would not.
    first: i64,
}

/// What a file's writer has noted under a key.
pub fn note<'a>(file: &'a ParquetMetaData, key: &str) -> Option<&'a str> {
    let note = file.file_metadata().key_value_metadata()?.iter().find(|it| it.key == key)?;
    Some(note.value.as_deref().unwrap_or_default())
}

/// Whether a file's 96-bit times, or else its other dates and times, are in the legacy calendar.
fn is_legacy(file: &ParquetMetaData, is_int96: bool) -> bool {
    let (key, since) = match is_int96 {
        true => ("org.apache.spark.legacyINT96", [3, 1]),
        false => ("org.apache.spark.legacyDateTime", [3, 0]),
    };
    let is_older = |it: &str| it.split('.').map(|it| it.parse().unwrap_or(0_u32)).lt(since);
    note(file, key).is_some()
        || note(file, SPARK_VERSION).map_or(note(file, SPARK_SCHEMA).is_some(), is_older)
        || note(file, "writer.date.proleptic") == Some("false")
}

/// Those of a row group that its statistics do not settle.
pub fn doubts(file: &ArrowReaderMetadata, group: usize) -> Vec<Doubt> {
    let legacy = [false, true].map(|is_int96| is_legacy(file.metadata(), is_int96));
    let chunks = file.metadata().row_group(group).columns();
    let columns = leaves(file.schema().fields()).into_iter().zip(chunks).enumerate();
    let doubts = columns.filter_map(|(leaf, (field, chunk))| {
        let is_int96 = chunk.column_type() == Physical::INT96;
        let first = match values_of(field.data_type()) {
            _ if !legacy[usize::from(is_int96)] => return None,
            _ if is_int96 => FIRST_SECOND * 1_000_000,
            DataType::Date32 => FIRST_DAY,
            DataType::Timestamp(TimeUnit::Nanosecond, _) => FIRST_SECOND * 1_000_000_000,
            DataType::Timestamp(TimeUnit::Microsecond, _) => FIRST_SECOND * 1_000_000,
            DataType::Timestamp(..) => FIRST_SECOND * 1000,
            _ => return None,
        };
        let least = match chunk.statistics() {
            Some(Statistics::Int32(it)) => it.min_opt().copied().map(i64::from),
            Some(Statistics::Int64(it)) => it.min_opt().copied(),
            _ => None,
        };
        least.is_none_or(|least| least < first).then_some(Doubt { leaf, first })
    });
    doubts.collect()
}

/// Reads the leaves that are in doubt. If a value would be misread, says why the file is refused.
pub fn objection(
    file: &Arc<impl ChunkReader + 'static>,
    group: &RowGroupMetaData,
    doubts: &[Doubt],
) -> Result<Option<String>> {
    for &Doubt { leaf, first } in doubts {
        let mut is_early = false;
        let mut see = |value: i64| is_early |= value < first;
        match group.column(leaf).column_type() {
            Physical::INT32 => each_value::<Int32Type>(file, group, leaf, |it| see((*it).into())),
            Physical::INT96 => each_value::<Int96Type>(file, group, leaf, |it| see(it.to_micros())),
            _ => each_value::<Int64Type>(file, group, leaf, |it| see(*it)),
        }?;
        if is_early {
            return Ok(Some(format!(
                "{} has dates before 1582 or times before 1900 in the legacy calendar of Spark \
                 and Hive, which would be shifted: write it again with Spark 3.1 or later, with \
                 its rebase modes for writing at CORRECTED",
                group.column(leaf).column_path()
            )));
        }
    }
    Ok(None)
}
