//! Coordinating a transaction: a part in each table's log, then one verdict in the lake log (R4, R5).
//!
//! This is two-phase commit, with the lake log as the coordinator's record. So the coordinator holds
//! nothing: any number may work on one transaction, and any may die at any step. If one *attempt* is
//! aborted, because it was slow or crossed another transaction, the next has the same request id.

mod closing;
mod laps;
mod turns;
mod window;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use ledgerline_format::feature::FLOATING_PARTS;
use ledgerline_format::{
    Answer, Ending, Error, LogId, Naming, Part, Position, Proposal, Request, Result, Ticket,
    Transaction, TxnId, Undecided, Verdict, Write,
};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use self::laps::{Laps, Phase};
use self::turns::Stage;
pub(crate) use self::turns::Turns;
use crate::inspect::Checks;
use crate::{Delivery, Writer, write_time};

/// How old a lake position a part may name. The lake log remembers verdicts for much longer.
const FRESH_ENOUGH: Duration = Duration::from_secs(5);
/// A transaction whose writer has gone is worked on for this long.
pub const COORDINATION_TIMEOUT: Duration = Duration::from_secs(60);
/// A slow transaction that takes longer gives up its turn, so that one stuck table cannot stop them all.
const TURN: Duration = Duration::from_secs(3);
/// A transaction that waits only for the store takes no longer than so many puts.
const MOST_WRITES: u32 = 10;
/// A proposal that waits this long is behind a transaction whose coordinator is gone.
const PATIENCE: Duration = Duration::from_millis(900);

/// A transaction, and how this process goes about it.
#[derive(Clone, Copy)]
struct Job<'a, 'b> {
    txn: &'a Transaction,
    inspection: Checks<'b>,
    delivery: &'a Delivery,
    laps: &'a Laps,
    /// Whether to ask for brief tickets first. They pay only where many transactions meet.
    is_brief: bool,
    /// Whether its parts may be open. An inspection needs them to have their places.
    may_open: bool,
    /// Whether they may float instead.
    may_float: bool,
}

impl Writer {
    /// Waits for a turn, and gives the work of coordinating another process's transaction in it.
    /// That has no ending if the transaction is hollow, and its first attempt fails.
    pub async fn take_turn_to_coordinate(
        &self,
        txn: Transaction,
    ) -> impl Future<Output = Result<Option<Ending>>> + use<> {
        let (writer, laps) = (self.clone(), Laps::new(txn.writes.len()));
        let turn = self.0.turns.window.take().await;
        laps.end(Phase::Turn);
        async move {
            let (began, mut work) = (Instant::now(), pin!(writer.coordinate(&txn, &laps)));
            let window = &writer.0.turns.window;
            let ending = timeout(TURN.max(window.slow() * 5 / 4), &mut work).await;
            let put = writer.objects().congestion().unwrap_or(write_time(writer.objects()));
            let took = began.elapsed().saturating_sub(laps.behind_others());
            let latest = Some(writer.objects().latest_puts()).filter(|it| !it.is_zero());
            let quickest = latest.into_iter().chain(laps.quickest_part()).min();
            window.end(turn, took, put * MOST_WRITES, quickest.unwrap_or(Duration::MAX));
            if let Ok(ending) = ending {
                return ending;
            }
            let too_long = |_| Error::Unavailable("the transaction took too long".to_owned());
            timeout_at(began + COORDINATION_TIMEOUT, work).await.map_err(too_long)?
        }
    }

    /// How long the transactions of others are waiting for their turns, if that is seconds.
    pub fn backlog_of_transactions(&self) -> Duration {
        self.0.turns.window.backlog()
    }

    /// Takes one of this process's own transactions to its end.
    ///
    /// Before every attempt it asks its route for a coordinator that serves many writers. Attempts
    /// are aborted when coordinators cross each other, so the fewer of those the better. But
    /// one with an inspection is offered to nobody, since another would commit it uninspected.
    pub(crate) async fn transact(
        &self,
        txn: &Transaction,
        inspection: Checks<'_>,
        delivery: &Delivery,
    ) -> Result<Ending> {
        let (mut attempt, laps) = (0, &Laps::new(txn.writes.len()));
        let job = Job {
            txn,
            inspection,
            delivery,
            laps,
            is_brief: false,
            may_open: false,
            may_float: false,
        };
        loop {
            if inspection.is_none()
                && let Some(ending) = self.offer(job).await?
            {
                return Ok(ending);
            }
            self.recheck_logs(txn).await?;
            if let (Some(ending), _) = self.try_once(job, &mut attempt).await? {
                return Ok(ending);
            }
        }
    }

    /// Fails if one of a transaction's logs is found to have lost a segment. It looks at all of them
    /// at once, and before a part is placed that could then get no verdict.
    pub async fn recheck_logs(&self, txn: &Transaction) -> Result<()> {
        let logs = txn.writes.iter().map(|(table, ..)| LogId::from(*table)).chain([LogId::Lake]);
        let logs = Vec::from_iter(logs.map(|log| self.logs().log(log)));
        try_join_all(logs.iter().map(|log| log.recheck_for_transaction())).await.map(drop)
    }

