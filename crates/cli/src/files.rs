//! Reads rows from local files, by their extension.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::{ipc, json};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Error, Result, Rows};
use ledgerline_data::extension::json_as_text;
use ledgerline_data::{Guess, as_text, decode, from_text, loosened, read_local, uuids};

use crate::brackets::CheckedBrackets;
use crate::{Progress, csv};

const BATCH_ROWS: usize = 8192;

type Reader = Box<dyn RecordBatchReader + Send>;

/// How text files are written.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Dialect {
    /// What separates the values of a CSV file, such as ';' or tab [default: a comma, or in a .tsv file a tab].
    #[arg(long, alias = "delimiter", value_name = "CHARACTER", value_parser = csv::separator)]
    separator: Option<u8>,
}

/// A file's columns. Those of a text file are guessed from all its rows.
pub fn schema(path: &Path, dialect: Dialect) -> Result<SchemaRef> {
    columns(path, dialect).map_err(|error| unreadable(path, &error))
}

/// `known`, and after its own the columns and nested fields that only this file has.
pub fn with_new_columns(known: &Schema, path: &Path, dialect: Dialect) -> Result<SchemaRef> {
    fn union(known: &Fields, more: &Fields) -> Fields {
        let own = known
            .iter()
            .map(|it| more.find(it.name()).map_or(it.clone(), |(_, more)| grow(it, more)));
        own.chain(more.iter().filter(|it| known.find(it.name()).is_none()).cloned()).collect()
    }
    fn grow(known: &FieldRef, more: &FieldRef) -> FieldRef {
        let kind = match (known.data_type(), more.data_type()) {
            (DataType::Struct(known), DataType::Struct(more)) => {
                DataType::Struct(union(known, more))
            }
            (DataType::List(known), DataType::List(more)) => DataType::List(grow(known, more)),
            _ => return known.clone(),
        };
        Arc::new(Field::clone(known).with_data_type(kind))
    }
    Ok(Schema::new(union(known.fields(), schema(path, dialect)?.fields())).into())
}

/// The rows of some files. Text is read as the types of `table`, so `007` stays a string.
pub fn rows(paths: Vec<PathBuf>, dialect: Dialect, table: SchemaRef) -> Rows {
    let (progress, total) = (Progress::new("reading files").callback(), paths.len() as u64);
    let files = stream::iter(paths.into_iter().zip(0..)).map(move |(path, done)| {
        progress(done, total);
        let reader = open(&path, dialect, &table).map_err(|error| unreadable(&path, &error))?;
        Result::<_>::Ok(stream::iter(reader).map_err(move |error| unreadable(&path, &error)))
    });
    Rows::stream(files.try_flatten())
}

/// The lines of a text file, but for the empty ones.
pub fn lines(path: &Path) -> Result<Vec<String>> {
    let text = std::fs::read_to_string(path).map_err(|error| unreadable(path, &error.into()))?;
    Ok(text.lines().filter(|line| !line.is_empty()).map(str::to_owned).collect())
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Parquet,
    Arrow,
    /// With its separator.
    Csv(u8),
    Json,
}

fn kind(path: &Path, Dialect { separator }: Dialect) -> Result<Kind, ArrowError> {
    let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
    match extension.to_str().unwrap_or_default() {
        "parquet" | "pq" => Ok(Kind::Parquet),
        "arrow" | "feather" => Ok(Kind::Arrow),
        "csv" => Ok(Kind::Csv(separator.unwrap_or(b','))),
        "tsv" => Ok(Kind::Csv(separator.unwrap_or(b'\t'))),
        "jsonl" | "ndjson" | "json" => Ok(Kind::Json),
        _ => {
            let expected = "expected a .parquet, .csv, .tsv, .jsonl or .arrow file";
            Err(ArrowError::InvalidArgumentError(expected.to_owned()))
        }
    }
}

/// A pipe would give a second reading only what the first had left.
fn check_rereadable(path: &Path) -> Result<(), ArrowError> {
    let problem = "it must be read more than once, so save it as a plain file first";
    let is_plain = path.metadata()?.is_file();
    is_plain.then_some(()).ok_or_else(|| ArrowError::InvalidArgumentError(problem.to_owned()))
}

fn columns(path: &Path, dialect: Dialect) -> Result<SchemaRef, ArrowError> {
    check_rereadable(path)?;
    let looks = match kind(path, dialect)? {
        Kind::Parquet | Kind::Arrow => {
            return Ok(json_as_text(&open(path, dialect, &Schema::empty())?.schema()).into());
        }
        Kind::Csv(separator) => {
            let named = csv_columns(path, separator, dialect, &Schema::empty())?;
            // Read through first, since Arrow would take in all that follows an open quote.
            texts(path, dialect, &named)?.try_for_each(|batch| batch.map(drop))?;
            let format = arrow::csv::reader::Format::default().with_header(true);
            format.with_delimiter(separator).infer_schema(File::open(path)?, None)?.0
        }
        Kind::Json => json::reader::infer_json_schema(BufReader::new(File::open(path)?), None)?.0,
    };
    let mut guesses = Vec::from_iter(looks.fields().iter().map(|it| Guess::new(it.data_type())));
    for batch in texts(path, dialect, &looks)? {
        guesses.iter_mut().zip(batch?.columns()).for_each(|(guess, column)| guess.see(column));
    }
    Ok(retyped(&looks, guesses.iter().map(Guess::finish)))
}

