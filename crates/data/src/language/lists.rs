//! The nulls of a list, which are sorted last and are never found in another list.

use datafusion::common::{Result, plan_err};
use datafusion::functions_nested::expr_fn::array_compact;
use datafusion::logical_expr::{Expr, lit};

/// For an operation whose operands have come to one type.
pub fn settle(mut expr: Expr) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &mut expr else { return Ok(expr) };
    match (call.func.name(), &mut call.args[..]) {
        ("array_has_any" | "array_has_all", [_, sought]) => {
            *sought = array_compact(std::mem::take(sought));
        }
        ("array_sort", [_, order @ ..]) => {
            // DataFusion would sort each list as the first row of its batch says.
            if order.iter().any(Expr::any_column_refs) {
                return plan_err!("the order of array_sort must be a constant");
            }
            let given = order.len();
            call.args.extend(["ASC", "NULLS LAST"].into_iter().skip(given).map(lit));
        }
        _ => {}
    }
    Ok(expr)
}
