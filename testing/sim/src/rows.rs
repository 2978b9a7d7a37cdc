//! Stand-ins for Parquet: files that list their rows.

use std::ops::{Bound, Range};

use bytes::Bytes;
use ledgerline_bucket::Bucket;
use ledgerline_format::{
    Bounds, ColumnBounds, ColumnId, DataFile, Error, FileId, Filter, IdSet, LiveFile, Location,
    Result, RowId, TableId, Value,
};
use ledgerline_log::View;

use crate::check::Checker;
use crate::world::World;

const KEY: ColumnId = 1;
/// A column that no file has. See [`label`].
const LABEL: ColumnId = 99;

/// The keys of bank accounts, which only transfers touch.
pub const ACCOUNTS: Range<i64> = 0..3;
/// The keys that only long merges touch.
pub const ARCHIVE: Range<i64> = 40..80;
/// The keys of everything else.
pub const GOODS: Range<i64> = 10..26;
/// The key that files without rows claim to hold, so that only a scan of every key meets them.
const PADDING: i64 = 99;
pub const EVERY_KEY: Range<i64> = 0..100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    /// Tells it from every other row of its table, without the help of row ids.
    pub tag: u64,
    pub key: i64,
    pub value: i64,
}

/// What stands in for a key's hash.
pub fn hash(key: i64) -> u128 {
    u128::from(key.cast_unsigned()) | u128::from(key.cast_unsigned() % 4) << 126
}

/// A file's content. Only a rewritten file stores ids that mean anything.
pub fn encode(rows: &[(RowId, Row)]) -> Bytes {
    let words = rows.iter().flat_map(|(id, row)| [*id, row.tag, row.key as u64, row.value as u64]);
    words.flat_map(u64::to_le_bytes).collect()
}

fn decode(live: &LiveFile, bytes: &[u8]) -> Vec<(RowId, Row)> {
    let words: Vec<_> = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
    let row = |(&[stored, tag, key, value], counted): (&[u64; 4], _)| {
        let id = if live.file.stored_ids.is_some() { stored } else { counted };
        (id, Row { tag, key: key as i64, value: value as i64 })
    };
    words.as_chunks().0.iter().zip(live.first_row..).map(row).collect()
}

fn column(column: ColumnId, min: Option<i64>, max: Option<i64>) -> ColumnBounds {
    let values = min.is_some();
    ColumnBounds {
        column,
        min: min.map(Value::Int),
        max: max.map(Value::Int),
        nulls: false,
        values,
        null_count: 0,
    }
}

pub fn bounds<'a>(rows: impl Iterator<Item = &'a Row> + Clone) -> Bounds {
    let keys = rows.map(|row| row.key);
    Bounds(vec![column(KEY, keys.clone().min(), keys.max())].into())
}

/// An imported file that is never opened. Thousands of them make a list that is stored in chunks.
pub fn padding(name: String, revision: u32) -> DataFile {
    let (location, bounds) =
        (Location::Imported(name), Bounds(vec![column(KEY, Some(PADDING), Some(PADDING))].into()));
    DataFile {
        location,
        bytes: 1,
        rows: 1,
        revision,
        bounds,
        stored_ids: None,
        amends: false,
        seal: None,
        within: None,
    }
}

pub fn padding_name(file: &DataFile) -> Option<&str> {
    if let Location::Imported(name) = &file.location { Some(name) } else { None }
}

pub fn filter(keys: &Range<i64>) -> Filter {
    Filter::Between(
        KEY,
        Bound::Included(Value::Int(keys.start)),
        Bound::Excluded(Value::Int(keys.end)),
    )
}

/// Bounds that match no range of keys. In a change they carry the number of its write into the log.
pub fn label(write: usize) -> Bounds {
    Bounds(vec![column(KEY, None, None), column(LABEL, Some(write as i64), None)].into())
}

