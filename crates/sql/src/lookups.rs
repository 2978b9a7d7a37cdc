//! Spares a join the reading of a whole table, when its other side has few rows.
//!
//! That side is run first and kept, so that the values which are looked for are exactly those that
//! the join will meet, even if it draws them at random. They skip files and row groups as an `IN`
//! list does, and if they are whole keys, the key index says which rows have them.
//!
//! This is done for the table that a statement changes, and for any that is joined on its key.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{cast, concat_batches, filter_record_batch, sort};
use arrow::datatypes::Schema;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, NullEquality, Result, ScalarValue};
use datafusion::datasource::{MemTable, provider_as_source, source_as_provider};
use datafusion::execution::context::QueryPlanner;
use datafusion::logical_expr::{
    Expr, Join, JoinType, LogicalPlan, TableScan, TableScanBuilder, ident, lit,
};
use datafusion::physical_plan::{ExecutionPlan, StatisticsArgs, StatisticsContext, execute_stream};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use ledgerline::{TableView, to_datafusion};
use ledgerline_data::{KeyCollector, arrow_type, column_of};

use crate::edits::WithIds;

/// The other side may have this many rows, or more if they are few beside the table's.
const FEW_ROWS: u64 = 4096;
const MOST_ROWS: u64 = 1 << 20;
const TABLE_ROWS_PER_ROW: u64 = 32;
/// More values than this are told to the scan as one range.
const LONGEST_LIST: usize = 4096;

/// Takes the place of DataFusion's step from an optimized plan to a physical one.
#[derive(Debug)]
pub struct LookUpFirst;

#[async_trait]
impl QueryPlanner for LookUpFirst {
    async fn create_physical_plan(
        &self,
        plan: &LogicalPlan,
        session: &dyn Session,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        physical(&narrow(plan.clone(), session).await?, session).await
    }
}

async fn physical(plan: &LogicalPlan, session: &dyn Session) -> Result<Arc<dyn ExecutionPlan>> {
    DefaultPhysicalPlanner::default().create_physical_plan(plan, session).await
}

/// A plan with the same result. The deepest joins go first, as each may make the next one's side few.
fn narrow(plan: LogicalPlan, session: &dyn Session) -> BoxFuture<'_, Result<LogicalPlan>> {
    async move {
        // The parts of these cannot be run alone.
        if let LogicalPlan::RecursiveQuery(_)
        | LogicalPlan::Extension(_)
        | LogicalPlan::Subquery(_) = plan
        {
            return Ok(plan);
        }
        let mut inputs = Vec::new();
        for input in plan.inputs() {
            inputs.push(narrow(input.clone(), session).await?);
        }
        let mut inputs = inputs.into_iter();
        let plan =
            plan.map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))))?.data;
        let LogicalPlan::Join(join) = plan else { return Ok(plan) };
        for is_left in [false, true] {
            if let Some(lookup) = Lookup::of(&join, is_left)
                && let Some((table, other)) = lookup.run(session).await?
            {
                let (left, right) = if is_left { (table, other) } else { (other, table) };
                return Ok(LogicalPlan::Join(Join {
                    left: left.into(),
                    right: right.into(),
                    ..join
                }));
            }
        }
        Ok(LogicalPlan::Join(join))
    }
    .boxed()
}

/// A join that drops each row of a table whose values the other side does not give.
struct Lookup<'a> {
    table_side: &'a LogicalPlan,
    other_side: &'a LogicalPlan,
    view: TableView,
    is_target: bool,
    /// What some of the table's columns must equal, by their names.
    values: BTreeMap<String, &'a Expr>,
}

