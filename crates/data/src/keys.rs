//! The keys of an upsert, in 16 bytes each however long they are.
//!
//! Rows match by a 128-bit hash.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::ops::Bound::Included;
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::util::display::array_value_to_string;
use itertools::Itertools;
use ledgerline_format::{
    Bounds, ColumnId, Field, Filter, IdSet, LiveFile, Result, RowId, Transform, Unresolved, Value,
    Version,
};
use siphasher::sip128::{Hasher128, SipHasher13};

use crate::value::{Cell, for_each};
use crate::{Shape, batch_bounds, invalid, memory, partition, sort_on_all_cores};

/// More ranges skip more files, and take longer to test against each.
pub const MOST_RANGES: usize = 128;
/// After so many more keys, a collector asks whether there is memory left.
const CHECK_EVERY: usize = 1 << 18;

/// The hash of each row's key. `batch` must hold the key's columns, in the table's types.
pub fn key_hashes(shape: &Shape, batch: &RecordBatch) -> Result<Vec<u128>> {
    if let Ok(field) = shape.key().exactly_one() {
        let mut hashes = vec![KeyHasher::default().finish(); batch.num_rows()];
        for_each(column(batch, field)?, |row, cell| hashes[row] = KeyHasher::of_one(cell));
        return Ok(hashes);
    }
    let mut hashers = vec![KeyHasher::default(); batch.num_rows()];
    for field in shape.key() {
        for_each(column(batch, field)?, |row, cell| hashers[row].add(cell));
    }
    Ok(hashers.into_iter().map(KeyHasher::finish).collect())
}

/// Hashes one key, given its columns' values in order.
#[derive(Clone, Copy, Default)]
pub struct KeyHasher(SipHasher13);

impl KeyHasher {
    /// Takes the next column's value.
    pub fn add(&mut self, cell: Cell<'_>) {
        match cell {
            Cell::Whole(whole) => self.0.write(&whole.to_le_bytes()),
            Cell::Float(float) => self.0.write(&float.to_le_bytes()),
            Cell::Bytes(bytes) => {
                self.0.write(&(bytes.len() as u64).to_le_bytes());
                self.0.write(bytes);
            }
        }
    }

    /// The hash of a key that has one column. One piece of a known length takes half the time.
    #[inline]
    fn of_one(cell: Cell<'_>) -> u128 {
        let mut hasher = Self::default();
        match cell {
            Cell::Whole(whole) => hasher.0.hash(&whole.to_le_bytes()).as_u128(),
            Cell::Bytes(uuid) if uuid.len() == 16 => {
                let mut piece = [0; 24];
                piece[..8].copy_from_slice(&16_u64.to_le_bytes());
                piece[8..].copy_from_slice(uuid);
                hasher.0.hash(&piece).as_u128()
            }
            _ => {
                hasher.add(cell);
                hasher.finish()
            }
        }
    }

    /// The hash.
    pub fn finish(self) -> u128 {
        self.0.finish128().as_u128()
    }
}

fn column<'a>(batch: &'a RecordBatch, field: &Field) -> Result<&'a arrow::array::ArrayRef> {
    let missing = || invalid(format!("the key column {:?} is missing", field.name));
    batch.column_by_name(&field.name).ok_or_else(missing)
}

/// Gathers the keys of rows as they stream past.
#[derive(Debug)]
pub struct KeyCollector {
    shape: Shape,
    hashes: Vec<u128>,
    /// For each key column, ascending and disjoint ranges that cover its values.
    ranges: Vec<Vec<(Value, Value)>>,
    buckets: BTreeSet<(ColumnId, i64)>,
    bounds: Option<Bounds>,
    /// Where to look for a repeated key to name.
    sample: Option<RecordBatch>,
}

impl KeyCollector {
    /// Fails if the table has no key.
    pub fn new(shape: &Shape) -> Result<Self> {
        let ranges: Vec<_> = shape.key().map(|_| Vec::new()).collect();
        if ranges.is_empty() {
            return Err(invalid("a change by key needs a table that was created with a key"));
        }
        Ok(Self {
            shape: shape.clone(),
            hashes: Vec::new(),
            ranges,
            buckets: BTreeSet::new(),
            bounds: None,
            sample: None,
        })
    }

