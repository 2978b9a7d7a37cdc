//! How compactors keep out of each other's way. It is advice: no commit is checked against it.

use std::time::Duration;

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::{IdSet, Locking, Tail, Time, Version};

/// A reservation lapses this long after it was last made.
pub const LEASE: Duration = Duration::from_secs(12);

/// Says that someone is rewriting these files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    /// Random. A later reservation with the same id takes its place.
    pub id: u64,
    /// The files. None at all gives the reservation up.
    pub files: IdSet,
    /// A version at which they were live.
    pub seen: Version,
    /// Present if it has no files, and is about the table's lock instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock: Option<Locking>,
}

/// The reservations whose files are all still live, each with the time at which it lapses.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Reservations(Vector<(Reservation, Time)>);

impl Reservations {
    /// Those that have not lapsed, and when they will.
    pub fn in_force(&self, now: Time) -> impl Iterator<Item = &(Reservation, Time)> {
        self.0.iter().filter(move |(_, until)| *until > now)
    }

    /// Whether none of the files is reserved by another, or removed as far as `tail` shows.
    pub(crate) fn allow(&self, wanted: &Reservation, now: Time, tail: &Tail) -> bool {
        let others = self.in_force(now).filter(|(other, _)| other.id != wanted.id);
        let unseen = tail.commits().iter().rev().take_while(|c| c.mark.version > wanted.seen);
        let mut taken =
            others.map(|(other, _)| &other.files).chain(unseen.map(|c| &c.change.remove));
        taken.all(|files| files.is_disjoint(&wanted.files))
    }

    pub(crate) fn make(&mut self, reservation: &Reservation, now: Time) {
        self.0.retain(|(other, until)| *until > now && other.id != reservation.id);
        if !reservation.files.is_empty() {
            self.0.push_back((reservation.clone(), now + LEASE));
        }
    }

    /// A commit has removed these files, which ends the work on them one way or the other.
    pub(crate) fn end(&mut self, removed: &IdSet) {
        if !removed.is_empty() {
            self.0.retain(|(reservation, _)| reservation.files.is_disjoint(removed));
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
