//! A recursive `UNION` gives each row once.
//!
//! DataFusion numbers the rows that it has seen, and takes a row for new if its number is the
//! highest so far. But one that hashes like another, as `(1, 2, NULL)` does like `(1, NULL, 2)`, is
//! numbered last, and the new rows after it would be lost. So it runs a `UNION ALL`, of terms that
//! are sifted here.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::StreamExt;

type Plan = Arc<dyn ExecutionPlan>;

/// An operator to put in place of this one, if it is such a union.
pub fn sifted(node: &Plan) -> Option<Plan> {
    let is_distinct = node.downcast_ref::<RecursiveQueryExec>()?.is_distinct();
    is_distinct.then(|| Arc::new(Sifted { input: node.clone(), seen: None }) as _)
}

/// The whole union, or one of its terms.
struct Sifted {
    input: Plan,
    /// What the terms of one run share. The whole has none, since each run starts afresh.
    seen: Option<Arc<Mutex<Seen>>>,
}

impl Sifted {
    fn union_all(&self, context: &TaskContext) -> Result<RecursiveQueryExec> {
        let Some(union) = self.input.downcast_ref::<RecursiveQueryExec>() else {
            return internal_err!("no recursive query");
        };
        let seen = Arc::new(Mutex::new(Seen {
            rows: new_group_values(union.schema(), &GroupClustering::None)?,
            memory: MemoryConsumer::new("RecursiveQueryHashTable").register(context.memory_pool()),
        }));
        let [first, next] = [union.static_term(), union.recursive_term()]
            .map(|term| Arc::new(Self { input: term.clone(), seen: Some(seen.clone()) }));
        RecursiveQueryExec::try_new(union.name().into(), union.schema(), first, next, false)
    }
}

struct Seen {
    rows: Box<dyn GroupValues>,
    memory: MemoryReservation,
}

impl Seen {
    fn new_rows(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (before, mut numbers) = (self.rows.len(), Vec::new());
        self.rows.intern(batch.columns(), &mut numbers)?;
        self.memory.try_resize(self.rows.size())?;
        let mut is_owed = vec![true; self.rows.len() - before];
        let is_new = numbers.iter().map(|number| {
            number.checked_sub(before).is_some_and(|at| std::mem::take(&mut is_owed[at]))
        });
        Ok(filter_record_batch(batch, &BooleanArray::from(Vec::from_iter(is_new)))?)
    }
}

impl fmt::Debug for Sifted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple(self.name()).field(&self.input).finish()
    }
}

impl DisplayAs for Sifted {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Sifted {
    fn name(&self) -> &str {
        "Sifted"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { input: children.remove(0), seen: self.seen.clone() }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let Some(seen) = self.seen.clone() else {
            return self.union_all(&context)?.execute(part, context);
        };
        let rows = self.input.execute(part, context)?.map(move |batch| {
            seen.lock().unwrap_or_else(PoisonError::into_inner).new_rows(&batch?)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}
