//! Variances, covariances, correlations and regressions.
//!
//! DataFusion joins the means of two parts in a way that moves even a constant's, which then has a
//! deviation and correlates with anything. Its `regr_avgx` of an infinity is no number, its `corr`
//! of a NaN is null, and so is its `regr_r2` of a level line.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType::{self, Float64};
use arrow::datatypes::{Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

type Formula = fn(&Moments) -> Option<f64>;

/// Each is null where the standard has it so. Of one value, that value is both `x` and `y`.
const FORMULAS: [(&str, Formula); 15] = [
    ("var_pop", |it| it.mean(it.xx)),
    ("var", |it| it.of_sample(it.xx)),
    ("stddev_pop", |it| it.mean(it.xx).map(f64::sqrt)),
    ("stddev", |it| it.of_sample(it.xx).map(f64::sqrt)),
    ("covar_pop", |it| it.mean(it.xy)),
    ("covar_samp", |it| it.of_sample(it.xy)),
    ("corr", Moments::correlation),
    ("regr_avgx", |it| it.mean(it.sum_x)),
    ("regr_avgy", |it| it.mean(it.sum_y)),
    ("regr_sxx", |it| (it.count > 0.0).then_some(it.xx)),
    ("regr_syy", |it| (it.count > 0.0).then_some(it.yy)),
    ("regr_sxy", |it| (it.count > 0.0).then_some(it.xy)),
    ("regr_slope", Moments::slope),
    ("regr_intercept", |it| it.slope().map(|slope| it.mean_y - slope * it.mean_x)),
    ("regr_r2", |it| it.slope().map(|_| it.correlation().map_or(1.0, |it| it * it))),
];

/// What is known of some pairs. `xy` sums the products of their distances from the means.
#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    sum_x: f64,
    sum_y: f64,
    mean_x: f64,
    mean_y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
    /// How many have a NaN or an infinity.
    odd: f64,
}

const PARTS: usize = 9;

impl Moments {
    fn from_parts([count, sum_x, sum_y, mean_x, mean_y, xx, yy, xy, odd]: [f64; PARTS]) -> Self {
        Self { count, sum_x, sum_y, mean_x, mean_y, xx, yy, xy, odd }
    }

    fn parts(&self) -> [f64; PARTS] {
        let Self { count, sum_x, sum_y, mean_x, mean_y, xx, yy, xy, odd } = *self;
        [count, sum_x, sum_y, mean_x, mean_y, xx, yy, xy, odd]
    }

    fn add(&mut self, other: Self) {
        if self.count == 0.0 {
            *self = other;
        } else if other.count > 0.0 {
            let (dx, dy) = (finite(other.mean_x - self.mean_x), finite(other.mean_y - self.mean_y));
            let share = other.count / (self.count + other.count);
            self.xx += other.xx + dx * dx * self.count * share;
            self.yy += other.yy + dy * dy * self.count * share;
            self.xy += other.xy + dx * dy * self.count * share;
            self.mean_x += dx * share;
            self.mean_y += dy * share;
            self.sum_x += other.sum_x;
            self.sum_y += other.sum_y;
            self.count += other.count;
            self.odd += other.odd;
        }
    }

    fn result(&self, formula: Formula) -> Result<Option<f64>> {
        match formula(self) {
            Some(it) if !it.is_finite() && self.odd == 0.0 => exec_err!("a statistic overflows"),
            result => Ok(result),
        }
    }

    fn mean(&self, total: f64) -> Option<f64> {
        (self.count > 0.0).then(|| total / self.count)
    }

    fn of_sample(&self, total: f64) -> Option<f64> {
        (self.count > 1.0).then(|| total / (self.count - 1.0))
    }

    fn slope(&self) -> Option<f64> {
        (self.xx != 0.0).then(|| self.xy / finite(self.xx))
    }

