//! How a relay watches its peers, and gets ready to take over their logs.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_commit::Delivery;
use ledgerline_format::{LogId, Request};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{BUSY_RATE, Call, LONG_QUEUE, Member, Relay, Relays, Reply};

/// How often a peer is pinged while it is busy, and while it is not.
const PING_BUSY_EVERY: Duration = Duration::from_millis(20);
const PING_IDLE_EVERY: Duration = Duration::from_millis(300);
/// With many peers the pings are further apart, so that each relay answers about one in this time.
const PING_SPACING: Duration = Duration::from_millis(5);
/// Requests are counted over spans this long, and peers ask for the counts as often.
const SPAN: Duration = Duration::from_secs(1);
/// How many of a silent peer's logs are opened before they are asked for.
const MOST_WARMED: usize = 16;
/// A relay that is about to join waits this long to hear from its peers, which may all be gone.
const PEERS_WAITED_FOR: Duration = Duration::from_millis(300);

/// Maintainers hear of a log each time that it has had so many requests, however slowly they came.
const GROWTH: u32 = 32;
/// They ask every few seconds, so it is named for this long.
const NAMED_FOR: Duration = Duration::from_secs(6);
const MOST_NAMED: usize = 1024;
/// Once it is counting for so many logs, it halves the counts.
const MOST_COUNTED: usize = 64 << 10;

/// Logs, each with the requests that it has had in the last second.
pub type Rates = Vec<(LogId, u32)>;

/// How many requests a relay has lately had for each log.
#[derive(Debug)]
pub(super) struct Traffic(Mutex<Counts>);

#[derive(Debug)]
struct Counts {
    began: Instant,
    calls: u32,
    by_log: BTreeMap<LogId, u32>,
    /// Of the span before.
    total: u32,
    busiest: Rates,
    /// Requests since each log last counted as grown.
    growing: BTreeMap<LogId, u32>,
    grown: BTreeMap<LogId, Instant>,
}

impl Traffic {
    pub fn new() -> Self {
        let (by_log, busiest, growing, grown) = Default::default();
        Self(Mutex::new(Counts {
            began: Instant::now(),
            calls: 0,
            by_log,
            total: 0,
            busiest,
            growing,
            grown,
        }))
    }

    pub fn note(&self, log: LogId, request: &Request) {
        // A transaction's parts reach this relay's own tables by no further call.
        let parts = if let Request::Coordinate(txn) = request { &txn.writes[..] } else { &[] };
        let mut counts = self.0.lock();
        let counts = counts.current();
        counts.calls += 1;
        if let Request::Close { .. } | Request::Outcome(..) | Request::Pass(_) = request {
            return;
        }
        for log in parts.iter().map(|(table, ..)| LogId::from(*table)).chain([log]) {
            *counts.by_log.entry(log).or_default() += 1;
        }
    }

    pub fn rate(&self) -> u32 {
        self.0.lock().current().total
    }

    /// The logs that had more than one request in the last span, the busiest first.
    pub fn busiest(&self) -> Vec<LogId> {
        self.0.lock().current().busiest.iter().map(|(log, _)| *log).collect()
    }

    /// The same, with their rates.
    pub fn rates(&self) -> Rates {
        self.0.lock().current().busiest.clone()
    }

    /// The same, and then the others that have just [grown](GROWTH).
    pub fn busiest_and_grown(&self) -> Rates {
        let mut counts = self.0.lock();
        let Counts { busiest, grown, .. } = &*counts.current();
        let others = grown.keys().filter(|log| busiest.iter().all(|(it, _)| it != *log));
        busiest.iter().copied().chain(others.map(|log| (*log, 0))).collect()
    }
}

impl Counts {
    fn current(&mut self) -> &mut Self {
        if self.began.elapsed() >= SPAN {
            let mut counts = Vec::from_iter(std::mem::take(&mut self.by_log));
            self.total = std::mem::take(&mut self.calls);
            self.note_growth(&counts);
            counts.retain(|(_, count)| *count > 1);
            counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
            self.busiest = counts.into_iter().take(MOST_WARMED).collect();
            self.began = Instant::now();
        }
        self
    }

    fn note_growth(&mut self, counts: &[(LogId, u32)]) {
        self.grown.retain(|_, at| at.elapsed() < NAMED_FOR);
        for &(log, count) in counts {
            let total = self.growing.entry(log).or_default();
            *total = total.saturating_add(count);
            if *total >= GROWTH && self.grown.len() < MOST_NAMED {
                self.growing.remove(&log);
                self.grown.insert(log, Instant::now());
            }
        }
        if self.growing.len() > MOST_COUNTED {
            self.growing.values_mut().for_each(|count| *count /= 2);
            self.growing.retain(|_, count| *count > 0);
        }
    }
}

impl Relays {
    pub(crate) async fn busiest(self: &Arc<Self>) -> Option<Rates> {
        let roster = self.read_roster().await.ok()?;
        let ask = |relay| timeout(SPAN, self.ask_for_all_logs(relay, &Call::Busiest));
        let answers = join_all(Vec::from_iter(roster.relays.iter().map(ask))).await;
        answers.into_iter().flatten().flatten().reduce(|all, more| [all, more].concat())
    }

