//! A part: one object of a run, which holds sorted entries of equal length in checksummed blocks.
//!
//! Hashes are evenly spread, so a straight line from its first hash to its last nearly gives an
//! entry's place, and the part records how far that line ever errs. That finds a few keys in one
//! round of requests. For more, the part ends in a [directory](crate::directory).

use std::ops::Range;

use crc32c::{crc32c, crc32c_append};
use ledgerline_format::{FileId, FileName, RowId};
use serde::{Deserialize, Serialize};

use crate::directory;

const HASH_BYTES: usize = 16;
pub const CHECKSUM_BYTES: usize = 4;
/// Keeps a hostile root from asking for all of memory.
const MOST_ENTRIES: u32 = 1 << 24;

/// Where one row of a key lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// The hash of its key.
    pub hash: u128,
    /// Its data file.
    pub file: FileId,
    /// How many rows come before it in that file.
    pub position: u64,
    /// Its id.
    pub row: RowId,
}

impl Entry {
    fn numbers(&self) -> [u64; 3] {
        [self.file, self.position, self.row]
    }
}

/// The upper half of a hash, which is enough to find its blocks.
pub fn prefix(hash: u128) -> u64 {
    (hash >> 64) as u64
}

/// A block did not match its checksum, or had the wrong length.
#[derive(Debug, PartialEq, Eq)]
pub struct Damaged;

/// What a root says of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub name: FileName,
    pub entries: u32,
    pub block_entries: u32,
    /// How many bytes an entry's file, position and row take.
    widths: [u8; 3],
    /// The prefixes of its lowest and highest hashes.
    pub first: u64,
    pub last: u64,
    /// The furthest that an entry lies before its estimated place, and after it.
    before: u32,
    after: u32,
    /// Those of the first format have none.
    #[serde(default)]
    pub has_directory: bool,
}

impl Part {
    /// Describes entries that are sorted.
    pub fn describe(name: FileName, block_entries: u32, entries: &[Entry]) -> Self {
        let end = |entry: Option<&Entry>| entry.map_or(0, |entry| prefix(entry.hash));
        let (first, last) = (end(entries.first()), end(entries.last()));
        let count = entries.len() as u32;
        let mut part = Self {
            name,
            entries: count,
            block_entries,
            widths: [0; 3],
            first,
            last,
            before: 0,
            after: 0,
            has_directory: true,
        };
        for (place, entry) in (0..).zip(entries) {
            let estimate = part.estimate(prefix(entry.hash));
            part.before = part.before.max(estimate.saturating_sub(place));
            part.after = part.after.max(u32::saturating_sub(place, estimate));
            for (width, number) in part.widths.iter_mut().zip(entry.numbers()) {
                *width = (*width).max(8 - number.leading_zeros() as u8 / 8);
            }
        }
        part
    }

    pub fn with_directory(self, has_directory: bool) -> Self {
        Self { has_directory, ..self }
    }

    /// The bytes of the entries that it describes, and of their directory.
    pub fn encode(&self, entries: &[Entry]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(directory::bytes(self, true).end as usize + 8);
        for (block, entries) in (0..).zip(entries.chunks(self.block_entries as usize)) {
            let start = bytes.len();
            for entry in entries {
                bytes.extend_from_slice(&entry.hash.to_be_bytes());
                for (width, number) in self.widths.into_iter().zip(entry.numbers()) {
                    bytes.extend_from_slice(&number.to_le_bytes());
                    bytes.truncate(bytes.len() - 8 + usize::from(width));
                }
            }
            let checksum = self.checksum(block, &bytes[start..]);
            bytes.extend_from_slice(&checksum);
        }
        bytes.extend(directory::encode(self, entries));
        bytes
    }

    /// Whether the rest of its methods can make sense of it.
    pub fn is_valid(&self) -> bool {
        [self.entries, self.block_entries].iter().all(|count| (1..=MOST_ENTRIES).contains(count))
            && self.widths.iter().all(|width| *width <= 8)
            && self.first <= self.last
    }

    fn estimate(&self, prefix: u64) -> u32 {
        let along = u128::from(prefix.saturating_sub(self.first)) * u128::from(self.entries - 1);
        along.checked_div(self.last.saturating_sub(self.first).into()).unwrap_or(0) as u32
    }

