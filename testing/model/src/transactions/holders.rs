//! Committers that keep parts open, and promise them their places with no segment (R21).
//!
//! Each runs the shipped [`Openings`]. Its claim may land at any later time, even after it seemed to fail,
//! or be won in a trimmed position. Any other committer may take the next position meanwhile.

use std::collections::BTreeSet;

use ledgerline_format::{Answer, Openings, Request, TxnId, Verdict};

use super::promises::is_prefix;
use super::{Lookup, Transactions, World, is_brief, look_up, txn};
use crate::ledger::{Digested, Ledger};
use crate::rules::Rule;
use crate::search::{Promise, Remarks};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Holder {
    table: usize,
    openings: Openings,
    /// The log as its last win left it, and whether that is confirmed, or else lies in a trimmed position.
    won: Option<(Ledger, bool)>,
    /// The log as its claim would leave it, and as one would that seemed to fail.
    claim: Option<Ledger>,
    stray: Option<Ledger>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It reads on, and claims for this request, with or without the notes that it could have.
    Claim {
        job: usize,
        attempt: u32,
        notes: bool,
    },
    /// It wins and is confirmed, or else loses.
    Land,
    WinTrimmed,
    SeemToFail,
    StrayLands,
    /// By the head that it last won, however long ago, or by one that it has just read.
    Promise {
        job: usize,
        attempt: u32,
        reads_on: bool,
    },
}

fn verdicts_for(world: &World, log: &Ledger) -> Vec<Verdict> {
    let found = |part| match look_up(&world.lake, world.floor, part) {
        Lookup::Found(verdict) => Some(verdict),
        Lookup::Pending | Lookup::Lost => None,
    };
    log.state.undecided().filter_map(found).collect()
}

impl Holder {
    pub fn new(table: usize) -> Self {
        Self { table, openings: Openings::default(), won: None, claim: None, stray: None }
    }

    /// What it may do about one attempt at a job in this table.
    pub fn steps_for(&self, world: &World, job: usize, attempt: u32, table: usize) -> Vec<Step> {
        let mut steps = Vec::new();
        if table != self.table {
            return steps;
        }
        if self.claim.is_none() {
            steps.push(Step::Claim { job, attempt, notes: false });
            let has_notes = !verdicts_for(world, &world.tables[table]).is_empty();
            steps.extend(has_notes.then_some(Step::Claim { job, attempt, notes: true }));
        }
        steps.extend([false, true].map(|reads_on| Step::Promise { job, attempt, reads_on }));
        steps
    }

    /// What may become of its claims, with or without a mishap.
    pub fn steps(&self, world: &World, may_err: bool) -> Vec<Step> {
        let mut steps = Vec::from_iter(self.stray.as_ref().map(|_| Step::StrayLands));
        if let Some(claim) = &self.claim {
            let is_next = claim.follows(&world.tables[self.table]);
            steps.push(Step::Land);
            steps.extend(may_err.then_some(if is_next {
                Step::SeemToFail
            } else {
                Step::WinTrimmed
            }));
        }
        steps
    }

    /// Drops what can no longer lead anywhere, so that more worlds are alike.
    pub fn drop_spent(&mut self, tables: &[Ledger], may_err: bool) {
        self.stray.take_if(|it| !it.follows(&tables[self.table]));
        self.claim.take_if(|it| !it.follows(&tables[self.table]) && !may_err);
        self.won.take_if(|(it, _)| it.state.open_parts().next().is_none());
    }
}

impl Transactions {
    pub(super) fn hold(&self, world: &mut World, index: usize, step: Step, remarks: &mut Remarks) {
        let mut holder = world.holders[index].clone();
        let log = world.tables[holder.table].clone();
        match step {
            Step::Claim { job, attempt, notes } => {
                let notes = if notes { verdicts_for(world, &log) } else { Vec::new() };
                let request = self.request(world, txn(job, attempt), holder.table, false);
                let open = holder.openings.stay_open(&log.state, &BTreeSet::new());
                let (by, batch) = (index as u64 + 1, Vec::from_iter(request));
                let next = log.extended(by, open, &notes, &batch, self.rules);
                let claim = next.last.as_ref().filter(|(_, it)| it.records.len() > notes.len());
                let Some((_, segment)) = claim else { return };
                if self.rules.has(Rule::PassingClaimDelaysPromise) {
                    holder.openings.claiming(&log.state, segment);
                }
                holder.claim = Some(next);
            }
            Step::Land | Step::WinTrimmed => {
                let is_true = step == Step::Land;
                world.mishaps += u8::from(!is_true);
                if let Some(won) = holder.claim.take().filter(|it| it.follows(&log) == is_true) {
                    let is_open = won.state.open_parts().next().is_some();
                    remarks.reach_if(is_true && won.has_passed(), "a write passes a part");
                    remarks.reach_if(!is_true && is_open, "a false tip has an open part");
                    holder.openings.won(&won.state);
                    world.tables[holder.table] = if is_true { won.clone() } else { log };
                    holder.won = Some((won, is_true));
                }
            }
            Step::SeemToFail => {
                world.mishaps += 1;
                holder.stray = holder.claim.take();
                let won = holder.won.iter().filter(|_| self.rules.lacks(Rule::FailedClaimMayLand));
                won.for_each(|(won, _)| holder.openings.won(&won.state));
            }
            Step::StrayLands => {
                let stray = holder.stray.take().unwrap_or(log);
                remarks.reach_if(stray.has_passed(), "a write passes after its put has failed");
                world.tables[holder.table] = stray;
            }
            Step::Promise { job, attempt, reads_on } => {
                let is_careless = self.rules.lacks(Rule::PromiseFromConfirmedHead);
                let won = holder.won.clone().filter(|(_, is_true)| *is_true || is_careless);
                let head = if reads_on { Some(log) } else { won.map(|(won, _)| won) };
                let Some(head) = head else { return };
                self.promise(world, &mut holder, &head, txn(job, attempt), remarks);
            }
        }
        world.holders[index] = holder;
    }

