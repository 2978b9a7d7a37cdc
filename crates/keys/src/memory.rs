//! The ids of a table's rows by their keys, in memory. No I/O.
//!
//! Unlike a run it names no files, so compaction leaves it true.

use ledgerline_format::RowId;
use parking_lot::Mutex;

/// So many threads' worth of shards that those which fill it seldom meet.
const SHARD_BITS: u32 = 8;
/// A bucket is searched from end to end, and its own overhead is that of one entry.
const BUCKET_ENTRIES: u64 = 24;
const BUCKET_GROWTH: usize = 4;

/// A `u128` would be padded to 32 bytes.
#[derive(Clone, Copy, Debug)]
struct Entry {
    hash: [u64; 2],
    row: RowId,
}

fn halves(hash: u128) -> [u64; 2] {
    [hash as u64, (hash >> 64) as u64]
}

/// A hash table in which a key may have several rows. Its buckets are in the order of the hashes, and
/// each grows alone: one that doubled as a whole would at times take three times the memory.
pub struct RowMap {
    shards: Vec<Mutex<Vec<Vec<Entry>>>>,
    /// How many buckets each shard has.
    buckets: u64,
}

impl RowMap {
    /// About how much memory a row takes.
    pub const BYTES_PER_ROW: u64 = 30;

    /// An empty one, which is quick for up to a few times so many rows.
    pub fn new(rows: u64) -> Self {
        let buckets = (rows >> SHARD_BITS) / BUCKET_ENTRIES + 1;
        let shard = |_| Mutex::new(vec![Vec::new(); buckets as usize]);
        Self { shards: (0..1 << SHARD_BITS).map(shard).collect(), buckets }
    }

    fn shard_of(hash: u128) -> usize {
        (hash >> (128 - SHARD_BITS)) as usize
    }

    fn bucket_of(&self, hash: u128) -> usize {
        (((hash << SHARD_BITS >> 64) * u128::from(self.buckets)) >> 64) as usize
    }

    /// Adds rows that it does not hold, each with the hash of its key.
    pub fn insert(&self, rows: impl IntoIterator<Item = (u128, RowId)>) {
        let mut dealt = vec![Vec::new(); self.shards.len()];
        for (hash, row) in rows {
            let entry = Entry { hash: halves(hash), row };
            dealt[Self::shard_of(hash)].push((self.bucket_of(hash), entry));
        }
        // Threads that all began at the first shard would queue behind each other.
        let first = dealt.iter().flatten().next().map_or(0, |(_, it)| it.hash[0] as usize);
        let shards = self.shards.iter().zip(&dealt).cycle().skip(first % dealt.len());
        for (shard, entries) in shards.take(dealt.len()) {
            let mut shard = shard.lock();
            for (bucket, entry) in entries {
                let bucket = &mut shard[*bucket];
                match bucket.capacity() {
                    0 => bucket.reserve_exact(BUCKET_ENTRIES as usize),
                    full if full == bucket.len() => {
                        bucket.reserve_exact(BUCKET_GROWTH.max(full / 8));
                    }
                    _ => {}
                }
                bucket.push(*entry);
            }
        }
    }

    /// Takes out the rows of some keys whose ids are below this.
    pub fn take(&self, keys: &[u128], below: RowId) -> Vec<RowId> {
        let mut taken = Vec::with_capacity(keys.len());
        for keys in keys.chunk_by(|a, b| Self::shard_of(*a) == Self::shard_of(*b)) {
            let mut shard = self.shards[Self::shard_of(keys[0])].lock();
            for &hash in keys {
                let is_gone = |it: &mut Entry| it.hash == halves(hash) && it.row < below;
                taken.extend(shard[self.bucket_of(hash)].extract_if(.., is_gone).map(|it| it.row));
            }
        }
        taken
    }

    /// Keeps only some rows, and says how many those are.
    pub fn retain(&self, is_kept: impl Fn(RowId) -> bool) -> u64 {
        let sift = |bucket: &mut Vec<Entry>| {
            bucket.retain(|entry| is_kept(entry.row));
            bucket.len() as u64
        };
        self.shards.iter().map(|shard| shard.lock().iter_mut().map(sift).sum::<u64>()).sum()
    }
}

impl std::fmt::Debug for RowMap {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("RowMap").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn hash() -> impl Strategy<Value = u128> {
        prop_oneof![0..4_u128, (0..99_u128).prop_map(|it| u128::MAX - it * (u128::MAX / 99))]
    }

    proptest! {
        #[test]
        fn it_gives_up_what_a_list_would(
            hashes in prop::collection::vec(hash(), 0..400),
            (keys, below) in (prop::collection::btree_set(hash(), 0..60), 0..400_u64),
            expected_rows in 0..10_000_u64,
        ) {
            let (map, mut rows) = (RowMap::new(expected_rows), Vec::from_iter(hashes.into_iter().zip(0..)));
            map.insert(rows.clone());
            let is_gone = |(hash, id): &mut (u128, u64)| keys.contains(hash) && *id < below;
            let mut gone = Vec::from_iter(rows.extract_if(.., is_gone).map(|(_, id)| id));
            let mut taken = map.take(&Vec::from_iter(keys), below);
            gone.sort_unstable();
            taken.sort_unstable();
            prop_assert_eq!(taken, gone);
            rows.retain(|(_, id)| id % 3 == 0);
            prop_assert_eq!(map.retain(|id| id % 3 == 0), rows.len() as u64);
        }
    }
}