    /// Notes the keys of rows that are in `shape`, which may be a later one than before.
    pub fn add(&mut self, shape: &Shape, batch: &RecordBatch) -> Result<()> {
        self.shape = shape.clone();
        self.sample.get_or_insert_with(|| batch.clone());
        self.take_in(key_hashes(shape, batch)?, batch_bounds(shape, &shape.conform_key(batch)?))?;
        for (field, ranges) in self.shape.key().zip(&mut self.ranges) {
            let mut cells = Vec::with_capacity(batch.num_rows());
            for_each(column(batch, field)?, |_, cell| cells.push(cell));
            for partition in &self.shape.definition().partition_by {
                if partition.source == field.id
                    && matches!(partition.transform, Transform::Bucket(_))
                {
                    let bucket =
                        |cell: &Cell<'_>| partition::apply(partition.transform, &field.kind, *cell);
                    self.buckets.extend(cells.iter().filter_map(bucket).map(|b| (partition.id, b)));
                }
            }
            let known = ranges.iter().map(|(low, high)| (low.into(), high.into()));
            let covered = cover(known.chain(cells.into_iter().map(|cell| (cell, cell))).collect());
            *ranges = covered.into_iter().map(|(low, high)| (low.into(), high.into())).collect();
        }
        Ok(())
    }

    /// Takes in the keys that another has gathered in the same shape, perhaps on another core.
    pub fn join(&mut self, other: Self) -> Result<()> {
        let Some(bounds) = other.bounds else { return Ok(()) };
        self.take_in(other.hashes, bounds)?;
        self.sample = self.sample.take().or(other.sample);
        self.buckets.extend(other.buckets);
        for (ranges, more) in self.ranges.iter_mut().zip(&other.ranges) {
            let all = ranges.iter().chain(more).map(|(low, high)| (low.into(), high.into()));
            let covered = cover(all.collect());
            *ranges = covered.into_iter().map(|(low, high)| (low.into(), high.into())).collect();
        }
        Ok(())
    }

    fn take_in(&mut self, hashes: Vec<u128>, bounds: Bounds) -> Result<()> {
        let count = self.hashes.len() + hashes.len();
        if count / CHECK_EVERY > self.hashes.len() / CHECK_EVERY {
            memory::check_keys(count as u64)?;
        }
        self.hashes.extend(hashes);
        self.bounds =
            Some(self.bounds.as_ref().map(|known| known.union(&bounds)).unwrap_or(bounds));
        Ok(())
    }

    /// The hash of each row's key so far.
    pub fn hashes(&self) -> &[u128] {
        &self.hashes
    }

    /// The hashes that several rows have.
    pub fn repeats(&mut self) -> BTreeSet<u128> {
        sort_on_all_cores(&mut self.hashes);
        self.hashes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect()
    }

    /// The revision of the shape that it began with, or was last given rows in.
    pub fn revision(&self) -> u32 {
        self.shape.definition().revision
    }

    /// Fails if two rows had the same key.
    pub fn finish(mut self) -> Result<Keys> {
        let repeats = self.repeats();
        if !repeats.is_empty() {
            let example = self.sample.as_ref().and_then(|batch| self.name_one(batch, &repeats));
            let (count, example) = (repeats.len(), example.unwrap_or_default());
            return Err(invalid(format!(
                "duplicate key: {count} of the keys are in more than one row{example}: keep one row of each"
            )));
        }
        Ok(self.distinct())
    }

    /// The keys, however many rows had each.
    pub fn distinct(mut self) -> Keys {
        sort_on_all_cores(&mut self.hashes);
        self.hashes.dedup();
        let ends =
            |all: &Vec<(Value, Value)>| Some((all.first()?.0.clone(), all.last()?.1.clone()));
        let span = self.ranges.first().and_then(ends);
        let columns = self.shape.key().zip(self.ranges).map(|(field, ranges)| {
            let range = |(low, high)| Filter::Between(field.id, Included(low), Included(high));
            Filter::Or(ranges.into_iter().map(range).collect())
        });
        let buckets: Vec<_> = self.buckets.into_iter().collect();
        let buckets =
            buckets.chunk_by(|a, b| a.0 == b.0).filter(|all| all.len() <= 1024).map(|all| {
                Filter::Or(
                    all.iter()
                        .map(|(id, bucket)| Filter::equals(*id, Value::Int(*bucket)))
                        .collect(),
                )
            });
        let filter = Filter::And(columns.chain(buckets).collect());
        Keys { span, bounds: self.bounds.unwrap_or_default(), ..Keys::new(self.hashes, filter) }
    }

    fn name_one(&self, batch: &RecordBatch, repeats: &BTreeSet<u128>) -> Option<String> {
        let row = key_hashes(&self.shape, batch).ok()?.iter().position(|h| repeats.contains(h))?;
        Some(format!(", such as {}", key_text(&self.shape, batch, row)?))
    }
}

