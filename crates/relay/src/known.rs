//! What a process knows of the relays: which there are, and which of them answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_commit::Delivery;
use ledgerline_format::{LogId, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::calls::PING_AFTER;
use super::contact::Contact;
use super::fallback::Fallback;
use super::news::Informants;
use super::pings::{LONGEST_PING_TIMEOUT, PING_TIMEOUT};
use super::rights::{Claims, Intent, Nonce};
use super::roster::Roster;
use super::site::{OwnSite, Site};
use super::trials::Trials;
use super::{Call, Member, Network, News};

/// How often a process that is committing reads the roster. Relays pass on what is not theirs, so
/// while they all answer an old roster costs only a hop.
const ROSTER_LIFE: Duration = Duration::from_secs(15);
const EMPTY_ROSTER_LIFE: Duration = Duration::from_secs(3);
const SUSPECT_ROSTER_LIFE: Duration = Duration::from_secs(1);
const COPIED_WITHIN: Duration = Duration::from_secs(2);
const RELAYS_OF_A_CROWD: u32 = 4;
const MOST_CROWDING: u32 = 3;
const WARY_FOR: Duration = Duration::from_secs(2);

/// What this process knows of the relays.
#[derive(Debug)]
pub(crate) struct Relays {
    pub(super) objects: Objects,
    pub(super) network: Arc<dyn Network>,
    /// Present if this process is one.
    pub(super) me: Option<Member>,
    known: Mutex<Known>,
    /// Tells of each change in the roster or the suspects. A `watch` would wake its waiters in a
    /// random order, and a seed would not replay.
    pub(super) changed: Notify,
    pub(super) informants: Mutex<Informants>,
    pub(super) trials: Trials,
    pub(super) claims: Claims,
    pub(super) site: OwnSite,
    /// Held while reading the roster.
    reading: tokio::sync::Mutex<()>,
}

/// What a process has shown of whether it writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Career {
    #[default]
    New,
    /// It has opened a table through a relay, and not written.
    Opened,
    /// The same, and that relay need not be told if it does.
    Uncounted,
    Writes,
}

#[derive(Debug, Default)]
struct Known {
    roster: Roster,
    read_at: Option<Instant>,
    is_rereading: bool,
    /// Whether the roster was copied from another lake.
    is_foreign: bool,
    /// Those that failed to answer, and have not answered a ping since, and when they failed.
    suspects: BTreeMap<Member, Instant>,
    fallback: Fallback,
    contacts: BTreeMap<Member, Arc<Contact>>,
    /// Until when each is left alone, because it seems to serve the original of this lake.
    shunned: BTreeMap<Member, Instant>,
    career: Career,
    /// Until when it takes any relay that is late to be behind, and reads no beacon.
    lull_until: Option<Instant>,
    /// Whether this process is a relay that [stands aside](crate::standing).
    is_aside: bool,
}

impl Known {
    fn trusted(&self) -> impl Iterator<Item = &Member> {
        self.roster
            .relays
            .iter()
            .filter(|member| !self.is_foreign && !self.suspects.contains_key(member))
    }

    /// Those of them that serve this process's lake.
    fn usable(&self) -> impl Iterator<Item = &Member> {
        self.trusted().filter(|it| self.shunned.get(it).is_none_or(|until| *until < Instant::now()))
    }

    /// The relay that has this log, which may be `me`.
    fn owner<'a>(&'a self, log: LogId, me: Option<&'a Member>) -> Option<&'a Member> {
        let others = self.usable().filter(|it| Some(*it) != me);
        others.chain(me.filter(|_| !self.is_aside)).max_by_key(|member| member.score(log))
    }
}

impl Relays {
    pub fn new(objects: Objects, network: Arc<dyn Network>, me: Option<Member>) -> Arc<Self> {
        let trials = Trials::new(objects.clone());
        if me.is_some() {
            trials.note_write();
        }
        Arc::new(Self {
            trials,
            claims: Claims::new(objects.clone()),
            site: OwnSite::default(),
            objects,
            network,
            me,
            known: Mutex::default(),
            changed: Notify::new(),
            informants: Mutex::default(),
            reading: Default::default(),
        })
    }

