//! Reads the files to import, so that none is committed that the table would misread or fail on.

use arrow::datatypes::{Schema, SchemaRef};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline::{Error, Lake, Result, TableId};
use ledgerline_data::defaults::Defaults;
use ledgerline_data::{Reader, Shape, Source, describe, file_schema, foreign, seal};
use ledgerline_format::{DataFile, LiveFile, Location};
use tokio::sync::Semaphore;

use super::find::{Folder, Found, belongs_to};
use super::paths::partitions;
use crate::invalid;

/// One commit lists them all, and everyone who follows the log must read it.
const MOST_FILES: usize = 100_000;
pub const FOOTERS_AT_ONCE: usize = 64;
/// Each holds up to 16 MB.
const SEALS_AT_ONCE: usize = 16;
/// Iceberg's writers put this in every footer, also where a table's files lie outside its folder.
const ICEBERG_SCHEMA: &str = "iceberg.schema";

impl Found {
    pub(super) fn location(&self) -> Location {
        Location::Imported(self.uri.clone())
    }

    pub(super) async fn schema(&self, lake: &Lake) -> Result<SchemaRef> {
        file_schema(self.source(lake)?, self.bytes).await.map_err(refuse)
    }

    fn source(&self, lake: &Lake) -> Result<Source> {
        lake.source(TableId(0), &self.location())
    }
}

impl Folder {
    /// The columns of a table that takes all its files.
    pub async fn schema(&self, lake: &Lake) -> Result<Schema> {
        let footers = Vec::from_iter(self.files.iter().take(MOST_FILES).map(|it| it.schema(lake)));
        let (mut schemas, mut all) = (stream::iter(footers).buffered(FOOTERS_AT_ONCE), None);
        let mut files = self.files.iter();
        while let Some((more, Found { uri, .. })) = schemas.try_next().await?.zip(files.next()) {
            let known = all.as_ref().unwrap_or(more.fields());
            foreign::check_spellings(known, more.fields())
                .map_err(|why| invalid(format!("{uri} does not fit: {why}")))?;
            all = Some(foreign::union(known, more.fields(), foreign::is_wider));
        }
        Ok(foreign::for_new_table(&Schema::new(all.unwrap_or_default())))
    }
}

/// Describes those of a folder's `files` that have rows, once every row has been decoded.
pub async fn inspect(
    lake: &Lake,
    shape: &Shape,
    folder: &Folder,
    files: &[&Found],
    progress: &(impl Fn(u64, u64) + Sync),
) -> Result<(Vec<DataFile>, Defaults)> {
    if files.len() > MOST_FILES {
        return Err(invalid(format!(
            "import up to {MOST_FILES} new files at a time, by subfolder"
        )));
    }
    let sealing = Semaphore::new(SEALS_AT_ONCE);
    let footers = Vec::from_iter(
        files.iter().map(|found| check_footer(lake, shape, folder, found, &sealing)),
    );
    let mut footers = stream::iter(footers).buffered(FOOTERS_AT_ONCE);
    let (mut described, mut defaults) = (Vec::new(), Defaults::default());
    while let Some((file, schema)) = footers.try_next().await? {
        if file.rows > 0 {
            defaults.check(&schema).map_err(invalid)?;
            described.push(file);
        }
    }

    let (lake, total) = (lake.clone(), described.len() as u64);
    let sources = stream::iter(described.clone().into_iter().zip(1..)).map(move |(file, id)| {
        let source = lake.source(TableId(0), &file.location)?;
        Ok((LiveFile { id, first_row: 0, file }, source))
    });
    let mut batches = Reader::new(shape, &shape.names(), None)?.read_by_file(sources);
    while let Some((file, _)) = batches.try_next().await.map_err(refuse)? {
        progress(file, total);
    }
    Ok((described, defaults))
}

async fn check_footer(
    lake: &Lake,
    shape: &Shape,
    folder: &Folder,
    found: &Found,
    sealing: &Semaphore,
) -> Result<(DataFile, SchemaRef)> {
    let source = found.source(lake)?;
    // Sealed first, so that its footer and its rows are those of the file sealed.
    let seal = async {
        let _turn = sealing.acquire().await;
        seal(&source, found.bytes).await.map_err(refuse)
    };
    let seal = Some(seal.await?);
    let (file, schema) =
        describe(shape, source, found.location(), found.bytes, seal).await.map_err(refuse)?;
    refuse_iceberg(&found.uri, &schema)?;
    // Hive writes the names of its folders in lower case.
    let has = |schema: &SchemaRef, column: &str| {
        schema.fields().iter().any(|field| field.name().eq_ignore_ascii_case(column))
    };
    let columns = partitions(&folder.uri, &found.uri, |name| has(shape.schema(), name));
    match columns.iter().find(|(column, _)| !has(&schema, column)) {
        Some((column, _)) => Err(invalid(format!(
            "{} has no column {column:?}, whose values are only in the names of folders: adopt \
             the folder, or read it as a Hive-partitioned dataset and append its rows",
            found.uri
        ))),
        None => Ok((file, schema)),
    }
}

/// Fails if the file with this schema is an Iceberg table's.
pub fn refuse_iceberg(uri: &str, schema: &SchemaRef) -> Result<()> {
    let is_theirs = schema.metadata().contains_key(ICEBERG_SCHEMA);
    if is_theirs { Err(belongs_to(uri, "Iceberg")) } else { Ok(()) }
}

/// A file that is not committed yet can be bad without the lake being corrupt.
fn refuse(error: Error) -> Error {
    match error {
        Error::Corrupt { key, problem } => {
            invalid(format!("{key} cannot be read as Parquet, so nothing was imported: {problem}"))
        }
        error => error,
    }
}
