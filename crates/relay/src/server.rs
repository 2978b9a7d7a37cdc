//! Being a relay.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_commit::{Delivery, Options, Route, Writer};
use ledgerline_format::{Answer, Error, Request, Result, Transaction, Write, codec};
use ledgerline_log::Logs;
use tokio::time::{Instant, sleep, timeout};

use super::closer::Closer;
use super::intake::Intake;
use super::pacer::Pacer;
use super::roster::Roster;
use super::{Call, Health, LONG_QUEUE, Member, Network, Place, Relays, Reply};
use crate::{Router, Via};

const HEARTBEAT: Duration = Duration::from_millis(300);
/// A peer that has answered no ping for this long is struck from the roster.
const STRIKE_AFTER: Duration = Duration::from_secs(2);
/// A relay that has not reached the bucket for this long sends writers elsewhere.
const CUT_OFF_AFTER: Duration = Duration::from_millis(1000);
/// How long it tries the bucket before it answers a ping. Writers wait longer for that answer.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// How long it goes without hedging once it has told of a long queue.
const THRIFT: Duration = Duration::from_secs(1);

/// The most bytes in a reader's call, packed or not.
pub(crate) const LARGEST_READERS_CALL: usize = 256;

/// A relay, without its sockets.
#[derive(Debug)]
pub struct Relay {
    writer: Writer,
    router: Arc<Router>,
    relays: Arc<Relays>,
    me: Member,
    intake: Intake,
    closer: Closer,
    pacer: Pacer,
    /// Whether it has put itself on the roster, and is not leaving.
    is_listed: AtomicBool,
}

impl Relay {
    /// A relay that is listed as `me`. It serves once [`Self::run`] has reached the bucket.
    pub fn new(logs: Logs, options: Options, network: Arc<dyn Network>, me: Member) -> Self {
        let relays = Relays::new(logs.objects().clone(), network, Some(me.clone()));
        let router = Router::with_relays(logs.objects().clone(), Via::Auto, Some(relays.clone()));
        let writer = Writer::new(logs, router.clone(), Options { is_server: true, ..options });
        let (intake, closer, pacer) = (Intake::new(), Closer::default(), Pacer::new());
        Self {
            writer,
            router,
            relays,
            me,
            intake,
            closer,
            pacer,
            is_listed: AtomicBool::new(false),
        }
    }

    /// The handle through which it commits.
    pub fn writer(&self) -> &Writer {
        &self.writer
    }

    /// Its route to other relays, and to the inboxes of writers who cannot call it.
    pub fn router(&self) -> &Arc<Router> {
        &self.router
    }

    /// Whether it is on the roster and in touch with the bucket.
    pub fn is_ready(&self) -> bool {
        self.is_listed.load(Relaxed) && self.writer.objects().answered_within(CUT_OFF_AFTER)
    }

    /// Its answer to a ping, given how long calls are waiting to be served. Those who wait ping
    /// it, so this is also where it learns that it is overloaded.
    pub async fn health(&self, queue: Duration) -> Health {
        if queue > LONG_QUEUE {
            self.writer.objects().be_thrifty(THRIFT);
        }
        Health { is_up: self.is_healthy().await, queue, interval: self.pacer.book() }
    }

    /// Whether it has started, is not leaving, and can reach the bucket.
    async fn is_healthy(&self) -> bool {
        self.is_ready()
            || self.is_listed.load(Relaxed) && self.relays.reaches_bucket(PROBE_TIMEOUT).await
    }

    /// Keeps itself on the roster and dead peers off it. Returns if it cannot start, as with
    /// wrong credentials, or if another relay has its address. It outlasts any other trouble.
    pub async fn run(&self) -> Error {
        let mut silent = BTreeMap::new();
        loop {
            match self.heartbeat(&mut silent).await {
                Ok(()) => {}
                Err(Error::Unavailable(why)) => tracing::warn!(why, "the bucket is out of reach"),
                Err(error @ Error::AlreadyExists(_)) => return error,
                Err(error) if !self.is_listed.load(Relaxed) => return error,
                Err(error) => tracing::error!(%error, "the relay cannot use the bucket"),
            }
            sleep(HEARTBEAT).await;
        }
    }

