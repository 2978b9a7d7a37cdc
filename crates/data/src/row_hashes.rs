//! Telling whole rows apart.

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, SortField};
use ledgerline_format::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

/// A hash of each row. It may differ between releases, so it must not be stored.
pub fn row_hashes(columns: &[ArrayRef]) -> Result<Vec<u64>> {
    let fields = columns.iter().map(|it| SortField::new(it.data_type().clone()));
    let rows = RowConverter::new(fields.collect())
        .and_then(|converter| converter.convert_columns(columns))
        .map_err(|error| Error::Unsupported(error.to_string()))?;
    Ok(rows.iter().map(|row| xxh3_64(row.data())).collect())
}
