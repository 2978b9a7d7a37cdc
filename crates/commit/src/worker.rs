//! One task for each log that a process commits to, started on demand.

pub(crate) mod in_order;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_format::{Answer, Error, LogId, Request, Result, TxnId, Write};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use self::in_order::InOrder;
use crate::{Committer, Delivery, Writer};

/// How often a worker that is not idle looks at its timers.
const TICK: Duration = Duration::from_millis(10);
/// The same for one that is only waiting for the bucket, as most of a relay's are.
const SLOW_TICK: Duration = Duration::from_millis(200);
/// An idle worker does no I/O. It stays this long for the sake of what it knows of its log, unless
/// that is crowded out.
const LINGER: Duration = Duration::from_secs(60);
/// A server's workers also hold their next positions, which saves each commit a round.
const SERVERS_LINGER: Duration = Duration::from_secs(600);

/// Answers the requests for one log: a [`Committer`], or something that has one.
pub trait Worker: Send + 'static {
    /// Takes in a request.
    fn enter(&mut self, waiter: Arc<Waiter>);

    /// Waits for the end of something that it started, and takes that in. Must be safe to cancel.
    fn complete(&mut self) -> impl Future<Output = ()> + Send;

    /// Gives the answers that it has, and starts whatever is due.
    fn step(&mut self);

    /// Whether it has nothing to do until the next request.
    fn is_idle(&self) -> bool;

    /// Whether no timer of its own matters much until some I/O ends.
    fn awaits_io(&self) -> bool;
}

/// The queues of a process's workers.
#[derive(Debug, Default)]
pub(crate) struct Workers(Mutex<BTreeMap<LogId, mpsc::UnboundedSender<Arc<Waiter>>>>);

impl Writer {
    /// Gets a request answered by this process's worker for its log. If none is running, `start`
    /// makes one around a new committer. So a process never has two committers for one log.
    pub async fn submit_here<W: Worker>(
        &self,
        log: LogId,
        request: Request,
        delivery: &Delivery,
        start: impl FnOnce(Committer) -> W,
    ) -> Result<Answer> {
        self.objects().prepare_to_date().await?;
        self.objects().check_put_if_absent().await?;
        let (waiter, reply) = Waiter::new(request, delivery.clone());
        // A log that is in use is not crowded out.
        drop(self.logs().log(log));
        {
            let mut running = self.0.workers.0.lock();
            if running.get(&log).is_none_or(|queue| queue.is_closed()) {
                let (queue, arrivals) = mpsc::unbounded_channel();
                let worker = start(Committer::with_id(self, log, self.process()));
                self.spawn(self.clone().run(log, worker, arrivals));
                running.insert(log, queue);
            }
            // It fails only if the process is stopping, which the reply then says.
            let _ = running[&log].send(waiter);
        }
        reply.wait().await
    }

    async fn run(
        self,
        log: LogId,
        mut worker: impl Worker,
        mut arrivals: mpsc::UnboundedReceiver<Arc<Waiter>>,
    ) {
        let mut in_order = InOrder::default();
        let linger = if self.options().is_server { SERVERS_LINGER } else { LINGER };
        let held = self.logs().log(log);
        let unwanted = async || {
            tokio::select! {
                biased;
                () = self.closing() => {}
                () = held.crowded_out() => {}
            }
        };
        loop {
            let is_idle = worker.is_idle() && in_order.is_empty();
            let tick = if worker.awaits_io() && in_order.is_empty() { SLOW_TICK } else { TICK };
            tokio::select! {
                biased;
                () = worker.complete() => {}
                Some(waiter) = arrivals.recv() => in_order.push(waiter, &mut |it| worker.enter(it)),
                () = sleep(tick), if !is_idle => {}
                _ = timeout(linger, unwanted()), if is_idle => {
                    let mut running = self.0.workers.0.lock();
                    if arrivals.is_empty() {
                        running.remove(&log);
                        return;
                    }
                }
            }
            while let Ok(waiter) = arrivals.try_recv() {
                in_order.push(waiter, &mut |it| worker.enter(it));
            }
            let is_logged = |txn: TxnId| {
                self.logs().log(log).cached().is_some_and(|head| in_order::is_in(&head.state, txn))
            };
            in_order.release(is_logged, &mut |it| worker.enter(it));
            if in_order.is_look_due() {
                self.read_unless_held(log);
            }
            worker.step();
        }
    }

    /// Reads on in the background, unless this process wrote the last segment that it knows of.
    fn read_unless_held(&self, log: LogId) {
        let log = self.logs().log(log);
        if log.cached().is_none_or(|head| head.state.holder != Some(self.process())) {
            tokio::spawn(async move { log.refresh().await.map(drop) });
        }
    }
}

/// A request that waits for its answer. Several may hold it, and the first answer counts.
#[derive(Debug)]
pub struct Waiter {
    /// The request.
    pub request: Arc<Request>,
    /// Whoever sends a copy of it counts that here.
    pub delivery: Delivery,
    reply: Mutex<Option<oneshot::Sender<Result<Answer>>>>,
    is_wanted: Arc<AtomicBool>,
}

/// The other end of a [`Waiter`]. Dropping it abandons the request.
#[derive(Debug)]
pub struct Reply {
    answer: oneshot::Receiver<Result<Answer>>,
    is_wanted: Arc<AtomicBool>,
}

impl Waiter {
    /// A waiter, and where its answer will come.
    pub fn new(request: Request, delivery: Delivery) -> (Arc<Self>, Reply) {
        let ((reply, answer), is_wanted) = (oneshot::channel(), Arc::new(AtomicBool::new(true)));
        let (request, reply) = (Arc::new(request), Mutex::new(Some(reply)));
        let waiter = Self { request, delivery, reply, is_wanted: is_wanted.clone() };
        (Arc::new(waiter), Reply { answer, is_wanted })
    }

    /// Whether it has no answer yet, and someone still waits for one.
    pub fn is_wanted(&self) -> bool {
        self.is_wanted.load(Relaxed)
    }

    /// Gives it its answer, unless it has one.
    pub fn finish(&self, answer: Result<Answer>) {
        self.is_wanted.store(false, Relaxed);
        if let Some(reply) = self.reply.lock().take() {
            let _ = reply.send(answer);
        }
    }

    /// Its write, if that is a part of a transaction.
    pub(crate) fn part(&self) -> Option<&Write> {
        match &*self.request {
            Request::Write(write) if write.part.is_some() => Some(write),
            _ => None,
        }
    }
}

impl Reply {
    /// Waits for the answer.
    pub async fn wait(mut self) -> Result<Answer> {
        let stopped = |_| Error::Unavailable("the committer stopped".to_owned());
        (&mut self.answer).await.map_err(stopped)?
    }

    /// The answer, if it has come.
    pub fn take(&mut self) -> Option<Result<Answer>> {
        self.answer.try_recv().ok()
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.is_wanted.store(false, Relaxed);
    }
}
