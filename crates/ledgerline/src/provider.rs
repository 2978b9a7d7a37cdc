//! A table view as a source for DataFusion.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::error::DataFusionError;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::TryStreamExt;
use ledgerline_data::{Reader, filter_for};
use ledgerline_format::Filter;

use crate::{Error, Plan, TableView, invalid};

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
        let share = |plan| -> Arc<dyn PartitionStream> {
            Arc::new(Share { view: self.clone(), reader: reader.clone(), plan })
        };
        let (schema, shares) = (reader.schema().clone(), plans.into_iter().map(share).collect());
        Ok(Arc::new(StreamingTableExec::try_new(schema, shares, None, [], false, limit)?))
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

/// The files that one of DataFusion's partitions reads.
#[derive(Debug)]
struct Share {
    view: TableView,
    reader: Reader,
    plan: Plan,
}

impl PartitionStream for Share {
    fn schema(&self) -> &SchemaRef {
        self.reader.schema()
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = self.view.read(self.reader.clone(), self.plan.clone()).map_err(to_datafusion);
        Box::pin(RecordBatchStreamAdapter::new(self.schema().clone(), batches))
    }
}
