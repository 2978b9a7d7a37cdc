//! Which calls wait, which goes next, and the bytes of those in progress.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Priority;
use super::budget::Budget;

/// While commits are waiting, reads get one turn in this many.
const READS_SHARE: u64 = 8;
/// Once the oldest in a queue has waited this long, every other turn goes to the newest. So new calls
/// are prompt soon after a surge, and its backlog still has half of the relay.
pub(super) const BACKLOG: Duration = Duration::from_secs(1);
/// A turn that was asked for is kept for this long.
pub(super) const HELD_FOR: Duration = Duration::from_secs(3);
/// A commit counts for one to two times as long as this, unless requests are slow.
pub(super) const COUNTED_FOR: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct State {
    pub free_rounds: usize,
    turns_given: u64,
    /// By [`Priority`].
    pub queues: [Queue; 3],
    pub budget: Budget,
    /// The bytes of the commits that began in this span and in the last. Older ones wait for something
    /// other than the link, such as a lock, and must not keep out the rest.
    committing: [u64; 2],
    pub span: (u64, Instant),
    /// Those of reads and of answers.
    pub answering: u64,
    pub usual_answer: u64,
    /// How long the last probe took. An answer is taken to be on the link for as long.
    pub delay: Duration,
    /// The bytes of such answers, by when they were made.
    pub leaving: VecDeque<(Instant, u64)>,
    /// The turns that were asked for, by their calls' checksums: since when, and their bytes.
    pub held: BTreeMap<u32, (Instant, Share)>,
}

#[derive(Debug, Default)]
pub(super) struct Queue {
    pub waiting: VecDeque<Waiter>,
    was_newest: bool,
}

#[derive(Debug)]
pub(super) struct Waiter {
    pub came: Instant,
    pub share: Share,
    /// Takes the span in which it begins.
    pub give: oneshot::Sender<u64>,
}

/// The part of the budget that a call has.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Share {
    pub bytes: u64,
    pub is_read: bool,
    pub span: u64,
}

impl State {
    pub fn new(free_rounds: usize) -> Self {
        Self {
            free_rounds,
            turns_given: 0,
            queues: Default::default(),
            budget: Budget::new(),
            committing: [0; 2],
            span: (0, Instant::now()),
            answering: 0,
            usual_answer: 0,
            delay: Duration::ZERO,
            leaving: VecDeque::new(),
            held: BTreeMap::new(),
        }
    }

    pub fn committing(&self) -> u64 {
        self.committing.iter().sum()
    }

    pub fn release(&mut self, share: Share) {
        if share.is_read {
            self.answering -= share.bytes;
        } else if let Some(bytes) = self.committing.get_mut((self.span.0 - share.span) as usize) {
            *bytes -= share.bytes;
        }
    }

    /// However many answers are on their way, commits have half of the budget.
    pub fn has_room(&mut self, priority: Priority, is_pressing: bool) -> bool {
        let all = self.committing() + self.answering;
        let counted = if priority == Priority::Read { all } else { all.min(self.committing() * 2) };
        self.budget.allows(counted, is_pressing)
    }

    pub fn begin(&mut self, share: Share) {
        self.free_rounds -= 1;
        *if share.is_read { &mut self.answering } else { &mut self.committing[0] } += share.bytes;
    }

    pub fn give_turns(&mut self) {
        while self.free_rounds > 0
            && let Some(Waiter { share, give, .. }) = self.next()
        {
            if give.send(self.span.0).is_ok() {
                self.turns_given += 1;
                self.begin(share);
            }
        }
    }

    fn next(&mut self) -> Option<Waiter> {
        use Priority::{Commit, Read, Urgent};
        let order = match (self.turns_given + 1) % READS_SHARE {
            0 => [Read, Urgent, Commit],
            // Other relays can send urgent calls without end.
            1 | 5 => [Commit, Urgent, Read],
            _ => [Urgent, Commit, Read],
        };
        let may_go = |it: &Priority| {
            let newest = self.queues[*it as usize].waiting.back().map(|it| it.came);
            newest.is_some_and(|came| *it == Urgent || self.has_room(*it, came.elapsed() < BACKLOG))
        };
        let priority = order.into_iter().find(may_go)?;
        self.queues[priority as usize].next(priority != Urgent)
    }

    pub fn end_what_has_lapsed(&mut self) {
        let (now, delay) = (Instant::now(), self.delay);
        while let Some((_, bytes)) = self.leaving.pop_front_if(|(made, _)| now - *made >= delay) {
            self.answering -= bytes;
        }
        let lapsed = self.held.extract_if(.., |_, (since, _)| now - *since > HELD_FOR);
        Vec::from_iter(lapsed).into_iter().for_each(|(_, (_, share))| self.release(share));
        if now - self.span.1 > COUNTED_FOR.max(delay * 4) {
            (self.span, self.committing) = ((self.span.0 + 1, now), [0, self.committing[0]]);
        }
        self.give_turns();
    }
}

impl Queue {
    pub fn forget_the_gone(&mut self) {
        while self.waiting.pop_front_if(|it| it.give.is_closed()).is_some() {}
    }

    fn next(&mut self, may_overtake: bool) -> Option<Waiter> {
        let is_old = |it: &Waiter| it.came.elapsed() > BACKLOG;
        let is_mixed = is_old(self.waiting.front()?) && !is_old(self.waiting.back()?);
        self.was_newest = may_overtake && is_mixed && !self.was_newest;
        if self.was_newest { self.waiting.pop_back() } else { self.waiting.pop_front() }
    }
}
