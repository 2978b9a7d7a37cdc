//! The lake log's sweeper as the driver of everyone's transactions.
//!
//! A part that passes through an inbox holds up its other tables for a quarter of a second, and
//! parts placed by many hands cross each other. So writers post a whole transaction to the lake
//! log, and its sweeper drives it as a relay would. It claims in every table for itself, and
//! relieves the sweepers that it meets there.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_format::{
    Answer, Ending, LogId, Question, Record, Request, RequestId, Segment, Transaction,
};
use tokio::time::sleep;

use super::{Committer, Event, Waiter};
use crate::Logs;

/// A process that is closing goes on driving for this long. Their writers finish the rest.
const LAST_CHANCE: Duration = Duration::from_secs(2);

/// What a process's committers tell each other of its driving.
#[derive(Debug, Default)]
pub(crate) struct Driver {
    is_on: AtomicBool,
    /// Whether it is to start sweeping the lake log with its next segment there.
    is_volunteer: AtomicBool,
}

impl Driver {
    pub(super) fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    /// Who better than the sweeper of a transaction's busiest table? It need not be relieved there.
    pub(super) fn volunteer(&self) {
        self.is_volunteer.store(true, Relaxed);
    }
}

impl Logs {
    /// Whether this process drives the transactions of others.
    pub(crate) fn is_driver(&self) -> bool {
        self.0.driver.is_on()
    }
}

impl Committer {
    /// Lets this process's other committers know whether it is the driver.
    pub(super) fn note_if_driver(&self) {
        if self.log.id == LogId::Lake && !self.tactics.is_relay {
            let is_driver = self.sweeper.is_on() && (self.leads() || self.logs.is_driver());
            self.logs.0.driver.is_on.store(is_driver, Relaxed);
        }
    }

    /// A relay that finds a writer driving for itself opens the inbox, for the next to post to.
    pub(super) fn volunteer_if_bypassed(&self, winner: &Segment) {
        let spans_tables =
            |it: &Record| matches!(it, Record::Verdict(_, tables) if tables.len() > 1);
        // Relays hold their logs.
        if self.tactics.is_relay && !winner.holds && winner.records.iter().any(spans_tables) {
            self.logs.0.driver.volunteer();
        }
    }

    /// Starts sweeping the lake log if it has offered to.
    pub(super) fn start_driving_if_due(&mut self) {
        if self.log.id == LogId::Lake && self.logs.0.driver.is_volunteer.swap(false, Relaxed) {
            self.sweeper.start(0);
        }
    }

    /// Whether it holds a transaction for a driver that has fallen silent, and should take its place.
    /// Otherwise all who wait would drive for themselves, and nobody would until one had a proposal.
    pub(super) fn succeeds_driver(&self) -> bool {
        let is_unserved = |it: &Waiter| it.is_transaction() && it.posted.is_some();
        self.tactics.may_follow()
            && self.follower.is_silent()
            && self.waiters.iter().any(is_unserved)
    }

    /// Drives a transaction from the inbox. It goes on even if this committer is relieved, or its
    /// parts would be left undecided.
    pub(super) fn drive(&mut self, txn: Transaction) {
        if !self.driving.insert(txn.id) {
            return;
        }
        self.logs.stats().driven.fetch_add(1, Relaxed);
        let (logs, id) = (self.logs.clone(), txn.id);
        self.work.push(Box::pin(async move {
            let must_leave = logs.0.closing.cancelled().then(|()| sleep(LAST_CHANCE));
            let ending = tokio::select! {
                biased;
                ending = logs.take_turn_to_drive(txn).flatten() => ending.ok(),
                () = must_leave => None,
            };
            Event::Driven(id, ending)
        }));
    }

    pub(super) fn driven(&mut self, id: RequestId, ending: Option<Ending>) {
        self.driving.remove(&id);
        if self.sweeper.is_on() {
            self.notices.add(Question::Ending(id), Answer::Driven(ending));
        }
    }

    /// Gives its own transactions back to their writers, once it knows that nobody will drive them.
    pub(super) fn return_transactions(&mut self) {
        if !self.waiters.iter().any(Waiter::is_transaction)
            || self.is_following()
            || self.must_look_first()
            || self.succeeds_driver()
        {
            return;
        }
        for mut waiter in self.waiters.extract_if(.., |waiter| waiter.is_transaction()) {
            waiter.finish(Ok(Answer::Driven(None)));
        }
    }
}

impl Waiter {
    pub(super) fn is_transaction(&self) -> bool {
        matches!(self.request, Request::Drive(_))
    }
}
