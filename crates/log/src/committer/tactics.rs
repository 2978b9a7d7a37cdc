//! What a committer does next: claim, read or wait. This decides speed and cost, never safety.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::{Haste, Objects};
use ledgerline_format::{Lane, LogId, PROMISE, Position, Record, Segment, State};
use tokio::time::Instant;

use super::sweeper::NARROWEST;
use super::{Committer, Driver, Waiter};
use crate::read::Floors;
use crate::{Logs, Via};

/// A table left idle with verdicts to note gets a segment for them after this long.
const NOTE_AFTER: Duration = Duration::from_millis(500);
/// After this many losses in a row, the winner is too quick to beat and is asked to sweep.
const OUTPACED: u32 = 3;
/// For how many beats a sweeper stands back, when the driver of transactions asks to relieve it.
const GIVE_WAY: u32 = 6;
const MOST_KEPT: usize = 1024;
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) enum Move {
    Wait,
    /// Read to the head.
    Read,
    Claim,
}

/// The unit of a committer's timers: about one write.
pub(super) fn beat(objects: &Objects) -> Duration {
    objects.usual_write().max(Duration::from_millis(25))
}

/// What a committer has learned of its log's traffic.
pub(super) struct Tactics {
    objects: Objects,
    pub is_relay: bool,
    /// None in the lake log, where even the driver follows a sweeper that has displaced it.
    driver: Option<Arc<Driver>>,
    uses_inbox: bool,
    /// Whether its process had yet to claim or post anywhere when it began.
    is_process_new: bool,
    /// The id of the last segment that it won.
    mine: Option<u64>,
    /// The tip's position, when it got there, and when it was last known to be the head.
    position: Position,
    moved: Instant,
    checked: Instant,
    /// Whether the last look at the log found the work of others.
    is_shared: bool,
    /// Claims lost in a row, not counting those made on an old tip.
    losses: u32,
    was_tip_fresh: bool,
    /// Whether it last lost to a committer so steady that it holds the log.
    pub lost_to_holder: bool,
    /// How many positions in a row it has won.
    run: u64,
    /// How many claims in a row began as the last one ended.
    streak: u32,
    /// A running mean of the records in its segments.
    load: f64,
    not_before: Instant,
    /// The number of the next waiter when the last draft came out empty, if nothing happened since.
    drafted_through: Option<u64>,
    next_waiter: u64,
}

