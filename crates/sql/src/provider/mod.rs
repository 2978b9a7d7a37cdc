//! A table view as a source for DataFusion.

mod cutoff;
mod deal;
mod joins;
mod sieve;
mod statistics;

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Statistics, internal_datafusion_err};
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
use futures::{StreamExt, TryStreamExt, future, stream};
use ledgerline::{Batches, Error, Gone, TableView};
use ledgerline_data::Reader;
use ledgerline_data::memory::BATCH_ROWS;
use ledgerline_expr::language::with_one_nan;
use ledgerline_expr::{NamedKeys, filter_for};
use ledgerline_format::Filter;

use self::cutoff::Planned;
pub use self::cutoff::{First, FirstRows};
use self::deal::{Hand, deal};
pub use self::joins::narrowed_right;
use self::joins::{KeyBits, Lookup};
use self::statistics::estimate;
use crate::invalid;

/// Wraps one of our errors so that [`from_datafusion`] can find it again.
pub fn to_datafusion(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

/// The error of ours that stopped a query, or else what was wrong with the query.
pub fn from_datafusion(error: &DataFusionError) -> Error {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |e| e.source());
    let ours = causes.find_map(|cause| cause.downcast_ref::<Error>().cloned());
    ours.unwrap_or_else(|| match error.find_root() {
        DataFusionError::ResourcesExhausted(_) => invalid(ledgerline_data::memory::TOO_LITTLE),
        _ => invalid(error.strip_backtrace()),
    })
}

/// A table at one version, as a DataFusion [`TableProvider`].
#[derive(Clone, Debug)]
pub struct Provider(pub TableView);

#[async_trait]
impl TableProvider for Provider {
    fn schema(&self) -> SchemaRef {
        self.0.shape().schema().clone()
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
        self.execution_plan(session, &self.names(projection), filters, limit).await
    }
}

impl Provider {
    /// Reads `columns`, which may include `_row_id`, from the files and row groups that may meet
    /// all the `filters`. Rows that fail them may come too.
    pub async fn execution_plan(
        &self,
        session: &dyn Session,
        columns: &[String],
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        self.plan(session, columns, filters, limit, None).await
    }

    fn names(&self, projection: Option<&[usize]>) -> Vec<String> {
        let names = self.0.shape().names();
        let projected = |indexes: &[usize]| indexes.iter().map(|at| names[*at].clone()).collect();
        projection.map_or_else(|| names.clone(), projected)
    }

    async fn plan(
        &self,
        session: &dyn Session,
        columns: &[String],
        filters: &[Expr],
        limit: Option<usize>,
        first: Option<&FirstRows>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let mut filter =
            Filter::And(filters.iter().map(|expr| filter_for(self.0.shape(), expr)).collect());
        self.0.note_read(&filter);
        let reader = Reader::new(self.0.shape(), columns, None).map_err(to_datafusion)?;
        let named = self.0.gains_by_narrowing().then(|| NamedKeys::new(self.0.shape(), filters));
        let hashes = named.and_then(|named| named.only_hashes());
        let view = match &hashes {
            Some(hashes) => self.0.narrowed(hashes, &filter).await.map_err(to_datafusion)?,
            None => self.0.clone(),
        };
        let view = view.cached();
        let is_count = columns.is_empty() && filters.is_empty() && limit.is_none();
        let planned = async {
            Ok(match is_count {
                true => (Default::default(), Some(view.scan(None, None)?.count().await?)),
                false => (view.plan_scan(&filter, &reader).await?, None),
            })
        };
        let ((mut files, gone), count) = planned.await.map_err(to_datafusion)?;
        let mut filters = filters.to_vec();
        let scan = Planned { view: &view, files: &files, gone: &gone, filter: &filter };
        if let Some(first) = first.filter(|_| hashes.is_none())
            && let Some((cutoff, fewer)) =
                first.narrow(scan, session).await.map_err(to_datafusion)?
        {
            filter = Filter::And(vec![filter, filter_for(view.shape(), &cutoff)]);
            filters.push(cutoff);
            files = fewer;
        }
        let reader = sieve::sifting(&reader, view.shape(), &filters, session).unwrap_or(reader);
        let mut statistics = estimate(self.0.shape(), reader.schema(), &files);
        statistics.num_rows = count.map_or(statistics.num_rows, |it| Precision::Exact(it as usize));
        let (statistics, joined) = (statistics.into(), Vec::new());
        let hands = deal(files, session.config().target_partitions()).into();
        let reader = reader.skipping(filter).paced();
        let shares =
            Shares { view, reader, hands, gone, count, joined, lookup: None, statistics, limit };
        Ok(DataSourceExec::from_data_source(shares))
    }
}

