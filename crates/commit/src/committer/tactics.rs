//! What a committer does next, in what order, and with how many copies.
//!
//! This decides speed and cost. It can see the [`Machine`] but not change it, so it cannot be unsafe.

use std::time::Duration;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Position, Segment, State, Write};
use ledgerline_log::{Head, Log, long_away};
use tokio::time::Instant;

use super::copies::Stakes;
use crate::machine::{Machine, Number, is_trimmed};

/// A table left idle with verdicts to note gets a segment for them after this long.
const NOTE_AFTER: Duration = Duration::from_millis(500);
/// No committer asks for a hold once a log keeps this many positions for holders that have died.
const MOST_KEPT: usize = 1024;
/// A log is seldom still by chance for the time of so many of its positions.
const MISSED: u64 = 8;
/// After so many claims with no gap, any committer listens for its rivals.
const LONGEST_STREAK: u32 = 12;
const LATELY: Duration = Duration::from_secs(10);
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);

/// The unit of a committer's timers: about as long as one put takes. A process reads far more often
/// than it writes, so its reads are the first to show that the store is slowing down.
pub fn write_time(objects: &Objects) -> Duration {
    objects.usual_write().max(objects.usual_read()).max(Duration::from_millis(25))
}

/// What a committer's owner knows or wants, beyond the requests themselves.
#[derive(Clone, Copy, Debug, Default)]
pub struct Orders {
    /// Its place among the log's writers.
    pub stance: Stance,
    /// Whether the commits of many pass through this process, which should therefore not back off.
    pub is_hub: bool,
    /// The furthest position that the log is said to have reached.
    pub heard_of: Position,
    /// Whether a segment is wanted for its notice, even with no record.
    pub must_write: bool,
}

/// A committer's place among a log's writers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stance {
    /// It claims positions for the requests that it has.
    #[default]
    Independent,
    /// It neither reads nor claims, since another committer is expected to answer its requests.
    Standby,
    /// Other writers stand by for it, so it settles the table's transactions even with no request.
    Leader,
}

#[derive(Debug)]
pub(super) enum Move {
    Wait,
    Read,
    StopReading,
    Claim,
}

/// What a committer has learned of its log's traffic.
#[derive(Debug)]
pub struct Tactics {
    objects: Objects,
    is_server: bool,
    orders: Orders,
    has_requests: bool,
    is_closing: bool,
    /// The id of the last segment that it won, and how to send the floor read for it.
    won: Option<(u64, Hedging)>,
    /// The tip's position, when it got there, and when it was last known to be the end of the log.
    position: Position,
    moved: Instant,
    checked: Instant,
    /// Whether it has read the log for the claim that it is about to make. Once must be enough, or
    /// a slow process would never get to claim.
    has_looked: bool,
    /// Whether its last read of the log found the work of others.
    is_shared: bool,
    /// Whether its last claim was made so soon after a look at the log that losing means a race.
    was_tip_fresh: bool,
    /// Races lost in a row.
    losses: u32,
    /// Positions won in a row.
    wins: u64,
    /// Claims in a row that began as the one before ended.
    back_to_back: u32,
    /// How many of those may have shut a rival out. A process that writes to many logs asks for more.
    long_streak: u32,
    /// A running mean of the number of records in its segments.
    load: f64,
    /// What its last claim was worth.
    hedging: Hedging,
    not_before: Instant,
    /// Whether its last try at a segment came out empty, and nothing has happened since.
    is_blocked: bool,
}

impl Tactics {
    pub(super) fn new(objects: Objects, is_server: bool) -> Self {
        let now = Instant::now();
        Self {
            objects,
            is_server,
            orders: Orders::default(),
            has_requests: false,
            is_closing: false,
            won: None,
            position: 0,
            moved: now,
            checked: now,
            has_looked: false,
            is_shared: false,
            was_tip_fresh: false,
            losses: 0,
            wins: 0,
            back_to_back: 0,
            long_streak: 2,
            load: 1.0,
            hedging: Hedging::Prompt,
            not_before: now,
            is_blocked: false,
        }
    }

    /// How many races it has lost in a row.
    pub fn losses(&self) -> u32 {
        self.losses
    }

    /// Whether it has won a position, and met no error since.
    pub fn has_won(&self) -> bool {
        self.won.is_some()
    }

    /// Whether it claims so steadily that a rival would never find a free position.
    pub fn is_unbeatable(&self) -> bool {
        self.back_to_back >= self.long_streak && self.moved.elapsed() < self.write_time()
    }

    /// How long ago the tip was last known to be the end of the log.
    pub fn staleness(&self) -> Duration {
        self.checked.elapsed()
    }

    /// Forgets the races that it lost.
    pub fn forget_losses(&mut self) {
        self.losses = 0;
    }

    /// Says that something has changed which may be worth a segment.
    pub fn try_again(&mut self) {
        self.is_blocked = false;
    }

