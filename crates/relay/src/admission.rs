//! The one rule for overload: a call begins only in its turn, and what must wait costs next to nothing.
//!
//! No count of calls under way measures a relay's load: ten thousand to one table are less work than
//! a few hundred to a table each. So a turn needs two things, neither of which is short in ordinary use.
//!
//! - **Time.** A few calls are let in for each round of the scheduler. The more there is to run, the
//!   longer a round takes. A round also lasts while requests to the bucket wait to be sent.
//! - **Room** in the [budget] of bytes in progress, if there is one.
//!
//! While either is short, a caller [asks](asking) for its turn, and sends its commit only then.

mod asking;
mod budget;
mod state;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::Objects;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub(crate) use self::asking::Asking;
pub(crate) use self::budget::LEAST_RATE;
use self::state::{BACKLOG, Share, State, Waiter};
use crate::LONG_QUEUE;

/// For each thread.
const CALLS_A_ROUND: usize = 16;
/// Of each priority but the first.
const MOST_WAITING: usize = 32_768;
/// No caller obeys a refusal for longer than this.
pub(crate) const LONGEST_ABSENCE: Duration = Duration::from_secs(10);
/// What any call costs the link, beyond its own bytes.
const OVERHEAD: u64 = 128;
/// A giant commit counts for no more, so that it keeps no others out.
const LARGEST_SHARE: u64 = 1 << 20;
/// The size of a read's answer is guessed from about so many.
const ANSWERS_REMEMBERED: u64 = 16;
const CLOGGED_BYTES: u64 = 128_000;
const CLOGGED_PUT: Duration = Duration::from_millis(600);
const PROBE_EVERY: Duration = Duration::from_millis(100);
const TICK: Duration = Duration::from_millis(10);
/// A relay whose calls wait this long is short of CPU, and loses more time by copies than they win.
const THRIFT_AFTER: Duration = Duration::from_millis(30);
/// How long it then sends few.
pub(crate) const THRIFT: Duration = Duration::from_secs(1);

/// Which calls go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Ends work that has begun, which may be holding up whole tables. It waits for no room.
    Urgent,
    /// A new commit, or what a writer must ask before one.
    Commit,
    Read,
}

/// How much of the budget a call takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// It is small, or others wait for it, so it needs no room to begin.
    Nothing,
    Bytes(u64),
    /// As much as the answers to reads have lately had.
    Answer,
}

/// What a call needs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Demand {
    pub priority: Priority,
    pub room: Need,
    /// How long it waits for its turn before it is refused, if it ever is.
    pub patience: Option<Duration>,
}

#[derive(Debug)]
pub(crate) struct Admission(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    objects: Objects,
    state: Mutex<State>,
}

/// A call that has been taken in. Keep it until the call is answered.
#[derive(Debug)]
pub(crate) struct Entry {
    shared: Arc<Shared>,
    demand: Demand,
    share: Share,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Queued(Instant, oneshot::Receiver<u64>),
    InRound,
    Begun,
}

impl Admission {
    /// For the threads of the current runtime.
    pub fn new(objects: Objects) -> Self {
        let rounds = CALLS_A_ROUND * tokio::runtime::Handle::current().metrics().num_workers();
        Self(Arc::new(Shared { objects, state: Mutex::new(State::new(rounds)) }))
    }

    /// Takes in a call that has arrived with this length and checksum. None if too many wait.
    pub fn enter(&self, mut demand: Demand, length: usize, checksum: u32) -> Option<Entry> {
        let state = &mut *self.0.state.lock();
        state.budget.note_traffic(length as u64 + OVERHEAD);
        let bytes = match demand.room {
            Need::Nothing => 0,
            Need::Bytes(bytes) => bytes.min(LARGEST_SHARE) + OVERHEAD,
            Need::Answer => state.usual_answer + OVERHEAD,
        };
        let share = Share { bytes, is_read: demand.priority == Priority::Read, span: state.span.0 };
        if let Some((_, held)) = state.held.remove(&checksum) {
            demand.priority = Priority::Urgent;
            state.release(held);
        }
        let (shared, is_urgent) = (self.0.clone(), demand.priority == Priority::Urgent);
        let is_first = is_urgent || state.queues[1..].iter().all(|it| it.waiting.is_empty());
        if state.free_rounds > 0
            && (is_urgent || bytes == 0 || is_first && state.has_room(demand.priority, true))
        {
            state.begin(share);
            return Some(Entry { shared, demand, share, stage: Stage::InRound });
        }
        let queue = &mut state.queues[demand.priority as usize];
        queue.forget_the_gone();
        (is_urgent || queue.waiting.len() < MOST_WAITING).then_some(())?;
        let (came, (give, turn)) = (Instant::now(), oneshot::channel());
        queue.waiting.push_back(Waiter { came, share, give });
        state.give_turns();
        Some(Entry { shared, demand, share, stage: Stage::Queued(came, turn) })
    }

    /// Keeps the room of an entry that has had its turn, for the call with this checksum.
    pub fn hold(&self, mut entry: Entry, checksum: u32) {
        let (share, state) = (std::mem::take(&mut entry.share), &mut *self.0.state.lock());
        let replaced = state.held.insert(checksum, (Instant::now(), share));
        replaced.into_iter().for_each(|(_, share)| state.release(share));
    }

