//! The writer's side of the inbox: posting requests, and looking for their answers on the board.
//!
//! A follower reads no segment and keeps no state of the table, so it costs the same however busy
//! the table is. A request that goes astray is sent again, so nothing here bears on safety.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::{
    Answer, Board, Lane, LogId, Position, Post, Question, Request, Result, State, Time, codec,
    layout,
};
use tokio::time::Instant;

use super::board::LOOK_WITHIN;
use super::lanes::{Lanes, Letter, Slot};
use super::sweeper::NARROWEST;
use super::tactics::beat;
use super::{Committer, Event, Waiter};
use crate::write::DRIVE_TIMEOUT;

/// A sweeper that lives is seldom silent for this many beats.
const LONG_SILENCE: u32 = 5;

/// The end of a post: the waiters in it, and its slot unless it failed.
pub(super) struct Posted(Vec<u64>, Option<Slot>);

/// The end of a look at the board, and when it began.
pub(super) struct Looked(Instant, Result<Option<Board>>);

/// What a committer knows of another's sweeping.
pub(super) struct Follower {
    objects: Objects,
    /// The newest board, or what the log said in place of one.
    board: Board,
    lanes: Lanes,
    /// When it last looked for news, and since when it has been waiting for any.
    checked: Option<Instant>,
    expecting: Instant,
    /// When it last had a request after having none, by the store's clock.
    woke: Time,
    /// When the store last held up a look. No wait before that is the sweeper's fault.
    held_up: Instant,
    /// For how many beats it lets a sweeper be silent. Random, so that one of many steps in.
    tolerance: f64,
    /// How long its last look took.
    look_took: Duration,
    is_looking: bool,
    /// Whether a post has failed since its last look.
    is_outdated: bool,
    next_look: Instant,
    next_post: Instant,
    last_post: Option<(Lane, Instant)>,
}

impl Follower {
    pub fn new(objects: Objects, log: LogId) -> Self {
        let now = Instant::now();
        // The lake log has few followers to step in, and its tables wait until one has.
        let spread = Duration::from_secs(if log == LogId::Lake { 4 } else { 10 });
        Self {
            board: Board::default(),
            lanes: Lanes::default(),
            checked: None,
            expecting: now,
            held_up: now,
            woke: objects.now(),
            tolerance: f64::from(LONG_SILENCE) + objects.env().jitter(spread).as_secs_f64(),
            look_took: Duration::ZERO,
            is_looking: false,
            is_outdated: false,
            next_look: now,
            next_post: now,
            last_post: None,
            objects,
        }
    }

    /// About one write, as things are now. A follower writes too seldom for its estimate to keep up
    /// with a store that is slowing down, and would take a sweeper that is as slow for dead.
    fn beat(&self) -> Duration {
        beat(&self.objects).max(self.look_took)
    }

    /// The furthest position that it has heard of.
    pub fn position(&self) -> Position {
        self.board.position
    }

    /// It has a request again, after having none.
    pub fn woke(&mut self) {
        (self.expecting, self.woke) = (Instant::now(), self.objects.now());
    }

    /// The log was at `state`, `age` ago. `sweeping` leaves out this committer's own.
    pub fn saw(&mut self, state: &State, sweeping: Lane, age: Duration) {
        let now = Instant::now();
        self.checked = self.checked.max(now.checked_sub(age));
        if state.position <= self.board.position {
            return;
        }
        // A sweeper that has died was likely a segment or two ahead of its board. One that comes
        // long after the board is its heir's.
        let is_heirs = state.time.since(self.board.time) > self.beat() * LONG_SILENCE;
        if is_heirs || state.position > self.board.position + 2 || self.board.sweeping == 0 {
            self.expecting = now;
        }
        self.lanes.advance(state.lanes.iter().map(|(&lane, &next)| (lane, next)));
        let (position, time) = (state.position, state.time);
        self.board = Board { position, time, sweeping, ..Board::default() };
    }

    fn read(&mut self, board: Board) {
        if (board.position, board.number) > (self.board.position, self.board.number) {
            self.lanes.advance(board.lanes.iter().copied());
            (self.board, self.expecting) = (board, Instant::now());
        }
    }

    /// A promise that held when it began to wait ends only by silence, which an outage is not.
    fn is_promised(&self) -> bool {
        self.board.is_promised(self.woke)
    }

    /// Whether another committer has promised to sweep, and has not been found silent.
    pub fn trusts_sweeper(&self) -> bool {
        self.is_promised() && !self.is_silent()
    }

