//! Takes an engine's rows into files of our own.
//!
//! The engine's files are never committed. An engine deletes them whenever it thinks that its commit
//! failed, some after any error at all; nobody has synced them, and only the store has dated them.
//! So their rows are read as a scan would read them, and go through the door of every other write.

use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Fields};
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Error, Lake, LiveFile};
use ledgerline_data::budget::{self, Tally};
use ledgerline_data::{Batches, Reader, Shape, WriteOptions, Writer, describe, key_hashes, weight};
use ledgerline_format::layout::{self, Load};
use ledgerline_format::{ColumnId, DataFile, KeySet, Location};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use super::files::{FileEdit, Folder, READS_AT_ONCE, within};
use crate::failure::{Failure, Result, invalid};
use crate::mirror::metadata;

const DISCARD_WITHIN: Duration = Duration::from_secs(5);
/// A commit's rows may come to so many times the length of its files, and this much more. Only
/// rows that are nearly all alike come near it.
const MOST_INFLATION: u64 = 10_000;
const FREE_INFLATION: u64 = 16 << 30;

/// A data file that an engine wrote.
pub struct Upload {
    /// Within the table's location.
    pub path: String,
    pub uri: String,
    key: String,
    /// None if the engine did not write where it was told to.
    pub load: Option<Load>,
    pub file: DataFile,
    /// Whether it is among [`FileEdit::appended`].
    pub is_appended: bool,
}

/// The rows of some uploads, in our own files.
pub struct Adopted {
    pub files: Vec<DataFile>,
    /// The claims of their keys, if the table has a key.
    pub claims: Vec<u64>,
}

impl Folder<'_> {
    /// Reads the files' footers. Only their lengths are taken from the engine, and a wrong one fails.
    pub async fn uploads(self, shape: &Shape, edit: &FileEdit) -> Result<Vec<Upload>> {
        let files = edit
            .added
            .iter()
            .map(|(uri, bytes)| self.upload(shape, uri, *bytes, edit.appended.contains(uri)));
        let uploads: Vec<Upload> =
            stream::iter(Vec::from_iter(files)).buffered(READS_AT_ONCE).try_collect().await?;
        if !shape.definition().key.is_empty() {
            budget::check_keys(uploads.iter().map(|it| &it.file))?;
        }
        Ok(uploads)
    }

    async fn upload(
        self,
        shape: &Shape,
        uri: &str,
        bytes: u64,
        is_appended: bool,
    ) -> Result<Upload> {
        let path = within(uri, &(metadata::location(self.lake, self.table) + "/"))?.to_owned();
        let key = format!("{}/{}{path}", layout::home(self.table.into()), layout::FOREIGN);
        let location = Location::Foreign { path: path.clone(), modified: Default::default() };
        let source = self.lake.source(self.table, &location)?;
        let (file, schema) =
            describe(shape, source, location, bytes, None).await.map_err(refuse)?;
        if !are_numbered(schema.fields(), shape.definition().next_column) {
            return Err(invalid(format!("{uri} has a column with no field id of this table")));
        }
        Ok(Upload { path, uri: uri.to_owned(), load: Load::of(&key), key, file, is_appended })
    }

    /// Their rows' ids count up from 0.
    pub fn read<'a>(
        self,
        reader: Reader,
        uploads: impl IntoIterator<Item = &'a Upload>,
    ) -> Batches {
        let (mut first_row, mut most) = (0, FREE_INFLATION);
        let sources = uploads.into_iter().map(|Upload { file, .. }| {
            let live = LiveFile { id: 0, first_row, file: file.clone() };
            first_row = first_row.saturating_add(file.rows);
            most = most.saturating_add(file.bytes.saturating_mul(MOST_INFLATION));
            Ok((live, self.lake.source(self.table, &file.location)?))
        });
        let batches = reader.read(stream::iter(Vec::from_iter(sources)));
        let tally = Tally::new("this commit's rows", most);
        let count = move |batch: RecordBatch| {
            tally.add(weight(&batch).max(batch.num_rows() as u64)).map(|()| batch)
        };
        batches.map(move |batch| count(batch?)).boxed()
    }

    pub async fn adopt(self, shape: &Shape, uploads: &[Upload]) -> Result<Adopted> {
        self.adopt_as((shape, shape), uploads).await
    }

    /// The same for files that number the same columns otherwise.
    pub async fn adopt_as(
        self,
        (theirs, shape): (&Shape, &Shape),
        uploads: &[Upload],
    ) -> Result<Adopted> {
        let (mut claims, options) = (Vec::new(), WriteOptions::of(shape.definition())?);
        let mut writer = Writer::new(self.lake.folder(self.table).await?, shape.clone(), options)?;
        let mut batches = self.read(Reader::new(theirs, &theirs.names(), None)?, uploads);
        while let Some(batch) = batches.try_next().await.map_err(refuse)? {
            writer.write(&batch).await?;
            if !shape.definition().key.is_empty() {
                claims.extend(key_hashes(shape, &batch)?.into_iter().map(KeySet::claim));
            }
        }
        Ok(Adopted { files: writer.finish().await?, claims })
    }
}

/// The keys of the uploads that may be deleted once their copies are saved.
pub fn litter(uploads: &[Upload]) -> Vec<String> {
    // No version lists a file in a load's folder. In an older lake, one may list a file elsewhere.
    uploads.iter().filter(|upload| upload.load.is_some()).map(|upload| upload.key.clone()).collect()
}

/// Cleanup takes any that stay.
pub async fn discard(lake: &Lake, keys: Vec<String>) {
    if !keys.is_empty() {
        let _ = tokio::time::timeout(DISCARD_WITHIN, lake.logs().objects().delete(&keys)).await;
    }
}

/// Whether each column and member has an id below `next`. A reader would pass over any other.
fn are_numbered(fields: &Fields, next: ColumnId) -> bool {
    fields.iter().all(|field| {
        let id = field.metadata().get(PARQUET_FIELD_ID_META_KEY).and_then(|id| id.parse().ok());
        id.is_some_and(|id| (1..next).contains(&id))
            && members_are_numbered(field.data_type(), next)
    })
}

fn members_are_numbered(kind: &DataType, next: ColumnId) -> bool {
    match kind {
        DataType::Struct(members) => are_numbered(members, next),
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            members_are_numbered(item.data_type(), next)
        }
        DataType::Map(entries, _) if let DataType::Struct(pair) = entries.data_type() => {
            pair.iter().all(|part| members_are_numbered(part.data_type(), next))
        }
        _ => true,
    }
}

/// A file that is not committed can be bad without the lake being corrupt.
pub fn refuse(error: Error) -> Failure {
    match error {
        Error::Corrupt { .. } => invalid(error),
        error => error.into(),
    }
}