    /// Takes another process's transaction to its end.
    ///
    /// Two relays that both went on coordinating would cross each other again and again. So after an
    /// abort it is offered to the lake log's relay, which makes an attempt before it offers it on.
    async fn coordinate(&self, txn: &Transaction, laps: &Laps) -> Result<Option<Ending>> {
        let (mut attempt, delivery) = (0, &Delivery::default());
        let may_float =
            self.should_float() && txn.naming.is_none() && txn.features.has(FLOATING_PARTS);
        let may_open = self.should_open() && txn.naming.is_none() && !may_float;
        let inspection = Checks::NONE;
        let job = Job { txn, inspection, delivery, laps, is_brief: true, may_open, may_float };
        loop {
            let (mut ending, was_placed) = self.try_once(job, &mut attempt).await?;
            if ending.is_none() && txn.is_hollow() {
                // Only its writer has the rows for another.
                return Ok(None);
            }
            if ending.is_none() && was_placed && self.options().is_server {
                ending = self.offer(job).await?;
            }
            if ending.is_some() {
                return Ok(ending);
            }
        }
    }

    /// How it ended, if the route has another coordinator for it.
    async fn offer(&self, Job { txn, delivery, .. }: Job<'_, '_>) -> Result<Option<Ending>> {
        match self.submit(LogId::Lake, Request::Coordinate(txn.clone()), delivery).await? {
            Answer::Coordinated(ending) => Ok(ending),
            _ => Ok(None),
        }
    }

    /// Makes one attempt, and says whether any part of it was placed. If it is aborted, moves on to
    /// the next: another coordinator may have got further than this one.
    async fn try_once(
        &self,
        job: Job<'_, '_>,
        attempt: &mut u32,
    ) -> Result<(Option<Ending>, bool)> {
        let (answers, was_placed) = self.attempt(job, *attempt).await?;
        job.laps.report(*attempt, Ending::of(&answers).is_some());
        let aborted = answers.iter().filter_map(|answer| match answer {
            Answer::Aborted(last) => Some(*last),
            _ => None,
        });
        *attempt = aborted.fold(*attempt, u32::max).saturating_add(1);
        Ok((Ending::of(&answers), was_placed))
    }

    /// Each table's answer to one attempt, once that attempt has a verdict.
    async fn attempt(&self, mut job: Job<'_, '_>, attempt: u32) -> Result<(Vec<Answer>, bool)> {
        let id = TxnId { request: job.txn.id, attempt };
        // It may well cross others again, and whole lists show all the cycles at once.
        job.is_brief &= attempt == 0 || !self.0.turns.window.are_few();
        let tables: Arc<[_]> = job.txn.writes.iter().map(|(table, ..)| *table).collect();
        let since = self.since(id).await?;
        let part = Part { attempt, since, tables: tables.clone(), ..Part::default() };
        let began = Instant::now();
        let sending = self.0.turns.send(id, tables.clone(), self.patience(job, attempt));
        let mut answers = self.place(job, &part, &sending.follows).await?;
        sending.calls();
        job.laps.end(Phase::Parts);
        // The transactions ahead of this one will take about as long to place their parts as it did.
        let patience = (Instant::now(), PATIENCE.max(began.elapsed() * 3).min(PATIENCE * 8));
        if answers.iter().any(|answer| matches!(answer, Answer::Open(_))) {
            Box::pin(self.close_in_turn(job, &sending, &mut answers)).await?;
        }
        let is_placed = |answer: &Answer| answer.ticket().is_some();
        let was_placed = answers.iter().any(is_placed);

        let (verdict, may_commit) = loop {
            let tickets: Vec<Ticket> = answers.iter().filter_map(Answer::ticket).cloned().collect();
            if tickets.is_empty() {
                return Ok((answers, was_placed));
            }
            let naming = Box::pin(self.with_retention(job.txn.naming.clone())).await?;
            let proposal = Proposal::new(id, tables.clone(), &tickets, naming);
            let may_commit = match job.inspection {
                _ if tickets.len() < tables.len() => Ok(false),
                checks if checks.is_none() => Ok(true),
                checks => Box::pin(self.inspect(id, &tables, checks)).await,
            };
            if answers.iter().any(|answer| matches!(answer, Answer::Saved(_))) {
                // Another coordinator has got the verdict, and each table's committer will look it up.
                break (None, may_commit);
            } else if may_commit != Ok(true) {
                break (self.abort(proposal.subject).await?, may_commit);
            }
            // Those behind it go by how far it and all ahead of it have got. If a coordinator before this
            // one saved their parts first, it waits for their verdicts, and they must not wait for its own.
            let keep_pace = async {
                sending.reach(Stage::Saved).await;
                sending.reach(Stage::QuietClosed).await;
                std::future::pending().await
            };
            sending.waits();
            let answer = tokio::select! {
                biased;
                answer = self.propose(proposal, patience, job.delivery) => answer?,
                never = keep_pace => never,
            };
            match answer {
                Answer::Unvouched => job.is_brief = false,
                answer => break (verdict(answer), may_commit),
            }
            sending.calls();
            Box::pin(self.ask_for_tickets(job, id, &mut answers, is_placed)).await?;
        };
        drop(sending);
        job.laps.end(Phase::Verdict);

        let answers =
            try_join_all(tables.iter().zip(answers).map(async |(&table, answer)| match answer {
                Answer::Placed(_) | Answer::Afloat(_) => {
                    let outcome = Request::Outcome(id, verdict.clone());
                    self.ask(table.into(), outcome).await
                }
                answer => Ok(answer),
            }));
        // The tables are told of an abort first, so that it holds them up no longer.
        let answers = answers.await;
        job.laps.end(Phase::Versions);
        may_commit.and(answers).map(|answers| (answers, true))
    }

