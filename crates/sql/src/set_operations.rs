//! `EXCEPT ALL` and `INTERSECT ALL`, which count how often each row occurs.
//!
//! DataFusion plans them as joins that only ask whether a row occurs at all. So the copies of each
//! row are numbered on both sides, and the number joins the key: a second copy meets only a second.

use std::sync::Arc;

use datafusion::common::{NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Distinct, Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder, ident,
};
use ledgerline_expr::language::sort_key;

/// Whether a join is an `EXCEPT` or an `INTERSECT`. No other is planned with nulls that are equal.
pub fn is_one(join: &Join) -> bool {
    join.null_equality == NullEquality::NullEqualsNull
}

/// Leaves any other plan as it is. Without `ALL`, the left side is distinct.
pub fn count_duplicates(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut join = match plan {
        LogicalPlan::Join(join)
            if is_one(&join) && !matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_))) =>
        {
            join
        }
        other => return Ok(other),
    };
    let columns = join.schema.columns();
    let (left_keys, right_keys) = join.on.iter().cloned().unzip();
    join.left = numbered(join.left, left_keys, "@left copy")?;
    join.right = numbered(join.right, right_keys, "@right copy")?;
    join.on.push((ident("@left copy"), ident("@right copy")));
    LogicalPlanBuilder::new(LogicalPlan::Join(join).recompute_schema()?).project(columns)?.build()
}

fn numbered(rows: Arc<LogicalPlan>, mut keys: Vec<Expr>, name: &str) -> Result<Arc<LogicalPlan>> {
    keys.iter_mut().try_for_each(|key| sort_key(key, rows.schema()))?;
    let number = row_number().partition_by(keys).build()?.alias(name);
    LogicalPlanBuilder::new_from_arc(rows).window([number])?.build().map(Arc::new)
}
