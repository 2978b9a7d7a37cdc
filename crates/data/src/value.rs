//! Arrow's values, reduced to what bounds, buckets and keys need.

use arrow::array::{Array, AsArray, downcast_integer_array, downcast_temporal_array};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type};
use bytes::Bytes;
use ledgerline_format::Value;

/// A value that is not null, in a form that widening its column leaves alone.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Cell<'a> {
    /// Booleans, integers, times, and unscaled decimals.
    Whole(i128),
    /// A float of either width.
    Float(f64),
    /// Text or bytes.
    Bytes(&'a [u8]),
}

/// Calls `visit` with each row's number and value. Skips nulls, and arrays of any other type.
pub fn for_each<'a>(array: &'a dyn Array, mut visit: impl FnMut(usize, Cell<'a>)) {
    macro_rules! each {
        ($array:expr, $cell:expr) => {
            for (row, value) in $array.iter().enumerate() {
                if let Some(value) = value {
                    visit(row, $cell(value));
                }
            }
        };
    }
    fn whole<'a>(value: impl Into<i128>) -> Cell<'a> {
        Cell::Whole(value.into())
    }
    let text = |text: &'a str| Cell::Bytes(text.as_bytes());
    match array.data_type() {
        DataType::Boolean => each!(array.as_boolean(), whole),
        DataType::Decimal128(..) => each!(array.as_primitive::<Decimal128Type>(), whole),
        DataType::Float32 => {
            each!(array.as_primitive::<Float32Type>(), |value: f32| Cell::Float(value.into()));
        }
        DataType::Float64 => each!(array.as_primitive::<Float64Type>(), Cell::Float),
        DataType::Utf8 => each!(array.as_string::<i32>(), text),
        DataType::LargeUtf8 => each!(array.as_string::<i64>(), text),
        DataType::Utf8View => each!(array.as_string_view(), text),
        DataType::Binary => each!(array.as_binary::<i32>(), Cell::Bytes),
        DataType::LargeBinary => each!(array.as_binary::<i64>(), Cell::Bytes),
        DataType::BinaryView => each!(array.as_binary_view(), Cell::Bytes),
        DataType::FixedSizeBinary(_) => each!(array.as_fixed_size_binary(), Cell::Bytes),
        DataType::Duration(_) => {
            let counts = arrow::compute::cast(array, &DataType::Int64);
            for counts in counts.iter().filter_map(|c| c.as_primitive_opt()) {
                let counts: &arrow::array::Int64Array = counts;
                each!(counts, whole);
            }
        }
        integer if integer.is_integer() => {
            downcast_integer_array!(array => each!(array, whole), _ => {})
        }
        _ => downcast_temporal_array!(array => each!(array, whole), _ => {}),
    }
}

/// The value in one row, unless it is null or of a type that has no bounds.
pub fn value_at(array: &dyn Array, row: usize) -> Option<Value> {
    let mut value = None;
    for_each(array.slice(row, 1).as_ref(), |_, cell| value = Some(cell.into()));
    value
}

impl From<Cell<'_>> for Value {
    fn from(cell: Cell<'_>) -> Self {
        match cell {
            Cell::Whole(whole) => i64::try_from(whole).map_or(Self::Wide(whole), Self::Int),
            Cell::Float(float) => Self::Float(float),
            Cell::Bytes(bytes) => Self::Bytes(Bytes::copy_from_slice(bytes)),
        }
    }
}

impl<'a> From<&'a Value> for Cell<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Int(int) => Self::Whole((*int).into()),
            Value::Wide(wide) => Self::Whole(*wide),
            Value::Float(float) => Self::Float(*float),
            Value::Bytes(bytes) => Self::Bytes(bytes),
        }
    }
}
