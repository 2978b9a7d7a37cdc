//! Prints rows, or saves them in a file. Batches become text on many threads, and come out in order.

use std::fs::Permissions;
use std::io::{self, IsTerminal, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::json::writer::{JsonArray, JsonFormat, LineDelimited, WriterBuilder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledgerline::{Batches, Error};
use ledgerline_data::uuids::with_uuids_spelt;
use ledgerline_data::{compute, exported};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use crate::context::Context;
use crate::export::{NamedFloats, check_times};
use crate::failure::{Failure, Result};
use crate::files::extension;
use crate::output::grid;

/// A table's columns are as wide as its cells, so a long one is printed in pages.
const PAGE_ROWS: usize = 1000;
const PARTS_AT_ONCE: usize = 16;
const ROW_GROUP_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Table,
    Csv,
    /// Further rows under the last header.
    #[value(skip)]
    MoreCsv,
    Json,
    Jsonl,
    Parquet,
}

/// Where rows go, and in which form.
#[derive(Debug, clap::Args)]
pub struct Destination {
    /// How to print rows [default: table, or what the extension of --output says].
    #[arg(long)]
    pub format: Option<Format>,
    /// Save the rows in this .parquet, .csv, .json or .jsonl file. It is replaced once all are written.
    #[arg(long, short, value_name = "FILE")]
    pub output: Option<PathBuf>,
}

impl Destination {
    /// Whether a second result would spoil or replace the first.
    pub fn takes_one_result(&self) -> bool {
        self.output.is_some() || self.format == Some(Format::Parquet)
    }

    /// Fails if the options do not go together.
    pub fn format(&self, context: &Context) -> Result<Format> {
        let refuse = |problem: &str| Err(Error::InvalidInput(problem.to_owned()).into());
        let Some(path) = &self.output else {
            if self.format == Some(Format::Parquet) && io::stdout().is_terminal() {
                return refuse("Parquet is not for a terminal: name a file with --output");
            }
            return Ok(self.format.unwrap_or(if context.json {
                Format::Json
            } else {
                Format::Table
            }));
        };
        if path.to_string_lossy().contains("://") || path.metadata().is_ok_and(|it| !it.is_file()) {
            return refuse("--output takes the path of a plain file on this machine");
        }
        match (self.format, extension(path).as_str()) {
            (_, "gz" | "zst" | "bz2") => refuse("--output does not compress: use a pipe for that"),
            (Some(format), _) => Ok(format),
            (None, "parquet" | "pq") => Ok(Format::Parquet),
            (None, "csv") => Ok(Format::Csv),
            (None, "json") => Ok(Format::Json),
            (None, "jsonl" | "ndjson") => Ok(Format::Jsonl),
            _ => refuse("--output needs a .parquet, .csv, .json or .jsonl file, or else --format"),
        }
    }

    /// Writes any number of rows, in bounded memory.
    pub async fn write(
        &self,
        context: &Context,
        schema: &SchemaRef,
        batches: Batches,
    ) -> Result<()> {
        let format = self.format(context)?;
        let Some(path) = &self.output else {
            return write(&mut io::stdout(), format, schema, batches).await;
        };
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let mut draft = tempfile::Builder::new();
        draft.permissions(
            path.metadata().map_or(Permissions::from_mode(0o666), |it| it.permissions()),
        );
        let mut draft = draft.tempfile_in(path.parent().unwrap_or(Path::new("/")))?;
        write(&mut draft, format, schema, batches).await?;
        draft.as_file().sync_all()?;
        draft.persist(path).map(drop).map_err(|failed| failed.error.into())
    }
}

async fn write(
    out: &mut dyn Write,
    format: Format,
    schema: &SchemaRef,
    batches: Batches,
) -> Result<()> {
    let (mut first, mut between, mut last) = (Vec::new(), "", "");
    let spell = match format {
        Format::Table => return write_pages(out, schema, batches).await,
        Format::Parquet => return write_parquet(out, schema, batches).await,
        Format::Csv => {
            for (at, field) in schema.fields().iter().enumerate() {
                push_csv(&mut first, at, Some(field.name()));
            }
            first.push(b'\n');
            csv
        }
        Format::MoreCsv => csv,
        Format::Jsonl => json::<LineDelimited>,
        Format::Json => {
            (first, between, last) = (b"[".into(), ",", "]\n");
            |batch: &RecordBatch| json::<JsonArray>(batch).map(|it| it[1..it.len() - 1].to_vec())
        }
    };
    out.write_all(&first)?;
    let (mut texts, mut before) = (spelt(batches, spell), "");
    while let Some(text) = texts.try_next().await? {
        out.write_all(std::mem::replace(&mut before, between).as_bytes())?;
        out.write_all(&text)?;
    }
    // After an error an array stays open, so that nobody takes some rows for all.
    out.write_all(last.as_bytes())?;
    Ok(out.flush()?)
}

/// What `spell` makes of each batch that has rows.
fn spelt<T: Send + 'static>(
    batches: Batches,
    spell: fn(&RecordBatch) -> Result<T, ArrowError>,
) -> BoxStream<'static, Result<T>> {
    let batches = batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0));
    in_parallel(batches.err_into().boxed(), move |batch| spell(&with_uuids_spelt(&batch)?))
}

