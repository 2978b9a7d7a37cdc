//! Getting a request to a committer: the log's relay, the next relay, or this process's own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::{Answer, Error, LogId, Request, Result, TableId, codec, layout};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Call, Member, Network, Reply, roster};
use crate::committer::Delivery;
use crate::read::Description;
use crate::write::{Ending, Transaction};
use crate::{Logs, Via};

/// A writer that is committing reads the roster this often, and oftener while a relay is down.
const ROSTER_LIFE: Duration = Duration::from_secs(3);
/// A call that takes longer than this is followed by pings, to tell a slow relay from a dead one.
const PING_AFTER: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_millis(400);
/// Even a relay that answers pings is given up on after this long.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// After this long a writer reads a definition for itself.
const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A relay keeps a log open for much longer than this.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(120);

/// What this process knows of the relays.
#[derive(Debug)]
pub(crate) struct Relays {
    objects: Objects,
    network: Arc<dyn Network>,
    /// Present if this process is one.
    pub(super) me: Option<Member>,
    known: Mutex<Known>,
    /// Held while reading the roster.
    reading: tokio::sync::Mutex<()>,
}

#[derive(Debug, Default)]
struct Known {
    members: Vec<Member>,
    read_at: Option<Instant>,
    is_rereading: bool,
    /// Those that failed to answer, and have not answered a ping since.
    suspects: BTreeSet<Member>,
    announced: BTreeMap<LogId, Instant>,
}

impl Relays {
    pub fn new(objects: Objects, network: Arc<dyn Network>, me: Option<Member>) -> Arc<Self> {
        Arc::new(Self {
            objects,
            network,
            me,
            known: Mutex::default(),
            reading: Default::default(),
        })
    }

    /// Whether this process is a relay.
    pub fn is_one(&self) -> bool {
        self.me.is_some()
    }

    /// Whether this process has begun to write.
    pub fn is_in_use(&self) -> bool {
        !self.known.lock().announced.is_empty()
    }

    /// Has the log's relay open it, while the caller is still uploading.
    pub fn announce(self: &Arc<Self>, log: LogId) {
        let mut known = self.known.lock();
        if known.announced.get(&log).is_some_and(|at| at.elapsed() < ANNOUNCE_EVERY) {
            return;
        }
        known.announced.insert(log, Instant::now());
        let relays = self.clone();
        tokio::spawn(async move {
            if let Some(relay) = relays.owner(log).await {
                relays
                    .call(&relay, codec::encode(&Call::Announce(log)), &Delivery::default())
                    .await;
            }
        });
    }

    /// The relay to send this log's requests to, unless that is this process or there is none.
    async fn owner(self: &Arc<Self>, log: LogId) -> Option<Member> {
        self.keep_roster_fresh().await;
        let known = self.known.lock();
        let alive = known.members.iter().filter(|member| !known.suspects.contains(member));
        let owner = alive.chain(&self.me).max_by_key(|member| member.score(log))?;
        (Some(owner) != self.me.as_ref()).then(|| owner.clone())
    }

    /// Only a process's first commit waits for the roster.
    async fn keep_roster_fresh(self: &Arc<Self>) {
        if self.known.lock().read_at.is_none() {
            let _alone = self.reading.lock().await;
            if self.known.lock().read_at.is_none() {
                // However slow the store, claiming positions beside a relay would be slower.
                let _ = self.read_roster().await;
                self.known.lock().read_at = Some(Instant::now());
            }
        }
        let mut known = self.known.lock();
        let life = if known.suspects.is_empty() { ROSTER_LIFE } else { ROSTER_LIFE / 3 };
        let is_stale = known.read_at.is_some_and(|at| at.elapsed() > life);
        if is_stale && !std::mem::replace(&mut known.is_rereading, true) {
            let relays = self.clone();
            tokio::spawn(async move {
                let _ = relays.read_roster().await;
                futures::future::join_all(relays.suspects().iter().map(|relay| relays.ping(relay)))
                    .await;
                relays.known.lock().is_rereading = false;
            });
        }
    }

    pub(super) async fn read_roster(&self) -> Result<Vec<Member>> {
        let members = roster(&self.objects).await?;
        let mut known = self.known.lock();
        known.suspects.retain(|suspect| members.contains(suspect));
        (known.members, known.read_at) = (members.clone(), Some(Instant::now()));
        Ok(members)
    }

    pub(super) fn suspects(&self) -> BTreeSet<Member> {
        self.known.lock().suspects.clone()
    }

    /// Finds out whether a relay is worth waiting for, and remembers it.
    pub(super) async fn ping(&self, relay: &Member) -> bool {
        let is_up = match self.ask_health(relay).await {
            Some(true) => true,
            // In an outage of the store, leaving would only start a race for when it is back.
            Some(false) => {
                !self.reaches_bucket().await || self.ask_health(relay).await == Some(true)
            }
            None => false,
        };
        self.set_suspect(relay, !is_up);
        is_up
    }

