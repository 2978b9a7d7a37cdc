//! How many requests a handle may have under way, and which goes next.
//!
//! Each request holds a place. One that the store throttles takes its place with it, and places come
//! back at a quarter of the rate at which the store answers. So a full store is asked for little more
//! than it gives, whatever that is. But others may have filled it, and then sending less mends nothing.
//! So a handle gives way only down to two fifths of its former rate. The reasons are in journal/buckets.md.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

/// More wait their turn, so that a process with too much to do still has sockets, and time to answer pings.
const MOST: f64 = 1024.0;
/// A new handle has so many, and gains so many with each answer, since the store may be full already.
const FIRST: f64 = 64.0;
const OPENED_BY_AN_ANSWER: f64 = 2.0;
/// A full store says so within this time. If not, all are opened, lest requests that hang hold up others.
const OPENED_AFTER: Duration = Duration::from_millis(750);
/// So many more are kept from requests of low priority.
const RESERVE: f64 = 8.0;
/// One place in so many goes to each lower priority in turn, so that none starves.
const FAIR_SHARE: usize = 8;

/// The places that come back for each answer.
const REGAINED_BY_AN_ANSWER: f64 = 0.25;
/// A handle is starved if it gets less than this share of the answers that it got before.
const KEPT_SHARE: f64 = 0.4;
/// So many places then come back for each, with which it sends no more than it did before.
const REGAINED_IF_STARVED: f64 = 1.0 / KEPT_SHARE - 1.0;
/// One that is new, or got fewer answers a second than this, has no former rate. It is starved under the second.
const IDLE_RATE: f64 = 0.5;
const KEPT_IF_NEW: f64 = 128.0;
const NEW_FOR: f64 = 8.0;
/// Those that come back each second in any case, to find out when an outage has ended.
const REGAINED_BY_A_SECOND: f64 = 4.0;
/// A throttled handle keeps so many free places, beyond those that it regains in a quarter of a second.
const SPARE: f64 = 16.0;
/// The rate of answers is an average over this long, which is longer than a store takes to react.
const MEMORY: Duration = Duration::from_secs(2);
/// After this long with no throttling, the places double every five ticks. Limits are by the second.
const CALM: Duration = Duration::from_millis(1200);
const TICK: Duration = Duration::from_millis(20);

const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
const PAUSE_IF_STARVED: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// How much of its former rate, if unused, it may make up for at once.
const BURST: Duration = Duration::from_millis(500);
const PAUSE_FORGOTTEN: Duration = Duration::from_secs(10);
/// If more keys than this are written too often at one time, the limit is the bucket's and not theirs.
const HOT_KEYS: usize = 4;

/// Who goes first when places are short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    High,
    Normal,
    /// It was high, but the store keeps throttling it.
    Lowered,
    Low,
}

const PRIORITIES: [Priority; 4] =
    [Priority::High, Priority::Normal, Priority::Lowered, Priority::Low];

/// The places for a handle's reads, or for its writes. A store limits the two apart.
#[derive(Debug)]
pub struct Places(Mutex<State>);

#[derive(Debug)]
struct State {
    limit: f64,
    /// The places that answers have opened so far.
    opened: f64,
    in_use: u32,
    waiting: [VecDeque<oneshot::Sender<()>>; PRIORITIES.len()],
    grants: usize,
    /// Answers a second, as of the last of them.
    rate: (f64, Instant),
    /// What they were when the store began to throttle, and the rate under which it is starved.
    former_rate: f64,
    kept_rate: f64,
    /// When it would have sent all that it has since, at that former rate.
    on_pace_at: Instant,
    last_throttled: Option<Instant>,
    /// When the store began to throttle, if it has answered nothing since.
    throttled_since: Option<Instant>,
    pause: Duration,
    hot_keys: Vec<(u64, Instant)>,
    regaining: Option<JoinHandle<()>>,
}

/// One request's place, until it is dropped.
pub struct Place<'a>(&'a Places);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.in_use -= 1;
        state.grant();
    }
}

/// Gives back a place that came when nobody was left to take it.
struct Waiting<'a>(&'a Places, oneshot::Receiver<()>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.1.close();
        if self.1.try_recv().is_ok() {
            drop(Place(self.0));
        }
    }
}

