//! Getting a request to a committer: the log's relay, the next relay, or this process's own.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use ledgerline_bucket::Objects;
use ledgerline_commit::{Delivery, MOST_LISTED_BYTES, Route, Writer};
use ledgerline_format::{Action, Answer, Error, LogId, Request, Result, Time, TxnId};
use ledgerline_inbox::{Inbox, Use};
use ledgerline_log::Remote;
use tokio::time::{Instant, sleep_until};

use crate::admission::{LONGEST_ABSENCE, Priority};
use crate::calls::{CALL_TIMEOUT, PING_AFTER};
use crate::closer::REST;
use crate::reads::Reader;
use crate::trials::Advice;
use crate::{Call, Network, Relays, Reply, Stall};

/// How long a request stays with the bucket before it goes back to a relay that answers again.
/// It doubles each time, in case that relay only seems well.
const FIRST_STAY: Duration = Duration::from_millis(800);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);

/// How commits reach a committer. This changes their speed, never their safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Via {
    /// A relay when one answers, and otherwise as `Inbox`.
    #[default]
    Auto,
    /// Claim positions from this process, whatever the contention.
    Direct,
    /// Use only the bucket: directly on a quiet table, through its inbox on a busy one.
    Inbox,
    /// Only through a relay.
    Relay,
}

impl FromStr for Via {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "auto" => Ok(Self::Auto),
            "direct" => Ok(Self::Direct),
            "inbox" => Ok(Self::Inbox),
            "relay" => Ok(Self::Relay),
            _ => Err(Error::InvalidInput(format!(
                "via must be auto, direct, inbox or relay, not {text:?}"
            ))),
        }
    }
}

/// The route that a [`Via`] stands for.
#[derive(Debug)]
pub struct Router {
    objects: Objects,
    via: Via,
    relays: Option<Arc<Relays>>,
    inbox: Inbox,
}

/// What came of asking the relays.
enum Asked {
    Replied(Reply),
    /// None answers.
    Nobody,
    /// The relay met an error. If that lies in the table, this process will meet it too.
    Failed(String),
}

#[async_trait]
impl Route for Router {
    async fn submit(
        &self,
        from: &Writer,
        log: LogId,
        request: Request,
        delivery: &Delivery,
    ) -> Result<Answer> {
        let forwarded = from.options().is_server;
        let submit =
            |may_leave| Call::Submit { log, request: request.clone(), forwarded, may_leave };
        let mut call = submit(self.via != Via::Relay);
        let by_bucket = || self.inbox.submit(from, log, request.clone(), delivery);
        if is_too_long_for_a_call(&request) {
            return by_bucket().await;
        }
        self.check_room(log, &call, from.options().timeout).await?;
        if let (Request::Coordinate(txn), Some(relays), false) = (&request, &self.relays, forwarded)
        {
            let staged = relays.coordinate_staged(from, txn, self.via != Via::Relay, delivery);
            if let ending @ Some(_) = Box::pin(staged).await {
                return Ok(Answer::Coordinated(ending));
            }
        }
        let mut stay = FIRST_STAY;
        loop {
            match self.insist(log, &call, delivery).await? {
                Asked::Replied(Reply::Answer(answer)) => return Ok(answer),
                Asked::Replied(Reply::Stalled(stall)) => match Box::pin(self.advise(stall)).await {
                    Advice::Stay => call = submit(false),
                    Advice::AskAgain(time) => sleep_until(time).await,
                    Advice::Leave => return by_bucket().await,
                },
                // Go back to a relay as soon as one answers: an inbox with a backlog is far slower.
                Asked::Nobody => tokio::select! {
                    biased;
                    answer = by_bucket() => return answer,
                    () = self.await_relay(log, stay) => stay = CALL_TIMEOUT.min(stay * 2),
                },
                _ => return by_bucket().await,
            }
        }
    }

    fn expect(&self, from: &Writer, log: LogId) {
        match &self.relays {
            Some(relays) => relays.announce(log),
            None => self.inbox.expect(from, log),
        }
    }

    /// A folder is as quick to read as a relay is to call.
    fn remote(&self) -> Option<Arc<dyn Remote>> {
        let relays = self.relays.clone().filter(|relays| !relays.is_one())?;
        (!self.objects.bucket().is_folder()).then(|| Reader::new(self.objects.clone(), relays) as _)
    }

    async fn outwait_attempt(&self, txn: TxnId) {
        let Some(relays) = &self.relays else { return };
        if let Some(relay) = relays.owner(LogId::Lake).await {
            let _ =
                relays.call_with_rights(&relay, &Call::Outwait(txn), &Delivery::default()).await;
        }
    }

    async fn ask_to_close(&self, log: LogId, time: Time) -> bool {
        let Some(relays) = &self.relays else { return false };
        while let Some(relay) = relays.owner(log).await {
            match relays.call(&relay, &Call::Close(log, time), &Delivery::default()).await {
                Some(Reply::Busy) => {
                    self.objects.pause(REST / 2).await;
                    return true;
                }
                Some(reply) => return matches!(reply, Reply::Ready),
                None => tokio::task::yield_now().await,
            }
        }
        false
    }
}

/// Only a restore or an import may list more than a relay takes, and has no other way to be saved.
fn is_too_long_for_a_call(request: &Request) -> bool {
    let bytes = |action: &Action| match action {
        Action::Change(change) => (change.add.packed_bytes() + change.revive.packed_bytes())
            .max(change.part_checksum_bytes()),
        _ => 0,
    };
    let bytes = match request {
        Request::Write(write) => bytes(&write.action),
        // An import that creates its table is a transaction.
        Request::Coordinate(txn) => txn.writes.iter().map(|(_, action, _)| bytes(action)).sum(),
        _ => 0,
    };
    bytes > MOST_LISTED_BYTES
}

