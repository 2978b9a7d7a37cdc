//! Many carried files as one, so that a load beside a stream makes one put and not one for each commit.
//!
//! A bundle has all the rows of its files, dead ones too, in the order of their ids. Its name lists
//! those files, so an engine's commit is understood by the log alone. It is shown only while every one
//! of them is live. It lies in the day's cache, which bounds how long it can hold an erased value.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledgerline::{LiveFile, Plan, Table, TableView};
use ledgerline_data::{Reader, portable_copy};
use ledgerline_format::{Bounds, ColumnBounds, DataFile, FileId, IdSet, layout};
use serde::{Deserialize, Serialize};

use super::encode::null_count;
use super::uploads::Uploads;
use crate::failure::Result;

/// The ids of a bundle's files lie within this many, so that its name fits any file system.
const WINDOW: u64 = 512;
const MOST_BYTES: u64 = 8 << 20;
const BUNDLES_AT_ONCE: usize = 16;
const SEGMENTS_AT_ONCE: usize = 64;
const SUFFIX: &str = ".bundle.parquet";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    pub key: String,
    /// It as one file, with the id of its first.
    pub shown: LiveFile,
    pub files: IdSet,
    rows: IdSet,
}

/// By the ids under which they are shown.
pub type Bundles = BTreeMap<FileId, Bundle>;

impl Bundle {
    pub fn holds_any(&self, rows: &IdSet) -> bool {
        !self.rows.is_disjoint(rows)
    }

    /// Where in it these rows lie, ascending. None if they are all of its rows.
    pub fn positions(&self, rows: &IdSet) -> Option<Vec<u64>> {
        let held = &self.rows & rows;
        (held != self.rows).then(|| held.iter().map(|id| self.rows.rank(id) - 1).collect())
    }
}

pub fn can_hold(live: &LiveFile) -> bool {
    live.file.within.is_some() && live.file.stored_ids.is_none()
}

/// The ids under which some files are shown.
pub fn ids_shown(mut files: IdSet, bundles: &Bundles) -> IdSet {
    for (id, bundle) in bundles.iter().filter(|(id, _)| files.contains(**id)).collect_vec() {
        files -= &bundle.files;
        files.insert(*id);
    }
    files
}

/// What is shown under these ids, in their order.
pub async fn files_shown(view: &TableView, ids: &IdSet, all: &Bundles) -> Result<Vec<LiveFile>> {
    let (bundled, plain): (IdSet, IdSet) = ids.iter().partition(|id| all.contains_key(id));
    let mut files = view.log_view().files_by_id(&plain).await?;
    files.extend(bundled.iter().map(|id| all[&id].shown.clone()));
    files.sort_by_key(|live| live.id);
    Ok(files)
}

/// Makes bundles of each group of files, and starts their puts. Each group is in the order of its ids.
pub async fn make(
    view: &TableView,
    folder: &str,
    groups: Vec<Vec<LiveFile>>,
    uploads: &Uploads,
) -> Result<Bundles> {
    let makes =
        groups.into_iter().flat_map(split).map(|files| make_one(view, folder, files, uploads));
    let made = stream::iter(Vec::from_iter(makes)).buffer_unordered(BUNDLES_AT_ONCE);
    made.map_ok(|bundle| (bundle.shown.id, bundle)).try_collect().await
}

fn split(files: Vec<LiveFile>) -> Vec<Vec<LiveFile>> {
    let (mut pieces, mut bytes) = (Vec::<Vec<LiveFile>>::new(), 0);
    for live in files {
        bytes += live.file.bytes;
        match pieces.last_mut() {
            Some(last) if live.id - last[0].id < WINDOW && bytes <= MOST_BYTES => last.push(live),
            _ => {
                bytes = live.file.bytes;
                pieces.push(vec![live]);
            }
        }
    }
    pieces
}

async fn make_one(
    view: &TableView,
    folder: &str,
    files: Vec<LiveFile>,
    uploads: &Uploads,
) -> Result<Bundle> {
    let (ids, mut rows) = (IdSet::from_iter(files.iter().map(|live| live.id)), IdSet::new());
    files.iter().for_each(|live| _ = rows.insert_range(live.row_range()));
    rows.optimize();
    let bounds = Vec::from_iter(files.iter().map(|live| with_null_counts(&live.file)));
    let (first, plan) = (files[0].clone(), Plan { files, ..Plan::default() });
    let location = first.file.location.clone();
    let read = |reader: Reader| view.cached().read(reader.opening(SEGMENTS_AT_ONCE), plan);
    let content = portable_copy(view.shape(), location, read).await?;
    let file = DataFile {
        bytes: content.len() as u64,
        rows: rows.len(),
        bounds: Bounds::at_most(1, &bounds).remove(0),
        stored_ids: rows.min().zip(rows.max()),
        within: None,
        ..first.file
    };
    let unique = view.table().lake().logs().objects().env().random();
    let key = format!("{folder}{}-{unique:016x}{SUFFIX}", list(&ids));
    uploads.start(&key, content.into()).await;
    Ok(Bundle { key, shown: LiveFile { file, ..first }, files: ids, rows })
}

/// A column that is null throughout has no count of its own.
fn with_null_counts(file: &DataFile) -> Bounds {
    let count = |of| null_count(file, of).and_then(|it| it.try_into().ok()).unwrap_or(0);
    Bounds(
        file.bounds
            .0
            .iter()
            .map(|it| ColumnBounds { null_count: count(it), ..it.clone() })
            .collect(),
    )
}

/// The first id, and then a hexadecimal digit for each four from that one on.
fn list(ids: &IdSet) -> String {
    let (first, last) = ids.min().zip(ids.max()).unwrap_or_default();
    let digit = |from: u64| (0..4).map(|bit| u32::from(ids.contains(from + bit)) << bit).sum();
    let digits = (first..=last).step_by(4).filter_map(|from| char::from_digit(digit(from), 16));
    format!("{first}-{}", String::from_iter(digits))
}

fn listed(name: &str) -> Option<IdSet> {
    let (first, digits, _unique) = name.split('-').collect_tuple()?;
    let (first, mut ids) = (first.parse::<FileId>().ok()?, IdSet::new());
    for (digit, place) in digits.chars().zip(0..) {
        let (digit, from) = (digit.to_digit(16)?, first.checked_add(4 * place + 3)? - 3);
        ids.extend((0..4).filter(|bit| digit >> bit & 1 == 1).map(|bit| from + bit));
    }
    Some(ids)
}

/// The files of the bundle that an engine's URI names, if it names one.
pub fn files_of(table: &Table, uri: &str) -> Option<IdSet> {
    let cache = format!("{}/{}", layout::home(table.id().into()), layout::CACHE);
    let path = uri.strip_prefix(table.lake().uri())?.strip_prefix(&cache)?;
    listed(path.split_once('/')?.1.strip_suffix(SUFFIX)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_lists_exactly_its_files() {
        for ids in [vec![0], vec![7, 8, 10, 11, 15], vec![1 << 40, (1 << 40) + WINDOW - 1]] {
            let ids = IdSet::from_iter(ids);
            assert_eq!(listed(&format!("{}-0", list(&ids))), Some(ids));
        }
        assert_eq!(listed(&format!("{}-ff-0", u64::MAX)), None);
    }
}
