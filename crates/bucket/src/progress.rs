//! How far the copies of a request have got, so that one whose bytes are moving is neither given up
//! nor sent again. A copy's transport reports to the [`Progress`] of the task that it runs on.
#![cfg_attr(not(feature = "cloud"), allow(dead_code, reason = "only a network reports progress"))]

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

/// What moves this soon shows nothing: a socket's buffer fills even if nobody is at the other end.
const FILLING: Duration = Duration::from_millis(300);
/// A copy that moves less than this between two looks is a trickle, which another may overtake.
const STRIDE: u64 = 8 << 10;
/// A transfer that is longer than this is not worth finishing for the sake of its connection.
pub const LONG: u64 = 256 << 10;

tokio::task_local! {
    static CURRENT: Arc<Progress>;
}

/// What the copies of a request share, for as long as its answer is wanted.
#[derive(Debug, Default)]
struct Shared {
    /// Whether two have been under way at once.
    has_twins: AtomicBool,
    /// A body, and its digest.
    digest: OnceLock<(Bytes, [u8; 32])>,
}

/// One copy of a request.
#[derive(Debug)]
pub struct Progress {
    /// None if it is in no race.
    wanted: Option<Weak<Shared>>,
    /// How long its sender waits for more bytes.
    pub patience: Duration,
    /// Present if another copy has long had no answer, and says since when. A gateway may have
    /// forgotten its connection, and with it any other that has carried no reply since.
    pub doubts: Option<Instant>,
    state: Mutex<State>,
}

#[derive(Clone, Copy, Debug)]
struct State {
    began: Instant,
    queue: Queue,
    bytes: u64,
    moved: Option<Instant>,
    has_ended: bool,
}

/// Whether a copy had to wait for a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Queue {
    Never,
    Waiting,
    Left,
}

impl Progress {
    fn new(wanted: Option<Weak<Shared>>, patience: Duration, doubts: Option<Instant>) -> Arc<Self> {
        let (began, queue) = (Instant::now(), Queue::Never);
        let state = Mutex::new(State { began, queue, bytes: 0, moved: None, has_ended: false });
        Arc::new(Self { wanted, patience, doubts, state })
    }

    /// That of the copy which this task is sending.
    pub fn current() -> Arc<Self> {
        CURRENT.try_with(Arc::clone).unwrap_or_else(|_| Self::new(None, Duration::ZERO, None))
    }

    /// Runs the copy.
    pub async fn follow<T>(self: Arc<Self>, request: impl Future<Output = T>) -> T {
        let result = CURRENT.scope(self.clone(), request).await;
        self.state.lock().has_ended = true;
        result
    }

    /// Waits for the copy's place. It begins only then.
    pub async fn queue<T>(&self, place: impl Future<Output = T>) -> T {
        self.state.lock().queue = Queue::Waiting;
        let place = place.await;
        let mut state = self.state.lock();
        (state.began, state.queue) = (Instant::now(), Queue::Left);
        place
    }

    pub fn has_queued(&self) -> bool {
        self.state.lock().queue != Queue::Never
    }

    /// Whether it is wanted, and its request has never had two copies under way.
    pub fn is_alone(&self) -> bool {
        self.shared().is_some_and(|shared| !shared.has_twins.load(Relaxed))
    }

    /// The digest of a body, which is computed once for all the copies that carry it.
    pub fn digest(&self, body: &Bytes, compute: impl Fn(&[u8]) -> [u8; 32]) -> [u8; 32] {
        let Some(shared) = self.shared() else { return compute(body) };
        let (known, digest) = shared.digest.get_or_init(|| (body.clone(), compute(body)));
        if std::ptr::eq(&known[..], &body[..]) { *digest } else { compute(body) }
    }

    fn shared(&self) -> Option<Arc<Shared>> {
        self.wanted.as_ref()?.upgrade()
    }

