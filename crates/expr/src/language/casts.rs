//! Casts: those that are written, those that are implied, and those that are refused.

use arrow::array::{Array, ArrayRef, UInt64Array, make_array};
use arrow::compute::take;
use arrow::datatypes::DataType::{Duration, Interval, Struct, Time32, Time64, Timestamp};
use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, cast, lit, try_cast};
use ledgerline_data::conform::{self, item_of, makes_decimal, masked, to_decimals};
use ledgerline_data::loosened;

use super::floats::{ToFloat, may_overflow};
use super::kernel::Kernel;
use super::lists::Spelt;
use super::spans::{Months, WithUnits, to_duration};
use super::uuids::{self, Otherwise};
use super::{bytes, days, json, zones};

/// A timestamp in UTC, or in no zone.
pub fn timestamp(unit: TimeUnit, is_zoned: bool) -> DataType {
    Timestamp(unit, is_zoned.then(|| "UTC".into()))
}

/// The same type in UTC, if it is a timestamp in some other zone.
pub fn in_utc(kind: &DataType) -> Option<DataType> {
    let Timestamp(unit, Some(zone)) = kind else { return None };
    (!matches!(&**zone, "UTC" | "+00:00")).then(|| timestamp(*unit, true))
}

/// A column's zone says how its instants are shown. Their days and hours in SQL are those of UTC,
/// as are its partitions', but Arrow would take the column's.
pub fn operands_in_utc(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let keeps_zone = match &expr {
        Expr::Alias(_) | Expr::GroupingSet(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => true,
        Expr::AggregateFunction(call) => call.func.name() == "grouping",
        Expr::Cast(cast) => matches!(cast.field.data_type(), Timestamp(_, Some(_))),
        Expr::ScalarFunction(call) => {
            matches!(call.name(), "arrow_cast" | "arrow_typeof" | "to_local_time")
                || matches!(call.name(), "array_element" | "get_field")
        }
        _ => false,
    };
    if keeps_zone {
        return Ok(expr);
    }
    let moved = expr.map_children(|mut operand| {
        let kind = operand.get_type(schema)?;
        move_to_utc(&mut operand, &kind);
        Ok(Transformed::yes(operand))
    });
    Ok(moved?.data)
}

/// Shows the instants of a value in UTC, however deep in it they lie.
pub fn move_to_utc(value: &mut Expr, kind: &DataType) {
    if let Some(utc) = in_utc(kind) {
        *value = cast(std::mem::take(value), utc);
    } else if within(kind, kind, &has_other_zone) {
        *value = PartsInUtc.of([std::mem::take(value)]);
    }
}

fn has_other_zone(kind: &DataType, _: &DataType) -> bool {
    in_utc(kind).is_some()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct PartsInUtc;

impl Kernel for PartsInUtc {
    const NAME: &str = "parts_in_utc";

    fn gives(&self, given: &[DataType]) -> DataType {
        self.tried_on(&given[0])
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        change_within(&arguments[0], arguments[0].data_type(), has_other_zone, &|times| {
            let kind = times.data_type();
            Ok(conform::cast(times, in_utc(kind).as_ref().unwrap_or(kind))?)
        })
    }
}

/// Settles a `CAST` or a `TRY_CAST`.
pub fn settle(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let is_lenient = matches!(expr, Expr::TryCast(_));
    let recast = if is_lenient { try_cast } else { cast };
    let (Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })) =
        &mut expr
    else {
        return Ok(expr);
    };
    let (from, to) = (value.get_type(schema)?, field.data_type());
    if within(&from, to, &|a, b| is_number_and_time(a, b) || is_number_and_time(b, a)) {
        return plan_err!(
            "{from} cannot become {to}: quote a date, or use to_timestamp or extract(epoch ...)"
        );
    }
    if within(&from, to, &is_guess) {
        return plan_err!("{from} cannot become {to}: write a list in brackets, or bytes as X'01'");
    }
    if within(&from, to, &drops_field) {
        return plan_err!("{from} has a field that {to} lacks");
    }
    if to.is_nested() && within(&from, to, &reads_in_zone) {
        return plan_err!("{from} cannot become {to}: cast its times to TIMESTAMPTZ");
    }
    if json::is_extraction(value) {
        json::read(value, to);
    }
    uuids::unmark(value, &from, to)?;
    read_times(value, &from, to);
    uuids::read(value, &from, to, if is_lenient { Otherwise::Null } else { Otherwise::Fail })?;
    bytes::read(value, &from, to)?;
    bytes::spell(value, &from, to);
    if within(&from, to, &makes_decimal) {
        if is_lenient && from.is_nested() {
            **value = cast(std::mem::take(value), loosened(&from));
        }
        **value = Decimals { to: to.clone(), is_lenient }.of([std::mem::take(&mut **value)]);
    }
    if within(&from, to, &may_overflow) {
        return Ok(ToFloat { to: to.clone(), is_lenient }.of([std::mem::take(&mut **value)]));
    }
    match (&from, to) {
        (Interval(_), Duration(unit)) => **value = to_duration(value, *unit, Months::Refused),
        (_, Duration(_) | Interval(_) | Time32(_) | Time64(_)) if from.is_string() => {
            **value = WithUnits { is_lenient }.of([std::mem::take(&mut **value)]);
        }
        _ if item_of(&from).is_some() && to.is_string() => {
            **value = Spelt.of([std::mem::take(&mut **value)]);
        }
        _ if from.is_decimal() && to.is_floating() => convert(value, &from, to)?,
        _ => {
            if let Some(utc) = in_utc(to).filter(|_| reads_in_zone(&from, to)) {
                **value = recast(std::mem::take(value), utc);
            }
        }
    }
    Ok(expr)
}

