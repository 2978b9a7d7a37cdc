//! Finding some hashes in a set that is stored in ascending parts, without reading them all.

use ledgerline_format::{Among, KeyHashes, Result};

/// The hashes of a set that are `among` some. `sizes` are those of its parts, roughly.
///
/// Hashes are evenly spread, so the first guess at the part that has one is nearly always right.
pub async fn search<F: Future<Output = Result<KeyHashes>>>(
    sizes: &[u64],
    among: &Among<'_>,
    read: impl Fn(usize) -> F,
) -> Result<KeyHashes> {
    let (mut open, mut found) = (vec![(0..sizes.len(), 0, u128::MAX)], Vec::new());
    while let Some((parts, low, high)) = open.pop() {
        let sought = among.first_from(low).filter(|hash| *hash <= high && !parts.is_empty());
        let Some(sought) = sought else { continue };
        let ends = sizes[parts.clone()].iter().scan(0.0, |end, size| {
            *end += *size as f64;
            Some(*end)
        });
        let share = (sought - low) as f64 / (high - low).max(1) as f64;
        let place = share * ends.clone().last().unwrap_or_default();
        let guess = (parts.start + ends.take_while(|end| *end < place).count()).min(parts.end - 1);

        let part = read(guess).await?;
        found.extend_from_slice(among.select(&part).as_slice());
        let before = part.as_slice().first().map_or(Some(high), |first| first.checked_sub(1));
        let after = part.as_slice().last().map_or(Some(low), |last| last.checked_add(1));
        open.extend(after.map(|after| (guess + 1..parts.end, after, high)));
        open.extend(before.map(|before| (parts.start..guess, low, before)));
    }
    Ok(found.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;

    use futures::executor::block_on;
    use ledgerline_format::Shards;
    use proptest::prelude::*;

    use super::*;

    /// What it finds, and how many parts it reads.
    fn searched(all: &[u128], size: usize, among: &Among<'_>) -> (Vec<u128>, usize) {
        let (parts, reads) = (Vec::from_iter(all.chunks(size)), Cell::new(0));
        let sizes = Vec::from_iter(parts.iter().map(|part| part.len() as u64));
        let read = |index: usize| {
            reads.set(reads.get() + 1);
            std::future::ready(Ok(parts[index].iter().copied().collect()))
        };
        let found = block_on(search(&sizes, among, read));
        (found.map(|it| it.as_slice().to_vec()).unwrap_or_default(), reads.get())
    }

    proptest! {
        #[test]
        fn it_finds_what_is_there_however_the_hashes_lie(
            all: BTreeSet<u8>, wanted: BTreeSet<u8>, size in 1..20_usize, shift in 0..=120_u32,
        ) {
            let spread = |set: &BTreeSet<u8>| Vec::from_iter(set.iter().map(|it| u128::from(*it) << shift));
            let (found, reads) = searched(&spread(&all), size, &Among::Keys(&spread(&wanted)));
            prop_assert_eq!(found, spread(&(&all & &wanted)));
            prop_assert!(reads <= all.len().div_ceil(size));

            let (low, high) = (*wanted.first().unwrap_or(&0), *wanted.last().unwrap_or(&255));
            let range = Among::Range(u128::from(low) << shift..=u128::from(high) << shift, Shards::ALL);
            let within = all.range(low..=high).copied().collect();
            prop_assert_eq!(searched(&spread(&all), size, &range).0, spread(&within));
        }
    }

    #[test]
    fn one_of_some_even_hashes_takes_a_part_or_two() {
        let all = Vec::from_iter((0..3050).map(|at| u128::MAX / 3050 * at));
        for hash in &all {
            let (found, reads) = searched(&all, 100, &Among::Keys(&[*hash]));
            assert!(found == [*hash] && reads <= 2, "{reads}");
        }
    }
}
