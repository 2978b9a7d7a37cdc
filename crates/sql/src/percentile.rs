//! `median` and `percentile_cont` of floats.
//!
//! DataFusion's go from one value a share of the way to the next. That way is no number next to
//! an infinity, and it keeps only six places of the share.

use arrow::array::{ArrayRef, AsArray, ListArray};
use arrow::compute::cast;
use arrow::datatypes::DataType::{self, Float64};
use arrow::datatypes::{Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDFImpl, ReversedUDAF, Signature, Volatility,
};

/// Takes the values and, unless it is a half, the share of them that lies before the result.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Percentile {
    is_descending: bool,
    signature: Signature,
}

impl Percentile {
    pub fn new(is_descending: bool) -> Self {
        Self { is_descending, signature: Signature::variadic_any(Volatility::Immutable) }
    }
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        "percentile"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |part, kind| Field::new(format!("{}[{part}]", args.name), kind, true).into();
        Ok(vec![field("values", DataType::new_list(Float64, true)), field("share", Float64)])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Values {
            kind: args.return_type().clone(),
            is_descending: self.is_descending,
            is_distinct: args.is_distinct,
            values: Vec::new(),
            share: None,
        }))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

#[derive(Debug)]
struct Values {
    kind: DataType,
    is_descending: bool,
    is_distinct: bool,
    values: Vec<f64>,
    share: Option<f64>,
}

impl Values {
    fn set_share(&mut self, shares: impl IntoIterator<Item = Option<f64>>) -> Result<()> {
        for share in shares {
            match share {
                Some(share @ 0.0..=1.0) if *self.share.get_or_insert(share) == share => {}
                _ => return exec_err!("a percentile must be a constant between 0 and 1"),
            }
        }
        Ok(())
    }
}

fn floats(values: &ArrayRef) -> Result<Vec<f64>> {
    Ok(cast(values, &Float64)?.as_primitive::<Float64Type>().iter().flatten().collect())
}

impl Accumulator for Values {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.values.extend(floats(&columns[0])?);
        columns.get(1).map_or(Ok(()), |it| self.set_share(it.as_primitive::<Float64Type>()))
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for gone in floats(&columns[0])? {
            if let Some(at) = self.values.iter().position(|it| it.total_cmp(&gone).is_eq()) {
                self.values.swap_remove(at);
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let (mut distinct, mut values) = (Vec::new(), &mut self.values);
        if self.is_distinct {
            distinct.clone_from(values);
            distinct.sort_unstable_by(f64::total_cmp);
            distinct.dedup_by_key(|it| it.to_bits());
            values = &mut distinct;
        }
        let Some(last) = values.len().checked_sub(1) else {
            return ScalarValue::try_from(&self.kind);
        };
        let order =
            |a: &f64, b: &f64| if self.is_descending { b.total_cmp(a) } else { a.total_cmp(b) };
        let place = self.share.unwrap_or(0.5) * last as f64;
        let (_, &mut before, rest) = values.select_nth_unstable_by(place as usize, order);
        let value = match (rest.iter().copied().min_by(order), place.fract()) {
            (Some(after), way) if way > 0.0 && after != before => {
                before * (1.0 - way) + after * way
            }
            _ => before,
        };
        ScalarValue::from(value).cast_to(&self.kind)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = [Some(self.values.iter().copied().map(Some))];
        let values = ListArray::from_iter_primitive::<Float64Type, _, _>(values);
        Ok(vec![ScalarValue::List(values.into()), self.share.into()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for values in states[0].as_list::<i32>().iter().flatten() {
            self.values.extend(floats(&values)?);
        }
        self.set_share(floats(&states[1])?.into_iter().map(Some))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<f64>()
    }
}
