//! The inbox: how writers with only the bucket share one committer.
//!
//! A writer puts its requests in the next free slot of a random lane. The committer that won the
//! last position probes the next slot of every lane, and its segments carry the lanes' cursors.
//! It shows the answers on a board.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::Haste;
use ledgerline_format::{Error, Lane, LogId, Post, Request, Result, State, layout};
use tokio::time::Instant;

use super::lanes::Slot;
use super::{Committer, Event, Waiter};

pub(super) const NARROWEST: Lane = 16;
/// With more, the probes crowd out the sweeper's own segments.
const WIDEST: Lane = 512;
/// With fewer posts than this in the time of a write, writers do better by claiming for themselves.
const WORTH_SWEEPING: f64 = 0.3;
/// The driver stays for fewer. Each race that it lost there would hold up other tables too.
const WORTH_SWEEPING_TO_A_DRIVER: f64 = 0.1;
/// The lake log is swept for this long after its last post, which saved several in its tables.
const DRIVER_STAYS: Duration = Duration::from_secs(3);
/// One transaction driven beside a relay holds up all of the relay's, so a relay stays longer.
const RELAY_STAYS: Duration = Duration::from_secs(60);
/// The fewest lanes for each post that comes in the time of a write. With fewer, posts collide.
const LANES_PER_POST: f64 = 6.0;
/// The rate of posts is averaged over about this many writes.
const MEMORY: f64 = 16.0;
/// A writer's post lands this many writes after the board that it went by, or fewer.
const POST_LAG: u32 = 6;
/// A committer too busy to be beaten probes this lane, where rivals ask it to start sweeping.
pub(super) const BELL: Lane = 0;
const BELL_EVERY: Duration = Duration::from_millis(200);

/// What a probe of a slot found. A damaged post has no requests.
pub(super) struct Found(Slot, Result<Option<Post>>);

/// A committer's side of the inbox.
#[derive(Default)]
pub(super) struct Sweeper {
    /// How many lanes it sweeps.
    width: Lane,
    /// When it last started or changed its width, and the width before.
    resized: Option<(Instant, Lane)>,
    /// A running mean of the posts that arrive in the time of a write.
    rate: f64,
    /// The next slot of each lane that it has taken from.
    cursors: BTreeMap<Lane, u64>,
    /// The lanes with a probe under way.
    probing: BTreeSet<Lane>,
    /// When the last round of probes began, and how many posts have been found since.
    last_round: Option<Instant>,
    found: usize,
    /// When it last started, or found a post.
    last_use: Option<Instant>,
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
            self.resize(inherited);
            self.rate = f64::from(self.width) / 32.0;
            self.found = 0;
            (self.last_round, self.last_use) = (None, Some(Instant::now()));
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

    fn resize(&mut self, width: Lane) {
        let former = std::mem::replace(&mut self.width, width.clamp(NARROWEST, WIDEST));
        if former != self.width {
            self.resized = Some((Instant::now(), former));
        }
    }

    /// The width before the last change, while posts that went by it may still be landing.
    fn former_width(&self, beat: Duration) -> Option<Lane> {
        self.resized.filter(|(at, _)| at.elapsed() < beat * POST_LAG).map(|(_, width)| width)
    }

    /// How long after the last round the next is due.
    fn period(&self, beat: Duration) -> Duration {
        if self.is_on() { beat * 3 / 2 } else { BELL_EVERY }
    }

    /// Widens at once when lanes are crowded. Returns whether it did.
    fn note_post(&mut self) -> bool {
        self.start(0);
        self.found += 1;
        self.last_use = Some(Instant::now());
        let is_crowded = self.found * 2 > usize::from(self.width) && self.width < WIDEST;
        if is_crowded {
            // Lanes that are full say little of how many writers have yet to find room.
            self.resize(self.width * 4);
            self.rate = self.rate.max(f64::from(self.width) / LANES_PER_POST / 2.0);
        }
        is_crowded
    }