    /// Those of some ascending hashes that it may hold.
    pub fn among<'a>(&self, hashes: &'a [u128]) -> &'a [u128] {
        let hashes = &hashes[hashes.partition_point(|hash| prefix(*hash) < self.first)..];
        &hashes[..hashes.partition_point(|hash| prefix(*hash) <= self.last)]
    }

    /// The blocks that hold all the entries of a hash that it may hold.
    pub fn blocks_of(&self, hash: u128) -> Range<u32> {
        let estimate = self.estimate(prefix(hash));
        let last = estimate.saturating_add(self.after).min(self.entries - 1);
        estimate.saturating_sub(self.before) / self.block_entries..last / self.block_entries + 1
    }

    pub fn all_blocks(&self) -> Range<u32> {
        0..self.entries.div_ceil(self.block_entries)
    }

    fn entry_bytes(&self) -> usize {
        HASH_BYTES + self.widths.into_iter().map(usize::from).sum::<usize>()
    }

    fn block_bytes(&self) -> usize {
        self.block_entries as usize * self.entry_bytes() + CHECKSUM_BYTES
    }

    /// Where some blocks lie in the object.
    pub fn bytes(&self, blocks: &Range<u32>) -> Range<u64> {
        let offset = |block: u32| {
            let entries = block.saturating_mul(self.block_entries).min(self.entries);
            u64::from(entries) * self.entry_bytes() as u64
                + u64::from(block) * CHECKSUM_BYTES as u64
        };
        offset(blocks.start)..offset(blocks.end)
    }

    /// The name and the number are summed too, so that a block is good only in its own place.
    pub fn checksum(&self, block: u32, entries: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let place = crc32c_append(crc32c(&self.name.origin.to_le_bytes()), &block.to_le_bytes());
        crc32c_append(place, entries).to_le_bytes()
    }

    /// Checks what was read for some blocks.
    pub fn open<'a>(&'a self, blocks: &Range<u32>, bytes: &'a [u8]) -> Result<Blocks<'a>, Damaged> {
        let is_intact = |(block, bytes): (u32, &[u8])| {
            let split = bytes.split_last_chunk();
            split.is_some_and(|(entries, checksum)| *checksum == self.checksum(block, entries))
        };
        let range = self.bytes(blocks);
        let is_whole = bytes.len() as u64 == range.end - range.start;
        if !is_whole || !blocks.clone().zip(bytes.chunks(self.block_bytes())).all(is_intact) {
            return Err(Damaged);
        }
        let entries = (bytes.len() - blocks.len() * CHECKSUM_BYTES) / self.entry_bytes();
        Ok(Blocks { part: self, bytes, entries })
    }

    /// Groups ascending hashes into reads. Blocks that are at most `gap_bytes` apart are read
    /// together, up to about `most_bytes`.
    pub fn spans<'a>(
        &self,
        hashes: &'a [u128],
        blocks_of: impl Fn(u128) -> Range<u32>,
        (gap_bytes, most_bytes): (usize, usize),
    ) -> Vec<Span<'a>> {
        let (gap, most) = (gap_bytes / self.block_bytes(), most_bytes / self.block_bytes());
        let (mut spans, mut start) = (Vec::<Span<'a>>::new(), 0);
        for (at, hash) in hashes.iter().enumerate() {
            let blocks = blocks_of(*hash);
            match spans.last_mut() {
                Some(span)
                    if blocks.start as usize <= span.blocks.end as usize + gap
                        && (span.blocks.start..blocks.start).len() <= most =>
                {
                    span.blocks.end = span.blocks.end.max(blocks.end);
                    span.hashes = &hashes[start..=at];
                }
                _ => {
                    start = at;
                    spans.push(Span { blocks, hashes: &hashes[at..=at] });
                }
            }
        }
        spans
    }
}

/// Consecutive blocks that hold all of a part's entries for some hashes.
#[derive(Debug)]
pub struct Span<'a> {
    pub blocks: Range<u32>,
    pub hashes: &'a [u128],
}

/// Consecutive blocks that match their checksums.
pub struct Blocks<'a> {
    part: &'a Part,
    bytes: &'a [u8],
    entries: usize,
}

impl Blocks<'_> {
    fn entry(&self, place: usize) -> Entry {
        let checksums = place / self.part.block_entries as usize * CHECKSUM_BYTES;
        let bytes = &self.bytes[place * self.part.entry_bytes() + checksums..];
        let (hash, mut rest) = bytes.split_first_chunk().unwrap_or((&[0; HASH_BYTES], &[]));
        let [file, position, row] = self.part.widths.map(|width| {
            let number = rest.split_off(..width.into()).unwrap_or_default();
            number.iter().rfold(0, |number, byte| number << 8 | u64::from(*byte))
        });
        Entry { hash: u128::from_be_bytes(*hash), file, position, row }
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        (0..self.entries).map(|place| self.entry(place))
    }

    /// The prefix of each block's first hash.
    pub fn fences(&self) -> Vec<u64> {
        let starts = (0..self.entries).step_by(self.part.block_entries as usize);
        starts.map(|place| prefix(self.entry(place).hash)).collect()
    }

    /// The entries of one hash.
    pub fn find(&self, hash: u128) -> impl Iterator<Item = Entry> {
        let (mut low, mut high) = (0, self.entries);
        while low < high {
            let middle = low.midpoint(high);
            if self.entry(middle).hash < hash { low = middle + 1 } else { high = middle }
        }
        (low..self.entries).map(|place| self.entry(place)).take_while(move |it| it.hash == hash)
    }
}

