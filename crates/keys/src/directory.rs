//! The end of a part, by which many keys are looked up for little. No I/O.
//!
//! Its *fences* give the one block that a key can be in. Its *tags*, two bytes of each entry's hash,
//! rule out all but about one in 500 of the keys that the part lacks.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_format::FileName;
use lru::LruCache;
use parking_lot::Mutex;

use crate::part::{CHECKSUM_BYTES, Damaged, Entry, Part, blocks_by_fences, prefix};

const FENCE_BYTES: usize = size_of::<u64>();
const TAG_BYTES: usize = size_of::<u16>();
/// Enough for the tags of 60 million keys, or the fences of two billion.
const MOST_KEPT_BYTES: usize = 128 << 20;
/// What it takes to remember a part at all.
const PART_BYTES: usize = 256;

fn tag(hash: u128) -> u16 {
    hash as u16
}

fn fence_bytes(part: &Part) -> usize {
    part.all_blocks().len() * FENCE_BYTES + CHECKSUM_BYTES
}

/// Where a part's fences lie, and perhaps its tags.
pub fn bytes(part: &Part, with_tags: bool) -> Range<u64> {
    let start = part.bytes(&part.all_blocks()).end;
    let tags = if with_tags { part.entries as usize * TAG_BYTES + CHECKSUM_BYTES } else { 0 };
    start..start + (fence_bytes(part) + tags) as u64
}

/// Fences and tags are summed as two more blocks.
pub fn encode(part: &Part, entries: &[Entry]) -> Vec<u8> {
    let firsts = entries.iter().step_by(part.block_entries as usize);
    let fences = Vec::from_iter(firsts.flat_map(|entry| prefix(entry.hash).to_le_bytes()));
    let tags = Vec::from_iter(entries.iter().flat_map(|entry| tag(entry.hash).to_le_bytes()));
    let next = part.all_blocks().end;
    [&fences[..], &part.checksum(next, &fences), &tags, &part.checksum(next + 1, &tags)].concat()
}

/// A part's fences, and perhaps its tags.
#[derive(Debug)]
pub struct Directory {
    block_entries: usize,
    fences: Vec<u64>,
    tags: Option<Vec<u16>>,
}

impl Directory {
    /// Checks what was read for [`bytes`].
    pub fn open(part: &Part, read: &[u8], with_tags: bool) -> Result<Self, Damaged> {
        let (range, next) = (bytes(part, with_tags), part.all_blocks().end);
        if read.len() as u64 != range.end - range.start {
            return Err(Damaged);
        }
        let (fences, tags) = read.split_at(fence_bytes(part));
        let fences = numbers(part, next, fences, u64::from_le_bytes)?;
        let tags = with_tags.then(|| numbers(part, next + 1, tags, u16::from_le_bytes));
        Ok(Self { block_entries: part.block_entries as usize, fences, tags: tags.transpose()? })
    }

    pub fn has_tags(&self) -> bool {
        self.tags.is_some()
    }

    /// The blocks that hold all the entries of a hash.
    pub fn blocks_of(&self, hash: u128) -> Range<u32> {
        blocks_by_fences(&self.fences, hash)
    }

    /// False only if the part has no entry with this hash.
    pub fn may_hold(&self, hash: u128) -> bool {
        let (Range { start, end }, Some(tags)) = (self.blocks_of(hash), &self.tags) else {
            return true;
        };
        let place = |block: u32| (block as usize * self.block_entries).min(tags.len());
        tags.get(place(start)..place(end)).is_none_or(|near| near.contains(&tag(hash)))
    }

    fn memory_bytes(&self) -> usize {
        self.fences.len() * FENCE_BYTES + self.tags.as_ref().map_or(0, Vec::len) * TAG_BYTES
    }
}

fn numbers<const N: usize, T>(
    part: &Part,
    block: u32,
    summed: &[u8],
    read: fn([u8; N]) -> T,
) -> Result<Vec<T>, Damaged> {
    let (bytes, checksum) = summed.split_last_chunk().ok_or(Damaged)?;
    let numbers = || bytes.as_chunks().0.iter().copied().map(read).collect();
    (*checksum == part.checksum(block, bytes)).then(numbers).ok_or(Damaged)
}

/// What a handle remembers of a part.
#[derive(Clone, Debug, Default)]
pub struct Known {
    pub directory: Option<Arc<Directory>>,
    /// How many keys have been looked for in it in vain.
    pub misses: u64,
}

impl Known {
    fn memory_bytes(&self) -> usize {
        PART_BYTES + self.directory.as_ref().map_or(0, |it| it.memory_bytes())
    }
}

/// The parts that a handle has lately searched, and the memory that they take. A part never changes.
#[derive(Debug)]
pub struct Directories(Mutex<(LruCache<FileName, Known>, usize)>);

impl Default for Directories {
    fn default() -> Self {
        Self(Mutex::new((LruCache::unbounded(), 0)))
    }
}

impl Directories {
    pub fn get(&self, part: FileName) -> Known {
        self.0.lock().0.get(&part).cloned().unwrap_or_default()
    }

    pub fn update(&self, part: FileName, change: impl FnOnce(&mut Known)) {
        let (parts, bytes) = &mut *self.0.lock();
        let mut known = parts.pop(&part).inspect(|it| *bytes -= it.memory_bytes());
        let known = known.get_or_insert_default();
        change(known);
        *bytes += known.memory_bytes();
        parts.put(part, known.clone());
        while *bytes > MOST_KEPT_BYTES
            && let Some((_, oldest)) = parts.pop_lru()
        {
            *bytes -= oldest.memory_bytes();
        }
    }
}
