//! Rows from anywhere but a table, as a source for DataFusion.

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::error::Result as Outcome;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::stream::{self, StreamExt};
use ledgerline::{Batches, Result, to_datafusion};
use ledgerline_data::{arrow_type, leaf_type};

use crate::invalid;

/// Gives some of the rows, as often as it is called. They have at least the columns asked for.
pub type Part = Arc<dyn Fn(&SchemaRef) -> Batches + Send + Sync>;

#[derive(Clone)]
pub struct Streams {
    pub schema: SchemaRef,
    pub parts: Vec<Part>,
}

/// The types that a table would give these columns, which are those that expressions expect.
pub fn as_in_a_table(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| {
        let leaf = leaf_type(field.data_type()).as_ref().map(arrow_type);
        Field::new(field.name(), leaf.unwrap_or_else(|| field.data_type().clone()), true)
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// Picks the columns of `schema` by name, and casts them.
pub fn pick(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let columns = schema.fields().iter().map(|field| {
        let missing = || invalid(format!("some rows lack the column {:?}", field.name()));
        let column = batch.column_by_name(field.name()).ok_or_else(missing)?;
        cast_with_options(column, field.data_type(), &strictly).map_err(invalid)
    });
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_>>()?, &rows)
        .map_err(invalid)
}

/// Fails unless `later` has the columns of `first`, in any order. A cast might lose digits.
pub fn require_same(first: &Schema, later: &Schema) -> Result<()> {
    let later = as_in_a_table(later);
    let is_there = |field: &Field, schema: &Schema| {
        schema.field_with_name(field.name()).is_ok_and(|it| it.data_type() == field.data_type())
    };
    let extra = later.fields().iter().find(|field| !is_there(field, first));
    match extra.or_else(|| first.fields().iter().find(|field| !is_there(field, &later))) {
        Some(field) => Err(invalid(format!(
            "the column {:?} is not in all the rows, or not of one type",
            field.name()
        ))),
        None => Ok(()),
    }
}

#[async_trait]
impl TableProvider for Streams {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        _: &[Expr],
        limit: Option<usize>,
    ) -> Outcome<Arc<dyn ExecutionPlan>> {
        let picked = projection.map(|columns| self.schema.project(columns)).transpose()?;
        let schema = picked.map_or_else(|| self.schema.clone(), Arc::new);
        let each = self.parts.len().div_ceil(session.config().target_partitions()).max(1);
        let share =
            |parts: &[Part]| Arc::new(Self { schema: schema.clone(), parts: parts.into() }) as _;
        let shares = self.parts.chunks(each).map(share).collect();
        Ok(Arc::new(StreamingTableExec::try_new(schema, shares, None, [], false, limit)?))
    }
}

impl PartitionStream for Streams {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (asked, schema) = (self.schema.clone(), self.schema.clone());
        let batches = stream::iter(self.parts.clone()).flat_map(move |part| part(&asked));
        let batches = batches
            .map(move |batch| batch.and_then(|it| pick(&it, &schema)).map_err(to_datafusion));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

impl fmt::Debug for Streams {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Streams")
    }
}
