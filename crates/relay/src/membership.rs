//! A relay's place on the roster, and what it says of its health.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_format::{Error, LogId, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::admission::THRIFT;
use super::pacer::Pacer;
use super::roster::Roster;
use super::{Health, LONG_QUEUE, Member, News, Relay, Stall};
use crate::site::Site;

const HEARTBEAT: Duration = Duration::from_millis(300);
/// A peer that has answered no ping for this long is struck from the roster.
const STRIKE_AFTER: Duration = Duration::from_secs(2);
/// A relay that has not reached the bucket for this long sends writers elsewhere.
const CUT_OFF_AFTER: Duration = Duration::from_millis(1000);
/// How long it tries the bucket before it answers a ping. Writers wait longer for that answer.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// A call for news is answered after this long even if there is none.
const LONGEST_HOLD: Duration = Duration::from_secs(30);
/// The news that a relay has come waits about this long, unless one goes meanwhile.
const GOOD_NEWS_WAITS: Duration = Duration::from_secs(1);
/// A relay that nobody has reached in this time, not even itself, has advertised a wrong address.
const REACHED_WITHIN: Duration = Duration::from_secs(10);
/// So has one that its peers strike so many times within [`STRIKES_COUNT_FOR`], though it is running.
const TOO_MANY_STRIKES: usize = 3;
const STRIKES_COUNT_FOR: Duration = Duration::from_secs(30);
/// Such a relay stays off the roster for this long, since writers lose time whenever it is on it.
const STAYS_OFF_FOR: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Membership {
    /// Whether it has put itself on the roster, and is not leaving.
    is_listed: AtomicBool,
    /// Whether any call or ping has arrived.
    was_reached: AtomicBool,
    /// Tells that it has just put itself on the roster.
    pub has_joined: Notify,
    /// Tells that it needs a [beacon](crate::beacon).
    pub is_behind: Notify,
    record: Mutex<Record>,
    pacer: Pacer,
}

#[derive(Debug, Default)]
struct Record {
    started: Option<Instant>,
    /// Since when it has seen itself on the roster at every heartbeat, and when it last did.
    seen: Option<(Instant, Instant)>,
    strikes: VecDeque<Instant>,
}

impl Membership {
    pub fn new() -> Self {
        let (is_listed, was_reached, has_joined, is_behind, record) = Default::default();
        Self { is_listed, was_reached, has_joined, is_behind, record, pacer: Pacer::new() }
    }

    pub fn note_reached(&self) {
        self.was_reached.store(true, Relaxed);
    }
}

impl Record {
    /// Takes in a reading of the roster. Returns whether the relay should be on it.
    fn note(&mut self, is_on: bool) -> bool {
        let now = Instant::now();
        self.started.get_or_insert(now);
        // A relay that was itself stopped or cut off was rightly struck.
        let since =
            self.seen.filter(|(_, last)| now - *last < STRIKE_AFTER).map(|(since, _)| since);
        self.seen = is_on.then_some((since.unwrap_or(now), now));
        // Relays that start together overwrite each other's edits, but only at once.
        if !is_on && since.is_some_and(|since| now - since > STRIKE_AFTER / 2) {
            self.strikes.push_back(now);
        }
        self.strikes.retain(|at| now - *at < STRIKES_COUNT_FOR);
        is_on
            || !self.is_shunned()
            || self.strikes.back().is_none_or(|at| now - *at > STAYS_OFF_FOR)
    }

    fn is_shunned(&self) -> bool {
        self.strikes.len() >= TOO_MANY_STRIKES
    }
}

impl Relay {
    /// Whether it is on the roster and in touch with the bucket.
    pub fn is_ready(&self) -> bool {
        self.may_serve() && self.writer().objects().answered_within(CUT_OFF_AFTER)
    }

    pub(crate) fn may_serve(&self) -> bool {
        self.is_listed() && self.stalls.general().is_none()
    }

    pub(crate) fn is_listed(&self) -> bool {
        self.membership.is_listed.load(Relaxed) && !self.stands_aside()
    }