    /// A lake position before any verdict on this attempt (R4).
    ///
    /// Any earlier one is as safe, but the attempt lapses if the lake has since forgotten a later
    /// verdict. A process that holds the lake log has seldom missed one, so it does not wait to look.
    async fn since(&self, txn: TxnId) -> Result<Position> {
        let lake = self.logs().lake();
        let held = lake.cached().filter(|head| head.state.holder == Some(self.process()));
        let is_taken_over = held.is_none()
            && self.options().is_server
            && lake.cached().is_some_and(|head| head.state.holder.is_some());
        if is_taken_over {
            // While the parts are placed, it finds out where the relay before it stopped.
            let (lake, age) = (lake.clone(), write_time(self.objects()));
            tokio::spawn(async move { lake.recent(age).await.map(drop) });
        }
        let Some(head) = held.filter(|_| txn.attempt == 0) else {
            // It could ask for no verdict, and its parts would hold up their tables.
            let state = &lake.recent(FRESH_ENOUGH).await?.state;
            return state.check_writable().map(|()| state.since_for(txn));
        };
        if lake.staleness() > FRESH_ENOUGH {
            // Its committer is then ready for the verdict by the time that the parts are placed.
            tokio::spawn(async move { lake.recent(FRESH_ENOUGH).await.map(drop) });
        }
        Ok(head.state.since_for(txn))
    }

    /// Sends all its parts at once.
    async fn place(
        &self,
        Job { txn, delivery, laps, is_brief, may_open, may_float, .. }: Job<'_, '_>,
        part: &Part,
        follows: &[Option<TxnId>],
    ) -> Result<Vec<Answer>> {
        let (writes, began) = (txn.writes.iter().cloned().enumerate(), Instant::now());
        try_join_all(writes.map(|(index, (table, action, basis))| {
            let follows = follows.get(index).copied().flatten();
            let (open_in, floats_in) = (may_open.then_some(table), may_float.then_some(table));
            let part = Part { open_in, floats_in, ..part.clone() };
            let write = Write { follows, is_brief, ..txn.write(action, basis, Some(part)) };
            self.submit(table.into(), Request::Write(write), delivery).inspect_ok(move |answer| {
                if let Answer::Placed(_) | Answer::Afloat(_) | Answer::Open(_) = answer {
                    laps.note_part(began.elapsed());
                }
            })
        }))
        .await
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
    /// take too long from when it `began`, asks for their aborts.
    async fn propose(
        &self,
        proposal: Proposal,
        (began, patience): (Instant, Duration),
        delivery: &Delivery,
    ) -> Result<Answer> {
        let ahead = Vec::from_iter(proposal.awaited());
        let clear_the_way = async {
            let (mut due, mut round) = (began, 0);
            loop {
                round += 1;
                due += patience * round;
                sleep_until(due).await;
                let is_due = |part: &&Undecided| part.txn.attempt.min(8) < round;
                join_all(ahead.iter().filter(is_due).map(|part| self.abort_if_stuck(*part))).await;
            }
        };
        tokio::select! {
            biased;
            answer = self.submit(LogId::Lake, Request::propose(proposal), delivery) => answer,
            never = clear_the_way => never,
        }
    }

    /// Waits while this process is at work on an attempt that has no verdict, and is not stuck.
    pub async fn outwait_attempt(&self, txn: TxnId) {
        self.0.turns.outwait(txn).await;
    }

    /// As [`Self::abort`], once neither this process nor its route knows the attempt to be getting on.
    pub(crate) async fn abort_if_stuck(&self, part: Undecided) -> Result<Option<Verdict>> {
        self.outwait_attempt(part.txn).await;
        self.route().outwait_attempt(part.txn).await;
        self.abort(part).await
    }

    /// A part's verdict, which is abort unless it had one. None if the lake has forgotten.
    pub(crate) async fn abort(&self, part: Undecided) -> Result<Option<Verdict>> {
        Ok(verdict(self.ask(LogId::Lake, Request::Abort(part)).await?))
    }
}

fn verdict(answer: Answer) -> Option<Verdict> {
    match answer {
        Answer::Decided(verdict) => Some(verdict),
        _ => None,
    }
}
