//! Giving back the space of deleted values, in steps that fit the room there is.
//!
//! A value file goes once nothing in it is live. Left to itself, the engine would move the live
//! values out of all its stale files at once, whatever the disk can take. So it is told to move
//! none, and we name a few files' worth at a time.

use std::collections::{HashMap, HashSet};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};
use lsm_tree::{AbstractTree, AnyTree, ValueType};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

/// What a value takes in its file beside its bytes: a header and a key.
const OVERHEAD_BYTES: u64 = 64;
/// Bounds the memory for the keys of one step.
pub const LARGEST_STEP_BYTES: u64 = 512 << 20;

/// A value file that holds both live and dead values.
pub struct Stale {
    pub id: u64,
    pub live_bytes: u64,
    dead_share: f64,
}

/// Those in which at least this share is dead, the emptiest first.
pub fn stale_files(tree: &AnyTree, least_share: f64) -> Result<Vec<Stale>> {
    let (version, mut live) = (tree.current_version(), HashMap::<u64, (u64, u64)>::new());
    for table in version.iter_tables() {
        for link in table.list_blob_file_references()?.unwrap_or_default() {
            let (values, bytes) = live.entry(link.blob_file_id).or_default();
            *values += link.len as u64;
            *bytes += link.on_disk_bytes + link.len as u64 * OVERHEAD_BYTES;
        }
    }
    let mut stale = Vec::new();
    for file in version.blob_files.iter() {
        if let Some(&(_, live_bytes)) = live.get(&file.id()).filter(|(n, _)| *n < file.len()) {
            let size = file.path().metadata().map_err(lsm_tree::Error::Io)?.len();
            let dead_share = 1.0 - live_bytes as f64 / size as f64;
            stale.push(Stale { id: file.id(), live_bytes, dead_share });
        }
    }
    stale.retain(|file| file.dead_share >= least_share);
    stale.sort_by(|a, b| b.dead_share.total_cmp(&a.dead_share));
    Ok(stale)
}

/// The most that merging all of a tree's tables writes. A removal takes its key with it.
pub fn merged_bytes(tree: &AnyTree) -> u64 {
    let (mut bytes, mut items, mut removals) = (0, 1, 0);
    for table in tree.current_version().iter_tables() {
        bytes += table.metadata.file_size;
        items += table.metadata.item_count;
        removals += table.tombstone_count();
    }
    (bytes as f64 * items.saturating_sub(removals) as f64 / items as f64) as u64
}

/// The hashes of the keys whose values a merge writes anew.
#[derive(Clone, Default)]
pub struct Moves(Arc<HashSet<u64>>);

impl Moves {
    pub fn out_of(tree: &AnyTree, files: &HashSet<u64>) -> Result<Self> {
        let mut keys = HashSet::new();
        for table in tree.current_version().iter_tables() {
            for item in table.scan()? {
                let item = item?;
                if item.key.value_type == ValueType::Indirection
                    && files.contains(&file_of(&item.value).ok_or(Error::Corrupt)?)
                {
                    keys.insert(xxh3_64(&item.key.user_key));
                }
            }
        }
        Ok(Self(keys.into()))
    }
}

/// A pointer to a value begins with two varints: an offset, and a file.
fn file_of(pointer: &[u8]) -> Option<u64> {
    let digits = pointer.split_inclusive(|byte| *byte < 0x80).nth(1)?;
    Some(digits.iter().rev().fold(0, |id, digit| id << 7 | u64::from(digit & 0x7f)))
}

impl CompactionFilter for Moves {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let moves = item.is_indirection() && self.0.contains(&xxh3_64(item.key()));
        Ok(if moves { Verdict::ReplaceValue(item.value()?) } else { Verdict::Keep })
    }
}

/// What the next merge is to move.
#[derive(Default)]
pub struct NextMoves(pub AssertUnwindSafe<Mutex<Moves>>);

impl Factory for NextMoves {
    fn name(&self) -> &str {
        "moves"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(std::mem::take(&mut *self.0.lock()))
    }
}
