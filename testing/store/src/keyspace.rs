//! One copy of one shard: an LSM tree with no journal, as the Raft log is its journal.
//!
//! Batches reach the disk whole and in order. After a crash the tree is as it was at its last
//! flush, and the log is kept from there on.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io::{ErrorKind, Read};
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{BloomConstructionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, Guard, KvSeparationOptions, SeqNo,
    SequenceNumberCounter, Slice,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::disk::uncache;
use crate::entry_files::{EntryFiles, Name, Release};
use crate::reclaim::{self, Moves, NextMoves};
use crate::{Error, Result};

/// Drawn anew each time, so that evenly loaded shards do not all flush at once.
const FLUSH_AFTER_MS: std::ops::Range<u64> = 2000..8000;
const TABLE_BYTES: u64 = 64 << 20;
/// Freeing part of a value file takes room for the rest of it.
const VALUE_FILE_BYTES: u64 = 16 << 20;
/// The engine's list of files counts a level's runs in one byte, and is unreadable beyond that.
const MOST_RUNS: usize = 200;
/// A merge rewrites the whole next level, however little the flushes hold.
const FLUSHES_A_MERGE: u8 = 12;
/// A value of this size goes to a value file.
const SEPARATE_BYTES: u32 = 512;
const SPARE_BYTES: u64 = 1 << 20;

/// Keys and their new values. No value means a removal.
pub type Batch = Vec<(Slice, Option<Slice>)>;

pub struct Keyspace {
    tree: AnyTree,
    pub entry_files: EntryFiles,
    seqno: SequenceNumberCounter,
    /// Held for a whole batch, so that no memtable ends in the middle of one.
    unflushed: Mutex<Unflushed>,
    unflushed_bytes: AtomicU64,
    flushed_index: AtomicU64,
    /// How many are open at each sequence number.
    snapshots: Mutex<BTreeMap<SeqNo, usize>>,
    /// The snapshots whose entry files are still being read.
    pins: Mutex<Vec<Weak<SeqNo>>>,
    chores: AtomicUsize,
    /// Held for a whole merge, so that the moves go to the one that they are meant for.
    merging: Mutex<()>,
    moves: Arc<NextMoves>,
    wants_compaction: AtomicBool,
    is_doomed: AtomicBool,
}

/// What the active memtable holds.
#[derive(Default)]
struct Unflushed {
    index: u64,
    bytes: u64,
    due: Option<Instant>,
}

impl Keyspace {
    /// Makes an empty one if the folder holds none.
    pub fn open(folder: &Path, cache: Arc<Cache>, files: Arc<DescriptorTable>) -> Result<Self> {
        check_list_of_files(folder)?;
        let seqno = SequenceNumberCounter::default();
        let values = KvSeparationOptions::default()
            .separation_threshold(SEPARATE_BYTES)
            .file_target_size(VALUE_FILE_BYTES)
            .age_cutoff(0.0);
        let moves = Arc::<NextMoves>::default();
        // Most reads are of keys that do not exist, and so pass every filter.
        let filter = FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(14.0));
        let tree = Config::new(folder, seqno.clone(), SequenceNumberCounter::default())
            .use_cache(cache)
            .use_descriptor_table(Some(files))
            .filter_policy(FilterPolicy::all(filter))
            // The cache keeps no block as large as these get, so each read would load them anew.
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .with_kv_separation(Some(values))
            .with_compaction_filter_factory(Some(moves.clone()))
            .open()?;
        seqno.set(tree.get_highest_seqno().unwrap_or(0) + 1);
        Ok(Self {
            tree,
            entry_files: EntryFiles::open(folder)?,
            seqno,
            unflushed: Mutex::default(),
            unflushed_bytes: 0.into(),
            flushed_index: 0.into(),
            snapshots: Mutex::default(),
            pins: Mutex::default(),
            chores: 0.into(),
            merging: Mutex::default(),
            moves,
            wants_compaction: true.into(),
            is_doomed: false.into(),
        })
    }

    /// Writes the effect of the log entry at `index`.
    pub fn write(&self, batch: Batch, index: u64) {
        let mut unflushed = self.unflushed.lock();
        let seqno = self.seqno.next();
        for (key, value) in batch {
            let (bytes, _) = match value {
                Some(value) => self.tree.insert(key, value, seqno),
                None => self.tree.remove(key, seqno),
            };
            unflushed.bytes += bytes;
            self.unflushed_bytes.fetch_add(bytes, SeqCst);
        }
        unflushed.index = index;
        unflushed.due.get_or_insert_with(|| {
            Instant::now() + Duration::from_millis(rand::random_range(FLUSH_AFTER_MS))
        });
    }

    /// Only for the writer, between its batches.
    pub fn snapshot(self: &Arc<Self>) -> Snapshot {
        let mut open = self.snapshots.lock();
        let seqno = self.seqno.get();
        *open.entry(seqno).or_default() += 1;
        Snapshot { keyspace: self.clone(), seqno }
    }

    /// Makes every batch written so far durable.
    pub fn flush(&self) -> Result<()> {
        if self.tree.l0_run_count() >= MOST_RUNS {
            self.compact()?;
        }
        let (_chore, flushing) = (self.chore(), self.tree.get_flush_lock());
        let sealed = {
            let mut unflushed = self.unflushed.lock();
            self.tree.rotate_memtable();
            std::mem::take(&mut *unflushed)
        };
        self.tree.flush(&flushing, self.oldest_needed())?;
        self.sync_value_folder()?;
        self.flushed_index.fetch_max(sealed.index, SeqCst);
        self.unflushed_bytes.fetch_sub(sealed.bytes, SeqCst);
        self.wants_compaction.store(true, SeqCst);
        Ok(())
    }

    /// The same, and leaves none of the values that it wrote in the page cache.
    pub fn flush_uncached(&self) -> Result<()> {
        let newest = self.tree.current_version().blob_files.iter().map(|file| file.id()).max();
        self.flush()?;
        let version = self.tree.current_version();
        let written = version.blob_files.iter().filter(|file| Some(file.id()) > newest);
        written.flat_map(|file| fs::File::open(file.path())).for_each(|file| uncache(&file));
        Ok(())
    }

    /// Does one step of what flushes have left to do.
    pub fn compact(&self) -> Result<()> {
        if self.wants_compaction.swap(false, SeqCst) {
            let _alone = self.merging.lock();
            let (_chore, before) = (self.chore(), self.tree.current_version().id());
            let levels = Leveled::default().with_l0_threshold(FLUSHES_A_MERGE);
            self.tree.compact(Arc::new(levels), self.oldest_needed())?;
            self.wants_compaction.fetch_or(self.tree.current_version().id() != before, SeqCst);
        }
        Ok(())
    }

    /// Frees the value files in which at least this share is dead. `free` tells what the disk has
    /// left. Returns false if that was too little to finish.
    pub fn reclaim(&self, least_share: f64, free: impl Fn() -> Result<u64>) -> Result<bool> {
        if !self.can_flush_into(free()?) {
            return Ok(false);
        }
        self.flush()?;
        let (mut files, mut newest) = (HashSet::new(), None);
        loop {
            // One merge finds which values are dead or have moved, and the next drops their files.
            if !(self.merge(&files, &free)? && self.merge(&HashSet::new(), &free)?) {
                return Ok(false);
            }
            // Later files wait for a later call, so that this one ends.
            let mut stale = reclaim::stale_files(&self.tree, least_share)?;
            let newest = *newest.get_or_insert(stale.iter().map(|file| file.id).max());
            stale.retain(|file| Some(file.id) <= newest && !files.contains(&file.id));
            if stale.is_empty() {
                return Ok(true);
            }
            self.await_release()?;
            let room = free()?.saturating_sub(self.merge_bytes()) / 4 * 3;
            let mut room = room.min(reclaim::LARGEST_STEP_BYTES);
            stale
                .retain(|file| room.checked_sub(file.live_bytes).map(|left| room = left).is_some());
            files = stale.iter().map(|file| file.id).collect();
            if files.is_empty() {
                return Ok(false);
            }
        }
    }

    /// Merges all tables if there is room, and moves the live values out of `files`.
    fn merge(&self, files: &HashSet<u64>, free: impl Fn() -> Result<u64>) -> Result<bool> {
        let needed = self.merge_bytes() + SPARE_BYTES;
        if free()? < needed {
            self.await_release()?;
        }
        if free()? < needed {
            return Ok(false);
        }
        let (_alone, _chore) = (self.merging.lock(), self.chore());
        if !files.is_empty() {
            *self.moves.0.lock() = Moves::out_of(&self.tree, files)?;
        }
        self.tree.major_compact(TABLE_BYTES, self.oldest_needed())?;
        self.sync_value_folder().map(|()| true)
    }

    /// The engine syncs a new value file, but not its name.
    fn sync_value_folder(&self) -> Result<()> {
        let folder = fs::File::open(self.folder().join("blobs"));
        Ok(folder.and_then(|folder| folder.sync_all()).map_err(lsm_tree::Error::Io)?)
    }

    /// Files that were merged away stay on the disk until the shard's view is renewed.
    fn await_release(&self) -> Result<()> {
        for _ in 0..40 {
            self.release()?;
            if self.tree.version_free_list_len() == 0 {
                break;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    /// Frees the memtables and files that no snapshot can see any more.
    pub fn release(&self) -> Result<()> {
        if self.tree.version_free_list_len() > 0 {
            let (_chore, oldest) = (self.chore(), self.oldest_needed());
            self.tree.get_version_history_lock().maintenance(self.folder(), oldest)?;
        }
        Ok(())
    }

    /// Frees the entry files that nothing needs, given how far the log on the disk is trimmed.
    pub fn sweep_entry_files(&self, trimmed: u64) -> Result<()> {
        // In this order, as a snapshot is pinned before it is dropped.
        let (flushed, oldest) = (self.flushed_index(), self.oldest_needed());
        let pins = self.pins.lock().clone();
        let oldest =
            pins.iter().filter_map(Weak::upgrade).fold(oldest, |least, pin| least.min(*pin));
        self.entry_files.sweep(
            trimmed,
            |release| release.index <= flushed && release.seqno < oldest,
            |file| Ok(self.tree.contains_key(file.key(), SeqNo::MAX)?),
        )
    }

    /// Holds each file against its checksum, with a call of `pause` after each MiB.
    ///
    /// To read its keys would not do: the cache answers for any that were read before.
    pub fn check_files(&self, pause: impl FnMut()) -> Result<()> {
        self.suspects(pause)?.is_empty().then_some(()).ok_or(Error::Corrupt)
    }

    /// The same, for a keyspace that no copy can replace: a file that fails is written anew.
    ///
    /// The engine notes a wrong checksum for a good file if a write was cut short and then went on.
    /// Each key and value has a checksum of its own, so no damage gets into the new file.
    pub fn mend_files(&self, pause: impl FnMut(), free: impl Fn() -> Result<u64>) -> Result<()> {
        let suspects = self.suspects(pause)?;
        for (path, values) in &suspects {
            tracing::warn!(?path, "a file fails its checksum, and is written anew");
            let free = || Ok(free()?.saturating_sub(VALUE_FILE_BYTES + SPARE_BYTES));
            if self.merge(&values.iter().copied().collect(), free)? {
                self.merge(&HashSet::new(), free)?;
            }
        }
        if suspects.is_empty() { Ok(()) } else { self.check_files(|| ()) }
    }

    /// The files that fail their checksums, each with its number if it holds values.
    fn suspects(&self, mut pause: impl FnMut()) -> Result<Vec<(PathBuf, Option<u64>)>> {
        let (version, mut buffer) = (self.tree.current_version(), vec![0; 1 << 20]);
        let tables = version.iter_tables().map(|it| (it.path.as_path(), it.checksum(), None));
        let values = version.blob_files.iter().map(|it| (it.path(), it.checksum(), Some(it.id())));
        let mut suspects = Vec::new();
        for (path, checksum, id) in tables.chain(values) {
            let (mut file, mut hasher) =
                (fs::File::open(path).map_err(lsm_tree::Error::Io)?, Xxh3::new());
            while let count @ 1.. = file.read(&mut buffer).map_err(lsm_tree::Error::Io)? {
                hasher.update(&buffer[..count]);
                pause();
            }
            if hasher.digest128() != checksum.into_u128() {
                suspects.push((path.to_owned(), id));
            }
        }
        Ok(suspects)
    }

    /// Has its files removed once nobody uses it.
    pub fn doom(&self) {
        self.is_doomed.store(true, SeqCst);
    }

    /// Whether a read may have to wait: the tree is locked while a new list of its files is synced.
    pub fn is_busy(&self) -> bool {
        self.chores.load(SeqCst) > 0
    }

    pub fn wants_compaction(&self) -> bool {
        self.wants_compaction.load(SeqCst)
    }

    pub fn is_flush_due(&self) -> bool {
        self.unflushed.try_lock().and_then(|it| it.due).is_some_and(|due| due <= Instant::now())
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.unflushed_bytes.load(SeqCst)
    }

    /// Whether a flush fits in so many bytes. It leaves out the values that no snapshot can see,
    /// which after many deletes are most of the memtable.
    pub fn can_flush_into(&self, free: u64) -> bool {
        let Some(room) = free.checked_sub(SPARE_BYTES) else { return false };
        let (unflushed, oldest) = (self.unflushed_bytes(), self.oldest_needed());
        let hidden = || {
            let memtable = self.tree.active_memtable();
            let (mut newer, mut bytes) = (None, 0);
            for item in memtable.iter().filter(|item| item.key.seqno < oldest) {
                if newer.as_ref() == Some(&item.key.user_key) {
                    bytes += (item.key.user_key.len() + item.value.len()) as u64;
                }
                newer = Some(item.key.user_key);
            }
            bytes
        };
        unflushed <= room || unflushed <= room + hidden()
    }

    /// The room in which [`Self::reclaim`] is sure to get on.
    pub fn reclaim_bytes(&self) -> u64 {
        2 * (self.unflushed_bytes() + VALUE_FILE_BYTES) + self.merge_bytes()
    }

    /// The room that it takes to free anything.
    pub fn merge_bytes(&self) -> u64 {
        reclaim::merged_bytes(&self.tree)
    }

    /// The log is not needed up to here.
    pub fn flushed_index(&self) -> u64 {
        self.flushed_index.load(SeqCst)
    }

    fn chore(&self) -> impl Sized {
        self.chores.fetch_add(1, SeqCst);
        scopeguard::guard(&self.chores, |chores| _ = chores.fetch_sub(1, SeqCst))
    }

    fn oldest_needed(&self) -> SeqNo {
        let open = self.snapshots.lock();
        open.keys().next().copied().unwrap_or_else(|| self.seqno.get())
    }

    fn folder(&self) -> &Path {
        &self.tree.tree_config().path
    }
}

impl Drop for Keyspace {
    fn drop(&mut self) {
        if *self.is_doomed.get_mut() {
            fs::remove_dir_all(self.folder()).ok(); // Or else the next start does.
        }
    }
}

/// The engine notes a checksum of its list of files, and never looks at it. A flipped bit there can
/// hide a whole table, and so turn its keys into 404s.
fn check_list_of_files(folder: &Path) -> Result<()> {
    let current = match fs::read(folder.join("current")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        current => current?,
    };
    let (version, checksum) = current.split_first_chunk().ok_or(Error::Corrupt)?;
    let list = fs::read(folder.join(format!("v{}", u64::from_le_bytes(*version))));
    let checksum_now = xxh3_128(&list.map_err(lsm_tree::Error::from)?).to_le_bytes();
    if checksum.starts_with(&checksum_now) { Ok(()) } else { Err(Error::Corrupt) }
}

/// A keyspace as it was. While it is open, no memtable flushed since is freed.
pub struct Snapshot {
    pub keyspace: Arc<Keyspace>,
    seqno: SeqNo,
}

impl Snapshot {
    pub fn get(&self, key: &[u8]) -> Result<Option<Slice>> {
        Ok(self.keyspace.tree.get(key, self.seqno)?)
    }

    /// Gives none for a value that would have to be fetched from a value file.
    pub fn get_inline(&self, key: &[u8]) -> Result<Option<Slice>> {
        match self.keyspace.tree.size_of(key, self.seqno)? {
            Some(..SEPARATE_BYTES) => self.get(key),
            _ => Ok(None),
        }
    }

    pub fn contains(&self, key: &[u8]) -> Result<bool> {
        Ok(self.keyspace.tree.contains_key(key, self.seqno)?)
    }

    /// Stays right after the snapshot is dropped, and holds back only what it will read.
    pub fn range<R: RangeBounds<Vec<u8>>>(
        &self,
        range: R,
    ) -> impl Iterator<Item = Result<(Slice, Slice)>> + Send + use<R> {
        let keyspace = self.keyspace.clone();
        self.keyspace.tree.range(range, self.seqno, None).map(move |item| {
            let _files_stay = &keyspace;
            Ok(item.into_inner()?)
        })
    }

    /// Keeps the entry files that it points into until the result is dropped.
    pub fn pin_entry_files(&self) -> Arc<SeqNo> {
        let (mut pins, pin) = (self.keyspace.pins.lock(), Arc::new(self.seqno));
        pins.retain(|pin| pin.strong_count() > 0);
        pins.push(Arc::downgrade(&pin));
        pin
    }

    /// Notes that the entry at `index`, which comes next, stops pointing into a file.
    pub fn release_entry_file(&self, file: Name, index: u64) {
        self.keyspace.entry_files.release(file, Release { index, seqno: self.seqno });
    }

    /// Does not read their values.
    pub fn keys_under(&self, prefix: &[u8]) -> Result<Vec<Slice>> {
        self.keyspace.tree.prefix(prefix, self.seqno, None).map(|item| Ok(item.key()?)).collect()
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        let mut open = self.keyspace.snapshots.lock();
        match open.get_mut(&self.seqno) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = open.remove(&self.seqno),
        }
    }
}

#[cfg(test)]
#[path = "keyspace_tests.rs"]
mod tests;
