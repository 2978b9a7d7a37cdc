//! The rows that lookups of single keys must find, by the writers' own records. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use crate::keyed::{Keys, Write};
use crate::rows::{BLOCK, Lot, Tag};

/// By key and version: each write of some keys, with the tag of the row that it left, if any.
#[derive(Clone, Debug, Default)]
pub struct Writes(BTreeMap<(u64, u64), Option<Tag>>);

impl Writes {
    /// `commits` begin with version 1.
    pub fn of(numbers: &BTreeSet<u64>, keys: &Keys, commits: &[Option<(Tag, Lot)>]) -> Self {
        let mut writes = BTreeMap::new();
        for (version, (tag, lot)) in
            (1..).zip(commits).filter_map(|(at, it)| Some((at, it.as_ref()?)))
        {
            let whole = numbers.range(lot.blocks.start * BLOCK..lot.blocks.end * BLOCK);
            writes.extend(whole.map(|number| ((*number, version), (!lot.deletes).then_some(*tag))));
            let drawn = keys.writes(&Lot { blocks: 0..0, ..lot.clone() });
            for (number, write) in drawn.filter(|(number, _)| numbers.contains(number)) {
                writes.insert((number, version), (write == Write::Upsert).then_some(*tag));
            }
        }
        Self(writes)
    }

    /// The tag of a key's row at a version.
    pub fn tag_at(&self, number: u64, version: u64) -> Option<Tag> {
        *self.0.range((number, 0)..=(number, version)).next_back()?.1
    }
}
