//! Admission control: lets calls in no faster than the relay gets through them, and tells the rest
//! when to come back.
//!
//! No count of calls under way measures a relay's load: ten thousand to one table are less work than
//! a few hundred to a table each. So a few are let in for each round of the scheduler. The more there
//! is to run, the longer a round takes, and the rest wait here, where they cost nothing. They also
//! wait here while earlier calls are waiting to send their requests to the bucket.
//!
//! A call that would wait too long is refused at once, and *booked*: it is given the first free moment
//! in a schedule that runs at the relay's own pace. When it comes back it gets in ahead of new calls.
//! So each call is refused about once, however large the crowd.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Objects;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// For each thread.
const CALLS_A_ROUND: usize = 16;
/// While commits are waiting, reads get one turn in this many.
const READS_SHARE: u64 = 8;
/// A call that was booked may join a queue this many times longer than a new call may.
const BOOKED_PRIVILEGE: u32 = 3;
/// No caller is sent away for longer than this, or obeys for longer.
pub(crate) const LONGEST_ABSENCE: Duration = Duration::from_secs(10);
/// A queue's pace is a running mean over about this many turns.
const PACE_MEMORY: u32 = 128;
/// A longer pause between two turns is a stall, and says nothing more of the pace.
const SLOWEST_PACE: Duration = Duration::from_millis(250);
/// A relay whose calls wait this long is short of CPU, and loses more time by copies than they win.
const THRIFT_AFTER: Duration = Duration::from_millis(30);
/// How long it then sends few.
pub(crate) const THRIFT: Duration = Duration::from_secs(1);

/// Which calls go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Ends work that has begun, which may be holding up whole tables. It is never refused.
    Urgent,
    /// A new commit, or what a writer must ask before one.
    Commit,
    Read,
}

