//! Getting a request to a committer: the log's relay, the next relay, or this process's own.

use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_format::{Answer, Ending, Error, LogId, Request, Result, TableId, Transaction};
use tokio::time::Instant;

use super::known::{CALL_TIMEOUT, PING_AFTER};
use super::{Call, Reply};
use crate::committer::Delivery;
use crate::read::Description;
use crate::{Logs, Via};

/// How long a request stays with the bucket before it goes back to a relay that answers again.
/// It doubles each time, in case that relay only seems well.
const FIRST_STAY: Duration = Duration::from_millis(800);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);

/// What came of asking the relays.
enum Asked {
    Replied(Reply),
    /// None answers.
    Nobody,
    /// If the fault is the table's, this process will meet it too, and name it.
    Failed(String),
}

impl Logs {
    /// Gets a request answered, by whichever way works.
    pub(crate) fn submit(
        &self,
        log: LogId,
        request: Request,
        delivery: Delivery,
    ) -> BoxFuture<'_, Result<Answer>> {
        Box::pin(async move {
            let call = Call::Submit { log, request: request.clone(), forwarded: self.is_relay() };
            let here =
                async || self.submit_here(&self.log(log), request.clone(), delivery.clone()).await;
            let mut stay = FIRST_STAY;
            loop {
                match self.insist(log, &call, &delivery).await? {
                    Asked::Replied(Reply::Answer(answer)) => return Ok(answer),
                    // An inbox that is behind stays so for as long as its writers stay with it.
                    Asked::Nobody => tokio::select! {
                        biased;
                        answer = here() => return answer,
                        () = self.await_relay(log, stay) => stay = CALL_TIMEOUT.min(stay * 2),
                    },
                    _ => return here().await,
                }
            }
        })
    }

    /// Gets a transaction driven. The lake log's relay drives them all, which puts their parts in
    /// the same order in every table, and leaves a frozen writer holding nothing.
    pub(crate) async fn drive(&self, txn: &Transaction, delivery: &Delivery) -> Result<Ending> {
        match self.insist(LogId::Lake, &Call::Drive(txn.clone()), delivery).await? {
            Asked::Replied(Reply::Ending(ending)) => Ok(ending),
            Asked::Nobody => self.drive_by_bucket(txn, delivery).await,
            _ => self.drive_here(txn, delivery).await,
        }
    }

    pub(crate) async fn description_from_relay(&self, table: TableId) -> Option<Description> {
        match self.ask(table.into(), &Call::Describe(table), &Delivery::default()).await {
            Asked::Replied(Reply::Description(description)) => Some(description),
            _ => None,
        }
    }

    async fn await_relay(&self, log: LogId, stay: Duration) {
        match &self.0.relays {
            Some(relays) => relays.await_owner(log, stay).await,
            None => std::future::pending().await,
        }
    }

    /// Like [`Self::ask`], but where only a relay will do, waits for one.
    async fn insist(&self, log: LogId, call: &Call, delivery: &Delivery) -> Result<Asked> {
        let must = self.0.options.via == Via::Relay;
        if must && self.0.relays.is_none() {
            return Err(Error::InvalidInput("this lake has no way to reach relays".to_owned()));
        }
        loop {
            match self.ask(log, call, delivery).await {
                Asked::Replied(Reply::Gone) => {
                    return Err(Error::NotFound("the table was dropped".to_owned()));
                }
                Asked::Failed(why) if must => return Err(Error::Unavailable(why)),
                Asked::Nobody if must => self.objects().pause(PING_AFTER).await,
                asked => return Ok(asked),
            }
        }
    }

    /// Asks the log's relay, and then the next, until one answers or none is left.
    async fn ask(&self, log: LogId, call: &Call, delivery: &Delivery) -> Asked {
        let Some(relays) = &self.0.relays else { return Asked::Nobody };
        let (began, mut backoff) = (Instant::now(), FIRST_BACKOFF);
        while let Some(relay) = relays.owner(log).await {
            match relays.call(&relay, call, delivery).await {
                Some(Reply::Failed(why)) => return Asked::Failed(why),
                Some(Reply::Busy)
                    if began.elapsed() > CALL_TIMEOUT && !relays.contact(&relay).has_queue() =>
                {
                    break;
                }
                // A second committer would only slow the log that the first is busy with.
                Some(Reply::Busy) => {
                    if relays.ping(&relay).await {
                        self.objects().pause(backoff).await;
                        backoff = LONGEST_BACKOFF.min(backoff * 2);
                    }
                }
                Some(reply) => return Asked::Replied(reply),
                None => tokio::task::yield_now().await,
            }
        }
        Asked::Nobody
    }
}
