//! How long rows are, for a sorter that counts its batches in rows.

use std::ops::Range;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;

/// The sorter encodes each value within a list that it sorts by apart, in up to so many bytes more.
const ENCODED_ITEM_BYTES: usize = 20;

/// How many rows were seen of each length, rounded up to a power of two.
pub struct Lengths([usize; usize::BITS as usize]);

impl Lengths {
    pub fn new() -> Self {
        Self([0; _])
    }

    pub fn add(&mut self, batch: &RecordBatch, sort_by: &[String]) {
        let keys = sort_by.iter().filter_map(|name| batch.column_by_name(name));
        let keys =
            keys.filter(|key| key.data_type().is_nested()).map(|key| (key, ENCODED_ITEM_BYTES));
        let columns = Vec::from_iter(batch.columns().iter().map(|column| (column, 0)).chain(keys));
        for row in 0..batch.num_rows() {
            let bytes: usize =
                columns.iter().map(|(it, more)| bytes_of(it, row..row + 1, *more)).sum();
            self.0[bytes.next_power_of_two().ilog2() as usize] += 1;
        }
    }

    /// The length of the longest row.
    pub fn longest(&self) -> usize {
        1 << self.0.iter().rposition(|seen| *seen > 0).unwrap_or_default()
    }

    /// How many rows fit in `bytes`, even if they are the longest. The very longest is not counted,
    /// as it must be in some batch however short they are.
    pub fn most_rows_in(&self, mut bytes: usize) -> usize {
        let mut rows = 0;
        for (power, seen) in self.0.iter().enumerate().rev().filter(|(_, seen)| **seen > 0) {
            let free = usize::from(rows == 0);
            let fitting = (seen - free).min(bytes >> power);
            (rows, bytes) = (rows + free + fitting, bytes - (fitting << power));
            if free + fitting < *seen {
                return rows;
            }
        }
        usize::MAX
    }
}

/// About what these values take in memory, for the types that a table's columns are read as,
/// with `more` for each value within a list or a map.
fn bytes_of(array: &dyn Array, values: Range<usize>, more: usize) -> usize {
    let within = |offsets: &[i32]| offsets[values.start] as usize..offsets[values.end] as usize;
    let items =
        |array: &dyn Array, items: Range<usize>| items.len() * more + bytes_of(array, items, more);
    let nested = match array.data_type() {
        DataType::Utf8 => within(array.as_string::<i32>().offsets()).len(),
        DataType::Binary => within(array.as_binary::<i32>().offsets()).len(),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            items(list.values(), within(list.offsets()))
        }
        DataType::Map(..) => items(array.as_map().entries(), within(array.as_map().offsets())),
        DataType::Struct(_) => {
            return array
                .as_struct()
                .columns()
                .iter()
                .map(|it| bytes_of(it, values.clone(), more))
                .sum();
        }
        DataType::FixedSizeList(_, length) => {
            let (all, length) = (array.as_fixed_size_list().values(), *length as usize);
            return items(all, values.start * length..values.end * length);
        }
        DataType::FixedSizeBinary(length) => return values.len() * *length as usize,
        other => return values.len() * other.primitive_width().unwrap_or(1),
    };
    nested + values.len() * size_of::<i32>()
}
