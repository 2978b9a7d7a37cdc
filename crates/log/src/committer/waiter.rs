//! A request that a committer holds.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::{Answer, Lane, Proposal, Request, Result, TxnId, Write};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A request taken from the inbox is dropped after this long. Its writer sends it again.
const ADOPTION: Duration = Duration::from_secs(5);

/// Tracks whether any copy of a commit has left this process, to tell "not saved" from "unknown".
#[derive(Clone, Debug, Default)]
pub(crate) struct Delivery(Arc<Mutex<Copies>>);

#[derive(Debug, Default)]
struct Copies {
    out: u32,
    is_cancelled: bool,
}

impl Delivery {
    /// Counts a copy that is about to leave. False if it must not.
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

    /// Lets no more copies leave, and says whether any is out there.
    pub fn cancel(&self) -> bool {
        let mut copies = self.0.lock();
        copies.is_cancelled = true;
        copies.out > 0
    }
}

type Caller = (oneshot::Sender<Result<Answer>>, Delivery);

pub(crate) struct Waiter {
    pub(super) number: u64,
    pub(super) request: Request,
    pub(super) arrived: Instant,
    /// Whether the sets that its check needs are on their way.
    pub(super) is_fetching: bool,
    /// When it was last posted to the inbox, and to which lane. No lane while the put is out.
    pub(super) posted: Option<(Instant, Option<Lane>)>,
    /// None for a request from the inbox, whose writer looks for its answer on the board.
    caller: Option<Caller>,
    is_finished: bool,
}

impl Waiter {
    pub(super) fn new(request: Request, caller: Option<Caller>) -> Self {
        let arrived = Instant::now();
        Self {
            number: 0,
            request,
            arrived,
            is_fetching: false,
            posted: None,
            caller,
            is_finished: false,
        }
    }

    pub(super) fn is_wanted(&self) -> bool {
        match &self.caller {
            Some((reply, _)) => !reply.is_closed(),
            None => !self.is_finished && self.arrived.elapsed() < ADOPTION,
        }
    }

    /// Its write, if that is part of a transaction.
    pub(super) fn part(&self) -> Option<&Write> {
        match &self.request {
            Request::Write(write) | Request::LastPart(write, _) => {
                write.part.as_ref().map(|_| write)
            }
            _ => None,
        }
    }

    pub(super) fn is_own(&self) -> bool {
        self.caller.is_some()
    }

    pub(super) fn delivery(&self) -> Delivery {
        self.caller.as_ref().map(|(_, delivery)| delivery.clone()).unwrap_or_default()
    }

    /// The proposal that this answer completes.
    pub(super) fn proposal(&self, answer: &Answer) -> Option<Proposal> {
        let (Request::LastPart(write, others), Answer::Placed(last)) = (&self.request, answer)
        else {
            return None;
        };
        let part = write.part.as_ref().filter(|part| part.tables.len() == others.len() + 1)?;
        let txn = TxnId { request: write.id, attempt: part.attempt };
        let tickets = [others.as_slice(), std::slice::from_ref(last)].concat();
        Some(Proposal::new(txn, part.tables.clone(), &tickets, None))
    }

    pub(super) fn finish(&mut self, answer: Result<Answer>) {
        self.is_finished = true;
        if let Some((reply, _)) = self.caller.take() {
            let _ = reply.send(answer);
        }
    }
}
