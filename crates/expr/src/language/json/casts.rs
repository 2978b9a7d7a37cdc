//! Casts of JSON, which read the string `"5"` as they do `5`, and `true` as 1.
//!
//! JSON has the type of text, so a value is known for JSON by where it comes from.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::DataType;
use bigdecimal::{BigDecimal, RoundingMode};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Cast, Expr, TryCast};
use ledgerline_data::conform::cast;

use super::EXTRACT;
use super::text::Json;
use crate::language::casts::change_toward;
use crate::language::kernel::Kernel;

/// Whether this very operation gives JSON.
pub fn is_extraction(value: &Expr) -> bool {
    matches!(value, Expr::ScalarFunction(call) if call.name() == EXTRACT)
}

/// What a value that is not settled yet is picked from unchanged, by itself or as a list's items.
pub fn origins(value: &Expr) -> Vec<&Expr> {
    let (name, arguments) = match value {
        Expr::Alias(it) => return origins(&it.expr),
        Expr::Case(it) => {
            let branches = it.when_then_expr.iter().map(|(_, then)| then).chain(&it.else_expr);
            return branches.flat_map(|branch| origins(branch)).collect();
        }
        Expr::ScalarFunction(call) => (call.name(), &call.args),
        Expr::AggregateFunction(call) => (call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &call.params.args),
        _ => return vec![value],
    };
    let picked = match name {
        "coalesce" | "greatest" | "least" | "make_array" | "lag" | "lead" => arguments.len(),
        "nullif" | "array_element" | "array_slice" | "array_agg" | "min" | "max" => 1,
        "any_value" | "first_value" | "last_value" | "nth_value" => 1,
        _ => return vec![value],
    };
    arguments.iter().take(picked).flat_map(origins).collect()
}

/// Readies each value that is cast, if any of its [`origins`] `is_json`.
pub fn read_in_casts(expr: Expr, is_json: &dyn Fn(&Expr) -> bool) -> Result<Transformed<Expr>> {
    expr.transform_up(|mut part| {
        if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = &mut part
            && origins(expr).into_iter().any(is_json)
        {
            read(expr, field.data_type());
            return Ok(Transformed::yes(part));
        }
        Ok(Transformed::no(part))
    })
}

/// Readies JSON for its cast.
pub fn read(json: &mut Expr, to: &DataType) {
    if reads(&DataType::Utf8, to) {
        *json = Plain(to.clone()).of([std::mem::take(json)]);
    }
}

fn reads(from: &DataType, to: &DataType) -> bool {
    from.is_string() && !to.is_string() && !to.is_binary()
}

/// Spells JSON as a cast of text to this type expects it.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Plain(DataType);

impl Kernel for Plain {
    const NAME: &str = "from_json";

    fn gives(&self, given: &[DataType]) -> DataType {
        self.tried_on(&given[0])
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        change_toward(&arguments[0], &self.0, reads, &|texts, to| {
            let texts = cast(texts, &DataType::Utf8)?;
            let texts = texts.as_string::<i32>().iter().map(|text| plain(text?, to));
            Ok(Arc::new(StringArray::from_iter(texts)))
        })
    }
}

fn plain(text: &str, to: &DataType) -> Option<String> {
    // Plain text may be among it, as after `coalesce(doc->'day', '2027-01-01')`.
    let Ok(json) = Json::parse(text) else { return Some(text.to_owned()) };
    let (kind, text) = (json.kind(), json.as_text()?);
    let number = text.parse::<f64>().ok().filter(|it| it.is_finite() && kind != "VARCHAR");
    Some(match number {
        None if kind == "BOOLEAN" && to.is_numeric() => u8::from(text == "true").to_string(),
        Some(number) if *to == DataType::Boolean => (number != 0.0).to_string(),
        Some(number) if to.is_integer() && text.contains(['.', 'e', 'E']) => {
            whole(&text, number).unwrap_or(text)
        }
        _ => text,
    })
}

/// The nearest integer, or the even one of two, by the digits of `text`. A float has too few.
fn whole(text: &str, roughly: f64) -> Option<String> {
    // This also keeps a huge exponent, as in `1e-999999999`, from being multiplied out.
    if roughly.abs() < 0.25 {
        return Some("0".to_owned());
    }
    let whole = text.parse::<BigDecimal>().ok()?.with_scale_round(0, RoundingMode::HalfEven);
    Some(whole.to_plain_string())
}
