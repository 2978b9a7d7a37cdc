//! Which requests wait while a statement has the table's [lock](ledgerline_format::Lock).
//!
//! Like the other tactics, this may be wrong at no cost but time.

use std::time::Duration;

use ledgerline_format::{Action, LOCK_LEASE, Lock, Locking, Request, Reservation, Time, Write};
use tokio::time::Instant;

use crate::machine::Number;

/// How far the log's times may be from this process's.
const SKEW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Locks {
    /// The tip's lock, and when this process stops heeding it. It goes by its own timer, since a
    /// wrong clock can stop the log's time.
    seen: Option<(Lock, Instant)>,
    in_force: Option<u64>,
}

/// What a request has to do with locks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Takes,
    /// It changes rows, under the lock with this id if any.
    Changes(Option<u64>),
    Passes,
}

impl Role {
    fn of(request: &Request) -> Self {
        let Request::Write(Write { action, .. }) = request else { return Self::Passes };
        match action {
            Action::Change(change) if !change.operation.keeps_rows() => Self::Changes(change.lock),
            Action::Reserve(Reservation { lock: Some(Locking::Take), .. }) => Self::Takes,
            _ => Self::Passes,
        }
    }
}

impl Locks {
    /// Takes note of the tip's lock. Says whether one has just ended or lapsed.
    pub fn watch(&mut self, lock: Option<Lock>, now: impl FnOnce() -> Time) -> bool {
        if self.seen.map(|(seen, _)| seen) != lock {
            self.seen = lock.map(|lock| {
                (lock, Instant::now() + LOCK_LEASE.saturating_sub(now().since(lock.time + SKEW)))
            });
        }
        let in_force = self.seen.filter(|(_, until)| Instant::now() < *until).map(|(it, _)| it.id);
        std::mem::replace(&mut self.in_force, in_force).is_some() && in_force.is_none()
    }

    /// The requests for the next segment, out of those that wait, in order.
    ///
    /// A holder's change goes first, and frees the rest. The next lock is taken last, so that no
    /// change waits for two locks in a row.
    pub fn choose<'a>(
        &self,
        order: Vec<Number>,
        request: impl Fn(Number) -> Option<&'a Request>,
    ) -> Vec<Number> {
        let roles = order.into_iter().filter_map(|it| Some((it, Role::of(request(it)?))));
        let roles = Vec::from_iter(roles);
        let with = |wanted: Role| roles.iter().filter(move |(_, role)| *role == wanted);
        let holders =
            Vec::from_iter(self.in_force.into_iter().flat_map(|id| with(Role::Changes(Some(id)))));
        if self.in_force.is_some() && holders.is_empty() {
            return with(Role::Passes).map(|(number, _)| *number).collect();
        }
        let others = roles.iter().filter(|it| it.1 != Role::Takes && !holders.contains(it));
        let chosen = holders.iter().copied().chain(others).chain(with(Role::Takes).take(1));
        chosen.map(|(number, _)| *number).collect()
    }
}