    /// So many more bytes have come or gone.
    pub fn note(&self, bytes: usize) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.bytes += bytes as u64;
        state.moved = Some(now).filter(|now| *now > state.began + FILLING);
    }

    /// When bytes last moved, if they have.
    pub fn moved(&self) -> Option<Instant> {
        self.state.lock().moved
    }

    /// Whether anybody still waits for its answer.
    pub fn is_wanted(&self) -> bool {
        self.wanted.as_ref().is_none_or(|wanted| wanted.strong_count() > 0)
    }
}

/// All the copies of one request. They are wanted until it is dropped.
pub struct Transfers {
    wanted: Arc<Shared>,
    patience: Duration,
    /// Those under way, each with how far it had got at the last look.
    copies: Vec<(Arc<Progress>, u64)>,
    /// The most bytes that any copy has moved.
    furthest: u64,
    /// No copy begins after this. Only getting further than before puts it off, or a transfer that
    /// always fails halfway would be tried for ever.
    last_start: Instant,
}

impl Transfers {
    pub fn new(deadline: Instant, patience: Duration) -> Self {
        let (wanted, copies) = (Arc::default(), Vec::new());
        Self { wanted, patience, copies, furthest: 0, last_start: deadline }
    }

    /// For one more copy.
    pub fn begin(&mut self, doubts: Option<Instant>) -> Arc<Progress> {
        let progress = Progress::new(Some(Arc::downgrade(&self.wanted)), self.patience, doubts);
        let is_twin = self.copies.iter().any(|(copy, _)| !copy.state.lock().has_ended);
        self.wanted.has_twins.fetch_or(is_twin, Relaxed);
        self.copies.push((progress.clone(), 0));
        progress
    }

    /// When the oldest copy that is still under way was sent.
    pub fn unanswered_since(&self) -> Option<Instant> {
        let states = self.copies.iter().map(|(copy, _)| *copy.state.lock());
        states.filter(|it| !it.has_ended && it.queue != Queue::Waiting).map(|it| it.began).min()
    }

    /// Until when a copy that is under way has waited for a place, if any has had to.
    pub fn queued_until(&self) -> Option<Instant> {
        let until = |(copy, _): &(Arc<Progress>, u64)| match *copy.state.lock() {
            State { has_ended: true, .. } | State { queue: Queue::Never, .. } => None,
            State { queue: Queue::Waiting, .. } => Some(Instant::now()),
            State { began, .. } => Some(began),
        };
        self.copies.iter().filter_map(until).max()
    }

    /// When to give up, unless more bytes move by then.
    pub fn deadline(&mut self) -> Instant {
        let mut deadline = self.last_start;
        self.copies.retain(|(copy, _)| {
            let State { bytes, moved, has_ended, .. } = *copy.state.lock();
            if let Some(until) = moved.map(|moved| moved + self.patience) {
                if bytes > self.furthest.max(STRIDE) {
                    (self.furthest, self.last_start) = (bytes, self.last_start.max(until));
                }
                deadline = if has_ended { deadline } else { deadline.max(until) };
            }
            !has_ended
        });
        deadline.max(self.last_start)
    }

    /// When to look again, if another copy would now only share a slow link with those under way.
    pub fn hold_back(&mut self, stuck: Duration) -> Option<Instant> {
        let (now, deadline) = (Instant::now(), self.deadline());
        let mut later = (now >= self.last_start).then_some(deadline);
        let under_way = self.copies.len() as u32;
        for (copy, seen) in &mut self.copies {
            let State { began, bytes, moved, .. } = *copy.state.lock();
            let has_strode = bytes - std::mem::replace(seen, bytes) >= STRIDE;
            if let Some(moved) = moved.filter(|_| has_strode) {
                // The slower the link, the longer its buffers hide what it carries.
                let hidden = (moved - began).min(stuck * 8).min(self.patience / 2);
                later = later.max(Some(moved + stuck.max(hidden)));
            }
            if bytes > LONG && under_way > 1 {
                // A second long copy has been no quicker, so it is hardly a server that froze.
                later = later.max(Some(began + stuck * 3u32.pow(under_way)));
            }
        }
        later.filter(|later| *later > now)
    }
}
