//! NaN and zero, which make engines skip row groups that they should read.
//!
//! In SQL a NaN is above every number, but Parquet's ends leave it out. And the two zeros are equal,
//! but Iceberg's readers tell them apart in a dictionary. So a column chunk that holds a NaN is
//! given no ends, and one that holds a zero no dictionary.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use parquet::arrow::arrow_writer::ArrowColumnChunk;
use parquet::errors::Result;
use parquet::file::statistics::Statistics;

/// Whether a column has floats by which an engine may skip. None skips by those in lists or maps.
pub fn has_floats(kind: &DataType) -> bool {
    match kind {
        DataType::Struct(fields) => fields.iter().any(|field| has_floats(field.data_type())),
        kind => kind.is_floating(),
    }
}

/// Whether any of those floats is a NaN or a zero.
pub fn has_odd_floats(column: &dyn Array) -> bool {
    let is_odd = |float: f64| float == 0.0 || float.is_nan();
    match column.data_type() {
        DataType::Float32 => {
            column.as_primitive::<Float32Type>().iter().flatten().map(f64::from).any(is_odd)
        }
        DataType::Float64 => column.as_primitive::<Float64Type>().iter().flatten().any(is_odd),
        DataType::Struct(_) => column.as_struct().columns().iter().any(|it| has_odd_floats(it)),
        _ => false,
    }
}

/// Takes the ends out of the statistics of a chunk that holds a NaN.
pub fn without_false_ends(mut chunk: ArrowColumnChunk) -> Result<ArrowColumnChunk> {
    let column = &mut chunk.close_mut().metadata;
    let with_nan = column.statistics().filter(|it| it.nan_count_opt().is_some_and(|nans| nans > 0));
    if let Some(statistics) = with_nan {
        let nulls = statistics.null_count_opt();
        let endless = match statistics {
            Statistics::Float(_) => Statistics::float(None, None, None, nulls, false),
            _ => Statistics::double(None, None, None, nulls, false),
        };
        *column = column.clone().into_builder().set_statistics(endless).build()?;
    }
    Ok(chunk)
}
