//! The rows that writers write. Each says which commit wrote it, and its values follow from that.
//!
//! Keys come in blocks. A merge writes whole blocks among the low keys, which merges share. An
//! append writes blocks that are its own, or the start of one.

use std::collections::HashMap;
use std::ops::{Add, Range, Sub};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use serde::{Deserialize, Serialize};

/// Keys in a block.
pub const BLOCK: u64 = 10_000;
/// The most blocks that one append may write.
pub const APPEND_BLOCKS: u64 = 100;
/// The rows of a large append, which make 10 MB with Snappy, and about half of that with zstd.
pub const LARGE: u64 = 54 * BLOCK;
const FIRST_APPEND_BLOCK: u64 = 1 << 32;
const BLOCKS_PER_DAY: u64 = 20;
const RETYPED: &str = "a column has changed its type";
const DEPOTS: [&str; 6] = ["Antwerp", "Busan", "Durban", "Gdansk", "Santos", "Tacoma"];
const PADDED_DEPOTS: [[u8; 8]; 6] =
    [*b"Antwerp ", *b"Busan   ", *b"Durban  ", *b"Gdansk  ", *b"Santos  ", *b"Tacoma  "];
/// The two digits of each byte.
static HEX: [[u8; 2]; 256] = {
    let (digits, mut all, mut byte) = (b"0123456789abcdef", [[0; 2]; 256], 0);
    while byte < 256 {
        all[byte] = [digits[byte / 16], digits[byte % 16]];
        byte += 1;
    }
    all
};

pub static SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
    let numbers =
        ["id", "day", "tag", "grams"].map(|name| Field::new(name, DataType::Int64, false));
    let depot = Field::new("depot", DataType::Utf8, false);
    Arc::new(Schema::new([&numbers[..], &[depot]].concat()))
});

/// Names one attempt to commit. Rows loaded before the run have tag 0.
pub type Tag = u64;

pub fn tag(actor: usize, sequence: usize) -> Tag {
    ((actor as u64 + 1) << 20) | sequence as u64
}

pub fn table_name(rank: usize) -> String {
    format!("t{rank}")
}

/// What one commit writes to one table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lot {
    pub table: usize,
    pub blocks: Range<u64>,
    /// How many keys it writes, from the start of each block.
    pub rows: u64,
    /// For changes by key, which have no blocks: the seed from which [`crate::keyed::Keys`] draws them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_seed: Option<u64>,
    /// Whether it deletes its blocks, and writes nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deletes: bool,
    /// How many more rows a statement wrote and undid, which took ids all the same.
    #[serde(skip)]
    pub undone: u64,
}

impl Lot {
    pub fn scattered(table: usize, seed: u64) -> Self {
        Self { key_seed: Some(seed), ..Self::whole(table, 0..0) }
    }

    pub fn whole(table: usize, blocks: Range<u64>) -> Self {
        Self { table, blocks, rows: BLOCK, key_seed: None, deletes: false, undone: 0 }
    }

    /// More rows than a block's must fill whole blocks.
    pub fn appended(table: usize, tag: Tag, rows: u64) -> Self {
        let first = FIRST_APPEND_BLOCK + tag * APPEND_BLOCKS;
        Self { rows: rows.min(BLOCK), ..Self::whole(table, first..first + rows.div_ceil(BLOCK)) }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let (mine, theirs) = (&self.blocks, &other.blocks);
        self.table == other.table && mine.start < theirs.end && theirs.start < mine.end
    }

    /// Its rows, all in one partition.
    pub fn on_day(&self, tag: Tag, day: usize) -> Result<RecordBatch> {
        self.batch(tag, |_| day as i64)
    }

    /// Its rows, each in the partition that its key always has.
    pub fn by_key(&self, tag: Tag, days: usize) -> Result<RecordBatch> {
        self.batch(tag, |id| (id / BLOCK / BLOCKS_PER_DAY % days as u64) as i64)
    }

    fn batch(&self, tag: Tag, day: impl Fn(u64) -> i64) -> Result<RecordBatch> {
        let mut ids = Vec::new();
        self.blocks.clone().for_each(|block| ids.extend(keys(block, self.rows)));
        let numbers = |values: Vec<i64>| -> ArrayRef { Arc::new(Int64Array::from(values)) };
        let columns = vec![
            numbers(ids.iter().map(|id| *id as i64).collect()),
            numbers(ids.iter().map(|id| day(*id)).collect()),
            numbers(vec![tag as i64; ids.len()]),
            numbers(ids.iter().map(|id| grams(*id, tag)).collect()),
            Arc::new(depots(&ids, tag)?),
        ];
        Ok(RecordBatch::try_new(SCHEMA.clone(), columns)?)
    }
}

fn keys(block: u64, rows: u64) -> Range<u64> {
    block * BLOCK..block * BLOCK + rows
}

fn scramble(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

pub fn grams(id: u64, tag: Tag) -> i64 {
    (scramble(id ^ tag) % 40_000) as i64
}

/// A town and a code. The code does not compress, so that a thousand rows make 20 to 32 KB.
fn write_depot(id: u64, tag: Tag, text: &mut Vec<u8>) {
    let (town, code) = (grams(id, tag) as usize % DEPOTS.len(), scramble(!id ^ tag).to_be_bytes());
    // Copies of a fixed length need no call, and no guess at the town's.
    let length = text.len() + DEPOTS[town].len() + 1;
    text.extend_from_slice(&PADDED_DEPOTS[town]);
    text.truncate(length);
    text.extend_from_slice(
        std::array::from_fn::<_, 6, _>(|it| HEX[code[it] as usize]).as_flattened(),
    );
}

fn depots(ids: &[u64], tag: Tag) -> Result<StringArray> {
    let mut text = Vec::with_capacity(20 * ids.len());
    let offsets = OffsetBuffer::from_lengths(ids.iter().map(|id| {
        let start = text.len();
        write_depot(*id, tag, &mut text);
        text.len() - start
    }));
    Ok(StringArray::try_new(offsets, text.into(), None)?)
}

/// Tells one set of rows from any other, in whatever order they come. Sums and differences wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub rows: u64,
    sum: u64,
}

