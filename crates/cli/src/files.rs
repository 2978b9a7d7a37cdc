//! Reads rows from local files, by their extension.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatchReader;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::{csv, ipc, json};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Error, Result, Rows};
use ledgerline_data::read_local;

use crate::Progress;

const BATCH_ROWS: usize = 8192;

type Reader = Box<dyn RecordBatchReader + Send>;

/// A file's columns. Those of a text file are guessed from all its rows.
pub fn schema(path: &Path) -> Result<SchemaRef> {
    open(path, None).map(|reader| reader.schema()).map_err(|error| unreadable(path, &error))
}

/// The rows of some files. Text is read as the types of `table`, so `007` stays a string.
pub fn rows(paths: Vec<PathBuf>, table: SchemaRef) -> Rows {
    let (progress, total) = (Progress::new("reading files").callback(), paths.len() as u64);
    let files = stream::iter(paths.into_iter().zip(0..)).map(move |(path, done)| {
        progress(done, total);
        let reader = open(&path, Some(&table)).map_err(|error| unreadable(&path, &error))?;
        Result::<_>::Ok(stream::iter(reader).map_err(move |error| unreadable(&path, &error)))
    });
    Rows::stream(files.try_flatten())
}

fn open(path: &Path, table: Option<&SchemaRef>) -> Result<Reader, ArrowError> {
    let mut file = BufReader::new(File::open(path)?);
    let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
    Ok(match extension.to_str().unwrap_or_default() {
        "parquet" | "pq" => Box::new(read_local(file.into_inner(), BATCH_ROWS)?),
        "arrow" | "feather" => Box::new(ipc::reader::FileReader::try_new(file, None)?),
        "csv" => {
            let format = csv::reader::Format::default().with_header(true);
            let (guessed, _) = format.infer_schema(&mut file, table.map(|_| 0))?;
            file.rewind()?;
            let builder = csv::ReaderBuilder::new(typed(&guessed, table)).with_format(format);
            Box::new(builder.with_batch_size(BATCH_ROWS).build_buffered(file)?)
        }
        "jsonl" | "ndjson" | "json" => {
            let schema = match table {
                Some(table) => typed(table, Some(table)),
                None => {
                    typed(&json::reader::infer_json_schema_from_seekable(&mut file, None)?.0, None)
                }
            };
            let builder = json::ReaderBuilder::new(schema).with_strict_mode(true);
            Box::new(builder.with_batch_size(BATCH_ROWS).build(file)?)
        }
        _ => {
            let expected = "expected a .parquet, .csv, .jsonl or .arrow file";
            return Err(ArrowError::InvalidArgumentError(expected.to_owned()));
        }
    })
}

/// The table's type for each column that it has. A column with nothing to guess from is text.
fn typed(guessed: &Schema, table: Option<&SchemaRef>) -> SchemaRef {
    let fields = guessed.fields().iter().map(|field| {
        let known = table.and_then(|table| table.field_with_name(field.name()).ok());
        let kind = known.map_or_else(|| field.data_type().clone(), |it| roomy(it.data_type()));
        Field::new(field.name(), if kind.is_null() { DataType::Utf8 } else { kind }, true)
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// A type with digits to spare. Arrow's parsers cut a number to fit, and would store 2.7 as 2. Read
/// as this, it reaches the table whole, and the table refuses what it cannot hold exactly.
fn roomy(kind: &DataType) -> DataType {
    let inner =
        |field: &FieldRef| Arc::new(Field::clone(field).with_data_type(roomy(field.data_type())));
    match kind {
        _ if kind.is_integer() => DataType::Decimal128(DECIMAL128_MAX_PRECISION, 18),
        DataType::Decimal128(precision, scale) => {
            let spare = DECIMAL128_MAX_PRECISION.saturating_sub(*precision);
            DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale.saturating_add_unsigned(spare))
        }
        DataType::List(item) => DataType::List(inner(item)),
        DataType::FixedSizeList(item, length) => DataType::FixedSizeList(inner(item), *length),
        DataType::Map(entries, is_sorted) => DataType::Map(inner(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(inner).collect()),
        _ => kind.clone(),
    }
}

fn unreadable(path: &Path, error: &ArrowError) -> Error {
    Error::InvalidInput(format!("cannot read {}: {error}", path.display()))
}
