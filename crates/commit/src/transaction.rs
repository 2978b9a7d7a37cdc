//! Coordinating a transaction: a part in each table's log, then one verdict in the lake log (R4, R5).
//!
//! This is two-phase commit, with the lake log as the coordinator's record. So the coordinator holds
//! nothing: any number may work on one transaction, and any may die at any step. If one *attempt* is
//! aborted, because it was slow or crossed another transaction, the next has the same request id.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ledgerline_format::{
    Answer, Ending, Error, LogId, Naming, Part, Proposal, Request, Result, Ticket, Transaction,
    TxnId, Undecided, Verdict,
};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::{Delivery, Inspection, Writer};

/// How old a lake position a part may name. The lake log remembers verdicts for much longer.
const FRESH_ENOUGH: Duration = Duration::from_secs(5);
/// A transaction whose writer has gone is worked on for this long.
pub const COORDINATION_TIMEOUT: Duration = Duration::from_secs(60);
/// How many transactions a process coordinates at once. Each lists the undecided ones ahead of it,
/// so the cost is the square of this. The rest wait for a turn, and meanwhile hold up no table.
const TURNS_AT_ONCE: usize = 128;
/// A transaction that takes longer gives up its turn, so that one stuck table cannot stop them all.
const TURN: Duration = Duration::from_secs(3);
/// A proposal that waits this long is behind a transaction whose coordinator is gone.
const PATIENCE: Duration = Duration::from_millis(900);

/// The turns in which a process coordinates the transactions of others.
#[derive(Debug)]
pub(crate) struct Turns(Arc<Semaphore>);

impl Default for Turns {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(TURNS_AT_ONCE)))
    }
}

impl Writer {
    /// Waits for a turn, and gives the work of coordinating another process's transaction in it.
    pub async fn take_turn_to_coordinate(
        &self,
        txn: Transaction,
    ) -> impl Future<Output = Result<Ending>> + use<> {
        let (writer, turn) = (self.clone(), self.0.turns.0.clone().acquire_owned().await);
        async move {
            let mut work = pin!(writer.coordinate(&txn));
            if let Ok(ending) = timeout(TURN, &mut work).await {
                return ending;
            }
            drop(turn);
            let too_long = |_| Error::Unavailable("the transaction took too long".to_owned());
            timeout(COORDINATION_TIMEOUT - TURN, work).await.map_err(too_long)?
        }
    }

    /// Takes one of this process's own transactions to its end.
    ///
    /// Before every attempt it asks its route for a coordinator that serves many writers. Attempts
    /// are aborted when coordinators cross each other, so the fewer of those the better. But
    /// one with an inspection is offered to nobody, since another would commit it uninspected.
    pub(crate) async fn transact(
        &self,
        txn: &Transaction,
        inspection: Option<Inspection<'_>>,
        delivery: &Delivery,
    ) -> Result<Ending> {
        let mut attempt = 0;
        loop {
            let offer = self.submit(LogId::Lake, Request::Coordinate(txn.clone()), delivery);
            if inspection.is_none()
                && let Answer::Coordinated(Some(ending)) = offer.await?
            {
                return Ok(ending);
            }
            if let Some(ending) = self.try_once(txn, &mut attempt, inspection, delivery).await? {
                return Ok(ending);
            }
        }
    }

    /// Takes another process's transaction to its end.
    async fn coordinate(&self, txn: &Transaction) -> Result<Ending> {
        let (mut attempt, delivery) = (0, Delivery::default());
        loop {
            if let Some(ending) = self.try_once(txn, &mut attempt, None, &delivery).await? {
                return Ok(ending);
            }
        }
    }

    /// Makes one attempt. If that is aborted, moves on to the next: another coordinator may have got
    /// further than this one.
    async fn try_once(
        &self,
        txn: &Transaction,
        attempt: &mut u32,
        inspection: Option<Inspection<'_>>,
        delivery: &Delivery,
    ) -> Result<Option<Ending>> {
        let answers = self.attempt(txn, *attempt, inspection, delivery).await?;
        let aborted = answers.iter().filter_map(|answer| match answer {
            Answer::Aborted(last) => Some(*last),
            _ => None,
        });
        *attempt = aborted.fold(*attempt, u32::max).saturating_add(1);
        Ok(Ending::of(&answers))
    }

