//! The table whose rows streams change by key, and the changes that they make.
//!
//! Each key has a number, and is a UUID made from it, so neighbouring numbers are far apart as keys.
//! The lowest numbers are the merges', and the rest the streams'. A row holds its key's number and
//! its commit's tag, and its other values follow from those.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, FixedSizeBinaryArray, Int64Array, RecordBatch,
};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siphasher::sip128::{Hasher128, SipHasher13};

use crate::rows::{BLOCK, Lot, Tag, grams};
use crate::schedule::Zipf;
use crate::workload::{Changes, Workload};

/// The column of a batch of changes that marks its deletes.
pub const IS_GONE: &str = "is_gone";
/// A prime, whose multiples spread the hot keys over the table's files.
const STRIDE: u64 = 2_147_483_647;

pub static SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
    let id = Field::new("id", DataType::FixedSizeBinary(16), false);
    let numbers = ["number", "tag", "grams"].map(|name| Field::new(name, DataType::Int64, false));
    Arc::new(Schema::new([&[id], &numbers[..]].concat()))
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    Upsert,
    Delete,
}

/// How streams choose their keys.
#[derive(Clone, Debug)]
pub struct Keys {
    changes: Changes,
    /// The streams' numbers. They reach past the loaded rows, so that inserts make up for deletes.
    numbers: Range<u64>,
    hot: Zipf,
}

impl Keys {
    /// None if the workload's streams append.
    pub fn of(workload: &Workload) -> Option<Self> {
        let Workload { changes, merges, .. } = workload;
        workload.changes_by_key().then(|| {
            let first = if merges.jobs > 0 { merges.key_space } else { 0 };
            let count = (changes.rows - first) as f64 / (1.0 - changes.delete_share);
            let (numbers, hot) = (first..first + count as u64, Zipf::new(changes.hot_keys, 1.0));
            Self { changes: changes.clone(), numbers, hot }
        })
    }

    /// Every key's number is below this.
    pub fn end(&self) -> u64 {
        self.numbers.end
    }

    /// What a commit does to each of its keys, by number.
    pub fn writes(&self, lot: &Lot) -> impl Iterator<Item = (u64, Write)> + use<> {
        let whole = lot.blocks.start * BLOCK..lot.blocks.end * BLOCK;
        let drawn = lot.key_seed.map(|seed| self.draw(seed)).unwrap_or_default();
        let write = if lot.deletes { Write::Delete } else { Write::Upsert };
        whole.map(move |number| (number, write)).chain(drawn)
    }

    /// The first key is never deleted, so that every commit has a row with its tag.
    fn draw(&self, seed: u64) -> BTreeMap<u64, Write> {
        let Changes { least_keys, median_keys, most_keys, delete_share, .. } = self.changes;
        let mut chance = StdRng::seed_from_u64(seed);
        let extreme = if chance.random() { least_keys } else { most_keys };
        let spread = (extreme as f64 / median_keys as f64).powf(chance.random());
        let count = (median_keys as f64 * spread).round() as usize;
        let mut writes = BTreeMap::from([(self.pick(&mut chance), Write::Upsert)]);
        while writes.len() < count {
            let write =
                if chance.random_bool(delete_share) { Write::Delete } else { Write::Upsert };
            writes.entry(self.pick(&mut chance)).or_insert(write);
        }
        writes
    }

    /// A key to look up. Half of them are hot, so that many have a change that is not resolved yet.
    pub fn pick_to_read(&self, chance: &mut StdRng) -> u64 {
        self.pick_with(0.5, chance)
    }

    fn pick(&self, chance: &mut StdRng) -> u64 {
        self.pick_with(self.changes.hot_share, chance)
    }

    fn pick_with(&self, hot_share: f64, chance: &mut StdRng) -> u64 {
        let Range { start, end } = self.numbers;
        match chance.random_bool(hot_share) {
            true => start + self.hot.pick(chance) as u64 * STRIDE % (end - start),
            false => chance.random_range(start..end),
        }
    }

