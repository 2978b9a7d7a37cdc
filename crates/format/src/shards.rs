//! Resolves of only some keys, by which several maintainers share a table.
//!
//! The hashes of keys are cut into 64 equal ranges, the *shards*. A row has one key, so resolves of
//! different shards mark different rows, and neither need refuse the other.

use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::{Change, Operation, Table, Version};

/// Some shards, with a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Shards(pub u64);

impl Shards {
    /// How many there are.
    pub const COUNT: u32 = u64::BITS;
    /// How many of a hash's upper bits give its shard.
    pub const BITS: u32 = Self::COUNT.ilog2();
    /// Every key.
    pub const ALL: Self = Self(u64::MAX);

    /// The number of a hash's shard.
    pub fn of(hash: u128) -> u32 {
        (hash >> (u128::BITS - Self::BITS)) as u32
    }

    /// Whether they have the shard of this number.
    pub fn has(self, shard: u32) -> bool {
        self.0 >> shard & 1 == 1
    }

    /// Whether they are none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// How many they are.
    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    /// Their numbers, ascending.
    pub fn iter(self) -> impl Iterator<Item = u32> {
        (0..Self::COUNT).filter(move |shard| self.has(*shard))
    }

    /// About how many of a table's rows they have.
    pub fn share_of(self, rows: u64) -> u64 {
        (u128::from(rows) * u128::from(self.len()) / u128::from(Self::COUNT)) as u64
    }
}

impl FromIterator<u32> for Shards {
    fn from_iter<I: IntoIterator<Item = u32>>(shards: I) -> Self {
        Self(shards.into_iter().fold(0, |bits, shard| bits | 1 << shard))
    }
}

impl BitOr for Shards {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Shards {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Shards {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

/// What a resolve resolves: the changes up to a version, as far as they have keys in some shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The shards.
    pub shards: Shards,
    /// The version.
    pub through: Version,
}

/// The last resolve of some shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastResolve {
    shards: Shards,
    /// Zero if it was of all shards, or a restore.
    through: Version,
    /// Its own version.
    at: Version,
}

impl Change {
    /// What it resolves, if it is a resolve.
    pub fn scope(&self) -> Option<Scope> {
        self.sharded.or(self.resolves.map(|through| Scope { shards: Shards::ALL, through }))
    }
}

impl Table {
    /// The last resolve of each shard, once each.
    fn last_resolves(&self) -> impl Iterator<Item = LastResolve> {
        let whole = LastResolve { shards: Shards::ALL, through: 0, at: self.last_resolve };
        self.sharded.iter().copied().chain(self.sharded.is_empty().then_some(whole))
    }

    /// The last commit that resolved any of these shards.
    pub fn last_resolve_of(&self, shards: Shards) -> Version {
        let overlapping = self.last_resolves().filter(|last| !(last.shards & shards).is_empty());
        overlapping.map(|last| last.at).max().unwrap_or_default()
    }

    /// The shards in which a change up to this version may be unresolved.
    pub fn shards_behind(&self, version: Version) -> Shards {
        let behind = self.last_resolves().filter(|last| last.through < version);
        behind.fold(Shards::default(), |all, last| all | last.shards)
    }

    /// The version up to which all shards are resolved after one more resolve. None until each has
    /// had its own since the last of them all, which therefore still holds.
    pub(crate) fn resolved_after(&self, scope: Scope) -> Option<Version> {
        let others = self.last_resolves().filter(|last| !(last.shards - scope.shards).is_empty());
        Some(others.map(|last| last.through).fold(scope.through, Version::min)).filter(|it| *it > 0)
    }

    /// Takes in the table's newest commit.
    pub(crate) fn note_resolve(&mut self, change: &Change) {
        let at = self.mark.version;
        if change.operation == Operation::Resolve || change.starts_over() {
            let sharded = change.sharded.into_iter().flat_map(|Scope { shards, through }| {
                let rest = self
                    .last_resolves()
                    .map(move |it| LastResolve { shards: it.shards - shards, ..it });
                rest.chain([LastResolve { shards, through, at }]).filter(|it| !it.shards.is_empty())
            });
            (self.sharded, self.last_resolve) = (sharded.collect(), at);
        }
    }
}
