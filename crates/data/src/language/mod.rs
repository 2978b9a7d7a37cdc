//! What a SQL expression means, alike in a table's `where` and `update` and in a whole statement.
//!
//! DataFusion parses, plans and evaluates. Where its rules would give a wrong value, such as an
//! integer that wraps or an interval that is compared field by field, [`settle`] rewrites the
//! expression or refuses it. `docs/sql.md` states the rules that result.

mod arithmetic;
mod casts;
mod checked;
mod clauses;
mod depth;
mod dialect;
mod doubling;
mod floats;
mod kernel;
mod once;
mod order;
mod parse;
mod peers;
mod planner;
mod pushdown;
mod quantified;
mod sizes;
mod spans;
mod times;
mod zeros;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion, TreeNodeRewriter};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

pub use casts::{assigned, check_unasked};
pub use depth::with_parser;
pub use dialect::Ledgerline;
pub use doubling::typed_in_steps;
pub use floats::{one_nan, with_one_nan};
pub use order::sort_key;
pub use parse::{parse, tidy};
pub use peers::{Purpose, unify};
pub use planner::{session, unwound};
pub use spans::check_key;

use self::kernel::Kernel;

/// Gives a freshly planned expression its meaning, with a cast wherever a type must change.
/// An expression is settled once: the casts that this adds would be refused as a user's.
pub fn settle(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let settled = expr.transform_up(|expr| settle_operation(expr, schema).map(Transformed::yes));
    Ok(settled?.data)
}

/// Settles the topmost operation of an expression whose operands are settled already.
pub fn settle_operation(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let mut expr = casts::operands_in_utc(expr, schema)?;
    match &mut expr {
        Expr::ScalarFunction(call) if call.name() == quantified::Unsettled::NAME => {
            return quantified::settle(std::mem::take(&mut call.args), schema);
        }
        Expr::ScalarFunction(call) => {
            if let Some(ours) = times::call(call.name(), &call.args, schema)? {
                return Ok(ours);
            }
        }
        Expr::WindowFunction(call) => times::frame(&mut call.params, schema)?,
        _ => {}
    }
    let expr = match expr {
        Expr::Cast(_) | Expr::TryCast(_) => return casts::settle(expr, schema),
        Expr::Negative(_) => checked::negation(expr, schema)?,
        Expr::BinaryExpr(binary) if binary.op.is_numerical_operators() => {
            return floats::settle(coerce(arithmetic::settle(binary, schema)?, schema)?, schema);
        }
        other => peers::settle(other, schema)?,
    };
    let given = operand_types(&expr, schema)?;
    spans::check_keys(&expr, &given)?;
    let expr = coerce(expr, schema)?;
    for (from, to) in given.iter().zip(operand_types(&expr, schema)?) {
        check_unasked(from, &to)?;
    }
    let expr = zeros::settle(order::settle(expr, schema)?, schema)?;
    floats::settle(sizes::settle(once::settle(expr)?)?, schema)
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
