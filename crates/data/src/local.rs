//! Reads a Parquet file of the user's whose rows are to be copied into a table.

use std::fs::File;
use std::iter::from_fn;

use arrow::array::{RecordBatchIterator, RecordBatchReader};
use arrow::error::ArrowError;
use ledgerline_format::Error;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::metadata::ParquetMetaDataReader;

use crate::footer::{WRONG_ROWS, arrow_metadata};
use crate::work::decode;

/// Gives every row that the file's row groups list, or an error.
pub fn read_local(
    file: File,
    batch_rows: usize,
) -> Result<impl RecordBatchReader + Send, ArrowError> {
    let damaged = |error| match error {
        Error::Corrupt { problem, .. } => ArrowError::ParquetError(problem),
        error => ArrowError::ExternalError(error.into()),
    };
    let open = || {
        let metadata = arrow_metadata(ParquetMetaDataReader::new().parse_and_finish(&file)?)?;
        let rows = metadata.metadata().file_metadata().num_rows();
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata);
        builder.with_batch_size(batch_rows).build().map(|decoder| (decoder, rows))
    };
    let (mut decoder, mut unread) = decode("", open).map_err(damaged)?;
    let schema = decoder.schema();
    let mut next = move || {
        let batch = decode("", || decoder.next().transpose()).map_err(damaged)?;
        match &batch {
            Some(batch) => unread = unread.saturating_sub(batch.num_rows() as i64),
            None if std::mem::take(&mut unread) == 0 => {}
            None => return Err(ArrowError::ParquetError(WRONG_ROWS.to_owned())),
        }
        Ok(batch)
    };
    Ok(RecordBatchIterator::new(from_fn(move || next().transpose()), schema))
}
