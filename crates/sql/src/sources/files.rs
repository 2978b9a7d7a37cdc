//! Parquet, CSV, JSON and Arrow files that are no part of a table.

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatchReader;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::{ipc, json};
use futures::stream::{self, StreamExt, TryStreamExt};
use glob::{MatchOptions, Pattern};
use ledgerline::{Error, Lake, Result};
use ledgerline_bucket::Hedging;
use ledgerline_data::{Source, read_local};
use tempfile::{NamedTempFile, TempPath};

use super::csv::Csv;
use super::streams::{Part, Streams, as_in_a_table, require_same};
use crate::invalid;

pub const BATCH_ROWS: usize = 8192;
/// A file in a bucket is copied this much at a time.
const STRIDE: u64 = 16 << 20;
const COPIES_AT_ONCE: usize = 4;
const WILDCARDS: [char; 3] = ['*', '?', '['];

pub type Reader = Box<dyn RecordBatchReader + Send>;

#[derive(Clone, Copy, Debug)]
pub enum Format {
    Parquet,
    Arrow,
    Csv(Csv),
    /// One object on each line.
    Json,
}

impl Format {
    pub fn of(path: &str) -> Result<Self> {
        let extension = Path::new(path).extension().unwrap_or_default().to_ascii_lowercase();
        Ok(match extension.to_str().unwrap_or_default() {
            "parquet" | "pq" => Self::Parquet,
            "arrow" | "feather" => Self::Arrow,
            "csv" => Self::Csv(Csv::default()),
            "tsv" => Self::Csv(Csv { delimiter: b'\t', ..Csv::default() }),
            "json" | "jsonl" | "ndjson" => Self::Json,
            _ => {
                return Err(invalid(format!(
                    "{path:?} does not end in .parquet, .csv, .tsv, .jsonl or .arrow: name its \
                     format with read_parquet, read_csv or read_json"
                )));
            }
        })
    }

    /// Text is read by `all`, the columns of all the files. Other files have their own.
    fn open(
        self,
        file: File,
        all: &SchemaRef,
        asked: Option<&Schema>,
    ) -> Result<Reader, ArrowError> {
        Ok(match self {
            Self::Parquet => Box::new(read_local(file, asked, BATCH_ROWS)?),
            Self::Arrow => Box::new(ipc::reader::FileReader::try_new_buffered(file, None)?),
            Self::Csv(csv) => csv.as_text(file)?,
            Self::Json => {
                let builder = json::ReaderBuilder::new(all.clone()).with_coerce_primitive(true);
                Box::new(builder.with_batch_size(BATCH_ROWS).build(BufReader::new(file))?)
            }
        })
    }
}

/// A file on this machine: the user's own, or a copy of one in a bucket.
pub struct Local {
    name: String,
    path: PathBuf,
    _copy: Option<TempPath>,
}

impl Local {
    /// Puts the file's name to whatever goes wrong.
    pub fn with<T>(&self, work: impl FnOnce(File) -> Result<T, ArrowError>) -> Result<T> {
        File::open(&self.path).map_err(Into::into).and_then(work).map_err(|it| self.blame(&it))
    }

    fn blame(&self, error: &dyn std::fmt::Display) -> Error {
        invalid(format!("cannot read {}: {error}", self.name))
    }
}

/// At least one.
pub struct Files(Vec<Local>);

impl Files {
    /// Each place is a path or a URI, perhaps with wildcards. `allow_imports` must allow it.
    pub async fn find(lake: &Lake, places: &[String]) -> Result<Self> {
        let mut files = Vec::new();
        for place in places {
            let found = match place.strip_prefix("file://").unwrap_or(place) {
                uri if uri.contains("://") => in_bucket(lake, uri).await?,
                path => on_disk(lake, path)?,
            };
            if found.is_empty() {
                return Err(Error::NotFound(format!("there is no file at {place}")));
            }
            files.extend(found);
        }
        if files.is_empty() { Err(invalid("no file is named")) } else { Ok(Self(files)) }
    }

