//! The rows of one narrow range of hashes: the newest in memory, and the rest in one sorted file.
//!
//! So a key costs at most one read of the disk. When the memory is full, the file is written anew.

use std::fs::File;
use std::hint::black_box;
use std::io::{self, Read, Seek, Write};

use crc32c::{crc32c, crc32c_append};
use ledgerline_format::RowId;

use crate::row_map::{Superseding, Taken};
use crate::sorted::{Entry, Sorted, Writer, damaged};

/// A bucket is searched from end to end, and its own overhead is that of one entry.
const BUCKET_ENTRIES: u64 = 24;
const BUCKET_GROWTH: usize = 4;
/// The buckets of so many keys are brought into the cache together.
const FETCHED_AT_ONCE: usize = 32;
/// The places of so many entries that have left the file take the memory of one that is held.
const TAKEN_PER_ENTRY: u64 = 8;
/// A file is also written anew once one of its entries in so many has left it.
const WRITTEN_PER_TAKEN: u64 = 12;

/// A key may have several rows.
#[derive(Debug)]
pub struct Slice {
    /// How many upper bits all its hashes share.
    shared_bits: u32,
    /// A hash table whose buckets each grow alone. One that doubled as a whole would at times take
    /// three times the memory.
    buckets: Vec<Vec<Entry>>,
    in_memory: u64,
    most_in_memory: u64,
    sorted: Option<Sorted>,
    /// Present until it is [settled](Self::settle).
    filling: Option<Filling>,
}

/// The rows of a first filling, in the order in which they came. To put each in its bucket at once
/// would miss the cache every time.
#[derive(Debug, Default)]
struct Filling {
    held: Vec<Entry>,
    /// Those that had no room, with their checksum.
    spilled: Option<(File, u32)>,
}

impl Filling {
    fn spill(&mut self) -> io::Result<()> {
        let bytes = Vec::from_iter(self.held.drain(..).map(Entry::to_bytes)).into_flattened();
        let (mut file, checksum) =
            self.spilled.take().map_or_else(|| tempfile::tempfile().map(|it| (it, 0)), Ok)?;
        file.write_all(&bytes)?;
        self.spilled = Some((file, crc32c_append(checksum, &bytes)));
        Ok(())
    }
}

impl Slice {
    /// An empty one, which is quick for up to a few times so many rows.
    pub fn new(shared_bits: u32, rows: u64, most_in_memory: u64) -> Self {
        let held = rows.min(most_in_memory);
        let buckets = vec![Vec::new(); (held / BUCKET_ENTRIES + 1) as usize];
        let held = Vec::with_capacity((held + held / 16) as usize);
        let filling = Some(Filling { held, spilled: None });
        Self { shared_bits, buckets, in_memory: 0, most_in_memory, sorted: None, filling }
    }

    fn place_of(&self, hash: u128) -> usize {
        (((hash << self.shared_bits >> 64) * self.buckets.len() as u128) >> 64) as usize
    }

    /// Adds rows that it does not hold.
    pub fn insert(&mut self, entries: &[Entry]) -> io::Result<()> {
        if let Some(filling) = &mut self.filling {
            filling.held.extend_from_slice(entries);
            let is_full = filling.held.len() as u64 > self.most_in_memory;
            return if is_full { filling.spill() } else { Ok(()) };
        }
        for entry in entries {
            let place = self.place_of(entry.hash());
            let bucket = &mut self.buckets[place];
            match bucket.capacity() {
                0 => bucket.reserve_exact(BUCKET_ENTRIES as usize),
                full if full == bucket.len() => bucket.reserve_exact(BUCKET_GROWTH.max(full / 8)),
                _ => {}
            }
            bucket.push(*entry);
        }
        self.in_memory += entries.len() as u64;
        self.make_room()
    }

    /// Reads the start of some keys' buckets. No read depends on another, so the processor waits for
    /// them all at once, where the searches would wait for each in turn.
    fn fetch(&self, changes: &[Superseding]) {
        let buckets = changes.iter().map(|change| &self.buckets[self.place_of(change.hash)]);
        let rows = buckets.map(|bucket| bucket.first().map_or(0, |entry| entry.row));
        black_box(rows.fold(0, RowId::wrapping_add));
    }