    /// Whether a relay can reach the bucket, unless it is silent.
    async fn ask_health(&self, relay: &Member) -> Option<bool> {
        timeout(PING_TIMEOUT, self.network.health(&relay.address)).await.ok()?
    }

    /// Asks for a random key, so that one slow shard of the store does not pass for all of it.
    pub(super) async fn reaches_bucket(&self) -> bool {
        let choice = self.objects.env().random();
        let key = format!("{}-{choice:x}", layout::probe(choice));
        let get = self.objects.get(&key, None, Haste::Prompt);
        matches!(timeout(PING_TIMEOUT / 2, get).await, Ok(Ok(_)))
    }

    fn set_suspect(&self, relay: &Member, is_suspect: bool) {
        let suspects = &mut self.known.lock().suspects;
        if !is_suspect {
            suspects.remove(relay);
        } else if suspects.insert(relay.clone()) {
            tracing::info!(relay = relay.address, "a relay stopped answering");
        }
    }

    /// A relay's reply, or None once it is suspect.
    async fn call(&self, relay: &Member, call: Bytes, delivery: &Delivery) -> Option<Reply> {
        let watch = async {
            sleep(PING_AFTER).await;
            while !self.known.lock().suspects.contains(relay) && self.ping(relay).await {
                sleep(PING_AFTER).await;
            }
        };
        if !delivery.send() {
            return None;
        }
        let reply = tokio::select! {
            biased;
            reply = self.network.call(&relay.address, call) => reply,
            _ = timeout(CALL_TIMEOUT, watch) => {
                self.set_suspect(relay, true);
                return None;
            }
        };
        let reply = reply.inspect_err(|error| {
            tracing::debug!(relay = relay.address, %error, "a call failed");
            if !error.may_have_arrived {
                delivery.bounced();
            }
        });
        let reply = reply.ok().and_then(|bytes| codec::decode(&bytes).ok());
        self.set_suspect(relay, reply.is_none());
        reply
    }
}

impl Logs {
    /// Gets a request answered, by whichever way works.
    pub(crate) fn submit(
        &self,
        log: LogId,
        request: Request,
        delivery: Delivery,
    ) -> futures::future::BoxFuture<'_, Result<Answer>> {
        Box::pin(async move {
            let forwarded = self.0.relays.as_ref().is_some_and(|relays| relays.is_one());
            let call = || Call::Submit { log, request: request.clone(), forwarded };
            match self.ask_relays(log, call, &delivery).await? {
                Some(Reply::Answer(answer)) => Ok(answer),
                _ => self.submit_here(&self.log(log), request, delivery).await,
            }
        })
    }

    /// Gets a transaction driven. The lake log's relay drives them all, which puts their parts in
    /// the same order in every table, and leaves a frozen writer holding nothing.
    pub(crate) async fn drive(&self, txn: &Transaction, delivery: &Delivery) -> Result<Ending> {
        match self.ask_relays(LogId::Lake, || Call::Drive(txn.clone()), delivery).await? {
            Some(Reply::Ending(ending)) => Ok(ending),
            _ => self.drive_here(txn, delivery).await,
        }
    }

    pub(crate) async fn description_from_relay(&self, table: TableId) -> Option<Description> {
        let delivery = Delivery::default();
        let reply = timeout(
            DESCRIBE_TIMEOUT,
            self.ask_relays(table.into(), || Call::Describe(table), &delivery),
        );
        match reply.await {
            Ok(Ok(Some(Reply::Description(description)))) => Some(description),
            _ => None,
        }
    }

    /// None leaves the work to this process.
    async fn ask_relays(
        &self,
        log: LogId,
        call: impl Fn() -> Call,
        delivery: &Delivery,
    ) -> Result<Option<Reply>> {
        let must = self.0.options.via == Via::Relay;
        let Some(relays) = &self.0.relays else {
            let none = || Error::InvalidInput("this lake has no way to reach relays".to_owned());
            return if must { Err(none()) } else { Ok(None) };
        };
        for _ in 0.. {
            let Some(relay) = relays.owner(log).await else {
                if !must {
                    break;
                }
                self.objects().pause(PING_AFTER).await;
                continue;
            };
            match relays.call(&relay, codec::encode(&call()), delivery).await {
                Some(Reply::Gone) => {
                    return Err(Error::NotFound("the table was dropped".to_owned()));
                }
                Some(Reply::Failed(why)) if must => return Err(Error::Unavailable(why)),
                // If the fault is the table's, this process's committer will meet it and name it.
                Some(Reply::Failed(_)) => break,
                Some(reply) => return Ok(Some(reply)),
                None => tokio::task::yield_now().await,
            }
        }
        Ok(None)
    }
}
