//! `random() BETWEEN a AND b`, with one draw. DataFusion writes the value out twice.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{and_kleene, not};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Between, Expr, Operator};
use datafusion::physical_expr_common::datum::apply_cmp;

use super::kernel::Kernel;

/// For an operation whose operands have come to one type.
pub fn settle(expr: Expr) -> Result<Expr> {
    // A subquery may draw as well.
    let draws = |it: &Expr| Ok(it.is_volatile_node() || matches!(it, Expr::ScalarSubquery(_)));
    Ok(match expr {
        Expr::Between(Between { expr, negated, low, high }) if expr.exists(draws)? => {
            Within { negated }.of([*expr, *low, *high])
        }
        other => other,
    })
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
