//! What a committer does next: claim, post, read or wait. This decides speed and cost, never safety.

use std::time::Duration;

use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::{Position, Record, Segment, State};
use tokio::time::Instant;

use super::Committer;
use super::inbox::Slot;
use crate::read::Floors;
use crate::{Logs, Via};

/// A table left idle with verdicts to note gets a segment for them after this long.
const NOTE_AFTER: Duration = Duration::from_millis(500);
/// A sweeper that finds nothing resigns well within this time, so an older promise is void.
const PROMISE: Duration = Duration::from_secs(4);
/// After this many losses in a row, the winner is too quick to beat and is asked to sweep.
const OUTPACED: u32 = 3;
/// After this long, others have probably used the lane of its last post.
const OWN_LANE_FOR: Duration = Duration::from_secs(3);
const MOST_KEPT: usize = 1024;
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) enum Move {
    Wait,
    /// Read to the head.
    Read,
    /// Read the next position only.
    Peek,
    Claim,
    Post,
}

/// What a committer has learned of its log's traffic.
pub(super) struct Tactics {
    objects: Objects,
    pub is_relay: bool,
    uses_inbox: bool,
    /// The id of the last segment that it won.
    mine: Option<u64>,
    /// The tip's position, when it got there, and when it was last known to be the head.
    position: Position,
    moved: Instant,
    checked: Instant,
    /// Since when it has had reason to expect a segment from a sweeper.
    hopeful: Instant,
    /// Whether the last look at the log found the work of others.
    is_shared: bool,
    /// Claims lost in a row, not counting those made on an old tip.
    losses: u32,
    was_tip_fresh: bool,
    /// How many positions in a row it has won.
    run: u64,
    /// How many claims in a row began as the last one ended.
    streak: u32,
    /// A running mean of the records in its segments.
    load: f64,
    not_before: Instant,
    last_post: Option<(Slot, Instant)>,
    /// How long this committer lets a sweeper be silent. Random, so that one of many steps in.
    tolerance: f64,
    /// The number of the next waiter when the last draft came out empty, if nothing happened since.
    drafted_through: Option<u64>,
    next_waiter: u64,
}

impl Tactics {
    pub fn new(logs: &Logs) -> Self {
        let (objects, now) = (logs.objects().clone(), Instant::now());
        Self {
            is_relay: logs.0.relays.as_ref().is_some_and(|relays| relays.is_one()),
            uses_inbox: logs.0.options.via != Via::Direct,
            mine: None,
            position: 0,
            moved: now,
            checked: now,
            hopeful: now,
            is_shared: false,
            losses: 0,
            was_tip_fresh: false,
            run: 0,
            streak: 0,
            load: 1.0,
            not_before: now,
            last_post: None,
            tolerance: objects.env().jitter(Duration::from_secs(1)).as_secs_f64() + 0.5,
            drafted_through: None,
            next_waiter: 0,
            objects,
        }
    }

    /// Whether this committer wrote the last segment of `state`.
    pub fn leads(&self, state: &State) -> bool {
        self.mine == Some(state.segment)
    }

    /// A hold saves a floor read on every segment, and leaves one object behind when its process
    /// dies. So a writer asks only once it has had the log to itself, and nobody without limit.
    pub fn wants_to_hold(&self, state: &State) -> bool {
        if self.is_relay {
            state.kept.len() < MOST_KEPT
        } else {
            self.leads(state) && self.run >= 3 && state.kept.len() < MOST_KEPT / 32
        }
    }

    /// Whether it claims so steadily that a rival would never find a free position.
    pub fn is_unbeatable(&self) -> bool {
        self.streak >= 2 && self.moved.elapsed() < self.beat()
    }

    pub fn staleness(&self) -> Duration {
        self.checked.elapsed()
    }

    /// A posted request with no record after this long has gone astray.
    pub fn overdue(&self) -> Duration {
        self.beat() * 24
    }

    /// The unit of its timers: about one write.
    pub fn beat(&self) -> Duration {
        self.objects.usual_write().max(Duration::from_millis(25))
    }