/// The blocks that hold all the entries of a hash, given the [`Blocks::fences`] of a whole part.
pub fn blocks_by_fences(fences: &[u64], hash: u128) -> Range<u32> {
    let start = fences.partition_point(|fence| *fence < prefix(hash)).saturating_sub(1);
    start as u32..fences.partition_point(|fence| *fence <= prefix(hash)) as u32
}

#[cfg(test)]
mod tests {
    use ledgerline_format::Time;
    use proptest::prelude::*;

    use super::*;

    const NAME: FileName = FileName { stamp: Time(1), origin: 2, number: 0 };

    /// Hashes that are spread evenly, that repeat, that share a prefix, and that lie at the ends.
    fn hash() -> impl Strategy<Value = u128> {
        prop_oneof![
            any::<u128>(),
            0..4_u128,
            (0..4_u128).prop_map(|it| u128::MAX - it),
            Just(1 << 127)
        ]
    }

    fn blocks_of(part: &Part, entries: &[Entry]) -> Vec<u8> {
        part.encode(entries)[..part.bytes(&part.all_blocks()).end as usize].to_vec()
    }

    fn entries() -> impl Strategy<Value = Vec<Entry>> {
        let number = || (any::<u64>(), 0..64_u32).prop_map(|(bits, shift)| bits >> shift);
        let entry = (hash(), number(), 0..2_u64, number())
            .prop_map(|(hash, file, position, row)| Entry { hash, file, position, row });
        prop::collection::btree_set(entry, 1..200).prop_map(Vec::from_iter)
    }

    proptest! {
        #[test]
        fn a_search_finds_what_a_filter_would(
            entries in entries(),
            others in prop::collection::vec(hash(), 0..9),
            (block, every) in (1..9_u32, 1..40_usize),
            limits in (0..400_usize, 0..2000_usize),
        ) {
            let part = Part::describe(NAME, block, &entries);
            let bytes = blocks_of(&part, &entries);
            let whole = part.open(&part.all_blocks(), &bytes).unwrap();
            prop_assert!(part.is_valid() && whole.entries().eq(entries.iter().copied()));

            let mut hashes = Vec::from_iter(entries.iter().step_by(every).map(|it| it.hash).chain(others));
            hashes.sort_unstable();
            hashes.dedup();
            let expected = Vec::from_iter(entries.iter().copied().filter(|it| hashes.contains(&it.hash)));
            let (hashes, fences) = (part.among(&hashes), whole.fences());
            let by_line = part.spans(hashes, |hash| part.blocks_of(hash), limits);
            for spans in [by_line, part.spans(hashes, |hash| blocks_by_fences(&fences, hash), limits)] {
                let mut found = Vec::new();
                for Span { blocks, hashes } in spans {
                    let Range { start, end } = part.bytes(&blocks);
                    let blocks = part.open(&blocks, &bytes[start as usize..end as usize]).unwrap();
                    found.extend(hashes.iter().flat_map(|hash| blocks.find(*hash)));
                }
                prop_assert_eq!(&found, &expected);
            }
        }

        #[test]
        fn a_directory_rules_out_no_entry_and_its_damage_is_noticed(
            entries in entries(),
            (block, at, bit) in (1..9_u32, any::<prop::sample::Index>(), 0..8_u8),
        ) {
            let part = Part::describe(NAME, block, &entries);
            let mut bytes = part.encode(&entries).split_off(directory::bytes(&part, true).start as usize);
            let whole = directory::Directory::open(&part, &bytes, true).unwrap();
            for (place, entry) in (0..).zip(&entries) {
                prop_assert!(whole.may_hold(entry.hash) && whole.blocks_of(entry.hash).contains(&(place / block)));
            }
            let at = at.index(bytes.len());
            prop_assert!(directory::Directory::open(&part, &bytes[..at], true).is_err());
            bytes[at] ^= 1_u8 << bit;
            prop_assert!(directory::Directory::open(&part, &bytes, true).is_err());
        }

        #[test]
        fn damage_is_noticed(entries in entries(), at in any::<prop::sample::Index>(), bit in 0..8_u8) {
            let part = Part::describe(NAME, 4, &entries);
            let (mut bytes, all) = (blocks_of(&part, &entries), part.all_blocks());
            let (at, other) = (at.index(bytes.len()), FileName { origin: 3, ..NAME });
            prop_assert!(part.open(&all, &bytes[..at]).is_err());
            let elsewhere = Part { name: other, ..part };
            prop_assert!(elsewhere.open(&all, &bytes).is_err());
            bytes[at] ^= 1_u8 << bit;
            prop_assert!(part.open(&all, &bytes).is_err());
        }
    }
}
