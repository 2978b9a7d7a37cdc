//! Which of DataFusion's partitions reads what. No I/O.

use ledgerline::LiveFile;
use ledgerline_format::by_request;

/// What a request costs, in bytes' worth of time.
const REQUEST_BYTES: u64 = 1 << 20;
/// Each share of a file reads its footer again, so none is smaller than a usual row group.
const LEAST_SHARE_BYTES: u64 = 4 << 20;

/// Some files, or one of several shares of a file's row groups.
#[derive(Clone, Debug)]
pub struct Hand {
    pub files: Vec<LiveFile>,
    pub share: usize,
    pub shares: usize,
}

/// Splits files into at most `hands` of about the same weight, and at least one.
pub fn deal(files: Vec<LiveFile>, hands: usize) -> Vec<Hand> {
    let weight = |live: &LiveFile| live.file.bytes.saturating_add(REQUEST_BYTES);
    let total = files.iter().map(weight).fold(0, u64::saturating_add);
    let fair = total.div_ceil(hands.max(1) as u64).max(LEAST_SHARE_BYTES);
    let (large, small): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|live| live.file.bytes / fair > 1);

    let mut dealt = Vec::new();
    for live in large {
        let shares = (live.file.bytes / fair) as usize;
        dealt.extend((0..shares).map(|share| Hand { files: vec![live.clone()], share, shares }));
    }
    // The files of one shared object go to one reader, which fetches it once.
    let small = by_request(small, |live| &live.file);
    let spare = hands.saturating_sub(dealt.len()).min(small.len());
    let mut piles = vec![(0, Vec::new()); spare.max(dealt.is_empty().into())];
    for together in small {
        if let Some((load, pile)) = piles.iter_mut().min_by_key(|(load, _)| *load) {
            *load = together.iter().map(weight).fold(*load, u64::saturating_add);
            pile.extend(together);
        }
    }
    dealt.extend(piles.into_iter().map(|(_, files)| Hand { files, share: 0, shares: 1 }));
    dealt
}

#[cfg(test)]
mod tests {
    use ledgerline_format::{Bounds, DataFile, Location};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_share_of_every_file_is_dealt_once(
            megabytes in prop::collection::vec(prop_oneof![0..3u64, 0..300u64], 0..12),
            hands in 1..40usize,
        ) {
            let file = |(id, megabytes): (u64, &u64)| {
                let (location, bounds) = (Location::Imported(String::new()), Bounds::default());
                let bytes = megabytes << 20;
                let file = DataFile { location, bytes, rows: 1, revision: 0, bounds, stored_ids: None, amends: false, seal: None, within: None };
                LiveFile { id, first_row: id, file }
            };
            let dealt = deal((0..).zip(&megabytes).map(file).collect(), hands);
            prop_assert!((1..=hands).contains(&dealt.len()));
            for id in 0..megabytes.len() as u64 {
                let holders = dealt.iter().filter(|hand| hand.files.iter().any(|live| live.id == id));
                let held = Vec::from_iter(holders.map(|hand| (hand.share, hand.shares)));
                let shares = held.len().max(1);
                prop_assert_eq!(held, Vec::from_iter((0..shares).map(|share| (share, shares))));
            }
        }
    }
}