/// A row's key for a message, as in `id = 7 and depot = oslo`.
pub fn key_text(shape: &Shape, batch: &RecordBatch, row: usize) -> Option<String> {
    let part = |field: &Field| {
        let value = array_value_to_string(batch.column_by_name(&field.name)?, row).ok()?;
        Some(format!("{} = {value}", field.name))
    };
    Some(shape.key().map(part).collect::<Option<Vec<_>>>()?.join(" and "))
}

/// At most [`MOST_RANGES`] ranges that cover the given ones, leaving open the widest gaps.
pub fn cover<'a>(mut ranges: Vec<(Cell<'a>, Cell<'a>)>) -> Vec<(Cell<'a>, Cell<'a>)> {
    ranges.sort_unstable_by(|a, b| a.0.partial_cmp(&b.0).unwrap_or(std::cmp::Ordering::Equal));
    ranges.dedup_by(|next, kept| {
        let overlaps = next.0 <= kept.1;
        if overlaps && next.1 > kept.1 {
            kept.1 = next.1;
        }
        overlaps
    });
    if ranges.len() <= MOST_RANGES {
        return ranges;
    }
    let gap = |at: usize| (std::cmp::Reverse(distance(ranges[at - 1].1, ranges[at].0)), at);
    let mut gaps: Vec<_> = (1..ranges.len()).map(gap).collect();
    gaps.select_nth_unstable(MOST_RANGES - 1);
    let mut cuts: Vec<_> = gaps[..MOST_RANGES - 1].iter().map(|(_, at)| *at).collect();
    cuts.extend([0, ranges.len()]);
    cuts.sort_unstable();
    cuts.windows(2).map(|cut| (ranges[cut[0]].0, ranges[cut[1] - 1].1)).collect()
}

fn distance(a: Cell<'_>, b: Cell<'_>) -> u128 {
    match (a, b) {
        (Cell::Whole(a), Cell::Whole(b)) => a.abs_diff(b),
        (Cell::Bytes(a), Cell::Bytes(b)) => {
            u128::MAX - a.iter().zip(b).take_while(|(a, b)| a == b).count() as u128
        }
        _ => 0,
    }
}

/// A set of distinct keys.
#[derive(Debug)]
pub struct Keys {
    hashes: Vec<u128>,
    /// Where the hashes with each prefix begin. They are evenly spread, so few share a prefix.
    starts: Vec<usize>,
    prefix_bits: u32,
    /// Made only once rows are tested, which a plan alone never does.
    bloom: OnceLock<Bloom>,
    filter: Filter,
    bounds: Bounds,
    /// The lowest and highest values of the key's first column.
    span: Option<(Value, Value)>,
}

impl Keys {
    /// `hashes` must ascend, and every row with one of them must meet `filter`.
    pub fn new(hashes: Vec<u128>, filter: Filter) -> Self {
        let prefix_bits = (hashes.len() / 4).max(2).ilog2();
        let mut starts = vec![0; (1 << prefix_bits) + 1];
        for hash in &hashes {
            starts[(hash >> (128 - prefix_bits)) as usize + 1] += 1;
        }
        for prefix in 1..starts.len() {
            starts[prefix] += starts[prefix - 1];
        }
        let (bloom, bounds) = Default::default();
        Self { hashes, starts, prefix_bits, bloom, filter, bounds, span: None }
    }

    /// The same keys, whose columns are known to lie within these bounds.
    pub fn within(self, bounds: Bounds) -> Self {
        Self { bounds, ..self }
    }

    /// A filter that every row with one of these keys meets.
    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    /// What the key's columns hold in those rows, as far as it is known.
    pub fn bounds(&self) -> &Bounds {
        &self.bounds
    }

    /// Their hashes, ascending.
    pub fn hashes(&self) -> &[u128] {
        &self.hashes
    }

    /// Which rows may have one of these keys. It takes far less time than hashing them does.
    fn near(&self, shape: &Shape, batch: &RecordBatch) -> Result<BooleanBuffer> {
        let mut is_near = vec![true; batch.num_rows()];
        if let Some((field, (low, high))) = shape.key().next().zip(self.span.as_ref()) {
            let (low, high) = (Cell::from(low), Cell::from(high));
            for_each(column(batch, field)?, |row, cell| {
                is_near[row] = !(cell < low || cell > high)
            });
        }
        Ok(is_near.into())
    }

