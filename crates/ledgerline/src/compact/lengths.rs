//! How long rows are, for a sorter that counts its batches in rows.

use std::ops::Range;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;

/// How many rows were seen of each length, rounded up to a power of two.
pub struct Lengths([usize; usize::BITS as usize]);

impl Lengths {
    pub fn new() -> Self {
        Self([0; _])
    }

    pub fn add(&mut self, batch: &RecordBatch) {
        for row in 0..batch.num_rows() {
            let bytes: usize = batch.columns().iter().map(|it| bytes_of(it, row..row + 1)).sum();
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

/// About what these values take in memory, for the types that a table's columns are read as.
fn bytes_of(array: &dyn Array, values: Range<usize>) -> usize {
    let within = |offsets: &[i32]| offsets[values.start] as usize..offsets[values.end] as usize;
    let nested = match array.data_type() {
        DataType::Utf8 => within(array.as_string::<i32>().offsets()).len(),
        DataType::Binary => within(array.as_binary::<i32>().offsets()).len(),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            bytes_of(list.values(), within(list.offsets()))
        }
        DataType::Map(..) => bytes_of(array.as_map().entries(), within(array.as_map().offsets())),
        DataType::Struct(_) => {
            return array.as_struct().columns().iter().map(|it| bytes_of(it, values.clone())).sum();
        }
        DataType::FixedSizeList(_, length) => {
            let (items, length) = (array.as_fixed_size_list().values(), *length as usize);
            return bytes_of(items, values.start * length..values.end * length);
        }
        DataType::FixedSizeBinary(length) => return values.len() * *length as usize,
        other => return values.len() * other.primitive_width().unwrap_or(1),
    };
    nested + values.len() * size_of::<i32>()
}
