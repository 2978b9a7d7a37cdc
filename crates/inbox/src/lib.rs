//! The inbox: how writers that share nothing but the bucket share one committer.
//!
//! A log has room for a few dozen segments a second. When more commits than that race for it, the
//! writer that wins a position says in its segment that it is now the log's *leader*, and the others
//! become its *followers*:
//!
//! 1. A follower *posts* its requests: it puts them in the first free *slot* of a random *lane*.
//! 2. The leader polls the next slot of every lane, and commits what it finds.
//! 3. It keeps writing a *board*, with its latest answers and how far it has polled.
//! 4. The follower polls the board until its answer is there.
//!
//! Leadership is no lock. A leader is one more racing committer, so there may be two or none, and a
//! request may go astray or arrive twice. All of this crate may be wrong at no cost but time.
//!
//! The lake log's leader is also the *coordinator*: writers post it whole transactions, so that one
//! process places all their parts, in the same order in every table.

#![warn(clippy::disallowed_methods)]

mod board;
mod follower;
mod lanes;
mod leader;
mod permits;
mod ring;
mod station;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use async_trait::async_trait;
use ledgerline_commit::{Delivery, Route, Writer};
use ledgerline_format::{Answer, LogId, Request, Result};

use self::station::Station;

/// The route that needs only the bucket: to this process's own committer on a quiet log, and to the
/// leader's on a busy one.
#[derive(Debug)]
pub struct Inbox {
    shared: Arc<Shared>,
}

/// When a process uses inboxes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Whenever a log is contended.
    Freely,
    /// Only to get past a committer that leaves no position free, or to reach a coordinator.
    Sparingly,
}

/// What a process has done with inboxes.
#[derive(Debug, Default)]
pub struct Stats {
    /// Posts that it has made.
    pub posted: AtomicU64,
    /// Posts that it has taken as a leader.
    pub taken: AtomicU64,
    /// Transactions that it has taken to coordinate.
    pub coordinated: AtomicU64,
}

/// What the stations of one process share.
#[derive(Debug)]
struct Shared {
    usage: Use,
    stats: Stats,
    /// Whether this process leads the lake log, and is no server.
    is_coordinator: AtomicBool,
    /// Whether it is to offer itself as that, with its next segment in the lake log.
    is_candidate: AtomicBool,
}

impl Inbox {
    /// Does no I/O.
    pub fn new(usage: Use) -> Self {
        let (is_coordinator, is_candidate) = Default::default();
        let shared = Shared { usage, stats: Stats::default(), is_coordinator, is_candidate };
        Self { shared: Arc::new(shared) }
    }

    /// What this process has done with inboxes.
    pub fn stats(&self) -> &Stats {
        &self.shared.stats
    }
}

#[async_trait]
impl Route for Inbox {
    async fn submit(
        &self,
        from: &Writer,
        log: LogId,
        request: Request,
        delivery: &Delivery,
    ) -> Result<Answer> {
        // A change of names is rare, and its table seldom busy, so it is not worth a post.
        if let Request::Coordinate(txn) = &request
            && (txn.naming.is_some() || self.shared.is_coordinator.load(Relaxed))
        {
            return Ok(Answer::Coordinated(None));
        }
        let start = |committer| Station::new(from, log, committer, self.shared.clone());
        from.submit_here(log, request, delivery, start).await
    }
}