    async fn ask_for_logs(self: &Arc<Self>, relay: &Member, call: &Call) -> Option<Vec<LogId>> {
        let logs = self.ask_for_all_logs(relay, call).await?.into_iter().map(|(log, _)| log);
        Some(logs.take(MOST_WARMED).collect())
    }

    async fn ask_for_all_logs(self: &Arc<Self>, relay: &Member, call: &Call) -> Option<Rates> {
        match self.call_with_rights(relay, call, &Delivery::default()).await {
            Ok(Some(Reply::Logs(logs))) => Some(logs),
            _ => None,
        }
    }
}

impl Relay {
    /// Keeps watching every peer on the roster.
    pub(super) async fn watch_peers(&self) -> Infallible {
        let (mut watched, mut watches) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let changed = self.relays.changed.notified();
            for peer in self.relays.listed().into_iter().filter(|it| it.address != self.me.address)
            {
                if watched.insert(peer.clone()) {
                    watches.push(self.watch(peer));
                }
            }
            tokio::select! {
                biased;
                Some(gone) = watches.next() => drop(watched.remove(&gone)),
                () = changed => {}
            }
        }
    }

    /// Whenever it joins, has its peers read the roster at once, and opens the logs that it takes from
    /// them. Until they have read it, they race it for those.
    pub(super) async fn greet_peers(&self) -> Infallible {
        loop {
            self.membership.has_joined.notified().await;
            self.open_logs_of_peers(&Call::Joined, SPAN).await;
        }
    }

    /// Opens those logs before it joins, while their commits still go to others. Says whether any is busy.
    pub(super) async fn prepare_to_join(&self) -> bool {
        self.reads.open_soon(LogId::Lake);
        self.open_logs_of_peers(&Call::Busiest, PEERS_WAITED_FOR).await
    }

    /// Reads the logs that its peers name in time, and that it would own. Says whether there were any.
    async fn open_logs_of_peers(&self, call: &Call, patience: Duration) -> bool {
        let warm_if_mine = async |log| {
            let is_mine = self.relays.owner(log).await.is_none();
            if is_mine {
                let _ = timeout(SPAN, join(self.warm(log), self.reads.open(LogId::Lake))).await;
            }
            is_mine
        };
        let of_peer = async |peer: Member| {
            let logs = timeout(patience, self.ask_for_logs(&peer, call)).await.unwrap_or_default();
            join_all(logs.into_iter().map(warm_if_mine)).await.contains(&true)
        };
        let peers = self.relays.listed().into_iter().filter(|it| it.address != self.me.address);
        join_all(peers.map(of_peer)).await.contains(&true)
    }

    async fn ask_for_logs(&self, peer: &Member, call: &Call) -> Vec<LogId> {
        self.relays.ask_for_logs(peer, call).await.unwrap_or_default()
    }

    /// Returns the peer once it is off the roster.
    async fn watch(&self, peer: Member) -> Member {
        let (relays, busiest) = (&self.relays, Mutex::default());
        let ping = async {
            while relays.listed().contains(&peer) {
                let began = Instant::now();
                let is_busy = relays.ping(&peer).await.rate >= BUSY_RATE
                    || self.standing.is_in_doubt.load(Relaxed);
                relays.contact(&peer).note_watch(began.elapsed());
                let spaced = PING_SPACING * relays.listed().len() as u32;
                sleep(spaced.max(if is_busy { PING_BUSY_EVERY } else { PING_IDLE_EVERY })).await;
            }
        };
        tokio::select! {
            biased;
            () = ping => {}
            never = self.follow_traffic(&peer, &busiest) => match never {},
            never = self.warm_when_late(&peer, &busiest) => match never {},
        }
        peer
    }

    async fn follow_traffic(&self, peer: &Member, busiest: &Mutex<Vec<LogId>>) -> Infallible {
        loop {
            sleep(SPAN).await;
            let last = self.relays.contact(peer).last_ping();
            *busiest.lock() = match last.is_some_and(|(_, health)| health.rate >= BUSY_RATE) {
                true => self.ask_for_logs(peer, &Call::Busiest).await,
                false => Vec::new(),
            };
        }
    }

    /// Opening a log takes about as long as making sure that a peer is gone, so the two are done side
    /// by side. To follow its logs all the time would cost far more, and save no round.
    async fn warm_when_late(&self, peer: &Member, busiest: &Mutex<Vec<LogId>>) -> Infallible {
        let contact = self.relays.contact(peer);
        loop {
            contact.is_late.notified().await;
            if self.queue() > LONG_QUEUE {
                continue;
            }
            let mut logs = busiest.lock().clone();
            logs.retain(|log| self.relays.would_inherit(*log, peer));
            futures::join!(join_all(logs.into_iter().map(|log| self.warm(log))), sleep(SPAN));
        }
    }

    async fn warm(&self, log: LogId) {
        match self.writer().logs().has_read(log) {
            true => drop(self.writer().logs().log(log).refresh().await),
            false => self.reads.open(log).await,
        }
    }
}
