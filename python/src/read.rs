//! Versions of tables, and the rows that come out of them.

use arrow::array::{RecordBatch, RecordBatchIterator};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::read_footer_length;
use arrow::ipc::root_as_footer;
use futures::{StreamExt, TryStreamExt, future, stream};
use ledgerline::{Batches, Changes, Origins, Scan, TableView};
use ledgerline_data::memory::Allowance;
use ledgerline_data::uuids::with_uuids_spelt;
use ledgerline_expr::sql;
use ledgerline_ffi::Receiver;
use pyo3::prelude::*;

use crate::capsule::{Capsule, export_schema, export_stream, import_stream};
use crate::errors::{invalid, raise};
use crate::feed::Feed;
use crate::interrupt::{Interrupts, is_unknown_to_python};
use crate::lake::Transaction;
use crate::runtime::{Local, Threads, run};
use crate::sql::Answer;
use crate::values::json;

#[pyclass(frozen, module = "ledgerline._native")]
pub struct View(pub Local<TableView>);

impl View {
    pub fn new(view: TableView) -> Self {
        Self(Local::new(view))
    }
}

#[pymethods]
impl View {
    fn version(&self) -> PyResult<u64> {
        Ok(self.0.get()?.version())
    }

    fn timestamp(&self) -> PyResult<i64> {
        Ok(self.0.get()?.timestamp().0)
    }

    fn __arrow_c_schema__<'py>(&self, py: Python<'py>) -> PyResult<Capsule<'py>> {
        export_schema(py, self.0.get()?.schema())
    }

    fn settings(&self) -> PyResult<String> {
        json(ledgerline::Settings::of(self.0.get()?.definition()))
    }

    fn scan(&self, columns: Option<Vec<String>>, filter: Option<String>) -> PyResult<Source> {
        self.0.get()?.scan(columns, filter.map(sql)).map(Source::from).map_err(raise)
    }

    fn get(&self, columns: Option<Vec<String>>) -> PyResult<Feed> {
        let view = self.0.get()?.clone();
        Ok(Feed::new(|keys| async move { view.get(keys, columns).await.map(Source::from) }))
    }
}

enum Origin {
    Scan(Box<Scan>),
    Changes(Box<Changes>),
    Sql(Answer),
}

/// Rows that may be read any number of times.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Source {
    pub schema: SchemaRef,
    origin: Local<Origin>,
}

impl From<Scan> for Source {
    fn from(scan: Scan) -> Self {
        Self { schema: scan.schema().clone(), origin: Local::new(Origin::Scan(scan.into())) }
    }
}

impl From<Changes> for Source {
    fn from(changes: Changes) -> Self {
        let schema = changes.schema().clone();
        Self { schema, origin: Local::new(Origin::Changes(changes.into())) }
    }
}

impl From<Answer> for Source {
    fn from(answer: Answer) -> Self {
        Self { schema: answer.answer.schema().clone(), origin: Local::new(Origin::Sql(answer)) }
    }
}

impl Source {
    fn changes(&self) -> PyResult<&Changes> {
        match self.origin.get()? {
            Origin::Changes(changes) => Ok(changes),
            _ => Err(invalid("these are no changes")),
        }
    }

    /// Notes the versions whose rows it gives. Changes are not the rows of any one.
    pub fn note_in(&self, origins: &Origins) -> PyResult<()> {
        match self.origin.get()? {
            Origin::Scan(scan) => origins.note_scan(scan),
            Origin::Sql(it) => it.answer.note_in(origins).map_err(raise)?,
            Origin::Changes(_) => {}
        }
        Ok(())
    }

    pub fn batches(&self) -> PyResult<Batches> {
        Ok(match self.origin.get()? {
            Origin::Scan(scan) => scan.stream(),
            Origin::Changes(changes) => changes.stream(),
            Origin::Sql(answer) => answer.stream(),
        })
    }
}

#[pymethods]
impl Source {
    fn version(&self) -> PyResult<u64> {
        Ok(match self.origin.get()? {
            Origin::Scan(scan) => scan.version(),
            Origin::Changes(changes) => changes.through(),
            Origin::Sql(_) => return Err(invalid("a query has no one version")),
        })
    }

    fn after(&self) -> PyResult<u64> {
        Ok(self.changes()?.after())
    }

    fn changed_columns(&self) -> PyResult<Vec<String>> {
        Ok(self.changes()?.changed_columns())
    }

    fn done(&self, py: Python<'_>, transaction: Option<&Transaction>) -> PyResult<()> {
        match transaction {
            Some(transaction) => self.changes()?.done_with(transaction.0.get()?).map_err(raise),
            None => run(py, self.changes()?.done()),
        }
    }

    fn count(&self, py: Python<'_>) -> PyResult<u64> {
        if let Origin::Scan(scan) = self.origin.get()? {
            return run(py, scan.count());
        }
        run(py, self.batches()?.try_fold(0, async |count, rows| Ok(count + rows.num_rows() as u64)))
    }

