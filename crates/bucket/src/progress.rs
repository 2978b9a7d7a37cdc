//! How far the copies of a request have got, so that one whose bytes are moving is neither given up
//! nor sent again. A copy's transport reports to the [`Progress`] of the task that it runs on.
#![cfg_attr(not(feature = "cloud"), allow(dead_code, reason = "only a network reports progress"))]

use std::sync::{Arc, Weak};
use std::time::Duration;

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

/// One copy of a request.
#[derive(Debug)]
pub struct Progress {
    began: Instant,
    /// None if it is in no race.
    wanted: Option<Weak<()>>,
    /// How long its sender waits for more bytes.
    pub patience: Duration,
    state: Mutex<State>,
}

#[derive(Clone, Copy, Debug, Default)]
struct State {
    bytes: u64,
    moved: Option<Instant>,
    has_ended: bool,
}

impl Progress {
    fn new(wanted: Option<Weak<()>>, patience: Duration) -> Arc<Self> {
        Arc::new(Self { began: Instant::now(), wanted, patience, state: Mutex::default() })
    }

    /// That of the copy which this task is sending.
    pub fn current() -> Arc<Self> {
        CURRENT.try_with(Arc::clone).unwrap_or_else(|_| Self::new(None, Duration::ZERO))
    }

    /// Runs the copy.
    pub async fn follow<T>(self: Arc<Self>, request: impl Future<Output = T>) -> T {
        let result = CURRENT.scope(self.clone(), request).await;
        self.state.lock().has_ended = true;
        result
    }

    /// So many more bytes have come or gone.
    pub fn note(&self, bytes: usize) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.bytes += bytes as u64;
        state.moved = Some(now).filter(|now| *now > self.began + FILLING);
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
    wanted: Arc<()>,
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
        let (wanted, copies) = (Arc::new(()), Vec::new());
        Self { wanted, patience, copies, furthest: 0, last_start: deadline }
    }

    /// For one more copy.
    pub fn begin(&mut self) -> Arc<Progress> {
        let progress = Progress::new(Some(Arc::downgrade(&self.wanted)), self.patience);
        self.copies.push((progress.clone(), 0));
        progress
    }

    /// When to give up, unless more bytes move by then.
    pub fn deadline(&mut self) -> Instant {
        let mut deadline = self.last_start;
        self.copies.retain(|(copy, _)| {
            let State { bytes, moved, has_ended } = *copy.state.lock();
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
            let State { bytes, moved, .. } = *copy.state.lock();
            let has_strode = bytes - std::mem::replace(seen, bytes) >= STRIDE;
            if let Some(moved) = moved.filter(|_| has_strode) {
                // The slower the link, the longer its buffers hide what it carries.
                let hidden = (moved - copy.began).min(stuck * 8).min(self.patience / 2);
                later = later.max(Some(moved + stuck.max(hidden)));
            }
            if bytes > LONG && under_way > 1 {
                // A second long copy has been no quicker, so it is hardly a server that froze.
                later = later.max(Some(copy.began + stuck * 3u32.pow(under_way)));
            }
        }
        later.filter(|later| *later > now)
    }
}
