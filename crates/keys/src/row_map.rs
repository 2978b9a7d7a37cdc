//! The ids of the rows of some shards by their keys, in memory or on local disk.
//!
//! Unlike a run it names no files, so compaction leaves it true.

use std::io;
use std::sync::Arc;

use ledgerline_format::{RowId, Shards, Version};
use parking_lot::Mutex;

use crate::slice::Slice;
use crate::sorted::Entry;

/// A slice is sorted in memory, and takes one file.
const SLICE_ROWS: u64 = 1 << 20;
/// So many to a shard that the threads which fill them seldom meet.
const LEAST_SLICES: u64 = 4;

/// A change of one key.
#[derive(Clone, Copy, Debug)]
pub struct Superseding {
    /// The key's hash.
    pub hash: u128,
    /// It supersedes the rows with ids below this.
    pub below: RowId,
    /// Its commit.
    pub version: Version,
}

/// A row that has left a map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Taken {
    /// Its id.
    pub row: RowId,
    /// The commit that superseded it.
    pub version: Version,
    /// The shard of its key.
    pub shard: u32,
}

impl Superseding {
    pub(crate) fn takes(&self, row: RowId) -> Taken {
        Taken { row, version: self.version, shard: Shards::of(self.hash) }
    }
}

/// Clones share their rows. Its calls may wait for the disk. After an error it is good for nothing.
#[derive(Clone)]
pub struct RowMap {
    /// The slices of each shard, in the order of their hashes. One that it lacks has none.
    shards: Vec<Arc<[Mutex<Slice>]>>,
}

impl RowMap {
    /// About how much a row takes in memory.
    pub const BYTES_PER_ROW: u64 = 30;
    /// About how much it takes on disk.
    pub const DISK_BYTES_PER_ROW: u64 = Entry::BYTES as u64;

    /// An empty one for about so many rows, of which it keeps about `in_memory` there, or else all.
    pub fn new(shards: Shards, rows: u64, in_memory: Option<u64>) -> Self {
        let count = u64::from(shards.len().max(1));
        let slices = (rows / count / SLICE_ROWS).max(LEAST_SLICES).next_power_of_two();
        let (bits, all) = (Shards::BITS + slices.ilog2(), count * slices);
        // Slices fill evenly. Each has another limit, so that they are not all rewritten at once.
        let most = |place: u64| {
            in_memory.map_or(u64::MAX, |rows| rows / all * (32 + place * 37 % 64) / 64)
        };
        let slice = |place| Mutex::new(Slice::new(bits, rows / all, most(place)));
        let shard = |at: u32| {
            let first = u64::from(at) * slices;
            (first..first + slices * u64::from(shards.has(at))).map(slice).collect()
        };
        Self { shards: (0..Shards::COUNT).map(shard).collect() }
    }

    /// Those that it holds.
    pub fn shards(&self) -> Shards {
        Shards::ALL.iter().filter(|shard| !self.shards[*shard as usize].is_empty()).collect()
    }

    /// The part of it that holds some shards.
    pub fn only(&self, shards: Shards) -> Self {
        let kept = |(at, slices): (u32, &Arc<[Mutex<Slice>]>)| {
            if shards.has(at) { slices.clone() } else { Arc::default() }
        };
        Self { shards: (0..).zip(&self.shards).map(kept).collect() }
    }

    /// Takes over another's shards.
    pub fn absorb(&mut self, other: Self) {
        let both = self.shards.iter_mut().zip(other.shards);
        both.filter(|(_, theirs)| !theirs.is_empty()).for_each(|(mine, theirs)| *mine = theirs);
    }

    /// The shard of a hash and its slice there, if it holds that shard.
    fn place_of(&self, hash: u128) -> Option<(usize, usize)> {
        let shard = Shards::of(hash) as usize;
        let slices = self.shards[shard].len() as u128;
        (slices > 0).then_some((shard, (((hash << Shards::BITS >> 64) * slices) >> 64) as usize))
    }