    /// The same scan, of fewer columns and with a further condition.
    fn narrow(&self, columns: Vec<String>, filter: Option<String>) -> PyResult<Self> {
        let Origin::Scan(scan) = self.origin.get()? else { return Err(invalid("this is no scan")) };
        scan.narrow(columns, filter.map(sql)).map(Self::from).map_err(raise)
    }

    fn files(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        let Origin::Scan(scan) = self.origin.get()? else { return Err(invalid("this is no scan")) };
        run(py, scan.paths())
    }

    fn __arrow_c_schema__<'py>(&self, py: Python<'py>) -> PyResult<Capsule<'py>> {
        export_schema(py, &self.schema)
    }

    /// A stream for another library to pull, from any thread. Its errors are only text.
    fn stream<'py>(&self, py: Python<'py>) -> PyResult<Capsule<'py>> {
        let (runtime, mut batches) =
            (&Threads::get(py)?.runtime, Local::new(self.batches()?.fuse()));
        let mut interrupts = Interrupts::new(py)?;
        let next = move || {
            let _for_destructors = runtime.enter();
            let read = batches.get_mut().and_then(|rows| {
                let read = interrupts.wait(runtime, is_unknown_to_python(), rows.try_next());
                // The work stops at once, though the library may keep the stream.
                read.inspect_err(|error| *rows = stream::repeat(Err(error.clone())).boxed().fuse())
            });
            read.transpose()
        };
        let batches = std::iter::from_fn(next)
            .map(|batch| batch.map_err(|error| ArrowError::ExternalError(error.into())));
        export_stream(py, RecordBatchIterator::new(batches, self.schema.clone()))
    }

    /// A stream of rows that have all been read already, so that it cannot fail.
    fn collect<'py>(&self, py: Python<'py>) -> PyResult<Capsule<'py>> {
        let mut gauge = Allowance::now().gauge(0);
        let batches =
            self.batches()?.and_then(|batch| future::ready(gauge.add(&batch).map(|()| batch)));
        in_memory(py, run(py, batches.try_collect())?, &self.schema)
    }

    fn cursor(&self, py: Python<'_>) -> PyResult<Cursor> {
        let batches = Local::new((self.batches()?.fuse().boxed(), Interrupts::new(py)?).into());
        Ok(Cursor { schema: self.schema.clone(), batches })
    }
}

/// Gives a stream of one batch at a time.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Cursor {
    schema: SchemaRef,
    batches: Local<tokio::sync::Mutex<(Batches, Interrupts)>>,
}

#[pymethods]
impl Cursor {
    /// `is_librarys` says that a library has called Python for this, on a thread of its own.
    fn next<'py>(&self, py: Python<'py>, is_librarys: bool) -> PyResult<Option<Capsule<'py>>> {
        let (runtime, batches) = (&Threads::get(py)?.runtime, self.batches.get()?);
        let batch = if is_librarys {
            let pull = || {
                let (batches, interrupts) = &mut *batches.blocking_lock();
                interrupts.wait(runtime, true, batches.try_next())
            };
            py.detach(pull).map_err(raise)?
        } else {
            run(py, async { batches.lock().await.0.try_next().await })?
        };
        batch.map(|batch| in_memory(py, vec![batch], &self.schema)).transpose()
    }
}

fn in_memory<'py>(
    py: Python<'py>,
    batches: Vec<RecordBatch>,
    schema: &SchemaRef,
) -> PyResult<Capsule<'py>> {
    export_stream(py, RecordBatchIterator::new(batches.into_iter().map(Ok), schema.clone()))
}

/// The same rows, with the text of their UUIDs.
#[pyfunction]
pub fn spell_uuids<'py>(py: Python<'py>, rows: &Capsule<'_>) -> PyResult<Capsule<'py>> {
    let batches: Result<Vec<_>, _> = import_stream(rows, &mut Receiver::default(), true)?
        .map(|batch| with_uuids_spelt(&batch?))
        .collect();
    let batches = batches.map_err(invalid)?;
    let schema = batches[0].schema();
    in_memory(py, batches, &schema)
}

/// The metadata of an Arrow file's schema, in order. pyarrow keeps only one value for each key.
#[pyfunction]
pub fn schema_metadata(file: &[u8]) -> PyResult<Vec<(String, String)>> {
    let cut_short = || invalid("this is no Arrow file");
    let (body, trailer) = file.split_last_chunk().ok_or_else(cut_short)?;
    let length = read_footer_length(*trailer).map_err(invalid)?;
    let start = body.len().checked_sub(length).ok_or_else(cut_short)?;
    let footer = root_as_footer(&body[start..]).map_err(invalid)?;
    let pairs = footer.schema().and_then(|schema| schema.custom_metadata()).into_iter().flatten();
    let text = |text: Option<&str>| text.unwrap_or_default().to_owned();
    Ok(pairs.map(|pair| (text(pair.key()), text(pair.value()))).collect())
}
