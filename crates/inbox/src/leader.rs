//! The leader's polling of an inbox: which slots, how many lanes, and for how long.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ledgerline_commit::Notice;
use ledgerline_format::{Lane, State};
use tokio::time::Instant;

use crate::lanes::Slot;

/// The fewest lanes that a leader polls.
pub(crate) const NARROWEST: Lane = 8;
/// How many it starts with if there may be a storm of new processes.
pub(crate) const STORM_WIDTH: Lane = 128;
/// With more, the polls would crowd out the leader's own segments.
const WIDEST: Lane = ledgerline_format::MOST_LANES;
/// A committer too busy to be beaten polls this lane, where its rivals ask it to lead.
pub(crate) const DOORBELL: Lane = 0;
const DOORBELL_EVERY: Duration = Duration::from_millis(200);
/// The fewest lanes for each post that comes in the time of a write. With fewer, posts collide.
const LANES_PER_POST: f64 = 6.0;
/// The rate of posts is averaged over about this many writes.
const MEMORY: f64 = 16.0;
/// A post lands at most this many writes after the board by which its lane was chosen.
const POST_LAG: u32 = 6;

#[derive(Default)]
pub(crate) struct Leader {
    /// How many lanes it polls. Zero if it does not lead.
    width: Lane,
    /// When it last changed its width, and the width before.
    resized: Option<(Instant, Lane)>,
    /// A running mean of the posts that arrive in the time of a write.
    rate: f64,
    /// The next slot of each lane that it has taken a post from.
    cursors: BTreeMap<Lane, u64>,
    /// The lanes with a poll under way.
    polling: BTreeSet<Lane>,
    /// When the last round of polls began, and how many posts it has found since.
    last_round: Option<Instant>,
    found: usize,
    /// When it last started, or found a post.
    last_use: Option<Instant>,
}

impl Leader {
    pub fn is_on(&self) -> bool {
        self.width > 0
    }

    pub fn width(&self) -> Lane {
        self.width
    }

    /// Whether posts come so often that most boards would have news.
    pub fn is_busy(&self) -> bool {
        self.rate >= 1.0
    }

    /// Whether it has started, or found a post, within `span`.
    pub fn was_used_within(&self, span: Duration) -> bool {
        self.last_use.is_some_and(|used| used.elapsed() < span)
    }

    /// Begins to lead, with at least this many lanes.
    pub fn start(&mut self, lanes: Lane) {
        if !self.is_on() {
            self.resize(lanes);
            (self.rate, self.found) = ((f64::from(self.width) / 32.0).min(1.0), 0);
            (self.last_round, self.last_use) = (None, Some(Instant::now()));
        }
    }

    /// Stops polling. Its next segment still says what it has taken.
    pub fn resign(&mut self) {
        self.width = 0;
    }

    /// Stops polling, and leaves the posts that it has taken and not logged to the next leader.
    pub fn abandon(&mut self) {
        self.resign();
        self.cursors.clear();
    }

    /// What a segment on top of `state` should say.
    pub fn notice(&self, state: &State) -> Notice {
        let cursors = self.cursors.iter().map(|(&lane, &next)| (lane, next));
        let moved = cursors.filter(|&(lane, next)| next > state.next_slot(lane));
        Notice { polled_lanes: self.width, cursors: moved.collect() }
    }

    /// The next slot of every lane that has been used.
    pub fn cursors(&self, state: &State) -> Vec<Slot> {
        let logged = state.cursors.iter().map(|(&lane, &next)| (lane, next));
        Vec::from_iter(BTreeMap::from_iter(logged.chain(self.notice(state).cursors)))
    }

    /// The slots to poll now, if a round is due. It resigns if fewer than `least_rate` posts come in
    /// the time of a write. If it does not lead, a round is of the doorbell alone.
    pub fn round(&mut self, state: &State, write_time: Duration, least_rate: f64) -> Vec<Slot> {
        let period = if self.is_on() { write_time * 3 / 2 } else { DOORBELL_EVERY };
        // Polls that have not come back say nothing of how many posts there are.
        let is_behind = self.is_on() && self.polling.len() * 2 > usize::from(self.width);
        if is_behind || self.last_round.is_some_and(|last| last.elapsed() < period) {
            return Vec::new();
        }
        let last = self.last_round.replace(Instant::now());
        if !self.is_on() {
            return self.poll(DOORBELL..DOORBELL + 1, state);
        }
        if let Some(last) = last {
            // A longer round was held up by the store, as were the posts.
            let writes = last.elapsed().div_duration_f64(write_time).min(MEMORY / 4.0);
            self.adapt(writes, write_time, least_rate);
        }
        self.poll(0..self.width.max(self.former_width(write_time).unwrap_or(0)), state)
    }

    /// A poll of this lane has ended.
    pub fn polled(&mut self, lane: Lane) {
        self.polling.remove(&lane);
    }

    /// It has taken the post in this slot, and so leads. Returns the slots to poll at once.
    pub fn took(&mut self, (lane, slot): Slot, state: &State) -> Vec<Slot> {
        self.cursors.insert(lane, slot + 1);
        self.start(0);
        (self.found, self.last_use) = (self.found + 1, Some(Instant::now()));
        let width = self.width;
        if self.found * 2 > usize::from(width) && width < WIDEST {
            // Full lanes say little of how many writers have yet to find room, so it widens a lot.
            self.resize(width * 4);
            self.rate = self.rate.max(f64::from(self.width) / LANES_PER_POST / 2.0);
        }
        [self.poll(width..self.width, state), self.poll(lane..lane + 1, state)].concat()
    }

    /// The next slot of each of these lanes, but for those whose last poll has yet to end.
    fn poll(&mut self, lanes: Range<Lane>, state: &State) -> Vec<Slot> {
        let next = |lane| self.cursors.get(&lane).copied().unwrap_or(0).max(state.next_slot(lane));
        lanes.filter(|lane| self.polling.insert(*lane)).map(|lane| (lane, next(lane))).collect()
    }

    /// Ends a round that lasted so many writes. Keeps most lanes free.
    fn adapt(&mut self, writes: f64, write_time: Duration, least_rate: f64) {
        let found = std::mem::take(&mut self.found) as f64;
        self.rate = self.rate * (-writes / MEMORY).exp() + found / MEMORY;
        let (wanted, width) = (self.rate * LANES_PER_POST, f64::from(self.width));
        if self.rate < least_rate {
            self.resign();
        } else if wanted > width {
            self.resize(self.width * 2);
        } else if wanted * 3.0 < width && self.former_width(write_time).is_none() {
            self.resize(self.width / if wanted * 12.0 < width { 4 } else { 2 });
        }
    }

    fn resize(&mut self, width: Lane) {
        let former = std::mem::replace(&mut self.width, width.clamp(NARROWEST, WIDEST));
        if former != self.width {
            self.resized = Some((Instant::now(), former));
        }
    }

    /// The width before the last change, while posts that went by it may still be landing.
    fn former_width(&self, write_time: Duration) -> Option<Lane> {
        self.resized.filter(|(at, _)| at.elapsed() < write_time * POST_LAG).map(|(_, width)| width)
    }
}
