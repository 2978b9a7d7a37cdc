//! The value that a statement or an update stores in a column.
//!
//! A cast cuts off the digits that its type has no room for. What is stored is rounded to its
//! column instead, as in DuckDB, and is refused where DuckDB would have kept those digits.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, UInt64Array, make_array};
use arrow::compute::take;
use arrow::datatypes::DataType::{
    Decimal128, Decimal256, Duration, Float64, Int64, Map, Struct, Time32, Time64, Timestamp,
};
use arrow::datatypes::TimeUnit::{Microsecond, Millisecond, Nanosecond};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type, TimeUnit};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, exec_err, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, cast, lit};
use ledgerline_data::conform::{self, item_of};
use ledgerline_data::loosened;

use super::casts::{self, within};
use super::kernel::Kernel;
use super::spans::nanoseconds_in;

/// The value that `SET` stores in a column, before it is settled.
///
/// A constant number is no text. It is text that lacks its quotes, as in `zip = 00456`.
pub fn assigned(value: Expr, column: &Field, schema: &DFSchema) -> Result<Expr> {
    let (from, to) = (value.get_type(schema).ok(), column.data_type().clone());
    let spells = |from: &DataType, to: &DataType| from.is_numeric() && to.is_string();
    if from.as_ref().is_some_and(|from| within(from, &to, &spells)) && is_constant(&value) {
        return plan_err!("{:?} holds text, and this is a number: quote it", column.name());
    }
    let fits = from.is_some_and(|from| loosened(&roomy(&from, &to)) == to);
    Ok(if fits { cast(value, to) } else { Unsettled(to).of([value]) })
}

/// Whether a value, or each that it chooses among or is made of, is written out.
fn is_constant(value: &Expr) -> bool {
    const PASS_ON: [&str; 7] =
        ["coalesce", "greatest", "least", "make_array", "named_struct", "nullif", "struct"];
    match value {
        Expr::Case(case) => {
            let branches = case.when_then_expr.iter().map(|(_, then)| then);
            branches.chain(&case.else_expr).all(|branch| is_constant(branch))
        }
        Expr::ScalarFunction(call) => {
            PASS_ON.contains(&call.name()) && call.args.iter().all(is_constant)
        }
        Expr::ScalarSubquery(it) => {
            matches!(&*it.subquery, LogicalPlan::Projection(it) if it.expr.iter().all(is_constant))
        }
        Expr::Column(_) | Expr::OuterReferenceColumn(..) => false,
        _ => {
            let mut is_written = true;
            let _ = value.apply_children(|part| {
                is_written &= is_constant(part);
                Ok(TreeNodeRecursion::Continue)
            });
            is_written
        }
    }
}

/// Stands for the rounding and the cast until the value's own type is final.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Unsettled(DataType);

impl Kernel for Unsettled {
    const NAME: &str = "@store";

    fn gives(&self, _: &[DataType]) -> DataType {
        self.0.clone()
    }

    fn run(&self, _: &[ArrayRef]) -> Result<ArrayRef> {
        plan_err!("this value cannot be stored here")
    }
}

/// Takes the place of [`Unsettled`].
pub fn settle(value: Expr, to: DataType, schema: &DFSchema) -> Result<Expr> {
    let roomy = loosened(&roomy(&value.get_type(schema)?, &to));
    Ok(Rounded(to).of([casts::settle(cast(value, roomy), schema)?]))
}