impl Router {
    /// Does no I/O. With no `network`, relays are never looked for.
    pub fn new(objects: Objects, via: Via, network: Option<Arc<dyn Network>>) -> Arc<Self> {
        let network = network.filter(|_| matches!(via, Via::Auto | Via::Relay));
        let relays = network.map(|network| Relays::new(objects.clone(), network, None));
        relays.iter().filter(|_| via == Via::Relay).for_each(|relays| relays.claims.insist());
        Self::with_relays(objects, via, relays)
    }

    pub(crate) fn with_relays(
        objects: Objects,
        via: Via,
        relays: Option<Arc<Relays>>,
    ) -> Arc<Self> {
        let inbox = Inbox::new(if via == Via::Direct { Use::Sparingly } else { Use::Freely });
        Arc::new(Self { objects, via, relays, inbox })
    }

    /// The route that it takes when it takes no relay.
    pub fn inbox(&self) -> &Inbox {
        &self.inbox
    }

    /// The logs that the relays say are their busiest, with their writes a second. None if no relay answers.
    pub async fn busiest(&self) -> Option<Vec<(LogId, u32)>> {
        self.relays.as_ref()?.busiest().await
    }

    async fn advise(&self, stall: Stall) -> Advice {
        let Some(relays) = &self.relays else { return Advice::Leave };
        relays.trials.advise(stall).await
    }

    async fn await_relay(&self, log: LogId, stay: Duration) {
        match &self.relays {
            Some(relays) => relays.await_owner(log, stay).await,
            None => std::future::pending().await,
        }
    }

    /// Refuses a new commit at once if its relay has said that it will have no room in time.
    async fn check_room(&self, log: LogId, call: &Call, timeout: Duration) -> Result<()> {
        let Some(relays) = self.relays.as_ref().filter(|_| timeout < LONGEST_ABSENCE) else {
            return Ok(());
        };
        let owner = relays.owner(log).await;
        let until = owner.and_then(|relay| relays.contact(&relay).full_until(call.priority()));
        match until.map(|until| until - Instant::now()).filter(|wait| *wait > timeout) {
            Some(wait) => Err(Error::Unavailable(format!(
                "the table's relay is overloaded; try again in {:.1} s",
                wait.as_secs_f64()
            ))),
            None => Ok(()),
        }
    }

    /// Like [`Self::ask`], but where only a relay will do, waits for one.
    async fn insist(&self, log: LogId, call: &Call, delivery: &Delivery) -> Result<Asked> {
        let must = self.via == Via::Relay;
        if must && self.relays.is_none() {
            return Err(Error::InvalidInput("this lake has no way to reach relays".to_owned()));
        }
        loop {
            match self.ask(log, call, delivery).await? {
                Asked::Replied(Reply::Gone) => {
                    return Err(Error::NotFound("the table was dropped".to_owned()));
                }
                Asked::Failed(why) if must => return Err(Error::Unavailable(why)),
                Asked::Nobody if must => {
                    // No relay will ever answer a process that may not write.
                    if let Err(denial @ Error::Denied(_)) = self.objects.check_put_if_absent().await
                    {
                        return Err(denial);
                    }
                    self.objects.pause(PING_AFTER).await;
                }
                asked => return Ok(asked),
            }
        }
    }

    /// Asks the log's relay, and then the next, until one answers, or none is left and the budget for
    /// going to the bucket allows it.
    async fn ask(&self, log: LogId, call: &Call, delivery: &Delivery) -> Result<Asked> {
        let Some(relays) = &self.relays else { return Ok(Asked::Nobody) };
        relays.trials.note_write();
        let (began, mut backoff) = (Instant::now(), FIRST_BACKOFF);
        loop {
            let Some(relay) = relays.owner(log).await else {
                if call.priority() == Priority::Urgent || relays.may_fall_back(log) {
                    break;
                }
                self.objects.pause(FIRST_BACKOFF).await;
                continue;
            };
            let reply = match Box::pin(relays.call_with_rights(&relay, call, delivery)).await {
                Ok(reply) => reply,
                Err(error) if self.via != Via::Relay => {
                    return Ok(Asked::Failed(error.to_string()));
                }
                Err(Error::Unavailable(_)) => break,
                Err(error) => return Err(error),
            };
            match reply {
                Some(Reply::Corrupt { key, problem }) => {
                    delivery.bounced();
                    return Err(Error::corrupt(&key, problem));
                }
                Some(Reply::Failed(why)) => return Ok(Asked::Failed(why)),
                Some(Reply::NoTurn) => {
                    return Err(Error::Unavailable(
                        "the relay is overloaded; try again".to_owned(),
                    ));
                }
                Some(Reply::Busy)
                    if began.elapsed() > CALL_TIMEOUT && !relays.contact(&relay).has_queue() =>
                {
                    break;
                }
                // Wait for a busy relay. Claiming positions beside it would only slow the log.
                Some(Reply::Busy) => {
                    if Box::pin(relays.ping(&relay)).await.is_up {
                        self.objects.pause(backoff).await;
                        backoff = LONGEST_BACKOFF.min(backoff * 2);
                    }
                }
                Some(reply) => return Ok(Asked::Replied(reply)),
                None => tokio::task::yield_now().await,
            }
        }
        Ok(Asked::Nobody)
    }
}
