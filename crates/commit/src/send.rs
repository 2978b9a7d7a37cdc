//! The writer's side of "exactly once": sending one request, and making sure of how it ended.
//!
//! A request gets its id here, once. Every copy that a route sends has that id, so the log saves at
//! most one of them (invariant 2 of [`crate::machine`]). If no answer comes in time:
//!
//! - and no copy has left this process, the request is not saved, and none may leave from then on;
//! - or else the writer *withdraws* it: it asks the log to record a refusal of that id, unless the id
//!   has an outcome already. The log then has either the commit or the refusal, and a copy that
//!   arrives later gets that same answer;
//! - and if that times out too, the caller gets [`Error::CommitUnknown`], and [`Writer::resolve`]
//!   withdraws it again.
//!
//! A commit is sent under a new id only after the log has refused its old one.

use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::{
    CLOCK_LEAD, ClientId, CommitId, CommitKind, Ending, Error, Features, LogId, Naming, ORDER_LEAD,
    Operation, Refusal, Request, RequestId, Result, Transaction, Write,
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::inspect::Checks;
use crate::{Delivery, Edit, Sent, Writer};

/// How long past its timeout a commit may take to find out that it was not saved.
const WITHDRAW_TIMEOUT: Duration = Duration::from_secs(3);

impl Writer {
    /// Sends these edits as one request with a new id.
    pub(crate) async fn send(
        &self,
        edits: &[Edit],
        naming: Option<Naming>,
        inspection: Checks<'_>,
        deadline: Instant,
    ) -> Result<(CommitId, Ending)> {
        let logs = Vec::from_iter(edits.iter().map(|edit| edit.table.into()));
        let request = self.0.clients.begin(self.objects(), &logs);
        let writes = edits.iter().map(|edit| (edit.table, edit.action(), edit.basis.clone()));
        let after = self.logs().observed().newest();
        let features = Features::ALL;
        let txn = Transaction { id: request, writes: writes.collect(), naming, after, features };
        let changed = edits.iter().find(|edit| edit.change.is_some()).unwrap_or(&edits[0]);
        let kind = match changed.change.as_ref().map(|change| change.operation) {
            Some(Operation::Create) => CommitKind::Create,
            Some(_) => CommitKind::Change,
            None => CommitKind::Record,
        };
        let (id, delivery) =
            (CommitId { table: changed.table, request, kind }, Delivery::until(deadline));
        let deliver = self.deliver(&txn, inspection, &delivery);
        let ending = self.conclude(id, &logs, deadline, &delivery, deliver).await?;
        // No history shows a rename, so the log's memory of its client is all that can tell of it.
        let is_unlisted = kind == CommitKind::Record && matches!(ending, Ending::Saved(_));
        if ending != Ending::Forgotten && !is_unlisted {
            self.0.clients.end(request);
        }
        Ok((id, ending))
    }

    /// A new table has no time of its own to hold a date against (R9), so it goes by the lake's.
    pub(crate) async fn check_lake_can_follow(&self, table: &str) -> Result<()> {
        let Some(error) = self.seen_too_far_ahead(table) else { return Ok(()) };
        let lake = self.logs().lake().refresh().await?;
        if lake.state.can_follow(self.logs().observed().newest()) { Ok(()) } else { Err(error) }
    }

    /// Why a write was refused for a clock, if that is because of what this process has seen.
    pub(crate) fn seen_too_far_ahead(&self, table: &str) -> Option<Error> {
        let lead = self.logs().observed().newest().since(self.objects().now());
        (lead + CLOCK_LEAD >= ORDER_LEAD).then(|| {
            Error::Unavailable(format!(
                "the commit to {table:?} was refused: it must follow one that this process has seen, \
                 which is dated {:.1} hours ahead. If this machine's clock is wrong, set it. If the \
                 other's was, wait for that date, or run `ledgerline repair --accept-dates` to have \
                 every table date its commits after it",
                lead.as_secs_f64() / 3600.0
            ))
        })
    }

    /// Waits for `deliver` to end a request to `logs`. If that fails, withdraws the request.
    pub(crate) async fn conclude(
        &self,
        id: CommitId,
        logs: &[LogId],
        deadline: Instant,
        delivery: &Delivery,
        deliver: impl Future<Output = Result<Ending>>,
    ) -> Result<Ending> {
        Sent::note(id);
        let ending = self.end_in_time(id, logs, deadline, delivery, deliver).await;
        match ending {
            Ok(Ending::Saved(_) | Ending::Forgotten) | Err(Error::CommitUnknown(_)) => {}
            // The call may send it again under a new id, for which this one must not be taken.
            _ => Sent::forget(id),
        }
        ending
    }

    pub(crate) async fn end_in_time(
        &self,
        id: CommitId,
        logs: &[LogId],
        deadline: Instant,
        delivery: &Delivery,
        deliver: impl Future<Output = Result<Ending>>,
    ) -> Result<Ending> {
        let error = match timeout_at(deadline, deliver).await {
            Ok(Ok(ending)) => {
                if !matches!(ending, Ending::Refused(..)) {
                    self.0.overdue.wait(deadline).await;
                }
                return Ok(ending);
            }
            Ok(Err(error)) => error,
            Err(_) => timed_out(),
        };
        if !delivery.cancel() {
            return Err(error);
        }
        let withdraw = self.withdraw(id.request, logs);
        match timeout(WITHDRAW_TIMEOUT.min(self.options().timeout), withdraw).await {
            Ok(Some(Ending::Refused(_, Refusal::Withdrawn))) => Err(error),
            Ok(Some(ending)) => Ok(ending),
            Ok(None) | Err(_) => Err(Error::CommitUnknown(id)),
        }
    }

    async fn deliver(
        &self,
        txn: &Transaction,
        inspection: Checks<'_>,
        delivery: &Delivery,
    ) -> Result<Ending> {
        let ([(table, action, basis)], None, true) =
            (txn.writes.as_slice(), &txn.naming, inspection.is_none())
        else {
            return self.transact(txn, inspection, delivery).await;
        };
        let write = txn.write(action.clone(), basis.clone(), None);
        self.deliver_one((*table).into(), write, delivery).await
    }

    pub(crate) async fn deliver_one(
        &self,
        log: LogId,
        write: Write,
        delivery: &Delivery,
    ) -> Result<Ending> {
        let answer = self.submit(log, Request::Write(write), delivery).await?;
        Ok(Ending::of(&[answer]).unwrap_or(Ending::Forgotten))
    }
}

pub(crate) fn timed_out() -> Error {
    Error::Unavailable("no committer answered in time; try again".to_owned())
}

/// Gives out request ids (R3).
///
/// An id is a *client*, which is a random number, and a sequence number. A log remembers only the
/// last request of each client, so a client is reused once its request has been saved or refused.
/// That keeps the log's memory as small as the number of requests under way. A client whose request
/// has an unknown outcome is never reused, so that the log keeps that outcome. Nor is one whose
/// request was saved and took no version: an interrupted caller may yet ask after it.
#[derive(Debug, Default)]
pub(crate) struct Clients {
    /// The last request of each client that is free.
    free: Mutex<Vec<RequestId>>,
}

impl Clients {
    /// An id for a request to these logs.
    pub fn begin(&self, objects: &Objects, logs: &[LogId]) -> RequestId {
        let stamp =
            logs.iter().fold(objects.request_stamp(), |at, log| objects.past_fence(*log, at));
        match self.free.lock().pop() {
            Some(last) if last.stamp <= stamp => {
                RequestId { stamp, client: last.client, sequence: last.sequence + 1 }
            }
            _ => RequestId { stamp, client: ClientId(objects.env().random()), sequence: 0 },
        }
    }

    /// Frees the client of a request that was saved or refused.
    pub fn end(&self, id: RequestId) {
        self.free.lock().push(id);
    }
}