    /// Whether a sweeper has promised, and then shown no sign of life for too long.
    pub fn is_silent(&self) -> bool {
        let silence = self.checked.map_or(Duration::ZERO, |checked| checked - self.expecting);
        self.is_promised() && silence >= self.beat().mul_f64(self.tolerance)
    }

    fn is_fresh(&self) -> bool {
        let is_recent = |checked: Instant| checked.elapsed() < self.beat() * 6;
        !self.is_outdated && self.checked.is_some_and(is_recent)
    }

    /// Whether there may be a sweeper that it knows nothing of. One get tells, where reading a
    /// busy log takes dozens.
    pub fn should_look_first(&self) -> bool {
        let has_lapsed = self.board.sweeping > 0 && !self.is_promised();
        self.checked.is_none() || has_lapsed && self.checked < Some(self.expecting)
    }

    /// The slot after its last post, if that was too lately for another to be likely to have taken it.
    fn own_slot(&self) -> Option<Slot> {
        let (lane, at) = self.last_post?;
        (at.elapsed() < beat(&self.objects) * 2 && lane < self.board.sweeping)
            .then(|| self.lanes.next_slot(lane))
    }

    /// Whether a request has yet to be posted, or has had no answer for too long.
    fn needs_post(&self, waiter: &Waiter) -> bool {
        let is_astray = |(at, lane): (Instant, Option<Lane>)| {
            let is_unswept = self.board.sweeping > 0 && lane >= Some(self.board.sweeping);
            // A driver that has died took it along, and its tables wait until the next one has it.
            let alarm = self.expecting + self.beat() * LONG_SILENCE;
            let is_orphan = waiter.is_transaction() && at < alarm && Some(alarm) < self.checked;
            is_orphan || at.elapsed() > self.overdue() / if is_unswept { 5 } else { 1 }
        };
        waiter.is_own() && waiter.posted.is_none_or(is_astray)
    }

    /// Whether boards have gone on coming without this answer, even after a second post.
    fn is_neglected(&self, waiter: &Waiter) -> bool {
        let since = waiter.arrived.max(self.held_up);
        let limit = self.overdue() * 2
            + if waiter.is_transaction() { DRIVE_TIMEOUT } else { Duration::ZERO };
        self.checked.is_some_and(|checked| checked - since > limit)
    }

    /// A posted request with no answer after this long has gone astray.
    fn overdue(&self) -> Duration {
        self.beat() * 24
    }

    /// Whether the sweeper will answer this unasked, as it does the outcomes of the parts that it places.
    pub fn expects_answer_to(&self, request: &Request) -> bool {
        matches!(request, Request::Outcome(txn, _) if self.board.answer(Question::Place(*txn)).is_some())
    }
}

impl Committer {
    /// Even a direct writer leaves a transaction to the driver, or it would cross all the others.
    fn may_follow(&self) -> bool {
        self.tactics.may_follow() || self.waiters.iter().any(Waiter::is_transaction)
    }

    /// Whether it leaves its requests to a sweeper. A relay may post, but never stops claiming.
    pub(super) fn is_following(&self) -> bool {
        let is_stuck = |waiter: &Waiter| self.follower.is_neglected(waiter);
        self.may_follow()
            && self.follower.trusts_sweeper()
            && (self.tactics.has_lost() || !self.waiters.iter().any(is_stuck))
    }

    /// Whether it should see the board before it does anything for its requests.
    pub(super) fn must_look_first(&self) -> bool {
        // A transaction that is given back will not come here again to lose a race and find out.
        let is_in_doubt = || {
            !self.follower.is_fresh()
                && !self.sweeper.is_on()
                && self.waiters.iter().any(|it| it.is_transaction() && it.posted.is_none())
        };
        self.may_follow() && (self.follower.should_look_first() || is_in_doubt())
    }

    /// Posts what needs posting, and looks at the board when there is reason to.
    pub(super) fn follow(&mut self) {
        let (follower, now) = (&self.follower, Instant::now());
        let looks_first = self.must_look_first();
        let posts = self.is_following() || self.tactics.is_outpaced();
        if !(posts || looks_first) || !self.waiters.iter().any(Waiter::is_own) {
            return;
        }
        let must_post = posts
            && now >= follower.next_post
            && self.waiters.iter().any(|waiter| follower.needs_post(waiter));

        let is_out = |waiter: &Waiter| waiter.posted.is_some();
        let awaits_answer = now >= follower.next_look && self.waiters.iter().any(is_out);
        if must_post && follower.is_fresh() {
            self.post();
        } else if (looks_first || must_post || awaits_answer) && !follower.is_looking {
            self.look();
        }
    }

