//! Text on its way to being a date, which has the day that is written.
//!
//! Arrow reads text with a time as an instant and takes its day in UTC, so that
//! `'2027-01-01 23:30:00-05:00'` would be 2 January.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::DataType::{self, Date32, Date64, Utf8};
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use ledgerline_data::conform::cast;

use super::casts::{change_within, within};
use super::kernel::Kernel;

/// Readies a value for its cast, if that makes a date of any text in it.
pub fn prepare(value: &mut Expr, from: &DataType, to: &DataType) {
    if within(from, to, &reads_day) {
        *value = WrittenDays(to.clone()).of([std::mem::take(value)]);
    }
}

fn reads_day(from: &DataType, to: &DataType) -> bool {
    from.is_string() && matches!(to, Date32 | Date64)
}

/// Cuts the time off each text that is a date in this type.
#[derive(Debug, PartialEq, Eq, Hash)]
struct WrittenDays(DataType);

impl Kernel for WrittenDays {
    const NAME: &str = "written_days";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        change_within(&arguments[0], &self.0, reads_day, &days)
    }
}

fn days(values: &ArrayRef) -> Result<ArrayRef> {
    let texts = cast(values, &Utf8)?;
    let days = StringArray::from_iter(texts.as_string::<i32>().iter().map(|it| it.map(day)));
    Ok(cast(&(Arc::new(days) as _), values.data_type())?)
}

/// Text that is no time is left for the cast to judge.
fn day(text: &str) -> &str {
    let day = text.trim().split_once(['T', 't', ' ']).map(|(day, _)| day);
    day.filter(|_| string_to_datetime(&chrono::Utc, text.trim()).is_ok()).unwrap_or(text)
}