    /// Whether this process is a relay.
    pub fn is_one(&self) -> bool {
        self.me.is_some()
    }

    /// Whether any relay that is trusted serves readers, once the roster has been read.
    pub(super) fn serve_readers(&self) -> Option<bool> {
        let known = self.known.lock();
        known.read_at.map(|_| !known.roster.nonces.is_empty() && known.usable().next().is_some())
    }

    pub(super) fn nonces(&self) -> Vec<Nonce> {
        self.known.lock().roster.nonces.clone()
    }

    /// Reads the roster, unless that has been done since a call was `sent`. False if it cannot.
    pub(super) async fn renew_nonces(&self, sent: Instant) -> bool {
        let _alone = self.reading.lock().await;
        let is_new = self.known.lock().read_at.is_some_and(|at| at > sent);
        is_new || self.read_roster().await.is_ok()
    }

    pub(super) fn listed_site(&self) -> Option<Site> {
        self.known.lock().roster.site
    }

    pub(super) fn set_foreign(&self, is_foreign: bool) {
        self.known.lock().is_foreign = is_foreign;
    }

    pub(super) fn shun(&self, relay: &Member, until: Instant) {
        self.known.lock().shunned.insert(relay.clone(), until);
    }

    /// Has the log's relay grant it and open it, while the caller is still making its files.
    pub fn announce(self: &Arc<Self>, log: LogId) {
        let career = std::mem::replace(&mut self.known.lock().career, Career::Writes);
        let relays = self.clone();
        let announce = async move {
            let Some(relay) = relays.owner(log).await else {
                // Its own committer will need this, and will report a failure.
                return drop(relays.objects.check_put_if_absent().await);
            };
            relays.prove_soon(&relay, log, Intent::Write);
            if career == Career::Opened {
                relays.call(&relay, &Call::Debut(relays.nonces()), &Delivery::default()).await;
            }
        };
        // Nearly every commit finds its right held, and needs no task.
        let mut announce = Box::pin(announce);
        if (&mut announce).now_or_never().is_none() {
            tokio::spawn(announce);
        }
    }

    /// The process is opening a table through its relay. Says whether it may go on to write.
    pub(super) fn note_opening(&self) -> Option<Intent> {
        let mut known = self.known.lock();
        let intent = match known.career {
            Career::New => Intent::Perhaps,
            Career::Opened | Career::Uncounted => return None,
            Career::Writes => Intent::Write,
        };
        known.career = known.career.max(Career::Opened);
        Some(intent)
    }

    pub(super) fn note_uncounted(&self) {
        let mut known = self.known.lock();
        known.career = known.career.max(Career::Uncounted);
    }

    /// The relay to send this log's requests to, unless that is this process or there is none.
    pub(super) async fn owner(self: &Arc<Self>, log: LogId) -> Option<Member> {
        if self.must_read_roster() {
            Box::pin(self.await_roster()).await;
        }
        self.refresh_in_background();
        let known = self.known.lock();
        let owner = known.owner(log, self.me.as_ref())?;
        (Some(owner) != self.me.as_ref()).then(|| owner.clone())
    }

    /// Of the relays that do not have `log`, the one that would have `key`.
    pub(super) async fn other_than_owner(
        self: &Arc<Self>,
        log: LogId,
        key: LogId,
    ) -> Option<Member> {
        let owner = self.owner(log).await?;
        let known = self.known.lock();
        known.usable().filter(|it| **it != owner).max_by_key(|member| member.score(key)).cloned()
    }

    /// Whether this relay knows of another that answers.
    pub(super) fn has_peer(&self) -> bool {
        self.known.lock().usable().any(|member| Some(member) != self.me.as_ref())
    }

    /// Whether this process is the relay that has this log.
    pub(super) fn is_owner(&self, log: LogId) -> bool {
        self.known.lock().owner(log, self.me.as_ref()) == self.me.as_ref()
    }

