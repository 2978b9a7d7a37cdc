//! Which columns of a row group would gain nothing by a dictionary.
//!
//! Parquet's writer finds that out only once the dictionary is full, and stores it all the same.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use crate::value::{Cell, for_each};

/// One row in so many is looked at, within the two limits.
const ROWS_A_SAMPLE: usize = 16;
const LEAST_SAMPLES: usize = 64;
const MOST_SAMPLES: usize = 4096;

/// Whether a sample suggests that over half of a column's values differ. False if it is nested.
pub fn is_mostly_distinct(parts: &[&ArrayRef]) -> bool {
    let rows: usize = parts.iter().map(|part| part.len()).sum();
    let step = rows.div_ceil((rows / ROWS_A_SAMPLE).clamp(LEAST_SAMPLES, MOST_SAMPLES)).max(1);
    let (mut hashes, mut first) = (Vec::new(), 0);
    for part in parts.iter().filter(|part| !part.data_type().is_nested()) {
        let places = (first..part.len()).step_by(step).map(|row| row as u32);
        let places = UInt32Array::from_iter_values(places);
        first = first + places.len() * step - part.len();
        let Ok(sample) = take(part, &places, None) else { return false };
        for_each(&sample, |_, cell| {
            hashes.push(match cell {
                Cell::Whole(whole) => whole as u64,
                Cell::Float(float) => float.to_bits(),
                Cell::Bytes(bytes) => xxh3_64(bytes),
            });
        });
    }
    hashes.sort_unstable();
    let counts = Vec::from_iter(hashes.iter().dedup_with_count().map(|(count, _)| count));
    let seen = |times| counts.iter().filter(|count| **count == times).count();
    // Chao's estimate: the values that were seen once or twice tell how many were not seen.
    let distinct = counts.len() + seen(1) * seen(1).saturating_sub(1) / (2 * (seen(2) + 1));
    distinct * 2 > hashes.len() * step
}
