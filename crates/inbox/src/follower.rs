//! This process's own requests: when to post them, when to poll the board for their answers, and
//! when to stop trusting the leader.
//!
//! A follower reads no segment and keeps no state of the table, so it costs the same however busy
//! the table is.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_commit::{COORDINATION_TIMEOUT, Waiter, write_time};
use ledgerline_format::{
    Answer, Board, Error, Lane, LogId, Position, Post, Request, State, Time, codec,
};
use tokio::time::Instant;

use crate::board::SHOWN_FOR;
use crate::lanes::{Lanes, Letter, Slot};
use crate::leader::DOORBELL;
use crate::permits::Permits;
use crate::ring::{Aim, Look, Sighting};

/// A leader that lives is seldom silent for this many writes.
const LONG_SILENCE: u32 = 5;
/// Half of the time for which the quickest leader shows an answer.
const POLL_WITHIN: Duration = Duration::from_millis(300);

/// A post or a read of the board that takes longer shows a store that is
/// full. The leader's requests wait behind those of all its followers, so those then pause for so many
/// times the excess. Their requests gather meanwhile, and share the next post.
const SLOW_POST: Duration = Duration::from_millis(400);
const POST_BACKOFF: u32 = 3;
const QUICK_READ: Duration = Duration::from_millis(120);
const SLOW_READ: Duration = Duration::from_millis(250);
const READ_BACKOFF: u32 = 10;
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);
/// A log whose leader left within this time may well be contended again.
const LATELY: Duration = Duration::from_secs(30);

/// What a follower should do now.
pub(crate) enum Errand {
    Post,
    ReadBoard,
}

pub(crate) struct Follower {
    objects: Objects,
    log: LogId,
    requests: BTreeMap<u64, Pending>,
    next_number: u64,
    /// The newest board, or what the log's last segment said in place of one.
    board: Board,
    aim: Aim,
    lanes: Lanes,
    /// When it last looked for a sign of the leader, and since when it has been waiting for one.
    checked: Option<Instant>,
    expecting: Instant,
    /// When it last got a request after having none, by the store's clock.
    woke: Time,
    /// When the store last held up a read of the board. No wait before that is the leader's fault.
    held_up: Instant,
    /// For how many writes it lets a leader be silent. Random, so that one of many steps in.
    tolerance: f64,
    read_took: Duration,
    /// The date of the newest board that it has read.
    led: Option<Time>,
    /// On a full store, it leaves a log that has lost its leader to others until then. To race, it must
    /// read the log with dozens of requests, and a crowd that all did so would keep the store full.
    races_from: Option<Instant>,
    /// Whether neither of its last two reads was quick. An outage holds up only one.
    is_store_full: bool,
    is_reading: bool,
    /// Whether a post has found no free slot since it last read the board.
    is_outdated: bool,
    next_read: Instant,
    next_post: Instant,
    /// When each post that is under way began.
    posting: VecDeque<Instant>,
}

struct Pending {
    waiter: Arc<Waiter>,
    arrived: Instant,
    /// When it was last posted, and to which lane. No lane while the put is under way.
    posted: Option<(Instant, Option<Lane>)>,
}

impl Pending {
    fn is_transaction(&self) -> bool {
        matches!(*self.waiter.request, Request::Coordinate(_))
    }
}

impl Follower {
    pub fn new(objects: Objects, log: LogId) -> Self {
        let now = Instant::now();
        // The lake log has few followers to step in, and its tables wait until one has.
        let spread = Duration::from_secs(if log == LogId::Lake { 4 } else { 10 });
        Self {
            log,
            requests: BTreeMap::new(),
            next_number: 0,
            board: Board::default(),
            aim: Aim::new(write_time(&objects)),
            lanes: Lanes::default(),
            checked: None,
            expecting: now,
            held_up: now,
            woke: objects.now(),
            tolerance: f64::from(LONG_SILENCE) + objects.env().jitter(spread).as_secs_f64(),
            read_took: Duration::ZERO,
            led: None,
            races_from: None,
            is_store_full: false,
            is_reading: false,
            is_outdated: false,
            next_read: now,
            next_post: now,
            posting: VecDeque::new(),
            objects,
        }
    }