impl<'a> Lookup<'a> {
    /// `is_left` says on which side to look for the table.
    fn of(join: &'a Join, is_left: bool) -> Option<Self> {
        use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
        let (table_side, other_side) = match join.join_type {
            _ if join.null_aware || join.null_equality != NullEquality::NullEqualsNothing => {
                return None;
            }
            Inner | LeftSemi | RightSemi | Right | RightAnti if is_left => {
                (&join.left, &join.right)
            }
            Inner | LeftSemi | RightSemi | Left | LeftAnti if !is_left => (&join.right, &join.left),
            _ => return None,
        };
        let provider = source_as_provider(&scan_in(table_side)?.source).ok()?;
        let target = provider.downcast_ref::<WithIds>().map(|target| &target.view);
        let view = target.or(provider.downcast_ref())?.clone();
        let pairs =
            join.on.iter().map(|(left, right)| if is_left { (left, right) } else { (right, left) });
        let values = pairs.filter(|(_, value)| !value.is_volatile()).filter_map(|(mine, value)| {
            let field = column_of(view.shape(), &at_the_scan(mine, table_side)?)?;
            let kind = arrow_type(&field.kind);
            (!kind.is_nested() && !kind.is_floating()).then(|| (field.name.clone(), value))
        });
        let (values, is_target) = (values.collect(), target.is_some());
        let lookup = Self { table_side, other_side, view, is_target, values };
        (is_target && !lookup.values.is_empty() || lookup.has_whole_key()).then_some(lookup)
    }

    fn has_whole_key(&self) -> bool {
        let mut key = self.view.shape().key();
        self.view.may_have_index() && key.all(|field| self.values.contains_key(&field.name))
    }

    /// The table's side and the other, as they are to be joined. None if the other has many rows.
    async fn run(&self, session: &dyn Session) -> Result<Option<(LogicalPlan, LogicalPlan)>> {
        let Some(rows) = self.collect(session).await? else { return Ok(None) };
        let (values, mut view) = (self.values_in(&rows, session)?, self.view.clone());
        if self.has_whole_key() {
            let mut keys = KeyCollector::new(view.shape()).map_err(to_datafusion)?;
            keys.add(view.shape(), &values).map_err(to_datafusion)?;
            let keys = keys.distinct();
            view = view.narrowed(keys.hashes(), keys.filter()).await.map_err(to_datafusion)?;
        }
        let source: Arc<dyn TableProvider> = match self.is_target {
            true => Arc::new(WithIds::new(&view)),
            false => Arc::new(view),
        };
        let lists = self.values.keys().zip(values.columns()).map(|(name, it)| among(name, it));
        let lists = lists.collect::<Result<Vec<_>>>()?;
        let table_side = self.table_side.clone().transform_up(|node| {
            let LogicalPlan::TableScan(scan) = node else { return Ok(Transformed::no(node)) };
            let (source, filters) =
                (provider_as_source(source.clone()), [scan.filters, lists.clone()].concat());
            Ok(Transformed::yes(LogicalPlan::TableScan(TableScan { source, filters, ..scan })))
        });
        Ok(Some((table_side?.data, scan_of(rows, self.other_side.schema())?)))
    }

    /// The rows of the other side, unless there are too many.
    async fn collect(&self, session: &dyn Session) -> Result<Option<Vec<RecordBatch>>> {
        let totals = self.view.log_view().totals().await.map_err(to_datafusion)?;
        let most_rows = (totals.rows / TABLE_ROWS_PER_ROW).clamp(FEW_ROWS, MOST_ROWS) as usize;
        let most_bytes = self.view.table().lake().memory().read_ahead_bytes() as usize;
        let plan = physical(self.other_side, session).await?;
        let estimate = StatisticsContext::new().compute(&*plan, &StatisticsArgs::new())?.num_rows;
        // A scan costs little until it has given too many rows. Anything else may have to be run whole.
        let is_sure = estimate.is_exact() == Some(true) || scan_in(self.other_side).is_none();
        if is_sure && estimate.get_value().is_some_and(|rows| *rows > most_rows) {
            return Ok(None);
        }
        let (mut batches, mut kept) = (execute_stream(plan, session.task_ctx())?, Vec::new());
        let (mut rows, mut bytes) = (0, 0);
        while let Some(batch) = batches.try_next().await? {
            (rows, bytes) =
                (rows + batch.num_rows(), bytes + ledgerline_data::weight(&batch) as usize);
            if rows > most_rows || bytes > most_bytes {
                return Ok(None);
            }
            kept.push(batch);
        }
        Ok(Some(kept))
    }

