//! The ids of some rows in a temporary file, in the order of their keys' hashes.
//!
//! A block fills one page of the disk, and memory has its first hash and its checksum. So a key costs
//! one read. The file is written and read back a few blocks at a time, however long it is.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;

use crc32c::crc32c;
use ledgerline_format::{IdSet, RowId};

use crate::part::{blocks_by_fences, prefix};
use crate::row_map::{Superseding, Taken};

const BLOCK_BYTES: usize = 4096;
const BLOCK_ENTRIES: usize = BLOCK_BYTES / Entry::BYTES;
/// So many are read or written with one call, when all are.
const BLOCKS_AT_ONCE: usize = 64;

/// A row, and the hash of its key. A `u128` would be padded to 32 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    high: u64,
    low: u64,
    pub row: RowId,
}

impl Entry {
    pub const BYTES: usize = size_of::<Self>();

    pub fn new(hash: u128, row: RowId) -> Self {
        Self { high: (hash >> 64) as u64, low: hash as u64, row }
    }

    pub fn hash(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes.copy_from_slice([self.high, self.low, self.row].map(u64::to_le_bytes).as_flattened());
        bytes
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let number = |at: usize| u64::from_le_bytes(bytes.as_chunks().0[at]);
        Self { high: number(0), low: number(1), row: number(2) }
    }
}

pub fn damaged() -> io::Error {
    io::Error::other("a temporary file of keys cannot be read back")
}

#[derive(Debug)]
pub struct Sorted {
    file: File,
    entries: usize,
    fences: Vec<u64>,
    checksums: Vec<u32>,
    /// The places of the entries that have been taken out.
    taken: IdSet,
}

/// A [`Sorted`] that is being written.
pub struct Writer {
    file: BufWriter<File>,
    block: Vec<u8>,
    entries: usize,
    fences: Vec<u64>,
    checksums: Vec<u32>,
}

impl Writer {
    pub fn new() -> io::Result<Self> {
        let file = BufWriter::with_capacity(BLOCK_BYTES * BLOCKS_AT_ONCE, tempfile::tempfile()?);
        let (block, entries, fences, checksums) = Default::default();
        Ok(Self { file, block, entries, fences, checksums })
    }

    /// Entries must ascend.
    pub fn push(&mut self, entry: Entry) -> io::Result<()> {
        if self.block.is_empty() {
            self.fences.push(prefix(entry.hash()));
        }
        self.block.extend_from_slice(&entry.to_bytes());
        self.entries += 1;
        if self.block.len() == BLOCK_ENTRIES * Entry::BYTES { self.end_block() } else { Ok(()) }
    }

    fn end_block(&mut self) -> io::Result<()> {
        self.block.resize(BLOCK_BYTES, 0);
        self.checksums.push(crc32c(&self.block));
        self.file.write_all(&self.block)?;
        self.block.clear();
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Sorted> {
        if !self.block.is_empty() {
            self.end_block()?;
        }
        let Self { file, entries, mut fences, mut checksums, .. } = self;
        fences.shrink_to_fit();
        checksums.shrink_to_fit();
        Ok(Sorted { file: file.into_inner()?, entries, fences, checksums, taken: IdSet::new() })
    }
}

impl Sorted {
    /// How many entries it was written with.
    pub fn written(&self) -> u64 {
        self.entries as u64
    }

    /// How many of those have been taken out.
    pub fn taken(&self) -> u64 {
        self.taken.len()
    }

