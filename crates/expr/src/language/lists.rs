//! The nulls of a list, which are sorted last and are never found in another list, and the lists
//! of which DataFusion's functions would lose a part.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListArray, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{CastOptions, cast_with_options, is_null, nullif, or};
use arrow::datatypes::{DataType, Field, TimeUnit};
use arrow::util::display::FormatOptions;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions_nested::concat::array_concat_udf;
use datafusion::functions_nested::expr_fn::{
    array_compact, array_concat, array_remove, gen_series,
};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, cast, lit,
};
use ledgerline_data::conform::{self, item_of};

use super::arithmetic::is_whole_days;
use super::casts::{change_within, timestamp};
use super::kernel::{Around, Kernel};
use super::spans::{Months, check_key, to_duration};
use super::{bytes, constants, settle_operation};

/// What a call becomes before its operands come to one type, if it is another.
pub fn call(name: &str, arguments: &[Expr], schema: &DFSchema) -> Result<Option<Expr>> {
    let is_list = |it: &Expr| it.get_type(schema).is_ok_and(|kind| item_of(&kind).is_some());
    match name {
        "concat" if arguments.iter().any(is_list) => {
            settle_operation(array_concat(arguments.to_vec()), schema).map(Some)
        }
        _ => Ok(None),
    }
}

/// `one || other`, which is null if either is. `array_concat` passes over a null.
pub fn joined(one: Expr, other: Expr) -> Expr {
    let mut call = ScalarFunction::new_udf(array_concat_udf(), vec![one, other]);
    Whole.wrap(&mut call);
    Expr::ScalarFunction(call)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Whole;

impl Around for Whole {
    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        constants::check(&call)?;
        let given = call.args.iter().map(|it| it.to_array(call.number_rows));
        let (given, rows) = (given.collect::<Result<Vec<_>>>()?, call.number_rows);
        let lacks_one = or(&is_null(&given[0])?, &is_null(&given[1])?)?;
        Ok(nullif(&function.invoke_with_args(call)?.into_array(rows)?, &lacks_one)?.into())
    }
}

/// For an operation whose operands have come to one type.
pub fn settle(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &mut expr else { return Ok(expr) };
    let without_nulls = |list: &mut Expr| *list = array_compact(std::mem::take(list));
    if call.name().starts_with("array_has") || call.name().starts_with("array_position") {
        for value in &mut call.args {
            if check_key(&value.get_type(schema)?).is_err() {
                *value = to_duration(value, TimeUnit::Microsecond, Months::ThirtyDays);
            }
        }
    }
    match (call.func.name(), &mut call.args[..]) {
        ("array_has_any" | "array_has_all", [_, sought]) => {
            without_nulls(sought);
            Strict.wrap(call);
        }
        ("array_has", _) => Strict.wrap(call),
        (
            "array_position" | "array_positions" | "array_replace" | "array_replace_n"
            | "array_replace_all",
            [_, sought, ..],
        ) if sought.get_type(schema)?.is_nested() => Singly.wrap(call),
        ("array_to_string", [list, ..]) => bytes::spell_all(list, schema)?,
        ("array_distinct" | "array_intersect", [list, ..]) => without_nulls(list),
        // DataFusion would take whatever lies under a null list for items.
        ("flatten", [lists]) if holds_lists(&lists.get_type(schema)?) => without_nulls(lists),
        ("array_sort", [_, order @ ..]) => {
            // DataFusion would sort each list as the first row of its batch says.
            if order.iter().any(Expr::any_column_refs) {
                return plan_err!("the order of array_sort must be a constant");
            }
            let given = order.len();
            call.args.extend(["ASC", "NULLS LAST"].into_iter().skip(given).map(lit));
        }
        // Of dates, DataFusion drops a step's hours, and ends a `range` a whole step early.
        (name @ ("range" | "generate_series"), [start, stop, step])
            if start.get_type(schema)? == DataType::Date32 =>
        {
            if !is_whole_days(step) {
                for end in [start, stop] {
                    *end = cast(std::mem::take(end), timestamp(TimeUnit::Nanosecond, false));
                }
            } else if name == "range" {
                let series = gen_series(start.clone(), stop.clone(), step.clone());
                return Ok(array_remove(settle_operation(series, schema)?, stop.clone()));
            }
        }
        _ => {}
    }
    Ok(expr)
}

fn holds_lists(kind: &DataType) -> bool {
    item_of(kind).is_some_and(|item| item_of(item.data_type()).is_some())
}

/// Seeks a nested item with each in a list of its own, which is never null. DataFusion passes over
/// a null item, and takes a null that is sought for what lies under it, such as an empty list.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Singly;