    /// Each table's answer to one attempt, once that attempt has a verdict.
    async fn attempt(
        &self,
        txn: &Transaction,
        attempt: u32,
        inspection: Option<Inspection<'_>>,
        delivery: &Delivery,
    ) -> Result<Vec<Answer>> {
        let id = TxnId { request: txn.id, attempt };
        let tables: Arc<[_]> = txn.writes.iter().map(|(table, ..)| *table).collect();
        let since = self.logs().lake().recent(FRESH_ENOUGH).await?.state.since_for(id);
        let part = Part { attempt, since, tables: tables.clone() };
        let began = Instant::now();
        let answers = try_join_all(txn.writes.iter().cloned().map(|(table, action, basis)| {
            let write = txn.write(action, basis, Some(part.clone()));
            self.submit(table.into(), Request::Write(write), delivery)
        }))
        .await?;
        // The transactions ahead of this one will take about as long to place their parts as it did.
        let patience = PATIENCE.max(began.elapsed() * 3).min(PATIENCE * 8);

        let tickets: Vec<Ticket> = answers.iter().filter_map(ticket).collect();
        if tickets.is_empty() {
            return Ok(answers);
        }
        let naming = Box::pin(self.with_retention(txn.naming.clone())).await?;
        let proposal = Proposal::new(id, tables.clone(), &tickets, naming);
        let may_commit = match inspection {
            _ if tickets.len() < tables.len() => Ok(false),
            Some(inspection) => Box::pin(self.inspect(id, &tables, inspection)).await,
            None => Ok(true),
        };
        let verdict = if answers.iter().any(|answer| matches!(answer, Answer::Saved(_))) {
            // Another coordinator has got the verdict, and each table's committer will look it up.
            None
        } else if may_commit == Ok(true) {
            self.propose(proposal, patience, delivery).await?
        } else {
            self.abort(proposal.subject).await?
        };

        let answers =
            try_join_all(tables.iter().zip(answers).map(async |(&table, answer)| match answer {
                Answer::Placed(_) => {
                    let outcome = Request::Outcome(id, verdict.clone());
                    self.ask(table.into(), outcome).await
                }
                answer => Ok(answer),
            }));
        // The tables are told of an abort first, so that it holds them up no longer.
        let answers = answers.await;
        may_commit.and(answers)
    }

    /// Gives a drop its table's retention. Once its part is placed, the last definition that the
    /// table will ever have is in its log.
    async fn with_retention(&self, mut naming: Option<Naming>) -> Result<Option<Naming>> {
        if let Some(drop) = naming.as_mut().filter(|naming| naming.to.is_none()) {
            let head = self.logs().log(drop.table).refresh().await?;
            drop.retention = head.state.definitions().map(|it| it.retention).max();
        }
        Ok(naming)
    }

    /// Asks for a commit verdict, which must wait for those of the transactions ahead (R5). If they
    /// take too long, asks for their aborts.
    async fn propose(
        &self,
        proposal: Proposal,
        patience: Duration,
        delivery: &Delivery,
    ) -> Result<Option<Verdict>> {
        let ahead = proposal.ahead.clone();
        let clear_the_way = async {
            for round in 1.. {
                tokio::time::sleep(patience * round).await;
                let is_due = |part: &&Undecided| part.txn.attempt.min(8) < round;
                join_all(ahead.iter().filter(is_due).map(|part| self.abort(*part))).await;
            }
        };
        tokio::select! {
            biased;
            answer = self.submit(LogId::Lake, Request::Propose(proposal), delivery) => {
                Ok(verdict(answer?))
            }
            () = clear_the_way => Ok(None),
        }
    }

    /// A part's verdict, which is abort unless it had one. None if the lake has forgotten.
    pub(crate) async fn abort(&self, part: Undecided) -> Result<Option<Verdict>> {
        Ok(verdict(self.ask(LogId::Lake, Request::Abort(part)).await?))
    }
}

fn ticket(answer: &Answer) -> Option<Ticket> {
    match answer {
        Answer::Placed(ticket) => Some(ticket.clone()),
        _ => None,
    }
}

fn verdict(answer: Answer) -> Option<Verdict> {
    match answer {
        Answer::Decided(verdict) => Some(verdict),
        _ => None,
    }
}
