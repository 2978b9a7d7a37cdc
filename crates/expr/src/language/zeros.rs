//! `-0.0` equals `0.0`. DataFusion's operators know that, but some of its functions compare bits.

use arrow::array::ArrayRef;
use datafusion::common::float_semantics::{has_float_leaf, normalize_floats};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, Operator};

use super::kernel::Kernel;
use super::parts::OneZeroKeys;

/// For an operation whose operands have come to one type.
pub fn settle(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let has_float = |value: &Expr| value.get_type(schema).is_ok_and(|kind| has_float_leaf(&kind));
    let compared: Vec<_> = match &mut expr {
        Expr::ScalarFunction(call) => match call.name() {
            "array_has" | "array_has_all" | "array_has_any" | "array_position"
            | "array_positions" | "array_remove" | "array_remove_n" | "array_remove_all"
            | "array_replace" | "array_replace_n" | "array_replace_all" => {
                call.args.iter_mut().collect()
            }
            "get_field" | "map_extract" if call.args.iter().skip(1).any(has_float) => {
                if call.args.len() == 2 {
                    call.args[0] = OneZeroKeys.of([std::mem::take(&mut call.args[0])]);
                    vec![&mut call.args[1]]
                } else {
                    call.args.iter_mut().collect()
                }
            }
            _ => Vec::new(),
        },
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
            when_then_expr.iter_mut().map(|it| &mut *it.0).chain([&mut **value]).collect()
        }
        Expr::AggregateFunction(call) if call.params.distinct => {
            let sorts = call.params.order_by.iter_mut().map(|sort| &mut sort.expr);
            sorts.chain(&mut call.params.args).collect()
        }
        Expr::WindowFunction(call) if call.params.distinct => call.params.args.iter_mut().collect(),
        _ => Vec::new(),
    };
    for value in compared.into_iter().filter(|value| has_float(value)) {
        *value = OneZero.of([std::mem::take(value)]);
    }
    Ok(expr)
}

/// Whether a condition may hold for one zero in any of these columns and not for the other. It
/// cannot if it only compares them.
pub fn tells_zeros_apart<'a>(
    condition: &Expr,
    columns: impl IntoIterator<Item = &'a Expr>,
    schema: &DFSchema,
) -> bool {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let has_float = |it: &&Expr| it.get_type(schema).is_ok_and(|kind| has_float_leaf(&kind));
    let floats = Vec::from_iter(columns.into_iter().filter(has_float));
    let tells = |step: &Expr| {
        let compares = match step {
            Expr::BinaryExpr(it) => matches!(
                it.op,
                Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom
            ),
            Expr::Between(_) | Expr::InList(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => true,
            _ => false,
        };
        let mut uses = false;
        step.apply_children(|operand| {
            uses |= floats.contains(&operand);
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(uses && !compares)
    };
    !floats.is_empty() && condition.exists(tells).unwrap_or(true)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OneZero;

impl Kernel for OneZero {
    const NAME: &str = "one_zero";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        Ok(normalize_floats(&arguments[0]))
    }
}
