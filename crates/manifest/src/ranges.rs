//! Cutting sets of ids by range. Roaring's own `remove_range` takes quadratic time.

use std::ops::RangeInclusive;

use itertools::Itertools;
use ledgerline_format::IdSet;

pub type Ids = RangeInclusive<u64>;

/// Ranges of ids that ascend and do not touch.
#[derive(Clone)]
pub struct Ranges(Vec<Ids>);

impl FromIterator<Ids> for Ranges {
    fn from_iter<I: IntoIterator<Item = Ids>>(ranges: I) -> Self {
        let ranges = ranges.into_iter().filter(|ids| !ids.is_empty());
        let joined = ranges.sorted_by_key(|ids| *ids.start()).coalesce(|a, b| {
            let touch = *b.start() <= a.end().saturating_add(1);
            if touch { Ok(*a.start()..=*a.end().max(b.end())) } else { Err((a, b)) }
        });
        Self(joined.collect())
    }
}

impl Ranges {
    pub fn all() -> Self {
        Self::from_iter([0..=u64::MAX])
    }

    pub fn overlap(&self, ids: &Ids) -> bool {
        self.overlapping(ids).next().is_some()
    }

    fn overlapping(&self, ids: &Ids) -> impl Iterator<Item = &Ids> {
        let first = self.0.partition_point(|mine| mine.end() < ids.start());
        self.0[first..].iter().take_while(move |mine| mine.start() <= ids.end())
    }

    /// The members of `set` that lie in these ranges.
    pub fn select(&self, set: &IdSet) -> IdSet {
        let Some(extent) = extent(set) else { return IdSet::new() };
        let mut selected = IdSet::new();
        for ids in self.overlapping(&extent) {
            if ids.contains(extent.start()) && ids.contains(extent.end()) {
                return set.clone();
            }
            intervals(set, ids.clone()).for_each(|interval| insert(&mut selected, interval));
        }
        selected
    }
}

/// The members of `set` in each of `parts`, which are ascending and apart. It takes one pass.
pub fn split(set: &IdSet, parts: &[Ids]) -> Vec<IdSet> {
    let mut sets = vec![IdSet::new(); parts.len()];
    for interval in intervals(set, 0..=u64::MAX) {
        let (start, end) = interval.into_inner();
        let first = parts.partition_point(|part| *part.end() < start);
        let reached = parts[first..].iter().take_while(|part| *part.start() <= end);
        for (part, set) in reached.zip(&mut sets[first..]) {
            insert(set, start.max(*part.start())..=end.min(*part.end()));
        }
    }
    sets
}

fn insert(set: &mut IdSet, interval: Ids) {
    match interval.start() == interval.end() {
        true => set.extend(interval),
        false => drop(set.insert_range(interval)),
    }
}

/// From the lowest member to the highest.
pub fn extent(set: &IdSet) -> Option<Ids> {
    Some(set.min()?..=set.max()?)
}

/// The intervals of consecutive members within `ids`, ascending.
pub fn intervals(set: &IdSet, ids: Ids) -> impl Iterator<Item = Ids> {
    let (first, last) = (ids.start() >> 32, ids.end() >> 32);
    let bitmaps = set.bitmaps().skip_while(move |(high, _)| u64::from(*high) < first);
    bitmaps.take_while(move |(high, _)| u64::from(*high) <= last).flat_map(move |(high, bitmap)| {
        let base = u64::from(high) << 32;
        let low = ids.start().saturating_sub(base);
        let within = ids.end().checked_sub(base).zip(u32::try_from(low).ok());
        let mut members =
            within.map(|(high, low)| bitmap.range(low..=u32::try_from(high).unwrap_or(u32::MAX)));
        std::iter::from_fn(move || members.as_mut()?.next_range())
            .map(move |low| base + u64::from(*low.start())..=base + u64::from(*low.end()))
    })
}