/// What each of DataFusion's partitions reads.
#[derive(Clone, Debug)]
struct Shares {
    view: TableView,
    reader: Reader,
    hands: Arc<[Hand]>,
    gone: Gone,
    /// How many rows it has, if nothing else of them is wanted. Then it reads no file.
    count: Option<u64>,
    /// For some of its columns, the keys of the joins that they feed.
    joined: Vec<(usize, Arc<KeyBits>)>,
    /// Present if one of those columns is the table's key, and its join has few.
    lookup: Option<Arc<Lookup>>,
    statistics: Arc<Statistics>,
    limit: Option<usize>,
}

/// So many rows of no columns.
fn blank_rows(schema: SchemaRef, count: u64) -> Batches {
    let batch = move |first: u64| {
        let rows = Some(BATCH_ROWS.min(count - first) as usize);
        let options = RecordBatchOptions::new().with_row_count(rows);
        RecordBatch::try_new_with_options(schema.clone(), Vec::new(), &options).map_err(invalid)
    };
    stream::iter((0..count).step_by(BATCH_ROWS as usize)).map(batch).boxed()
}

impl DataSource for Shares {
    fn open(&self, share: usize, _: Arc<TaskContext>) -> Outcome<SendableRecordBatchStream> {
        let hand =
            self.hands.get(share).ok_or_else(|| internal_datafusion_err!("no such share"))?;
        let reader = self.reader.clone().one_of(self.hands.len()).share(hand.share, hand.shares);
        let reader = if self.limit.is_none() { reader.eager() } else { reader };
        let (files, gone) = (hand.files.clone(), self.gone.clone());
        let batches = match (self.count, self.lookup.clone()) {
            (Some(count), _) => blank_rows(reader.schema().clone(), count),
            (None, Some(lookup)) => lookup.read(reader, files, gone),
            (None, None) => self.view.read_without(reader, files, gone),
        };
        let joined = self.joined.clone();
        let batches = batches.map_err(to_datafusion).map(move |batch| {
            with_one_nan(&joined.iter().try_fold(batch?, |rows, (at, keys)| keys.thin(rows, *at))?)
        });
        let batches = batches.try_filter(|batch| future::ready(batch.num_rows() > 0));
        let batches =
            Box::pin(RecordBatchStreamAdapter::new(self.reader.schema().clone(), batches));
        let metrics = BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), share);
        Ok(Box::pin(LimitStream::new(batches, 0, self.limit, metrics)))
    }

    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (table, version) = (self.view.table().name(), self.view.version());
        let files: usize =
            self.hands.iter().filter(|hand| hand.share == 0).map(|hand| hand.files.len()).sum();
        write!(f, "table={table}, version={version}, files={files}")
    }

    fn output_partitioning(&self) -> Partitioning {
        Partitioning::UnknownPartitioning(self.hands.len())
    }

    fn eq_properties(&self) -> EquivalenceProperties {
        EquivalenceProperties::new(self.reader.schema().clone())
    }

    fn partition_statistics(&self, hand: Option<usize>) -> Outcome<Arc<Statistics>> {
        let mut statistics = self.statistics.clone();
        if hand.is_some() {
            let (part, fraction) = (Arc::make_mut(&mut statistics), 1.0 / self.hands.len() as f64);
            part.num_rows = part.num_rows.with_estimated_selectivity(fraction);
            part.total_byte_size = part.total_byte_size.with_estimated_selectivity(fraction);
        }
        Ok(statistics)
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
