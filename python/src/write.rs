//! Writes, to a table or to a table within a transaction.

use std::pin::pin;

use arrow::array::RecordBatch;
use arrow::ffi_stream::RecordBatchStreamReader;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::datafusion::common::ScalarValue;
use ledgerline::{Batches, Error, Expression, Rows, Staged, Table, TransactionTable, Version};
use pyo3::prelude::*;
use pyo3::types::PyIterator;

use crate::capsule::import_stream;
use crate::errors::{invalid, raise};
use crate::read::Source;
use crate::runtime::{Local, run, wait};
use crate::values::{Commit, commit};

enum Destination {
    Table(Table),
    Transaction(TransactionTable),
}

/// Its methods give the commit, or within a transaction nothing.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Writer(Local<Destination>);

impl From<Table> for Writer {
    fn from(table: Table) -> Self {
        Self(Local::new(Destination::Table(table)))
    }
}

impl From<TransactionTable> for Writer {
    fn from(table: TransactionTable) -> Self {
        Self(Local::new(Destination::Transaction(table)))
    }
}

/// The future of a method that both kinds of destination have.
macro_rules! either {
    ($destination:ident.$($call:tt)*) => {
        async move {
            match $destination {
                Destination::Table(table) => table.$($call)*.await.map(commit).map(Some),
                Destination::Transaction(table) => table.$($call)*.await.map(|()| None),
            }
        }
    };
}

#[pymethods]
impl Writer {
    fn append(&self, streams: Bound<'_, PyIterator>) -> PyResult<Option<Commit>> {
        let to = self.0.get()?;
        feed(streams, |rows| either!(to.append(rows)))
    }

    fn commit(&self, py: Python<'_>, staged: Vec<Vec<u8>>) -> PyResult<Option<Commit>> {
        let staged = staged.iter().map(|bytes| Staged::from_bytes(bytes).map_err(raise));
        let (to, staged) = (self.0.get()?, staged.collect::<PyResult<Vec<_>>>()?);
        run(py, either!(to.commit(staged)))
    }

    fn upsert(&self, streams: Bound<'_, PyIterator>) -> PyResult<Option<Commit>> {
        let to = self.0.get()?;
        feed(streams, |rows| either!(to.upsert(rows)))
    }

    fn delete_keys(&self, streams: Bound<'_, PyIterator>) -> PyResult<Option<Commit>> {
        let to = self.0.get()?;
        feed(streams, |keys| either!(to.delete_keys(keys)))
    }

    fn apply(
        &self,
        streams: Bound<'_, PyIterator>,
        deleted: Option<&str>,
    ) -> PyResult<Option<Commit>> {
        let to = self.0.get()?;
        feed(streams, |rows| either!(to.apply(rows, deleted)))
    }

    fn since(&self, version: Version) -> PyResult<Self> {
        Ok(match self.0.get()? {
            Destination::Table(table) => table.since(version).into(),
            Destination::Transaction(table) => table.since(version).into(),
        })
    }

    fn delete(&self, py: Python<'_>, filter: String) -> PyResult<Option<Commit>> {
        let to = self.0.get()?;
        run(py, either!(to.delete(filter)))
    }

    fn update(
        &self,
        py: Python<'_>,
        values: Vec<(String, Bound<'_, PyAny>)>,
        filter: Option<String>,
    ) -> PyResult<Option<Commit>> {
        let values = values.into_iter().map(|(column, value)| Ok((column, new_value(&value)?)));
        let values = values.collect::<PyResult<_>>()?;
        let (to, filter) = (self.0.get()?, filter.map(Expression::from));
        run(py, either!(to.update(values, filter)))
    }

    fn overwrite(
        &self,
        streams: Bound<'_, PyIterator>,
        filter: Option<String>,
    ) -> PyResult<Option<Commit>> {
        let (to, filter) = (self.0.get()?, filter.map(Expression::from));
        feed(streams, |rows| either!(to.overwrite(rows, filter)))
    }
}

/// SQL, or else an Arrow stream of one value.
fn new_value(value: &Bound<'_, PyAny>) -> PyResult<Expression> {
    if let Ok(sql) = value.extract::<String>() {
        return Ok(sql.into());
    }
    let batch = import_stream(value.cast()?)?.next().transpose().map_err(invalid)?;
    let batch = batch.filter(|batch| batch.num_rows() == 1 && batch.num_columns() == 1);
    let batch = batch.ok_or_else(|| invalid("expected one value"))?;
    ScalarValue::try_from_array(batch.column(0), 0).map(Expression::Value).map_err(invalid)
}

/// Runs a write while handing it batches, one ahead of its need.
///
/// They are fetched on the caller's thread and outside the runtime, because fetching one may run
/// any Python code: a generator that is tied to its thread, or one that calls Ledgerline itself.
pub fn feed<T: Send, F: Future<Output = Result<T, Error>> + Send>(
    streams: Bound<'_, PyIterator>,
    write: impl FnOnce(Rows) -> F,
) -> PyResult<T> {
    let py = streams.py();
    let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
    let rows = stream::poll_fn(move |context| receiver.poll_recv(context));
    let mut write = pin!(write(Rows::stream(rows.map(Ok))));
    let mut input = Input { streams, current: None };
    // An error returns without polling the write again, so it never takes half its rows for all.
    while let Some(batch) = input.next()? {
        let handed_over = async {
            tokio::select! {
                biased;
                Ok(()) = sender.send(batch) => None,
                ended = &mut write => Some(ended),
            }
        };
        if let Some(ended) = wait(py, handed_over)? {
            return ended.map_err(raise);
        }
        py.check_signals()?;
    }
    drop(sender);
    run(py, write)
}

struct Input<'py> {
    streams: Bound<'py, PyIterator>,
    current: Option<Stream>,
}

enum Stream {
    Foreign(RecordBatchStreamReader),
    /// Read directly, so that its errors keep their types.
    Own(Batches),
}

impl Input<'_> {
    fn next(&mut self) -> PyResult<Option<RecordBatch>> {
        let py = self.streams.py();
        loop {
            let batch = match &mut self.current {
                Some(Stream::Foreign(reader)) => {
                    py.detach(|| reader.next()).transpose().map_err(invalid)?
                }
                Some(Stream::Own(batches)) => run(py, batches.try_next())?,
                None => None,
            };
            if batch.is_some() {
                return Ok(batch);
            }
            let Some(next) = self.streams.next().transpose()? else { return Ok(None) };
            self.current = Some(match next.cast::<Source>() {
                Ok(source) => Stream::Own(source.get().batches()?),
                Err(_) => Stream::Foreign(import_stream(next.cast()?)?),
            });
        }
    }
}
