//! The key index: where the rows of a key lie, without reading the table.
//!
//! The index is a few *runs*. A run names some data files, and lists every row of them, dead or
//! not, by the hash of its key. Data files never change and a log never uses their ids again, so
//! a run is true of every version. A copy of the log may give those ids to other files, so a run
//! also has a fingerprint of each. A lookup asks the runs about the files of its own version, and
//! hands back the files that no run covers, for the caller to scan.
//!
//! Nothing here is in the log. A *root* lists the runs and is overwritten at will. An old root, a
//! lost one or a damaged run therefore costs time, and never changes an answer.
//! `spec/format-index.md` is the specification.
//!
//! `part`, `directory` and `root` are the formats and their rules, with no I/O. `store` and `disk` move parts.
//! `lookup`, `build` and `check` are what an [`Index`] does. `row_map`, `slice` and `sorted` are a resolver's own map of keys.

#![warn(clippy::disallowed_methods)]

mod build;
mod check;
mod directory;
mod disk;
mod lookup;
mod part;
mod root;
mod row_map;
mod slice;
mod sort;
mod sorted;
mod store;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::BoxStream;
use ledgerline_bucket::Objects;
use ledgerline_format::{Error, FileName, LiveFile, Result, TableId};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::build::{Builder, Capacity};
use crate::directory::Directories;
use crate::disk::Disk;
use crate::root::Root;
use crate::store::Store;

pub use disk::free_bytes;
pub use lookup::{Found, Reuse};
pub use part::Entry;
pub use root::Live;
pub use row_map::{RowMap, Superseding, Taken};

/// A handle remembers so many tables' indexes, besides those that are in use.
const MOST_OPEN: usize = 1024;

/// Reads the keys of data files.
pub trait KeySource: Sync {
    /// An entry for every row of these files, dead or not, in any order.
    fn entries(&self, files: Vec<LiveFile>) -> BoxStream<'_, Result<Vec<Entry>>>;

    /// Whether this process may read a file. One that it may not is left to other builders.
    fn may_read(&self, _: &LiveFile) -> bool {
        true
    }
}

/// How large the pieces of new runs are, and when one is worth making. Readers need not know.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// Entries that share a checksum.
    pub block_entries: u32,
    /// Entries in one object.
    pub part_entries: u32,
    /// Entries that are sorted in memory at once.
    pub sort_entries: usize,
    /// Opening a file takes as long as scanning this many keys.
    pub rows_per_file: u64,
    /// Files that take less to scan than this many keys do are left out of the index.
    pub least_rows: u64,
}

impl Sizes {
    /// For real tables. `journal/key-index.md` has the measurements behind it.
    pub const USUAL: Self = Self {
        block_entries: 128,
        part_entries: 1 << 20,
        sort_entries: 2 << 20,
        rows_per_file: 2048,
        least_rows: 64 << 10,
    };

    /// For tests: every file is indexed, and a few dozen rows make several parts.
    pub const TINY: Self = Self {
        block_entries: 3,
        part_entries: 16,
        sort_entries: 24,
        rows_per_file: 2048,
        least_rows: 1,
    };

    /// What it takes to scan so many files and rows, counted in rows.
    fn scan_cost(self, files: u64, rows: u64) -> u64 {
        files.saturating_mul(self.rows_per_file).saturating_add(rows)
    }

    fn cost_of<'a>(self, files: impl IntoIterator<Item = &'a LiveFile>) -> u64 {
        files.into_iter().map(|live| self.scan_cost(1, live.file.rows)).fold(0, u64::saturating_add)
    }
}

/// The indexes of a lake's tables. Clones share what they have read.
#[derive(Clone, Debug)]
pub struct Indexes {
    objects: Objects,
    sizes: Sizes,
    disk: Arc<Disk>,
    directories: Arc<Directories>,
    capacity: Arc<Capacity>,
    open: Arc<Mutex<LruCache<TableId, Arc<Index>>>>,
}

impl Indexes {
    /// Makes no request.
    pub fn new(objects: Objects, sizes: Sizes) -> Self {
        Self {
            objects,
            sizes,
            disk: Arc::default(),
            directories: Arc::default(),
            capacity: Arc::default(),
            open: Arc::new(Mutex::new(LruCache::unbounded())),
        }
    }

    /// Lets lookups with [`Reuse::Likely`] keep this much of the indexes in temporary files.
    pub fn keep_on_disk(&self, bytes: u64) {
        self.disk.allow(bytes);
    }

    /// Lets builds take this much more memory between them. One that fits writes each entry once, and
    /// one that does not up to three times. Only the first call counts.
    pub fn sort_in_memory(&self, bytes: u64) {
        self.capacity.allow(bytes, self.sizes);
    }

    /// Whether a table of so many files and rows is large enough to be given an index.
    pub fn is_worthwhile(&self, files: u64, rows: u64) -> bool {
        self.sizes.scan_cost(files, rows) >= self.sizes.least_rows
    }

    /// One table's index, which may be empty. Makes no request.
    pub fn of(&self, table: TableId) -> Arc<Index> {
        let Self { objects, sizes, disk, directories, capacity, .. } = self.clone();
        let new = || {
            Arc::new(Index {
                store: Store { objects, table, sizes, disk, directories },
                root: Mutex::default(),
                damaged: Mutex::default(),
                builder: Builder::new(capacity),
            })
        };
        let mut open = self.open.lock();
        let index = open.get_or_insert(table, new).clone();
        let oldest = open.iter().rev().take(open.len().saturating_sub(MOST_OPEN));
        let unused = oldest.filter(|(_, it)| Arc::strong_count(it) == 1).map(|(table, _)| *table);
        for table in Vec::from_iter(unused) {
            open.pop(&table);
        }
        index
    }
}

/// One table's index.
#[derive(Debug)]
pub struct Index {
    store: Store,
    /// The root as it was last read or written, and when.
    root: Mutex<Option<(Arc<Root>, Instant)>>,
    /// The runs that were found to have a missing or damaged part.
    damaged: Mutex<BTreeSet<FileName>>,
    builder: Builder,
}

impl Index {
    /// A root that is missing or damaged lists no runs.
    async fn read_root(&self) -> Result<Arc<Root>> {
        match self.store.read_root().await {
            Ok(root) => Ok(self.remember(root.unwrap_or_default())),
            Err(Error::Corrupt { .. }) => Ok(self.remember(Root::default())),
            Err(error) => Err(error),
        }
    }

    fn remember(&self, root: Root) -> Arc<Root> {
        let root = Arc::new(root);
        self.damaged.lock().retain(|id| root.runs.iter().any(|run| run.id == *id));
        *self.root.lock() = Some((root.clone(), Instant::now()));
        root
    }

    /// Turns the news that a run is damaged into `None`, and keeps that run from being used again.
    fn unless_damaged<T>(&self, run: FileName, outcome: Result<T>) -> Result<Option<T>> {
        let Err(error @ Error::Corrupt { .. }) = outcome else { return outcome.map(Some) };
        tracing::info!(%error, "a run of the key index cannot be used");
        self.damaged.lock().insert(run);
        Ok(None)
    }
}

/// Computes on so many entries without holding up the tasks that commit.
async fn compute<T: Send + 'static>(
    entries: usize,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    /// Less work than this costs more to hand to a thread than to do.
    const INLINE_ENTRIES: usize = 8 << 10;
    if entries <= INLINE_ENTRIES {
        return work();
    }
    tokio::task::spawn_blocking(work).await.map_err(stopped)?
}

fn stopped(error: tokio::task::JoinError) -> Error {
    Error::Unavailable(format!("a background task stopped: {error}"))
}
