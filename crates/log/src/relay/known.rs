//! What a process knows of the relays: which there are, and which of them answer.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::{LogId, Result, codec, layout};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::roster::{Key, Roster};
use super::{Call, Health, Member, Network, Reply, Unreachable};
use crate::committer::Delivery;

/// How often a process that is committing reads the roster. Relays pass on what is not theirs, so
/// while they all answer an old roster costs only a hop.
const ROSTER_LIFE: Duration = Duration::from_secs(15);
const EMPTY_ROSTER_LIFE: Duration = Duration::from_secs(3);
const SUSPECT_ROSTER_LIFE: Duration = Duration::from_secs(1);
/// A call that takes longer than this is followed by pings, to tell a slow relay from a dead one.
pub(super) const PING_AFTER: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_millis(350);
/// A relay with a queue is left in peace for twice its length, up to this.
const LONGEST_PEACE: Duration = Duration::from_secs(5);
/// A bucket that takes longer than this to answer is no better than a silent relay.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(2);
/// Even a relay that answers pings is given up on after this long.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(30);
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
    roster: Roster,
    read_at: Option<Instant>,
    is_rereading: bool,
    /// Those that failed to answer, and have not answered a ping since.
    suspects: BTreeSet<Member>,
    /// When each last replied to a call, or said that it was well.
    replied: BTreeMap<Member, Instant>,
    /// Held during a ping of that relay.
    pings: BTreeMap<Member, Arc<tokio::sync::Mutex<Option<Pinged>>>>,
    announced: BTreeMap<LogId, Instant>,
}

#[derive(Clone, Copy, Debug)]
struct Pinged {
    ended: Instant,
    /// Pings from thousands of writers would take all the time of a relay that is short of it.
    peace: Duration,
}

impl Known {
    fn trusted(&self) -> impl Iterator<Item = &Member> {
        self.roster.relays.iter().filter(|member| !self.suspects.contains(member))
    }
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

