//! Which files an engine's snapshots add and remove.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Lake, TableId, TableView};
use ledgerline_bucket::Hedging;
use ledgerline_data::budget::{self, Tally};
use ledgerline_format::layout;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::protocol::NewSnapshot;
use crate::failure::{Result, invalid, unsupported};
use crate::mirror::bait;

pub const READS_AT_ONCE: usize = 32;
const LONGEST_MANIFEST_BYTES: u64 = 64 << 20;
const LONGEST_BLOCK_BYTES: u64 = 512 << 20;
const DATA: i32 = 0;
const POSITION_DELETES: i32 = 1;
const ADDED: i32 = 1;
const DELETED: i32 = 2;

#[derive(Deserialize)]
#[serde(rename = "manifest_file")]
struct Manifest {
    manifest_path: String,
    content: i32,
    added_snapshot_id: i64,
    added_rows_count: i64,
    existing_rows_count: i64,
}

#[derive(Deserialize)]
#[serde(rename = "manifest_entry")]
struct Entry {
    status: i32,
    snapshot_id: Option<i64>,
    data_file: File,
}

#[derive(Deserialize)]
#[serde(rename = "r2")]
struct File {
    content: i32,
    file_path: String,
    file_size_in_bytes: u64,
    record_count: i64,
    #[serde(default)]
    referenced_data_file: Option<String>,
}

/// A record of an Avro file, which may inflate to any number of them.
trait Record: DeserializeOwned {
    /// About what it takes in memory.
    fn bytes(&self) -> usize;
}

impl Record for Manifest {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.manifest_path.len()
    }
}

impl Record for Entry {
    fn bytes(&self) -> usize {
        let File { file_path, referenced_data_file, .. } = &self.data_file;
        size_of::<Self>() + file_path.len() + referenced_data_file.as_ref().map_or(0, String::len)
    }
}

/// What some entries add to a table's live rows.
fn live_rows(content: i32, rows: i64) -> i128 {
    i128::from(rows) * if content == DATA { 1 } else { -1 }
}

/// The net effect of some snapshots. Files go by their URIs.
#[derive(Debug, Default)]
pub struct FileEdit {
    /// With their lengths.
    pub added: BTreeMap<String, u64>,
    /// Those that an `append` added. In PyIceberg's other snapshots, files hold copies of old rows.
    pub appended: BTreeSet<String>,
    pub removed: BTreeSet<String>,
    /// Those that one of them added and a later one removed.
    pub withdrawn: BTreeSet<String>,
    /// Their files of position deletes.
    pub deletes: BTreeSet<String>,
    /// How many live rows the last snapshot lists, plus those removed, less those added.
    listed_before: i128,
    /// Whether they remove [the bait](crate::mirror::bait), which counts in none of the above.
    pub takes_bait: bool,
}

impl FileEdit {
    /// Whether it is a delete or an overwrite of PyIceberg's that found no row.
    pub fn matched_nothing(&self) -> bool {
        self.takes_bait && self.removed.is_empty()
    }

    /// For a commit that also creates or alters its table.
    pub fn check_has_no_deletes(&self) -> Result<()> {
        let refusal =
            || unsupported("create or alter a table in one commit, and change its rows in another");
        self.deletes.is_empty().then_some(()).ok_or_else(refusal)
    }

    /// For a commit that replaces its table, and so must list no file of the old one.
    pub fn check_lists_only_its_own(&self) -> Result<()> {
        self.check_has_no_deletes()?;
        let is_new = self.listed_before == 0 && self.removed.is_empty();
        is_new.then_some(()).ok_or_else(|| invalid("a replace can keep no file of the table's"))
    }

    /// It goes by rows, since servers may show one version in different files.
    pub async fn check_leaves_out_nothing(&self, parent: &TableView) -> Result<()> {
        match i128::from(parent.scan(None, None)?.count().await?) == self.listed_before {
            true => Ok(()),
            false => Err(invalid("the snapshot leaves out files that it does not list as deleted")),
        }
    }
}

/// A table's folder, outside which nothing that an engine names is ever read.
#[derive(Clone, Copy)]
pub struct Folder<'a> {
    pub lake: &'a Lake,
    pub table: TableId,
}