    /// The other relays that answer, by their ids.
    pub(super) fn peers(&self) -> Vec<(u64, Arc<Contact>)> {
        let known = self.known.lock();
        let peers = known.trusted().filter(|it| Some(*it) != self.me.as_ref());
        peers.map(|it| (it.id(), known.contacts.get(it).cloned().unwrap_or_default())).collect()
    }

    pub(super) fn is_aside(&self) -> bool {
        self.known.lock().is_aside
    }

    /// Returns whether it stood aside before.
    pub(super) fn set_aside(&self, is_aside: bool) -> bool {
        let was_aside = std::mem::replace(&mut self.known.lock().is_aside, is_aside);
        if was_aside != is_aside {
            self.changed.notify_waiters();
        }
        was_aside
    }

    /// However slow the store is: racing a relay would be slower.
    async fn await_roster(self: &Arc<Self>) {
        let _alone = self.reading.lock().await;
        if self.must_read_roster() {
            let _ = self.read_roster().await;
            self.known.lock().read_at = Some(Instant::now());
            self.recall_suspects();
            self.check_site_soon();
        }
    }

    /// Whether this relay would own `log` if `peer` were gone.
    pub(super) fn would_inherit(&self, log: LogId, peer: &Member) -> bool {
        let known = self.known.lock();
        let others = known.trusted().filter(|member| *member != peer).chain(&self.me);
        others.max_by_key(|member| member.score(log)) == self.me.as_ref()
    }

    /// Whether a request to `log`, which has no relay, may go to the bucket yet. If not, the relays
    /// are tried again meanwhile.
    pub(super) fn may_fall_back(self: &Arc<Self>, log: LogId) -> bool {
        let mut known = self.known.lock();
        let silence = known.suspects.values().map(Instant::elapsed).min();
        if self.is_one() || silence.is_none_or(|silence| known.fallback.allows(log, silence)) {
            return true;
        }
        if known.fallback.is_ping_due() {
            drop(known);
            self.recall_suspects();
        }
        false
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
        let crowding = self.crowding();
        let known = self.known.lock();
        let life = match () {
            () if !known.suspects.is_empty() => SUSPECT_ROSTER_LIFE * crowding,
            () if known.roster.relays.is_empty() => EMPTY_ROSTER_LIFE,
            () => ROSTER_LIFE,
        };
        let is_stale = known.read_at.is_some_and(|at| at.elapsed() > life);
        drop(known);
        if is_stale {
            self.reread(|relays| async move { relays.renew_roster().await });
        }
    }

    /// Reads the roster in the background, on hearing that it has changed.
    pub(super) fn reread_roster(self: &Arc<Self>) {
        self.reread(|relays| async move {
            if !relays.is_one() {
                // Every writer hears at once, and before the copies are written.
                relays.objects.pause(COPIED_WITHIN).await;
            }
            relays.renew_roster().await
        });
    }

