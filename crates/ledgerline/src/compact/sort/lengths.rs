//! How long rows are.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::DataType;

/// About what each row takes in memory.
pub fn of_rows(batch: &RecordBatch) -> Vec<usize> {
    let width = |column: &ArrayRef| column.data_type().primitive_width();
    let mut lengths = vec![batch.columns().iter().filter_map(width).sum(); batch.num_rows()];
    for column in batch.columns().iter().filter(|column| width(column).is_none()) {
        for (row, length) in lengths.iter_mut().enumerate() {
            *length += bytes_of(column.as_ref(), row..row + 1);
        }
    }
    lengths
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