    /// Its answer to a ping, given how long calls are waiting to be served.
    pub async fn health(&self, queue: Duration) -> Health {
        let health = self.good_health(queue);
        Health { is_up: self.is_healthy().await, stall: self.stall(), ..health }
    }

    /// The stall that its callers may outwait, unless it is leaving.
    pub(crate) fn stall(&self) -> Option<Stall> {
        self.stalls.general().filter(|_| self.is_listed())
    }

    /// Its answer to a ping, if it is known to be up.
    pub(crate) fn good_health(&self, queue: Duration) -> Health {
        self.membership.note_reached();
        if queue > LONG_QUEUE {
            self.writer().objects().be_thrifty(THRIFT);
        }
        Health {
            is_up: true,
            rate: self.traffic.rate(),
            queue,
            interval: self.membership.pacer.book(),
            stall: None,
            pace: *self.standing.pace.lock(),
        }
    }

    /// Whether it has started, is not leaving, and can reach the bucket.
    pub(crate) async fn is_healthy(&self) -> bool {
        self.is_ready() || self.may_serve() && self.relays.reaches_bucket(PROBE_TIMEOUT).await
    }

    /// Whether it seems that others cannot reach it at the address that it advertises.
    pub fn is_unreachable(&self) -> bool {
        let record = self.membership.record.lock();
        let is_overdue = record.started.is_some_and(|at| at.elapsed() > REACHED_WITHIN);
        record.is_shunned() || is_overdue && !self.membership.was_reached.load(Relaxed)
    }

    /// The relays that it takes to be well, once they are other than `known`, or after a while anyway.
    /// None if it is leaving.
    pub async fn news(&self, known: &News) -> Option<News> {
        let well = || self.is_listed().then(|| self.relays.well());
        let until = async |is_worth_telling: fn(&News, &News) -> bool| loop {
            let changed = self.relays.changed.notified();
            if well().is_none_or(|well| is_worth_telling(&well, known)) {
                return;
            }
            changed.await;
        };
        let _ = timeout(LONGEST_HOLD, until(|well, known| well != known)).await;
        // Every writer is told, so a relay that comes and goes would have them all call each time.
        let pause = self.writer().objects().env().jitter(GOOD_NEWS_WAITS);
        let _ = timeout(pause, until(|well, known| !known.0.is_subset(&well.0))).await;
        well()
    }

    /// Keeps itself on the roster and dead peers off it. Returns if it cannot start, as with
    /// wrong credentials, or if another relay has its address. It outlasts any other trouble.
    pub async fn run(&self) -> Error {
        tokio::select! {
            biased;
            error = self.keep_roster() => error,
            never = self.keep_rights_tidy() => match never {},
            never = self.keep_copies() => match never {},
            never = self.watch_peers() => match never {},
            never = self.regulate() => match never {},
            never = self.keep_beacon() => match never {},
            never = self.watch_own_writes() => match never {},
            never = self.watch_own_pace() => match never {},
            never = self.watch_own_link() => match never {},
            never = self.greet_peers() => match never {},
            never = self.warm_up() => match never {},
            never = self.check_address() => match never {},
        }
    }

    async fn keep_roster(&self) -> Error {
        loop {
            match self.heartbeat().await {
                Ok(()) => {}
                Err(Error::Unavailable(why)) => tracing::warn!(why, "the bucket is out of reach"),
                Err(error @ Error::AlreadyExists(_)) => return error,
                Err(error) if !self.membership.is_listed.load(Relaxed) => return error,
                Err(error) => tracing::error!(%error, "the relay cannot use the bucket"),
            }
            sleep(HEARTBEAT).await;
        }
    }

    /// Pings the address that it advertises until that, or anything else, has arrived.
    async fn check_address(&self) -> std::convert::Infallible {
        let mut has_warned = false;
        loop {
            sleep(HEARTBEAT * 3).await;
            if self.is_listed() && !self.membership.was_reached.load(Relaxed) {
                self.relays.ask_health(&self.me).await;
            }
            if self.is_unreachable() && !has_warned {
                let address = &self.me.address;
                tracing::error!(address, "the relay cannot be reached there: see --advertise");
            }
            has_warned = self.is_unreachable();
        }
    }

