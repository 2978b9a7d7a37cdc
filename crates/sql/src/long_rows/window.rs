//! A window over whole partitions makes one batch of all its rows. So the texts that it only passes
//! on get offsets of 64 bits on their way in, and its result is cut into batches that need only 32.

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, UInt64Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::expressions::{self, Column};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::{WindowAggExec, get_ordered_partition_by_indices};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::{TryStreamExt, stream};
use ledgerline_data::conform::cast;

type Plan = Arc<dyn ExecutionPlan>;

/// Does so for each such window of a plan that was made from `logical`.
pub fn widen_all(plan: Plan, logical: &LogicalPlan) -> Result<Plan> {
    // A window that is planned does not tell which columns its `FILTER` reads.
    let has_filter =
        |it: &Expr| Ok(matches!(it, Expr::WindowFunction(call) if call.params.filter.is_some()));
    let search = logical.apply_with_subqueries(|step| {
        step.apply_expressions(|it| Ok(if it.exists(has_filter)? { Stop } else { Continue }))
    });
    if search? == Stop { Ok(plan) } else { Ok(plan.transform_up(widen)?.data) }
}

fn widen(step: Plan) -> Result<Transformed<Plan>> {
    let Some(window) = step.downcast_ref::<WindowAggExec>() else {
        return Ok(Transformed::no(step));
    };
    let values = window.window_expr().iter().map(|it| it.all_expressions());
    let values =
        values.flat_map(|it| [it.args, it.partition_by_exprs, it.order_by_exprs]).flatten();
    let read = Vec::from_iter(values.flat_map(|it| collect_columns(&it)).map(|it| it.index()));
    let (schema, mut columns, mut is_widened) = (window.input().schema(), Vec::new(), false);
    for (at, field) in schema.fields().iter().enumerate() {
        let mut value: Arc<dyn PhysicalExpr> = Arc::new(Column::new(field.name(), at));
        if let Some(wide) = wider(field.data_type()).filter(|_| !read.contains(&at)) {
            (value, is_widened) = (expressions::cast(value, &schema, wide)?, true);
        }
        columns.push((value, field.name().clone()));
    }
    if !is_widened {
        return Ok(Transformed::no(step));
    }
    let rows: Plan = Arc::new(ProjectionExec::try_new(columns, window.input().clone())?);
    // The order of the rows may be known only by a text that equals a key, and the cast hides that.
    let keys = window.window_expr()[0].partition_by();
    if get_ordered_partition_by_indices(keys, &rows)?
        != get_ordered_partition_by_indices(keys, window.input())?
    {
        return Ok(Transformed::no(step));
    }
    let properties = step.properties().clone();
    let input = step.map_children(|_| Ok(Transformed::yes(rows.clone())))?.data;
    Ok(Transformed::yes(Arc::new(Narrowed { input, properties })))
}

fn wider(kind: &DataType) -> Option<DataType> {
    match kind {
        DataType::Utf8 => Some(DataType::LargeUtf8),
        DataType::Binary => Some(DataType::LargeBinary),
        _ => None,
    }
}

/// Gives its input's rows in the types of its own schema, and cuts up a batch of over 2 GiB.
#[derive(Debug)]
struct Narrowed {
    input: Plan,
    properties: Arc<PlanProperties>,
}

impl DisplayAs for Narrowed {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Narrowed {
    fn name(&self) -> &str {
        "Narrowed"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { input: children.remove(0), properties: self.properties.clone() }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(Continue)
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (schema, most) = (self.schema(), context.session_config().batch_size());
        let pieces = self.input.execute(part, context)?.map_ok(move |all| {
            let (schema, rows) = (schema.clone(), all.num_rows());
            // A sort needs less memory for one batch than for many, which it must merge.
            let fits = i32::try_from(all.get_array_memory_size()).is_ok();
            let most = if fits { rows.max(1) } else { most };
            let piece = move |at| narrowed(&all.slice(at, most.min(rows - at)), &schema);
            stream::iter((0..rows).step_by(most).map(piece))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), pieces.try_flatten())))
    }
}

fn narrowed(rows: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    // A slice keeps the offsets of the whole, and is charged for all its memory. A copy does neither.
    let all = UInt64Array::from_iter_values(0..rows.num_rows() as u64);
    let columns = rows.columns().iter().zip(schema.fields());
    let columns =
        columns.map(|(values, field)| cast(&take(values, &all, None)?, field.data_type()));
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)
}
