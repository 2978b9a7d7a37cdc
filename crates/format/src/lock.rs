//! How a statement has a table's other writers wait while it makes its last pass (R18).
//!
//! A lock is advice to committers. The statement's commit is checked for conflicts like any other,
//! so a lock that lapses, or that a committer ignores, costs only another pass.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Action, IdSet, Position, Reservation, Time};

/// Committers heed a lock for this long after it was taken or last renewed.
pub const LOCK_LEASE: Duration = Duration::from_secs(1);

/// What a [`Reservation`] of no files does to the lock with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Locking {
    /// Takes the place of any other lock.
    Take,
    /// Begins its lease again, unless it has ended.
    Renew,
    /// Ends it.
    Release,
}

impl Locking {
    /// The request that does this to a lock.
    pub fn action(self, id: u64) -> Action {
        Action::Reserve(Reservation {
            id,
            files: IdSet::new(),
            seen: 0,
            lock: Some(self),
            throttle: None,
        })
    }
}

/// The lock that a table's log has last recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// Random. The statement's change names it.
    pub id: u64,
    /// The segment that took or last renewed it.
    pub position: Position,
    /// That segment's time.
    pub time: Time,
}

impl Lock {
    /// What is left of `lock` after an action in a segment. Any change of rows ends it: either that is
    /// the statement's own, or the statement has been overtaken.
    pub(crate) fn after(
        lock: Option<Self>,
        action: &Action,
        position: Position,
        time: Time,
    ) -> Option<Self> {
        match *action {
            Action::Change(ref change) => lock.filter(|_| change.operation.keeps_rows()),
            Action::Reserve(Reservation { id, lock: Some(how), .. }) => {
                let is_held = lock.is_some_and(|lock| lock.id == id);
                match (how, is_held) {
                    (Locking::Take, _) | (Locking::Renew, true) => {
                        Some(Self { id, position, time })
                    }
                    (Locking::Release, true) => None,
                    (Locking::Renew | Locking::Release, false) => lock,
                }
            }
            _ => lock,
        }
    }
}
