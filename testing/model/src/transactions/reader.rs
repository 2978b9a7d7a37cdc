//! A transaction's cut of every table, one request to the bucket at a time (R7).

use ledgerline_format::{Answer, Commit, TableId, TxnId};

use super::floating::later;
use super::promises::{Jobs, is_prefix};
use super::{Lookup, Transactions, World, abort};
use crate::ledger::Ledger;
use crate::rules::Rule;
use crate::search::{Promise, Remarks};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reader {
    Idle,
    Reading(Snapshot),
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Snapshot {
    lake: Ledger,
    /// The table that it has got to.
    table: usize,
    /// That table as it was read, while old verdicts are looked for.
    held: Option<Ledger>,
    /// The parts whose verdicts it looked for in vain, before it last read the table.
    lost: Vec<TxnId>,
    /// What could have been acknowledged when it began.
    owed: Jobs,
    /// What it has found in the tables so far, and what it has found missing.
    seen: Jobs,
    missed: Jobs,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Lake,
    Table(usize),
    LakeHistory,
}

impl Reader {
    pub fn next_step(&self) -> Option<Step> {
        match self {
            Self::Idle => Some(Step::Lake),
            Self::Reading(Snapshot { held: None, table, .. }) => Some(Step::Table(*table)),
            Self::Reading(_) => Some(Step::LakeHistory),
            Self::Done => None,
        }
    }
}

impl Transactions {
    pub(super) fn read(&self, world: &mut World, remarks: &mut Remarks) {
        world.reader = match std::mem::replace(&mut world.reader, Reader::Done) {
            Reader::Idle => Reader::Reading(self.begin(world)),
            Reader::Reading(snapshot) => self.go_on(world, snapshot, remarks),
            Reader::Done => Reader::Done,
        };
    }

    fn begin(&self, world: &World) -> Snapshot {
        let saved = (0..world.tables.len()).map(|at| self.jobs_in(&world.settled(at).commits));
        let owed = saved.fold(world.committed(), |owed, jobs| owed | jobs);
        let lake = world.lake.clone();
        Snapshot { lake, table: 0, held: None, lost: Vec::new(), owed, seen: 0, missed: 0 }
    }

    fn go_on(&self, world: &World, mut snapshot: Snapshot, remarks: &mut Remarks) -> Reader {
        if self.rules.lacks(Rule::LakeFirst) {
            snapshot.lake = world.lake.clone();
        }
        let held = snapshot.held.take();
        let table = held.as_ref().unwrap_or(&world.tables[snapshot.table]);
        let needs_history = table.state.undecided().any(|part| {
            snapshot.lake.state.catalog.answer(part) == Some(Answer::Forgotten)
                && !snapshot.lost.contains(&part.txn)
        });
        if needs_history && held.is_none() {
            return Reader::Reading(Snapshot { held: Some(table.clone()), ..snapshot });
        }
        let Some(table) = self.overlay(world, table, &mut snapshot, remarks) else {
            return Reader::Reading(snapshot);
        };
        let cuts = self.rules.has(Rule::CutAtLakePosition);
        let is_within = |c: &Commit| c.mark.lake <= snapshot.lake.state.position || !cuts;
        let (commits, later) = table.commits.split_at(table.commits.partition_point(is_within));
        remarks.reach_if(!later.is_empty(), "a snapshot cuts off a noted commit");
        self.check_table(world, commits, &mut snapshot, remarks);
        snapshot.table += 1;
        snapshot.lost.clear();
        if snapshot.table < world.tables.len() { Reader::Reading(snapshot) } else { Reader::Done }
    }

    /// Applies the verdicts up to the snapshot's position. None if the table must be read again.
    fn overlay(
        &self,
        world: &World,
        table: &Ledger,
        snapshot: &mut Snapshot,
        remarks: &mut Remarks,
    ) -> Option<Ledger> {
        let mut copy =
            later(&snapshot.lake, table).iter().fold(table.clone(), |log, it| log.overlaid(it));
        for part in table.state.undecided() {
            let verdict = match self.look_up(&snapshot.lake, world.floor, part) {
                Lookup::Pending if table.state.queue.floating() > 0 => continue,
                Lookup::Pending => break,
                Lookup::Found(verdict) => verdict,
                Lookup::Lost
                    if snapshot.lost.contains(&part.txn) || self.rules.lacks(Rule::RereadTable) =>
                {
                    remarks.reach("a reader aborts a part whose verdict is lost");
                    abort(part)
                }
                Lookup::Lost => {
                    let is_committed =
                        world.committed() & 1 << super::job_of(part.txn.request) != 0;
                    remarks.reach_if(is_committed, "a commit verdict is trimmed under a reader");
                    snapshot.lost.push(part.txn);
                    return None;
                }
            };
            copy = copy.overlaid(&verdict);
        }
        remarks.reach_if(copy.commits.len() > table.commits.len(), "a reader overlays a verdict");
        Some(copy)
    }

    fn check_table(
        &self,
        world: &World,
        commits: &[Commit],
        snapshot: &mut Snapshot,
        remarks: &mut Remarks,
    ) {
        let at = snapshot.table;
        let seen = self.jobs_in(commits);
        snapshot.seen |= seen;
        snapshot.missed |= self.jobs_changing(at) & !seen;
        remarks.require(Promise::AllOrNone, snapshot.seen & snapshot.missed == 0);
        remarks.require(Promise::Fresh, snapshot.owed & snapshot.missed == 0);
        remarks.require(Promise::Exact, is_prefix(commits, &world.settled(at).commits));

        let is_named = snapshot.lake.state.catalog.names.values().any(|t| *t == TableId(at as u64));
        let is_drop =
            |commit: &Commit| commit.change.operation == ledgerline_format::Operation::Drop;
        let exists = commits.last().is_some_and(|last| !is_drop(last));
        remarks.require(Promise::AllOrNone, is_named == exists);
    }
}