    /// Whether callers should ask before they send a commit.
    pub fn is_crowded(&self) -> bool {
        self.queue() > LONG_QUEUE || self.0.state.lock().budget.is_limited()
    }

    /// Whether it moves fewer bytes than any sound link carries.
    pub fn is_light(&self) -> bool {
        self.0.state.lock().budget.is_light()
    }

    /// The bytes of its calls and answers in a second, over the last second and over the last four.
    pub fn loads(&self) -> [f64; 2] {
        let budget = &self.0.state.lock().budget;
        [budget.rate(0), budget.rate(1)]
    }

    /// Whether even so, many bytes are in progress, and its puts are slow or its commits wait.
    pub fn is_clogged(&self) -> bool {
        let is_slow = self.0.objects.latest_puts() > CLOGGED_PUT || self.queue() > BACKLOG;
        let state = self.0.state.lock();
        is_slow && state.budget.is_light() && state.committing() > CLOGGED_BYTES
    }

    /// How long the oldest commit has been waiting for its turn, or else the last probe for the link.
    pub fn queue(&self) -> Duration {
        let state = &mut *self.0.state.lock();
        let least = if state.budget.is_limited() { state.delay } else { Duration::ZERO };
        let queue = &mut state.queues[Priority::Commit as usize];
        queue.forget_the_gone();
        queue.waiting.front().map_or(least, |it| least.max(it.came.elapsed()))
    }

    /// Sets the budget by the time that `probe` takes, which is one small request to the bucket.
    /// It calls `fall_behind` when pings must be waiting too.
    pub async fn regulate<F: Future>(
        &self,
        probe: impl Fn() -> F,
        fall_behind: impl Fn(),
    ) -> Infallible {
        let Shared { objects, state } = &*self.0;
        let mut last = Instant::now();
        loop {
            sleep_until(last + PROBE_EVERY).await;
            last = Instant::now();
            if state.lock().budget.rest([objects.usual_read(), objects.usual_write()]) {
                continue;
            }
            let (began, mut probe, mut has_ended) = (Instant::now(), pin!(probe()), false);
            while !has_ended {
                let late_after = state.lock().budget.late_after();
                has_ended = timeout(late_after + TICK, &mut probe).await.is_ok();
                if !has_ended && !self.is_light() {
                    fall_behind();
                }
                let state = &mut *state.lock();
                // A probe that is still under way can show the need for a budget, but not judge a cut.
                if !has_ended && state.budget.is_limited() {
                    state.delay = state.delay.max(began.elapsed());
                    continue;
                }
                state.delay = began.elapsed();
                let in_progress = state.committing() + state.answering;
                state.budget.note_times([state.delay, objects.latest_puts()], in_progress);
                state.give_turns();
            }
        }
    }

    /// Frees the room of answers that have left, and of turns that nobody came for.
    pub async fn keep_time(&self) -> Infallible {
        loop {
            let is_limited = self.0.state.lock().budget.is_limited();
            sleep(if is_limited { TICK } else { PROBE_EVERY }).await;
            if self.0.state.lock().budget.is_binding() {
                self.0.objects.send_no_copies(THRIFT);
            }
            self.0.state.lock().end_what_has_lapsed();
        }
    }
}

impl Entry {
    /// Waits for the call's turn, and then for a round of the scheduler. Call it on the threads that do
    /// the work, so that a turn passes to the next call without waking any other. False if it is refused.
    pub async fn take_turn(&mut self) -> bool {
        if !self.await_turn().await {
            return false;
        }
        self.shared.objects.await_room().await;
        tokio::task::yield_now().await;
        self.stage = Stage::Begun;
        let state = &mut *self.shared.state.lock();
        state.free_rounds += 1;
        state.give_turns();
        true
    }

    async fn await_turn(&mut self) -> bool {
        let Stage::Queued(came, turn) = &mut self.stage else { return true };
        let span = match self.demand.patience {
            Some(patience) => timeout(patience, turn).await.ok().and_then(Result::ok),
            None => turn.await.ok(),
        };
        if came.elapsed() > THRIFT_AFTER {
            self.shared.objects.be_thrifty(THRIFT);
        }
        let Some(span) = span else { return false };
        (self.stage, self.share.span) = (Stage::InRound, span);
        true
    }

    /// Counts the call's reply, and gives it back.
    pub fn end(self, reply: Bytes) -> Bytes {
        let (answer, state) = (reply.len() as u64, &mut *self.shared.state.lock());
        state.budget.note_traffic(answer);
        if self.demand.room == Need::Answer {
            state.usual_answer =
                (state.usual_answer * (ANSWERS_REMEMBERED - 1) + answer) / ANSWERS_REMEMBERED;
        }
        if state.budget.is_limited() && answer > OVERHEAD {
            state.leaving.push_back((Instant::now(), answer));
            state.answering += answer;
        }
        reply
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let is_in_round = match &mut self.stage {
            Stage::Queued(_, turn) => {
                turn.close();
                let Ok(span) = turn.try_recv() else { return };
                self.share.span = span;
                true
            }
            Stage::InRound => true,
            Stage::Begun => false,
        };
        let state = &mut *self.shared.state.lock();
        state.free_rounds += usize::from(is_in_round);
        state.release(self.share);
        state.give_turns();
    }
}

#[cfg(test)]
mod tests;
