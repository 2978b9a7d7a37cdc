//! The inbox: how writers with only the bucket share one committer.
//!
//! A writer puts its requests in the next free slot of a random lane. The committer that won the
//! last position probes the next slot of every lane, and its segments carry the lanes' cursors.
//! A request that goes astray is simply sent again, so nothing here bears on safety.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_bucket::{Creation, Haste, Objects};
use ledgerline_format::{
    Admission, Error, Lane, LogId, Post, Request, State, admit, codec, layout,
};
use tokio::time::{Instant, timeout_at};

use super::{Committer, Event, Waiter};

const NARROWEST: Lane = 16;
const WIDEST: Lane = 1024;
/// With fewer posts than this in the time of a write, writers do better by claiming for themselves.
const WORTH_SWEEPING: f64 = 0.3;
/// The rate of posts is averaged over about this many writes.
const MEMORY: f64 = 16.0;
/// A committer too busy to be beaten probes this lane, where rivals ask it to start sweeping.
const BELL: Lane = 0;
const BELL_EVERY: Duration = Duration::from_millis(200);
const TRIES_PER_POST: u64 = 8;

/// What a round of probes found: each slot's lane, number and requests.
pub(super) type Found = Vec<(Lane, u64, Vec<Request>)>;

/// A lane, and a slot of it.
pub(super) type Slot = (Lane, u64);

/// The end of a post: the waiters in it, and its slot unless it failed.
pub(super) struct Posted(Vec<u64>, Option<Slot>);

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

    /// Every writer reads every segment, so the more writers there are, the fewer rounds pay.
    fn period(&self, beat: Duration) -> Duration {
        match self.width {
            _ if self.is_overflowing => Duration::ZERO,
            0 => BELL_EVERY,
            1..=32 => beat * 3 / 2,
            33..=128 => beat * 3,
            _ => beat * 4,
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

    /// The waiters of this process that need a record, and are not on their way to one.
    pub(super) fn unposted(&self) -> impl Iterator<Item = &Waiter> {
        self.waiters.iter().filter(|waiter| {
            self.tip.as_ref().is_some_and(|tip| {
                let is_astray = |(at, lane): (Instant, Option<Lane>)| {
                    let width = tip.state.sweeping;
                    let is_unswept = width > 0 && lane >= Some(width);
                    at.elapsed() > self.tactics.overdue() / if is_unswept { 5 } else { 1 }
                };
                waiter.is_own()
                    && waiter.posted.is_none_or(is_astray)
                    && !matches!(admit(&tip.state, &tip.tail, &waiter.request), Admission::Logged)
            })
        })
    }

    pub(super) fn post(&mut self) {
        let Some(state) = self.tip.as_ref().map(|tip| tip.state.clone()) else { return };
        let sendable = self.unposted().filter(|waiter| waiter.delivery().send());
        let (numbers, requests): (Vec<_>, _) =
            sendable.map(|w| (w.number, w.request.clone())).unzip();
        self.mark_posted(&numbers, Some(None));
        let (objects, log) = (self.log.objects.clone(), self.log.id);
        self.logs.stats().posted.fetch_add(1, Relaxed);
        let slots = match self.tactics.take_own_slot(&state) {
            Some(slot) => vec![slot],
            None => free_slots(&objects, &state),
        };
        self.work.push(Box::pin(async move {
            Event::Posted(Posted(numbers, put_in_first(&objects, log, slots, requests).await))
        }));
    }

    pub(super) fn posted(&mut self, Posted(numbers, slot): Posted) {
        self.mark_posted(&numbers, slot.map(|(lane, _)| Some(lane)));
        self.tactics.posted(slot);
    }

    fn mark_posted(&mut self, numbers: &[u64], lane: Option<Option<Lane>>) {
        for waiter in self.waiters.iter_mut().filter(|waiter| numbers.contains(&waiter.number)) {
            waiter.posted = lane.map(|lane| (Instant::now(), lane));
        }
    }
}

/// Slots to try in turn, each at its lane's cursor: the sweeper never looks past a gap.
fn free_slots(objects: &Objects, state: &State) -> Vec<Slot> {
    let width = state.sweeping.max(NARROWEST);
    let lanes = (0..TRIES_PER_POST).map(|tries| {
        // When lane after lane is taken, the sweeper is about to find the same, and widen.
        let lanes = if tries < 3 { width } else { width.saturating_mul(16).min(WIDEST) };
        match state.sweeping {
            0 if tries == 0 => BELL,
            _ => (objects.env().random() % u64::from(lanes)) as Lane,
        }
    });
    lanes.map(|lane| (lane, state.next_slot(lane))).collect()
}

async fn put_in_first(
    objects: &Objects,
    log: LogId,
    slots: Vec<Slot>,
    requests: Vec<Request>,
) -> Option<Slot> {
    let bytes = codec::encode(&Post { id: objects.env().random(), requests });
    for (lane, slot) in slots {
        let key = layout::inbox_slot(log, lane, slot);
        if objects.create(&key, bytes.clone()).await.ok()? == Creation::Created {
            return Some((lane, slot));
        }
    }
    None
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