impl Folder<'_> {
    pub async fn edit(self, snapshots: &[NewSnapshot]) -> Result<FileEdit> {
        let (mut edit, mut listed, mut gained) = (FileEdit::default(), 0, 0);
        let mut uncovered = Vec::new();
        let is_bait = |uri: &str| bait::is_named_by(self.lake, self.table, uri);
        let tally = &Tally::new("this commit's manifests", 2 * budget::most_kept());
        for snapshot in snapshots {
            let list: Vec<Manifest> = self.records(&snapshot.manifest_list, tally).await?;
            let rows = |m: &Manifest| {
                live_rows(m.content, m.added_rows_count)
                    + live_rows(m.content, m.existing_rows_count)
            };
            listed = list.iter().map(rows).sum();
            let new = list.iter().filter(|new| new.added_snapshot_id == snapshot.snapshot_id);
            let reads =
                Vec::from_iter(new.map(|new| self.records::<Entry>(&new.manifest_path, tally)));
            let entries = stream::iter(reads).buffered(READS_AT_ONCE).try_concat().await?;
            let is_new =
                |entry: &Entry| entry.snapshot_id.is_none_or(|id| id == snapshot.snapshot_id);
            for Entry { status, data_file: file, .. } in entries.into_iter().filter(is_new) {
                let rows = live_rows(file.content, file.record_count);
                gained += rows * (i128::from(status == ADDED) - i128::from(status == DELETED));
                match (status, file.content) {
                    (ADDED, DATA) if file.record_count == 0 => {}
                    (ADDED, DATA) => {
                        edit.appended.extend(snapshot.is_append().then(|| file.file_path.clone()));
                        edit.added.insert(file.file_path, file.file_size_in_bytes);
                    }
                    (ADDED, POSITION_DELETES) => _ = edit.deletes.insert(file.file_path),
                    (ADDED, _) => {
                        return Err(unsupported("rows can be deleted only by their positions"));
                    }
                    (DELETED, DATA) if is_bait(&file.file_path) => edit.takes_bait = true,
                    (DELETED, DATA) => match edit.added.remove(&file.file_path) {
                        Some(_) => _ = edit.withdrawn.insert(file.file_path),
                        None => _ = edit.removed.insert(file.file_path),
                    },
                    (DELETED, _) if !edit.deletes.remove(&file.file_path) => {
                        uncovered.push(file.referenced_data_file);
                    }
                    _ => {}
                }
            }
        }
        if uncovered.into_iter().flatten().any(|uri| !edit.removed.contains(&uri)) {
            return Err(unsupported(
                "a delete file goes only with its data file: restore a version instead",
            ));
        }
        edit.listed_before = listed - gained;
        Ok(edit)
    }

    pub fn key_of(self, uri: &str) -> Result<String> {
        let home = format!("{}/", layout::home(self.table.into()));
        Ok(format!("{home}{}", within(uri, &format!("{}{home}", self.lake.uri()))?))
    }

    pub async fn whole(self, uri: &str, most_bytes: u64) -> Result<Bytes> {
        let (objects, one_byte_too_many) = (self.lake.logs().objects(), 0..most_bytes + 1);
        let object =
            objects.get(&self.key_of(uri)?, Some(one_byte_too_many), Hedging::Normal).await?;
        let bytes = object.ok_or_else(|| invalid(format!("{uri} is missing")))?.bytes;
        if bytes.len() as u64 > most_bytes {
            return Err(invalid(format!("{uri} is too long")));
        }
        Ok(bytes)
    }

    async fn records<T: Record>(self, uri: &str, tally: &Tally) -> Result<Vec<T>> {
        let bytes = self.whole(uri, LONGEST_MANIFEST_BYTES).await?;
        tally.add(bytes.len() as u64)?;
        // This bounds each block that is unpacked. Only the first call sets it.
        apache_avro::util::max_allocation_bytes(
            budget::most_kept().min(LONGEST_BLOCK_BYTES) as usize
        );
        let unfit = |error| invalid(format!("{uri} is not Iceberg v2's Avro: {error}"));
        let decode = |record: apache_avro::AvroResult<_>| {
            let record: T = record.and_then(|it| apache_avro::from_value(&it)).map_err(unfit)?;
            Ok(tally.add(record.bytes() as u64).map(|()| record)?)
        };
        apache_avro::Reader::new(&bytes[..]).map_err(unfit)?.map(decode).collect()
    }
}

/// The rest of a URI, if it stays inside a folder however a store reads it.
pub fn within<'a>(uri: &'a str, folder: &str) -> Result<&'a str> {
    let is_plain = |part: &str| {
        // A replace writes into folders such as `depot=new+york%2F5`, which must not unescape to a `..`.
        let may_escape =
            part.contains('=') && !part.contains("..") && !part.to_lowercase().contains("%2e");
        let marks: &[u8] = if may_escape { b"-_.=%+*" } else { b"-_.=" };
        !part.is_empty()
            && !part.starts_with('.')
            && part.bytes().all(|byte| byte.is_ascii_alphanumeric() || marks.contains(&byte))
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
        assert!(within("s3://b/t/d=a+b%2F/0.parquet", "s3://b/t/").is_ok());
        for path in ["t/d=%2F..%2F..%2Fu/x", "t/d=%2F%2E%2E%2F.%2e/x"] {
            assert!(within(&format!("s3://b/{path}"), "s3://b/t/").is_err(), "{path}");
        }
        for path in ["u/x", "t/../u/x", "t/%2e%2e/u/x", "t//x", "t/a\\..\\x", "t/", "t/./x"] {
            assert!(within(&format!("s3://b/{path}"), "s3://b/t/").is_err(), "{path}");
        }
    }
}
