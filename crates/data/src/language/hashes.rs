//! `md5`, `sha1` and `sha256`, which give hexadecimal text, and `hash`, which gives a number.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, StringArray};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use sha2::Digest;

use super::function::{Function, is_text};
use crate::arrow_type;
use crate::keys::KeyHasher;
use crate::types::leaf_type;
use crate::value::{Cell, for_each};

pub fn functions() -> [Function; 4] {
    let digest = |name, run| Function {
        name,
        takes: "text or bytes",
        fit: bytes,
        gives: DataType::Utf8,
        run,
    };
    [
        digest("md5", hexadecimal::<md5::Md5>),
        digest("sha1", hexadecimal::<sha1::Sha1>),
        digest("sha256", hexadecimal::<sha2::Sha256>),
        Function {
            name: "hash",
            takes: "values that are not nested",
            fit: leaves,
            gives: DataType::Int64,
            run: hash,
        },
    ]
}

fn bytes(given: &[DataType]) -> Option<Vec<DataType>> {
    match given {
        [kind] if is_text(kind) || kind.is_binary() => Some(vec![DataType::Binary]),
        _ => None,
    }
}

fn hexadecimal<D: Digest>(columns: &[ArrayRef]) -> Result<ArrayRef> {
    let digests = columns[0].as_binary::<i32>().iter().map(|it| Some(hex::encode(D::digest(it?))));
    Ok(Arc::new(StringArray::from_iter(digests)))
}

fn leaves(given: &[DataType]) -> Option<Vec<DataType>> {
    let leaf = |kind: &DataType| match kind {
        DataType::Null => Some(DataType::Null),
        kind => leaf_type(kind).as_ref().map(arrow_type),
    };
    given.iter().map(leaf).collect::<Option<Vec<_>>>().filter(|kinds| !kinds.is_empty())
}

/// It is the same in every process and release, and for integers of every width.
fn hash(columns: &[ArrayRef]) -> Result<ArrayRef> {
    let mut hashers = vec![KeyHasher::default(); columns[0].len()];
    for (place, column) in (0..).zip(columns) {
        for_each(column, |row, cell| {
            // Nulls are passed over, so each value says which it is.
            hashers[row].add(Cell::Whole(place));
            hashers[row].add(match cell {
                Cell::Float(float) if float.is_nan() => Cell::Float(f64::NAN),
                Cell::Float(float) => Cell::Float(float + 0.0), // -0 equals 0.
                cell => cell,
            });
        });
    }
    Ok(Arc::new(Int64Array::from_iter_values(
        hashers.into_iter().map(|it| it.finish() as i64 & i64::MAX),
    )))
}