    /// Takes out the rows that some changes supersede, in their order.
    pub fn take(&mut self, changes: &[Superseding], taken: &mut Vec<Taken>) -> io::Result<()> {
        let (mut changes, mut bytes, mut held) = (changes.to_vec(), [0; BLOCK_BYTES], None);
        // Those of one key keep their order, and those of one block share its read.
        changes.sort_by_key(|change| change.hash);
        for change @ Superseding { hash, below, .. } in changes {
            for block in blocks_by_fences(&self.fences, hash).map(|block| block as usize) {
                if held.replace(block) != Some(block) {
                    self.file.read_exact_at(&mut bytes, (block * BLOCK_BYTES) as u64)?;
                    self.check(block, &bytes)?;
                }
                let stored = self.entries_of(block, &bytes);
                let first = stored.partition_point(|it| Entry::from_bytes(it).hash() < hash);
                let rest = stored[first..].iter().map(Entry::from_bytes);
                let its = rest.take_while(|entry| entry.hash() == hash && entry.row < below);
                for (entry, place) in its.zip(block * BLOCK_ENTRIES + first..) {
                    taken.extend(self.taken.insert(place as u64).then(|| change.takes(entry.row)));
                }
            }
        }
        Ok(())
    }

    /// Gives each entry that has not been taken out, in order.
    pub fn for_each(&self, mut give: impl FnMut(Entry) -> io::Result<()>) -> io::Result<()> {
        let (mut bytes, mut taken) = (Vec::new(), self.taken.iter().peekable());
        for first in (0..self.fences.len()).step_by(BLOCKS_AT_ONCE) {
            bytes.resize((self.fences.len() - first).min(BLOCKS_AT_ONCE) * BLOCK_BYTES, 0);
            self.file.read_exact_at(&mut bytes, (first * BLOCK_BYTES) as u64)?;
            for (bytes, block) in bytes.chunks(BLOCK_BYTES).zip(first..) {
                self.check(block, bytes)?;
                for (stored, place) in
                    self.entries_of(block, bytes).iter().zip(block * BLOCK_ENTRIES..)
                {
                    if taken.next_if_eq(&(place as u64)).is_none() {
                        give(Entry::from_bytes(stored))?;
                    }
                }
            }
        }
        Ok(())
    }

    fn check(&self, block: usize, bytes: &[u8]) -> io::Result<()> {
        (crc32c(bytes) == self.checksums[block]).then_some(()).ok_or_else(damaged)
    }

    fn entries_of<'a>(&self, block: usize, bytes: &'a [u8]) -> &'a [[u8; Entry::BYTES]] {
        &bytes.as_chunks().0[..BLOCK_ENTRIES.min(self.entries - block * BLOCK_ENTRIES)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three blocks' worth of one key, between others.
    fn entries() -> Vec<Entry> {
        let hash = |row: u64| u128::from(if (100..600).contains(&row) { 100 } else { row }) << 100;
        (0..20_000).map(|row| Entry::new(hash(row), row)).collect()
    }

    fn superseding(entry: Entry) -> Superseding {
        Superseding { hash: entry.hash(), below: entry.row + 1, version: entry.row }
    }

    fn written() -> Sorted {
        let mut writer = Writer::new().unwrap();
        entries().into_iter().for_each(|entry| writer.push(entry).unwrap());
        writer.finish().unwrap()
    }

    #[test]
    fn each_row_is_given_up_once_whichever_block_has_it() {
        let (mut sorted, mut taken, mut left) = (written(), Vec::new(), Vec::new());
        let even = entries().into_iter().filter(|entry| entry.row.is_multiple_of(2));
        sorted.take(&Vec::from_iter(even.map(superseding)), &mut taken).unwrap();
        let keep = |entry| {
            left.push(entry);
            Ok(())
        };
        sorted.for_each(keep).unwrap();
        let is_taken =
            |entry: &Entry| entry.row.is_multiple_of(2) || (100..599).contains(&entry.row);
        let (gone, kept): (Vec<_>, Vec<_>) = entries().into_iter().partition(is_taken);
        let dated = gone.iter().map(|it| (it.row, it.row.next_multiple_of(2)));
        assert!(taken.iter().map(|it| (it.row, it.version)).eq(dated));
        assert_eq!(left, kept);
    }

    #[test]
    fn a_damaged_block_is_an_error() {
        let mut sorted = written();
        sorted.file.write_all_at(&[1], 20).unwrap();
        assert!(sorted.take(&[superseding(entries()[0])], &mut Vec::new()).is_err());
        assert!(sorted.for_each(|_| Ok(())).is_err());
    }
}