    /// Does some work on each slice, with those of some items that belong to it, in their order.
    fn deal<T: Clone>(
        &self,
        items: impl IntoIterator<Item = (u128, T)>,
        mut work: impl FnMut(&mut Slice, &[T]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut dealt =
            Vec::from_iter(self.shards.iter().map(|slices| vec![Vec::new(); slices.len()]));
        let mut first = 0;
        for (hash, item) in items {
            if let Some((shard, slice)) = self.place_of(hash) {
                dealt[shard][slice].push(item);
                first = shard;
            }
        }
        // Threads that all began at the first shard would queue behind each other.
        for (slices, dealt) in self.shards.iter().zip(&dealt).cycle().skip(first).take(dealt.len())
        {
            for (slice, items) in slices.iter().zip(dealt).filter(|(_, it)| !it.is_empty()) {
                work(&mut slice.lock(), items)?;
            }
        }
        Ok(())
    }

    /// Adds rows that it does not hold, each with the hash of its key, but for those of other shards.
    /// Says how many it has added.
    pub fn insert(&self, rows: impl IntoIterator<Item = (u128, RowId)>) -> io::Result<u64> {
        let mut count = 0;
        let entries = rows.into_iter().map(|(hash, row)| (hash, Entry::new(hash, row)));
        self.deal(entries, |slice, entries| {
            count += entries.len() as u64;
            slice.insert(entries)
        })?;
        Ok(count)
    }

    /// Ends its first filling. No row can be taken before that.
    pub fn settle(&self) -> io::Result<()> {
        self.slices().try_for_each(|slice| slice.lock().settle())
    }

    /// Takes out the rows that some changes of keys supersede. Each goes to the first that does.
    pub fn take(&self, changes: impl IntoIterator<Item = Superseding>) -> io::Result<Vec<Taken>> {
        let mut taken = Vec::new();
        let changes = changes.into_iter().map(|change| (change.hash, change));
        self.deal(changes, |slice, changes| slice.take(changes, &mut taken))?;
        Ok(taken)
    }

    /// Keeps only some rows, and says how many those are.
    pub fn retain(&self, is_kept: impl Fn(RowId) -> bool) -> io::Result<u64> {
        self.slices().map(|slice| slice.lock().retain(&is_kept)).sum()
    }

    fn slices(&self) -> impl Iterator<Item = &Mutex<Slice>> {
        self.shards.iter().flat_map(|slices| slices.iter())
    }
}

impl std::fmt::Debug for RowMap {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("RowMap").field(&self.shards()).finish()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn hash() -> impl Strategy<Value = u128> {
        prop_oneof![0..4_u128, (0..9_u128).prop_map(|it| u128::MAX - it * (u128::MAX / 9))]
    }

    proptest! {
        #[test]
        fn it_gives_up_what_a_list_would(
            steps in prop::collection::vec(
                (prop::collection::vec(hash(), 0..300), prop::collection::btree_set(hash(), 0..4), 0..900_u64),
                1..6,
            ),
            (bits, expected_rows) in (any::<u64>(), 0..10_000_u64),
            in_memory in prop::option::of(0..4000_u64),
        ) {
            let (shards, half) = (Shards(bits), Shards(u64::MAX >> 32));
            let mut map = RowMap::new(shards & half, expected_rows, in_memory);
            map.absorb(RowMap::new(Shards::ALL, expected_rows, None).only(shards - half));
            prop_assert_eq!(map.shards(), shards);
            let (mut rows, mut ids) = (Vec::new(), 0..);
            for (step, (hashes, keys, below)) in steps.into_iter().enumerate() {
                let mut new = Vec::from_iter(hashes.into_iter().zip(&mut ids));
                let added = new.chunks(50).map(|rows| map.insert(rows.to_vec())).sum::<io::Result<u64>>()?;
                new.retain(|(hash, _)| shards.has(Shards::of(*hash)));
                prop_assert_eq!(added, new.len() as u64);
                rows.extend(new);
                if step == 0 {
                    map.settle()?;
                }
                let changes = [(below / 2, 1), (below, 2)].into_iter().flat_map(|(below, version)| {
                    keys.iter().map(move |&hash| Superseding { hash, below, version })
                });
                let gone = rows.extract_if(.., |(hash, id)| keys.contains(hash) && *id < below);
                let mut gone = Vec::from_iter(gone.map(|(hash, row)| {
                    Taken { row, version: 1 + u64::from(row >= below / 2), shard: Shards::of(hash) }
                }));
                let mut taken = map.take(changes)?;
                gone.sort_unstable();
                taken.sort_unstable();
                prop_assert_eq!(taken, gone);
                if step % 3 == 2 {
                    rows.retain(|(_, id)| id % 3 == 0);
                    prop_assert_eq!(map.retain(|id| id % 3 == 0)?, rows.len() as u64);
                }
            }
            prop_assert_eq!(map.retain(|_| true)?, rows.len() as u64);
        }
    }
}