fn open(path: &Path, dialect: Dialect, table: &Schema) -> Result<Reader, ArrowError> {
    let named = match kind(path, dialect)? {
        Kind::Parquet => return Ok(Box::new(read_local(File::open(path)?, BATCH_ROWS)?)),
        Kind::Arrow => return arrow_file(File::open(path)?),
        Kind::Csv(separator) => csv_columns(path, separator, dialect, table)?,
        Kind::Json => table.clone(),
    };
    // The table itself refuses a column that it lacks, and a null where a value is required.
    let kinds = named.fields().iter().map(|field| {
        table
            .field_with_name(field.name())
            .map_or(DataType::Utf8, |it| loosened(uuids::as_text(it).data_type()))
    });
    let schema = retyped(&named, kinds);
    let (batches, typed) = (texts(path, dialect, &schema)?, schema.clone());
    let batches = batches.map(move |batch| {
        let batch = batch?;
        let columns = batch.columns().iter().zip(typed.fields()).map(|(column, field)| {
            let named = |error| ArrowError::ParseError(format!("in {:?}: {error}", field.name()));
            from_text(column, field.data_type()).map_err(named)
        });
        RecordBatch::try_new(typed.clone(), columns.collect::<Result<_, _>>()?)
    });
    Ok(Box::new(RecordBatchIterator::new(batches, schema)))
}

/// Arrow's reader trusts the lengths that a file gives, and panics if they are wrong.
fn arrow_file(file: File) -> Result<Reader, ArrowError> {
    let damaged = |error| match error {
        Error::Corrupt { problem, .. } => ArrowError::IpcError(problem),
        error => ArrowError::ExternalError(error.into()),
    };
    let open = || ipc::reader::FileReader::try_new_buffered(file, None);
    let mut reader = decode("", open).map_err(damaged)?;
    let schema = reader.schema();
    let next = move || decode("", || reader.next().transpose()).map_err(damaged).transpose();
    Ok(Box::new(RecordBatchIterator::new(std::iter::from_fn(next), schema)))
}

/// A text file's rows, with its numbers and times still as they are written.
fn texts(path: &Path, dialect: Dialect, columns: &Schema) -> Result<Reader, ArrowError> {
    let schema = retyped(columns, columns.fields().iter().map(|it| as_text(it.data_type())));
    if let Kind::Csv(separator) = kind(path, dialect)? {
        let (mut rows, typed) = (csv::Reader::new(File::open(path)?, separator)?, schema.clone());
        let kinds = Vec::from_iter(columns.fields().iter().map(|it| it.data_type().clone()));
        let batches = std::iter::from_fn(move || rows.columns(&kinds, BATCH_ROWS).transpose())
            .map(move |columns| RecordBatch::try_new(typed.clone(), columns?));
        return Ok(Box::new(RecordBatchIterator::new(batches, schema)));
    }
    let builder = json::ReaderBuilder::new(schema).with_strict_mode(true);
    let builder = builder.with_coerce_primitive(true).with_batch_size(BATCH_ROWS);
    Ok(Box::new(builder.build(BufReader::new(CheckedBrackets::new(File::open(path)?)))?))
}

/// The columns that a CSV file's first line names, as text.
fn csv_columns(
    path: &Path,
    separator: u8,
    dialect: Dialect,
    table: &Schema,
) -> Result<Schema, ArrowError> {
    check_rereadable(path)?;
    let names = csv::Reader::new(File::open(path)?, separator).map(|reader| reader.names);
    let is_known = |name: &String| table.field_with_name(name).is_ok();
    let fits = names.as_ref().is_ok_and(|names| names.iter().all(is_known));
    if dialect.separator.is_none() && !fits {
        csv::check_separator(File::open(path)?, separator)?;
        names.iter().try_for_each(|names| csv::check_header(names))?;
    }
    let names = names?.into_iter();
    Ok(Schema::new(Vec::from_iter(names.map(|name| Field::new(name, DataType::Utf8, true)))))
}

/// Columns of the same names and these types, which may all be null.
fn retyped(columns: &Schema, kinds: impl Iterator<Item = DataType>) -> SchemaRef {
    let fields = columns.fields().iter().zip(kinds);
    Arc::new(Schema::new(Vec::from_iter(
        fields.map(|(it, kind)| Field::new(it.name(), kind, true)),
    )))
}

fn unreadable(path: &Path, error: &ArrowError) -> Error {
    Error::InvalidInput(format!("cannot read {}: {error}", path.display()))
}
