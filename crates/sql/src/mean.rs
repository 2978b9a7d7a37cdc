//! The `avg` of durations. DataFusion's adds them up in 64 bits, which wrap around.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDFImpl, ReversedUDAF, Signature, Volatility,
};

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct MeanDuration(Signature);

impl Default for MeanDuration {
    fn default() -> Self {
        Self(Signature::any(1, Volatility::Immutable))
    }
}

impl AggregateUDFImpl for MeanDuration {
    fn name(&self) -> &str {
        "mean_duration"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |part| {
            Field::new(format!("{}[{part}]", args.name), DataType::Decimal128(38, 0), true).into()
        };
        Ok(vec![field("sum"), field("count")])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if args.is_distinct {
            return not_impl_err!("avg(DISTINCT) of durations");
        }
        Ok(Box::new(Mean { kind: args.return_type().clone(), sum: 0, count: 0 }))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

#[derive(Debug)]
struct Mean {
    kind: DataType,
    sum: i128,
    count: i128,
}

impl Mean {
    fn add(&mut self, durations: &ArrayRef, sign: i128) -> Result<()> {
        for ticks in cast(durations, &DataType::Int64)?.as_primitive::<Int64Type>().iter().flatten()
        {
            self.sum += sign * i128::from(ticks);
            self.count += sign;
        }
        Ok(())
    }
}

impl Accumulator for Mean {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(&values[0], 1)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(&values[0], -1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A mean lies among its terms, so it fits where they do.
        let mean = self.sum.checked_div(self.count).map(|mean| mean as i64);
        ScalarValue::Int64(mean).cast_to(&self.kind)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok([self.sum, self.count].map(|part| ScalarValue::Decimal128(Some(part), 38, 0)).into())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for (total, parts) in [&mut self.sum, &mut self.count].into_iter().zip(states) {
            *total += parts.as_primitive::<Decimal128Type>().iter().flatten().sum::<i128>();
        }
        Ok(())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