    // What to do.

    pub(super) fn next_move(&self, machine: &Machine, log: &Log) -> Move {
        let is_wanted = self.has_requests || self.orders.must_write;
        let is_active = is_wanted && self.orders.stance != Stance::Standby;
        if machine.is_moving() {
            // A slow process may never reach the end of a busy log, and is the slower for trying.
            // But one that wrote its tip reads on, or it would never learn that it has been passed.
            return if is_active || self.wrote_tip(machine) {
                Move::Wait
            } else {
                Move::StopReading
            };
        }
        let owes_notes = self.wrote_tip(machine) && self.are_notes_due(machine);
        if self.orders.stance == Stance::Standby
            || !is_wanted && !owes_notes
            || Instant::now() < self.not_before
        {
            return Move::Wait;
        }
        let Some(tip) = machine.tip().filter(|tip| !is_trimmed(tip)) else { return Move::Read };
        if self.is_blocked && !owes_notes && !self.orders.must_write {
            // The answers will come from another committer's segment, if from any.
            let patience = self.write_time() * if self.wrote(&tip.state) { 6 } else { 1 };
            return if self.staleness() > patience { Move::Read } else { Move::Wait };
        }
        // In a folder a round costs nothing, and a claim of a lost position would leave a segment there.
        let is_free = self.objects.bucket().is_folder();
        if is_wanted && is_free && !self.has_looked && self.staleness() >= long_away(&self.objects)
        {
            return Move::Read;
        }
        let may_be_behind = || {
            self.is_shared
                || self.has_heard_of_more()
                || self.is_server && self.may_inherit(tip, log)
        };
        let reads_first = is_wanted && self.staleness() >= self.write_time() && may_be_behind();
        if reads_first { Move::Read } else { Move::Claim }
    }

    /// The order of a segment's requests, given those that are parts of transactions.
    ///
    /// Whatever follows a part waits for its verdict, so parts go last. But if a part has read the
    /// table, nothing is moved ahead of it, as that might make it conflict.
    pub(super) fn order<'a>(
        &self,
        requests: impl Iterator<Item = (Number, Option<&'a Write>)>,
    ) -> Vec<Number> {
        let mut requests = Vec::from_iter(requests);
        if !requests.iter().filter_map(|(_, part)| *part).any(|part| part.basis.is_some()) {
            requests.sort_by_key(|(_, part)| part.is_some());
        }
        requests.into_iter().map(|(number, _)| number).collect()
    }

    /// A hold saves a floor read on every segment, but leaves one object behind for good if its
    /// process dies. So a mere writer asks only once it has had the log to itself for a while.
    pub(super) fn wants_to_hold(&self, tip: &State) -> bool {
        if self.is_server {
            tip.kept.len() < MOST_KEPT
        } else {
            self.wrote(tip) && self.wins >= 3 && tip.kept.len() < MOST_KEPT / 32
        }
    }

    /// Whether the next segment is worth writing even if no request gets a record.
    pub(super) fn must_write(&self, machine: &Machine) -> bool {
        self.orders.must_write || self.are_notes_due(machine)
    }

    /// Whether it has a segment to write, now or soon, that no request has asked for.
    pub(super) fn has_chores(&self, machine: &Machine) -> bool {
        let owes_notes = self.wrote_tip(machine) && machine.has_notes();
        self.orders.stance != Stance::Standby && (owes_notes || self.orders.must_write)
    }

    /// Whether to seek verdicts for the tip's parts. Committers on standby leave that to their leader:
    /// were they all to join in when the store is slow, they would keep it slow.
    pub(super) fn needs_verdicts(&self, machine: &Machine) -> bool {
        let is_needed = match self.orders.stance {
            // Of all who race for a position, only the winner will need them.
            Stance::Independent => {
                self.has_requests
                    && (self.orders.is_hub || self.is_blocked || self.wrote_tip(machine))
            }
            Stance::Standby => false,
            Stance::Leader => true,
        };
        is_needed && (self.wrote_tip(machine) || !self.has_heard_of_more())
    }

    /// How to send the floor read for this segment.
    pub(super) fn confirming(&self, segment: u64) -> Hedging {
        self.won.filter(|(won, _)| *won == segment).map_or(Hedging::Prompt, |(_, hedging)| hedging)
    }