    /// Takes out the rows that some changes supersede, in their order. It must be settled.
    pub fn take(&mut self, changes: &[Superseding], taken: &mut Vec<Taken>) -> io::Result<()> {
        let before = taken.len();
        for changes in changes.chunks(FETCHED_AT_ONCE) {
            self.fetch(changes);
            for change in changes {
                let (place, mut at) = (self.place_of(change.hash), 0);
                let bucket = &mut self.buckets[place];
                let is_gone = |it: &Entry| it.hash() == change.hash && it.row < change.below;
                while let Some(further) = bucket[at..].iter().position(is_gone) {
                    at += further;
                    taken.push(change.takes(bucket.swap_remove(at).row));
                }
            }
        }
        self.in_memory -= (taken.len() - before) as u64;
        let Some(sorted) = &mut self.sorted else { return Ok(()) };
        sorted.take(changes, taken)?;
        self.make_room()
    }

    /// Ends its first filling, during which nothing is sorted twice.
    pub fn settle(&mut self) -> io::Result<()> {
        let Filling { mut held, spilled } = self.filling.take().unwrap_or_default();
        if let Some((mut file, checksum)) = spilled {
            let mut bytes = Vec::new();
            file.rewind().and_then(|()| file.read_to_end(&mut bytes))?;
            (crc32c(&bytes) == checksum).then_some(()).ok_or_else(damaged)?;
            held.extend(bytes.as_chunks().0.iter().map(Entry::from_bytes));
            drop(bytes);
            return self.rewrite(held, |_| true).map(drop);
        }
        let mut counts = vec![0; self.buckets.len()];
        held.iter().for_each(|entry| counts[self.place_of(entry.hash())] += 1);
        for (bucket, count) in self.buckets.iter_mut().zip(counts).filter(|(_, it)| *it > 0) {
            bucket.reserve_exact(count + 1);
        }
        self.insert(&held)
    }

    /// Keeps only some rows, and says how many those are. It must be settled.
    pub fn retain(&mut self, is_kept: impl Fn(RowId) -> bool) -> io::Result<u64> {
        if self.sorted.is_some() {
            return self.rewrite(Vec::new(), is_kept);
        }
        self.buckets.iter_mut().for_each(|bucket| bucket.retain(|entry| is_kept(entry.row)));
        self.in_memory = self.buckets.iter().map(|bucket| bucket.len() as u64).sum();
        Ok(self.in_memory)
    }

    fn make_room(&mut self) -> io::Result<()> {
        let (written, taken) = self.sorted.as_ref().map_or((0, 0), |it| (it.written(), it.taken()));
        let has_room = self.in_memory + taken / TAKEN_PER_ENTRY <= self.most_in_memory
            && taken <= written / WRITTEN_PER_TAKEN;
        if has_room { Ok(()) } else { self.rewrite(Vec::new(), |_| true).map(drop) }
    }

    /// Puts some of its rows and of these in a new file, and forgets the others. Says how many it has.
    fn rewrite(&mut self, mut new: Vec<Entry>, is_kept: impl Fn(RowId) -> bool) -> io::Result<u64> {
        new.extend(self.buckets.iter_mut().flat_map(std::mem::take));
        self.in_memory = 0;
        new.sort_unstable();
        let (mut new, mut writer) = (new.into_iter().peekable(), Writer::new()?);
        let mut write = |entry: Entry| if is_kept(entry.row) { writer.push(entry) } else { Ok(()) };
        if let Some(old) = self.sorted.take() {
            old.for_each(|entry| {
                std::iter::from_fn(|| new.next_if(|it| *it < entry)).try_for_each(&mut write)?;
                write(entry)
            })?;
        }
        new.try_for_each(write)?;
        Ok(self.sorted.insert(writer.finish()?).written())
    }
}
