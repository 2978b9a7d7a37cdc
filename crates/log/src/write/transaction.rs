//! Driving a transaction: a part in each table's log, then one verdict in the lake log (R4, R5).
//!
//! The driver holds nothing. Any number may drive the same transaction, and any may die at any step.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ledgerline_format::{
    Answer, Ending, Error, LogId, Part, Proposal, Request, Result, TableId, Ticket, Transaction,
    TxnId, Undecided, Verdict, Write,
};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::committer::{Delivery, inbox_traffic};
use crate::{Logs, Via};

/// Well within the time that the lake remembers verdicts.
const FRESH_ENOUGH: Duration = Duration::from_secs(5);
/// A transaction whose writer has gone is driven on for this long.
pub(crate) const DRIVE_TIMEOUT: Duration = Duration::from_secs(60);
/// Each undecided transaction lists those ahead of it, so a backlog that is begun all at once costs
/// its square. The rest wait for a turn, where they hold up no table.
const DRIVES_AT_ONCE: usize = 128;
/// One that takes longer gives up its turn, so that a stuck table cannot stop them all.
const DRIVE_TURN: Duration = Duration::from_secs(3);
/// A proposal that waits this long is behind a transaction whose driver is gone.
const PATIENCE: Duration = Duration::from_millis(900);

/// The turns in which a process drives the transactions of others.
#[derive(Debug)]
pub(crate) struct Turns(Arc<Semaphore>);

impl Default for Turns {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(DRIVES_AT_ONCE)))
    }
}

impl Logs {
    /// Waits for a turn, and gives the work of driving another process's transaction in it.
    pub(crate) async fn take_turn_to_drive(
        &self,
        txn: Transaction,
    ) -> impl Future<Output = Result<Ending>> + use<> {
        let (logs, turn) = (self.clone(), self.0.turns.0.clone().acquire_owned().await);
        async move {
            let delivery = Delivery::default();
            let mut drive = pin!(logs.drive_here(&txn, &delivery));
            if let Ok(ending) = timeout(DRIVE_TURN, &mut drive).await {
                return ending;
            }
            drop(turn);
            let too_long = |_| Error::Unavailable("the transaction took too long".to_owned());
            timeout(DRIVE_TIMEOUT - DRIVE_TURN, drive).await.map_err(too_long)?
        }
    }

    /// Gets a transaction driven with no relay: by the lake log's sweeper, if there is one.
    ///
    /// It is offered again before every attempt. Attempts are aborted when many drivers cross each
    /// other, and the more that try again by themselves, the fewer get through.
    pub(crate) async fn drive_by_bucket(
        &self,
        txn: &Transaction,
        delivery: &Delivery,
    ) -> Result<Ending> {
        let (lake, mut attempt) = (self.lake(), 0);
        while txn.naming.is_none() && !self.is_driver() {
            let offer = self.submit_here(&lake, Request::Drive(txn.clone()), delivery.clone());
            let (answer, last) = futures::join!(offer, self.busiest_inbox(txn));
            if let Answer::Driven(Some(ending)) = answer? {
                return Ok(ending);
            }
            let answers = self.attempt(txn, attempt, last, delivery).await?;
            if let Some(ending) = Ending::of(&answers) {
                return Ok(ending);
            }
            attempt = next_attempt(attempt, &answers);
        }
        self.drive_here(txn, delivery).await
    }

    /// Drives a transaction from this process, to its end.
    pub(crate) async fn drive_here(
        &self,
        txn: &Transaction,
        delivery: &Delivery,
    ) -> Result<Ending> {
        let mut attempt = 0;
        loop {
            let answers = self.attempt(txn, attempt, None, delivery).await?;
            if let Some(ending) = Ending::of(&answers) {
                return Ok(ending);
            }
            attempt = next_attempt(attempt, &answers);
        }
    }

