//! A table view as a source for DataFusion.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Statistics;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source::{DataSource, DataSourceExec};
use datafusion::error::{DataFusionError, Result as Outcome};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_expr::projection::ProjectionExprs;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::limit::LimitStream;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayFormatType, ExecutionPlan, Partitioning};
use futures::TryStreamExt;
use ledgerline_data::{Reader, filter_for};
use ledgerline_format::Filter;

use crate::{Error, Plan, TableView, invalid};

/// A guess at the size of a value whose type does not fix it.
const TEXT_BYTES: usize = 24;

/// Wraps one of our errors so that [`from_datafusion`] can find it again.
pub fn to_datafusion(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

/// The error of ours that stopped a query, or else what was wrong with the query.
pub fn from_datafusion(error: &DataFusionError) -> Error {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |e| e.source());
    let ours = causes.find_map(|cause| cause.downcast_ref::<Error>().cloned());
    ours.unwrap_or_else(|| invalid(error.strip_backtrace()))
}

#[async_trait]
impl TableProvider for TableView {
    fn schema(&self) -> SchemaRef {
        self.shape().schema().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>, DataFusionError> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let names = self.shape().names();
        let projected = |indexes: &[usize]| indexes.iter().map(|at| names[*at].clone()).collect();
        let columns = projection.map_or_else(|| names.clone(), projected);
        self.execution_plan(session, &columns, filters, limit).await
    }
}

impl TableView {
    /// Reads `columns`, which may include `_row_id`, from the files and row groups that may meet
    /// all the `filters`. Rows that fail them may come too.
    pub async fn execution_plan(
        &self,
        session: &dyn Session,
        columns: &[String],
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let filter =
            Filter::And(filters.iter().map(|expr| filter_for(self.shape(), expr)).collect());
        self.note_read(&filter);
        let plan = self.plan(&filter).await.map_err(to_datafusion)?;
        let plans = deal(plan, session.config().target_partitions());
        let reader = Reader::new(self.shape(), columns, None).map_err(to_datafusion)?;
        let reader = reader.skipping(filter).one_of(plans.len());
        Ok(DataSourceExec::from_data_source(Shares { view: self.clone(), reader, plans, limit }))
    }
}

/// Splits a plan into at most `hands` of about the same weight.
fn deal(Plan { files, dead }: Plan, hands: usize) -> Vec<Plan> {
    /// What a request costs, in bytes' worth of time.
    const REQUEST_BYTES: u64 = 1 << 20;
    let mut hands = vec![(0, Vec::new()); hands.min(files.len()).max(1)];
    for live in files {
        if let Some((weight, hand)) = hands.iter_mut().min_by_key(|(weight, _)| *weight) {
            *weight += live.file.bytes + REQUEST_BYTES;
            hand.push(live);
        }
    }
    hands.into_iter().map(|(_, files)| Plan { files, dead: dead.clone() }).collect()
}

/// The files that each of DataFusion's partitions reads.
#[derive(Clone, Debug)]
struct Shares {
    view: TableView,
    reader: Reader,
    plans: Vec<Plan>,
    limit: Option<usize>,
}

impl DataSource for Shares {
    fn open(&self, share: usize, _: Arc<TaskContext>) -> Outcome<SendableRecordBatchStream> {
        let plan = self.plans.get(share).cloned().unwrap_or_default();
        let batches = self.view.read(self.reader.clone(), plan).map_err(to_datafusion);
        let batches =
            Box::pin(RecordBatchStreamAdapter::new(self.reader.schema().clone(), batches));
        let metrics = BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), share);
        Ok(Box::pin(LimitStream::new(batches, 0, self.limit, metrics)))
    }

    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (table, version) = (self.view.table().name(), self.view.version());
        let files: usize = self.plans.iter().map(|plan| plan.files.len()).sum();
        write!(f, "table={table}, version={version}, files={files}")
    }

    fn output_partitioning(&self) -> Partitioning {
        Partitioning::UnknownPartitioning(self.plans.len())
    }

    fn eq_properties(&self) -> EquivalenceProperties {
        EquivalenceProperties::new(self.reader.schema().clone())
    }

    /// Sizes let a join hold its smaller side. They count dead rows, so they are never exact.
    fn partition_statistics(&self, share: Option<usize>) -> Outcome<Arc<Statistics>> {
        let plans = self.plans.iter().enumerate().filter(|(at, _)| share.is_none_or(|s| s == *at));
        let files = plans.flat_map(|(_, plan)| &plan.files);
        let rows = files.map(|live| live.file.rows).sum::<u64>() as usize;
        let fields = self.reader.schema().fields().iter();
        let width: usize =
            fields.map(|field| field.data_type().primitive_width().unwrap_or(TEXT_BYTES)).sum();
        let statistics = Statistics::new_unknown(self.reader.schema())
            .with_num_rows(Precision::Inexact(rows))
            .with_total_byte_size(Precision::Inexact(rows.saturating_mul(width)));
        Ok(Arc::new(statistics))
    }

    fn with_fetch(&self, limit: Option<usize>) -> Option<Arc<dyn DataSource>> {
        Some(Arc::new(Self { limit, ..self.clone() }))
    }

    fn fetch(&self) -> Option<usize> {
        self.limit
    }

    fn try_swapping_with_projection(
        &self,
        _: &ProjectionExprs,
    ) -> Outcome<Option<Arc<dyn DataSource>>> {
        Ok(None)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Outcome<TreeNodeRecursion>,
    ) -> Outcome<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}