    /// Which rows have one of these keys.
    pub fn find(&self, shape: &Shape, batch: &RecordBatch) -> Result<BooleanBuffer> {
        let (near, bloom) = (self.near(shape, batch)?, self.bloom());
        let rows = filter_record_batch(batch, &near.clone().into()).map_err(invalid)?;
        let mut found = vec![false; near.len()];
        for (row, hash) in near.set_indices().zip(key_hashes(shape, &rows)?) {
            found[row] = bloom.may_hold(hash) && self.position(hash).is_some();
        }
        Ok(found.into())
    }

    fn bloom(&self) -> &Bloom {
        self.bloom.get_or_init(|| Bloom::new(&self.hashes))
    }

    fn position(&self, hash: u128) -> Option<usize> {
        let prefix = (hash >> (128 - self.prefix_bits)) as usize;
        (self.starts[prefix]..self.starts[prefix + 1]).find(|at| self.hashes[*at] == hash)
    }
}

/// A Bloom filter with two bits in one word for each key. It stays in a core's cache where the keys
/// do not, and rules out all but about one in fifty of the other rows.
#[derive(Debug)]
struct Bloom(Vec<u64>);

impl Bloom {
    const KEYS_PER_WORD: usize = 4;

    fn new(hashes: &[u128]) -> Self {
        let mut bloom = Self(vec![0; (hashes.len() / Self::KEYS_PER_WORD).next_power_of_two()]);
        for hash in hashes {
            let (word, bits) = bloom.place(*hash);
            bloom.0[word] |= bits;
        }
        bloom
    }

    fn place(&self, hash: u128) -> (usize, u64) {
        let hash = hash as u64;
        ((hash >> 12) as usize & (self.0.len() - 1), 1 << (hash & 63) | 1 << (hash >> 6 & 63))
    }

    fn may_hold(&self, hash: u128) -> bool {
        let (word, bits) = self.place(hash);
        self.0[word] & bits == bits
    }
}

/// The rows that unresolved changes by key have taken away.
#[derive(Clone, Debug)]
pub struct Superseded {
    keys: Arc<Keys>,
    /// For each key, the id below which its rows are gone.
    below: Arc<Vec<RowId>>,
    highest: RowId,
    first: Version,
    /// Present if it knows only of these keys.
    only: Option<Arc<Keys>>,
    /// The files whose superseded rows a reader knows by id.
    settled: IdSet,
}

impl Superseded {
    /// Those of these changes.
    pub fn new(changes: &[Unresolved]) -> Self {
        let (hashes, below) = last_of_each(changes);
        let bounds = Vec::from_iter(changes.iter().map(|change| change.bounds.clone()));
        let filter = Filter::within(&Bounds::at_most(MOST_RANGES, &bounds));
        let highest = changes.iter().map(|change| change.below).max().unwrap_or_default();
        let first = changes.first().map_or(0, |change| change.version);
        let (keys, below) = (Arc::new(Keys::new(hashes, filter)), Arc::new(below));
        Self { keys, below, highest, first, only: None, settled: IdSet::new() }
    }

    /// Those of some changes of which only the keys among `hashes` are given. It cannot tell whether
    /// a row with any other key is gone, so a reader leaves those out too.
    pub fn among(changes: &[Unresolved], hashes: Vec<u128>) -> Self {
        Self { only: Some(Arc::new(Keys::new(hashes, Filter::ALL))), ..Self::new(changes) }
    }

    /// Those that lie outside some files.
    pub fn outside(&self, files: IdSet) -> Self {
        Self { settled: files | &self.settled, ..self.clone() }
    }

    /// The version of the first of those changes.
    pub fn first_version(&self) -> Version {
        self.first
    }

    /// The keys of all those changes.
    pub fn keys(&self) -> &Arc<Keys> {
        &self.keys
    }

    /// The hash of each of those keys, and the id below which its rows are gone.
    pub fn each(&self) -> impl Iterator<Item = (u128, RowId)> {
        self.keys.hashes.iter().copied().zip(self.below.iter().copied())
    }

    /// Whether a row is among them, given its key's hash and its id.
    pub fn holds(&self, hash: u128, id: RowId) -> bool {
        self.keys.position(hash).is_some_and(|at| id < self.below[at])
    }

    /// Whether a file may hold any of them.
    pub fn may_be_in(&self, live: &LiveFile) -> bool {
        live.first_row < self.highest
            && !self.settled.contains(live.id)
            && self.keys.filter.may_match(&live.file.bounds)
    }

    /// Which of some rows are not among them.
    pub(crate) fn spares(
        &self,
        shape: &Shape,
        keys: &RecordBatch,
        ids: &[i64],
    ) -> Result<BooleanBuffer> {
        let (hashes, bloom) = (key_hashes(shape, keys)?, self.keys.bloom());
        Ok(BooleanBuffer::collect_bool(hashes.len(), |row| {
            self.only.as_ref().is_none_or(|only| only.position(hashes[row]).is_some())
                && !(bloom.may_hold(hashes[row])
                    && self.holds(hashes[row], ids[row].cast_unsigned()))
        }))
    }
}