    /// Each table's answer to one attempt, once that attempt has a verdict. The part at index `last`
    /// is placed after the others.
    async fn attempt(
        &self,
        txn: &Transaction,
        attempt: u32,
        last: Option<usize>,
        delivery: &Delivery,
    ) -> Result<Vec<Answer>> {
        let id = TxnId { request: txn.id, attempt };
        let tables: Arc<[_]> = txn.writes.iter().map(|(table, ..)| *table).collect();
        let since = self.lake().recent(FRESH_ENOUGH).await?.state.since_for(id);
        let part = Part { attempt, since, tables: tables.clone() };
        let began = Instant::now();
        let answers = self.place(txn, &part, last, delivery).await?;
        // Others take about as long over their parts as this one did.
        let patience = PATIENCE.max(began.elapsed() * 3).min(PATIENCE * 8);

        let tickets: Vec<Ticket> = answers.iter().filter_map(ticket).collect();
        if tickets.is_empty() {
            return Ok(answers);
        }
        let proposal = Proposal::new(id, tables.clone(), &tickets, txn.naming.clone());
        let verdict = if answers.iter().any(|answer| matches!(answer, Answer::Saved(_))) {
            // It has its verdict, and each table's committer finds that for itself.
            None
        } else if tickets.len() == tables.len() {
            self.propose(proposal, patience, delivery).await?
        } else {
            self.abort(proposal.subject).await?
        };

        try_join_all(tables.iter().zip(answers).map(async |(&table, answer)| match answer {
            Answer::Placed(_) => {
                let outcome = Request::Outcome(id, verdict.clone());
                self.submit(table.into(), outcome, Delivery::default()).await
            }
            answer => Ok(answer),
        }))
        .await
    }

    /// Each table's answer to its part.
    ///
    /// A whole table waits behind an undecided part, and the way back from an inbox is long. So the
    /// busiest table with an inbox gets its part last, and its sweeper asks for the verdict.
    async fn place(
        &self,
        txn: &Transaction,
        part: &Part,
        last: Option<usize>,
        delivery: &Delivery,
    ) -> Result<Vec<Answer>> {
        let mut writes =
            Vec::from_iter(txn.writes.iter().cloned().map(|(table, action, basis)| {
                (
                    table,
                    Write { id: txn.id, action, basis, part: Some(part.clone()), after: txn.after },
                )
            }));
        let last = last.map(|index| (index, writes.remove(index)));
        let submit = |table: TableId, request| self.submit(table.into(), request, delivery.clone());
        let others = writes.into_iter().map(|(table, write)| submit(table, Request::Write(write)));
        let mut answers = try_join_all(others).await?;
        let Some((index, (table, write))) = last else { return Ok(answers) };

        let tickets = answers.iter().filter_map(ticket).collect();
        let mut answer = submit(table, Request::LastPart(write, tickets)).await?;
        if matches!(answer, Answer::Placed(_)) {
            let id = TxnId { request: txn.id, attempt: part.attempt };
            let outcome = submit(table, Request::Outcome(id, None));
            answer =
                timeout(self.objects().usual_write() * 4, outcome).await.unwrap_or(Ok(answer))?;
        }
        answers.insert(index, answer);
        Ok(answers)
    }

    /// Which of a transaction's tables has the busiest inbox now. What this process saw earlier is
    /// too often wrong, and then a hot table waits for a cool one.
    async fn busiest_inbox(&self, txn: &Transaction) -> Option<usize> {
        if self.0.options.via == Via::Direct {
            return None;
        }
        let traffic = txn.writes.iter().map(|(table, ..)| inbox_traffic(self.objects(), *table));
        let traffic = join_all(traffic).await.into_iter().enumerate();
        traffic.filter_map(|(index, answers)| Some((answers?, index))).max().map(|(_, index)| index)
    }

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
            answer = self.submit(LogId::Lake, Request::Propose(proposal), delivery.clone()) => {
                Ok(verdict(answer?))
            }
            () = clear_the_way => Ok(None),
        }
    }

    /// A part's verdict, which is abort unless it had one. None if the lake has forgotten.
    async fn abort(&self, part: Undecided) -> Result<Option<Verdict>> {
        Ok(verdict(self.submit(LogId::Lake, Request::Abort(part), Delivery::default()).await?))
    }
}

/// The attempt to make after one that got these answers. Another driver may have got further.
fn next_attempt(attempt: u32, answers: &[Answer]) -> u32 {
    let aborted = answers.iter().filter_map(|answer| match answer {
        Answer::Aborted(last) => Some(*last),
        _ => None,
    });
    aborted.fold(attempt, u32::max).saturating_add(1)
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