impl Around for Singly {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        constants::check(&call)?;
        let rows = call.number_rows;
        let lists = call.args[0].to_array(rows)?;
        let Some(lists) = lists.as_list_opt() else { return function.invoke_with_args(call) };
        let lists = with_items(lists, singles(lists.values().clone()));
        let (wanted, kind) = (call.return_type().clone(), lists.data_type().clone());
        let replaces = function.name().starts_with("array_replace");
        call.args[0] = lists.into();
        for item in &mut call.args[1..=1 + usize::from(replaces)] {
            *item = singles(item.to_array(rows)?).into();
        }
        if !replaces {
            return function.invoke_with_args(call);
        }
        call.return_field = Field::new("", kind, true).into();
        let lists = function.invoke_with_args(call)?.into_array(rows)?;
        let singles = lists.as_list::<i32>().values().as_list::<i32>();
        let items = singles.values().slice(singles.offsets()[0] as usize, singles.len());
        Ok(conform::cast(&with_items(lists.as_list(), items), &wanted)?.into())
    }
}

fn singles(items: ArrayRef) -> ArrayRef {
    let item = Field::new_list_field(items.data_type().clone(), true).into();
    Arc::new(ListArray::new(item, OffsetBuffer::from_repeated_length(1, items.len()), items, None))
}

fn with_items(lists: &ListArray, items: ArrayRef) -> ArrayRef {
    let item = Field::new_list_field(items.data_type().clone(), true).into();
    Arc::new(ListArray::new(item, lists.offsets().clone(), items, lists.nulls().cloned()))
}

/// A test that is unknown if an argument is null. DataFusion's is false beside an empty list.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Strict;

impl Around for Strict {
    /// `array_has` of a constant becomes an `IN`, which skips files.
    fn may_simplify(&self, arguments: &[Expr]) -> bool {
        matches!(&arguments[0], Expr::Literal(ScalarValue::List(list), _) if list.value_length(0) > 0)
    }

    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (rows, mut nulls) = (call.number_rows, None);
        for argument in &call.args {
            match argument {
                ColumnarValue::Scalar(one) if one.is_null() => {
                    return Ok(ColumnarValue::Scalar(None::<bool>.into()));
                }
                ColumnarValue::Scalar(_) => {}
                ColumnarValue::Array(all) => {
                    nulls = NullBuffer::union(nulls.as_ref(), all.logical_nulls().as_ref());
                }
            }
        }
        // The others copy a constant list for each row.
        if function.name() != "array_has_any" && matches!(call.args[0], ColumnarValue::Scalar(_)) {
            constants::check(&call)?;
        }
        let found = function.invoke_with_args(call)?;
        let Some(nulls) = nulls else { return Ok(found) };
        let (found, unknown) = found.into_array(rows)?.as_boolean().clone().into_parts();
        let nulls = NullBuffer::union(Some(&nulls), unknown.as_ref());
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(found, nulls))))
    }
}

/// A list as text. Arrow's cast spells a null as nothing, so that `[NULL]` would be `[]`, and
/// quotes no text, so that `['a, b']` would be two.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Spelt;

impl Kernel for Spelt {
    const NAME: &str = "spelt";

    fn gives(&self, _: &[DataType]) -> DataType {
        DataType::Utf8
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let format_options = FormatOptions::default().with_null("NULL");
        let options = CastOptions { safe: false, format_options };
        let is_text = |kind: &DataType, _: &DataType| kind.is_string();
        let mut lists = bytes::all_spelt(&arguments[0])?;
        if let Some(item) = item_of(lists.data_type()) {
            lists = conform::cast(&lists, &DataType::List(item))?; // Arrow spells no fixed list.
        }
        let lists = change_within(&lists, lists.data_type(), is_text, &|texts| {
            let texts = conform::cast(texts, &DataType::Utf8)?;
            let texts = texts.as_string::<i32>().iter().map(|text| text.map(quoted));
            Ok(Arc::new(StringArray::from_iter(texts)))
        })?;
        Ok(cast_with_options(&lists, &DataType::Utf8, &options)?)
    }
}

/// In quotes, if it could be taken for anything but one text.
fn quoted(item: &str) -> String {
    let is_plain = !item.is_empty()
        && item.trim_ascii() == item
        && !item.eq_ignore_ascii_case("null")
        && !item.contains(['"', '\'', '(', ')', ',', ':', '=', '[', ']', '{', '}']);
    match is_plain {
        true => item.to_owned(),
        false => format!("'{}'", item.replace('\\', r"\\").replace('\'', r"\'")),
    }
}
