//! Calls that take rows, which Python hands over one stream at a time.
//!
//! Making rows may run any Python code: a generator that is tied to its thread, one that calls
//! Ledgerline itself, or one whose thread is ended under it. So that code runs between the calls of
//! a [`Feed`], with no frame of Rust's beneath it, and only while the call is waiting for rows.
//! Stopped anywhere else, the call might hold a lock that this code needs.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Poll;

use arrow::array::RecordBatch;
use futures::future::{self, BoxFuture};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use ledgerline::{Error, Origins, Rows};
use ledgerline_ffi::{Receiver, copy};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;

use crate::capsule::import_stream;
use crate::errors::invalid;
use crate::read::Source;
use crate::runtime::{Local, Threads, run};

/// What a call returned, ready to be made an object.
type Outcome = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// Where rows pass from Python to the call.
#[derive(Default)]
enum Slot {
    #[default]
    Empty,
    Wanted,
    Full(RecordBatch),
    Ended,
}

struct Call {
    slot: Arc<Mutex<Slot>>,
    work: BoxFuture<'static, Result<Outcome, Error>>,
    receiver: Receiver,
    origins: Origins,
}

/// A call that is under way. One that fails is dropped, so it never takes half its rows for all.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Feed {
    call: Local<Mutex<Option<Call>>>,
    with_schemas: bool,
}

impl Feed {
    pub fn new<T, F>(call: impl FnOnce(Rows) -> F) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let slot = Arc::new(Mutex::default());
        let outcome = |value: T| Box::new(|py: Python<'_>| value.into_py_any(py)) as Outcome;
        let rows = Rows::stream(rows_from(slot.clone()));
        let (origins, work) = (rows.origins().clone(), call(rows).map_ok(outcome).boxed());
        let call = Call { slot, work, receiver: Receiver::default(), origins };
        Self { call: Local::new(Mutex::new(Some(call))), with_schemas: false }
    }

    /// Has an empty batch come before each stream, for a call that needs the columns of no rows.
    pub fn with_schemas(self) -> Self {
        Self { with_schemas: true, ..self }
    }

    /// A write, whose rows may bring their columns with them.
    pub fn merging<T, F>(merge_schema: bool, write: impl FnOnce(Rows) -> F) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        Self {
            with_schemas: merge_schema,
            ..Self::new(|rows| write(rows.merge_schema(merge_schema)))
        }
    }

    fn take(&self) -> PyResult<Call> {
        lock(self.call.get()?).take().ok_or_else(|| invalid("this call has ended"))
    }
}

#[pymethods]
impl Feed {
    /// Hands over the rows of an Arrow stream or of a source. Those that `may_change` are copied.
    fn give(&self, rows: &Bound<'_, PyAny>, may_change: bool) -> PyResult<()> {
        let py = rows.py();
        let _for_destructors = Threads::get(py)?.runtime.enter();
        let mut call = self.take()?;
        if let Ok(source) = rows.cast::<Source>() {
            source.get().note_in(&call.origins)?;
            // Read directly, so that its errors keep their types.
            let mut batches = source.get().batches()?;
            if self.with_schemas {
                run(py, call.give(RecordBatch::new_empty(source.get().schema.clone())))?;
            }
            while let Some(batch) = run(py, batches.try_next())? {
                run(py, call.give(batch))?;
            }
        } else {
            let kept = |batch: Result<_, _>| if may_change { copy(&batch?) } else { batch };
            let mut receiver = std::mem::take(&mut call.receiver);
            let mut reader =
                import_stream(rows.cast()?, &mut receiver, self.with_schemas)?.map(kept);
            while let Some(batch) = py.detach(|| reader.next()).transpose().map_err(invalid)? {
                run(py, call.give(batch))?;
            }
            drop(reader);
            call.receiver = receiver;
        }
        *lock(self.call.get()?) = Some(call);
        Ok(())
    }

    /// Says that some of the rows that it is given as streams come from this source.
    fn note_origin(&self, source: &Source) -> PyResult<()> {
        lock(self.call.get()?).iter().try_for_each(|call| source.note_in(&call.origins))
    }

    /// Says that there are no more rows, and gives the call's result.
    fn finish(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let Call { slot, work, .. } = self.take()?;
        *lock(&slot) = Slot::Ended;
        run(py, work)?(py)
    }

    /// Drops the call, if it has not ended.
    fn abandon(&self, py: Python<'_>) -> PyResult<()> {
        let _for_destructors = Threads::get(py)?.runtime.enter();
        drop(self.take());
        Ok(())
    }
}

impl Call {
    /// Runs the call until it has taken this batch and waits for the next.
    async fn give(&mut self, batch: RecordBatch) -> Result<(), Error> {
        *lock(&self.slot) = Slot::Full(batch);
        future::poll_fn(|context| match self.work.poll_unpin(context) {
            Poll::Ready(Err(error)) => Poll::Ready(Err(error)),
            // A repeat of a saved batch may have its answer before it has all its rows.
            Poll::Ready(Ok(outcome)) => {
                self.work = answer_at_end(self.slot.clone(), outcome).boxed();
                Poll::Ready(Ok(()))
            }
            Poll::Pending if matches!(*lock(&self.slot), Slot::Wanted) => Poll::Ready(Ok(())),
            Poll::Pending => Poll::Pending,
        })
        .await
    }
}

/// Drops the rest of the rows.
async fn answer_at_end(slot: Arc<Mutex<Slot>>, outcome: Outcome) -> Result<Outcome, Error> {
    rows_from(slot).count().await;
    Ok(outcome)
}

/// No waker is needed, as the call is polled each time that the slot is filled.
fn rows_from(slot: Arc<Mutex<Slot>>) -> impl Stream<Item = Result<RecordBatch, Error>> {
    stream::poll_fn(move |_| {
        let mut slot = lock(&slot);
        let (next, left) = match std::mem::take(&mut *slot) {
            Slot::Full(batch) => (Poll::Ready(Some(Ok(batch))), Slot::Empty),
            Slot::Ended => (Poll::Ready(None), Slot::Ended),
            Slot::Empty | Slot::Wanted => (Poll::Pending, Slot::Wanted),
        };
        *slot = left;
        next
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
