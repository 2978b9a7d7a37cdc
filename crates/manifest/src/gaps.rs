//! Scattered ids, stored as the gaps between them.
//!
//! Roaring spends two bytes or more on each scattered id. Rice's code spends about two bits more
//! than the logarithm of the mean gap: the low bits of a gap as they are, and the rest in unary.

use bytes::Bytes;
use ledgerline_format::IdSet;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::dense::is_dense_block;
use crate::ranges::{Ranges, extent};

/// So that the low bits of a gap can be read with one load.
const MOST_LOW_BITS: u32 = 56;

/// A set, in whichever form is shorter. A bitmap stays as it is, being far quicker to read.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Stored {
    Gaps(Gaps),
    Roaring(IdSet),
}

#[derive(Serialize, Deserialize)]
pub struct Gaps {
    first: u64,
    last: u64,
    low_bits: u32,
    bits: Bytes,
}

impl Stored {
    pub fn new(mut set: IdSet) -> Self {
        set.optimize();
        let Some((first, last)) = extent(&set).map(|ids| ids.into_inner()) else {
            return Self::Roaring(set);
        };
        let low_bits = ((last - first) / set.len()).max(1).ilog2().min(MOST_LOW_BITS);
        let most_bits = set.len().saturating_mul(u64::from(low_bits) + 3);
        if most_bits / 8 >= set.serialized_size() as u64 || is_dense_block(&set) {
            return Self::Roaring(set);
        }
        let (mut bits, mut at) = (Vec::new(), 0);
        for (before, id) in set.iter().zip(set.iter().skip(1)) {
            let gap = id - before - 1;
            at += (gap >> low_bits) as usize;
            let code = ((gap & mask(low_bits)) << 1 | 1) << (at % 8);
            bits.resize(at / 8 + 8, 0);
            bits[at / 8..].iter_mut().zip(code.to_le_bytes()).for_each(|(byte, new)| *byte |= new);
            at += 1 + low_bits as usize;
        }
        bits.truncate(at.div_ceil(8));
        Self::Gaps(Gaps { first, last, low_bits, bits: bits.into() })
    }

    /// Its members within `ranges`. None if it is malformed.
    pub fn select(&self, ranges: &Ranges) -> Option<IdSet> {
        match self {
            Self::Roaring(set) => Some(ranges.select(set)),
            Self::Gaps(gaps) if !ranges.overlap(&(gaps.first..=gaps.last)) => Some(IdSet::new()),
            Self::Gaps(gaps) => {
                // A bitmap takes ascending ids several times faster than a set of bitmaps does.
                let ids = gaps.ids()?;
                let bitmaps = ids.chunk_by(|a, b| a >> 32 == b >> 32).map(|ids| {
                    let bitmap = RoaringBitmap::from_sorted_iter(ids.iter().map(|id| *id as u32));
                    Some(((ids[0] >> 32) as u32, bitmap.ok()?))
                });
                Some(ranges.select(&IdSet::from_bitmaps(bitmaps.collect::<Option<Vec<_>>>()?)))
            }
        }
    }
}

impl Gaps {
    fn ids(&self) -> Option<Vec<u64>> {
        let low_bits = Some(self.low_bits).filter(|bits| *bits <= MOST_LOW_BITS)?;
        let (mut ids, mut id, mut at) = (vec![self.first], self.first, 0);
        while id < self.last {
            let start = at;
            while self.from(at)? == 0 {
                at += MOST_LOW_BITS as usize;
            }
            at += self.from(at)?.trailing_zeros() as usize;
            let high = ((at - start) as u64).checked_mul(1 << low_bits)?;
            let low = if low_bits > 0 { self.from(at + 1)? & mask(low_bits) } else { 0 };
            id = id.checked_add(high | low)?.checked_add(1)?;
            at += 1 + low_bits as usize;
            ids.push(id);
        }
        (id == self.last).then_some(ids)
    }

    /// At least 57 bits from this one on, with zeros past the end. None if it is past the end.
    fn from(&self, at: usize) -> Option<u64> {
        let rest = self.bits.get(at / 8..).filter(|rest| !rest.is_empty())?;
        let word = rest.first_chunk().copied().unwrap_or_else(|| {
            std::array::from_fn(|place| rest.get(place).copied().unwrap_or_default())
        });
        Some(u64::from_le_bytes(word) >> (at % 8))
    }
}

fn mask(bits: u32) -> u64 {
    (1 << bits) - 1
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_set_is_read_back(
            ids in prop::collection::vec((any::<u64>(), 0..3u32), 0..300),
            narrow in 0..62u32,
        ) {
            // Some cluster, so that a few gaps are far above the mean.
            let set = IdSet::from_iter(ids.iter().map(|(id, more)| id >> narrow >> (more * 20)));
            prop_assert_eq!(Stored::new(set.clone()).select(&Ranges::all()), Some(set));
        }

        #[test]
        fn nonsense_is_refused_or_stays_in_its_range(
            (first, span, low_bits) in (any::<u64>(), 0..2000u64, 0..70u32),
            bits in any::<Vec<u8>>(),
        ) {
            let gaps = Gaps { first, last: first.saturating_add(span), low_bits, bits: bits.into() };
            prop_assert!(gaps.ids().into_iter().flatten().all(|id| id <= gaps.last));
        }
    }
}