/// The type `to`, with room in each of its parts for the digits of `from`.
fn roomy(from: &DataType, to: &DataType) -> DataType {
    let part = |from: &Field, to: &FieldRef| {
        Arc::new((**to).clone().with_data_type(roomy(from.data_type(), to.data_type())))
    };
    let finer = |unit: &TimeUnit| match from {
        Timestamp(given, _) | Time32(given) | Time64(given) | Duration(given) => *given.max(unit),
        _ if from.is_string() => Microsecond.max(*unit),
        _ => *unit,
    };
    match (from, to) {
        (Decimal128(_, 1..) | Decimal256(_, 1..), _) if to.is_integer() => from.clone(),
        _ if from.is_floating() && to.is_integer() => Float64,
        (_, Timestamp(unit, zone)) => Timestamp(finer(unit), zone.clone()),
        (_, Time32(unit)) if finer(unit) <= Millisecond => Time32(finer(unit)),
        (_, Time32(unit) | Time64(unit)) => Time64(finer(unit)),
        (_, Duration(unit)) => Duration(finer(unit)),
        (Struct(from), Struct(to)) => {
            let member = |to: &FieldRef| from.find(to.name()).map(|(_, from)| part(from, to));
            Struct(to.iter().map(|to| member(to).unwrap_or_else(|| to.clone())).collect())
        }
        (Map(from, _), Map(to, is_sorted)) => match (from.data_type(), to.data_type()) {
            (Struct(from), Struct(pair)) => {
                let pair = from.iter().zip(pair).map(|(from, to)| part(from, to)).collect();
                Map(Arc::new((**to).clone().with_data_type(Struct(pair))), *is_sorted)
            }
            _ => Map(to.clone(), *is_sorted),
        },
        (_, DataType::List(item) | DataType::FixedSizeList(item, _)) => {
            let item = item_of(from).map_or(item.clone(), |from| part(&from, item));
            match to {
                DataType::FixedSizeList(_, length) => DataType::FixedSizeList(item, *length),
                _ => DataType::List(item),
            }
        }
        _ => to.clone(),
    }
}

/// From the type that [`roomy`] gives to the column's. Fails at a null in a required part.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Rounded(DataType);

impl Kernel for Rounded {
    const NAME: &str = "rounded";

    fn gives(&self, _: &[DataType]) -> DataType {
        self.0.clone()
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        rounded(&arguments[0], &self.0)
    }

    /// The default of `lag` must be a constant, and DataFusion folds no cast that adds a field.
    fn plainer(&self, arguments: &[Expr]) -> Option<Expr> {
        let Expr::Cast(Cast { expr, field }) = &arguments[0] else { return None };
        let value = expr.as_literal().filter(|_| self.0.is_nested())?;
        Some(Self(self.0.clone()).of([lit(value.cast_to(field.data_type()).ok()?)]))
    }
}

fn rounded(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let whole: ArrayRef = match (values.data_type(), to) {
        (from, _) if from == to => return Ok(values.clone()),
        (Float64, _) => Arc::new(
            values.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even),
        ),
        (Decimal128(..), _) => conform::cast(values, &Decimal128(38, 0))?,
        (Decimal256(..), _) => conform::cast(values, &Decimal256(76, 0))?,
        (Timestamp(from, _), Timestamp(unit, _)) => {
            let tick = nanoseconds_in(*unit) / nanoseconds_in(*from);
            // DuckDB drops nanoseconds, and rounds any other digits.
            let half = if (*from, *unit) == (Nanosecond, Microsecond) { tick } else { tick / 2 };
            let nearest = |it: i64| it / tick + it.signum() * i64::from((it % tick).abs() >= half);
            let ticks = conform::cast(values, &Int64)?;
            Arc::new(ticks.as_primitive::<Int64Type>().unary::<_, Int64Type>(nearest))
        }
        (from, _) if from.is_nested() => {
            // What lies under a null list could be a null in a required item. A copy has none of it.
            let shown = match from {
                DataType::List(_) | Map(..) if values.null_count() > 0 => {
                    take(values, &UInt64Array::from_iter_values(0..values.len() as u64), None)?
                }
                _ => values.clone(),
            };
            let (data, wanted) = (shown.to_data(), ArrayData::new_empty(to));
            let parts = data.child_data().iter().zip(wanted.child_data()).map(|(part, wanted)| {
                Ok(rounded(&make_array(part.clone()), wanted.data_type())?.to_data())
            });
            let parts = parts.collect::<Result<_>>()?;
            make_array(data.into_builder().data_type(to.clone()).child_data(parts).build()?)
        }
        (from, _) => {
            let cut = conform::cast(values, to)?;
            if &conform::cast(&cut, from)? != values {
                return exec_err!("{to} cannot hold these values exactly: cast them first");
            }
            cut
        }
    };
    Ok(conform::cast(&whole, to)?)
}
