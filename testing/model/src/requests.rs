//! One table's requests: copies, batches, refusals, withdrawals and forgotten clients (R3, R6).
//!
//! The network holds every request from the start and for ever. Any copy may reach any committer
//! at any time, alone or in a batch, and its sender hears every answer that the log ever gives.

use ledgerline_format::{
    Action, Answer, Fence, Refusal, Request, RequestId, Ruling, Time, TxnId, Verdict, Version,
};

use crate::ledger::{Committer, Ledger};
use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};
use crate::work::{self, Work};

/// A request, by its id, its work, and whether it is a part of a transaction.
#[derive(Clone, Copy)]
pub struct Sent {
    pub id: RequestId,
    pub work: Work,
    pub is_part: bool,
}

pub struct Requests {
    rules: Rules,
    sent: &'static [Sent],
    requests: Vec<Request>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    table: Ledger,
    /// The first final answer to each request.
    heard: Vec<Option<Heard>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Heard {
    Saved(Version),
    NotSaved,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Send(usize),
    SendToColdCommitter(usize),
    SendInOneBatch(usize, usize),
    Withdraw(usize),
    Commit(usize),
    Abort(usize),
    Fence(i64),
}

impl Requests {
    pub fn new(sent: &'static [Sent], rules: Rules) -> Self {
        let request =
            |sent: &Sent| sent.work.request(sent.id, sent.is_part.then(|| work::part(0, 0)));
        Self { rules, sent, requests: sent.iter().map(request).collect() }
    }

    fn next_table(&self, table: &Ledger, step: Step) -> Ledger {
        let decide = |index: usize, ruling| {
            let txn = TxnId { request: self.sent[index].id, attempt: 0 };
            table.note(&Verdict { txn, position: 1, ruling })
        };
        let submit = |request: &Request| table.submit(&[request], self.rules);
        match step {
            Step::Send(index) => submit(&self.requests[index]),
            Step::SendToColdCommitter(index) => table
                .submit(&[&self.requests[index]], Committer { rules: self.rules, is_cold: true }),
            Step::SendInOneBatch(first, second) => {
                table.submit(&[&self.requests[first], &self.requests[second]], self.rules)
            }
            Step::Withdraw(index) => submit(&Request::Withdraw(self.sent[index].id)),
            Step::Commit(index) => decide(index, Ruling::commit(Time(0), None)),
            Step::Abort(index) => decide(index, Ruling::Abort),
            Step::Fence(stamp) => submit(&work::bookkeeping(
                work::id(99, stamp.unsigned_abs(), 99),
                Action::Fence(Fence { stamp: Time(stamp), revision: Some(0), ..Fence::default() }),
            )),
        }
    }

    /// What the sender of a request would conclude from this state.
    fn hear(&self, table: &Ledger, index: usize, remarks: &mut Remarks) -> Option<Heard> {
        let id = self.sent[index].id;
        if self.rules.lacks(Rule::DuplicateBeforeFence) && id.stamp < table.state.fence.stamp {
            return Some(Heard::NotSaved);
        }
        let place = table.state.queue.iter().position(|e| e.id == id && e.part.is_none());
        remarks.reach_if(place.is_some(), "a commit waits behind a part");
        if let Some(place) = place.filter(|_| self.rules.lacks(Rule::AcknowledgeInOrder)) {
            return Some(Heard::Saved(table.state.table.mark.version + 1 + place as u64));
        }
        match table.state.answer(&self.requests[index])? {
            Answer::Saved(mark) => Some(Heard::Saved(mark.version)),
            Answer::Refused(refusal) => {
                remarks.reach(match refusal {
                    Refusal::Withdrawn => "a request is withdrawn",
                    Refusal::Behind => "a cold committer sends a request back",
                    Refusal::Replayed(..) => "a named writer's batch is replayed",
                    _ => "a request loses a conflict",
                });
                Some(Heard::NotSaved)
            }
            Answer::Forgotten => {
                let commit = table.commit(id);
                remarks.reach_if(commit.is_some(), "history settles a forgotten request");
                Some(commit.map_or(Heard::NotSaved, |commit| Heard::Saved(commit.mark.version)))
            }
            Answer::Aborted(_) => Some(Heard::NotSaved),
            Answer::Placed(_)
            | Answer::Afloat(_)
            | Answer::Passed(_)
            | Answer::Open(_)
            | Answer::Hollow
            | Answer::Decided(_)
            | Answer::Unvouched
            | Answer::Coordinated(_) => None,
        }
    }

    fn check(&self, world: &World, remarks: &mut Remarks) {
        let commits = &world.table.commits;
        for (sent, heard) in self.sent.iter().zip(&world.heard) {
            let mut own = commits.iter().filter(|commit| commit.request == sent.id);
            let truth = own.next().map_or(Heard::NotSaved, |c| Heard::Saved(c.mark.version));
            remarks.require(Promise::Saved, own.next().is_none());
            remarks.require(Promise::Saved, heard.is_none_or(|heard| heard == truth));
        }
        let work_of = |id| self.sent.iter().find(|sent| sent.id == id).map(|sent| sent.work);
        let done: Vec<Work> = commits.iter().filter_map(|commit| work_of(commit.request)).collect();
        for (index, later) in done.iter().enumerate() {
            let is_barred = done[..index].iter().any(|earlier| later.is_barred_by(*earlier));
            remarks.require(Promise::Conflicts, !is_barred);
        }
    }
}

impl Protocol for Requests {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        World { table: work::new_table(Time(0)), heard: vec![None; self.sent.len()] }
    }

    fn steps(&self, _: &World) -> Vec<Step> {
        let mut steps = Vec::new();
        for (index, sent) in self.sent.iter().enumerate() {
            steps.extend([Step::Send, Step::SendToColdCommitter, Step::Withdraw].map(|s| s(index)));
            steps.extend((0..self.sent.len()).map(|other| Step::SendInOneBatch(index, other)));
            if sent.is_part {
                steps.extend([Step::Commit(index), Step::Abort(index)]);
            }
            if !steps.contains(&Step::Fence(sent.id.stamp.0 + 1)) {
                steps.push(Step::Fence(sent.id.stamp.0 + 1));
            }
        }
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        let next = self.next_table(&world.table, step);
        if next == world.table {
            return;
        }
        for (index, first) in world.heard.iter_mut().enumerate() {
            let Some(heard) = self.hear(&next, index, remarks) else { continue };
            remarks.require(Promise::Saved, *first.get_or_insert(heard) == heard);
        }
        let only_refuses = next.commits.len() == world.table.commits.len()
            && matches!(step, Step::Withdraw(_) | Step::SendToColdCommitter(_));
        if !(only_refuses && self.rules.lacks(Rule::LogRefusals)) {
            world.table = next;
        }
        self.check(world, remarks);
    }
}
