//! UUIDs, by which Spark would skip row groups that it should read.
//!
//! Parquet orders them as bytes, and Iceberg's Java library as two signed numbers. That library
//! holds a filter against a chunk's ends and its dictionary, so a chunk of UUIDs is given neither.

use bytes::Bytes;
use ledgerline_format::{ColumnBounds, Value};
use parquet::arrow::arrow_writer::ArrowColumnChunk;
use parquet::basic::{Encoding, LogicalType};
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;
use parquet::schema::types::ColumnDescriptor;

/// Whether a column has UUIDs by which an engine may skip. None skips by those in lists or maps.
pub fn has_uuids(column: &ColumnDescriptor) -> bool {
    column.logical_type_ref() == Some(&LogicalType::Uuid) && column.max_rep_level() == 0
}

/// Whether another writer's chunk has UUIDs with ends or with a dictionary.
pub fn would_mislead(chunk: &ColumnChunkMetaData) -> bool {
    let is_dictionary = |it| matches!(it, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY);
    let has_ends = chunk.statistics().is_some_and(|it| it.min_bytes_opt().is_some());
    has_uuids(chunk.column_descr()) && (has_ends || chunk.encodings().any(is_dictionary))
}

/// Takes the ends out of the statistics of a chunk of UUIDs, and gives them for the log to keep.
pub fn take_bounds(chunk: &mut ArrowColumnChunk) -> Result<Option<ColumnBounds>> {
    let chunk = &mut chunk.close_mut().metadata;
    let Some(statistics) = chunk.statistics().filter(|_| has_uuids(chunk.column_descr())) else {
        return Ok(None);
    };
    let end = |end: Option<&[u8]>| end.map(|it| Value::Bytes(Bytes::copy_from_slice(it)));
    let nulls = statistics.null_count_opt();
    let bounds = ColumnBounds {
        column: chunk.column_descr().self_type().get_basic_info().id(),
        min: end(statistics.min_bytes_opt()),
        max: end(statistics.max_bytes_opt()),
        nulls: nulls != Some(0),
        values: nulls != u64::try_from(chunk.num_values()).ok(),
        null_count: 0,
    };
    let endless = Statistics::fixed_len_byte_array(None, None, None, nulls, false);
    *chunk = chunk.clone().into_builder().set_statistics(endless).build()?;
    Ok(Some(bounds))
}
