//! Runs a plan so that it stops when its rows are no longer wanted, or when memory runs out.
//!
//! Dropping a stream ends a task only when that next waits, and a join may compute for hours
//! without waiting. So whatever makes rows or values looks at a flag with each batch, and so do
//! joins' conditions.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, exec_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{
    HashJoinExec, NestedLoopJoinExec, NestedLoopJoinExecBuilder,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::WindowAggExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties, execute_stream,
};
use futures::future::poll_fn;
use futures::{FutureExt, StreamExt, stream};
use ledgerline_data::memory::Allowance;
use ledgerline_expr::language::unwound;
use tokio::sync::watch;

use crate::named;
use crate::recursive::sifted;
use crate::spill::spilling;
use crate::stack::with_room;

type Plan = Arc<dyn ExecutionPlan>;

/// How long a statement that ran out of memory waits for its other tasks to give theirs back.
const LONGEST_END: Duration = Duration::from_secs(10);

/// Each batch is computed by a task of its own, which leaves the caller free to give up.
pub fn run(plan: Plan, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
    let (schema, reader) = (plan.schema(), Reader(watch::Sender::new(false)));
    let stop = Stop(reader.0.subscribe());
    let plan = named::subqueries_in_turn(plan)?.transform_up(|node| stop.watch(node))?.data;
    let next = |(mut rows, reader): (SendableRecordBatchStream, Reader)| async move {
        let task = SpawnedTask::spawn(async move {
            let batch = poll_fn(|context| with_room(|| rows.poll_next_unpin(context))).await;
            // A deep plan is dropped by recursion too.
            with_room(|| Ok(batch.transpose()?.map(|batch| (batch, rows))))
        });
        let joined = task.join_unwind().await;
        let next: Result<_> =
            joined.map_err(|error| DataFusionError::ExecutionJoin(error.into()))?;
        if let Err(DataFusionError::ResourcesExhausted(_)) =
            next.as_ref().map_err(DataFusionError::find_root)
        {
            reader.end().await;
        }
        Ok(next?.map(|(batch, rows)| (batch, (rows, reader))))
    };
    let rows = stream::try_unfold((execute_stream(plan, context)?, reader), next);
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, rows.fuse())))
}

/// Plans on a task of its own. That may compute for a minute without waiting, and the caller must
/// be free to give up.
pub async fn aside<T: Send + 'static>(
    planning: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let mut planning = AssertUnwindSafe(planning).catch_unwind().boxed();
    let task = SpawnedTask::spawn(poll_fn(move |it| with_room(|| planning.poll_unpin(it))));
    let joined = task.join().await.map_err(|error| DataFusionError::ExecutionJoin(error.into()));
    joined?.map_err(unwound)?
}

/// Stops the work when it is dropped.
struct Reader(watch::Sender<bool>);

impl Reader {
    /// Waits for the work to stop, so that the next statement finds its memory free.
    async fn end(&self) {
        self.0.send_replace(true);
        let _ = tokio::time::timeout(LONGEST_END, self.0.closed()).await;
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.0.send_replace(true);
    }
}

#[derive(Clone, Debug)]
struct Stop(watch::Receiver<bool>);

impl Stop {
    fn check(&self) -> Result<()> {
        if *self.0.borrow() { exec_err!("the statement was stopped") } else { Ok(()) }
    }

    fn watch(&self, mut node: Plan) -> Result<Transformed<Plan>> {
        let watched = |input, is_copied| Arc::new(Watched { input, stop: self.clone(), is_copied });
        if node.is::<WindowAggExec>() {
            let input = watched(node.children()[0].clone(), true);
            return node.map_children(|_| Ok(Transformed::yes(input.clone())));
        }
        if let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() {
            let filter = join.filter().map(|filter| self.in_filter(filter));
            node = Arc::new(NestedLoopJoinExecBuilder::from(join).with_filter(filter).build()?);
        } else if let Some(join) = node.downcast_ref::<HashJoinExec>() {
            let filter = join.filter().map(|filter| self.in_filter(filter));
            node = join.builder().with_filter(filter).build_exec()?;
        }
        let makes_values =
            node.children().len() != 1 || matches!(node.name(), "UnnestExec" | "ProjectionExec");
        let node = spilling(&node).or_else(|| sifted(&node)).unwrap_or(node);
        Ok(Transformed::yes(if makes_values { watched(node, false) } else { node }))
    }

    fn in_filter(&self, filter: &JoinFilter) -> JoinFilter {
        let condition = Arc::new(Condition(filter.expression().clone(), self.clone()));
        JoinFilter::new(condition, filter.column_indices().to_vec(), filter.schema().clone())
    }
}

/// Passes its input's rows on.
#[derive(Debug)]
struct Watched {
    input: Plan,
    stop: Stop,
    /// Whether their reader keeps them all, and then copies them, without asking the pool.
    is_copied: bool,
}

impl DisplayAs for Watched {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Watched {
    fn name(&self) -> &str {
        "Watched"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { input: children.remove(0), stop: self.stop.clone(), ..*self }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let copies =
            if self.is_copied { self.properties().partitioning.partition_count() } else { 0 };
        let memory = context.session_config().get_extension().map_or_else(Allowance::now, |it| *it);
        let (stop, mut gauge) = (self.stop.clone(), memory.gauge(copies as u64));
        let rows = self.input.execute(part, context)?.map(move |batch| {
            let batch = stop.check().and(batch)?;
            gauge.add(&batch).map(|()| batch).map_err(ledgerline_expr::exhausted)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}

/// A join's condition.
#[derive(Debug)]
struct Condition(Arc<dyn PhysicalExpr>, Stop);

impl PartialEq for Condition {
    fn eq(&self, other: &Self) -> bool {
        self.0.eq(&other.0)
    }
}

impl Eq for Condition {}

impl Hash for Condition {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0)
    }
}

impl PhysicalExpr for Condition {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        self.1.check().and_then(|()| self.0.evaluate(batch))
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.0.return_field(schema)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![&self.0]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Self(children.remove(0), self.1.clone())))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt_sql(f)
    }
}