    /// How to send this segment, which is about to be put by a process with this `excess` of output.
    pub(super) fn claiming(
        &mut self,
        segment: &Segment,
        holds_up_part: bool,
        excess: f64,
    ) -> Hedging {
        self.has_looked = false;
        // Before its first claim, a process has usually read the log and then uploaded its files.
        let fresh_for = self.write_time() * if self.has_won() { 1 } else { 4 };
        self.was_tip_fresh = self.staleness() < fresh_for;
        // A rival has no time to see a position and claim it in so short a gap.
        let is_soon = self.moved.elapsed() < self.write_time() / 4;
        let follows_at_once = is_soon && self.has_written(segment.parent);
        self.back_to_back = if follows_at_once { self.back_to_back + 1 } else { 0 };
        self.long_streak = (excess as u32 * 2).min(LONGEST_STREAK);
        self.load = 0.8 * self.load + 0.2 * segment.records.len() as f64;
        let is_pressed = !self.has_won() || self.moved.elapsed() < self.write_time() * 2;
        let stakes =
            Stakes { load: self.load, is_hub: self.orders.is_hub, is_pressed, holds_up_part };
        self.hedging = stakes.hedging(segment, excess);
        match self.hedging {
            Hedging::Idle => Hedging::Idle,
            _ if self.losses > 0 => Hedging::Normal,
            hedging => hedging,
        }
    }

    // What has happened.

    pub(super) fn obey(&mut self, orders: Orders, has_requests: bool, is_closing: bool) {
        (self.orders, self.has_requests, self.is_closing) = (orders, has_requests, is_closing);
        self.has_looked &= has_requests || orders.must_write;
    }

    /// The log ended at `state`, `age` ago.
    pub(super) fn saw(&mut self, state: &State, age: Duration) {
        let now = Instant::now();
        self.checked = now.checked_sub(age).unwrap_or(self.checked);
        self.is_shared = self.has_won() && !self.wrote(state);
        if state.position != self.position {
            (self.position, self.moved, self.back_to_back) = (state.position, now, 0);
            self.try_again();
        }
    }

    /// A read has just ended at `state`. Returns whether to check the floor: a log that keeps ending
    /// short of where it is said to be may have been trimmed there.
    pub(super) fn read(&mut self, state: &State) -> bool {
        let is_stuck = state.position == self.position;
        self.saw(state, Duration::ZERO);
        self.has_looked = true;
        is_stuck && self.has_heard_of_more()
    }

    pub(super) fn won(&mut self, segment: &Segment) {
        let now = Instant::now();
        self.wins = if self.has_written(segment.parent) { self.wins + 1 } else { 1 };
        (self.won, self.position) = (Some((segment.id, self.hedging)), segment.position);
        (self.moved, self.checked, self.losses) = (now, now, 0);
        self.is_shared &= self.back_to_back == 0;
        self.try_again();
    }

    /// Returns whether it lost a race, and had not only claimed on an old tip.
    pub(super) fn lost(&mut self) -> bool {
        self.back_to_back = 0;
        if !self.was_tip_fresh {
            return false;
        }
        self.losses += 1;
        if self.losses > 1 && !self.orders.is_hub {
            let mean = self.objects.usual_write() * (1 << (self.losses - 1).min(8));
            let mean = mean.min(LONGEST_BACKOFF);
            self.not_before = Instant::now() + self.objects.env().jitter(mean) - mean / 2;
        }
        true
    }

    pub(super) fn had_nothing_to_write(&mut self) {
        self.is_blocked = true;
    }

    /// After an error it leaves its notes to whoever writes next.
    pub(super) fn failed(&mut self) {
        self.won = None;
        self.not_before = Instant::now() + self.write_time();
    }

    // What it knows.

    pub(super) fn wrote_tip(&self, machine: &Machine) -> bool {
        machine.tip().is_some_and(|tip| self.wrote(&tip.state))
    }

    /// Whether it wrote the last segment of `state`.
    pub(super) fn wrote(&self, state: &State) -> bool {
        self.has_written(state.segment)
    }

    fn has_written(&self, segment: u64) -> bool {
        self.won.is_some_and(|(won, _)| won == segment)
    }

    /// Whether another server has probably written since `tip`: one held the log lately, or the log was
    /// busy and its commits stopped coming here. To lose a claim takes longer than to read first.
    fn may_inherit(&self, tip: &Head, log: &Log) -> bool {
        let (state, now) = (&tip.state, self.objects.now());
        let was_held =
            state.holder.is_some() && !self.wrote(state) && now.since(state.time) < LATELY;
        // A read has just found that the other has stopped.
        let (unread, patience) = (log.staleness(), self.write_time() * 2);
        let is_still = unread < patience * 2 && now.since(state.time) > unread + patience;
        !self.has_looked
            && !is_still
            && (was_held || tip.positions_in(self.staleness(), now) > MISSED)
    }

    fn has_heard_of_more(&self) -> bool {
        self.orders.heard_of > self.position
    }

    /// Notes usually ride with the next commit. A leader's followers wait for them, though, and a
    /// transaction may wait for the segment that closes its part.
    fn are_notes_due(&self, machine: &Machine) -> bool {
        let is_urgent = self.orders.stance == Stance::Leader || self.is_closing;
        (is_urgent || self.moved.elapsed() > NOTE_AFTER) && machine.has_notes()
            || machine.must_close()
    }

    fn write_time(&self) -> Duration {
        write_time(&self.objects)
    }
}
