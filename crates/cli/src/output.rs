//! What commands print, for people or as JSON.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::json::writer::{JsonArray, LineDelimited};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use futures::TryStreamExt;
use ledgerline::{Batches, Commit};
use serde::Serialize;
use serde_json::json;

use crate::context::Context;
use crate::export::{NamedFloats, check_times, with_uuids_spelt};
use crate::failure::{Failure, Result};
use crate::{csv, time};

/// A table's columns are as wide as its cells, so a long one is printed in pages.
const PAGE_ROWS: usize = 1000;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Format {
    Table,
    Csv,
    /// Further rows under the last header.
    #[value(skip)]
    MoreCsv,
    Json,
    Jsonl,
}

impl Context {
    /// Prints `value` with `--json`, and `text` without.
    pub fn print(&self, value: impl Serialize, text: impl Display) -> Result<()> {
        let json = || serde_json::to_string(&value).map_err(io::Error::from);
        Ok(writeln!(io::stdout(), "{}", if self.json { json()? } else { text.to_string() })?)
    }

    /// Prints what a command has changed. That stays changed if it cannot be printed, so the command
    /// still succeeds: any other exit code would have its caller do the work again.
    #[allow(clippy::unnecessary_wraps, reason = "it is what commands end with")]
    pub fn print_saved(&self, value: impl Serialize, text: impl Display) -> Result<()> {
        if let Err(error) = self.print(value, &text) {
            let warning = format!("done, but that cannot be printed ({error}): {text}");
            let line = if self.json { json!({ "warning": warning }).to_string() } else { warning };
            let _ = writeln!(io::stderr(), "{line}");
        }
        Ok(())
    }

    /// Prints a commit, after saying what it did.
    pub fn print_commit(&self, did: impl Display, commit: Commit) -> Result<()> {
        let Commit { version, replayed, .. } = commit;
        let text = match replayed {
            true => format!("nothing added: this writer had saved as far, by version {version}"),
            false => format!("{did}: version {version}"),
        };
        self.print_saved(commit_json(commit), text)
    }

    /// Prints any number of rows, in bounded memory.
    pub async fn print_rows(
        &self,
        schema: &SchemaRef,
        batches: Batches,
        format: Option<Format>,
    ) -> Result<()> {
        let json = arrow::json::WriterBuilder::new().with_explicit_nulls(true);
        let json = json.with_encoder_factory(Arc::new(NamedFloats));
        let mut out = Stdout { buffer: io::BufWriter::new(io::stdout()), error: None };
        let printed = match format.unwrap_or(if self.json { Format::Json } else { Format::Table }) {
            Format::Table => return print_pages(schema, batches).await,
            Format::Csv => {
                csv::write_row(&mut out, schema.fields().iter().map(|it| Some(it.name())))?;
                each(batches, |batch| csv::write_rows(&mut out, batch)).await
            }
            Format::MoreCsv => each(batches, |batch| csv::write_rows(&mut out, batch)).await,
            Format::Json => {
                let mut array = json.build::<_, JsonArray>(&mut out);
                let printed = each(batches, |batch| array.write(batch)).await;
                // After an error the array stays open, so that nobody takes some rows for all.
                printed.and_then(|()| Ok(array.finish()?)).and_then(|()| Ok(writeln!(out)?))
            }
            Format::Jsonl => {
                let mut lines = json.build::<_, LineDelimited>(&mut out);
                each(batches, |batch| lines.write(batch)).await
            }
        };
        out.error.take().map_or(printed, |error| Err(error.into()))?;
        Ok(out.flush()?)
    }
}

pub fn commit_json(commit: Commit) -> serde_json::Value {
    json!({
        "version": commit.version,
        "timestamp": time::show(commit.timestamp),
        "id": commit.id.to_string(),
        "replayed": commit.replayed,
        "rows_added": commit.rows_added,
    })
}

/// Aligned columns under a header.
pub fn grid(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = comfy_table::Table::new();
    table.load_style(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

async fn each(
    mut batches: Batches,
    mut print: impl FnMut(&RecordBatch) -> Result<(), ArrowError>,
) -> Result<()> {
    while let Some(batch) = batches.try_next().await? {
        batch.columns().iter().try_for_each(check_times)?;
        print(&with_uuids_spelt(&batch)?)?;
    }
    Ok(())
}

async fn print_pages(schema: &SchemaRef, mut batches: Batches) -> Result<()> {
    let header: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
    let (mut page, options) = (Vec::new(), FormatOptions::new().with_null("NULL"));
    while let Some(batch) = batches.try_next().await? {
        let batch = with_uuids_spelt(&batch)?;
        let columns = batch.columns().iter().map(|cells| ArrayFormatter::try_new(cells, &options));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        for row in 0..batch.num_rows() {
            if page.len() == PAGE_ROWS {
                writeln!(io::stdout(), "{}\n", grid(&header, page.drain(..)))?;
            }
            page.push(columns.iter().map(|column| column.value(row).to_string()).collect());
        }
    }
    writeln!(io::stdout(), "{}", grid(&header, page)).map_err(Failure::from)
}

/// Keeps the kind of a failed write, which Arrow's writers turn into text.
struct Stdout {
    buffer: io::BufWriter<io::Stdout>,
    error: Option<io::Error>,
}

impl Stdout {
    fn note<T>(&mut self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| self.error = Some(error.kind().into()))
    }
}

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.buffer.write(bytes);
        self.note(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        let flushed = self.buffer.flush();
        self.note(flushed)
    }
}
