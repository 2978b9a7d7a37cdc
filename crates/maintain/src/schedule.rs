//! When a table needs attention. No I/O.
//!
//! Every answer follows from the table's own log, so maintainers need no memory and no plan in
//! common: once one of them has done a chore, it is no longer due for any.

use std::time::Duration;

use ledgerline::{Definition, RIPE_AGE, Time};
use ledgerline_format::{Mark, State};
use ledgerline_log::Head;

pub const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
/// Between the resolves of a table whose backlog is heavy.
pub const PRESSED_PAUSE: Duration = Duration::from_secs(1);
/// Every reader plans each small file, so no more than these should gather between two merges.
const GATHERED_FILES: u32 = 1024;
const IDLE_PAUSE: Duration = Duration::from_mins(5);
const LONGEST_PAUSE: Duration = Duration::from_mins(30);
/// Committers checkpoint by themselves every 32 positions, unless they stop before they can.
const OVERDUE_POSITIONS: u64 = 96;
/// A log this quiet is checkpointed early, so that it opens with fewer requests.
const QUIET: Duration = Duration::from_secs(60);
const QUIET_POSITIONS: u64 = 6;
/// A log that has been still for this long gets an empty record, so that readers who may not write
/// can read it at an earlier time (R14).
const LONGEST_OPEN: Duration = Duration::from_hours(12);
const MOST_BETWEEN_BUSY_VACUUMS: Duration = Duration::from_hours(6);
const MOST_BETWEEN_VACUUMS: Duration = Duration::from_hours(7 * 24);
/// Erased values leave the bucket within this time after their retention, given a vacuum a day.
const ERASURE: Duration = Duration::from_hours(4 * 24);
const MOST_BETWEEN_ERASING_VACUUMS: Duration = Duration::from_hours(24);
/// A table with no commit for this long, and so few since its files were last rewritten, is in no hurry.
const DORMANT: Duration = Duration::from_hours(1);
const FEW_COMMITS: u64 = 8;
/// A lake is large once a request for each table takes this long: 200 tables, at the usual rate.
const LARGE_ROUND: Duration = Duration::from_secs(2);

/// How thinly a maintainer must spread its attention over idle tables, to keep to its rate of requests.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// How long it takes to make one request for each table.
    round: Duration,
}

impl Pace {
    pub fn new(tables: u64, requests_a_second: f64) -> Self {
        let round = Duration::try_from_secs_f64(tables as f64 / requests_a_second);
        Self { round: round.unwrap_or(Duration::MAX).min(MOST_BETWEEN_VACUUMS) }
    }

    /// Whether the tables are too many for each maintainer to look after them all.
    pub fn is_large(self) -> bool {
        self.round >= LARGE_ROUND
    }

    /// How many of these tables are looked at in a second, at most, if all are idle. Beside relays they
    /// are first opened no faster, however many maintainers share them.
    pub fn looks(self, tables: usize) -> f64 {
        tables as f64 / (self.round * 5 / 2).as_secs_f64()
    }

    /// The least time between visits to a table with under a commit a second, whose files must ripen
    /// anyway. A lake of very many tables has thousands of those.
    pub fn least_pause(self, head: &Head, now: Time) -> Duration {
        match recent_commits(head, now) < RIPE_AGE.as_secs() as u32 {
            true => RIPE_AGE.min(self.round / 10),
            false => Duration::ZERO,
        }
    }

    /// For a maintainer that is new to a large lake: over what span to spread the first vacuums of tables
    /// as busy as this one. Each takes a hundred listings, and all of them may be due.
    pub fn first_vacuums(self, head: &Head, now: Time) -> Duration {
        match self.is_large() && !may_erase(&head.state) {
            true => {
                MOST_BETWEEN_BUSY_VACUUMS.min(self.round * 10) / recent_commits(head, now).max(1)
            }
            false => Duration::ZERO,
        }
    }

    /// How long to leave a table alone: half as long as it has been without a commit, up to five
    /// minutes. After some days without one that grows again, slowly. Looks take 40% of the rate.
    pub fn pause(self, last_commit: Time, now: Time) -> Duration {
        let (idle, longest) = (now.since(last_commit), IDLE_PAUSE.max(self.round * 5 / 2));
        (idle / 2).clamp(SHORTEST_PAUSE, longest).max(LONGEST_PAUSE.min(idle / 1000))
    }

    /// The same for a large table with a key, whose writers resolve for themselves, and dearly, if a
    /// stream begins unseen. Unless it is dormant, it is looked at as often as those 40% allow.
    pub fn pause_if_large(self, last_commit: Time, now: Time) -> Duration {
        let (usual, soonest) =
            (self.pause(last_commit, now), PRESSED_PAUSE.max(self.round * 5 / 2));
        if now.since(last_commit) < DORMANT { usual.min(soonest) } else { usual }
    }

    /// When a log that stays as it is gets an empty record. That takes a tenth of the rate.
    pub fn close_at(self, state: &State) -> Time {
        state.time + LONGEST_OPEN.max(self.round * 500)
    }