    fn post(&mut self) {
        let follower = &mut self.follower;
        let sendable =
            self.waiters.iter().filter(|w| follower.needs_post(w) && w.delivery().send());
        let (numbers, requests): (Vec<_>, _) =
            sendable.map(|waiter| (waiter.number, waiter.request.clone())).unzip();
        let (objects, first) = (&self.log.objects, follower.own_slot());
        let letter = Letter {
            objects: objects.clone(),
            log: self.log.id,
            width: follower.board.sweeping,
            lanes: follower.lanes.clone(),
            bytes: codec::encode(&Post {
                id: objects.env().random(),
                requests,
                relieves: self.tactics.is_driver(),
            }),
        };
        let (now, beat) = (Instant::now(), beat(objects));
        if !self.waiters.iter().any(|waiter| waiter.posted.is_some()) {
            // No answer can come sooner.
            follower.next_look = now + LOOK_WITHIN.min(beat * 3);
        }
        (follower.last_post, follower.next_post) = (None, now + beat / 2);
        self.mark_posted(&numbers, Some(None));
        self.logs.stats().posted.fetch_add(1, Relaxed);
        self.work.push(Box::pin(async move {
            Event::Posted(Posted(numbers, letter.post(first).await.ok().flatten()))
        }));
    }

    pub(super) fn posted(&mut self, Posted(numbers, slot): Posted) {
        self.mark_posted(&numbers, slot.map(|(lane, _)| Some(lane)));
        self.follower.lanes.advance(slot.map(|(lane, slot)| (lane, slot + 1)));
        self.follower.is_outdated = slot.is_none();
        self.follower.last_post = slot.map(|(lane, _)| (lane, Instant::now()));
    }

    /// `Some(None)` while the put is out, and `None` once it has failed.
    fn mark_posted(&mut self, numbers: &[u64], lane: Option<Option<Lane>>) {
        // Waiters are numbered in order.
        for waiter in self.waiters.iter_mut().filter(|w| numbers.binary_search(&w.number).is_ok()) {
            waiter.posted = lane.map(|lane| (Instant::now(), lane));
        }
    }

    /// A new process read the log before its upload, and a storm may have begun since.
    pub(super) fn look_while_claiming(&mut self) {
        if self.tactics.may_follow() && self.tactics.has_yet_to_race() && !self.follower.is_looking
        {
            self.look();
        }
    }

    fn look(&mut self) {
        let (objects, key) = (self.log.objects.clone(), layout::board(self.log.id));
        self.follower.is_looking = true;
        self.work.push(Box::pin(async move {
            let began = Instant::now();
            let board = objects.read_advice(&key, Haste::Normal).await;
            Event::Looked(Box::new(Looked(began, board)))
        }));
    }

    pub(super) fn looked(&mut self, Looked(began, board): Looked) {
        let (follower, now) = (&mut self.follower, Instant::now());
        let beat = beat(&follower.objects);
        // Whatever held up this look held up the sweeper too.
        if now - began > (beat * 6).max(follower.objects.usual_read() * 4) {
            (follower.expecting, follower.held_up) = (now, now);
        }
        follower.look_took = now - began;
        let waited = self.waiters.first().map_or(Duration::ZERO, |it| now - it.arrived);
        follower.next_look = now + LOOK_WITHIN.min((waited / 16).clamp(beat / 2, beat * 4));
        (follower.is_looking, follower.is_outdated, follower.checked) = (false, false, Some(now));
        match board {
            Ok(Some(board)) => self.take_answers(board),
            Ok(None) => {}
            Err(error) => self.stumble(&error),
        }
    }

    fn take_answers(&mut self, board: Board) {
        for waiter in self.waiters.iter_mut().filter(|waiter| waiter.is_own()) {
            if let Some(answer) = board.answer(waiter.request.question()) {
                if let Answer::Decided(verdict) = answer {
                    self.parts.learn([verdict.clone()]);
                }
                waiter.finish(Ok(answer.clone()));
                self.tactics.was_served();
            }
        }
        let promised = if self.follower.is_promised() { self.follower.board.sweeping } else { 0 };
        self.follower.read(board);
        // A sweeper that leaves a wide inbox is closing, and whoever wins next must carry on.
        if promised > NARROWEST && self.follower.board.sweeping == 0 {
            self.sweeper.start(promised);
        }
    }
}

#[cfg(test)]
#[path = "follower_tests.rs"]
mod tests;