    pub fn read_as(self, format: Format) -> Result<Streams> {
        let schema = self.schema(format)?;
        let part = |file: Local| {
            let (file, all) = (Arc::new(file), schema.clone());
            Arc::new(move |asked: &SchemaRef| {
                let (reader, file) =
                    (file.with(|it| format.open(it, &all, Some(asked))), file.clone());
                let batches = move |reader| stream::iter(reader).map_err(move |it| file.blame(&it));
                stream::iter([reader.map(batches)]).try_flatten().boxed()
            }) as Part
        };
        Ok(Streams { parts: self.0.into_iter().map(part).collect(), schema })
    }

    /// The types of text are guessed from all its rows.
    fn schema(&self, format: Format) -> Result<SchemaRef> {
        let of = |file: &Local| match format {
            Format::Json => file
                .with(|it| Ok(json::reader::infer_json_schema(BufReader::new(it), None)?.0.into())),
            _ => file.with(|it| Ok(format.open(it, &Schema::empty().into(), None)?.schema())),
        };
        let first = as_in_a_table(&*of(&self.0[0])?);
        for file in &self.0[1..] {
            require_same(&first, &*of(file)?).map_err(|error| file.blame(&error))?;
        }
        match format {
            Format::Csv(csv) => csv.guess(&self.0, &first),
            _ => Ok(first),
        }
    }
}

fn on_disk(lake: &Lake, pattern: &str) -> Result<Vec<Local>> {
    let unreadable =
        |error: &dyn std::fmt::Display| invalid(format!("cannot read {pattern}: {error}"));
    let paths = match Path::new(pattern).exists() {
        true => vec![pattern.into()],
        false => {
            let found = glob::glob(pattern).map_err(|error| unreadable(&error))?;
            found.collect::<Result<_, _>>().map_err(|error| unreadable(&error))?
        }
    };
    let local = |path: PathBuf| {
        let name = path.display().to_string();
        let path = path.canonicalize().map_err(|error| unreadable(&error))?;
        lake.outside_file(&path.to_string_lossy())?;
        Ok(Local { name, path, _copy: None })
    };
    paths.into_iter().filter(|path: &PathBuf| path.is_file()).map(local).collect()
}

async fn in_bucket(lake: &Lake, place: &str) -> Result<Vec<Local>> {
    let mut uris = vec![place.to_owned()];
    if let Some(wildcard) = place.find(WILDCARDS) {
        let (folder, rest) = place.split_at(place[..wildcard].rfind('/').map_or(0, |at| at + 1));
        let (Source { objects, key, .. }, pattern) =
            (lake.outside_file(folder)?, Pattern::new(rest));
        let pattern = pattern.map_err(|error| invalid(format!("cannot read {place}: {error}")))?;
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let mut after = None;
        uris.clear();
        while let page @ [.., last] = &objects.list(&key, after.as_deref()).await?[..] {
            let paths = page.iter().filter_map(|listed| listed.key.strip_prefix(&key));
            let paths = paths.filter(|path| pattern.matches_with(path, options));
            uris.extend(paths.map(|path| format!("{folder}{path}")));
            after = Some(last.key.clone());
        }
    }
    let copies = stream::iter(uris).map(|uri| copy(lake, uri)).buffered(COPIES_AT_ONCE);
    copies.try_filter_map(async |copy| Ok(copy)).try_collect().await
}

/// None if there is no such file.
async fn copy(lake: &Lake, uri: String) -> Result<Option<Local>> {
    let Source { objects, key, .. } = lake.outside_file(&uri)?;
    let no_room = |error| invalid(format!("cannot copy {uri} to the temporary folder: {error}"));
    let (mut file, mut start) = (NamedTempFile::new().map_err(no_room)?, 0);
    loop {
        let part = objects.get(&key, Some(start..start + STRIDE), Hedging::Normal).await?;
        let Some(part) = part else { return Ok(None) };
        file.write_all(&part.bytes).map_err(no_room)?;
        start += STRIDE;
        if (part.bytes.len() as u64) < STRIDE {
            let copy = file.into_temp_path();
            return Ok(Some(Local { name: uri, path: copy.to_path_buf(), _copy: Some(copy) }));
        }
    }
}
