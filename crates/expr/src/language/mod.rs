//! What a SQL expression means, alike in a table's `where` and `update` and in a whole statement.
//!
//! DataFusion parses, plans and evaluates. Where its rules would give a wrong value, such as an
//! integer that wraps or an interval that is compared field by field, [`settle`] rewrites the
//! expression or refuses it. `spec/sql.md` states the rules that result.

mod arithmetic;
mod bytes;
mod casts;
mod checked;
mod clauses;
mod constants;
mod days;
mod depth;
mod dialect;
mod doubling;
mod floats;
mod function;
mod in_place;
pub mod json;
mod kernel;
mod keys;
mod last;
mod lists;
mod numbers;
mod once;
mod order;
mod outline;
mod parse;
mod parts;
mod patterns;
mod peers;
mod planner;
mod pulled;
mod pushdown;
mod quantified;
mod repeated;
mod sizes;
mod spans;
mod stored;
mod times;
mod unique;
mod unsorted;
mod uuids;
mod zeros;
mod zones;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion, TreeNodeRewriter};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

pub use casts::{check_part, check_unasked};
pub use depth::with_parser;
pub use dialect::Ledgerline;
pub use floats::{one_nan, with_one_nan};
pub use in_place::uncast;
pub use kernel::Kernel;
pub use keys::{computing, name_keys};
pub use last::last_touches;
pub use order::sort_key;
pub use outline::{outline, outline_of};
pub use parse::{check_size, parse, tidy, tidy_with};
pub use parts::require;
pub use peers::{Purpose, unify};
pub use planner::{session, unwound};
pub use quantified::call;
pub use repeated::{may_vary, values_may_vary};
pub use spans::check_key;
pub use stored::assigned;
pub use unique::{has_false_key, has_window_on_a_lost_key, without_false_keys, without_keys};
pub use uuids::{UuidText, may_hold_uuids};

/// Gives a freshly planned expression its meaning, with a cast wherever a type must change.
/// An expression is settled once: the casts that this adds would be refused as a user's.
pub fn settle(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let expr = json::read_in_casts(expr, &json::is_extraction)?.data;
    let settled = expr.transform_up(|expr| settle_operation(expr, schema).map(Transformed::yes));
    Ok(settled?.data)
}

/// Settles the topmost operation of an expression whose operands are settled already.
pub fn settle_operation(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let mut expr = casts::operands_in_utc(expr, schema)?;
    numbers::prepare(&mut expr, schema)?;
    parts::prepare(&mut expr, schema)?;
    match &mut expr {
        Expr::ScalarFunction(call) if call.name() == stored::Unsettled::NAME => {
            return stored::settle(call.args.remove(0), call.func.return_type(&[])?, schema);
        }
        Expr::ScalarFunction(call) if call.name() == quantified::Unsettled::NAME => {
            return quantified::settle(std::mem::take(&mut call.args), schema);
        }
        Expr::ScalarFunction(call) if call.name() == once::NullIf::NAME && call.args.len() == 2 => {
            return once::NullIf::settle(std::mem::take(&mut call.args), schema);
        }
        Expr::ScalarFunction(call) if is_cast(call) => {
            let from = call.args[0].get_type(schema)?;
            let to = Expr::ScalarFunction(call.clone()).get_type(schema)?;
            sizes::check_width(&to)?;
            casts::read_times(&mut call.args[0], &from, &to);
        }
        Expr::ScalarFunction(call) => {
            for replace in [times::call, lists::call, numbers::call] {
                if let Some(ours) = replace(call.name(), &call.args, schema)? {
                    return Ok(ours);
                }
            }
        }
        Expr::WindowFunction(call) => {
            times::frame(&mut call.params, schema)?;
            if matches!(call.fun.name(), "lag" | "lead") {
                shift(&mut call.params.args, schema)?;
            }
        }
        _ => {}
    }
    let expr = match expr {
        Expr::Cast(_) | Expr::TryCast(_) => {
            return in_place::settle(casts::settle(expr, schema)?, schema);
        }
        Expr::Negative(_) => checked::negation(expr, schema)?,
        Expr::BinaryExpr(binary) if binary.op.is_numerical_operators() => {
            return floats::settle(coerce(arithmetic::settle(binary, schema)?, schema)?, schema);
        }
        other => peers::settle(other, schema)?,
    };
    let given = operand_types(&expr, schema)?;
    spans::check_keys(&expr, &given)?;
    let expr = coerce(expr, schema)?;
    uuids::check_parameters(&expr, &given, schema)?;
    for (from, to) in given.iter().zip(operand_types(&expr, schema)?) {
        check_unasked(from, &to)?;
        uuids::check_unasked(from, &to, &given)?;
        // Such text would be read for escapes if it became bytes again.
        if from.is_binary() && to.is_string() && expr.get_type(schema)?.is_string() {
            return plan_err!("this takes text and not bytes: cast them");
        }
    }
    check_parts(&expr, &given, schema)?;
    let expr = lists::settle(patterns::settle(zones::settle(expr, schema)?), schema)?;
    let expr = zeros::settle(order::settle(in_place::settle(expr, schema)?, schema)?, schema)?;
    floats::settle(sizes::settle(once::settle(expr, schema)?)?, schema)
}

/// Checks the operands of a call that gives a list or a struct, which had the types `given`.
fn check_parts(expr: &Expr, given: &[DataType], schema: &DFSchema) -> Result<()> {
    let Expr::ScalarFunction(call) = expr else { return Ok(()) };
    if matches!(call.name(), "array_positions" | "map_extract") {
        return Ok(()); // These only compare what they cast.
    }
    for (value, from) in call.args.iter().zip(given) {
        let to = value.get_type(schema)?;
        let is_quoted = from.is_string() && uncast(value).as_literal().is_some();
        if *from != to && !is_quoted && expr.get_type(schema)?.is_nested() {
            check_part(from, &to)?;
        }
    }
    Ok(())
}

/// Whether a call does what a cast does.
fn is_cast(call: &ScalarFunction) -> bool {
    matches!(
        (call.name(), call.args.len()),
        ("to_date", 1) | ("arrow_cast" | "arrow_try_cast" | "cast_to_type" | "try_cast_to_type", 2)
    )
}

/// DataFusion's `lag` and `lead` take a null offset for 0, and cast their default by Arrow's rules.
fn shift(arguments: &mut [Expr], schema: &DFSchema) -> Result<()> {
    if arguments.get(1).map(|offset| offset.get_type(schema)).transpose()? == Some(DataType::Null) {
        return plan_err!("the offset of lag or lead cannot be null");
    }
    if let [value, _, default] = arguments
        && let kind = value.get_type(schema)?
        && (kind.is_integer()
            || kind.is_nested()
            || !kind.is_null() && default.get_type(schema)?.is_string())
    {
        *default = stored::settle(std::mem::take(default), kind, schema)?;
    }
    Ok(())
}

/// DataFusion's own coercion, of the topmost operation only.
fn coerce(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(TypeCoercionRewriter::new(schema).f_up(expr)?.data)
}

fn operand_types(expr: &Expr, schema: &DFSchema) -> Result<Vec<DataType>> {
    let mut types = Vec::new();
    expr.apply_children(|operand| {
        types.push(operand.get_type(schema)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(types)
}
