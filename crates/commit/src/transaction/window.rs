//! How many transactions of others a process coordinates at once. The rest wait for a turn, and
//! meanwhile hold up no table.
//!
//! Transactions are slow either because too many are under way, or because the store is slower, and
//! then the same rate needs more of them. Only their time while the fewest are under way tells which.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const TURNS: RangeInclusive<usize> = 128..=4096;
const FEW: usize = 512;
/// On a store that keeps up, a transaction ends within this.
const PROMPT: Duration = Duration::from_millis(600);
/// While puts end within this, a slow one has waited for something other than the store.
const PROMPT_PUT: Duration = Duration::from_millis(200);
/// One that takes longer than this, and so many times as long as among the fewest, is slow.
/// Those move in step, and a steady stream takes three times as long even on an idle store.
const SLOW: Duration = Duration::from_millis(1200);
const LOADED: u32 = 4;
/// A store that has never been prompt may be full, so a shorter backlog gets no more turns there.
const LASTING_BACKLOG: Duration = Duration::from_secs(30);
/// A shorter wait for a turn is that of a burst.
const LONG_WAIT: Duration = Duration::from_secs(5);
/// While transactions wait for turns on a sound store, each that ends in good time adds so many.
const CATCHING_UP: usize = 3;
/// The unloaded time is a running mean of about so many transactions.
const MEMORY: u32 = 16;

#[derive(Debug)]
pub(super) struct Window {
    free: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// How many turns there are, free or taken.
    count: usize,
    /// How many there were when one last ended promptly.
    peak: usize,
    /// How long a transaction takes while no more than the fewest are under way.
    unloaded: Duration,
    /// How many have ended promptly, and whether the store may therefore be given more when they do not.
    prompt: usize,
    is_trusted: bool,
    slow_ones: usize,
    /// Since when no turn has been free, and how long the last was waited for.
    backlog: Option<(Instant, Duration)>,
}

pub(super) struct Turn {
    permit: Option<OwnedSemaphorePermit>,
    was_unloaded: bool,
}

impl Default for Window {
    fn default() -> Self {
        let count = *TURNS.start();
        let state = Mutex::new(State { count, ..State::default() });
        Self { free: Arc::new(Semaphore::new(count)), state }
    }
}

impl State {
    fn slow(&self) -> Duration {
        if self.is_trusted { SLOW.max(self.unloaded * LOADED) } else { PROMPT }
    }
}

impl Window {
    pub async fn take(&self) -> Turn {
        let (asked, must_wait) = (Instant::now(), self.free.available_permits() == 0);
        let permit = self.free.clone().acquire_owned().await.ok();
        let state = &mut *self.state.lock();
        let since = state.backlog.map_or(asked, |(since, _)| since);
        state.backlog = must_wait.then(|| (since, asked.elapsed()));
        state.is_trusted |= must_wait && since.elapsed() > LASTING_BACKLOG;
        Turn { permit, was_unloaded: self.taken(state) <= *TURNS.start() }
    }

    /// Ends a turn. While they are in demand a quick one adds another, and a round of slow ones halves them.
    ///
    /// Any time beyond the `longest` that the store's speed explains was a wait for a table.
    /// The latest puts, or else the quickest of its own, have taken `put`.
    pub fn end(&self, turn: Turn, took: Duration, longest: Duration, put: Duration) {
        let state = &mut *self.state.lock();
        let is_unloaded = turn.was_unloaded && self.taken(state) <= *TURNS.start();
        if took < state.unloaded / 2 || is_unloaded {
            state.unloaded = (state.unloaded * (MEMORY - 1) + took.min(longest)) / MEMORY;
        }
        state.prompt += usize::from(took <= PROMPT || put <= PROMPT_PUT);
        state.is_trusted |= state.prompt >= *TURNS.start();
        // More turns would end the measuring before the mean had caught up with a slower store.
        if is_unloaded && took.min(longest) > SLOW.max(state.unloaded * 5 / 4) {
            return;
        }
        if took <= state.slow() {
            let is_in_demand = self.free.available_permits() < state.count / 2;
            let more = if state.is_trusted && state.backlog.is_some() { CATCHING_UP } else { 1 };
            let mut count = (state.count + more * usize::from(is_in_demand)).min(*TURNS.end());
            // The fewest are no quicker, so the turns were taken away in vain.
            if turn.was_unloaded && state.unloaded > SLOW {
                count = count.max(std::mem::take(&mut state.peak));
            } else if took <= PROMPT {
                state.peak = count;
            }
            self.free.add_permits(count - std::mem::replace(&mut state.count, count));
        } else if let Some(permit) = turn.permit.filter(|_| state.count > *TURNS.start()) {
            state.slow_ones += 1;
            if state.slow_ones.is_multiple_of(2) {
                state.count -= 1;
                permit.forget();
            }
        }
    }

    /// The time beyond which a transaction is slow.
    pub fn slow(&self) -> Duration {
        self.state.lock().slow()
    }

    /// How long transactions are waiting for their turns, if that is long.
    pub fn backlog(&self) -> Duration {
        let wait = self.state.lock().backlog.map(|(_, wait)| wait);
        wait.filter(|it| *it > LONG_WAIT && self.free.available_permits() == 0).unwrap_or_default()
    }

    /// Whether so few are under way that each can afford to list all the others.
    pub fn are_few(&self) -> bool {
        self.taken(&self.state.lock()) <= FEW
    }

    /// How many are under way.
    pub fn count(&self) -> usize {
        self.taken(&self.state.lock())
    }

    fn taken(&self, state: &State) -> usize {
        state.count.saturating_sub(self.free.available_permits())
    }
}