    /// What the rows look for, in the table's names and types. A value that is null, or out of its
    /// column's range, finds nothing.
    fn values_in(&self, rows: &[RecordBatch], session: &dyn Session) -> Result<RecordBatch> {
        let all = concat_batches(&schema_of(rows, self.other_side.schema()), rows)?;
        let columns = self.values.iter().map(|(name, &value)| {
            let value = session.create_physical_expr(value.clone(), self.other_side.schema())?;
            let kind = arrow_type(&self.view.shape().column(name).map_err(to_datafusion)?.kind);
            Ok((name, cast(&value.evaluate(&all)?.into_array(all.num_rows())?, &kind)?))
        });
        let values = RecordBatch::try_from_iter(columns.collect::<Result<Vec<_>>>()?)?;
        let is_whole = |row| Some(values.columns().iter().all(|column| column.is_valid(row)));
        Ok(filter_record_batch(&values, &(0..values.num_rows()).map(is_whole).collect())?)
    }
}

/// The scan whose rows a plan gives, if it only picks among them and computes columns.
fn scan_in(plan: &LogicalPlan) -> Option<&TableScan> {
    match plan {
        LogicalPlan::TableScan(scan) => scan.fetch.is_none().then_some(scan),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => {
            scan_in(plan.inputs().first()?)
        }
        _ => None,
    }
}

/// An expression over such a plan's columns, as one over its scan's.
fn at_the_scan(expr: &Expr, plan: &LogicalPlan) -> Option<Expr> {
    let Some(input) = plan.inputs().pop() else { return Some(expr.clone()) };
    let below = expr.clone().transform_up(|part| {
        let Expr::Column(column) = &part else { return Ok(Transformed::no(part)) };
        let at = plan.schema().index_of_column(column)?;
        Ok(Transformed::yes(match plan {
            LogicalPlan::Projection(projection) => projection.expr[at].clone().unalias(),
            _ => Expr::Column(input.schema().qualified_field(at).into()),
        }))
    });
    at_the_scan(&below.ok()?.data, input)
}

/// A condition that the rows meet whose column has one of these values.
fn among(column: &str, values: &ArrayRef) -> Result<Expr> {
    let sorted = sort(values, None)?;
    let value = |row| ScalarValue::try_from_array(&sorted, row).map(lit);
    Ok(match sorted.len() {
        0 => lit(false),
        count @ ..=LONGEST_LIST => {
            let mut list = (0..count).map(value).collect::<Result<Vec<_>>>()?;
            list.dedup();
            ident(column).in_list(list, false)
        }
        count => ident(column).gt_eq(value(0)?).and(ident(column).lt_eq(value(count - 1)?)),
    })
}

/// DataFusion's plans do not always agree with their batches on what may be null.
fn schema_of(rows: &[RecordBatch], planned: &DFSchemaRef) -> Arc<Schema> {
    let given = rows.first().map_or_else(|| planned.inner().clone(), RecordBatch::schema);
    let fields = given.fields().iter().map(|field| (**field).clone().with_nullable(true));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// A plan that gives some rows again, under the names that they had.
fn scan_of(rows: Vec<RecordBatch>, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let table = MemTable::try_new(schema_of(&rows, schema), vec![rows])?;
    let source = provider_as_source(Arc::new(table));
    let bare = TableScanBuilder::new("@kept", source).with_projection(Some(Vec::new())).build()?;
    Ok(LogicalPlan::TableScan(TableScan {
        projection: None,
        projected_schema: schema.clone(),
        ..bare
    }))
}