impl Digest {
    pub fn of(block: u64, rows: u64) -> Self {
        keys(block, rows).fold(Self::default(), Self::with)
    }

    /// Of one key, as one commit wrote it.
    pub fn of_row(key: u64, tag: Tag) -> Self {
        Self::default().with(key ^ scramble(tag))
    }

    /// Of all the values of some rows but their days, which their lot does not tell.
    pub fn of_values(batch: &RecordBatch) -> Result<Self> {
        let [ids, tags, weights] = numbers(batch)?;
        let depots = column(batch, "depot")?.as_string_opt::<i32>().context(RETYPED)?;
        let hash = |row: usize| {
            let numbers = ids[row] ^ tags[row].rotate_left(23) ^ weights[row].rotate_left(47);
            xxhash_rust::xxh3::xxh3_64_with_seed(depots.value(row).as_bytes(), numbers as u64)
        };
        Ok(Self {
            rows: ids.len() as u64,
            sum: (0..ids.len()).map(hash).fold(0, u64::wrapping_add),
        })
    }

    /// Of a key's hash, whose rows are superseded below this id.
    pub fn of_change(hash: u128, below: u64) -> Self {
        Self::of_row(hash as u64 ^ (hash >> 64) as u64, below)
    }

    fn with(self, id: u64) -> Self {
        self + Self { rows: 1, sum: scramble(id) }
    }
}

impl Add for Digest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows.wrapping_add(other.rows), sum: self.sum.wrapping_add(other.sum) }
    }
}

impl Sub for Digest {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { rows: self.rows.wrapping_sub(other.rows), sum: self.sum.wrapping_sub(other.sum) }
    }
}

/// What a scan found.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// By block, and by the commit that wrote it.
    pub blocks: HashMap<(u64, Tag), Digest>,
    /// Rows whose values are not what their key and tag give.
    pub garbled: u64,
}

impl Tally {
    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let [ids, tags, weights] = numbers(batch)?;
        let depots = arrow::compute::cast(column(batch, "depot")?, &DataType::Utf8)?;
        let mut depot = Vec::new();
        for (row, place) in depots.as_string::<i32>().iter().enumerate() {
            let (id, tag) = (ids[row] as u64, tags[row] as u64);
            let digest = self.blocks.entry((id / BLOCK, tag)).or_default();
            *digest = digest.with(id);
            depot.clear();
            write_depot(id, tag, &mut depot);
            let found = (weights[row], place.map(str::as_bytes));
            self.garbled += u64::from(found != (grams(id, tag), Some(&depot[..])));
        }
        Ok(())
    }
}

fn column<'a>(batch: &'a RecordBatch, name: &str) -> Result<&'a ArrayRef> {
    batch.column_by_name(name).context("a column is missing")
}

fn numbers(batch: &RecordBatch) -> Result<[&[i64]; 3]> {
    let values = |name| {
        let array = column(batch, name)?.as_primitive_opt::<Int64Type>();
        anyhow::Ok(&array.context(RETYPED)?.values()[..])
    };
    Ok([values("id")?, values("tag")?, values("grams")?])
}

#[cfg(test)]
mod tests {
    use ledgerline::{Lake, Options, TableOptions};

    use super::*;

    #[tokio::test]
    async fn a_thousand_rows_make_20_to_32_kb_and_a_large_append_10_mb() -> Result<()> {
        let lake = Lake::open("memory://", Options::default())?;
        let options = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
        let table = lake.create_table("t", &SCHEMA, &options).await?;
        let staged = table.stage(Lot::appended(0, tag(7, 7), 1000).on_day(tag(7, 7), 0)?).await?;
        assert!((20_000..=32_000).contains(&staged.files[0].bytes), "{}", staged.files[0].bytes);
        let sent = table.stage(Lot::appended(0, 7, LARGE).on_day(7, 0)?).await?;
        let bytes: u64 = sent.files.iter().map(|file| file.bytes).sum();
        assert!((5_000_000..6_500_000).contains(&bytes), "{bytes}");
        let properties = [("compression".to_owned(), "snappy".to_owned())].into();
        let table =
            lake.create_table("u", &SCHEMA, &TableOptions { properties, ..options }).await?;
        let large = table.stage(Lot::appended(0, 7, LARGE).on_day(7, 0)?).await?;
        let bytes: u64 = large.files.iter().map(|file| file.bytes).sum();
        assert!((10_000_000..11_000_000).contains(&bytes), "{bytes}");
        Ok(())
    }

    #[test]
    fn a_depot_is_a_town_and_twelve_hex_digits() -> Result<()> {
        for (id, depot) in (0..).zip(&depots(&Vec::from_iter(0..1000), 7)?) {
            let town = DEPOTS[grams(id, 7) as usize % DEPOTS.len()];
            assert_eq!(depot, Some(&*format!("{town} {:012x}", scramble(!id ^ 7) >> 16)));
        }
        Ok(())
    }

    #[test]
    fn large_appends_have_all_their_rows_and_share_no_key() -> Result<()> {
        let [one, next] = [1, 2].map(|tag| Lot::appended(0, tag, 100_000));
        assert_eq!(one.on_day(1, 0)?.num_rows(), 100_000);
        assert!(!one.overlaps(&next));
        Ok(())
    }
}
