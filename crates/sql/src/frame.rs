//! A caller's rows, as a table that statements can read.
//!
//! A statement may read a table several times, and may be run again, but a stream gives its rows once.
//! So they are all taken first. Those that do not fit in memory go to a file with no name.

use std::fs::File;
use std::io::{BufWriter, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, make_array, new_null_array};
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::catalog::TableProvider;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::scalar::copy_array_data;
use datafusion::datasource::MemTable;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{TryStreamExt, stream};
use ledgerline::{Batches, Result, Rows, TableOptions};
use ledgerline_data::{Shape, conform, define, extension, loosened, slices};
use ledgerline_expr::language::with_one_nan;

use crate::{failed, invalid, redo};

/// A copy of some rows, in the types that a table would give them. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Frame(pub(crate) Arc<dyn TableProvider>);

impl Frame {
    /// Takes all the rows. To say what the columns of no rows are, give an empty batch.
    ///
    /// Columns are matched by name, and each has the type of the first batch that gives it one.
    pub async fn new(rows: impl Into<Rows>) -> Result<Self> {
        Self::within(rows.into().into(), redo::room().bytes).await
    }

    async fn within(mut batches: Batches, mut room: usize) -> Result<Self> {
        let (mut columns, mut held, mut spilled) = (Columns::default(), Vec::new(), None);
        while let Some(batch) = batches.try_next().await? {
            columns.note(batch.schema_ref())?;
            for slice in slices(&batch).filter(|it| it.num_rows() > 0) {
                let copy = columns.copy(&slice)?;
                room = room.saturating_sub(copy.get_array_memory_size());
                match &mut spilled {
                    None if room > 0 => held.push(copy),
                    None => spilled = Some(Spilled::begin(&copy).map_err(cannot_spill)?),
                    Some(spilled) => spilled.push(&copy).map_err(cannot_spill)?,
                }
            }
        }
        if columns.0.is_empty() {
            return Err(invalid("these rows have no columns: give an empty frame with a schema"));
        }
        let schema = columns.schema();
        let held = held.iter().map(|batch| completed(batch, &schema));
        let held = held.collect::<Result<Vec<_>, _>>().map_err(invalid)?;
        Ok(Self(match spilled {
            None => Arc::new(MemTable::try_new(schema, vec![held]).map_err(failed)?),
            Some(spilled) => {
                let all = Arc::new(Large { schema: schema.clone(), held, spilled: spilled.into() });
                Arc::new(StreamingTable::try_new(schema, vec![all]).map_err(failed)?)
            }
        }))
    }
}

fn cannot_spill(error: ArrowError) -> ledgerline::Error {
    invalid(format!("these rows fit neither in memory nor in TMPDIR: {error}"))
}

/// Each has the shape of a table of that column alone, unless no table can hold its type.
#[derive(Default)]
struct Columns(Vec<(Field, Option<Shape>)>);

impl Columns {
    fn note(&mut self, schema: &Schema) -> Result<()> {
        let mut names = std::collections::HashSet::new();
        for field in schema.fields() {
            if !names.insert(field.name()) {
                return Err(invalid(format!("the column {:?} is given twice", field.name())));
            }
            extension::check_values(field)?;
            match self.0.iter_mut().find(|(known, _)| known.name() == field.name()) {
                Some((_, Some(_))) => {}
                Some(_) if field.data_type().is_null() => {}
                Some(untyped) => *untyped = typed(field),
                None => self.0.push(typed(field)),
            }
        }
        Ok(())
    }

    fn schema(&self) -> SchemaRef {
        Schema::new(Vec::from_iter(self.0.iter().map(|(field, _)| field.clone()))).into()
    }

    /// The caller may change its arrays before a query is read, and a slice weighs as much as its whole.
    fn copy(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let column = |(field, shape): &(Field, Option<Shape>)| -> Result<ArrayRef> {
            let fitted = match (batch.column_by_name(field.name()), shape) {
                (None, _) => new_null_array(field.data_type(), batch.num_rows()),
                (Some(given), Some(shape)) => shape.conform_column(field.name(), given)?,
                (Some(given), None) => conform::cast(given, field.data_type()).map_err(invalid)?,
            };
            Ok(make_array(copy_array_data(&fitted.to_data())))
        };
        let columns = self.0.iter().map(column).collect::<Result<_>>()?;
        with_one_nan(&RecordBatch::try_new(self.schema(), columns).map_err(invalid)?)
            .map_err(failed)
    }
}

fn typed(given: &Field) -> (Field, Option<Shape>) {
    let loose = given.clone().with_nullable(true).with_data_type(loosened(given.data_type()));
    let alone = extension::json_as_text(&Schema::new(vec![loose.clone()]));
    let shape = define(&alone, &TableOptions::default()).ok().map(|it| Shape::new(it.into()));
    (shape.as_ref().map_or(loose, |it| it.schema().field(0).clone()), shape)
}

/// An early batch, with the columns and the types that later ones brought.
fn completed(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns = schema.fields().iter().enumerate().map(|(at, field)| {
        let lacking = || Ok(new_null_array(field.data_type(), batch.num_rows()));
        batch.columns().get(at).map_or_else(lacking, |it| conform::cast(it, field.data_type()))
    });
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &rows)
}

/// Each batch stands alone in the file, so any number of scans may read it at once.
#[derive(Debug)]
struct Spilled {
    file: File,
    batches: Vec<Range<u64>>,
}

impl Spilled {
    fn begin(first: &RecordBatch) -> Result<Self, ArrowError> {
        let mut spilled = Self { file: tempfile::tempfile()?, batches: Vec::new() };
        spilled.push(first).map(|()| spilled)
    }

    fn push(&mut self, batch: &RecordBatch) -> Result<(), ArrowError> {
        let start = self.file.stream_position()?;
        let mut writer = StreamWriter::try_new(BufWriter::new(&self.file), batch.schema_ref())?;
        writer.write(batch)?;
        writer.into_inner()?.into_inner().map_err(|error| error.into_error())?;
        self.batches.push(start..self.file.stream_position()?);
        Ok(())
    }

    fn read(&self, at: usize) -> Result<RecordBatch, ArrowError> {
        let Range { start, end } = self.batches[at];
        let mut bytes = vec![0; (end - start) as usize];
        self.file.read_exact_at(&mut bytes, start)?;
        let batch = StreamReader::try_new(&bytes[..], None)?.next();
        batch.unwrap_or_else(|| Err(ArrowError::IpcError("a spilled batch is missing".into())))
    }
}

#[derive(Debug)]
struct Large {
    schema: SchemaRef,
    held: Vec<RecordBatch>,
    spilled: Arc<Spilled>,
}

impl PartitionStream for Large {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (spilled, schema) = (self.spilled.clone(), self.schema.clone());
        let rest =
            (0..spilled.batches.len()).map(move |at| Ok(completed(&spilled.read(at)?, &schema)?));
        let all = stream::iter(self.held.clone().into_iter().map(Ok).chain(rest));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), all))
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
        for room in [0, 200, usize::MAX] {
            let rows = Rows::from(vec![early.clone(), early.clone(), late.clone()]);
            let Frame(table) = Frame::within(rows.into(), room).await.unwrap();
            for _ in 0..2 {
                let read = SessionContext::new().read_table(table.clone()).unwrap().collect().await;
                let read = concat_batches(&table.schema(), &read.unwrap()).unwrap();
                assert_eq!(read.columns(), expected.as_ref().unwrap().columns());
            }
        }
    }
}
