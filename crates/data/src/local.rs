//! Reads a Parquet file of the user's whose rows are to be copied into a table.

use std::fs::File;
use std::iter::from_fn;
use std::sync::Arc;

use arrow::array::{RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{Fields, TimeUnit};
use arrow::error::ArrowError;
use ledgerline_format::Error;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaData};
use parquet::file::reader::ChunkReader;

use crate::calendar;
use crate::footer::{WRONG_ROWS, arrow_metadata};
use crate::int96::{Fit, int96_as, rounded_leaves};
use crate::nesting::decode_metadata;
use crate::width::rows_at_once;
use crate::work::decode;

/// Gives every row that the file's row groups list, or an error. They are meant for `table`.
pub fn read_local(
    file: File,
    batch_rows: usize,
    table: &Fields,
) -> Result<impl RecordBatchReader + Send + use<>, ArrowError> {
    let damaged = |error| match error {
        Error::Corrupt { problem, .. } => ArrowError::ParquetError(problem),
        error => ArrowError::ExternalError(error.into()),
    };
    let open = || {
        let metadata = arrow_metadata(decode_footer(&file)?)?;
        check_calendar(&metadata, &file)?;
        let metadata = with_nanoseconds_kept(metadata, &file, table)?;
        let rows = metadata.metadata().file_metadata().num_rows();
        let (shared, all) = (Arc::new(file.try_clone()?), ProjectionMask::all());
        let mut groups = metadata.metadata().row_groups().iter();
        let batch_rows = groups.try_fold(batch_rows, |most, it| {
            rows_at_once(&shared, it, &all).map(|it| it.min(most))
        })?;
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata);
        // The decoder's own schema lacks the file's metadata.
        let schema = builder.schema().clone();
        builder.with_batch_size(batch_rows).build().map(|decoder| (decoder, schema, rows))
    };
    let (mut decoder, schema, mut unread) = decode("", open).map_err(damaged)?;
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

/// That of a whole Parquet file.
pub fn decode_footer(file: &impl ChunkReader) -> Result<ParquetMetaData, ParquetError> {
    let cut_short = || ParquetError::EOF("it does not end as a Parquet file does".to_owned());
    let end = file.len().checked_sub(FOOTER_SIZE as u64).ok_or_else(cut_short)?;
    let length = FooterTail::try_from(&file.get_bytes(end, FOOTER_SIZE)?[..])?.metadata_length();
    let start = end.checked_sub(length as u64).ok_or_else(cut_short)?;
    decode_metadata(&file.get_bytes(start, length)?)
}

fn check_calendar(read: &ArrowReaderMetadata, file: &File) -> Result<(), ParquetError> {
    let file = Arc::new(file.try_clone()?);
    for (index, group) in read.metadata().row_groups().iter().enumerate() {
        if let Some(why) = calendar::objection(&file, group, &calendar::doubts(read, index))? {
            return Err(ParquetError::General(why));
        }
    }
    Ok(())
}

/// Reads 96-bit times as nanoseconds if any has some.
fn with_nanoseconds_kept(
    read: ArrowReaderMetadata,
    file: &File,
    table: &Fields,
) -> Result<ArrowReaderMetadata, ParquetError> {
    let (file, leaves, mut fit) = (Arc::new(file.try_clone()?), rounded_leaves(&read), Fit::ANY);
    for group in read.metadata().row_groups() {
        fit.see(&file, group, &leaves)?;
    }
    match fit {
        Fit { microseconds: true, .. } => int96_as(read, TimeUnit::Microsecond, table),
        Fit { nanoseconds: true, .. } => int96_as(read, TimeUnit::Nanosecond, table),
        _ => Err(ParquetError::General(
            "its 96-bit times have nanoseconds, and also years that nanoseconds cannot hold".into(),
        )),
    }
}
