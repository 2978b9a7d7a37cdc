//! What is done to an expression last, once the optimiser has merged steps and folded constants.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::{constants, doubling};

/// Readies an expression for being compiled.
pub fn last_touches(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    doubling::typed_in_steps(expr)?.transform_data(|expr| match has_large_constant(&expr)? {
        true => constants::guarded(expr, schema),
        false => Ok(Transformed::no(expr)),
    })
}

fn has_large_constant(expr: &Expr) -> Result<bool> {
    expr.exists(|it| Ok(constants::is_large(it)))
}

/// Does so in a whole plan.
#[derive(Debug)]
pub struct LastTouches;

impl OptimizerRule for LastTouches {
    fn name(&self) -> &str {
        "last_touches"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        // The cells of `VALUES` each make one row.
        let has_rows = !plan.inputs().is_empty();
        let rewrite = |expr: Expr| {
            if !(expr.exists(doubling::is_long_run)? || has_rows && has_large_constant(&expr)?) {
                return Ok(Transformed::no(expr));
            }
            let name = names.save(&expr);
            Ok(last_touches(expr, &schema)?.update_data(|expr| name.restore(expr)))
        };
        plan.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(rewrite),
            _ => rewrite(expr),
        })
    }
}
