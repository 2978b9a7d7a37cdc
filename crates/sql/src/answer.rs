//! What a statement gives back.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::DataFrame;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use ledgerline::{Batches, Origins, Result, RowCount};
use ledgerline_data::uuids::marked;
use ledgerline_expr::language::unwound;

use crate::early::Begun;
use crate::provider::Provider;
use crate::running::aside;
use crate::script::after_writes;
use crate::stack::with_room;
use crate::{failed, invalid, long_rows};

/// The rows of a query, or a report of a write that has been made.
///
/// A query runs each time that it is read, always on the same versions of its tables.
#[derive(Clone, Debug)]
pub struct Answer {
    schema: SchemaRef,
    query: Option<Arc<DataFrame>>,
    /// The versions of tables that its query's frames were read from.
    origins: Origins,
    begun: Begun,
    report: Option<RecordBatch>,
    /// Present if the report tells a transaction's caller how many rows a change found.
    count: Option<RowCount>,
    /// Whether its script has saved something, which an error of its query must then say.
    follows_writes: bool,
}

impl Answer {
    /// `uuids` says of each column whether its 16-byte parts are UUIDs.
    pub(crate) fn query(frame: DataFrame, uuids: &[bool], origins: Origins) -> Self {
        // DataFusion's plans do not always agree with their batches on what may be null.
        let fields = frame.schema().fields().iter().zip(uuids);
        let fields = fields.map(|(it, is_uuid)| if *is_uuid { marked(it) } else { (**it).clone() });
        let fields: Vec<_> = fields.map(|field| field.with_nullable(true)).collect();
        Self {
            schema: Schema::new(fields).into(),
            query: Some(frame.into()),
            origins,
            ..Self::nothing()
        }
    }

    pub(crate) fn report<const N: usize>(columns: [(&str, ArrayRef); N]) -> Result<Self> {
        let batch = RecordBatch::try_from_iter(columns).map_err(invalid)?;
        Ok(Self { schema: batch.schema(), report: Some(batch), ..Self::nothing() })
    }

    pub(crate) fn nothing() -> Self {
        let (schema, begun) = (Schema::empty().into(), Begun::default());
        Self {
            schema,
            query: None,
            origins: Origins::default(),
            begun,
            report: None,
            count: None,
            follows_writes: false,
        }
    }

    pub(crate) fn begun(self, begun: Begun) -> Self {
        Self { begun, ..self }
    }

    pub(crate) fn showing(self, count: Option<RowCount>) -> Self {
        Self { count, ..self }
    }

    pub(crate) fn after_writes(self) -> Self {
        Self { follows_writes: true, ..self }
    }

    /// Whether it is a report with no rows.
    pub(crate) fn is_empty(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.num_rows() == 0)
    }

    /// Plans its query as far as the scans of its tables, which thereby note what they will read.
    pub(crate) async fn plan_scans(&self) -> Result<()> {
        let Some(frame) = self.query.clone() else { return Ok(()) };
        aside(async move { frame.create_physical_plan().await.map(drop) }).await.map_err(failed)
    }

    /// Its columns. A statement with nothing to tell has none.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Notes the versions that its query reads, for a write of its rows.
    pub fn note_in(&self, origins: &Origins) -> Result<()> {
        let Some(frame) = &self.query else { return Ok(()) };
        origins.extend(&self.origins);
        let note = |plan: &LogicalPlan| {
            if let LogicalPlan::TableScan(scan) = plan
                && let Ok(table) = source_as_provider(&scan.source)
                && let Some(Provider(view)) = table.downcast_ref()
            {
                origins.note(view);
            }
            Ok(TreeNodeRecursion::Continue)
        };
        with_room(|| frame.logical_plan().apply_with_subqueries(note)).map(drop).map_err(failed)
    }

    /// Its rows.
    pub fn stream(&self) -> Batches {
        let Some(frame) = with_room(|| self.query.as_deref().cloned()) else {
            self.count.iter().for_each(RowCount::show);
            return stream::iter(self.report.clone().map(Ok)).boxed();
        };
        let start = aside(async move {
            let (state, plan) = frame.into_parts();
            let plan = state.optimize(&plan)?;
            long_rows::start(state, &plan).await
        });
        let batches =
            self.begun.take().unwrap_or_else(|| self.guard(stream::once(start).try_flatten()));
        if self.follows_writes { batches.map_err(after_writes).boxed() } else { batches }
    }

    /// Gives a run of its query its schema, and turns a panic into an error.
    pub(crate) fn guard(
        &self,
        batches: impl Stream<Item = datafusion::error::Result<RecordBatch>> + Send + 'static,
    ) -> Batches {
        let schema = self.schema.clone();
        let batches = AssertUnwindSafe(batches).catch_unwind().map(|it| it.map_err(unwound)?);
        batches.map(move |batch| conform(&batch.map_err(failed)?, &schema)).boxed()
    }
}

/// A reader across Arrow's C interface trusts the schema, so every batch must have it.
fn conform(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let strictly = arrow::compute::CastOptions { safe: false, ..Default::default() };
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
        arrow::compute::cast_with_options(column, field.data_type(), &strictly)
    });
    let columns = columns.collect::<Result<_, _>>().map_err(invalid)?;
    let rows = arrow::array::RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns, &rows).map_err(invalid)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_panic_in_a_query_is_an_error() {
        let batches = stream::poll_fn(|_| panic!("out of bounds"));
        let error = Answer::nothing().guard(batches).try_next().await.unwrap_err().to_string();
        assert!(error.contains("DataFusion cannot run this SQL: out of bounds"), "{error}");
    }
}
