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

const FIRST_WIDTH: Lane = 128;
const NARROWEST: Lane = 16;
const WIDEST: Lane = 1024;
/// Every waiting writer reads every segment, so fewer and fuller ones are far cheaper.
const ROUND_IN_WRITES: u32 = 4;
/// A committer too busy to be beaten probes this lane, where rivals ask it to start sweeping.
const BELL: Lane = 0;
const BELL_EVERY: Duration = Duration::from_millis(200);
const TRIES_PER_POST: u64 = 12;

/// What a round of probes found: each slot's lane, number and requests.
pub(super) type Found = Vec<(Lane, u64, Vec<Request>)>;

/// The end of a post: the waiters in it, and its lane unless it failed.
pub(super) struct Posted(Vec<u64>, Option<Lane>);

/// A committer's side of the inbox.
#[derive(Default)]
pub(super) struct Sweeper {
    /// How many lanes it sweeps.
    width: Lane,
    /// A running mean of the slots found in a round.
    level: f64,
    /// The next slot of each lane that it has taken from.
    cursors: BTreeMap<Lane, u64>,
    last_round: Option<Instant>,
    is_probing: bool,
}

impl Sweeper {
    pub fn is_on(&self) -> bool {
        self.width > 0
    }

    pub fn width(&self) -> Lane {
        self.width
    }

    pub fn start(&mut self) {
        if !self.is_on() {
            (self.width, self.level) = (FIRST_WIDTH, 6.0);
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

    /// Keeps about one lane in five busy, and stops when writers would do better on their own.
    fn adapt(&mut self, found: usize) {
        if found > 0 {
            self.start();
        }
        self.level = 0.8 * self.level + 0.2 * found as f64;
        let width = usize::from(self.width);
        if found * 2 > width {
            self.width = (found * 4).next_power_of_two().min(WIDEST.into()) as Lane;
            self.level = found as f64;
        } else if self.level < 1.0 {
            self.width = 0;
        } else if self.level * 16.0 < width as f64 {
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
        let (lanes, every) = match self.sweeper.width {
            0 if self.tactics.is_unbeatable() => (BELL + 1, BELL_EVERY),
            0 => return,
            width => {
                (width, (objects.usual_write() * ROUND_IN_WRITES).max(Duration::from_millis(30)))
            }
        };
        if self.sweeper.is_probing || self.sweeper.last_round.is_some_and(|at| at.elapsed() < every)
        {
            return;
        }
        (self.sweeper.is_probing, self.sweeper.last_round) = (true, Some(Instant::now()));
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
        self.sweeper.adapt(found.len());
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
                    at.elapsed() > self.tactics.overdue() || width > 0 && lane >= Some(width)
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
        self.work.push(Box::pin(async move {
            Event::Posted(Posted(numbers, put_in_lane(&objects, log, &state, requests).await))
        }));
    }

    pub(super) fn posted(&mut self, Posted(numbers, lane): Posted) {
        self.mark_posted(&numbers, lane.map(Some));
        self.tactics.posted(lane.is_some());
    }

    fn mark_posted(&mut self, numbers: &[u64], lane: Option<Option<Lane>>) {
        for waiter in self.waiters.iter_mut().filter(|waiter| numbers.contains(&waiter.number)) {
            waiter.posted = lane.map(|lane| (Instant::now(), lane));
        }
    }
}

/// Finds a free slot. A slot is never skipped: the sweeper would not look past the gap.
async fn put_in_lane(
    objects: &Objects,
    log: LogId,
    state: &State,
    requests: Vec<Request>,
) -> Option<Lane> {
    let bytes = codec::encode(&Post { id: objects.env().random(), requests });
    let width = if state.sweeping > 0 { state.sweeping } else { FIRST_WIDTH };
    let random_lane = || (objects.env().random() % u64::from(width)) as Lane;
    let mut lane = if state.sweeping > 0 { random_lane() } else { BELL };
    let mut slot = state.next_slot(lane);
    for tries in 1..=TRIES_PER_POST {
        let key = layout::inbox_slot(log, lane, slot);
        if objects.create(&key, bytes.clone()).await.ok()? == Creation::Created {
            return Some(lane);
        }
        // The next slot is nearly always free, but a refusal may be a 409 on a slot still empty.
        let is_taken =
            async { matches!(objects.get(&key, None, Haste::Prompt).await, Ok(Some(_))) };
        if tries > 1 && state.sweeping > 0 && is_taken.await {
            slot += 1;
        } else {
            lane = random_lane();
            slot = state.next_slot(lane);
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
