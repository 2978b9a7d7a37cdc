//! The parts of lists, structs and maps: which may be null, and which key is sought.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, MapArray, StructArray, make_array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{cast, nullif};
use arrow::datatypes::DataType::{self, Date32, Duration, Map, Struct, Time32, Time64, Timestamp};
use datafusion::common::float_semantics::normalize_floats;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable};
use itertools::Itertools;
use ledgerline_data::conform::{self, item_of};
use ledgerline_data::loosened;
use ledgerline_data::uuids::BYTES;

use super::casts::{self, convert, in_utc, move_to_utc, within};
use super::kernel::Kernel;
use super::uuids::{self, Otherwise};
use super::{is_cast, stored};

/// For a call whose arguments have yet to come to one type.
pub fn prepare(expr: &mut Expr, schema: &DFSchema) -> Result<()> {
    let Expr::ScalarFunction(call) = expr else { return Ok(()) };
    let keeps_types = is_cast(call) || matches!(call.name(), "arrow_typeof" | "get_field");
    if let ("get_field" | "map_extract", [map, sought]) = (call.func.name(), &mut call.args[..]) {
        seek(map, sought, schema)
    } else if keeps_types {
        Ok(())
    } else {
        call.args.iter_mut().try_for_each(|value| loosen(value, schema))
    }
}

/// Lets any part of a value be null.
pub fn loosen(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    let kind = value.get_type(schema)?;
    if loosened(&kind) != kind {
        *value = Loose.of([std::mem::take(value)]);
    }
    Ok(())
}

/// Requires again the parts of a value that `to` requires, if its type differs in nothing else.
pub fn require(value: &mut Expr, to: &DataType, schema: &DFSchema) -> Result<()> {
    let kind = value.get_type(schema)?;
    if kind != *to && loosened(&kind) == loosened(to) {
        loosen(value, schema)?;
        *value = stored::settle(std::mem::take(value), to.clone(), schema)?;
    } else if kind == BYTES {
        *value = uuids::Unmarked.of([std::mem::take(value)]);
    }
    Ok(())
}

/// The same values, with no part required. DataFusion cannot mix required parts with others, and
/// takes the nulls that lie under a null for a breach.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Loose;

impl Kernel for Loose {
    const NAME: &str = "loose";

    fn gives(&self, given: &[DataType]) -> DataType {
        loosened(&given[0])
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        Ok(make_array(loose(arguments[0].to_data())?))
    }
}

fn loose(data: ArrayData) -> Result<ArrayData> {
    let kind = loosened(data.data_type());
    if kind == *data.data_type() {
        return Ok(data);
    }
    let each = |data: &ArrayData| data.child_data().iter().cloned().map(loose).try_collect();
    let parts = match &kind {
        Map(entry, _) => {
            let pairs = data.child_data()[0].clone();
            let halves = each(&pairs)?;
            let pairs = pairs.into_builder().data_type(entry.data_type().clone());
            vec![pairs.child_data(halves).build()?]
        }
        _ => each(&data)?,
    };
    Ok(data.into_builder().data_type(kind).child_data(parts).build()?)
}

/// Brings a map's keys and what is sought there to one type. DataFusion would find 1 for 1.5.
fn seek(map: &mut Expr, sought: &mut Expr, schema: &DFSchema) -> Result<()> {
    let Map(entry, _) = map.get_type(schema)? else { return Ok(()) };
    let Struct(pair) = entry.data_type() else { return Ok(()) };
    let (from, to) = (sought.get_type(schema)?, pair[0].data_type());
    let sorts: [fn(&DataType) -> bool; 4] = [
        DataType::is_numeric,
        |kind| matches!(kind, Date32 | Timestamp(..)),
        |kind| matches!(kind, Time32(_) | Time64(_)),
        |kind| matches!(kind, Duration(_)),
    ];
    let is_alike = from.is_nested() && from.equals_datatype(to) && !within(&from, to, &reorders);
    let is_same = from == *to || is_alike;
    let is_parsed = from.is_string() && !to.is_nested();
    if from.is_string() && *to == BYTES {
        uuids::read(sought, &from, to, Otherwise::Fail)
    } else if is_same || from.is_null() || is_parsed || from.is_binary() && to.is_binary() {
        Ok(())
    } else if from.is_nested() && !within(&from, to, &may_change) {
        loosen(sought, schema)?;
        let key = Cast::new(Box::new(std::mem::take(sought)), loosened(to));
        *sought = casts::settle(Expr::Cast(key), schema)?;
        if loosened(to) == *to { Ok(()) } else { loosen(map, schema) }
    } else if from.is_numeric() && !from.is_floating() && to.is_floating() {
        convert(sought, &from, to)
    } else if from.is_floating() && to.is_numeric() && !to.is_floating() {
        *map = FloatKeys(from).of([std::mem::take(map)]);
        Ok(())
    } else if sorts.iter().any(|is| is(&from) && is(to)) {
        move_to_utc(sought, &from);
        *sought = Exactly(to.clone()).of([std::mem::take(sought)]);
        Ok(())
    } else {
        plan_err!("the keys of this map are {to}: cast the {from} to that")
    }
}

