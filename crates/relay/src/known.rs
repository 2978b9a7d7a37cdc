//! What a process knows of the relays: which there are, and which of them answer.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_commit::Delivery;
use ledgerline_format::{LogId, Result, codec, layout};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::contact::Contact;
use super::roster::Roster;
use super::{Call, Health, Member, Network, Reply};

/// How often a process that is committing reads the roster. Relays pass on what is not theirs, so
/// while they all answer an old roster costs only a hop.
const ROSTER_LIFE: Duration = Duration::from_secs(15);
const EMPTY_ROSTER_LIFE: Duration = Duration::from_secs(3);
const SUSPECT_ROSTER_LIFE: Duration = Duration::from_secs(1);
/// A call that takes longer than this is followed by pings, to tell a slow relay from a dead one.
pub(super) const PING_AFTER: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_millis(350);
/// A bucket that takes longer than this to answer is no better than a silent relay.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(2);
/// Even a relay that answers pings is given up on after this long.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Or after this long, if it has a queue: so many writers would only do worse through the bucket.
const QUEUED_CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a relay is told that a log is in use. It keeps one open for much longer.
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
    contacts: BTreeMap<Member, Arc<Contact>>,
    announced: BTreeMap<LogId, Instant>,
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
                if !relays.contact(&relay).has_queue() {
                    relays.call(&relay, &Call::Announce(log), &Delivery::default()).await;
                }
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
                // Wait for the roster however slow the store is: racing a relay would be slower.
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
        known.contacts.retain(|relay, _| roster.relays.contains(relay));
        (known.roster, known.read_at) = (roster.clone(), Some(Instant::now()));
        Ok(roster)
    }

    pub(super) fn suspects(&self) -> BTreeSet<Member> {
        self.known.lock().suspects.clone()
    }

    /// Finds out whether a relay is worth waiting for, and remembers it.
    ///
    /// All who ask meanwhile share the answer, or a slow relay would get a ping for every call.
    pub(super) async fn ping(&self, relay: &Member) -> bool {
        let (asked, contact) = (Instant::now(), self.contact(relay));
        let _alone = contact.pinging.lock().await;
        match contact.last_ping() {
            Some((ended, _)) if ended > asked => return !self.is_suspect(relay),
            Some((ended, last)) if !self.is_one() => sleep_until(ended + last.interval).await,
            _ => {}
        }
        let health = self.judge(relay).await;
        contact.note_ping(health);
        health.is_up
    }

    pub(super) fn contact(&self, relay: &Member) -> Arc<Contact> {
        self.known.lock().contacts.entry(relay.clone()).or_default().clone()
    }

    fn is_suspect(&self, relay: &Member) -> bool {
        self.known.lock().suspects.contains(relay)
    }

    /// Gives up on a relay only if the bucket answers sooner than it does. Otherwise a slow store or
    /// network would make every writer leave at once, and load the store still more.
    async fn judge(&self, relay: &Member) -> Health {
        let mut health = pin!(self.network.health(relay));
        let answer = match timeout(PING_TIMEOUT, &mut health).await {
            Ok(answer) => answer,
            Err(_) => tokio::select! {
                biased;
                answer = health => answer,
                is_outdone = self.outwait_bucket() => match is_outdone {
                    true => None,
                    false => return Health { is_up: !self.is_suspect(relay), ..Health::default() },
                },
            },
        };
        let is_up = match answer.map(|health| health.is_up) {
            Some(true) => {
                self.contact(relay).note_reply();
                true
            }
            Some(false) => {
                !self.outwait_bucket().await || self.ask_health(relay).await == Some(true)
            }
            None => false,
        };
        self.set_suspect(relay, !is_up);
        Health { is_up, ..answer.unwrap_or_default() }
    }

    /// Whether a relay can reach the bucket, unless it is silent.
    pub(super) async fn ask_health(&self, relay: &Member) -> Option<bool> {
        Some(timeout(BUCKET_TIMEOUT, self.network.health(relay)).await.ok()??.is_up)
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
        let get = self.objects.get(&key, None, Hedging::Prompt);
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
        if !delivery.send() {
            return None;
        }
        let sent = match call {
            Call::Close(..) => self.network.call_as_reader(relay, codec::encode(call)),
            _ => self.network.call(relay, codec::encode(call)),
        };
        let reply = tokio::select! {
            biased;
            reply = sent => reply,
            () = self.watch(relay) => {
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
            self.contact(relay).note_reply();
        }
        reply
    }

    /// Ends when a call that has just been sent is no longer worth waiting for.
    async fn watch(&self, relay: &Member) {
        let (began, contact) = (Instant::now(), self.contact(relay));
        let silence = || contact.silence_since(began);
        let is_alive = async || {
            // Ping less often as the silence grows: if the store is the cause, each ping adds to its load.
            let pause = PING_AFTER.max(silence() / 4);
            sleep(pause).await;
            !self.is_suspect(relay) && (silence() < pause / 2 || self.ping(relay).await)
        };
        let mut deadline = began + CALL_TIMEOUT;
        while timeout_at(deadline, is_alive()).await == Ok(true) {
            if contact.has_queue() {
                deadline = (Instant::now() + CALL_TIMEOUT).min(began + QUEUED_CALL_TIMEOUT);
            }
        }
    }
}
