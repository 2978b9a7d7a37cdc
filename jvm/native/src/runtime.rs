//! Runs the async API for a Java thread, which may be interrupted.
//!
//! The work runs on our own threads. A Java thread's stack may be small, and to overflow it here
//! would end the process.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline::{Error, Sent};
use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinError, JoinHandle};

use crate::failure::{Failure, Result};

/// A thread looks for an interrupt ever less often, down from the first of these to the second.
/// A backlog has a thread for each call, and must not take the cores that would clear it.
const SHORTEST_NAP: Duration = Duration::from_millis(25);
const LONGEST_NAP: Duration = Duration::from_millis(500);
const STACK_BYTES: usize = 8 << 20;
const MOST_WORKERS: usize = 16;

pub fn get() -> Result<&'static Runtime> {
    static RUNTIME: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
        let asked = std::env::var("LEDGERLINE_THREADS").ok().and_then(|text| text.parse().ok());
        let cores = std::thread::available_parallelism().map_or(2, usize::from);
        Builder::new_multi_thread()
            .worker_threads(asked.unwrap_or(cores.clamp(2, MOST_WORKERS)).max(1))
            .thread_name("ledgerline")
            .thread_stack_size(STACK_BYTES)
            .enable_all()
            .build()
    });
    let lacking = |error| Error::Unavailable(format!("no threads could be started: {error}"));
    Ok(RUNTIME.as_ref().map_err(lacking)?)
}

/// Work that is under way. It stops when this is dropped.
pub struct Job<T> {
    task: JoinHandle<ledgerline::Result<T>>,
    sent: Sent,
}

impl<T: Send + 'static> Job<T> {
    pub fn start(work: BoxFuture<'static, ledgerline::Result<T>>) -> Self {
        let sent = Sent::default();
        Self { task: tokio::spawn(sent.watch(work)), sent }
    }

    fn outcome(&self, joined: std::result::Result<ledgerline::Result<T>, JoinError>) -> Result<T> {
        match joined.map_err(JoinError::try_into_panic) {
            Ok(result) => Ok(result?),
            Err(Ok(panic)) => Err(self.cut_short(Failure::of_panic(&*panic))),
            Err(Err(_)) => Err(self.cut_short(Failure::Interrupted)),
        }
    }

    /// What to tell a caller whose work was cut short. A commit that has left may still be saved.
    fn cut_short(&self, why: Failure) -> Failure {
        if self.sent.has_steps() || self.sent.expects_more() {
            let problem =
                "the call was stopped part of the way: look at the lake, and call it again";
            return Error::Indeterminate(problem.to_owned()).into();
        }
        self.sent.inspect(|ids| ids.first().map_or(why, |id| Error::CommitUnknown(*id).into()))
    }
}

impl<T> Drop for Job<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// The Java thread that is making a call.
pub struct Caller<'a> {
    is_interrupted: &'a mut dyn FnMut() -> bool,
}

impl<'a> Caller<'a> {
    pub fn new(is_interrupted: &'a mut dyn FnMut() -> bool) -> Self {
        Self { is_interrupted }
    }

    /// Runs work to its end, unless the thread is interrupted.
    pub fn wait<T: Send + 'static>(
        &mut self,
        work: impl Future<Output = ledgerline::Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.check()?;
        self.join(Job::start(work.boxed()))
    }

    /// An interrupt stops the job. One that has ended meanwhile still gives its own result.
    pub fn join<T: Send + 'static>(&mut self, mut job: Job<T>) -> Result<T> {
        let joined = match self.block_on(&mut job.task) {
            Ok(joined) => joined,
            Err(_) => {
                job.task.abort();
                get()?.block_on(&mut job.task)
            }
        };
        job.outcome(joined)
    }

    /// Gives a job's result if it ends in time. Neither the timeout nor an interrupt stops it.
    pub fn watch<T: Send + 'static>(
        &mut self,
        job: &mut Job<T>,
        timeout: Duration,
    ) -> Result<Option<Result<T>>> {
        self.check()?;
        let joined = self.block_on(tokio::time::timeout(timeout, &mut job.task))?;
        Ok(joined.ok().map(|joined| job.outcome(joined)))
    }

    /// Waits on this thread for something that takes no work.
    pub fn block_on<T>(&mut self, event: impl Future<Output = T>) -> Result<T> {
        let mut event = std::pin::pin!(event);
        let began = Instant::now();
        loop {
            let nap = (began.elapsed() / 4).clamp(SHORTEST_NAP, LONGEST_NAP);
            if let Ok(value) = get()?.block_on(tokio::time::timeout(nap, &mut event)) {
                return Ok(value);
            }
            self.check()?;
        }
    }

    pub fn check(&mut self) -> Result<()> {
        if (self.is_interrupted)() { Err(Failure::Interrupted) } else { Ok(()) }
    }
}