    // Its requests.

    pub fn add(&mut self, waiter: Arc<Waiter>) {
        let now = Instant::now();
        if self.requests.is_empty() {
            (self.expecting, self.woke, self.races_from) = (now, self.objects.now(), None);
        }
        self.requests.insert(self.next_number, Pending { waiter, arrived: now, posted: None });
        self.next_number += 1;
    }

    /// Forgets the requests that are answered or abandoned.
    pub fn prune(&mut self) {
        self.requests.retain(|_, pending| pending.waiter.is_wanted());
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn fail(&mut self, error: &Error) {
        self.requests.values().for_each(|pending| pending.waiter.finish(Err(error.clone())));
    }

    /// For each transaction that it has for the coordinator, whether that has been posted.
    pub fn transactions(&self) -> impl Iterator<Item = bool> {
        self.pending_transactions().map(|pending| pending.posted.is_some())
    }

    /// Tells the writers of its transactions to coordinate those themselves.
    pub fn return_transactions(&mut self) {
        let returned = Vec::from_iter(self.pending_transactions());
        returned.iter().for_each(|it| it.waiter.finish(Ok(Answer::Coordinated(None))));
        if !returned.is_empty() {
            self.prune();
        }
    }

    fn pending_transactions(&self) -> impl Iterator<Item = &Pending> {
        let requests = (self.log == LogId::Lake).then(|| self.requests.values());
        requests.into_iter().flatten().filter(|pending| pending.is_transaction())
    }

    // What it knows of the leader.

    /// The furthest position that it has heard of.
    pub fn position(&self) -> Position {
        self.board.position
    }

    /// How many lanes the leader has promised to poll. A promise that held when this follower began
    /// to wait ends only by the leader's silence, and not by an outage of the store.
    pub fn promised(&self) -> Lane {
        if self.board.is_promised(self.woke) { self.board.polled_lanes } else { 0 }
    }

    /// Whether a leader has promised to poll, and then shown no sign of life for too long.
    pub fn is_leader_silent(&self) -> bool {
        let silence = self.checked.map_or(Duration::ZERO, |checked| checked - self.expecting);
        self.promised() > 0 && silence >= self.write_time().mul_f64(self.tolerance)
    }

    /// Whether boards have gone on coming without some answer, even after a second post.
    pub fn is_neglected(&self) -> bool {
        let Some(checked) = self.checked else { return false };
        let patience = self.overdue() * 2;
        self.requests.values().any(|pending| {
            let work = if pending.is_transaction() { COORDINATION_TIMEOUT } else { Duration::ZERO };
            checked - pending.arrived.max(self.held_up) > patience + work
        })
    }

    /// Whether there may be a leader that it knows nothing of.
    pub fn may_have_missed_leader(&self) -> bool {
        let has_lapsed = self.board.polled_lanes > 0 && self.promised() == 0;
        self.checked.is_none()
            || has_lapsed && self.checked < Some(self.expecting)
            || self.leaves_race_to_others()
    }

    fn leaves_race_to_others(&self) -> bool {
        self.races_from > Some(Instant::now()) && self.was_led_lately() && self.promised() == 0
    }

    /// Whether it should lead if it wins a position, without first losing one. On a slow store a race
    /// takes seconds, and all who come meanwhile join it.
    pub fn expects_crowd(&self) -> bool {
        self.is_store_slow() && self.was_led_lately()
    }

    fn was_led_lately(&self) -> bool {
        self.led.is_some_and(|at| self.woke.since(at) < LATELY)
    }

    /// By its last read alone, since a follower that has just begun has made only one.
    fn is_store_slow(&self) -> bool {
        self.read_took > QUICK_READ
    }

    /// Whether its cursors are recent enough to post by.
    pub fn is_fresh(&self) -> bool {
        let is_recent = |checked: Instant| checked.elapsed() < self.write_time() * 6;
        !self.is_outdated && self.checked.is_some_and(is_recent)
    }

    /// The log ended at `state`, `age` ago, with another writer's promise to poll so many lanes.
    pub fn saw(&mut self, state: &State, polled_lanes: Lane, age: Duration) {
        let now = Instant::now();
        self.checked = self.checked.max(now.checked_sub(age));
        if state.position <= self.board.position {
            return;
        }
        // A leader that has died was likely a segment or two ahead of its board, so those are no
        // sign of life. But one written long after the board is its successor's.
        let is_successors = state.time.since(self.board.time) > self.write_time() * LONG_SILENCE;
        if is_successors || state.position > self.board.position + 2 || self.board.polled_lanes == 0
        {
            self.expecting = now;
        }
        self.lanes.advance(state.cursors.iter().map(|(&lane, &next)| (lane, next)));
        let (position, time) = (state.position, state.time);
        self.board = Board { position, time, polled_lanes, ..Board::default() };
    }

    // Posting, and reading the board.

    /// What to do now, given whether its requests are to be posted, and whether it must know of any
    /// leader before anything else is done with them.
    pub fn next_errand(&self, posts: bool, must_read: bool) -> Option<Errand> {
        if !posts && !must_read || self.is_empty() {
            return None;
        }
        let (now, mut requests) = (Instant::now(), self.requests.values());
        let is_held_up = self.posting.iter().any(|began| now - *began > SLOW_POST);
        let may_post = posts && now >= self.next_post && !is_held_up;
        let must_post = may_post && requests.clone().any(|it| self.needs_post(it));
        if must_post && self.is_fresh() {
            return Some(Errand::Post);
        }
        let awaits_answer = now >= self.next_read && requests.any(|it| it.posted.is_some());
        let must_read = must_read && self.races_from <= Some(now);
        (must_read || must_post || awaits_answer).then_some(Errand::ReadBoard)
    }

    /// Whether a request has yet to be posted, or has had no answer for too long.
    fn needs_post(&self, pending: &Pending) -> bool {
        let Some((at, lane)) = pending.posted else { return true };
        // A new leader may poll fewer lanes than the one that it was posted to. One that has resigned
        // polls only the doorbell.
        let is_unpolled = lane >= Some(self.board.polled_lanes.max(DOORBELL + 1));
        // A coordinator that has died took it along, and its tables wait until the next one has it.
        let alarm = self.expecting + self.write_time() * LONG_SILENCE;
        let is_orphan = pending.is_transaction() && at < alarm && Some(alarm) < self.checked;
        is_orphan || at.elapsed() > self.overdue() / if is_unpolled { 5 } else { 1 }
    }

    /// Takes the requests that need posting. Give their numbers to [`Self::posted`] afterwards.
    pub fn begin_post(&mut self) -> (Vec<u64>, Letter) {
        let due = self.requests.iter().filter(|(_, it)| self.needs_post(it));
        let sent = due.filter(|(_, it)| it.waiter.delivery.send());
        let (numbers, requests): (Vec<_>, _) =
            sent.map(|(number, it)| (*number, Request::clone(&it.waiter.request))).unzip();
        let (now, write_time) = (Instant::now(), write_time(&self.objects));
        let post = Post { id: self.objects.env().random(), requests };
        let bytes = codec::encode(&post);
        let letter = Letter {
            objects: self.objects.clone(),
            log: self.log,
            width: self.board.polled_lanes,
            lanes: self.lanes.clone(),
            permits: Permits::of(&post, &bytes),
            bytes,
            is_sparing: self.is_store_slow(),
        };
        if self.requests.values().all(|pending| pending.posted.is_none()) {
            // No answer can come sooner.
            self.next_read = now + POLL_WITHIN.min(write_time * 3);
        }
        self.next_post = now + write_time / 2;
        self.posting.push_back(now);
        self.mark(&numbers, Some((now, None)));
        (numbers, letter)
    }

    /// The post of these requests has ended: in this slot, or in none.
    pub fn posted(&mut self, numbers: &[u64], slot: Option<Slot>) {
        self.mark(numbers, slot.map(|(lane, _)| (Instant::now(), Some(lane))));
        self.lanes.advance(slot.map(|(lane, slot)| (lane, slot + 1)));
        self.is_outdated = slot.is_none();
        let took = self.posting.pop_front().map_or(Duration::ZERO, |began| began.elapsed());
        if self.is_store_full && took > SLOW_POST {
            self.next_post = self.back_off((took - SLOW_POST) * POST_BACKOFF);
        }
    }

    /// The end of a pause of about this length, which is no neglect by the leader.
    fn back_off(&mut self, pause: Duration) -> Instant {
        let end = Instant::now() + self.objects.env().jitter(pause.min(LONGEST_BACKOFF));
        self.held_up = self.held_up.max(end);
        end
    }

    fn mark(&mut self, numbers: &[u64], posted: Option<(Instant, Option<Lane>)>) {
        for number in numbers {
            self.requests.entry(*number).and_modify(|pending| pending.posted = posted);
        }
    }

    /// None if a read of the board is under way already. Otherwise call [`Self::was_read`] after it.
    pub fn begin_read(&mut self) -> Option<Look> {
        let is_keen = self.requests.values().any(|pending| pending.posted.is_some());
        let look = self.aim.look(self.objects.now(), self.board.polled_lanes > 0, is_keen);
        (!std::mem::replace(&mut self.is_reading, true)).then_some(look)
    }

    /// A read of the board that began then has ended. Gives out the answers on it, and returns them.
    pub fn was_read(&mut self, began: Instant, sighting: Sighting) -> Vec<Answer> {
        let (now, write_time) = (Instant::now(), write_time(&self.objects));
        let before = std::mem::replace(&mut self.read_took, now - began);
        self.is_store_full = before > QUICK_READ && self.read_took > QUICK_READ;
        // Whatever held up this read held up the leader too.
        if self.read_took > (write_time * 6).max(self.objects.usual_read() * 4) {
            (self.expecting, self.held_up) = (now, self.held_up.max(now));
        }
        let waited = self.requests.values().next().map_or(Duration::ZERO, |it| now - it.arrived);
        let time = self.objects.now();
        let pause = self.aim.until_next(time - self.read_took, time);
        let slack = (waited / 16).min(write_time * 4).saturating_sub(write_time / 2);
        self.next_read = now + POLL_WITHIN.min(pause + slack);
        if self.is_store_full && self.read_took > SLOW_READ {
            let end = self.back_off((self.read_took - SLOW_READ) * READ_BACKOFF);
            self.next_read = self.next_read.max(end);
        }
        self.aim.learn(&sighting);
        (self.is_reading, self.is_outdated, self.checked) = (false, false, Some(now));

        let Some(board) = sighting.board else { return Vec::new() };
        self.led = self.led.max(Some(board.time));
        if self.read_took > SLOW_READ && self.races_from.is_none() {
            let pause = (self.read_took * READ_BACKOFF).min(LONGEST_BACKOFF);
            self.races_from = Some(now + self.objects.env().jitter(pause));
        }
        let answers = Vec::from_iter(self.requests.values().filter_map(|pending| {
            let answer = board.answer(pending.waiter.request.question())?;
            pending.waiter.finish(Ok(answer.clone()));
            Some(answer.clone())
        }));
        if (board.position, board.number) > (self.board.position, self.board.number) {
            self.lanes.advance(board.cursors.iter().copied());
            (self.board, self.expecting) = (board, now);
        }
        answers
    }

    /// A posted request with no answer after this long has gone astray.
    fn overdue(&self) -> Duration {
        self.write_time() * SHOWN_FOR
    }

    /// A follower writes too seldom for its estimate to keep up with a store that is slowing down.
    /// Going by that alone, it would take a leader that is only as slow as the store for dead.
    fn write_time(&self) -> Duration {
        write_time(&self.objects).max(self.read_took)
    }
}
