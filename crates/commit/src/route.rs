//! The ways by which a request may reach a committer.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use ledgerline_format::{Answer, LogId, Request, Result, Time, TxnId};
use ledgerline_log::Remote;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Writer;

/// Hands requests to some committer, in this process or another, and brings back their answers.
///
/// A route may lose a request, delay it, or deliver it any number of times to any committers. It has
/// two duties: to give only answers that a committer gave, and to count in `delivery`
/// every copy that may arrive. If it missed one, a saved commit could be reported as unsaved.
#[async_trait]
pub trait Route: Debug + Send + Sync + 'static {
    /// Gets a request of `from` answered. The caller gives up by dropping the future.
    async fn submit(
        &self,
        from: &Writer,
        log: LogId,
        request: Request,
        delivery: &Delivery,
    ) -> Result<Answer>;

    /// Says that a request for this log is coming, so that the route can get ready meanwhile.
    fn expect(&self, from: &Writer, _log: LogId) {
        // This process's committer will need the result, and will report a failure.
        let objects = from.objects().clone();
        tokio::spawn(async move { objects.check_put_if_absent().await });
    }

    /// A way to read through the far end, which has the logs open.
    fn remote(&self) -> Option<Arc<dyn Remote>> {
        None
    }

    /// Waits while the far end is at work on this attempt at a transaction, and is getting on with it.
    async fn outwait_attempt(&self, _txn: TxnId) {}

    /// Asks another process to close a log up to a time (R14), for one that may not write. False if
    /// none will. Otherwise the caller reads the log, and asks again if that time is still open.
    async fn ask_to_close(&self, _log: LogId, _time: Time) -> bool {
        false
    }
}

/// The simplest route: to a committer in this process, however many others race with it.
#[derive(Debug, Default)]
pub struct Local;

#[async_trait]
impl Route for Local {
    async fn submit(
        &self,
        from: &Writer,
        log: LogId,
        request: Request,
        delivery: &Delivery,
    ) -> Result<Answer> {
        from.submit_here(log, request, delivery, |committer| committer).await
    }
}

/// Counts the copies of a request that have left this process.
///
/// When a commit runs out of time with none out, it is certainly not saved. With any out, only the
/// log can say.
#[derive(Clone, Debug, Default)]
pub struct Delivery(Arc<Mutex<Copies>>);

#[derive(Debug, Default)]
struct Copies {
    out: u32,
    is_cancelled: bool,
    deadline: Option<Instant>,
}

impl Delivery {
    /// For a request whose writer gives up then.
    pub fn until(deadline: Instant) -> Self {
        Self(Arc::new(Mutex::new(Copies { deadline: Some(deadline), ..Copies::default() })))
    }

    /// How long it is until then, if that is known.
    pub fn time_left(&self) -> Option<Duration> {
        self.0.lock().deadline.map(|deadline| deadline - Instant::now())
    }

    /// Counts a copy that is about to leave. False if its writer has given up, and it must not.
    #[must_use]
    pub fn send(&self) -> bool {
        let mut copies = self.0.lock();
        copies.out += u32::from(!copies.is_cancelled);
        !copies.is_cancelled
    }

    /// Uncounts a copy that is known to have had no effect.
    pub fn bounced(&self) {
        let mut copies = self.0.lock();
        copies.out = copies.out.saturating_sub(1);
    }

    /// Lets no more copies leave, and says whether any is out.
    pub fn cancel(&self) -> bool {
        let mut copies = self.0.lock();
        copies.is_cancelled = true;
        copies.out > 0
    }
}
