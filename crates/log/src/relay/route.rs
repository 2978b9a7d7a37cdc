//! Getting a request to a committer: the log's relay, the next relay, or this process's own.

use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, OptionFuture};
use ledgerline_format::{Answer, Ending, Error, LogId, Request, Result, TableId, Transaction};
use tokio::time::{Instant, timeout};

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

    /// The table with this name. A relay can say without this process reading two logs.
    pub(crate) async fn find(
        &self,
        name: &str,
        in_bucket: impl Future<Output = Result<TableId>>,
    ) -> Result<TableId> {
        // Any relay can answer, and this spreads the names over them.
        let log = TableId(xxhash_rust::xxh3::xxh3_64(name.as_bytes())).into();
        let Some(relays) = &self.0.relays else { return in_bucket.await };
        // A new process does not know yet whether there are any, and reads the label in case.
        let label = OptionFuture::from((!relays.is_known()).then(|| self.last_table_named(name)));
        let owner = relays.owner(log).shared();
        let owner = tokio::select! {
            biased;
            Some(relay) = owner.clone() => Some(relay),
            _ = label => owner.await,
        };
        let Some(relay) = owner else { return in_bucket.await };
        let mut in_bucket = pin!(in_bucket);
        // A reader may have no way to the relays, and should not spend long finding that out.
        let meanwhile = async {
            if relays.is_in_use() || !relays.seems_out_of_reach(&relay).await {
                return std::future::pending().await;
            }
            in_bucket.as_mut().await
        };
        let (call, delivery) = (Call::Find(name.to_owned()), Delivery::default());
        let ask = async {
            let contact = relays.contact(&relay);
            let turn = timeout(self.0.options.timeout, contact.turn_to_look_up()).await;
            let _turn = turn.map_err(|_| overloaded())?;
            Ok::<_, Error>(self.ask(log, &call, &delivery).await)
        };
        let asked = tokio::select! {
            biased;
            asked = ask => asked?,
            table = meanwhile => return table,
        };
        let Asked::Replied(Reply::Found(table, description)) = asked else {
            return in_bucket.await;
        };
        *self.log(table).told_definition.lock() = Some(description.definition);
        Ok(table)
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

fn overloaded() -> Error {
    Error::Unavailable("the relays are overloaded; try again, or start more".to_owned())
}