    /// A commit's changes: the table's columns, and then [`IS_GONE`].
    pub fn batch(&self, lot: &Lot, tag: Tag) -> Result<RecordBatch> {
        let (numbers, is_gone): (Vec<_>, Vec<_>) =
            self.writes(lot).map(|(number, write)| (number, write == Write::Delete)).unzip();
        let (schema, mut columns, _) = rows(numbers, tag)?.into_parts();
        columns.push(Arc::new(BooleanArray::from(is_gone)));
        let mark = Arc::new(Field::new(IS_GONE, DataType::Boolean, false));
        let fields: Vec<_> = schema.fields().iter().cloned().chain([mark]).collect();
        Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?)
    }
}

fn uuid(number: u64) -> [u8; 16] {
    xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()).to_be_bytes()
}

/// A key's hash as `spec/format-data.md` gives it, with no help from the code that is checked.
pub fn hash(number: u64) -> u128 {
    let mut hasher = SipHasher13::new();
    hasher.write(&16_u64.to_le_bytes());
    hasher.write(&uuid(number));
    hasher.finish128().as_u128()
}

/// The rows that a commit writes for these keys, of which there must be some.
pub fn rows(numbers: impl IntoIterator<Item = u64>, tag: Tag) -> Result<RecordBatch> {
    let numbers = Vec::from_iter(numbers);
    let column = |value: &dyn Fn(u64) -> i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(numbers.iter().map(|number| value(*number))))
    };
    let columns = vec![
        Arc::new(FixedSizeBinaryArray::try_from_iter(numbers.iter().copied().map(uuid))?),
        column(&|number| number as i64),
        column(&|_| tag as i64),
        column(&|number| grams(number, tag)),
    ];
    Ok(RecordBatch::try_new(SCHEMA.clone(), columns)?)
}

/// The rows of one block of numbers.
pub fn block(block: u64, tag: Tag) -> Result<RecordBatch> {
    rows(block * BLOCK..(block + 1) * BLOCK, tag)
}

/// A row that a scan gave.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub number: u64,
    pub tag: Tag,
    /// Whether its other values are what those two give.
    pub is_intact: bool,
}

pub fn read(batch: &RecordBatch) -> Result<impl Iterator<Item = Row>> {
    let column = |name| batch.column_by_name(name).context("a column is missing");
    let changed = "a column has changed its type";
    let ids = column("id")?.as_fixed_size_binary_opt().context(changed)?;
    let [numbers, tags, weights] = ["number", "tag", "grams"].map(|name| {
        anyhow::Ok(column(name)?.as_primitive_opt::<Int64Type>().context(changed)?.values())
    });
    let (numbers, tags, weights) = (numbers?, tags?, weights?);
    Ok((0..batch.num_rows()).map(move |row| {
        let (number, tag) = (numbers[row] as u64, tags[row] as u64);
        let is_intact = ids.value(row) == uuid(number) && weights[row] == grams(number, tag);
        Row { number, tag, is_intact }
    }))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn commits_have_the_sizes_the_deletes_and_the_shared_keys_that_are_promised() -> Result<()> {
        let keys = Keys::of(&Workload::load("changes", &[])?).context("it appends")?;
        let commits: Vec<_> = (0..1000).map(|seed| keys.draw(seed)).collect();
        let sizes: Vec<_> = commits.iter().map(BTreeMap::len).sorted().collect();
        assert!(sizes[0] == 1 && (85..115).contains(&sizes[500]), "{sizes:?}");
        assert!((950..=1000).contains(&sizes[999]));

        let writes = commits.iter().flatten();
        let deletes = writes.clone().filter(|(_, write)| **write == Write::Delete).count();
        assert!((95..105).contains(&(deletes * 1000 / writes.clone().count())));
        let uses = writes.map(|(number, _)| *number).counts();
        assert!(uses.values().max() > Some(&400), "many commits write the hottest key");
        assert!(uses.keys().all(|number| keys.numbers.contains(number)));
        Ok(())
    }
}