fn in_parallel<P: Send + 'static, T: Send + 'static>(
    parts: BoxStream<'static, Result<P>>,
    work: impl Fn(P) -> Result<T, ArrowError> + Clone + Send + 'static,
) -> BoxStream<'static, Result<T>> {
    let tasks = parts.map(move |part| {
        let work = work.clone();
        // Text is so slow to make that even a few kilobytes of values are worth a thread.
        async move { compute(u64::MAX, move || Ok(part.and_then(|it| Ok(work(it)?)))).await? }
    });
    tasks.buffered(PARTS_AT_ONCE).boxed()
}

fn json<F: JsonFormat>(batch: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    batch.columns().iter().try_for_each(check_times)?;
    let json = WriterBuilder::new().with_explicit_nulls(true);
    let mut json = json.with_encoder_factory(Arc::new(NamedFloats)).build::<_, F>(Vec::new());
    json.write(batch)?;
    json.finish()?;
    Ok(json.into_inner())
}

/// Arrow's writer would not tell an empty text from a null.
fn csv(batch: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    let (mut columns, options) = (Vec::new(), FormatOptions::new());
    for column in batch.columns() {
        if column.data_type().is_nested() {
            let kind = column.data_type();
            return Err(ArrowError::CsvError(format!("CSV cannot hold a {kind}: use JSON lines")));
        }
        check_times(column)?;
        columns.push((ArrayFormatter::try_new(column, &options)?, column.logical_nulls()));
    }
    let (mut out, mut text) = (Vec::new(), String::new());
    for row in 0..batch.num_rows() {
        for (at, (cells, nulls)) in columns.iter().enumerate() {
            text.clear();
            cells.value(row).write(&mut text)?;
            push_csv(
                &mut out,
                at,
                nulls.as_ref().is_none_or(|it| it.is_valid(row)).then_some(&text),
            );
        }
        out.push(b'\n');
    }
    Ok(out)
}

fn push_csv(out: &mut Vec<u8>, column: usize, value: Option<&String>) {
    if column > 0 {
        out.push(b',');
    }
    let Some(text) = value else { return };
    if text.is_empty() || text.bytes().any(|it| matches!(it, b',' | b'"' | b'\r' | b'\n')) {
        out.push(b'"');
        out.extend_from_slice(text.replace('"', "\"\"").as_bytes());
        out.push(b'"');
    } else {
        out.extend_from_slice(text.as_bytes());
    }
}

async fn write_pages(out: &mut dyn Write, schema: &SchemaRef, batches: Batches) -> Result<()> {
    let cells = spelt(batches, |batch| {
        let options = FormatOptions::new().with_null("NULL");
        let columns = batch.columns().iter().map(|cells| ArrayFormatter::try_new(cells, &options));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        let row = |row| Vec::from_iter(columns.iter().map(|column| column.value(row).to_string()));
        Ok(Vec::from_iter((0..batch.num_rows()).map(row)))
    });
    let rows = cells.map_ok(|rows| stream::iter(rows).map(Ok::<_, Failure>)).try_flatten();
    let schema = schema.clone();
    let page = move |rows: Vec<Vec<String>>| {
        Ok(grid(&Vec::from_iter(schema.fields().iter().map(|it| it.name().as_str())), rows))
    };
    let mut pages =
        in_parallel(rows.try_chunks(PAGE_ROWS).map_err(|it| it.1).boxed(), page.clone());
    writeln!(out, "{}", pages.try_next().await?.map_or_else(|| page(Vec::new()), Ok)?)?;
    while let Some(page) = pages.try_next().await? {
        writeln!(out, "\n{page}")?;
    }
    Ok(())
}

/// Bytes go through a buffer, since Parquet's writer would turn a closed pipe into another error.
async fn write_parquet(
    out: &mut dyn Write,
    schema: &SchemaRef,
    mut batches: Batches,
) -> Result<()> {
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
    let properties = properties.set_max_row_group_bytes(Some(ROW_GROUP_BYTES)).build();
    let stored = exported::schema(schema);
    let mut writer = ArrowWriter::try_new(Vec::new(), stored.clone(), Some(properties))
        .map_err(ArrowError::from)?;
    while let Some(batch) = batches.try_next().await? {
        let batch = if stored == *schema { batch } else { exported::rows(&batch, &stored)? };
        writer.write(&batch).map_err(ArrowError::from)?;
        out.write_all(&std::mem::take(writer.inner_mut()))?;
    }
    out.write_all(&writer.into_inner().map_err(ArrowError::from)?)?;
    Ok(out.flush()?)
}
