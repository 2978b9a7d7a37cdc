//! Spares a change the reading of its whole table, when it joins that table on the whole key.
//!
//! The other side of the join is run first and kept, so that the keys which are looked up in the
//! key index are exactly those that the join will meet, even if that side draws them at random.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::Schema;
use datafusion::common::DFSchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan, TableScan, TableScanBuilder};
use futures::TryStreamExt;
use ledgerline::{Result, TableView};
use ledgerline_data::{KeyCollector, Keys, Shape, arrow_type};
use ledgerline_expr::column_of;

use crate::change::TARGET;
use crate::edits::WithIds;
use crate::engine::Engine;
use crate::{failed, invalid};

/// If the other side is larger than this, the plan is left as it is.
const MOST_ROWS: usize = 1 << 20;
const MOST_BYTES: usize = 256 << 20;

/// A join that drops each row of the target whose key the other side does not give.
struct KeyJoin<'a> {
    other_side: &'a LogicalPlan,
    /// For each column of the key, what it must equal.
    values: Vec<&'a Expr>,
}

/// An optimized plan with the same result, which reads from `view` only the rows that it joins.
/// None if the index cannot help.
pub async fn narrow(
    plan: &LogicalPlan,
    view: &TableView,
    engine: &Engine,
) -> Result<Option<LogicalPlan>> {
    if !view.may_have_index() {
        return Ok(None);
    }
    let plan = engine.optimize(plan).await?;
    let (mut node, shape) = (&plan, view.shape());
    while let [input] = node.inputs()[..] {
        node = input;
    }
    let LogicalPlan::Join(join) = node else { return Ok(None) };
    let Some(by_key) = KeyJoin::of(join, shape) else {
        return Ok(None);
    };
    let Some(rows) = collect(by_key.other_side, engine).await? else { return Ok(None) };
    let keys = by_key.keys(&rows, shape, engine)?;
    let target = WithIds::new(&view.narrowed(keys.hashes(), keys.filter()).await?);
    let target = provider_as_source(Arc::new(target));

    let other_side = by_key.other_side.clone();
    let kept = scan_of(rows, other_side.schema())?;
    let replaced = plan.transform_down(|node| {
        Ok(match node {
            LogicalPlan::TableScan(scan) if scan.table_name.table() == TARGET => {
                Transformed::yes(LogicalPlan::TableScan(TableScan {
                    source: target.clone(),
                    ..scan
                }))
            }
            node if node == other_side => Transformed::yes(kept.clone()),
            node => Transformed::no(node),
        })
    });
    replaced.map(|replaced| Some(replaced.data)).map_err(failed)
}

impl<'a> KeyJoin<'a> {
    fn of(join: &'a Join, shape: &Shape) -> Option<Self> {
        use JoinType::{Inner, Left, LeftSemi, Right, RightSemi};
        let pairs = join.on.iter();
        let (other_side, pairs): (_, Vec<_>) = match join.join_type {
            Inner | Right | LeftSemi | RightSemi if is_target(&join.left) => {
                (&join.right, pairs.map(|(left, right)| (left, right)).collect())
            }
            Inner | Left | LeftSemi | RightSemi if is_target(&join.right) => {
                (&join.left, pairs.map(|(left, right)| (right, left)).collect())
            }
            _ => return None,
        };
        let values = shape.key().map(|field| {
            let is_it = |mine| column_of(shape, mine).is_some_and(|column| column.id == field.id);
            pairs.iter().find(|(mine, value)| is_it(mine) && !value.is_volatile()).map(|it| it.1)
        });
        Some(Self { other_side, values: values.collect::<Option<_>>()? })
    }

    /// A value that is null, or out of its column's range, is no row's key.
    fn keys(&self, rows: &[RecordBatch], shape: &Shape, engine: &Engine) -> Result<Keys> {
        let compile = |value: &&Expr| engine.compile(value, self.other_side.schema());
        let values = self.values.iter().map(compile).collect::<Result<Vec<_>>>()?;
        let mut keys = KeyCollector::new(shape)?;
        for batch in rows {
            let mut columns = Vec::new();
            for (field, value) in shape.key().zip(&values) {
                let given = value.evaluate(batch).and_then(|it| it.into_array(batch.num_rows()));
                let column = cast(&given.map_err(failed)?, &arrow_type(&field.kind));
                columns.push((&field.name, column.map_err(invalid)?));
            }
            let all = RecordBatch::try_from_iter(columns).map_err(invalid)?;
            let is_whole = |row| Some(all.columns().iter().all(|column| column.is_valid(row)));
            let whole = filter_record_batch(&all, &(0..all.num_rows()).map(is_whole).collect());
            keys.add(shape, &whole.map_err(invalid)?)?;
        }
        Ok(keys.distinct())
    }
}

/// Whether a plan gives rows of the target, with their columns as they are.
fn is_target(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(scan) => scan.table_name.table() == TARGET,
        LogicalPlan::SubqueryAlias(alias) => is_target(&alias.input),
        LogicalPlan::Filter(filter) => is_target(&filter.input),
        LogicalPlan::Projection(projection) => {
            projection.expr.iter().all(|expr| matches!(expr, Expr::Column(_)))
                && is_target(&projection.input)
        }
        _ => false,
    }
}

/// None if there are too many rows.
async fn collect(plan: &LogicalPlan, engine: &Engine) -> Result<Option<Vec<RecordBatch>>> {
    let (mut batches, mut kept) = (engine.run_optimized(plan).await?, Vec::new());
    let (mut rows, mut bytes) = (0, 0);
    while let Some(batch) = batches.try_next().await.map_err(failed)? {
        (rows, bytes) = (rows + batch.num_rows(), bytes + batch.get_array_memory_size());
        if rows > MOST_ROWS || bytes > MOST_BYTES {
            return Ok(None);
        }
        kept.push(batch);
    }
    Ok(Some(kept))
}

/// A plan that gives some rows again, under the names that they had.
fn scan_of(rows: Vec<RecordBatch>, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    // DataFusion's plans do not always agree with their batches on what may be null.
    let given = rows.first().map_or_else(|| schema.inner().clone(), RecordBatch::schema);
    let fields = given.fields().iter().map(|field| (**field).clone().with_nullable(true));
    let table = MemTable::try_new(Schema::new(Vec::from_iter(fields)).into(), vec![rows]);
    let source = provider_as_source(Arc::new(table.map_err(failed)?));
    let bare = TableScanBuilder::new("@kept", source).with_projection(Some(Vec::new())).build();
    let projected_schema = schema.clone();
    Ok(LogicalPlan::TableScan(TableScan {
        projection: None,
        projected_schema,
        ..bare.map_err(failed)?
    }))
}