    fn promise(
        &self,
        world: &mut World,
        holder: &mut Holder,
        head: &Ledger,
        txn: TxnId,
        remarks: &mut Remarks,
    ) {
        let mut openings = holder.openings.clone();
        let has_won = holder.won.as_ref().is_some_and(|(won, _)| won == head);
        if self.rules.lacks(Rule::OnlyTheWinnerPromises) && !has_won {
            openings.won(&head.state);
        }
        let first = world.tickets.get(&(txn, holder.table));
        let is_again = first.is_some_and(|it| is_brief(txn, it));
        let is_brief = self.cast.is_brief && !is_again;
        let Some(mut ticket) = openings.promise(&head.state, txn, is_brief) else { return };
        if self.rules.has(Rule::NextSegmentKeepsPromise) {
            holder.openings = openings;
        }
        if self.rules.lacks(Rule::DateFromClosing) {
            (ticket.time, ticket.untimed) = (head.state.time, 0);
        }
        let is_passed = *head != world.tables[holder.table];
        remarks.reach_if(is_passed, "a committer that has been passed gives a promise");
        remarks.reach_if(holder.claim.is_some(), "a promise is given beside a claim");
        let held = if is_again { &mut world.whole_tickets } else { &mut world.tickets };
        held.entry((txn, holder.table)).or_insert_with(|| Digested::new(ticket));
    }

    /// A segment by any other committer, which gives a part its ticket by closing it.
    pub(super) fn close(&self, world: &mut World, txn: TxnId, table: usize) {
        if world.tables[table].state.has_open(txn) {
            world.tables[table] = self.by_rival(&world.tables[table], &[], &[]);
        }
        let request = Request::Close { txn, is_brief: self.cast.is_brief };
        if let Some(Answer::Placed(ticket)) = world.tables[table].state.answer(&request) {
            world.tickets.entry((txn, table)).or_insert_with(|| Digested::new(ticket));
        }
    }

    pub(super) fn by_rival(&self, log: &Ledger, notes: &[Verdict], batch: &[Request]) -> Ledger {
        let keeps_open = self.rules.lacks(Rule::OthersCloseAll) && !batch.is_empty();
        let next = log.extended(0, if keeps_open { u32::MAX } else { 0 }, notes, batch, self.rules);
        let is_empty = next.last.as_ref().is_some_and(|(_, segment)| segment.records.is_empty());
        if is_empty && !batch.is_empty() { log.clone() } else { next }
    }

    /// Whichever head a reader has, and whenever it applies verdicts, it finds versions that are final.
    /// With the newest head it finds every committed transaction, though it neither waits nor writes.
    pub(super) fn check_places(&self, world: &World, table: usize, remarks: &mut Remarks) {
        let truth = world.settled(table);
        let owed = world.committed() & self.jobs_changing(table);
        remarks.require(Promise::Fresh, owed & !self.jobs_in(&truth.commits) == 0);
        remarks.require(Promise::Fresh, truth.state.unplaced(&[]).is_none());
        let mut log = &world.tables[table];
        while let Some((parent, segment)) = &log.last {
            let earlier = world.with_verdicts(parent);
            remarks.require(Promise::Exact, is_prefix(&earlier.commits, &truth.commits));
            let is_left_out = parent.state.queue.undecided().any(|entry| {
                let verdict = world.lake.verdicts.iter().find(|it| Some(it.txn) == entry.txn());
                verdict.and_then(|it| entry.place_by(it)) > Some(parent.state.position)
            });
            remarks.reach_if(is_left_out, "an older head does without a committed part");
            let later = earlier.read_on(segment);
            remarks.require(Promise::Exact, is_prefix(&later.commits, &truth.commits));
            log = parent;
        }
    }
}