/// The keys of some changes, ascending, each with the highest `below` of those that have it.
///
/// Every reader of a busy table does this for a hundred thousand keys or more. Hashes are evenly
/// spread, so dealing them out by their first bits leaves little to sort. They are dealt twice, since
/// dealing them straight into a pile each would miss the cache for every key.
fn last_of_each(changes: &[Unresolved]) -> (Vec<u128>, Vec<RowId>) {
    const CACHED_KEYS: usize = 2048;
    let count: usize = changes.iter().map(|change| change.keys.as_slice().len()).sum();
    let bits = (count / CACHED_KEYS).max(2).ilog2();
    let pile = |hash: u128| (hash >> (128 - bits)) as usize;
    let all = changes.iter().flat_map(|change| change.keys.as_slice());
    let mut ends = pile_starts(1 << bits, all.map(|hash| pile(*hash)));
    let (mut hashes, mut below) = (vec![0; count], vec![0; count]);
    for change in changes {
        for hash in change.keys.as_slice() {
            let end = &mut ends[pile(*hash)];
            (hashes[*end], below[*end]) = (*hash, change.below);
            *end += 1;
        }
    }
    let (mut pairs, mut kept) = (Vec::new(), 0);
    for (&start, &end) in [0].iter().chain(&ends).tuple_windows() {
        sort_pile(&hashes[start..end], &below[start..end], bits, &mut pairs);
        for same in pairs.chunk_by(|a, b| a.0 == b.0) {
            (hashes[kept], below[kept]) = same[same.len() - 1];
            kept += 1;
        }
    }
    hashes.truncate(kept);
    below.truncate(kept);
    (hashes, below)
}

/// Where each of so many piles begins, given the pile of each item.
fn pile_starts(piles: usize, items: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut starts = vec![0; piles];
    items.for_each(|pile| starts[pile] += 1);
    starts.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
    starts
}

/// Sorts into `pairs` some hashes that share their first bits, with their ids.
fn sort_pile(hashes: &[u128], ids: &[RowId], shared_bits: u32, pairs: &mut Vec<(u128, RowId)>) {
    let bits = hashes.len().max(1).ilog2() + 2;
    let pile = |hash: u128| (hash << shared_bits >> (128 - bits)) as usize;
    let mut ends = pile_starts(1 << bits, hashes.iter().map(|hash| pile(*hash)));
    pairs.resize(hashes.len(), (0, 0));
    for (hash, id) in hashes.iter().zip(ids) {
        let end = &mut ends[pile(*hash)];
        pairs[*end] = (*hash, *id);
        *end += 1;
    }
    pairs.chunk_by_mut(|a, b| pile(a.0) == pile(b.0)).for_each(<[_]>::sort_unstable);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_key_of_one_column_hashes_as_any_other(whole: i128, bytes: [u8; 20], length in 14..19_usize) {
            for cell in [Cell::Whole(whole), Cell::Float(whole as f64), Cell::Bytes(&bytes[..length])] {
                let mut hasher = KeyHasher::default();
                hasher.add(cell);
                prop_assert_eq!(KeyHasher::of_one(cell), hasher.finish());
            }
        }

        #[test]
        fn each_key_gets_the_id_of_its_last_change(
            changes in prop::collection::vec((0..999_u128, 0..3000_u128, any::<bool>()), 0..12),
        ) {
            let changes = Vec::from_iter((0..).zip(changes).map(|(below, (first, count, is_even))| {
                let stride = if is_even { 0x9e37_79b9_7f4a_7c15 << 64 } else { 1 };
                let keys = (first..first + count).map(|key| key.wrapping_mul(stride)).collect();
                Unresolved { version: below, below, keys, bounds: Bounds::default() }
            }));
            let all = changes.iter().flat_map(|it| it.keys.as_slice().iter().map(|key| (*key, it.below)));
            let expected: (Vec<_>, Vec<_>) = std::collections::BTreeMap::from_iter(all).into_iter().unzip();
            prop_assert!(last_of_each(&changes) == expected);
        }

        #[test]
        fn a_bloom_filter_rules_out_none_of_its_keys(hashes: Vec<u128>) {
            let bloom = Bloom::new(&hashes);
            prop_assert!(hashes.iter().all(|hash| bloom.may_hold(*hash)));
        }
    }
}