    async fn heartbeat(&self, silent: &mut BTreeMap<Member, Instant>) -> Result<()> {
        let objects = self.writer.objects();
        objects.prepare_to_write().await?;
        let listed = self.relays.read_roster().await?;
        // An entry with this address and another key is that of an earlier start, unless it answers.
        let address = &self.me.address;
        for other in listed.relays.iter().filter(|it| it.address == *address && **it != self.me) {
            if timeout(PROBE_TIMEOUT * 2, self.relays.ask_health(other))
                .await
                .is_ok_and(|it| it.is_some())
            {
                let why =
                    format!("another relay is running at {address}: give each its own address");
                return Err(Error::AlreadyExists(why));
            }
        }
        let is_kept = |peer: &&Member| {
            peer.address != self.me.address
                && silent.get(peer).is_none_or(|at| at.elapsed() < STRIKE_AFTER)
        };
        let mut members: Vec<_> =
            listed.relays.iter().filter(is_kept).chain([&self.me]).cloned().collect();
        members.sort();
        members.dedup();
        let roster = Roster { relays: members.clone() };
        if roster != listed {
            roster.write(objects).await?;
            self.relays.read_roster().await?;
        }
        self.is_listed.store(true, Relaxed);

        let peers = members.iter().filter(|peer| **peer != self.me);
        join_all(peers.map(|peer| self.relays.ping(peer))).await;
        let since =
            |peer: Member| (peer.clone(), silent.get(&peer).copied().unwrap_or_else(Instant::now));
        *silent = self
            .relays
            .suspects()
            .into_iter()
            .filter(|peer| members.contains(peer))
            .map(since)
            .collect();
        Ok(())
    }

    /// Takes itself off the roster. Stop [`Self::run`] first.
    pub async fn leave(&self) -> Result<()> {
        self.is_listed.store(false, Relaxed);
        let mut roster = self.relays.read_roster().await?;
        roster.relays.retain(|member| *member != self.me);
        roster.write(self.writer.objects()).await
    }

    /// Answers a call from someone who has shown that they may write to the lake.
    pub async fn serve(&self, call: &[u8]) -> Bytes {
        let reply = match self.intake.admit(call).await {
            Ok((call, place)) => self.answer(call, place).await,
            Err(error) => Err(error),
        };
        codec::encode(&reply.unwrap_or_else(|error| match error {
            Error::NotFound(_) => Reply::Gone,
            Error::Unavailable(_) => Reply::Busy,
            error => Reply::Failed(error.to_string()),
        }))
    }

    /// Answers a call from someone who has shown only that they have read the roster.
    pub async fn serve_reader(&self, call: &[u8]) -> Bytes {
        codec::encode(&match codec::decode_within(call, LARGEST_READERS_CALL as u64) {
            Ok((Call::Close(log, time), _)) => self.closer.close(&self.writer, log, time).await,
            _ => Reply::Failed("a reader may only have a time closed".to_owned()),
        })
    }

    /// The reply that has a writer wait and call again.
    pub fn busy() -> Bytes {
        codec::encode(&Reply::Busy)
    }

    async fn answer(&self, call: Call, place: Place) -> Result<Reply> {
        let (log, request, forwarded) = match call {
            Call::Ping if self.is_healthy().await => return Ok(Reply::Ready),
            Call::Ping => {
                return Err(Error::Unavailable("the relay cannot reach the bucket".to_owned()));
            }
            Call::Announce(log) => {
                let log = self.writer.logs().log(log);
                tokio::spawn(async move { log.recent(Duration::from_secs(3600)).await });
                return Ok(Reply::Ready);
            }
            Call::Describe(table) => {
                let (logs, log) = (self.writer.logs(), self.writer.logs().log(table));
                return logs.describe(&log, log.recheck().await?).await.map(Reply::Description);
            }
            Call::Close(log, time) => return Ok(self.closer.close(&self.writer, log, time).await),
            Call::Submit { log, request, forwarded } => (log, request, forwarded),
        };
        let writer = &self.writer;
        if let Request::Coordinate(Transaction { id, .. }) | Request::Write(Write { id, .. }) =
            &request
        {
            writer.objects().hear_of(id.stamp);
        }
        writer.objects().prepare_to_write().await?;
        let answer = match request {
            Request::Coordinate(txn) => self.coordinate(txn, place).await,
            _ if forwarded => {
                self.router.inbox().submit(writer, log, request, &Delivery::default()).await
            }
            _ => writer.ask(log, request).await,
        };
        answer.map(Reply::Answer)
    }

    /// The lake log's relay coordinates all transactions. That puts their parts in the same order in
    /// every table, and leaves a frozen writer holding nothing up.
    async fn coordinate(&self, txn: Transaction, place: Place) -> Result<Answer> {
        let work = self.writer.take_turn_to_coordinate(txn).await;
        // A task of its own, so that a writer who hangs up leaves no part undecided.
        let ending = self.writer.spawn(async move {
            let _place = place;
            work.await
        });
        let stopped = |_| Error::Unavailable("the relay is stopping".to_owned());
        Ok(Answer::Coordinated(Some(ending.await.map_err(stopped)??)))
    }
}