    fn correlation(&self) -> Option<f64> {
        let spread = finite(self.xx.sqrt() * self.yy.sqrt());
        (self.xx != 0.0 && self.yy != 0.0).then(|| (self.xy / spread).clamp(-1.0, 1.0))
    }
}

/// An infinite spread would pass for a number, as the 0 that a division by it gives.
fn finite(spread: f64) -> f64 {
    if spread.is_finite() { spread } else { f64::NAN }
}

/// The aggregate at this place in [`FORMULAS`].
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Statistic(usize, Signature);

impl Statistic {
    pub fn named(name: &str) -> Option<Self> {
        let at = FORMULAS.iter().position(|it| it.0 == name)?;
        Some(Self(at, Signature::variadic_any(Volatility::Immutable)))
    }

    fn start(&self, groups: usize) -> Box<Groups> {
        Box::new(Groups { formula: FORMULAS[self.0].1, all: vec![Moments::default(); groups] })
    }
}

impl AggregateUDFImpl for Statistic {
    fn name(&self) -> &str {
        FORMULAS[self.0].0
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |part| Field::new(format!("{}[{part}]", args.name), Float64, true).into();
        Ok((0..PARTS).map(field).collect())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.start(1))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(self.start(0))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

#[derive(Debug)]
struct Groups {
    formula: Formula,
    all: Vec<Moments>,
}

/// The moments of each row by itself. A row with a null, or that is filtered out, has none.
fn of_rows(values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<Moments>> {
    let (y, x) = (cast(&values[0], &Float64)?, cast(&values[values.len() - 1], &Float64)?);
    let pairs = x.as_primitive::<Float64Type>().iter().zip(y.as_primitive::<Float64Type>());
    let is_kept = |row| filter.is_none_or(|it| it.is_valid(row) && it.value(row));
    Ok(Vec::from_iter(pairs.enumerate().map(|(row, pair)| match pair {
        (Some(x), Some(y)) if is_kept(row) => {
            let (xy, odd) =
                if x.is_finite() && y.is_finite() { (0.0, 0.0) } else { (f64::NAN, 1.0) };
            Moments::from_parts([1.0, x, y, x, y, 0.0, 0.0, xy, odd])
        }
        _ => Moments::default(),
    })))
}

fn of_states(states: &[ArrayRef]) -> impl Iterator<Item = Moments> {
    let parts: [_; PARTS] = std::array::from_fn(|at| states[at].as_primitive::<Float64Type>());
    (0..parts[0].len()).map(move |row| Moments::from_parts(parts.map(|it| it.value(row))))
}

fn states(all: &[Moments]) -> Vec<ArrayRef> {
    let column = |at: usize| Float64Array::from_iter_values(all.iter().map(|it| it.parts()[at]));
    (0..PARTS).map(|at| Arc::new(column(at)) as _).collect()
}

impl Groups {
    fn add(&mut self, rows: impl IntoIterator<Item = Moments>, groups: &[usize], count: usize) {
        self.all.resize(count, Moments::default());
        rows.into_iter().zip(groups).for_each(|(row, group)| self.all[*group].add(row));
    }
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        of_rows(values, filter).map(|rows| self.add(rows, groups, count))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.add(of_states(states), groups, count);
        Ok(())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let done = emit.take_needed(&mut self.all);
        Ok(Arc::new(
            done.iter().map(|it| it.result(self.formula)).collect::<Result<Float64Array>>()?,
        ))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(states(&emit.take_needed(&mut self.all)))
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        Ok(states(&of_rows(values, filter)?))
    }

    fn size(&self) -> usize {
        self.all.capacity() * size_of::<Moments>()
    }
}

/// Of just one group.
impl Accumulator for Groups {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        of_rows(values, None).map(|rows| rows.into_iter().for_each(|row| self.all[0].add(row)))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        of_states(states).for_each(|part| self.all[0].add(part));
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.all[0].result(self.formula).map(ScalarValue::from)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(self.all[0].parts().map(ScalarValue::from).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<Moments>()
    }
}