    fn reread<F: Future + Send + 'static>(self: &Arc<Self>, read: impl FnOnce(Arc<Self>) -> F) {
        if !std::mem::replace(&mut self.known.lock().is_rereading, true) {
            let relays = scopeguard::guard(self.clone(), |it| it.known.lock().is_rereading = false);
            let read = read(self.clone());
            tokio::spawn(async move {
                read.await;
                relays.recall_suspects();
            });
        }
    }

    /// Trusts again the suspects that answer.
    fn recall_suspects(self: &Arc<Self>) {
        let (relays, suspects) = (self.clone(), self.known.lock().suspects.clone());
        let recall = async move |relay: &Member| {
            if relays.ask_health(relay).await == Some(true) {
                relays.set_suspect(relay, false);
            }
        };
        tokio::spawn(async move { join_all(suspects.keys().map(|relay| recall(relay))).await });
    }

    pub(super) async fn read_roster(&self) -> Result<Roster> {
        let is_first = self.known.lock().read_at.is_none();
        Ok(self.take_in(match is_first && !self.is_one() {
            true => Roster::read_promptly(&self.objects).await?,
            false => Roster::read(&self.objects, Hedging::Normal).await?,
        }))
    }

    /// The same for no reason but age. While its relays answer, a copy will do.
    pub(super) async fn renew_roster(&self) -> Result<Roster> {
        let is_content = !self.is_one() && self.serve_readers() == Some(true);
        if is_content && let Some(copy) = Roster::read_copy(&self.objects).await {
            return Ok(self.take_in(copy));
        }
        self.read_roster().await
    }

    fn take_in(&self, roster: Roster) -> Roster {
        let mut known = self.known.lock();
        known.suspects.retain(|suspect, _| roster.relays.contains(suspect));
        known.shunned.retain(|relay, _| roster.relays.contains(relay));
        // The calls that wait for a relay which has been struck go to the next.
        let gone = known.contacts.extract_if(.., |relay, _| !roster.relays.contains(relay));
        gone.for_each(|(_, contact)| contact.is_suspect.notify_waiters());
        (known.read_at, known.is_foreign) = (Some(Instant::now()), false);
        if std::mem::replace(&mut known.roster, roster.clone()).relays != roster.relays {
            self.changed.notify_waiters();
        }
        roster
    }

    /// The roster, if this relay is the first on it that answers.
    pub(super) fn roster_if_first(&self) -> Option<Roster> {
        let known = self.known.lock();
        (known.trusted().next() == self.me.as_ref()).then(|| known.roster.clone())
    }

    /// The relays that were on the roster when it was last read.
    pub(super) fn listed(&self) -> Vec<Member> {
        self.known.lock().roster.relays.clone()
    }

    /// How many times longer than usual a caller waits before it asks again about the relays.
    ///
    /// Many relays mean a crowd of callers, whose questions would double the load on relays that are only
    /// behind, and on the store. Such a relay also has many peers to watch it.
    pub(super) fn crowding(&self) -> u32 {
        let relays = if self.is_one() { 0 } else { self.known.lock().roster.relays.len() as u32 };
        (relays / RELAYS_OF_A_CROWD).clamp(1, MOST_CROWDING)
    }

    /// The same before a ping. A caller that has just seen one relay fail does not wait for the next.
    pub(super) fn forbearance(&self) -> u32 {
        let is_wary = self.known.lock().suspects.values().any(|at| at.elapsed() < WARY_FOR);
        if is_wary { 1 } else { self.crowding() }
    }

    pub(super) fn is_in_lull(&self) -> bool {
        self.known.lock().lull_until > Some(Instant::now())
    }

    pub(super) fn begin_lull(&self, span: Duration) {
        self.known.lock().lull_until = Some(Instant::now() + span);
    }

    /// Those of them that answer.
    pub(super) fn well(&self) -> News {
        News(self.known.lock().trusted().map(Member::id).collect())
    }

    pub(super) fn contact(&self, relay: &Member) -> Arc<Contact> {
        let contacts = &mut self.known.lock().contacts;
        match contacts.get(relay) {
            Some(contact) => contact.clone(),
            None => contacts.entry(relay.clone()).or_default().clone(),
        }
    }

    pub(super) fn is_suspect(&self, relay: &Member) -> bool {
        self.known.lock().suspects.contains_key(relay)
    }

    /// For how long a relay has been suspect.
    pub(super) fn silence(&self, relay: &Member) -> Duration {
        self.known.lock().suspects.get(relay).map_or(Duration::ZERO, Instant::elapsed)
    }

    pub(super) fn set_suspect(&self, relay: &Member, is_suspect: bool) {
        let known = &mut *self.known.lock();
        if known.suspects.contains_key(relay) == is_suspect {
            return;
        }
        if is_suspect {
            known.suspects.insert(relay.clone(), Instant::now());
            known.contacts.get(relay).inspect(|contact| contact.is_suspect.notify_waiters());
            self.network.doubt(relay);
            tracing::info!(relay = relay.address, "a relay stopped answering");
        } else if known.suspects.remove(relay).is_some_and(|at| at.elapsed() < LONGEST_PING_TIMEOUT)
        {
            // It was only late, by a time that nobody waited to see.
            known.contacts.get(relay).inspect(|contact| contact.note_ping_time(PING_TIMEOUT));
        }
        self.changed.notify_waiters();
    }
}
