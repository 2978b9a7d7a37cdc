//! Handing some callers' work from the sockets' threads to those that commit.
//!
//! It all runs on one task. A segment answers hundreds of commits at once, and a task for each, or for
//! each of their callers, would wake every thread to do a microsecond's work.

use std::panic::AssertUnwindSafe;
use std::sync::OnceLock;

use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::coop::unconstrained;
use tokio_util::task::AbortOnDropHandle;

/// The future is large, so it is made on the thread that will free it.
type Job = Box<dyn FnOnce() -> BoxFuture<'static, ()> + Send>;

pub struct Handoff {
    workers: Handle,
    task: OnceLock<(UnboundedSender<Job>, AbortOnDropHandle<()>)>,
}

impl Handoff {
    /// Costs those threads nothing until the first job.
    pub fn to(workers: Handle) -> Self {
        Self { workers, task: OnceLock::new() }
    }

    /// What `work` gives, unless it panics or the threads stop. It is dropped when this future is.
    pub async fn run<F>(&self, work: impl FnOnce() -> F + Send + 'static) -> Option<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let (jobs, _) = self.task.get_or_init(|| {
            let (jobs, arrivals) = unbounded_channel();
            (jobs, AbortOnDropHandle::new(self.workers.spawn(run_all(arrivals))))
        });
        let (mut give, result) = oneshot::channel();
        let job = move || {
            async move {
                tokio::select! {
                    biased;
                    () = give.cancellation() => {}
                    done = work() => drop(give.send(done)),
                }
            }
            .boxed()
        };
        jobs.send(Box::new(job)).ok()?;
        result.await.ok()
    }
}

async fn run_all(mut arrivals: UnboundedReceiver<Job>) {
    let mut running = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            // Once the task's budget was spent, each job that is ready would be polled in vain.
            Some(_) = unconstrained(running.next()) => {}
            Some(job) = arrivals.recv() => running.push(AssertUnwindSafe(job()).catch_unwind()),
            else => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn a_job_that_panics_or_is_given_up_takes_no_other_with_it() {
        let handoff = Handoff::to(Handle::current());
        assert_eq!(handoff.run(async || -> u8 { panic!("on purpose") }).await, None);
        let (held, dropped) = oneshot::channel::<()>();
        let mut endless = Box::pin(handoff.run(async move || (pending::<()>().await, held)));
        assert!(futures::poll!(&mut endless).is_pending());
        assert_eq!(handoff.run(async || 1).await, Some(1));
        drop(endless);
        dropped.await.unwrap_err();
        assert_eq!(handoff.run(async || 2).await, Some(2));
    }
}
