//! The keys that an `UPDATE`, a `DELETE` or a `MERGE` names, whether or not its table has them.
//!
//! The planner has turned `IN (SELECT ...)`, `EXISTS`, `USING` and `ON` into joins. So a statement
//! names keys by the filters on its target, and by the other side of a join on the target's key.

use datafusion::logical_expr::{
    Cast, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, TableScan, TryCast, ident,
    try_cast,
};
use futures::TryStreamExt;
use ledgerline::Result;
use ledgerline_data::{NamedKeys, Shape, arrow_type};

use crate::change::TARGET;
use crate::engine::Engine;
use crate::failed;

/// Their hashes. This runs the other side of each such join once more.
pub async fn named_keys(
    plan: &LogicalPlan,
    alias: &str,
    shape: &Shape,
    engine: &Engine,
) -> Result<Vec<u128>> {
    let plan = engine.optimize(plan)?;
    let named = NamedKeys::new(shape, target_in(&plan).iter().flat_map(|scan| &scan.filters));
    let mut hashes = named.hashes();
    for node in nodes(&plan) {
        if let LogicalPlan::Join(join) = node
            && let Some(keys) = joined_keys(join, alias, shape)?
        {
            let mut batches = engine.run_optimized(&keys).await?;
            while let Some(rows) = batches.try_next().await.map_err(failed)? {
                hashes.extend(named.hashes_with(&rows));
            }
        }
    }
    Ok(hashes)
}

/// A query for the values that a join looks for in the target's key, under those columns' names.
fn joined_keys(join: &Join, alias: &str, shape: &Shape) -> Result<Option<LogicalPlan>> {
    let pairs = join.on.iter().map(|(left, right)| (left, right));
    let (other_side, pairs): (_, Vec<_>) = match join.join_type {
        JoinType::LeftAnti | JoinType::RightAnti => return Ok(None),
        _ if target_in(&join.left).is_some() => (&join.right, pairs.collect()),
        _ if target_in(&join.right).is_some() => (&join.left, pairs.map(|(l, r)| (r, l)).collect()),
        _ => return Ok(None),
    };
    let joined = shape.key().filter_map(|field| {
        let (_, value) = pairs.iter().find(|(mine, _)| is_column(mine, alias, &field.name))?;
        let value = try_cast((*value).clone(), arrow_type(&field.kind)).alias(&field.name);
        Some((value, ident(&field.name).is_not_null()))
    });
    let (values, present): (Vec<_>, Vec<_>) = joined.unzip();
    let Some(present) = present.into_iter().reduce(Expr::and) else { return Ok(None) };
    let keys = LogicalPlanBuilder::new_from_arc(other_side.clone()).project(values);
    keys.and_then(|keys| keys.filter(present)?.build()).map(Some).map_err(failed)
}

fn is_column(expr: &Expr, table: &str, name: &str) -> bool {
    match expr {
        Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) => {
            is_column(expr, table, name)
        }
        Expr::Column(column) => {
            column.name == name && column.relation.as_ref().is_some_and(|it| it.table() == table)
        }
        _ => false,
    }
}

fn target_in(plan: &LogicalPlan) -> Option<&TableScan> {
    nodes(plan).into_iter().find_map(|node| match node {
        LogicalPlan::TableScan(scan) if scan.table_name.table() == TARGET => Some(scan),
        _ => None,
    })
}

fn nodes(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    let (mut nodes, mut rest) = (Vec::new(), vec![plan]);
    while let Some(node) = rest.pop() {
        rest.extend(node.inputs());
        nodes.push(node);
    }
    nodes
}