/// Makes decimals of the floats in a value as `append` does, so that a float names one key in both.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Decimals {
    /// The type that the whole value is cast to.
    to: DataType,
    is_lenient: bool,
}

impl Kernel for Decimals {
    const NAME: &str = "decimals";

    fn gives(&self, given: &[DataType]) -> DataType {
        self.tried_on(&given[0])
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let convert = |values: &ArrayRef| {
            change_toward(values, &self.to, makes_decimal, &|floats, to| {
                Ok(to_decimals(floats, to, self.is_lenient)?)
            })
        };
        // The float that does not fit may be in no row.
        convert(&arguments[0]).or_else(|_| convert(&visible(&arguments[0])?))
    }
}

/// A copy with nothing of what lies under a null, or beyond a slice.
fn visible(values: &ArrayRef) -> Result<ArrayRef> {
    let copy = take(values, &UInt64Array::from_iter_values(0..values.len() as u64), None)?;
    let hidden = match copy.data_type() {
        Struct(_) => copy.nulls().cloned(),
        DataType::FixedSizeList(_, length) => copy.nulls().map(|it| it.expand(*length as usize)),
        _ => None,
    };
    let data = copy.to_data();
    let parts = data
        .child_data()
        .iter()
        .map(|part| Ok(visible(&masked(&make_array(part.clone()), hidden.as_ref())?)?.to_data()));
    let parts = parts.collect::<Result<_>>()?;
    Ok(make_array(data.into_builder().child_data(parts).build()?))
}

/// Readies the texts in a value for the dates and the timestamps that a cast makes of them.
pub fn read_times(value: &mut Expr, from: &DataType, to: &DataType) {
    days::prepare(value, from, to);
    zones::prepare(value, from, to);
}

/// Casts a value in place. A decimal literal becomes the float that it spells, which DataFusion's
/// cast can miss by a digit.
pub fn convert(value: &mut Expr, from: &DataType, to: &DataType) -> Result<()> {
    *value = match value.as_literal() {
        _ if from == to => return Ok(()),
        Some(literal) if from.is_decimal() && to.is_floating() => {
            lit(ScalarValue::try_from_array(&conform::cast(&literal.to_array()?, to)?, 0)?)
        }
        _ => cast(std::mem::take(value), to.clone()),
    };
    Ok(())
}

/// Refuses a cast that DataFusion has added by itself, if it would change what a value means.
pub fn check_unasked(from: &DataType, to: &DataType) -> Result<()> {
    if within(from, to, &|from, to| from.is_floating() && to.is_decimal()) {
        plan_err!("a float would be rounded to meet a decimal: cast one to the other's type")
    } else if within(from, to, &is_number_and_time) {
        plan_err!("a number cannot stand for a {to}: a date needs quotes, as in '2027-01-09'")
    } else if to.is_nested() && within(from, to, &|from, to| is_number_and_time(to, from)) {
        plan_err!("{from} cannot stand for numbers: use extract(epoch ...)")
    } else if within(from, to, &|from, to| matches!((from, to), (Duration(_), Interval(_)))) {
        plan_err!("a duration cannot meet an interval here")
    } else if within(from, to, &|from, to| from.is_string() && matches!(to, Time32(_))) {
        plan_err!("text would be cut to meet a {to}: cast it to TIME")
    } else if within(from, to, &|from, to| shares_field(from, to) && drops_field(from, to)) {
        plan_err!("{from} has a field that {to} lacks")
    } else {
        Ok(())
    }
}