impl Priority {
    /// The longest wait with which a new call is taken in.
    fn longest_wait(self) -> Duration {
        match self {
            Self::Urgent => Duration::MAX,
            Self::Commit => Duration::from_secs(1),
            Self::Read => Duration::from_millis(250),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Admission(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    objects: Objects,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    free_turns: usize,
    turns_given: u64,
    /// By [`Priority`].
    queues: [Queue; 3],
}

#[derive(Debug)]
struct Queue {
    waiting: VecDeque<(Instant, oneshot::Sender<Turn>)>,
    /// The time between two turns while calls are waiting, and when the last was given.
    pace: Duration,
    last_turn: Instant,
    booked_until: Instant,
    /// The calls that are to come back, by their checksums: how many, and until when they may.
    booked: BTreeMap<u32, (u32, Instant)>,
    next_purge: Instant,
}

/// A call that has been taken in.
#[derive(Debug)]
pub(crate) enum Entry {
    Now(Turn),
    Queued(Instant, oneshot::Receiver<Turn>),
}

/// The right to begin a call. Dropping it gives it to the next.
#[derive(Debug)]
pub(crate) struct Turn(Option<Arc<Shared>>);

impl Admission {
    /// For the threads of the current runtime.
    pub fn new(objects: Objects) -> Self {
        let free_turns = CALLS_A_ROUND * tokio::runtime::Handle::current().metrics().num_workers();
        let state = State { free_turns, turns_given: 0, queues: [(); 3].map(|()| Queue::new()) };
        Self(Arc::new(Shared { objects, state: Mutex::new(state) }))
    }

    /// Takes a call in, or says after how long the call with this checksum should come back.
    pub fn enter(&self, priority: Priority, checksum: u32) -> Result<Entry, Duration> {
        let state = &mut *self.0.state.lock();
        let queue = &mut state.queues[priority as usize];
        let privilege = if queue.take_booking(checksum) { BOOKED_PRIVILEGE } else { 1 };
        if state.free_turns > 0 {
            state.free_turns -= 1;
            return Ok(Entry::Now(Turn(Some(self.0.clone()))));
        }
        let longest = priority.longest_wait();
        if queue.pace * queue.waiting.len() as u32 / privilege > longest {
            return Err(queue.book(checksum, longest / 2, &self.0.objects));
        }
        let (came, (give, turn)) = (Instant::now(), oneshot::channel());
        queue.waiting.push_back((came, give));
        Ok(Entry::Queued(came, turn))
    }

    /// About how long a new commit would wait now, here or after a refusal.
    pub fn queue(&self) -> Duration {
        let queue = &self.0.state.lock().queues[Priority::Commit as usize];
        let waited = queue.waiting.front().map_or(Duration::ZERO, |(came, _)| came.elapsed());
        waited + queue.booked_until.duration_since(Instant::now())
    }
}

impl Entry {
    /// Waits for the call's turn, and ends that after a round of the scheduler. Call it on the threads
    /// that do the work, so that a turn passes to the next call without waking any other.
    pub async fn take_turn(self) {
        let turn = self.turn().await;
        if let Some(shared) = &turn.0 {
            shared.objects.await_room().await;
        }
        tokio::task::yield_now().await;
    }

    async fn turn(self) -> Turn {
        let (came, turn) = match self {
            Self::Now(turn) => return turn,
            Self::Queued(came, turn) => (came, turn.await.unwrap_or(Turn(None))),
        };
        if let Some(shared) = turn.0.as_ref().filter(|_| came.elapsed() > THRIFT_AFTER) {
            shared.objects.be_thrifty(THRIFT);
        }
        turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(shared) = self.0.take() else { return };
        loop {
            let Some(next) = shared.state.lock().next_or_free() else { return };
            match next.send(Self(Some(shared.clone()))) {
                Ok(()) => return,
                // That caller has hung up.
                Err(mut turn) => turn.0 = None,
            }
        }
    }
}

impl State {
    /// Who gets a turn that has ended. If nobody waits, the turn is free.
    fn next_or_free(&mut self) -> Option<oneshot::Sender<Turn>> {
        self.turns_given += 1;
        let [urgent, commits, reads] = &mut self.queues;
        let order = match self.turns_given % READS_SHARE {
            0 => [reads, urgent, commits],
            // Other relays can send urgent calls without end.
            1 | 5 => [commits, urgent, reads],
            _ => [urgent, commits, reads],
        };
        let next = order.into_iter().find_map(Queue::next);
        self.free_turns += usize::from(next.is_none());
        next
    }
}

impl Queue {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            waiting: VecDeque::new(),
            pace: Duration::ZERO,
            last_turn: now,
            booked_until: now,
            booked: BTreeMap::new(),
            next_purge: now,
        }
    }

    fn next(&mut self) -> Option<oneshot::Sender<Turn>> {
        let (came, next) = self.waiting.pop_front()?;
        let now = Instant::now();
        let pause = (now - came.max(self.last_turn)).min(SLOWEST_PACE);
        self.pace = (self.pace * (PACE_MEMORY - 1) + pause) / PACE_MEMORY;
        self.last_turn = now;
        Some(next)
    }

    /// After how long, and at least `least`, a call should come back.
    fn book(&mut self, checksum: u32, least: Duration, objects: &Objects) -> Duration {
        let now = Instant::now();
        if now >= self.next_purge {
            self.booked.retain(|_, (_, until)| now < *until);
            self.next_purge = now + LONGEST_ABSENCE;
        }
        let absence = self.booked_until.duration_since(now).max(least) + self.pace;
        if absence > LONGEST_ABSENCE {
            // The schedule is full, so this one comes back as a new call.
            return objects.env().jitter(LONGEST_ABSENCE * 2 / 3);
        }
        self.booked_until = now + absence;
        let (count, until) = self.booked.entry(checksum).or_insert((0, now));
        (*count, *until) = (*count + 1, self.booked_until + LONGEST_ABSENCE);
        absence
    }

    fn take_booking(&mut self, checksum: u32) -> bool {
        let Some((count, _)) = self.booked.get_mut(&checksum) else { return false };
        *count -= 1;
        if *count == 0 {
            self.booked.remove(&checksum);
        }
        true
    }
}

#[cfg(test)]
mod tests;
