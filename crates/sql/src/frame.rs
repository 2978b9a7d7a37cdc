//! A caller's rows, as a table that statements can read.
//!
//! A statement may read a table several times, and may be run again, but a stream gives its rows once.
//! So they are all taken first. Those that do not fit in memory go to a file with no name.

mod types;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, make_array, new_null_array};
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::scalar::copy_array_data;
use datafusion::datasource::MemTable;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{TryStreamExt, stream};
use ledgerline::{Batches, Origins, Result, Rows};
use ledgerline_data::{RangeIndex, Spool, extension, slices};
use ledgerline_expr::language::with_one_nan;

use self::types::{converted, filled, typed};
use crate::{failed, invalid, to_datafusion};

/// A copy of some rows, in the types that a table would give them. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Frame {
    pub(crate) rows: Arc<dyn TableProvider>,
    /// The versions of tables that they were read from.
    pub(crate) origins: Origins,
}

impl Frame {
    /// Takes all the rows. To say what the columns of no rows are, give an empty batch.
    ///
    /// Columns and their members are matched by name, and each has the type of the first batch that gives it one.
    pub async fn new(rows: impl Into<Rows>) -> Result<Self> {
        let rows = rows.into();
        let origins = rows.origins().clone();
        Ok(Self { rows: Self::spooled(rows.into(), Spool::default()).await?, origins })
    }

    async fn spooled(mut batches: Batches, mut spool: Spool) -> Result<Arc<dyn TableProvider>> {
        let mut columns = Columns::default();
        while let Some(batch) = batches.try_next().await? {
            columns.note(batch.schema_ref())?;
            for slice in slices(&batch).filter(|it| it.num_rows() > 0) {
                spool.push(columns.copy(&slice)?)?;
            }
        }
        if columns.0.is_empty() {
            return Err(invalid("these rows have no columns: give an empty frame with a schema"));
        }
        let (schema, has_spilled) = (columns.schema(), spool.has_spilled());
        let rows = Spooled { schema: schema.clone(), spool };
        Ok(if has_spilled {
            Arc::new(StreamingTable::try_new(schema, vec![Arc::new(rows)]).map_err(failed)?)
        } else {
            // This kind of table tells the planner its size.
            let held = rows.batches().collect::<Result<_>>()?;
            Arc::new(MemTable::try_new(schema, vec![held]).map_err(failed)?)
        })
    }
}

#[derive(Default)]
struct Columns(Vec<Field>);

impl Columns {
    fn note(&mut self, schema: &Schema) -> Result<()> {
        RangeIndex::refuse(schema)?;
        let mut names = std::collections::HashSet::new();
        for field in schema.fields() {
            if !names.insert(field.name()) {
                return Err(invalid(format!("the column {:?} is given twice", field.name())));
            }
            extension::check_values(field)?;
            match self.0.iter_mut().find(|known| known.name() == field.name()) {
                Some(known) if known.data_type() == field.data_type() => {}
                Some(known) => *known = typed(&filled(known, field)).0,
                None => self.0.push(typed(field).0),
            }
        }
        Ok(())
    }

    fn schema(&self) -> SchemaRef {
        Schema::new(self.0.clone()).into()
    }

    /// The caller may change its arrays before a query is read, and a slice weighs as much as its whole.
    fn copy(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let copied = |array: &ArrayRef| make_array(copy_array_data(&array.to_data()));
        let column = |field: &Field| match batch.column_by_name(field.name()) {
            Some(given) if given.data_type() == field.data_type() => Ok(copied(given)),
            // The first copy leaves out the items of lists that a slice does not have.
            Some(given) => converted(&copied(given), field).map(|it| copied(&it)),
            None => Ok(new_null_array(field.data_type(), batch.num_rows())),
        };
        let columns = self.0.iter().map(column).collect::<Result<_>>()?;
        with_one_nan(&RecordBatch::try_new(self.schema(), columns).map_err(invalid)?)
            .map_err(failed)
    }
}

/// An early batch, with the columns and the types that later ones brought.
fn completed(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = schema.fields().iter().enumerate().map(|(at, field)| {
        let lacking = || Ok(new_null_array(field.data_type(), batch.num_rows()));
        batch.columns().get(at).map_or_else(lacking, |it| converted(it, field))
    });
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_>>()?, &rows)
        .map_err(invalid)
}

#[derive(Debug)]
struct Spooled {
    schema: SchemaRef,
    spool: Spool,
}

impl Spooled {
    fn batches(&self) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let schema = self.schema.clone();
        self.spool.batches().map(move |batch| completed(&batch?, &schema))
    }
}

impl PartitionStream for Spooled {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = stream::iter(self.batches()).map_err(to_datafusion);
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::record_batch;
    use arrow::compute::concat_batches;
    use datafusion::prelude::SessionContext;

    use super::*;

    #[tokio::test]
    async fn rows_are_the_same_each_time_however_many_are_spilled() {
        let early = record_batch!(("id", Int64, [1, 2])).unwrap();
        let late = record_batch!(("note", Utf8, ["c"]), ("id", Int32, [3])).unwrap();
        let notes = [None, None, None, None, Some("c")].to_vec();
        let expected = RecordBatch::try_from_iter([
            ("id", Arc::new(arrow::array::Int64Array::from(vec![1, 2, 1, 2, 3])) as ArrayRef),
            ("note", Arc::new(arrow::array::StringArray::from(notes))),
        ]);
        for room in [0, 20, u64::MAX] {
            let rows = Rows::from(vec![early.clone(), early.clone(), late.clone()]);
            let table = Frame::spooled(rows.into(), Spool::within(room)).await.unwrap();
            for _ in 0..2 {
                let read = SessionContext::new().read_table(table.clone()).unwrap().collect().await;
                let read = concat_batches(&table.schema(), &read.unwrap()).unwrap();
                assert_eq!(read.columns(), expected.as_ref().unwrap().columns());
            }
        }
    }
}
