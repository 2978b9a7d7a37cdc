//! The keys that a plan must carry, by the writers' own records. No I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use itertools::Itertools;
use ledgerline_format::{Scope, Shards};

use crate::keyed::{self, Keys, Write};
use crate::rows::{BLOCK, Digest, Lot, Tag};

/// The first unresolved version of a plan, and its own.
pub type Span = (u64, u64);

/// A count of rows for each shard.
pub type ByShard = [u32; Shards::COUNT as usize];

/// How many of the rows that a span's changes took away no resolve of their shard had marked by its
/// end. `taken` gives a version's.
pub fn unmarked<'a>(
    (first, last): Span,
    sharded: &BTreeMap<u64, Scope>,
    taken: impl Fn(u64) -> Option<&'a ByShard>,
) -> u64 {
    let mut through = [0; Shards::COUNT as usize];
    for (_, scope) in sharded.range(first.min(last)..=last) {
        scope.shards.iter().for_each(|shard| through[shard as usize] = scope.through);
    }
    let left = |version| {
        let shards = taken(version).into_iter().flatten().zip(through);
        shards.filter(move |(_, through)| *through < version).map(|(rows, _)| u64::from(*rows))
    };
    (first..=last).flat_map(left).sum()
}

/// For each span, the digest of the keys that its changes by key name. Each key counts once, with
/// the first row id of the last change that names it. `commits` begin with version 1.
pub fn digests(
    keys: &Keys,
    commits: &[Option<(Tag, Lot)>],
    spans: &BTreeSet<Span>,
) -> BTreeMap<Span, Digest> {
    let lots = Vec::from_iter(commits.iter().map(|commit| commit.as_ref().map(|(_, lot)| lot)));
    let added = |lot: &Lot| match lot.key_seed {
        Some(_) => keys.writes(lot).filter(|(_, write)| *write == Write::Upsert).count() as u64,
        None if lot.deletes => 0,
        None => (lot.blocks.end - lot.blocks.start) * BLOCK + lot.undone,
    };
    let ids = lots.iter().scan(0, |next, lot| {
        let after = *next + lot.map_or(0, added);
        Some(std::mem::replace(next, after))
    });
    let changes = Vec::from_iter((1..).zip(lots.iter().zip(ids)));

    let mut digests = BTreeMap::new();
    for (first, spans) in &spans.iter().chunk_by(|(first, _)| *first) {
        let mut changes = changes.iter().skip_while(|(version, _)| *version < first).peekable();
        let (mut last, mut digest) = (HashMap::new(), Digest::default());
        for span in spans {
            while let Some((_, (lot, below))) = changes.next_if(|(version, _)| *version <= span.1) {
                let by_key = lot.filter(|lot| lot.key_seed.is_some());
                for (number, _) in by_key.into_iter().flat_map(|lot| keys.writes(lot)) {
                    let its = Digest::of_change(keyed::hash(number), *below);
                    digest = digest + its - last.insert(number, its).unwrap_or_default();
                }
            }
            digests.insert(*span, digest);
        }
    }
    digests
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resolve_of_some_shards_marks_only_their_rows_up_to_its_version() {
        let sharded = [(4, Scope { shards: Shards(0b111), through: 2 })].into();
        let taken = |version| (version < 4).then_some(&[1; _]);
        let spans = [(1, 3), (1, 4), (2, 4), (3, 4)];
        assert_eq!(spans.map(|span| unmarked(span, &sharded, taken)), [192, 186, 125, 64]);
    }
}