/// Refuses such a cast of a value that goes into a list or a struct, if it makes a number of text.
/// `array_remove(zips, 0)` would drop the zeros of every '00456'.
pub fn check_part(from: &DataType, to: &DataType) -> Result<()> {
    if within(from, to, &|from, to| from.is_string() && to.is_numeric()) {
        return plan_err!("text and a number have no common type: cast one of them");
    }
    Ok(())
}

/// Arrow would take a date, text or a timestamp without a zone for the clock in the other's zone.
fn reads_in_zone(from: &DataType, to: &DataType) -> bool {
    in_utc(to).is_some() && !matches!(from, Timestamp(_, Some(_)) | DataType::Null)
}

/// Arrow would make a list of one item of `'[a, b]'`, and bytes of a number as they lie in memory.
fn is_guess(from: &DataType, to: &DataType) -> bool {
    let is_single = !from.is_null() && item_of(from).is_none();
    (is_single && item_of(to).is_some()) || (from.is_numeric() && to.is_binary())
}

/// Structs are cast by name, so a misspelt field would be lost.
fn drops_field(from: &DataType, to: &DataType) -> bool {
    let (Struct(from), Struct(to)) = (from, to) else { return false };
    from.iter().any(|field| to.find(field.name()).is_none())
}

fn shares_field(from: &DataType, to: &DataType) -> bool {
    let (Struct(from), Struct(to)) = (from, to) else { return false };
    from.iter().any(|field| to.find(field.name()).is_some())
}

fn is_number_and_time(number: &DataType, time: &DataType) -> bool {
    number.is_numeric() && time.is_temporal()
}

/// Whether a cast does something to a value, or to any part of a list or a struct.
pub fn within(from: &DataType, to: &DataType, does: &dyn Fn(&DataType, &DataType) -> bool) -> bool {
    let in_a_part = match (from, to, item_of(from).zip(item_of(to))) {
        (.., Some((from, to))) => within(from.data_type(), to.data_type(), does),
        (Struct(from), Struct(to), _) => from.iter().zip(to).any(|(by_place, to)| {
            let from = from.find(to.name()).map_or(by_place, |(_, by_name)| by_name);
            within(from.data_type(), to.data_type(), does)
        }),
        (DataType::Map(from, _), DataType::Map(to, _), _) => {
            within(from.data_type(), to.data_type(), does)
        }
        _ => false,
    };
    in_a_part || does(from, to)
}

/// Changes each part of `values` to which a cast does something, as [`within`] pairs the parts of
/// their type and of the type `to`.
pub fn change_within(
    values: &ArrayRef,
    to: &DataType,
    does: fn(&DataType, &DataType) -> bool,
    change: &dyn Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    change_toward(values, to, does, &|part, _| change(part))
}

/// The same, for a change that needs the type which the part is cast to.
pub fn change_toward(
    values: &ArrayRef,
    to: &DataType,
    does: fn(&DataType, &DataType) -> bool,
    change: &dyn Fn(&ArrayRef, &DataType) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let from = values.data_type();
    if does(from, to) {
        return change(values, to);
    } else if !within(from, to, &does) {
        return Ok(values.clone());
    }
    let data = values.to_data();
    let parts = data.child_data().iter().enumerate().map(|(at, part)| {
        let to = match (from, to) {
            (Struct(from), Struct(to)) => {
                to.find(from[at].name()).map(|(_, by_name)| by_name).or(to.get(at)).cloned()
            }
            (_, DataType::Map(entry, _)) => Some(entry.clone()),
            _ => item_of(to),
        };
        let Some(to) = to else { return Ok(part.clone()) };
        Ok(change_toward(&make_array(part.clone()), to.data_type(), does, change)?.to_data())
    });
    let parts = parts.collect::<Result<Vec<_>>>()?;
    let field = |(field, at): (&FieldRef, usize)| {
        FieldRef::new((**field).clone().with_data_type(parts[at].data_type().clone()))
    };
    let kind = match from {
        Struct(members) => Struct(members.iter().zip(0..).map(field).collect()),
        DataType::Map(entry, is_sorted) => DataType::Map(field((entry, 0)), *is_sorted),
        DataType::List(item) => DataType::List(field((item, 0))),
        DataType::LargeList(item) => DataType::LargeList(field((item, 0))),
        DataType::ListView(item) => DataType::ListView(field((item, 0))),
        DataType::LargeListView(item) => DataType::LargeListView(field((item, 0))),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(field((item, 0)), *size),
        other => other.clone(),
    };
    Ok(make_array(data.into_builder().data_type(kind).child_data(parts).build()?))
}