    /// For a maintainer that has just started: over what span to spread the chores of tables like this
    /// one, which take a third of the rate. None if they must not wait.
    pub fn leisure(self, head: &Head, definition: &Definition, now: Time) -> Option<Duration> {
        let State { table, fenced_at, queue, .. } = &head.state;
        let is_small =
            !may_erase(&head.state) && table.mark.version - table.last_rewrite < FEW_COMMITS;
        let until_due = vacuum_at(head, definition).since(now);
        let is_tended = *fenced_at > table.mark.time && !until_due.is_zero();
        let is_dormant = now.since(table.mark.time) >= DORMANT && queue.is_empty();
        // Erasure has a deadline.
        let longest = if may_erase(&head.state) { until_due } else { MOST_BETWEEN_VACUUMS };
        (is_dormant && (is_small || is_tended)).then(|| longest.min(self.round * 600))
    }
}

/// The first commit that a head tells of, in the span before a time.
fn first_within(head: &Head, span: Duration, end: Time) -> Option<Mark> {
    let marks = head.state.checkpoints.iter().map(|checkpoint| checkpoint.mark);
    let marks = marks.chain(head.tail.commits().iter().map(|commit| commit.mark));
    marks.filter(|mark| end.since(mark.time) < span).min_by_key(|mark| mark.version)
}

/// How many of a table's commits are younger than [`RIPE_AGE`], as far as its head tells.
fn recent_commits(head: &Head, now: Time) -> u32 {
    let first = first_within(head, RIPE_AGE, now).map(|mark| mark.version);
    let count = first.map_or(0, |first| head.state.table.mark.version.saturating_sub(first) + 1);
    count.try_into().unwrap_or(u32::MAX)
}

/// How long a table takes to gain [`GATHERED_FILES`], at a file for each commit, if that is under the
/// shortest usual pause. The head may be as old as the last merge was long.
pub fn time_to_gather(head: &Head, now: Time) -> Option<Duration> {
    let last = Some(head.state.table.mark).filter(|last| now.since(last.time) < RIPE_AGE)?;
    let first = first_within(head, SHORTEST_PAUSE * 2, last.time)?;
    let commits = u32::try_from(last.version.saturating_sub(first.version)).ok()?;
    let span = last.time.since(first.time).max(PRESSED_PAUSE);
    let time = (span * GATHERED_FILES).checked_div(commits)?;
    (time < SHORTEST_PAUSE).then(|| time.max(PRESSED_PAUSE))
}

/// Whether any value has ever been taken out of a table, with its row or with its column.
fn may_erase(state: &State) -> bool {
    state.table.last_row_change > 0 || state.table.defined_at > 0
}

/// Whether to make sure that a log has not grown and been trimmed. That is rare for an idle table,
/// and means that someone else is cleaning it.
pub fn needs_floors(last_commit: Time, floors_read: Time, now: Time) -> bool {
    now.since(floors_read) >= (now.since(last_commit) / 8).min(Duration::from_hours(3))
}

/// When a table whose chores were all done at `now` will have more, unless its log grows first.
pub fn chores_at(head: &Head, vacuum_at: Time, pace: Pace, now: Time) -> Time {
    let State { table, queue, .. } = &head.state;
    let ripening = [RIPE_AGE, QUIET].map(|wait| table.mark.time + wait);
    let lapses = table.reserved.in_force(now).map(|(_, until)| *until);
    let stuck = queue.front().map(|_| now);
    let waits = ripening
        .into_iter()
        .chain([pace.close_at(&head.state)])
        .filter(|time| *time > now)
        .chain(lapses)
        .chain(stuck);
    waits.fold(vacuum_at, Time::min)
}

pub fn needs_checkpoint(head: &Head, now: Time) -> bool {
    let state = &head.state;
    let newest = state.checkpoints.newest();
    let lag = state.position.saturating_sub(newest.map_or(0, |newest| newest.position));
    let is_quiet = now.since(state.table.mark.time) >= QUIET;
    lag >= OVERDUE_POSITIONS * head.root_weight()
        || is_quiet && (lag >= QUIET_POSITIONS || head.is_heavy())
}

/// Whether a transaction's coordinator seems to have died.
pub fn is_stuck(state: &State, now: Time) -> bool {
    state.queue.front().is_some_and(|entry| now.since(entry.time) >= SHORTEST_PAUSE)
}

/// When cleanup will next have something to do, unless the log grows first.
pub fn vacuum_at(head: &Head, definition: &Definition) -> Time {
    let (State { fence, table, checkpoints, .. }, Definition { retention, grace, .. }) =
        (&head.state, definition);
    // A fence trails its cleaner's clock by the grace period, unless that has been raised since.
    let last = head.state.fenced_at.min(fence.stamp + *grace);
    let rest = (*retention.min(grace) / 2).clamp(SHORTEST_PAUSE, MOST_BETWEEN_BUSY_VACUUMS);

    let has_garbage = table.mark.time > fence.stamp
        || !table.released.is_empty()
        || head.state.swept.oldest < fence.oldest;
    let marks = checkpoints.iter().map(|checkpoint| checkpoint.mark);
    let marks = marks.chain(head.tail.commits().iter().map(|c| c.mark)).chain([table.mark]);
    let expiries = marks.filter(|mark| mark.version > fence.oldest).map(|m| m.time + *retention);
    let lapses = table.pins.values().map(|pin| pin.expires);
    let reasons = expiries.chain(lapses).chain(has_garbage.then_some(last));
    let is_erasing = may_erase(&head.state) && last < table.mark.time + *retention + ERASURE;
    let longest = if is_erasing { MOST_BETWEEN_ERASING_VACUUMS } else { MOST_BETWEEN_VACUUMS };
    reasons.fold(last + longest, Time::min).max(last + rest)
}
