//! The inbox: how writers with only the bucket share one committer.
//!
//! A writer puts its requests in the next free slot of a random lane. The committer that won the
//! last position probes the next slot of every lane, and its segments carry the lanes' cursors.
//! It shows the answers on a board.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::{Error, Lane, LogId, Post, Request, State, layout};
use tokio::time::{Instant, timeout_at};

use super::{Committer, Event, Waiter};

pub(super) const NARROWEST: Lane = 16;
pub(super) const WIDEST: Lane = 1024;
/// A sweeper that finds nothing resigns well within this time, so an older promise is void.
pub(super) const PROMISE: Duration = Duration::from_secs(4);
/// With fewer posts than this in the time of a write, writers do better by claiming for themselves.
const WORTH_SWEEPING: f64 = 0.3;
/// The rate of posts is averaged over about this many writes.
const MEMORY: f64 = 16.0;
/// A committer too busy to be beaten probes this lane, where rivals ask it to start sweeping.
pub(super) const BELL: Lane = 0;
const BELL_EVERY: Duration = Duration::from_millis(200);

/// What a round of probes found: each slot's lane, number and requests.
pub(super) type Found = Vec<(Lane, u64, Vec<Request>)>;

/// A committer's side of the inbox.
#[derive(Default)]
pub(super) struct Sweeper {
    /// How many lanes it sweeps.
    width: Lane,
    /// A running mean of the posts that arrive in the time of a write.
    rate: f64,
    /// The next slot of each lane that it has taken from.
    cursors: BTreeMap<Lane, u64>,
    /// When the last round began, and how long after the one before.
    last_round: Option<(Instant, Duration)>,
    is_overflowing: bool,
    is_probing: bool,
}

impl Sweeper {
    pub fn is_on(&self) -> bool {
        self.width > 0
    }

    pub fn width(&self) -> Lane {
        self.width
    }

    /// Begins to sweep, as widely as the sweeper before it did.
    pub fn start(&mut self, inherited: Lane) {
        if !self.is_on() {
            self.width = inherited.clamp(NARROWEST, WIDEST);
            self.rate = f64::from(self.width) / 32.0;
            self.last_round = None;
        }
    }

    pub fn stop(&mut self) {
        self.width = 0;
        self.cursors.clear();
    }

    /// The cursors that have moved past those of `state`.
    pub fn taken(&self, state: &State) -> Vec<(Lane, u64)> {
        let cursors = self.cursors.iter().map(|(&lane, &next)| (lane, next));
        cursors.filter(|&(lane, next)| next > state.next_slot(lane)).collect()
    }

    /// The next slot of every lane that has been used.
    pub fn cursors(&self, state: &State) -> Vec<(Lane, u64)> {
        let logged = state.lanes.iter().map(|(&lane, &next)| (lane, next));
        Vec::from_iter(BTreeMap::from_iter(logged.chain(self.taken(state))))
    }

    /// A round costs a get for each lane.
    fn period(&self, beat: Duration) -> Duration {
        match self.width {
            _ if self.is_overflowing => Duration::ZERO,
            0 => BELL_EVERY,
            _ => beat * 3 / 2,
        }
    }

    /// Keeps most lanes free, and stops when few posts come.
    fn adapt(&mut self, found: usize, beat: Duration) {
        if found > 0 {
            self.start(0);
        }
        let beats = self.last_round.map_or(0.0, |(_, since)| since.div_duration_f64(beat));
        self.rate = self.rate * (-beats / MEMORY).exp() + found as f64 / MEMORY;
        let width = usize::from(self.width);
        self.is_overflowing = found * 3 > width * 2 && self.width < WIDEST;
        if found * 3 > width {
            let wider = found * if self.is_overflowing { 12 } else { 4 };
            self.width = wider.next_power_of_two().min(WIDEST.into()) as Lane;
            self.rate = self.rate.max(f64::from(self.width) / 48.0);
        } else if self.rate < WORTH_SWEEPING {
            self.width = 0;
        } else if self.rate * 56.0 < width as f64 {
            self.width = NARROWEST.max(self.width / 2);
        }
    }
}

impl Committer {
    pub(super) fn stop_sweeping(&mut self) {
        self.sweeper.stop();
        self.notices.abandon();
    }

    /// Whether the tip promises a sweep that this committer has given up.
    pub(super) fn is_resigning(&self) -> bool {
        let promised = |state: &State| self.tactics.leads(state) && state.sweeping > 0;
        !self.sweeper.is_on() && self.tip.as_ref().is_some_and(|tip| promised(&tip.state))
    }

    pub(super) fn sweep_if_due(&mut self) {
        if self.logs.0.closing.is_cancelled() {
            self.sweeper.width = 0;
            return;
        }
        let Some(tip) = self.tip.as_ref().filter(|tip| self.tactics.leads(&tip.state)) else {
            return;
        };
        let objects = self.log.objects.clone();
        let lanes = match self.sweeper.width {
            0 if self.tactics.is_unbeatable() => BELL + 1,
            0 => return,
            width => width,
        };
        let since = self.sweeper.last_round.map(|(began, _)| began.elapsed());
        let period = self.sweeper.period(self.tactics.beat());
        if self.sweeper.is_probing || since.is_some_and(|since| since < period) {
            return;
        }
        self.sweeper.is_probing = true;
        self.sweeper.last_round = Some((Instant::now(), since.unwrap_or_default()));
        let taken = |lane| self.sweeper.cursors.get(&lane).copied().unwrap_or(0);
        let cursors = (0..lanes).map(|lane| (lane, taken(lane).max(tip.state.next_slot(lane))));
        let round = probe_lanes(objects, self.log.id, cursors.collect());
        self.work.push(Box::pin(async move { Event::Swept(round.await) }));
    }

    pub(super) fn swept(&mut self, found: Found) {
        self.sweeper.is_probing = false;
        if !self.tip.as_ref().is_some_and(|tip| self.tactics.leads(&tip.state)) {
            return;
        }
        self.logs.stats().swept.fetch_add(found.len() as u64, Relaxed);
        self.sweeper.adapt(found.len(), self.tactics.beat());
        for (lane, slot, requests) in found {
            self.sweeper.cursors.insert(lane, slot + 1);
            requests.into_iter().for_each(|request| self.enter(Waiter::new(request, None)));
        }
        self.tactics.try_again();
    }
}

/// Probes each lane until it is empty or time is up. A slow lane waits for the next round.
async fn probe_lanes(objects: Objects, log: LogId, cursors: Vec<(Lane, u64)>) -> Found {
    let objects = &objects;
    let probe = |(lane, slot)| async move {
        let key = layout::inbox_slot(log, lane, slot);
        let requests = match objects.read::<Post>(&key, Haste::Idle).await {
            Ok(post) => post?.requests,
            Err(Error::Corrupt { .. }) => Vec::new(),
            Err(_) => return None,
        };
        Some((lane, slot, requests))
    };
    let mut probes: FuturesUnordered<_> = cursors.into_iter().map(probe).collect();
    let deadline = Instant::now() + (objects.usual_read() * 3).max(Duration::from_millis(30));
    let mut found = Vec::new();
    while let Ok(Some(slot)) = timeout_at(deadline, probes.next()).await {
        if let Some((lane, slot, requests)) = slot {
            found.push((lane, slot, requests));
            probes.push(probe((lane, slot + 1)));
        }
    }
    found
}
