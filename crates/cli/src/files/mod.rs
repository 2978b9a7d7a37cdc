//! Reads rows from a user's files, by their extension. `spec/files.md` states the rules.

mod brackets;
mod csv;
mod dialect;
mod header;
mod json;
mod nesting;
mod new_columns;
mod records;
mod source;

use std::fs::File;
use std::path::PathBuf;

use arrow::array::{ArrayRef, RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Batches, Error, Result, Rows};
use ledgerline_data::{RangeIndex, decode, foreign, from_text, loosened, read_local, uuids};

pub use self::dialect::Dialect;
pub use self::new_columns::with_new_columns;
use self::source::Source;
pub use self::source::extension;
use crate::Progress;
use crate::context::Context;

const BATCH_ROWS: usize = 8192;

type Reader = Box<dyn RecordBatchReader + Send>;

/// A file of rows.
pub struct Input {
    source: Source,
    kind: Kind,
    dialect: Dialect,
    notes_omissions: bool,
}

#[derive(Clone, Copy)]
enum Kind {
    Parquet,
    Arrow,
    /// With its separator.
    Csv(u8),
    Json,
}

impl Input {
    /// Takes a path, or an address in a bucket.
    pub fn new(
        context: &Context,
        place: PathBuf,
        dialect: &Dialect,
    ) -> crate::failure::Result<Self> {
        let source = Source::new(context, place)?;
        let kind = match source.extension().as_str() {
            "parquet" | "pq" if !source.is_compressed() => Kind::Parquet,
            "arrow" | "feather" if !source.is_compressed() => Kind::Arrow,
            "csv" | "txt" => Kind::Csv(dialect.separator.unwrap_or(b',')),
            "tsv" => Kind::Csv(dialect.separator.unwrap_or(b'\t')),
            "jsonl" | "ndjson" | "json" => Kind::Json,
            _ => {
                let expected = "expected a .parquet or .arrow file, or a .csv, .tsv, .json or \
                                .jsonl file, which may be compressed as .gz, .zst or .bz2";
                return Err(source.bad(expected).into());
            }
        };
        Ok(Self { source, kind, dialect: dialect.clone(), notes_omissions: false })
    }

    /// Whether its rows tell an upsert which names they leave out, where that differs from row to row.
    pub fn noting_omissions(self, notes_omissions: bool) -> Self {
        Self { notes_omissions, ..self }
    }

    /// Its columns. Those of a text file are guessed from all its rows.
    pub async fn schema(&mut self) -> Result<SchemaRef> {
        Ok(foreign::nulls_as_text(&*self.own_columns().await?).into())
    }

    async fn own_columns(&mut self) -> Result<SchemaRef> {
        let schema = self.columns(&Schema::empty()).await?;
        if schema.fields().is_empty() {
            return Err(self.source.bad("it is empty, and so names no columns"));
        }
        Ok(schema)
    }

    /// The same for a new table, which keeps the types for good.
    pub async fn schema_for_table(&mut self) -> Result<SchemaRef> {
        let schema = self.own_columns().await?;
        let typed = foreign::nulls_as_text(&schema);
        for (field, _) in schema.fields().iter().zip(typed.fields()).filter(|(a, b)| a != b) {
            tracing::warn!(
                "the column {:?} has no value, or a part with none, so that is taken as text. To \
                 give it another type, create the table with `sql` and then append the file",
                field.name()
            );
        }
        Ok(typed.into())
    }

    async fn columns(&mut self, table: &Schema) -> Result<SchemaRef> {
        let Self { source, dialect, .. } = self;
        source.check_rereadable()?;
        match self.kind {
            Kind::Csv(separator) => csv::schema(source, separator, dialect, table).await,
            Kind::Json => json::schema(source, dialect).await,
            _ => {
                Ok(ledgerline_data::extension::json_as_text(&self.typed(table).await?.schema())
                    .into())
            }
        }
    }

    async fn batches(mut self, table: SchemaRef) -> Result<Batches> {
        let (source, dialect) = (&mut self.source, &self.dialect);
        let marked = |rows: Batches| rows.map_ok(ledgerline_data::narrowed::mark).boxed();
        match self.kind {
            Kind::Csv(separator) => csv::rows(source, separator, dialect, &table).await.map(marked),
            Kind::Json => {
                json::rows(source, dialect, &table, self.notes_omissions).await.map(marked)
            }
            _ => Ok(stream::iter(self.typed(&table).await?).map_err(self.source.blame()).boxed()),
        }
    }

    /// Opens a file that has types of its own.
    async fn typed(&mut self, table: &Schema) -> Result<Reader> {
        let file = self.source.file().await?;
        let open = || -> Result<Reader, ArrowError> {
            let mut reader = match self.kind {
                Kind::Arrow => arrow_file(file)?,
                _ => Box::new(read_local(file, BATCH_ROWS, table.fields())?),
            };
            if let Some(index) = RangeIndex::of(&reader.schema()) {
                reader = Box::new(index.added_to(reader, self.dialect.trust_pandas_index)?);
            }
            let kept = foreign::data_columns(reader.schema().fields(), table.fields());
            let schema = reader.schema().project(&kept)?.into();
            Ok(Box::new(RecordBatchIterator::new(reader.map(move |it| it?.project(&kept)), schema)))
        };
        open().map_err(self.source.blame())
    }
}

/// The rows of some files. Text is read as the types of `table`, so `007` stays a string.
pub fn rows(inputs: Vec<Input>, table: SchemaRef) -> Rows {
    let (progress, total) = (Progress::new("reading files").callback(), inputs.len() as u64);
    let files = stream::iter(inputs.into_iter().zip(0..)).then(move |(input, done)| {
        progress(done, total);
        input.batches(table.clone())
    });
    Rows::stream(files.try_flatten())
}

/// The lines of a text file, but for the empty ones.
pub async fn lines(context: &Context, place: PathBuf) -> crate::failure::Result<Vec<String>> {
    let mut source = Source::new(context, place)?;
    let text = std::io::read_to_string(source.text(encoding_rs::UTF_8).await?);
    let text = text.map_err(source.blame())?;
    Ok(text.lines().filter(|line| !line.is_empty()).map(str::to_owned).collect())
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

/// The types in which to read these columns of a text file. The table itself refuses a column that
/// it lacks, and a null where a value is required.
fn read_as<'a>(names: impl Iterator<Item = &'a String>, table: &Schema) -> SchemaRef {
    let fields = names.map(|name| {
        let own = table.fields().find(name).map(|(_, it)| loosened(uuids::as_text(it).data_type()));
        Field::new(name, own.unwrap_or(DataType::Utf8), true)
    });
    Schema::new(Vec::from_iter(fields)).into()
}

/// The first of some texts that `kind` cannot hold.
fn first_misfit(texts: &ArrayRef, kind: &DataType) -> usize {
    (0..texts.len()).find(|row| from_text(&texts.slice(*row, 1), kind).is_err()).unwrap_or(0)
}