    /// It found the log at `state`, so long ago.
    pub fn saw(&mut self, state: &State, age: Duration) {
        let now = Instant::now();
        self.checked = now.checked_sub(age).unwrap_or(self.checked);
        self.is_shared = self.mine.is_some() && !self.leads(state);
        if state.position != self.position {
            (self.position, self.moved, self.streak) = (state.position, now, 0);
            self.try_again();
        }
    }

    /// How to send this segment. Copies are worth their price when many commits wait on them.
    pub fn claiming(&mut self, segment: &Segment) -> Haste {
        self.was_tip_fresh = self.staleness() < self.beat();
        let is_back_to_back = self.losses == 0 && self.moved.elapsed() < Duration::from_millis(2);
        self.streak = if is_back_to_back { self.streak + 1 } else { 0 };
        self.load = 0.8 * self.load + 0.2 * segment.records.len() as f64;
        match self.copies(segment) {
            0 => Haste::Idle,
            _ if self.losses > 0 => Haste::Normal,
            1 => Haste::Prompt,
            copies => Haste::Copies(copies),
        }
    }

    /// Returns how to send the floor read.
    pub fn won(&mut self, segment: &Segment) -> Haste {
        let now = Instant::now();
        self.run = if self.mine == Some(segment.parent) { self.run + 1 } else { 1 };
        (self.mine, self.position) = (Some(segment.id), segment.position);
        (self.moved, self.checked, self.losses) = (now, now, 0);
        self.is_shared &= self.streak == 0;
        self.try_again();
        match self.copies(segment) {
            0 => Haste::Idle,
            1 => Haste::Prompt,
            copies => Haste::Copies(copies),
        }
    }

    fn copies(&self, segment: &Segment) -> usize {
        // Whole tables wait behind a transaction, in each of the logs that it passes through.
        let holds_others = |record: &Record| {
            matches!(record, Record::Accepted { part: Some(_), .. } | Record::Verdict(..))
        };
        match () {
            () if segment.records.iter().all(|record| matches!(record, Record::Note(_))) => 0,
            () if self.load >= 3.0 || self.is_relay && segment.records.iter().any(holds_others) => {
                3
            }
            () if self.load >= 1.5 || self.is_relay => 2,
            () => 1,
        }
    }

    /// Returns whether the log is contended, so that its next winner should sweep.
    pub fn lost(&mut self) -> bool {
        self.streak = 0;
        if !self.was_tip_fresh {
            return false;
        }
        self.losses += 1;
        if !self.is_relay && self.losses > 1 {
            let slots = if self.uses_inbox { 2 } else { 1 << self.losses.min(8) };
            let backoff = (self.objects.usual_write() * slots).min(LONGEST_BACKOFF);
            self.not_before = Instant::now() + self.objects.env().jitter(backoff) - backoff / 2;
        }
        // One loss is bad luck, but for a new process it is often the first sign of a storm.
        self.uses_inbox && (self.losses > 1 || self.mine.is_none())
    }

    /// Whether a segment on top of `state` would displace a sweeper that writers are counting on.
    pub fn takes_over(&self, state: &State) -> bool {
        self.uses_inbox && !self.leads(state) && self.objects.now().since(state.time) < PROMISE
    }

    /// It has a request again, after having none.
    pub fn woke(&mut self) {
        self.hopeful = Instant::now();
    }

    pub fn posted(&mut self, slot: Option<Slot>) {
        let now = Instant::now();
        self.last_post = slot.map(|slot| (slot, now));
        if slot.is_some() {
            // The sweeper's silence counts from now, and its answer cannot come sooner than this.
            (self.hopeful, self.not_before) = (now, now + self.beat() * 3 / 2);
        } else {
            // A bucket may refuse at once.
            self.not_before = now + self.beat() / 8;
        }
    }

    /// The slot after its last post. Writers that keep to their lanes soon stop colliding, and
    /// need not read the cursors before they post.
    fn own_slot(&self, state: &State) -> Option<Slot> {
        let ((lane, slot), at) = self.last_post?;
        (at.elapsed() < OWN_LANE_FOR && lane < state.sweeping)
            .then(|| (lane, state.next_slot(lane).max(slot + 1)))
    }

