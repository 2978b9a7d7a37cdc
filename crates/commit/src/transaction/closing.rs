//! When a coordinator opens parts, and when it closes them (R21). None of it bears on safety.
//!
//! Writes wait behind a closed part until its verdict, which needs those of all the transactions ahead.
//! So parts are closed as late as can be: once all of those have saved theirs, and in the busiest tables
//! only once all of those have closed the others. journal/closing-parts.md has the figures.

use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_format::{Answer, Request, Result, TxnId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Job;
use super::laps::Phase;
use super::turns::{Sending, Stage};
use crate::Writer;
use crate::committer::patience_with_calls;

/// A table is closed last if it has this many commits a second, and so large a part of the busiest's.
const HOT: u32 = 100;
const SHARE: u32 = 3;
/// The busiest rate, and a crowd of transactions, are remembered for this long.
const MEMORY: Duration = Duration::from_secs(2);
/// Open parts hold up no lone write, so a slow relay may have this long before they are aborted.
const PATIENCE_IF_OPEN: Duration = Duration::from_millis(1500);

/// What a coordinator has lately seen of its load.
#[derive(Debug, Default)]
pub(super) struct Traffic {
    /// The highest rate that a table has told of, and when.
    busiest: Mutex<Option<(u32, Instant)>>,
    /// When enough transactions were last under way to open their parts.
    crowded: Mutex<Option<Instant>>,
}

impl Traffic {
    fn is_hot(&self, rate: u32) -> bool {
        let mut busiest = self.busiest.lock();
        busiest.take_if(|(most, at)| rate >= *most || at.elapsed() > MEMORY);
        let (most, _) = *busiest.get_or_insert_with(|| (rate, Instant::now()));
        rate >= HOT.max(most / SHARE)
    }
}

impl Writer {
    /// Whether to offer to open the parts of a transaction that has just got its turn.
    pub(super) fn should_open(&self) -> bool {
        let (turns, options) = (&self.0.turns, self.options());
        let is_crowded = options.is_server && turns.window.count() >= options.opens_among;
        let mut crowded = turns.traffic.crowded.lock();
        *crowded = is_crowded.then(Instant::now).or(*crowded);
        crowded.is_some_and(|at| at.elapsed() < MEMORY)
    }

    /// Whether to offer to let them float (R26). Once a lake has begun to, it has no reason to stop.
    pub(super) fn should_float(&self) -> bool {
        let (options, lake) = (self.options(), self.logs().lake().cached());
        let is_crowded = self.0.turns.window.count() >= options.floats_among;
        options.is_server && (is_crowded || lake.is_some_and(|it| it.state.has_floated_parts()))
    }

    /// How long a call of this attempt may take before it counts as stuck.
    pub(super) fn patience(&self, job: Job<'_, '_>, attempt: u32) -> Duration {
        let least = if job.may_open || job.may_float { PATIENCE_IF_OPEN } else { Duration::ZERO };
        least.max(patience_with_calls(self, attempt))
    }

    /// Gets a ticket, or else its ending, for each part whose answer is that it is open.
    pub(super) async fn close_in_turn(
        &self,
        job: Job<'_, '_>,
        sending: &Sending<'_>,
        answers: &mut [Answer],
    ) -> Result<()> {
        let is_open = |answer: &Answer| matches!(answer, Answer::Open(_));
        let is_quiet = |answer: &Answer| matches!(answer, Answer::Open(rate) if !self.0.turns.traffic.is_hot(*rate));
        // One that is bound to be aborted should hold nobody up.
        if answers.iter().all(|it| is_open(it) || it.ticket().is_some()) {
            sending.reach(Stage::Saved).await;
            job.laps.end(Phase::PartsAhead);
            sending.calls();
            self.ask_for_tickets(job, sending.txn(), answers, is_quiet).await?;
            job.laps.end(Phase::Closing);
            if answers.iter().any(is_open) {
                sending.reach(Stage::QuietClosed).await;
                sending.calls();
                job.laps.end(Phase::ClosingAhead);
            }
        }
        self.ask_for_tickets(job, sending.txn(), answers, is_open).await?;
        job.laps.end(Phase::ClosingBusiest);
        Ok(())
    }

    /// Asks for new tickets in place of the answers that are `chosen`.
    pub(super) async fn ask_for_tickets(
        &self,
        Job { txn: all, delivery, is_brief, .. }: Job<'_, '_>,
        txn: TxnId,
        answers: &mut [Answer],
        chosen: impl Fn(&Answer) -> bool,
    ) -> Result<()> {
        let parts = all.writes.iter().zip(answers).filter(|(_, answer)| chosen(answer));
        let mut closes = Vec::new();
        for (&(table, ..), answer) in parts {
            closes.push(async move {
                let request = Request::Close { txn, is_brief };
                self.submit(table.into(), request, delivery).await.map(|ticket| *answer = ticket)
            });
        }
        try_join_all(closes).await.map(drop)
    }
}