/// DataFusion compares a key's fields by their places, whatever their names.
fn reorders(from: &DataType, to: &DataType) -> bool {
    let (Struct(from), Struct(to)) = (from, to) else { return false };
    from.iter().enumerate().any(|(at, field)| to.find(field.name()).is_some_and(|it| it.0 != at))
}

/// Whether a cast could give another value. Its parts are judged by themselves.
fn may_change(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::Null, _) | (Struct(_), Struct(_)) => false,
        _ if from.is_integer() && to.is_numeric() || from.is_string() && to.is_string() => false,
        _ => from != to && item_of(from).and(item_of(to)).is_none(),
    }
}

/// The same values in another type, and null where that has no such value.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Exactly(DataType);

impl Kernel for Exactly {
    const NAME: &str = "exactly";

    fn gives(&self, _: &[DataType]) -> DataType {
        self.0.clone()
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let given = normalize_floats(&arguments[0]);
        let near = cast(&given, in_utc(&self.0).as_ref().unwrap_or(&self.0))?;
        let back = cast(&near, given.data_type())?;
        Ok(cast(&nullif(&near, &distinct(&back, &given)?)?, &self.0)?)
    }
}

/// A map with its keys as floats, as `=` takes them. Many decimals equal one float, so no cast of
/// the float would find each.
#[derive(Debug, PartialEq, Eq, Hash)]
struct FloatKeys(DataType);

impl Kernel for FloatKeys {
    const NAME: &str = "float_keys";

    fn gives(&self, given: &[DataType]) -> DataType {
        let Map(entry, is_sorted) = &given[0] else { return given[0].clone() };
        let Struct(pair) = entry.data_type() else { return given[0].clone() };
        let key = pair[0].as_ref().clone().with_data_type(self.0.clone());
        let pair = Struct([key.into(), pair[1].clone()].into());
        Map(entry.as_ref().clone().with_data_type(pair).into(), *is_sorted)
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let (map, kind) = (arguments[0].as_map(), self.gives(&[arguments[0].data_type().clone()]));
        let Map(entry, _) = &kind else { return Ok(arguments[0].clone()) };
        let halves = vec![conform::cast(map.keys(), &self.0)?.to_data(), map.values().to_data()];
        let pairs = map.entries().to_data().into_builder().data_type(entry.data_type().clone());
        let pairs = pairs.child_data(halves).build()?;
        let data = map.to_data().into_builder().data_type(kind).child_data(vec![pairs]);
        Ok(make_array(data.build()?))
    }
}

/// A map with `0.0` for a key of `-0.0`. Its values are as they were.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct OneZeroKeys;

impl Kernel for OneZeroKeys {
    const NAME: &str = "one_zero_keys";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let Some(map) = arguments[0].as_map_opt() else { return Ok(arguments[0].clone()) };
        let (entry, offsets, pairs, nulls, is_sorted) = map.clone().into_parts();
        let (fields, mut halves, _) = pairs.into_parts();
        halves[0] = normalize_floats(&halves[0]);
        let pairs = StructArray::try_new(fields, halves, None)?;
        Ok(Arc::new(MapArray::try_new(entry, offsets, pairs, nulls, is_sorted)?))
    }
}
