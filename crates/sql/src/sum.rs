//! A `sum` that is exact or fails. DataFusion's own wraps around.
//!
//! This one has DataFusion's add up in a wider type, and narrows the total at the end. So only the
//! total need fit, and the order in which partitions finish cannot decide whether a query fails.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type,
    FieldRef, Int64Type, i256,
};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, not_impl_err};
use datafusion::functions_aggregate::sum::Sum;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator, ReversedUDAF, Signature,
};

#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct ExactSum(Sum);

/// The type to add up in, if a total of this type could wrap around in its own.
fn wider(total: &DataType) -> Option<DataType> {
    match *total {
        DataType::Int64 | DataType::UInt64 | DataType::Duration(_) => {
            Some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0))
        }
        // A total has ten digits more than its terms. Terms of 20 leave room for 10^18 rows.
        DataType::Decimal128(31.., scale) => {
            Some(DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale))
        }
        _ => None,
    }
}

fn widened(total: &FieldRef) -> FieldRef {
    let wide = wider(total.data_type()).map(|wide| (**total).clone().with_data_type(wide));
    wide.map_or_else(|| total.clone(), Arc::new)
}

/// Has `make` build DataFusion's accumulator for the wider type.
fn wrap<A>(
    args: AccumulatorArgs,
    make: impl FnOnce(AccumulatorArgs) -> Result<A>,
) -> Result<Widening<A>> {
    let (total, wide) = (args.return_type().clone(), widened(&args.return_field));
    let types = Types { total, wide: wide.data_type().clone() };
    Ok(Widening { inner: make(AccumulatorArgs { return_field: wide, ..args })?, types })
}

impl AggregateUDFImpl for ExactSum {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(StateFieldsArgs { return_field: widened(&args.return_field), ..args })
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(wrap(args, |args| self.0.accumulator(args))?))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if args.is_distinct {
            return not_impl_err!("sum(DISTINCT) over a sliding window");
        }
        Ok(Box::new(wrap(args, |args| self.0.create_sliding_accumulator(args))?))
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(args)
    }

    fn create_groups_accumulator(
        &self,
        args: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(wrap(args, |args| self.0.create_groups_accumulator(args))?))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        self.0.reverse_expr()
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }
}

#[derive(Debug)]
struct Types {
    total: DataType,
    wide: DataType,
}

impl Types {
    fn widen(&self, terms: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
        let widen = |terms: &ArrayRef| match terms.data_type() {
            _ if self.wide == self.total => Ok(terms.clone()),
            // Arrow's cast would check every value, which takes longer than the sum.
            DataType::Decimal128(..) => {
                let terms = terms.as_primitive::<Decimal128Type>();
                let terms = terms.unary::<_, Decimal256Type>(i256::from_i128);
                Ok(Arc::new(terms.with_data_type(self.wide.clone())) as _)
            }
            DataType::UInt64 => cast(terms, &self.wide),
            _ => {
                let terms = cast(terms, &DataType::Int64)?;
                let terms =
                    terms.as_primitive::<Int64Type>().unary::<_, Decimal128Type>(i128::from);
                Ok(Arc::new(terms.with_data_type(self.wide.clone())) as _)
            }
        };
        terms.iter().map(widen).collect()
    }

    fn narrow(&self, totals: &dyn Array) -> Result<ArrayRef> {
        let narrowed = match self.total {
            DataType::Duration(_) => {
                cast(totals, &DataType::Int64).and_then(|counts| cast(&counts, &self.total))
            }
            _ => cast(totals, &self.total),
        };
        narrowed.map_err(|_| exec_datafusion_err!("a sum overflows the type {}", self.total))
    }
}

fn cast(array: &dyn Array, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() })?)
}

/// An accumulator whose terms are widened on the way in, and whose totals are narrowed.
#[derive(Debug)]
struct Widening<A> {
    inner: A,
    types: Types,
}

impl Accumulator for Widening<Box<dyn Accumulator>> {
    fn update_batch(&mut self, terms: &[ArrayRef]) -> Result<()> {
        self.inner.update_batch(&self.types.widen(terms)?)
    }

    fn retract_batch(&mut self, terms: &[ArrayRef]) -> Result<()> {
        self.inner.retract_batch(&self.types.widen(terms)?)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.types.narrow(&self.inner.evaluate()?.to_array()?)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}

impl GroupsAccumulator for Widening<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        terms: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.inner.update_batch(&self.types.widen(terms)?, groups, filter, group_count)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        self.types.narrow(&self.inner.evaluate(emit)?)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        self.inner.state(emit)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.inner.merge_batch(states, groups, count)
    }

    fn convert_to_state(
        &self,
        terms: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        self.inner.convert_to_state(&self.types.widen(terms)?, filter)
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}
