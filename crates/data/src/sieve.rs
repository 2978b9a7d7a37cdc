//! Conditions by which a reader may pass over rows before it fetches their other columns.
//!
//! Whoever sets a condition still tests the rows that come out. So a sieve may keep any row, and
//! does when a condition fails with an error, or has shown that it removes too few to pay.
//! Conditions may be DataFusion's dynamic filters, which a join or a top-k fills in as it runs.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::{BinaryExpr, Expr, ident, lit};
use datafusion::physical_expr::utils::{collect_columns, reassign_expr_columns};
use datafusion::physical_expr::{
    DynamicFilterTracking, PhysicalExpr, conjunction_opt, expressions as physical,
};
use datafusion::physical_expr_common::physical_expr::{is_volatile, snapshot_physical_expr};
use ledgerline_format::{Field, Filter};

use crate::prune::DEEPEST;
use crate::shape::plain_schema;
use crate::{Shape, expr, filter_for};

/// A condition is judged once it has been tried on this many rows.
const TRIAL_ROWS: u64 = 1 << 17;

type Physical = Arc<dyn PhysicalExpr>;

/// The conditions of one scan. Clones share what is learnt of them.
#[derive(Clone, Debug, Default)]
pub struct Sieve(Vec<Condition>);

#[derive(Clone, Debug)]
struct Condition {
    expr: Physical,
    is_dynamic: bool,
    score: Arc<Score>,
}

#[derive(Debug, Default)]
struct Score {
    tested: AtomicU64,
    kept: AtomicU64,
}

impl Condition {
    /// A row that a dynamic filter removes also spares the operators above the scan their work.
    fn pays(&self) -> bool {
        let (tested, kept) = (self.score.tested.load(Relaxed), self.score.kept.load(Relaxed));
        tested < TRIAL_ROWS || kept < tested / if self.is_dynamic { 2 } else { 8 }
    }

    /// The condition as it stands now.
    fn current(&self) -> Option<Physical> {
        snapshot_physical_expr(self.expr.clone()).ok()
    }
}

impl Sieve {
    /// Adds conditions, whose columns go by name. The fixed ones are judged together.
    pub fn add(&mut self, conditions: Vec<Physical>) {
        let steady = conditions.into_iter().filter(|expr| !is_volatile(expr));
        let (dynamic, fixed): (Vec<_>, Vec<_>) = steady.partition(is_dynamic);
        for expr in conjunction_opt(fixed).into_iter().chain(dynamic) {
            if self.exprs().all(|known| known != &expr) {
                self.0.push(Condition {
                    is_dynamic: is_dynamic(&expr),
                    expr,
                    score: Arc::default(),
                });
            }
        }
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Physical> {
        self.0.iter().map(|condition| &condition.expr)
    }

    /// What bounds can tell of each dynamic condition, as it stands now.
    pub fn filters(&self, shape: &Shape) -> impl Iterator<Item = Filter> {
        let dynamic = self.0.iter().filter(|it| it.is_dynamic).filter_map(Condition::current);
        dynamic.map(|expr| filter_for(shape, &logical(&expr, 0)))
    }

    /// What to test the next row group with, if anything. `fields` are the columns that are read.
    pub fn test(&self, fields: &[Field]) -> Option<Test> {
        let paying = self.0.iter().filter(|condition| condition.pays()).filter_map(|condition| {
            let expr = condition.current()?;
            let names = collect_columns(&expr).into_iter().map(|it| it.name().to_owned());
            let names = Vec::from_iter(names);
            let is_read = |name: &String| fields.iter().any(|field| field.name == *name);
            let is_usable = !names.is_empty() && names.iter().all(is_read);
            is_usable.then(|| (Condition { expr, ..condition.clone() }, names))
        });
        let (conditions, names): (Vec<_>, Vec<_>) = paying.unzip();
        let is_tested = |field: &&Field| names.iter().flatten().any(|name| *name == field.name);
        let fields = Vec::from_iter(fields.iter().filter(is_tested).cloned());
        let schema = plain_schema(&fields);
        let bound = conditions.into_iter().map(|condition| {
            let expr = reassign_expr_columns(condition.expr, &schema).ok()?;
            Some(Condition { expr, ..condition })
        });
        let conditions = bound.collect::<Option<Vec<_>>>()?;
        (!conditions.is_empty()).then_some(Test { fields, schema, conditions })
    }
}

/// Conditions that are ready for batches of just their columns.
#[derive(Debug)]
pub struct Test {
    pub fields: Vec<Field>,
    pub schema: SchemaRef,
    conditions: Vec<Condition>,
}

impl Test {
    /// Which rows to keep. Each condition sees only those that the ones before it kept.
    pub fn keep(&self, batch: &RecordBatch) -> BooleanBuffer {
        let mut keep = BooleanBuffer::new_set(batch.num_rows());
        for Condition { expr, score, .. } in self.conditions.iter().filter(|it| it.pays()) {
            let rows = filter_record_batch(batch, &BooleanArray::from(keep.clone()));
            let Ok(rows) = rows else { break };
            // A row that is dead, or that another condition is there to remove, may cause an error.
            let passed = expr::test(expr, &rows).map_or_else(
                |_| BooleanBuffer::new_set(rows.num_rows()),
                |it| it.nulls().map_or_else(|| it.values().clone(), |ok| it.values() & ok.inner()),
            );
            let kept = passed.count_set_bits();
            score.tested.fetch_add(passed.len() as u64, Relaxed);
            score.kept.fetch_add(kept as u64, Relaxed);
            keep = if passed.len() == keep.len() { passed } else { among(&keep, &passed) };
            if kept == 0 {
                break;
            }
        }
        keep
    }
}

fn is_dynamic(expr: &Physical) -> bool {
    DynamicFilterTracking::classify(expr).contains_dynamic_filter()
}

/// Those of the rows of `earlier` that `later`, which has a bit for each, keeps.
fn among(earlier: &BooleanBuffer, later: &BooleanBuffer) -> BooleanBuffer {
    let mut both = BooleanBufferBuilder::new(earlier.len());
    both.append_n(earlier.len(), false);
    earlier.set_indices().zip(later).for_each(|(row, is_kept)| both.set_bit(row, is_kept));
    both.finish()
}

/// A dynamic filter in the form that [`filter_for`] reads. Any other part becomes an unknown column.
fn logical(expr: &Physical, depth: usize) -> Expr {
    let inner = |expr: &Physical| logical(expr, depth + 1);
    let unknown = || ident("");
    if depth > DEEPEST {
        unknown()
    } else if let Some(column) = expr.downcast_ref::<physical::Column>() {
        ident(column.name())
    } else if let Some(literal) = expr.downcast_ref::<physical::Literal>() {
        lit(literal.value().clone())
    } else if let Some(it) = expr.downcast_ref::<physical::BinaryExpr>() {
        Expr::BinaryExpr(BinaryExpr::new(
            inner(it.left()).into(),
            *it.op(),
            inner(it.right()).into(),
        ))
    } else if let Some(it) = expr.downcast_ref::<physical::IsNullExpr>() {
        inner(it.arg()).is_null()
    } else if let Some(it) = expr.downcast_ref::<physical::InListExpr>() {
        inner(it.expr()).in_list(it.list().iter().map(inner).collect(), it.negated())
    } else {
        unknown()
    }
}
