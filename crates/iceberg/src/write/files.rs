//! Which files an engine's snapshots add and remove.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use apache_avro::types::Value as Avro;
use apache_avro::{AvroResult, from_value};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Definition, Lake, TableId};
use ledgerline_bucket::{Hedging, MOST_SKEW, Object};
use ledgerline_data::{Shape, describe};
use ledgerline_format::{ColumnId, DataFile, Location, Value, layout};
use serde::Deserialize;

use super::wish::Wish;
use crate::failure::{Failure, Result, invalid};
use crate::mirror::metadata::{self, Loaded};
use crate::spec::{Partition, Spec, bounds_of};

pub const READS_AT_ONCE: usize = 32;
const LONGEST_MANIFEST_BYTES: u64 = 64 << 20;
const LONGEST_DELETE_FILE_BYTES: u64 = 256 << 20;
const DATA: i32 = 0;
const POSITION_DELETES: i32 = 1;
const ADDED: i32 = 1;
const DELETED: i32 = 2;

#[derive(Deserialize)]
#[serde(rename = "manifest_file")]
struct Manifest {
    manifest_path: String,
    partition_spec_id: u32,
    content: i32,
    added_snapshot_id: i64,
    #[serde(alias = "added_data_files_count")]
    added_files_count: u32,
    #[serde(alias = "existing_data_files_count")]
    existing_files_count: u32,
}

#[derive(Deserialize)]
#[serde(rename = "manifest_entry")]
struct Entry {
    status: i32,
    snapshot_id: Option<i64>,
    data_file: File,
    #[serde(skip)]
    partition: Option<Partition>,
}

#[derive(Deserialize)]
#[serde(rename = "r2")]
struct File {
    content: i32,
    file_path: String,
    file_size_in_bytes: u64,
    record_count: u64,
    file_format: String,
    #[serde(default)]
    equality_ids: Option<Vec<ColumnId>>,
    #[serde(default)]
    referenced_data_file: Option<String>,
    #[serde(default)]
    content_offset: Option<u64>,
    #[serde(default)]
    content_size_in_bytes: Option<u64>,
}

/// What is taken on trust of a data file that an engine adds.
#[derive(Debug)]
pub struct NewFile {
    bytes: u64,
    /// None unless it was written by the table's own spec.
    pub partition: Option<Partition>,
}

/// A delete file that an engine adds.
#[derive(Debug)]
pub struct DeleteFile {
    pub uri: String,
    pub bytes: u64,
    pub rows: u64,
    pub names: Names,
}

/// How a delete file names its rows.
#[derive(Debug)]
pub enum Names {
    /// By the paths and positions in a Parquet file.
    Positions,
    /// By the deletion vector in a range of its bytes, which has all the dead rows of one data file.
    Vector { of: String, range: Range<u64> },
    /// By the values of these columns.
    Values(Vec<ColumnId>),
}

impl TryFrom<File> for DeleteFile {
    type Error = Failure;

    fn try_from(file: File) -> Result<Self> {
        let (uri, format) = (file.file_path, file.file_format.to_ascii_lowercase());
        let vector = || {
            let (of, start) = (file.referenced_data_file?, file.content_offset?);
            Some(Names::Vector {
                of,
                range: start..start.checked_add(file.content_size_in_bytes?)?,
            })
        };
        let names = match (file.content, format.as_str()) {
            (POSITION_DELETES, "parquet") => Some(Names::Positions),
            (POSITION_DELETES, "puffin") => vector(),
            (_, "parquet") => file.equality_ids.map(Names::Values),
            _ => None,
        };
        let names =
            names.ok_or_else(|| invalid(format!("{uri} is no known kind of delete file")))?;
        Ok(Self { uri, bytes: file.file_size_in_bytes, rows: file.record_count, names })
    }
}

/// The net effect of some snapshots. Files go by their URIs.
#[derive(Debug, Default)]
pub struct FileEdit {
    pub added: BTreeMap<String, NewFile>,
    pub removed: BTreeSet<String>,
    pub deletes: Vec<DeleteFile>,
    /// Whether old delete files go, so that the new ones may repeat their rows.
    pub merges_deletes: bool,
    /// How many data files the last snapshot lists, plus those removed, less those added.
    pub listed_before: i64,
}

/// A table's folder, outside which nothing that an engine names is ever read.
#[derive(Clone, Copy)]
pub struct Folder<'a> {
    pub lake: &'a Lake,
    pub table: TableId,
}

