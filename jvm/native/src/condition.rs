//! Java's `Where`, whose constants become Arrow's.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int64Array,
    StringArray, Time64NanosecondArray,
};
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, TimeUnit};
use itertools::Itertools;
use ledgerline::{Comparison, Result, Where};
use serde::Deserialize;

use crate::failure::invalid;
use crate::values::Blob;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Given {
    And(Vec<Given>),
    Or(Vec<Given>),
    Not(Box<Given>),
    IsNull(String),
    In(String, Vec<Constant>),
    Compare(String, Comparison, Constant),
    StartsWith(String, String),
}

/// Times are seconds and nanoseconds.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Constant {
    Boolean(bool),
    Whole(i64),
    FloatBits(i64),
    /// Its unscaled digits, and its scale.
    Decimal(String, i8),
    Text(String),
    Bytes(Blob),
    Date(i32),
    Time(i64),
    Instant(i64, i64),
    LocalTime(i64, i64),
    Duration(i64, i64),
}

impl Given {
    pub fn convert(self) -> Result<Where> {
        let each = |parts: Vec<Self>| parts.into_iter().map(Self::convert).try_collect();
        Ok(match self {
            Self::And(parts) => Where::And(each(parts)?),
            Self::Or(parts) => Where::Or(each(parts)?),
            Self::Not(inner) => Where::Not(Box::new(inner.convert()?)),
            Self::IsNull(column) => Where::IsNull(column),
            Self::Compare(column, how, value) => Where::Compare(column, how, value.array()?),
            Self::StartsWith(column, prefix) => Where::StartsWith(column, prefix),
            Self::In(column, values) => {
                let mut arrays: Vec<_> = values.into_iter().map(Constant::array).try_collect()?;
                arrays.sort_by(|a, b| a.data_type().cmp(b.data_type()));
                let alike = arrays.chunk_by(|a, b| a.data_type() == b.data_type()).map(|alike| {
                    let values = concat(&Vec::from_iter(alike.iter().map(AsRef::as_ref)));
                    values.map(|values| Where::In(column.clone(), values)).map_err(invalid)
                });
                Where::Or(alike.try_collect()?)
            }
        })
    }
}

impl Constant {
    fn array(self) -> Result<ArrayRef> {
        Ok(match self {
            Self::Boolean(value) => Arc::new(BooleanArray::from(vec![value])),
            Self::Whole(value) => Arc::new(Int64Array::from(vec![value])),
            Self::FloatBits(bits) => {
                Arc::new(Float64Array::from(vec![f64::from_bits(bits.cast_unsigned())]))
            }
            Self::Decimal(digits, scale) => {
                let value = Decimal128Array::from(vec![digits.parse::<i128>().map_err(invalid)?]);
                Arc::new(value.with_precision_and_scale(38, scale).map_err(invalid)?)
            }
            Self::Text(value) => Arc::new(StringArray::from(vec![value])),
            Self::Bytes(value) => Arc::new(BinaryArray::from_vec(vec![&value.0])),
            Self::Date(days) => Arc::new(Date32Array::from(vec![days])),
            Self::Time(nanos) => Arc::new(Time64NanosecondArray::from(vec![nanos])),
            Self::Instant(seconds, nanos) => {
                counted(seconds, nanos, |unit| DataType::Timestamp(unit, Some("+00:00".into())))?
            }
            Self::LocalTime(seconds, nanos) => {
                counted(seconds, nanos, |unit| DataType::Timestamp(unit, None))?
            }
            Self::Duration(seconds, nanos) => counted(seconds, nanos, DataType::Duration)?,
        })
    }
}

/// Nanoseconds span only six centuries, so they are used only where they are needed.
fn counted(seconds: i64, nanos: i64, kind: fn(TimeUnit) -> DataType) -> Result<ArrayRef> {
    let (unit, each) =
        if nanos % 1000 == 0 { (TimeUnit::Microsecond, 1000) } else { (TimeUnit::Nanosecond, 1) };
    let count = (i128::from(seconds) * 1_000_000_000 + i128::from(nanos)) / each;
    let count = i64::try_from(count).map_err(|_| invalid("a time is out of range"))?;
    cast(&Int64Array::from(vec![count]), &kind(unit)).map_err(invalid)
}