    pub fn take_own_slot(&mut self, state: &State) -> Option<Slot> {
        let slot = self.own_slot(state);
        self.last_post = None;
        slot
    }

    pub fn had_nothing_to_write(&mut self) {
        self.drafted_through = Some(self.next_waiter);
    }

    /// Something changed that may give a blocked request its record.
    pub fn try_again(&mut self) {
        self.drafted_through = None;
    }

    /// After a failure, notes and resignations are left to whoever writes next.
    pub fn abandon_chores(&mut self) {
        self.mine = None;
        self.not_before = Instant::now() + self.beat();
    }

    /// Whether another committer has promised to sweep, and has not fallen silent.
    pub fn trusts_sweeper(&self, state: &State) -> bool {
        let silence = self.moved.max(self.hopeful).elapsed();
        state.sweeping > 0
            && self.takes_over(state)
            && silence < (self.beat() * 10).mul_f64(self.tolerance)
    }
}

impl Committer {
    pub(super) fn are_notes_due(&self) -> bool {
        self.sweeper.is_on()
            || self.logs.0.closing.is_cancelled()
            || self.tactics.moved.elapsed() > NOTE_AFTER
    }

    pub(super) fn next_move(&mut self) -> Move {
        self.tactics.next_waiter = self.next_waiter;
        let Some(tip) = &self.tip else {
            return if self.waiters.is_empty() || Instant::now() < self.tactics.not_before {
                Move::Wait
            } else {
                Move::Read
            };
        };
        if tip.floors.cover(tip.state.position) {
            self.reopen(tip.floors);
            return Move::Wait;
        }
        if !self.tactics.leads(&tip.state) {
            let is_ousted = self.tactics.trusts_sweeper(&tip.state) && !self.tactics.is_relay;
            if is_ousted || self.waiters.is_empty() {
                self.sweeper.stop();
                self.waiters.retain(|waiter| waiter.is_own());
            }
        }
        if self.waiters.is_empty() {
            let has_chores = self.is_resigning() || self.owes_notes() && self.are_notes_due();
            return if has_chores { Move::Claim } else { Move::Wait };
        }
        self.move_for_waiters()
    }

    fn move_for_waiters(&self) -> Move {
        let (tactics, Some(tip)) = (&self.tactics, &self.tip) else { return Move::Wait };
        if Instant::now() < tactics.not_before {
            return Move::Wait;
        }
        let (state, beat) = (&tip.state, tactics.beat());
        let is_fresh = tactics.staleness() < beat;
        let is_overdue = |waiter: &super::Waiter| waiter.arrived.elapsed() > tactics.overdue() * 2;
        let follows = !tactics.is_relay
            && tactics.trusts_sweeper(state)
            && !(tactics.losses == 0 && self.waiters.iter().any(is_overdue));
        let is_outpaced = tactics.uses_inbox && tactics.losses >= OUTPACED;
        if (follows || is_outpaced) && self.unposted().next().is_some() {
            return if is_fresh || tactics.own_slot(state).is_some() {
                Move::Post
            } else {
                Move::Read
            };
        }
        let may_be_behind = tactics.is_shared || state.sweeping > 0 && !tactics.leads(state);
        let can_write = tactics.drafted_through != Some(self.next_waiter);
        if !follows && can_write {
            return if may_be_behind && !is_fresh { Move::Read } else { Move::Claim };
        }
        // The answer will come from another committer's segment, if from any.
        match tactics.staleness() {
            staleness if staleness > beat * 6 => Move::Read,
            staleness if staleness <= beat / 2 || tactics.leads(state) => Move::Wait,
            // One position at a time would never catch up with a relay.
            _ if tip.positions_in(beat * 2, tactics.objects.now()) > 0 => Move::Read,
            _ => Move::Peek,
        }
    }

    fn reopen(&mut self, floors: Floors) {
        let log = self.log.clone();
        (self.tip, self.confirming) = (None, None);
        self.start_read(async move { log.open(floors).await });
    }
}