    async fn heartbeat(&self) -> Result<()> {
        let objects = self.writer().objects();
        objects.prepare_to_write().await?;
        let (mut listed, site) = self.read_own_roster().await?;
        self.check_alone_at_address(&listed).await?;
        if self.standing.is_too_slow.load(Relaxed) {
            return self.stay_off(listed).await;
        }
        if self.relays.set_aside(false) {
            tracing::info!("the relay takes its logs back");
        }
        if !self.membership.record.lock().note(listed.relays.contains(&self.me)) {
            return Ok(());
        }
        // Its peers can write, or they would not have struck it.
        if !listed.relays.contains(&self.me) && self.stall().is_some() {
            return Ok(());
        }
        if !listed.relays.contains(&self.me) && self.prepare_to_join().await {
            listed = self.read_own_roster().await?.0;
        }
        // If nothing has reached this relay, the fault may be in its own network.
        let may_strike = self.membership.was_reached.load(Relaxed);
        let is_kept = |peer: &&Member| {
            peer.address != self.me.address
                && !(may_strike && self.relays.silence(peer) >= STRIKE_AFTER)
        };
        let mut relays: Vec<_> =
            listed.relays.iter().filter(is_kept).chain([&self.me]).cloned().collect();
        relays.sort();
        relays.dedup();
        let rank = relays.partition_point(|member| *member < self.me);
        // Every first call needs the lake's names.
        self.reads.open_soon(LogId::Lake);
        let nonces = self.rights.nonces.renew(&listed.nonces, rank, objects.env());
        let roster = Roster { relays, nonces, site };
        if roster != listed {
            roster.write(objects).await?;
            self.relays.read_roster().await?;
        }
        self.membership.is_listed.store(true, Relaxed);
        if !listed.relays.contains(&self.me) {
            self.membership.has_joined.notify_one();
        }
        Ok(())
    }

    /// Keeps itself off the roster, and goes on learning the nonces that callers will show.
    async fn stay_off(&self, mut listed: Roster) -> Result<()> {
        let objects = self.writer().objects();
        self.membership.record.lock().seen = None;
        self.rights.nonces.renew(&listed.nonces, usize::MAX, objects.env());
        if listed.relays.contains(&self.me) {
            listed.relays.retain(|member| *member != self.me);
            listed.write(objects).await?;
        }
        // Only now, or it would pass on some of a log's requests while its peers still send it others.
        if !self.relays.set_aside(true) {
            let pace = *self.standing.pace.lock();
            tracing::warn!(?pace, "the relay is far slower than its peers, and stands aside");
        }
        Ok(())
    }

    /// The roster, which is empty if it was copied from another lake, and this lake's site.
    async fn read_own_roster(&self) -> Result<(Roster, Option<Site>)> {
        let began = Instant::now();
        let listed = self.relays.read_roster().await?;
        self.standing.gets.lock().note(began.elapsed());
        let site = self.relays.site_to_list(listed.site).await?;
        let is_foreign = listed.site.is_some() && listed.site != site;
        self.relays.set_foreign(is_foreign);
        Ok((if is_foreign { Roster::default() } else { listed }, site))
    }

    /// An entry with this address and another key is that of an earlier start, unless it answers.
    async fn check_alone_at_address(&self, listed: &Roster) -> Result<()> {
        let address = &self.me.address;
        for other in listed.relays.iter().filter(|it| it.address == *address && **it != self.me) {
            let health = timeout(PROBE_TIMEOUT * 2, self.relays.ask_health(other)).await;
            if health.is_ok_and(|it| it.is_some()) {
                let why =
                    format!("another relay is running at {address}: give each its own address");
                return Err(Error::AlreadyExists(why));
            }
        }
        Ok(())
    }

    /// Takes itself off the roster. Stop [`Self::run`] first.
    pub async fn leave(&self) -> Result<()> {
        self.membership.is_listed.store(false, Relaxed);
        self.relays.changed.notify_waiters();
        let mut roster = self.relays.read_roster().await?;
        roster.relays.retain(|member| *member != self.me);
        let objects = self.writer().objects();
        futures::join!(roster.write(objects), roster.write_copies(objects)).0
    }
}