impl Places {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            limit: MOST,
            opened: FIRST,
            in_use: 0,
            waiting: Default::default(),
            grants: 0,
            rate: (0.0, Instant::now()),
            former_rate: 0.0,
            kept_rate: 0.0,
            on_pace_at: Instant::now(),
            last_throttled: None,
            throttled_since: None,
            pause: SHORTEST_PAUSE,
            hot_keys: Vec::new(),
            regaining: None,
        })))
    }

    /// A place, if that takes no wait. While there is room for a priority, nobody of it is waiting.
    pub fn try_enter(&self, priority: Priority) -> Option<Place<'_>> {
        let mut state = self.0.lock();
        state.has_room(priority).then(|| {
            state.in_use += 1;
            Place(self)
        })
    }

    pub async fn enter(&self, priority: Priority) -> Place<'_> {
        let (sender, receiver) = oneshot::channel();
        let mut waiting = Waiting(self, receiver);
        {
            let state = &mut *self.0.lock();
            state.waiting[priority as usize].push_back(sender);
            state.grant();
        }
        // The sender is dropped only by sending.
        if timeout(OPENED_AFTER, &mut waiting.1).await.is_err() {
            self.open_all_unless_throttled();
            let _ = (&mut waiting.1).await;
        }
        Place(self)
    }

    fn open_all_unless_throttled(&self) {
        let state = &mut *self.0.lock();
        if state.last_throttled.is_none() && state.opened < MOST {
            state.opened = MOST;
            state.grant();
        }
    }

    /// Whether a second copy of a request would keep nobody waiting, and add to no overload.
    pub fn can_spare_one(&self) -> bool {
        let state = self.0.lock();
        state.limit >= MOST && state.has_room(Priority::Low)
    }

    /// How many requests are under way.
    pub fn in_use(&self) -> u32 {
        self.0.lock().in_use
    }

    /// How long a request that has been throttled first waits. It carries over from one request to the
    /// next, since a handle that sends one at a time has no other way to send less. A busy one has.
    /// None waits for longer than it takes to send no more than before.
    pub fn pause(&self) -> Duration {
        let state = self.0.lock();
        let now = Instant::now();
        let pause = state.pause.div_f64(state.rate(now).max(1.0)).max(SHORTEST_PAUSE);
        pause.min(state.on_pace_at - now).max(PAUSE_IF_STARVED)
    }

    pub fn note_answer(&self) {
        let (now, state) = (Instant::now(), &mut *self.0.lock());
        state.rate = (state.rate(now) + 1.0 / MEMORY.as_secs_f64(), now);
        state.note_sent(now);
        let pause = match state.throttled_since.take() {
            Some(since) => (now - since).max(state.pause) * 2,
            None => state.pause * 4 / 5,
        };
        state.pause = pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        state.opened += OPENED_BY_AN_ANSWER;
        state.grant();
    }

    pub fn note_throttled(self: &Arc<Self>) {
        let (now, state) = (Instant::now(), &mut *self.0.lock());
        let kept = f64::from(state.in_use) + SPARE + state.regained_each_second(now) / 4.0;
        state.limit = (state.limit.min(kept) - 1.0).max(-RESERVE);
        if state.last_throttled.replace(now).is_none_or(|last| now - last > PAUSE_FORGOTTEN) {
            (state.pause, state.throttled_since) = (SHORTEST_PAUSE, None);
            (state.former_rate, state.on_pace_at) = (state.rate(now), now);
            let is_new = state.opened < FIRST + NEW_FOR * OPENED_BY_AN_ANSWER;
            let has_no_rate = is_new || state.former_rate < IDLE_RATE;
            state.kept_rate =
                if has_no_rate { KEPT_IF_NEW } else { state.former_rate * KEPT_SHARE };
        }
        state.note_sent(now);
        state.throttled_since.get_or_insert(now);
        if state.regaining.as_ref().is_none_or(JoinHandle::is_finished) {
            state.regaining = Some(tokio::spawn(regain(Arc::downgrade(self))));
        }
    }

    /// The store says that the key with this hash is written too often.
    pub fn note_too_often(self: &Arc<Self>, key: u64) {
        let is_throttled = {
            let (now, hot) = (Instant::now(), &mut self.0.lock().hot_keys);
            hot.retain(|(other, at)| *other != key && now - *at < MEMORY);
            hot.truncate(HOT_KEYS);
            hot.insert(0, (key, now));
            hot.len() > HOT_KEYS
        };
        if is_throttled {
            self.note_throttled();
        }
    }
}

/// Brings places back until all are there.
async fn regain(places: Weak<Places>) {
    let mut last = Instant::now();
    loop {
        sleep(TICK).await;
        let Some(places) = places.upgrade() else { return };
        let (now, mut state) = (Instant::now(), places.0.lock());
        let elapsed = now - std::mem::replace(&mut last, now);
        state.limit += state.regained_each_second(now) * elapsed.as_secs_f64();
        state.limit = match state.last_throttled {
            // It stays short of all, since that is what holds back copies.
            Some(last) if now - last < CALM => state.limit.min(MOST - 1.0),
            _ => MOST.min(state.limit + state.limit.max(RESERVE) * 0.15),
        };
        state.grant();
        if state.limit >= MOST {
            state.regaining = None;
            return;
        }
    }
}

impl State {
    fn rate(&self, now: Instant) -> f64 {
        let (rate, at) = self.rate;
        rate * (-(now - at).div_duration_f64(MEMORY)).exp()
    }

    fn note_sent(&mut self, now: Instant) {
        let interval = (1.0 / self.former_rate).min(LONGEST_PAUSE.as_secs_f64());
        let from = self.on_pace_at.max(now.checked_sub(BURST).unwrap_or(now));
        self.on_pace_at = (from + Duration::from_secs_f64(interval)).min(now + PAUSE_FORGOTTEN);
    }

    fn regained_each_second(&self, now: Instant) -> f64 {
        let rate = self.rate(now);
        let each = if rate < self.kept_rate { REGAINED_IF_STARVED } else { REGAINED_BY_AN_ANSWER };
        REGAINED_BY_A_SECOND + each * rate
    }

    fn has_room(&self, priority: Priority) -> bool {
        let reserve =
            if matches!(priority, Priority::High | Priority::Normal) { RESERVE } else { 0.0 };
        f64::from(self.in_use + 1) <= self.limit.min(self.opened) + reserve
    }

    fn grant(&mut self) {
        loop {
            let mut waiting =
                PRIORITIES.into_iter().filter(|it| !self.waiting[*it as usize].is_empty());
            let Some(first) = waiting.next().filter(|first| self.has_room(*first)) else { return };
            self.grants += 1;
            let lower = waiting.clone().count().max(1);
            let turn =
                self.grants.is_multiple_of(FAIR_SHARE).then_some(self.grants / FAIR_SHARE % lower);
            let next = turn.and_then(|turn| waiting.nth(turn)).unwrap_or(first);
            let waiter = self.waiting[next as usize].pop_front();
            self.in_use += u32::from(waiter.is_some_and(|waiter| waiter.send(()).is_ok()));
        }
    }
}
