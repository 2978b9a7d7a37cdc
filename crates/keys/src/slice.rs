//! The rows of one narrow range of hashes: the newest in memory, and the rest in one sorted file.
//!
//! So a key costs at most one read of the disk. When the memory is full, the file is written anew.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Seek, Write};

use crc32c::{crc32c, crc32c_append};
use ledgerline_format::{FileName, RowId, Time};

use crate::Sizes;
use crate::disk::Local;
use crate::part::{self, Part};

/// A bucket is searched from end to end, and its own overhead is that of one entry.
const BUCKET_ENTRIES: u64 = 24;
const BUCKET_GROWTH: usize = 4;
const NAME: FileName = FileName { stamp: Time(0), origin: 0, number: 0 };

/// A `u128` would be padded to 32 bytes.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    hash: [u64; 2],
    row: RowId,
}

impl Entry {
    pub fn new(hash: u128, row: RowId) -> Self {
        Self { hash: [hash as u64, (hash >> 64) as u64], row }
    }

    fn hash(self) -> u128 {
        u128::from(self.hash[1]) << 64 | u128::from(self.hash[0])
    }

    fn stored(self) -> part::Entry {
        part::Entry { hash: self.hash(), file: 0, position: 0, row: self.row }
    }
}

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
    sorted: Option<Local>,
    /// The rows of that file that have been taken out.
    taken: BTreeSet<RowId>,
    /// Until it is [settled](Self::settle), rows that have no room wait here, unsorted, with their checksum.
    waiting: Option<(File, u32)>,
    is_settled: bool,
}

fn damaged() -> io::Error {
    io::Error::other("a temporary file of keys cannot be read back")
}

impl Slice {
    /// An empty one, which is quick for up to a few times so many rows.
    pub fn new(shared_bits: u32, rows: u64, most_in_memory: u64) -> Self {
        let buckets = vec![Vec::new(); (rows.min(most_in_memory) / BUCKET_ENTRIES + 1) as usize];
        let (in_memory, sorted, taken, waiting, is_settled) = Default::default();
        Self { shared_bits, buckets, in_memory, most_in_memory, sorted, taken, waiting, is_settled }
    }

    fn bucket_of(&mut self, hash: u128) -> &mut Vec<Entry> {
        let place = ((hash << self.shared_bits >> 64) * self.buckets.len() as u128) >> 64;
        &mut self.buckets[place as usize]
    }

    /// Adds rows that it does not hold.
    pub fn insert(&mut self, entries: &[Entry]) -> io::Result<()> {
        for entry in entries {
            let bucket = self.bucket_of(entry.hash());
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

    /// Takes out the rows of some ascending hashes whose ids are below this. It must be settled.
    pub fn take(
        &mut self,
        hashes: &[u128],
        below: RowId,
        taken: &mut Vec<(u128, RowId)>,
    ) -> io::Result<()> {
        let before = taken.len();
        for &hash in hashes {
            let gone =
                self.bucket_of(hash).extract_if(.., |it| it.hash() == hash && it.row < below);
            taken.extend(gone.map(|entry| (hash, entry.row)));
        }
        self.in_memory -= (taken.len() - before) as u64;
        let Some(sorted) = &self.sorted else { return Ok(()) };
        let stored = sorted.find(hashes).ok_or_else(damaged)?.into_iter();
        let gone = stored.filter(|entry| entry.row < below && self.taken.insert(entry.row));
        taken.extend(gone.map(|entry| (entry.hash, entry.row)));
        self.make_room()
    }

    /// Ends its first filling, during which nothing is sorted twice.
    pub fn settle(&mut self) -> io::Result<()> {
        self.is_settled = true;
        if self.waiting.is_some() { self.rewrite(|_| true).map(drop) } else { Ok(()) }
    }

    /// Keeps only some rows, and says how many those are.
    pub fn retain(&mut self, is_kept: impl Fn(RowId) -> bool) -> io::Result<u64> {
        if self.sorted.is_some() {
            return self.rewrite(is_kept);
        }
        self.buckets.iter_mut().for_each(|bucket| bucket.retain(|entry| is_kept(entry.row)));
        self.in_memory = self.buckets.iter().map(|bucket| bucket.len() as u64).sum();
        Ok(self.in_memory)
    }

    fn make_room(&mut self) -> io::Result<()> {
        if self.in_memory + self.taken.len() as u64 <= self.most_in_memory {
            return Ok(());
        } else if self.is_settled {
            return self.rewrite(|_| true).map(drop);
        }
        let numbers = self.drain().flat_map(|Entry { hash: [low, high], row }| [low, high, row]);
        let bytes = Vec::from_iter(numbers.map(u64::to_le_bytes)).into_flattened();
        let (mut file, checksum) =
            self.waiting.take().map_or_else(|| tempfile::tempfile().map(|it| (it, 0)), Ok)?;
        file.write_all(&bytes)?;
        self.waiting = Some((file, crc32c_append(checksum, &bytes)));
        Ok(())
    }

    fn drain(&mut self) -> impl Iterator<Item = Entry> {
        self.in_memory = 0;
        self.buckets.iter_mut().flat_map(std::mem::take)
    }

    /// Puts some of its rows in a new file, and forgets the others. Says how many it has.
    fn rewrite(&mut self, is_kept: impl Fn(RowId) -> bool) -> io::Result<u64> {
        let mut new = Vec::from_iter(self.drain().map(Entry::stored));
        if let Some((mut file, checksum)) = self.waiting.take() {
            let mut bytes = Vec::new();
            file.rewind().and_then(|()| file.read_to_end(&mut bytes))?;
            (crc32c(&bytes) == checksum).then_some(()).ok_or_else(damaged)?;
            let entries = bytes
                .as_chunks()
                .0
                .as_chunks()
                .0
                .iter()
                .map(|it: &[_; 3]| it.map(u64::from_le_bytes));
            new.extend(entries.map(|[low, high, row]| Entry { hash: [low, high], row }.stored()));
        }
        new.sort_unstable();
        let old =
            self.sorted.take().map_or(Some(Vec::new()), |it| it.entries()).ok_or_else(damaged)?;
        let taken = std::mem::take(&mut self.taken);
        let old = old.into_iter().filter(|entry| !taken.contains(&entry.row));
        let all = Vec::from_iter(itertools::merge(old, new).filter(|entry| is_kept(entry.row)));
        if !all.is_empty() {
            let part = Part::describe(NAME, Sizes::USUAL.block_entries, &all);
            let firsts = all.iter().step_by(part.block_entries as usize);
            let fences = firsts.map(|entry| part::prefix(entry.hash)).collect();
            let blocks = &part.encode(&all)[..part.bytes(&part.all_blocks()).end as usize];
            self.sorted = Some(Local::write(part, blocks, fences)?);
        }
        Ok(all.len() as u64)
    }
}
