//! How compactors keep out of each other's way. It is advice: no commit is checked against it.

use std::time::Duration;

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::{Change, IdSet, Locking, Tail, Time, Version, backlog_weight};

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
    /// Present if its holder has fallen behind, and asks committers to slow the table's writers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub throttle: Option<Throttle>,
}

/// The most that a table's writers should commit in a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Throttle {
    /// Changes by key of this [weight](backlog_weight).
    Keys(u64),
    /// So many changes that add files.
    Commits(u64),
}

impl Throttle {
    /// How much of the writers' time a change uses up.
    pub fn time_for(self, change: &Change) -> Duration {
        let (weight, rate) = match self {
            _ if change.operation.keeps_rows() => return Duration::ZERO,
            Self::Keys(rate) => {
                (change.by_key.as_ref().map_or(0, |it| backlog_weight(it.count)), rate)
            }
            Self::Commits(rate) => (u64::from(!change.add.is_empty()), rate),
        };
        Duration::from_nanos(weight.saturating_mul(1_000_000_000) / rate.max(1))
    }
}

impl std::fmt::Display for Throttle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Keys(rate) => write!(f, "changes by key are slowed to {rate} keys a second"),
            Self::Commits(rate) => write!(f, "writes are slowed to {rate} commits a second"),
        }
    }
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

    /// The throttles that they ask for, each with when it lapses or has lapsed.
    pub fn throttles(&self) -> impl Iterator<Item = (Throttle, Time)> {
        self.0.iter().filter_map(|(reservation, until)| Some((reservation.throttle?, *until)))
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