pub fn label_among(all: &[Bounds]) -> Option<usize> {
    match all.iter().find_map(|bounds| bounds.get(LABEL))?.min {
        Some(Value::Int(write)) => Some(write as usize),
        _ => None,
    }
}

/// Data files come straight from the store. They are most of the requests, and the least telling.
pub async fn content(world: &World, table: TableId, file: &DataFile) -> Result<Bytes> {
    let Some(key) = file.location.key(table) else { return Ok(Bytes::new()) };
    if file.within.is_none() {
        return Ok(world.store.get(&key, None).await?.ok_or_else(|| Error::missing(&key))?.bytes);
    }
    let (from, bytes) = world.direct.read_shared(table, vec![file]).await?.remove(0);
    world.add("shared: read from its copy", u64::from(from == key));
    Ok(bytes)
}

/// The rows of a file, dead or not.
pub async fn of_file(world: &World, table: TableId, live: &LiveFile) -> Result<Vec<(RowId, Row)>> {
    Ok(decode(live, &content(world, table, &live.file).await?))
}

/// The files of a version that may hold some keys, and what is in them.
#[derive(Debug)]
pub struct Scan {
    pub keys: Range<i64>,
    pub files: Vec<(LiveFile, Vec<(RowId, Row)>)>,
    pub dead: IdSet,
    /// The rows in those files that changes by key have taken away, and that are not dead yet.
    pub superseded: IdSet,
}

impl Scan {
    pub async fn read(world: &World, view: &View, keys: Range<i64>) -> Result<Self> {
        let live = view.files(&filter(&keys)).await?;
        let dead = view.dead_rows(&Vec::from_iter(live.iter().map(LiveFile::row_range))).await?;
        let mut files = Vec::new();
        for live in live {
            let rows = match content(world, view.table, &live.file).await {
                Ok(bytes) => decode(&live, &bytes),
                Err(error) => return Err(view.explain(error).await),
            };
            files.push((live, rows));
        }
        let mut scan = Self { keys, files, dead, superseded: IdSet::new() };
        let unresolved = view.unresolved().await?;
        let is_superseded = |(id, row): &(RowId, Row)| {
            let mut later = unresolved.iter().filter(|change| *id < change.below);
            later.any(|change| change.keys.as_slice().contains(&hash(row.key)))
        };
        scan.superseded = scan.unmarked().filter(is_superseded).map(|(id, _)| id).collect();
        if world.plan.is_keyed && scan.keys == EVERY_KEY {
            // A count subtracts the dead rows from those in files.
            let strays = view.dead_rows(&[0..=RowId::MAX]).await? - scan.dead_in_files();
            if !strays.is_empty() {
                let what = format!("{:?} has dead rows in no file: {strays:?}", view.mark);
                world.violate(Checker::Exact, what);
            }
        }
        Ok(scan)
    }

    /// The live rows with those keys.
    pub fn live(&self) -> impl Iterator<Item = (RowId, Row)> {
        self.unmarked().filter(|(id, _)| !self.superseded.contains(*id))
    }

    /// Those and the superseded ones.
    pub fn unmarked(&self) -> impl Iterator<Item = (RowId, Row)> {
        let rows = self.files.iter().flat_map(|(_, rows)| rows).copied();
        rows.filter(|(id, row)| self.keys.contains(&row.key) && !self.dead.contains(*id))
    }

    /// The files without rows, by id.
    pub fn padding(&self) -> Vec<(FileId, String)> {
        let named =
            |(live, _): &(LiveFile, _)| Some((live.id, padding_name(&live.file)?.to_owned()));
        let mut padding = Vec::from_iter(self.files.iter().filter_map(named));
        padding.sort_unstable();
        padding
    }

    /// The dead rows that lie in its files.
    pub fn dead_in_files(&self) -> IdSet {
        let ids = self.files.iter().flat_map(|(_, rows)| rows).map(|(id, _)| *id);
        ids.filter(|id| self.dead.contains(*id)).collect()
    }
}
