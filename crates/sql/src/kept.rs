//! The parts of a change's plan that do not read its target, run once and kept in memory.
//!
//! Every pass then meets the same rows, even if a part draws them at random, and reads no other table.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use datafusion::catalog::TableProvider;
use datafusion::common::DFSchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{LogicalPlan, MaterializedCtePlan, TableScan, TableScanBuilder};
use futures::TryStreamExt;
use ledgerline::Result;

use crate::change::TARGET;
use crate::engine::Engine;
use crate::failed;

/// How much may be kept.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub rows: usize,
    pub bytes: usize,
}

impl Room {
    /// The rows of a plan, which take up this room. None if they do not fit.
    pub async fn fill(
        &mut self,
        plan: &LogicalPlan,
        engine: &Engine,
    ) -> Result<Option<Vec<RecordBatch>>> {
        let (mut batches, mut kept, mut left) =
            (engine.run_optimized(plan).await?, Vec::new(), *self);
        while let Some(batch) = batches.try_next().await.map_err(failed)? {
            let rows = left.rows.checked_sub(batch.num_rows());
            let bytes = left.bytes.checked_sub(ledgerline_data::weight(&batch) as usize);
            let Some((rows, bytes)) = rows.zip(bytes) else {
                // What comes next is likely to be the same rows.
                self.rows = 0;
                return Ok(None);
            };
            left = Self { rows, bytes };
            kept.push(batch);
        }
        *self = left;
        Ok(Some(kept))
    }
}

/// The scans of the table with this name, in a plan or in its subqueries.
pub fn scans_of(plan: &LogicalPlan, table: &str) -> Vec<TableScan> {
    let mut found = Vec::new();
    let _ = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && scan.table_name.table() == table
        {
            found.push(scan.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// The largest parts of a plan that do not read its target. Those of its subqueries are among them.
pub fn sides(plan: &LogicalPlan) -> Vec<LogicalPlan> {
    let mut found = Vec::new();
    let _ = plan.apply_with_subqueries(|node| {
        if matches!(node, LogicalPlan::Subquery(_)) || !scans_of(node, TARGET).is_empty() {
            return Ok(TreeNodeRecursion::Continue);
        }
        found.push(node.clone());
        Ok(TreeNodeRecursion::Jump)
    });
    // One may equal a part of another, which could no longer be found once that part was replaced.
    found.sort_by_cached_key(|side| Reverse(steps_of(side)));
    found
}

fn steps_of(plan: &LogicalPlan) -> usize {
    let mut steps = 0;
    let _ = plan.apply_with_subqueries(|_| {
        steps += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    steps
}

/// Whether a part can be run by itself: it needs no outer row, and no subquery that is named outside it.
pub fn stands_alone(part: &LogicalPlan) -> bool {
    let (mut named, mut is_whole) = (BTreeSet::new(), !crate::correlated::reads_outside(part));
    let _ = part.apply_with_subqueries(|node| {
        match node {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(it)) => drop(named.insert(it.id)),
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(it)) => {
                is_whole &= named.contains(&it.id);
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    is_whole
}

/// A plan with one part in the place of another.
pub fn replace(plan: LogicalPlan, part: &LogicalPlan, by: &LogicalPlan) -> Result<LogicalPlan> {
    let swap = |node: LogicalPlan| -> Planned<_> {
        let is_it = node == *part;
        let next = if is_it { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue };
        Ok(Transformed::new(if is_it { by.clone() } else { node }, is_it, next))
    };
    Ok(plan.transform_down_with_subqueries(swap).map_err(failed)?.data)
}

/// A plan that reads another source in the place of the table with this name.
pub fn redirect(plan: LogicalPlan, table: &str, to: Arc<dyn TableProvider>) -> Result<LogicalPlan> {
    let source = provider_as_source(to);
    let redirected = plan.transform_down_with_subqueries(|node| {
        Ok(match node {
            LogicalPlan::TableScan(scan) if scan.table_name.table() == table => {
                Transformed::yes(LogicalPlan::TableScan(TableScan {
                    source: source.clone(),
                    ..scan
                }))
            }
            node => Transformed::no(node),
        })
    });
    Ok(redirected.map_err(failed)?.data)
}

/// A table of some rows. `schema` is theirs if they are none.
pub fn table_of(rows: Vec<RecordBatch>, schema: &Schema) -> Result<Arc<dyn TableProvider>> {
    // DataFusion's plans do not always agree with their batches on what may be null.
    let given = rows.first().map_or(schema, |first| first.schema_ref());
    let fields = given.fields().iter().map(|field| (**field).clone().with_nullable(true));
    let table = MemTable::try_new(Schema::new(Vec::from_iter(fields)).into(), vec![rows]);
    Ok(Arc::new(table.map_err(failed)?))
}

/// A plan that gives some rows again, under the names that their columns had.
pub fn scan_of(name: &str, rows: Vec<RecordBatch>, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let source = provider_as_source(table_of(rows, schema.inner())?);
    let name = datafusion::common::TableReference::bare(name);
    let bare = TableScanBuilder::new(name, source).with_projection(Some(Vec::new())).build();
    let projected_schema = schema.clone();
    Ok(LogicalPlan::TableScan(TableScan {
        projection: None,
        projected_schema,
        ..bare.map_err(failed)?
    }))
}
