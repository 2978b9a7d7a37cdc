//! When a table needs attention. No I/O.
//!
//! Every answer follows from the table's own log, so maintainers need no memory and no plan in
//! common: once one of them has done a chore, it is no longer due for any.

use std::time::Duration;

use ledgerline_format::State;
use ledgerline_log::Head;

use crate::compact::RIPE_AGE;
use crate::{Definition, Time};

pub const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
/// Between the resolves of a table whose backlog is heavy.
pub const PRESSED_PAUSE: Duration = Duration::from_secs(1);
const IDLE_PAUSE: Duration = Duration::from_mins(5);
const LONGEST_PAUSE: Duration = Duration::from_mins(30);
/// Committers checkpoint by themselves every 32 positions, unless they stop before they can.
const OVERDUE_POSITIONS: u64 = 96;
/// A log this quiet is checkpointed early, so that it opens with fewer requests.
const QUIET: Duration = Duration::from_secs(60);
const QUIET_POSITIONS: u64 = 12;
/// A log that has been still for this long gets an empty record, so that readers who may not write
/// can read it at an earlier time (R14).
const LONGEST_OPEN: Duration = Duration::from_hours(12);
const MOST_BETWEEN_BUSY_VACUUMS: Duration = Duration::from_hours(6);
const MOST_BETWEEN_VACUUMS: Duration = Duration::from_hours(7 * 24);
/// Erased values leave the bucket within this time after their retention, given a vacuum a day.
const ERASURE: Duration = Duration::from_hours(4 * 24);
const MOST_BETWEEN_ERASING_VACUUMS: Duration = Duration::from_hours(24);

/// How long to leave a table alone: half as long as it has been without a commit, up to five
/// minutes. After some days without one that grows again, slowly.
pub fn pause(last_commit: Time, now: Time) -> Duration {
    let idle = now.since(last_commit);
    (idle / 2).clamp(SHORTEST_PAUSE, IDLE_PAUSE).max(LONGEST_PAUSE.min(idle / 1000))
}

/// Whether to make sure that a log has not grown and been trimmed. That is rare for an idle table,
/// and means that someone else is cleaning it.
pub fn needs_floors(last_commit: Time, floors_read: Time, now: Time) -> bool {
    now.since(floors_read) >= (now.since(last_commit) / 8).min(Duration::from_hours(3))
}

/// When a table whose chores were all done at `now` will have more, unless its log grows first.
pub fn chores_at(head: &Head, definition: &Definition, now: Time) -> Time {
    let State { table, queue, .. } = &head.state;
    let ripening = [RIPE_AGE, QUIET].map(|wait| table.mark.time + wait);
    let lapses = table.reserved.in_force(now).map(|(_, until)| *until);
    let stuck = queue.front().map(|_| now);
    let waits = ripening
        .into_iter()
        .chain([close_at(&head.state)])
        .filter(|time| *time > now)
        .chain(lapses)
        .chain(stuck);
    waits.fold(vacuum_at(head, definition), Time::min)
}

pub fn close_at(state: &State) -> Time {
    state.time + LONGEST_OPEN
}

pub fn needs_checkpoint(head: &Head, now: Time) -> bool {
    let state = &head.state;
    let newest = state.checkpoints.newest();
    let lag = state.position.saturating_sub(newest.map_or(0, |newest| newest.position));
    let is_quiet = now.since(state.table.mark.time) >= QUIET;
    lag >= OVERDUE_POSITIONS || is_quiet && (lag >= QUIET_POSITIONS || head.is_heavy())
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
    let is_erasing = last < table.mark.time + *retention + ERASURE;
    let longest = if is_erasing { MOST_BETWEEN_ERASING_VACUUMS } else { MOST_BETWEEN_VACUUMS };
    reasons.fold(last + longest, Time::min).max(last + rest)
}