impl Tactics {
    pub fn new(logs: &Logs, log: LogId) -> Self {
        let (objects, now) = (logs.objects().clone(), Instant::now());
        Self {
            is_relay: logs.is_relay(),
            driver: (log != LogId::Lake).then(|| logs.0.driver.clone()),
            uses_inbox: logs.0.options.via != Via::Direct,
            is_process_new: logs.stats().won.load(Relaxed) + logs.stats().posted.load(Relaxed) == 0,
            mine: None,
            position: 0,
            moved: now,
            checked: now,
            is_shared: false,
            losses: 0,
            was_tip_fresh: false,
            lost_to_holder: false,
            run: 0,
            streak: 0,
            load: 1.0,
            not_before: now,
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

    pub fn beat(&self) -> Duration {
        beat(&self.objects)
    }

    pub fn may_follow(&self) -> bool {
        self.uses_inbox && !self.is_hub()
    }

    pub fn is_driver(&self) -> bool {
        self.driver.as_ref().is_some_and(|driver| driver.is_on())
    }

    /// Whether the commits of many pass through its process, which should therefore have the log.
    pub fn is_hub(&self) -> bool {
        self.is_relay || self.is_driver()
    }

    /// Leaves the next position free for long enough that a rival can find it and claim it.
    pub fn give_way(&mut self) {
        if !self.is_hub() {
            self.not_before = Instant::now() + self.beat() * GIVE_WAY;
        }
    }

    /// Whether it has yet to win or lose a position.
    pub fn has_yet_to_race(&self) -> bool {
        self.mine.is_none() && self.losses == 0
    }

    pub fn has_lost(&self) -> bool {
        self.losses > 0
    }

    /// Whether it should ask the winner to sweep. Even a direct writer asks a holder: it might
    /// never win, and meanwhile its parts in other tables hold up everyone there.
    pub fn is_outpaced(&self) -> bool {
        if self.uses_inbox {
            self.losses >= OUTPACED
        } else {
            self.losses > 1 && self.lost_to_holder
        }
    }

    /// A sweeper has answered it, so the races that it lost say nothing of the next.
    pub fn was_served(&mut self) {
        if !self.is_hub() {
            self.losses = 0;
        }
    }

    /// It found the log at `state`, `age` ago.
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
        // A new process read the log before its upload.
        self.was_tip_fresh =
            self.staleness() < self.beat() * if self.mine.is_none() { 4 } else { 1 };
        let is_back_to_back =
            self.mine == Some(segment.parent) && self.moved.elapsed() < Duration::from_millis(2);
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

    /// How many times to send a segment at once. Zero if nobody waits for it: once, with no haste.
    fn copies(&self, segment: &Segment) -> usize {
        // Whole tables wait behind a transaction, in each of the logs that it passes through.
        let holds_others = |record: &Record| {
            matches!(record, Record::Accepted { part: Some(_), .. } | Record::Verdict(..))
        };
        match () {
            () if segment.records.iter().all(|record| matches!(record, Record::Note(_))) => 0,
            () if self.load >= 3.0 || self.is_hub() && segment.records.iter().any(holds_others) => {
                3
            }
            () if self.load >= 1.5 || self.is_hub() => 2,
            () => 1,
        }
    }

    /// Returns how many lanes the log's next winner should sweep, if the log is contended.
    pub fn lost(&mut self) -> Option<Lane> {
        self.streak = 0;
        if !self.was_tip_fresh {
            return None;
        }
        self.losses += 1;
        if !self.is_hub() && self.losses > 1 {
            let slots = if self.uses_inbox { 2 } else { 1 << self.losses.min(8) };
            let backoff = (self.objects.usual_write() * slots).min(LONGEST_BACKOFF);
            self.not_before = Instant::now() + self.objects.env().jitter(backoff) - backoff / 2;
        }
        // One loss is bad luck, but for a new process it is often the first sign of a storm.
        match self.mine {
            _ if !self.uses_inbox => None,
            None if !self.is_hub() => {
                Some(if self.is_process_new { NARROWEST * 8 } else { NARROWEST })
            }
            _ => (self.losses > 1).then_some(NARROWEST),
        }
    }

    /// Whether a segment on top of `state` would displace a sweeper that writers are counting on.
    pub fn takes_over(&self, state: &State) -> bool {
        self.uses_inbox && !self.leads(state) && self.objects.now().since(state.time) < PROMISE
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
}

impl Committer {
    pub(super) fn are_notes_due(&self) -> bool {
        self.sweeper.is_on()
            || self.logs.0.closing.is_cancelled()
            || self.tactics.moved.elapsed() > NOTE_AFTER
    }

    pub(super) fn next_move(&mut self) -> Move {
        self.tactics.next_waiter = self.next_waiter;
        let is_following = self.is_following();
        let leads = self.leads();
        if is_following || !leads && self.waiters.is_empty() {
            self.stop_sweeping();
            self.waiters.retain(Waiter::is_own);
        }
        // With no request it will not look, so its chores must not wait for that.
        if is_following || self.must_look_first() && !self.waiters.is_empty() {
            return Move::Wait;
        }
        let Some(tip) = &self.tip else {
            let is_ready = !self.waiters.is_empty() && Instant::now() >= self.tactics.not_before;
            return if is_ready { Move::Read } else { Move::Wait };
        };
        if tip.floors.cover(tip.state.position) {
            self.reopen(tip.floors);
            return Move::Wait;
        }
        if self.waiters.is_empty() {
            let has_chores = self.is_resigning() || self.owes_notes() && self.are_notes_due();
            return if has_chores { Move::Claim } else { Move::Wait };
        }
        self.move_for_waiters(&tip.state)
    }

    fn move_for_waiters(&self, state: &State) -> Move {
        let (tactics, beat) = (&self.tactics, self.tactics.beat());
        if Instant::now() < tactics.not_before {
            return Move::Wait;
        }
        if tactics.drafted_through != Some(self.next_waiter) {
            let may_be_behind = tactics.is_shared
                || self.follower.position() > state.position
                || state.sweeping > 0 && !tactics.leads(state);
            return if may_be_behind && tactics.staleness() >= beat {
                Move::Read
            } else {
                Move::Claim
            };
        }
        // The answer will come from another committer's segment, if from any.
        let patience = if tactics.leads(state) { beat * 6 } else { beat };
        if tactics.staleness() > patience { Move::Read } else { Move::Wait }
    }

    fn reopen(&mut self, floors: Floors) {
        let log = self.log.clone();
        (self.tip, self.confirming) = (None, None);
        self.start_read(async move { log.open(floors).await });
    }
}