    /// Ends a round. Keeps most lanes free, and stops when few posts come.
    fn adapt(&mut self, beat: Duration, least_rate: f64) {
        let Some(last) = self.last_round.replace(Instant::now()).filter(|_| self.is_on()) else {
            return;
        };
        // Probes that have not come back say nothing of how many posts there are.
        if self.probing.len() * 2 > usize::from(self.width) {
            return;
        }
        let (beats, found) =
            (last.elapsed().div_duration_f64(beat), std::mem::take(&mut self.found));
        self.rate = self.rate * (-beats / MEMORY).exp() + found as f64 / MEMORY;
        let width = f64::from(self.width);
        if self.rate < least_rate {
            self.width = 0;
        } else if self.rate * LANES_PER_POST > width {
            self.resize(self.width * 2);
        } else if self.rate * LANES_PER_POST * 3.0 < width && self.former_width(beat).is_none() {
            self.resize(self.width / 2);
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

    /// A follower drops the posts that it finds. Were it to sweep, its boards would go on promising
    /// answers that never come, and it would believe them itself.
    fn may_sweep(&self) -> bool {
        !self.logs.0.closing.is_cancelled() && !self.is_following()
    }

    /// How many posts must come in the time of a write for it to go on sweeping.
    fn least_rate(&self) -> f64 {
        let stay = if self.tactics.is_relay { RELAY_STAYS } else { DRIVER_STAYS };
        let is_in_use = || self.sweeper.last_use.is_some_and(|used| used.elapsed() < stay);
        match self.log.id {
            LogId::Lake if !self.driving.is_empty() || is_in_use() => 0.0,
            _ if self.tactics.is_driver() => WORTH_SWEEPING_TO_A_DRIVER,
            _ => WORTH_SWEEPING,
        }
    }

    pub(super) fn sweep_if_due(&mut self) {
        if !self.may_sweep() {
            self.sweeper.width = 0;
            return;
        }
        let (leads, beat) = (self.leads(), self.tactics.beat());
        let least_rate = self.least_rate();
        let sweeper = &mut self.sweeper;
        let listens = sweeper.is_on() || self.tactics.is_unbeatable();
        let is_due = sweeper.last_round.is_none_or(|last| last.elapsed() >= sweeper.period(beat));
        if leads && listens && is_due {
            let was_on = sweeper.is_on();
            sweeper.adapt(beat, least_rate);
            let width = sweeper.width.max(sweeper.former_width(beat).unwrap_or(0));
            self.probe(0..if was_on { width } else { BELL + 1 });
        }
    }

    /// Probes the next slot of each of these lanes. One that is slow holds up no other.
    fn probe(&mut self, lanes: Range<Lane>) {
        let (Some(tip), sweeper) = (&self.tip, &mut self.sweeper) else { return };
        for lane in lanes.filter(|lane| sweeper.probing.insert(*lane)) {
            let taken = sweeper.cursors.get(&lane).copied().unwrap_or(0);
            let slot = taken.max(tip.state.next_slot(lane));
            let (objects, key) =
                (self.log.objects.clone(), layout::inbox_slot(self.log.id, lane, slot));
            self.work.push(Box::pin(async move {
                let post = match objects.read::<Post>(&key, Haste::Idle).await {
                    Err(Error::Corrupt { .. }) => Ok(Some(Post::default())),
                    Err(Error::Unavailable(_)) => Ok(None),
                    post => post,
                };
                Event::Swept(Found((lane, slot), post))
            }));
        }
    }

    pub(super) fn swept(&mut self, Found((lane, slot), post): Found) {
        self.sweeper.probing.remove(&lane);
        // A refusal takes so long to confirm that the probes would never all be back, to show a lull.
        let Ok(post) = post else { return self.stop_sweeping() };
        // While it is winning the log back, its last segment is not the tip.
        let leads = self.leads();
        let is_wanted = (leads || self.sweeper.is_on()) && self.may_sweep();
        let Some(post) = post.filter(|_| is_wanted) else { return };
        self.logs.stats().swept.fetch_add(1, Relaxed);
        self.sweeper.cursors.insert(lane, slot + 1);
        if post.relieves {
            self.tactics.give_way();
        }
        for request in post.requests {
            match request {
                Request::Drive(txn) => self.drive(txn),
                request => self.enter(Waiter::new(request, None)),
            }
        }
        self.tactics.try_again();
        let width = self.sweeper.width;
        if self.sweeper.note_post() {
            self.probe(width..self.sweeper.width);
        }
        self.probe(lane..lane + 1);
    }
}