impl Folder<'_> {
    pub async fn edit(self, wish: &Wish, definition: &Definition) -> Result<FileEdit> {
        let spec = wish.spec.clone().unwrap_or_else(|| Spec::of(definition));
        let (mut edit, mut listed, mut empty) = (FileEdit::default(), 0, 0);
        for snapshot in &wish.snapshots {
            let list: Vec<Manifest> =
                self.records(&snapshot.manifest_list, |it| from_value(&it)).await?;
            let live =
                |m: &Manifest| i64::from(m.added_files_count) + i64::from(m.existing_files_count);
            listed = list.iter().filter(|manifest| manifest.content == DATA).map(live).sum();
            let new = list.iter().filter(|new| new.added_snapshot_id == snapshot.snapshot_id);
            let reads = Vec::from_iter(new.map(|new| self.entries(new, &spec)));
            let entries = stream::iter(reads).buffered(READS_AT_ONCE).try_concat().await?;
            edit.merges_deletes |= entries
                .iter()
                .any(|entry| entry.status == DELETED && entry.data_file.content != DATA);
            let is_new =
                |entry: &Entry| entry.snapshot_id.is_none_or(|id| id == snapshot.snapshot_id);
            for Entry { status, data_file: file, partition, .. } in
                entries.into_iter().filter(is_new)
            {
                match (status, file.content) {
                    (ADDED, DATA) if file.record_count == 0 => empty += 1,
                    (ADDED, DATA) => {
                        edit.added.insert(
                            file.file_path,
                            NewFile { bytes: file.file_size_in_bytes, partition },
                        );
                    }
                    (ADDED, _) => edit.deletes.push(file.try_into()?),
                    (DELETED, DATA) if edit.added.remove(&file.file_path).is_none() => {
                        edit.removed.insert(file.file_path);
                    }
                    _ => {}
                }
            }
        }
        edit.listed_before = listed - empty + edit.removed.len() as i64 - edit.added.len() as i64;
        Ok(edit)
    }

    /// Fails if a new file was written for other fields than the table has had since its last replace.
    pub fn check_current(self, edit: &FileEdit, definition: &Definition) -> Result<()> {
        let home = metadata::location(self.lake, self.table);
        let mut loads = edit.added.keys().filter_map(|uri| Loaded::of(uri, &home));
        match loads.all(|loaded| loaded.reverted_at == definition.reverted_at) {
            true => Ok(()),
            false => Err(Failure::Outdated("the table's columns were replaced or restored".into())),
        }
    }

    /// Reads the files' footers.
    pub async fn describe(self, shape: &Shape, edit: &FileEdit) -> Result<Vec<DataFile>> {
        let files = edit.added.iter().map(|(uri, new)| self.describe_one(shape, uri, new));
        stream::iter(Vec::from_iter(files)).buffered(READS_AT_ONCE).try_collect().await
    }

    /// Where a file that an engine wrote lies.
    pub async fn locate(self, uri: &str) -> Result<Location> {
        let path = within(uri, &(metadata::location(self.lake, self.table) + "/"))?.to_owned();
        let modified = self.get(uri, 0..1).await?.modified;
        // With such a date it would pass the fence even once cleanup had deleted it.
        if modified > self.lake.logs().objects().now_or_earlier() + MOST_SKEW {
            return Err(invalid(format!("the store dates {uri} in the future: check the clocks")));
        }
        Ok(Location::Foreign { path, modified })
    }

    async fn describe_one(self, shape: &Shape, uri: &str, new: &NewFile) -> Result<DataFile> {
        let (location, bytes) = (self.locate(uri).await?, new.bytes);
        let source = self.lake.source(self.table, &location)?;
        if !ledgerline_data::has_field_ids(source.clone(), &location, bytes)
            .await
            .map_err(refuse)?
        {
            return Err(invalid(format!("{uri} has no field ids")));
        }
        let (mut file, _) = describe(shape, source, location, bytes).await.map_err(refuse)?;
        file.bounds.0.extend(new.partition.iter().flat_map(|it| bounds_of(shape.definition(), it)));
        Ok(file)
    }

    async fn get(self, uri: &str, range: Range<u64>) -> Result<Object> {
        let home = format!("{}/", layout::home(self.table.into()));
        let path = within(uri, &format!("{}{home}", self.lake.uri()))?;
        let objects = self.lake.logs().objects();
        let object = objects.get(&(home + path), Some(range), Hedging::Normal).await?;
        object.ok_or_else(|| invalid(format!("{uri} is missing")))
    }

    /// Some bytes of a delete file.
    pub async fn read(self, uri: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() || range.end - range.start > LONGEST_DELETE_FILE_BYTES {
            return Err(invalid(format!("{uri} is empty or too long")));
        }
        Ok(self.get(uri, range).await?.bytes)
    }

    async fn entries(self, manifest: &Manifest, spec: &Spec) -> Result<Vec<Entry>> {
        let is_split = manifest.partition_spec_id == spec.spec_id && !spec.fields.is_empty();
        let decode = |mut record| {
            let partition =
                field(&mut record, "data_file").and_then(|file| field(file, "partition"));
            let partition =
                partition.map(|it| std::mem::replace(it, Avro::Null)).and_then(partition_in);
            let partition = partition.filter(|it| is_split && it.len() == spec.fields.len());
            Ok(Entry { partition, ..from_value(&record)? })
        };
        self.records(&manifest.manifest_path, decode).await
    }

    async fn records<T>(self, uri: &str, decode: impl Fn(Avro) -> AvroResult<T>) -> Result<Vec<T>> {
        let bytes = self.get(uri, 0..LONGEST_MANIFEST_BYTES + 1).await?.bytes;
        if bytes.len() as u64 > LONGEST_MANIFEST_BYTES {
            return Err(invalid(format!("{uri} is too long")));
        }
        let records = apache_avro::Reader::new(&bytes[..]);
        let records = records.and_then(|records| records.map(|record| decode(record?)).collect());
        records.map_err(|error| invalid(format!("{uri} is not Iceberg's Avro: {error}")))
    }
}

