//! Which requests wait while a maintainer that has fallen behind [throttles](Throttle) the table.
//!
//! Like the other tactics, this may be wrong at no cost but time.

use std::time::Duration;

use ledgerline_format::{Action, LEASE, Request, Reservations, Throttle, Time, Write};
use tokio::time::Instant;

use crate::machine::Number;

/// How much of the rate that went unused may be made up for at once.
const BURST: Duration = Duration::from_millis(250);
/// However large a change is, those behind it wait no longer than this for it.
const LONGEST_TURN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Throttles {
    /// The tip's throttles, each with when it lapses by the log's time and by this process's timer.
    /// A wrong clock can stop the first.
    seen: Vec<(Throttle, Time, Instant)>,
    /// When the next change may go. None while no throttle is in force.
    next_turn: Option<Instant>,
    has_held_back: bool,
}

impl Throttles {
    /// Takes note of the tip's reservations. Says whether a request that was held back may now go.
    pub fn watch(&mut self, reserved: &Reservations, now: impl FnOnce() -> Time) -> bool {
        if reserved.throttles().next().is_none() && self.seen.is_empty() {
            return false;
        }
        let (now, instant, before) = (now(), Instant::now(), std::mem::take(&mut self.seen));
        for (throttle, until) in reserved.throttles() {
            let known = before.iter().find(|it| (it.0, it.1) == (throttle, until));
            let lapses = known.map_or_else(|| instant + until.since(now).min(LEASE), |it| it.2);
            self.seen.push((throttle, until, lapses));
        }
        let is_in_force = self.in_force().next().is_some();
        self.next_turn = is_in_force.then(|| self.next_turn.unwrap_or(instant));
        self.next_turn.is_none_or(|turn| turn <= instant) && std::mem::take(&mut self.has_held_back)
    }

    fn in_force(&self) -> impl Iterator<Item = Throttle> {
        let now = Instant::now();
        self.seen.iter().filter(move |(.., lapses)| now < *lapses).map(|(throttle, ..)| *throttle)
    }

    /// Those of the waiting requests whose turn has come, in order.
    pub fn choose<'a>(
        &mut self,
        mut order: Vec<Number>,
        request: impl Fn(Number) -> Option<&'a Request>,
    ) -> Vec<Number> {
        let (Some(turn), now) = (self.next_turn, Instant::now()) else { return order };
        let (mut turn, all) = (turn.max(now.checked_sub(BURST).unwrap_or(now)), order.len());
        let throttles = Vec::from_iter(self.in_force());
        order.retain(|number| {
            let Some(Request::Write(Write { action: Action::Change(change), part, .. })) =
                request(*number)
            else {
                return true;
            };
            let takes = throttles.iter().map(|it| it.time_for(change)).max().unwrap_or_default();
            // Others wait for a lock's holder and for a transaction, so those go now and pay later.
            let goes = turn <= now || takes.is_zero() || change.lock.is_some() || part.is_some();
            if goes {
                turn = (turn + takes.min(LONGEST_TURN)).min(now + LONGEST_TURN);
            }
            goes
        });
        (self.next_turn, self.has_held_back) = (Some(turn), order.len() < all);
        order
    }
}
