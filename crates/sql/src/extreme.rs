//! `min` and `max` of structs and lists. DataFusion's pass over a struct's member that is null.

use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, make_comparator};
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use datafusion::common::float_semantics::normalize_floats;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature, Volatility};

/// Keeps the value that stands in this order to every other.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Extreme(Ordering, Signature);

impl Extreme {
    pub fn new(order: Ordering) -> Self {
        Self(order, Signature::any(1, Volatility::Immutable))
    }
}

impl AggregateUDFImpl for Extreme {
    fn name(&self) -> &str {
        if self.0.is_lt() { "first_in_order" } else { "last_in_order" }
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Best { order: self.0, so_far: args.return_type().try_into()? }))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

#[derive(Debug)]
struct Best {
    order: Ordering,
    so_far: ScalarValue,
}

impl Accumulator for Best {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let nulls_last = SortOptions { descending: false, nulls_first: false };
        let (given, kept) =
            (normalize_floats(&values[0]), normalize_floats(&self.so_far.to_array()?));
        let among = make_comparator(&given, &given, nulls_last)?;
        let rows = (0..given.len()).filter(|row| given.is_valid(*row));
        let best = rows.reduce(|best, row| if among(row, best) == self.order { row } else { best });
        if let Some(best) = best
            && (kept.is_null(0)
                || make_comparator(&given, &kept, nulls_last)?(best, 0) == self.order)
        {
            self.so_far = ScalarValue::try_from_array(&values[0], best)?.compacted();
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.so_far.clone())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.so_far.clone()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn size(&self) -> usize {
        self.so_far.size()
    }
}