fn field<'a>(record: &'a mut Avro, name: &str) -> Option<&'a mut Avro> {
    let Avro::Record(fields) = record else { return None };
    fields.iter_mut().find(|field| field.0 == name).map(|field| &mut field.1)
}

/// The values of an entry's partition, as bounds hold them.
fn partition_in(record: Avro) -> Option<Partition> {
    fn value(avro: Avro) -> Option<Option<Value>> {
        Some(Some(match avro {
            Avro::Null => return Some(None),
            Avro::Union(_, inner) => return value(*inner),
            Avro::Boolean(flag) => Value::Int(flag.into()),
            Avro::Int(int) | Avro::Date(int) => Value::Int(int.into()),
            Avro::Long(long) | Avro::TimeMicros(long) | Avro::TimestampMicros(long) => {
                Value::Int(long)
            }
            Avro::String(text) => Value::Bytes(text.into()),
            Avro::Bytes(bytes) | Avro::Fixed(_, bytes) => Value::Bytes(bytes.into()),
            Avro::Decimal(decimal) => {
                let bytes = Vec::try_from(&decimal).ok().filter(|bytes| bytes.len() <= 16)?;
                let (first, rest) = bytes.split_first()?;
                let add = |number: i128, byte: &u8| number << 8 | i128::from(*byte);
                let unscaled = rest.iter().fold(first.cast_signed().into(), add);
                i64::try_from(unscaled).map_or(Value::Wide(unscaled), Value::Int)
            }
            _ => return None,
        }))
    }
    let Avro::Record(fields) = record else { return None };
    fields.into_iter().map(|(_, field)| value(field)).collect()
}

/// A file that is not committed yet can be bad without the lake being corrupt.
pub fn refuse(error: ledgerline::Error) -> Failure {
    match error {
        ledgerline::Error::Corrupt { .. } => invalid(error),
        error => error.into(),
    }
}

/// The rest of a URI, if it stays inside a folder however a store reads it.
pub fn within<'a>(uri: &'a str, folder: &str) -> Result<&'a str> {
    let is_plain = |part: &str| {
        let has_only = |text: &str, signs: &[u8]| {
            text.bytes().all(|byte| byte.is_ascii_alphanumeric() || signs.contains(&byte))
        };
        // The folder of a partition has its value, escaped.
        let signs: &[u8] = if part.contains('=') { b"-_.=%+*~" } else { b"-_." };
        let climbs = part.to_ascii_lowercase().replace("%2e", ".").contains("..%");
        !part.is_empty() && !part.starts_with('.') && has_only(part, signs) && !climbs
    };
    let path = uri.strip_prefix(folder).filter(|path| path.split('/').all(is_plain));
    path.ok_or_else(|| invalid(format!("{uri} is not a plain path within {folder}")))
}

#[cfg(test)]
mod tests {
    use super::within;

    #[test]
    fn no_path_leaves_the_folder() {
        assert_eq!(within("s3://b/t/v1/0-a.parquet", "s3://b/t/").unwrap(), "v1/0-a.parquet");
        for path in [
            "u/x",
            "t/../u/x",
            "t/%2e%2e/u/x",
            "t//x",
            "t/a\\..\\x",
            "t/",
            "t/./x",
            "t/a=%2F..%2F%2e%2E%2Fu/x",
        ] {
            assert!(within(&format!("s3://b/{path}"), "s3://b/t/").is_err(), "{path}");
        }
    }
}
