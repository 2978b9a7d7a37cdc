//! `BETWEEN` and `coalesce`, with each operand computed once.
//!
//! DataFusion writes the value out twice. Then `random() BETWEEN a AND b` draws twice, and an
//! expression that nests them doubles at each level.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{and_kleene, is_not_null, not};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::functions::core::expr_fn;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Between, Expr, Operator};
use datafusion::physical_expr_common::datum::apply_cmp;

use super::kernel::Kernel;

/// So many of them, one within the other, are left to DataFusion.
const MOST_NESTED: usize = 3;
/// More are, if a fallback might fail: only DataFusion's form computes none that is not needed.
const MOST_NESTED_IF_COMPUTED: usize = 6;

/// For an operation whose operands have come to one type.
pub fn settle(expr: Expr) -> Result<Expr> {
    // A subquery may draw as well.
    let draws = |it: &Expr| Ok(it.is_volatile_node() || matches!(it, Expr::ScalarSubquery(_)));
    Ok(match expr {
        Expr::Between(Between { expr, negated, low, high })
            if expr.exists(draws)? || nested(&expr)? >= MOST_NESTED =>
        {
            Within { negated }.of([*expr, *low, *high])
        }
        Expr::ScalarFunction(call) if is_coalesce(call.name()) => coalesce(call)?,
        other => other,
    })
}

fn is_coalesce(function: &str) -> bool {
    matches!(function, "coalesce" | "nvl")
}

/// One that is directly within another joins it, which keeps a value from being computed unless
/// it is needed.
fn coalesce(mut call: ScalarFunction) -> Result<Expr> {
    let (mut values, mut deepest) = (Vec::new(), 0);
    for value in std::mem::take(&mut call.args) {
        match value {
            Expr::ScalarFunction(inner) if is_coalesce(inner.name()) => values.extend(inner.args),
            other => values.push(other),
        }
    }
    for value in values.iter().rev().skip(1) {
        deepest = deepest.max(nested(value)?);
    }
    let is_computed = |it: &Expr| it.as_literal().is_none() && it.try_as_col().is_none();
    let is_any_computed = values.iter().skip(1).any(is_computed);
    let most = if is_any_computed { MOST_NESTED_IF_COMPUTED } else { MOST_NESTED };
    Ok(if deepest < most { expr_fn::coalesce(values) } else { FirstKnown.of(values) })
}

/// How many of them lie one within the other.
fn nested(expr: &Expr) -> Result<usize> {
    let mut deepest = 0;
    expr.apply_children(|operand| {
        deepest = deepest.max(nested(operand)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    let is_one = match expr {
        Expr::ScalarFunction(call) => is_coalesce(call.name()),
        other => matches!(other, Expr::Between(_)),
    };
    Ok(deepest + usize::from(is_one))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FirstKnown;

impl Kernel for FirstKnown {
    const NAME: &str = "first_known";

    fn gives(&self, given: &[DataType]) -> DataType {
        given[0].clone()
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let or = |known: ArrayRef, next: &ArrayRef| Ok(zip(&is_not_null(&known)?, &known, next)?);
        arguments[1..].iter().try_fold(arguments[0].clone(), or)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Within {
    negated: bool,
}

impl Kernel for Within {
    const NAME: &str = "between";

    fn gives(&self, _: &[DataType]) -> DataType {
        DataType::Boolean
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let (value, rows) = (arguments[0].clone().into(), arguments[0].len());
        let test =
            |op, end: &ArrayRef| apply_cmp(op, &value, &end.clone().into())?.into_array(rows);
        let (above, below) =
            (test(Operator::GtEq, &arguments[1])?, test(Operator::LtEq, &arguments[2])?);
        let within = and_kleene(above.as_boolean(), below.as_boolean())?;
        Ok(Arc::new(if self.negated { not(&within)? } else { within }))
    }
}
