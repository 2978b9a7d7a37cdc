//! Runs the async API for a Python thread: without the GIL, open to Ctrl-C, and safe across a fork.

use std::mem::ManuallyDrop;
use std::panic::resume_unwind;
use std::pin::{Pin, pin};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;
use std::{process, thread};

use futures::future::{self, BoxFuture};
use ledgerline::{Error, Sent};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::TaskTracker;

use crate::errors::{interrupted, note_sent, raise};
use crate::interrupt::is_main_thread;

/// Workers only wait on the network: encoding and decoding get threads of their own, as needed.
const DEFAULT_WORKERS: usize = 2;
pub const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);
/// As much as one of Python's own threads has.
const STACK_BYTES: usize = 8 << 20;

/// The threads of one process. A forked child has none of its parent's, so it makes its own.
pub struct Threads {
    owner: u32,
    pub runtime: Runtime,
    queries: OnceLock<Runtime>,
    /// Lakes that are finishing their background work.
    pub closing: TaskTracker,
}

impl Threads {
    pub fn get(attached: Python<'_>) -> PyResult<&'static Self> {
        // Locked only with the GIL held, as it is during a fork, so a child never finds it locked.
        static CURRENT: Mutex<Option<&Threads>> = Mutex::new(None);
        crate::daemon::guard_this_thread(attached);
        let mut current = CURRENT.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(threads) = current.filter(|threads| threads.owner == process::id()) {
            return Ok(threads);
        }
        let workers = std::env::var("LEDGERLINE_THREADS").ok().and_then(|text| text.parse().ok());
        let runtime = Builder::new_multi_thread()
            .worker_threads(workers.unwrap_or(DEFAULT_WORKERS).max(1))
            .thread_name("ledgerline")
            .enable_all()
            .build()?;
        let (queries, closing) = (OnceLock::new(), TaskTracker::new());
        let threads = Self { owner: process::id(), runtime, queries, closing };
        threads.closing.close();
        Ok(current.insert(Box::leak(Box::new(threads))))
    }

    /// A thread for each core, started by the first SQL statement.
    pub fn for_queries(&self, _attached: Python<'_>) -> PyResult<Handle> {
        if let Some(runtime) = self.queries.get() {
            return Ok(runtime.handle().clone());
        }
        let runtime =
            ledgerline_sql::threads().thread_name("ledgerline-sql").enable_all().build()?;
        Ok(self.queries.get_or_init(|| runtime).handle().clone())
    }
}

/// Waits for `work`. Ctrl-C drops it, and the exception names the commits that it had sent.
pub fn wait<T: Send>(py: Python<'_>, work: impl Future<Output = T> + Send) -> PyResult<T> {
    wait_for_any(py, Box::pin(work))
}

/// Takes a trait object, so that it is compiled for each type of result and not for each caller.
fn wait_for_any<T: Send>(py: Python<'_>, work: BoxFuture<'_, T>) -> PyResult<T> {
    let runtime = &Threads::get(py)?.runtime;
    let _for_destructors = runtime.enter();
    let sent = Sent::default();
    let mut work = pin!(sent.watch(work));
    let ended: PyResult<T> = py.detach(|| {
        // A backlog has a thread for each call, and must not take the cores that would clear it.
        if !is_main_thread() {
            return Ok(runtime.block_on(&mut work));
        }
        loop {
            let slice = async { tokio::time::timeout(SIGNAL_INTERVAL, &mut work).await };
            if let Ok(result) = runtime.block_on(slice) {
                return Ok(result);
            }
            let check = || Python::try_attach(|py| py.check_signals()).unwrap_or(Ok(()));
            if let Some(result) = keep_going(runtime, work.as_mut(), check)? {
                return Ok(result);
            }
        }
    });
    // Also when it has ended, as a program's own handler may raise what `names_commits` lets by.
    let result = ended.and_then(|result| py.check_signals().map(|()| result));
    result.inspect(|_| note_sent(py, &sent)).map_err(|error| interrupted(py, error, &sent))
}

/// Has another thread go on with `work` while this one runs Python's signal handlers and
/// finalizers. Gives the work's result, if it ended meanwhile. Call it without the GIL.
///
/// Work that stood still would keep its locks and its places in queues, and such code may call us,
/// or wait for a thread that does.
pub fn keep_going<T: Send, E>(
    runtime: &Runtime,
    work: Pin<&mut (impl Future<Output = T> + Send)>,
    python: impl FnOnce() -> Result<(), E>,
) -> Result<Option<T>, E> {
    let (work, stop) = future::abortable(work);
    thread::scope(|scope| {
        let builder = thread::Builder::new().name("ledgerline".to_owned()).stack_size(STACK_BYTES);
        let other = builder.spawn_scoped(scope, || runtime.block_on(work).ok());
        let outcome = python();
        stop.abort();
        // A commit may be on its way, so the lack of a thread must not fail the call.
        let ended =
            other.ok().and_then(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)));
        outcome.map(|()| ended)
    })
}

/// A child inherits the locks of threads that it lacks. So whatever one of them may be making for
/// the first time, under a lock, is finished before the fork.
#[pyfunction]
pub fn prepare_to_fork() {
    ledgerline::make_statics();
    ledgerline_expr::language::session();
}

/// Like [`wait`], and raises its error.
pub fn run<T: Send>(
    py: Python<'_>,
    work: impl Future<Output = Result<T, Error>> + Send,
) -> PyResult<T> {
    wait(py, work)?.map_err(raise)
}

/// A handle that belongs to the process that made it.
///
/// A forked child must neither use nor drop its copy: its locks may be held by threads that the
/// child lacks, and its sockets are still the parent's.
pub struct Local<T> {
    owner: u32,
    value: Option<T>,
}

impl<T> Local<T> {
    pub fn new(value: T) -> Self {
        Self { owner: process::id(), value: Some(value) }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.owner == process::id()).ok_or_else(|| raise(forked()))
    }

    /// Its error is not Python's, so that any thread may call it.
    pub fn get_mut(&mut self) -> Result<&mut T, Error> {
        self.value.as_mut().filter(|_| self.owner == process::id()).ok_or_else(forked)
    }
}

fn forked() -> Error {
    Error::InvalidInput("this was made before a fork: make it again".to_owned())
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        if self.owner != process::id() {
            let _ = ManuallyDrop::new(self.value.take());
        }
    }
}
