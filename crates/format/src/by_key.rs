//! Changes by key: upserts and deletes that name their old rows by key, and have not looked for them.
//!
//! Such a change *supersedes* the rows of its keys whose ids are below the table's next row id at
//! its commit. Readers leave those rows out until a later commit *resolves* it, by marking them dead.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Attached, Bounds, KEYS_PER_OBJECT, KeySet, LiveFile, Piece, RowId, Set, Shards, Version,
};

/// The 128-bit hashes of some keys. Stored ascending and little-endian. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct KeyHashes {
    hashes: Arc<[u128]>,
    claims: OnceLock<Arc<KeySet>>,
}

impl KeyHashes {
    /// The hashes, ascending.
    pub fn as_slice(&self) -> &[u128] {
        &self.hashes
    }

    /// The same keys, as conflict checks compare them.
    pub fn claims(&self) -> &KeySet {
        let claims = || Arc::new(self.hashes.iter().copied().map(KeySet::claim).collect());
        self.claims.get_or_init(claims)
    }
}

/// The hashes that a reader of unresolved changes cares about.
#[derive(Clone, Debug)]
pub enum Among<'a> {
    /// These, which ascend.
    Keys(&'a [u128]),
    /// All in a range that are in some shards.
    Range(RangeInclusive<u128>, Shards),
}

impl Among<'static> {
    /// So many equal ranges, which together have every hash of some shards.
    pub fn slices(count: u64, shards: Shards) -> impl Iterator<Item = Self> {
        let count = u128::from(count);
        let start = move |slice| u128::MAX / count * slice;
        let end = move |slice| if slice + 1 == count { u128::MAX } else { start(slice + 1) - 1 };
        (0..count).map(move |slice| Self::Range(start(slice)..=end(slice), shards))
    }
}

impl Among<'_> {
    /// The lowest that is no lower than this, whatever its shard.
    pub fn first_from(&self, low: u128) -> Option<u128> {
        match self {
            Self::Keys(keys) => keys.get(keys.partition_point(|key| *key < low)).copied(),
            Self::Range(range, _) => Some(low.max(*range.start())).filter(|it| it <= range.end()),
        }
    }

    /// Those of a change's keys that are among them.
    pub fn select(&self, all: &KeyHashes) -> KeyHashes {
        let all = all.as_slice();
        match self {
            Self::Keys(keys) => {
                let (few, many) = if keys.len() < all.len() { (*keys, all) } else { (all, *keys) };
                few.iter().copied().filter(|key| many.binary_search(key).is_ok()).collect()
            }
            Self::Range(range, shards) => {
                let rest = all[all.partition_point(|key| key < range.start())..].iter();
                let within = rest.copied().take_while(|key| key <= range.end());
                within.filter(|key| shards.has(Shards::of(*key))).collect()
            }
        }
    }
}

impl FromIterator<u128> for KeyHashes {
    fn from_iter<I: IntoIterator<Item = u128>>(hashes: I) -> Self {
        let mut hashes = Vec::from_iter(hashes);
        hashes.sort_unstable();
        hashes.dedup();
        Self { hashes: hashes.into(), claims: OnceLock::new() }
    }
}

impl Set for KeyHashes {
    fn parts(&self) -> usize {
        self.hashes.len().div_ceil(KEYS_PER_OBJECT)
    }

    fn part(&self, index: usize) -> Self {
        self.hashes.chunks(KEYS_PER_OBJECT).nth(index).into_iter().flatten().copied().collect()
    }

    fn join(parts: Vec<Self>) -> Option<Self> {
        let mut hashes = Vec::with_capacity(parts.iter().map(|part| part.hashes.len()).sum());
        parts.into_iter().for_each(|part| hashes.extend_from_slice(&part.hashes));
        Some(hashes.into_iter().collect())
    }
}

impl Serialize for KeyHashes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes: Vec<u8> = self.hashes.iter().flat_map(|hash| hash.to_le_bytes()).collect();
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for KeyHashes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Bytes::deserialize(deserializer)?;
        let (hashes, rest) = bytes.as_chunks();
        let hashes: Arc<[u128]> = hashes.iter().copied().map(u128::from_le_bytes).collect();
        if !rest.is_empty() || !hashes.is_sorted() {
            return Err(D::Error::custom("key hashes must be whole and ascending"));
        }
        Ok(Self { hashes, claims: OnceLock::new() })
    }
}

/// The part of a [`crate::Change`] that makes it a change by key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ByKey {
    /// The keys whose older rows it supersedes.
    pub keys: Attached<KeyHashes>,
    /// How many they are.
    pub count: u64,
    /// The revision of the definition by whose column names they were given.
    pub revision: u32,
}

impl crate::Change {
    /// How many keys of a change by key its record holds itself, and not in files.
    pub fn keys_within(&self) -> usize {
        self.by_key
            .as_ref()
            .filter(|it| it.keys.files().is_empty())
            .map_or(0, |it| it.count as usize)
    }
}

impl ByKey {
    /// For keys that have yet to be moved to a file, if they are many.
    pub fn new(keys: KeyHashes, revision: u32) -> Self {
        Self { count: keys.as_slice().len() as u64, keys: Attached::Inline(keys), revision }
    }
}

/// A committed change by key that is not resolved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unresolved {
    /// Its commit.
    pub version: Version,
    /// It supersedes the rows with ids below this.
    pub below: RowId,
    /// The keys of those rows.
    pub keys: KeyHashes,
    /// What their key columns hold.
    pub bounds: Bounds,
}

impl Unresolved {
    /// Hashes that include those of all a file's keys, if some changes, oldest first, can tell.
    ///
    /// The rows between two changes of consecutive versions are the first one's. Its files that
    /// amend hold only its keys, and its others were appended in the same transaction.
    pub fn keys_of<'a>(changes: &'a [Self], live: &LiveFile) -> Option<&'a [u128]> {
        let next = changes.partition_point(|change| change.below <= live.first_row);
        let (change, next) = (changes[..next].last()?, changes.get(next)?);
        let is_its =
            live.file.stored_ids.is_none() && next.version.checked_sub(1)? == change.version;
        (is_its && live.file.amends).then(|| change.keys.as_slice())
    }
}

/// A piece of a manifest that lists [`Unresolved`] changes, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnresolvedPiece {
    /// Where they are listed.
    pub piece: Piece,
    /// The version of the first.
    pub first: Version,
    /// The version of the last.
    pub last: Version,
    /// The sum of their [`backlog_weight`]s.
    pub weight: u64,
}

/// What a change of so many keys adds to the work of readers, counted in keys.
pub fn backlog_weight(keys: u64) -> u64 {
    /// Each change has its own bounds, and is decoded apart.
    const PER_CHANGE: u64 = 32;
    keys.saturating_add(PER_CHANGE)
}