    /// Whether it has read the roster.
    pub fn is_known(&self) -> bool {
        self.known.lock().read_at.is_some()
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
                relays.call(&relay, &Call::Announce(log), &Delivery::default()).await;
            } else {
                // Its own committer will need this, and will report a failure.
                let _ = relays.objects.check_put_if_absent().await;
            }
        });
    }

    /// The relay to send this log's requests to, unless that is this process or there is none.
    pub(super) async fn owner(self: &Arc<Self>, log: LogId) -> Option<Member> {
        if self.must_read_roster() {
            let _alone = self.reading.lock().await;
            if self.must_read_roster() {
                // However slow the store, claiming positions beside a relay would be slower.
                let _ = self.read_roster().await;
                self.known.lock().read_at = Some(Instant::now());
                self.recall_suspects();
            }
        }
        self.refresh_in_background();
        let known = self.known.lock();
        let owner = known.trusted().chain(&self.me).max_by_key(|member| member.score(log))?;
        (Some(owner) != self.me.as_ref()).then(|| owner.clone())
    }

    /// Waits for about `least`, and then until this log has a relay.
    pub(super) async fn await_owner(self: &Arc<Self>, log: LogId, least: Duration) {
        self.objects.pause(least).await;
        while self.owner(log).await.is_none() {
            sleep(PING_AFTER).await;
        }
    }

    /// A commit waits for the roster only the first time, and when all its relays have just failed.
    fn must_read_roster(&self) -> bool {
        let known = self.known.lock();
        let all_failed =
            !self.is_one() && !known.suspects.is_empty() && known.trusted().count() == 0;
        known.read_at.is_none_or(|at| all_failed && at.elapsed() > EMPTY_ROSTER_LIFE)
    }

    fn refresh_in_background(self: &Arc<Self>) {
        let mut known = self.known.lock();
        let life = match () {
            () if !known.suspects.is_empty() => SUSPECT_ROSTER_LIFE,
            () if known.roster.relays.is_empty() => EMPTY_ROSTER_LIFE,
            () => ROSTER_LIFE,
        };
        let is_stale = known.read_at.is_some_and(|at| at.elapsed() > life);
        if is_stale && !std::mem::replace(&mut known.is_rereading, true) {
            let relays = self.clone();
            tokio::spawn(async move {
                let _ = relays.read_roster().await;
                relays.recall_suspects();
                relays.known.lock().is_rereading = false;
            });
        }
    }

    /// Trusts again the suspects that answer.
    fn recall_suspects(self: &Arc<Self>) {
        let (relays, suspects) = (self.clone(), self.suspects());
        let recall = async move |relay: &Member| {
            if relays.ask_health(relay).await == Some(true) {
                relays.set_suspect(relay, false);
            }
        };
        tokio::spawn(async move { join_all(suspects.iter().map(|relay| recall(relay))).await });
    }

    pub(super) async fn read_roster(&self) -> Result<Roster> {
        let roster = Roster::read(&self.objects).await?;
        let mut known = self.known.lock();
        known.suspects.retain(|suspect| roster.relays.contains(suspect));
        known.replied.retain(|relay, _| roster.relays.contains(relay));
        known.pings.retain(|relay, _| roster.relays.contains(relay));
        (known.roster, known.read_at) = (roster.clone(), Some(Instant::now()));
        Ok(roster)
    }

    /// The keys of the last roster read, the newer first.
    pub(super) fn keys(&self) -> impl Iterator<Item = Key> + use<> {
        let roster = &self.known.lock().roster;
        roster.key.clone().into_iter().chain(roster.old_key.clone())
    }

    pub(super) fn suspects(&self) -> BTreeSet<Member> {
        self.known.lock().suspects.clone()
    }

    /// Finds out whether a relay is worth waiting for, and remembers it.
    ///
    /// All who ask meanwhile share the answer, or a slow relay would get a ping for every call.
    pub(super) async fn ping(&self, relay: &Member) -> bool {
        let asked = Instant::now();
        let turn = self.known.lock().pings.entry(relay.clone()).or_default().clone();
        let mut last = turn.lock().await;
        match *last {
            Some(last) if last.ended > asked => return !self.suspects().contains(relay),
            Some(last) if !self.is_one() => sleep_until(last.ended + last.peace).await,
            _ => {}
        }
        let lately = last.filter(|last| last.ended.elapsed() < LONGEST_PEACE * 2);
        let patience = PING_TIMEOUT + lately.map_or(Duration::ZERO, |last| last.peace);
        let Health { is_up, queue } = self.judge(relay, patience).await;
        let peace = queue.saturating_mul(2).min(LONGEST_PEACE);
        *last = Some(Pinged { ended: Instant::now(), peace });
        is_up
    }

    /// A relay is left only for doing worse than the bucket. When the store, the network or this
    /// process is what is slow, every writer would leave at once, and make it slower.
    async fn judge(&self, relay: &Member, patience: Duration) -> Health {
        let mut health = pin!(self.network.health(&relay.address));
        let answer = match timeout(patience, &mut health).await {
            Ok(answer) => answer,
            Err(_) => tokio::select! {
                biased;
                answer = health => answer,
                is_outdone = self.outwait_bucket() => match is_outdone {
                    true => None,
                    false => {
                        let is_up = !self.suspects().contains(relay);
                        return Health { is_up, queue: Duration::ZERO };
                    }
                },
            },
        };
        let is_up = match answer.map(|health| health.is_up) {
            Some(true) => {
                self.known.lock().replied.insert(relay.clone(), Instant::now());
                true
            }
            Some(false) => {
                !self.outwait_bucket().await || self.ask_health(relay).await == Some(true)
            }
            None => false,
        };
        self.set_suspect(relay, !is_up);
        Health { is_up, queue: answer.map_or(Duration::ZERO, |health| health.queue) }
    }

    /// A quicker judgement than [`Self::ping`], which is not remembered.
    pub(super) async fn seems_out_of_reach(&self, relay: &Member) -> bool {
        sleep(PING_AFTER / 2).await;
        let outwait = async {
            let began = Instant::now();
            self.reaches_bucket(BUCKET_TIMEOUT).await;
            sleep((began.elapsed() * 4).max(PING_AFTER / 2)).await;
        };
        tokio::select! {
            biased;
            health = self.network.health(&relay.address) => health.is_none(),
            () = outwait => true,
        }
    }

    /// Whether a relay can reach the bucket, unless it is silent.
    async fn ask_health(&self, relay: &Member) -> Option<bool> {
        Some(timeout(BUCKET_TIMEOUT, self.network.health(&relay.address)).await.ok()??.is_up)
    }

    /// Whether the bucket answers. If so, waits about as long again, so that a relay has had twice its time.
    async fn outwait_bucket(&self) -> bool {
        let began = Instant::now();
        let reaches = self.reaches_bucket(BUCKET_TIMEOUT).await;
        if reaches {
            sleep(began.elapsed().min(PING_TIMEOUT)).await;
        }
        reaches
    }

    /// Asks for a random key, so that one slow shard of the store does not pass for all of it.
    pub(super) async fn reaches_bucket(&self, within: Duration) -> bool {
        let choice = self.objects.env().random();
        let key = format!("{}-{choice:x}", layout::probe(choice));
        let get = self.objects.get(&key, None, Haste::Prompt);
        matches!(timeout(within, get).await, Ok(Ok(_)))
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
    pub(super) async fn call(
        &self,
        relay: &Member,
        call: &Call,
        delivery: &Delivery,
    ) -> Option<Reply> {
        let watch = async {
            let began = Instant::now();
            loop {
                // The longer a relay takes, the less it needs to be pestered.
                let pause = PING_AFTER.max(began.elapsed() / 4);
                sleep(pause).await;
                let (is_suspect, replied) = {
                    let known = self.known.lock();
                    (known.suspects.contains(relay), known.replied.get(relay).copied())
                };
                let is_replying = replied.is_some_and(|at| at.elapsed() < pause / 2);
                if is_suspect || !is_replying && !self.ping(relay).await {
                    return;
                }
            }
        };
        if !delivery.send() {
            return None;
        }
        let reply = tokio::select! {
            biased;
            reply = self.send(relay, call) => reply,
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
        if reply.as_ref().is_some_and(|reply| !matches!(reply, Reply::Busy | Reply::Ready)) {
            self.known.lock().replied.insert(relay.clone(), Instant::now());
        }
        reply
    }

    async fn send(&self, relay: &Member, call: &Call) -> Result<Bytes, Unreachable> {
        let (address, bytes) = (&relay.address, codec::encode(call));
        let Call::Find(_) = call else { return self.network.call(address, bytes).await };
        let key = self.keys().next().unwrap_or_default();
        let refused = || codec::encode(&Reply::Failed("the roster's key has changed".to_owned()));
        Ok(self.network.call_as_reader(address, &key.0, bytes).await?.unwrap_or_else(refused))
    }
}
