//! The promises, as seen by someone who has the whole history of every log.

use ledgerline_format::{Answer, Commit, Proposal, Ruling, TableId, Time, Undecided};

use super::floating::later;
use super::{Lookup, Transactions, World, is_commit, job_of, look_up};
use crate::ledger::Ledger;
use crate::rules::Rule;
use crate::search::{Promise, Remarks};
use crate::work::Work;

/// A set of jobs, one bit each.
pub type Jobs = u8;

impl World {
    /// A table with every verdict so far applied, whether or not it is noted or trimmed.
    pub(super) fn settled(&self, table: usize) -> Ledger {
        self.with_verdicts(&self.tables[table])
    }

    /// The same of any head of a table.
    pub(super) fn with_verdicts(&self, table: &Ledger) -> Ledger {
        let told = later(&self.lake, table).iter().fold(table.clone(), |log, it| log.overlaid(it));
        table.state.undecided().fold(told, |table, part| match look_up(&self.lake, 0, part) {
            Lookup::Found(verdict) => table.overlaid(&verdict),
            Lookup::Pending | Lookup::Lost => table,
        })
    }

    /// The proposals that wait, but for the brief ones that name a part which will never commit.
    pub(super) fn live_proposals(&self) -> impl Iterator<Item = &Proposal> {
        let catalog = &self.lake.state.catalog;
        let may_commit = |part| match catalog.answer(part) {
            Some(Answer::Decided(verdict)) => is_commit(&verdict) && verdict.decides(part),
            answer => answer.is_none(),
        };
        let open = self.lake.waiting.iter().filter(|it| catalog.answer(it.subject).is_none());
        open.filter(move |it| !it.is_brief() || it.awaited().all(may_commit))
    }

    /// The transactions with a commit verdict.
    pub(super) fn committed(&self) -> Jobs {
        let commits = self.lake.verdicts.iter().filter(|verdict| is_commit(verdict));
        commits.fold(0, |jobs, verdict| jobs | 1 << job_of(verdict.txn.request))
    }
}

pub fn is_prefix(commits: &[Commit], history: &[Commit]) -> bool {
    commits.len() <= history.len()
        && commits.iter().zip(history).all(|(a, b)| (a.request, a.mark) == (b.request, b.mark))
}

impl Transactions {
    pub(super) fn jobs_in(&self, commits: &[Commit]) -> Jobs {
        let jobs = commits.iter().map(|commit| job_of(commit.request));
        jobs.filter(|job| *job < self.cast.jobs.len()).fold(0, |jobs, job| jobs | 1 << job)
    }

    /// The jobs that take a version in this table.
    pub(super) fn jobs_changing(&self, table: usize) -> Jobs {
        let changes =
            |job| !matches!(self.work(job, table), None | Some(Work::Read | Work::Nothing));
        (0..self.cast.jobs.len()).filter(|job| changes(*job)).fold(0, |jobs, job| jobs | 1 << job)
    }

    fn work(&self, job: usize, table: usize) -> Option<Work> {
        let parts = self.cast.jobs.get(job)?.parts;
        parts.iter().find(|(at, _)| *at == table).map(|(_, work)| *work)
    }

    pub(super) fn check_logs(&self, before: &World, world: &World, remarks: &mut Remarks) {
        let tables: Vec<Ledger> = (0..world.tables.len()).map(|at| world.settled(at)).collect();
        for (at, table) in tables.iter().enumerate() {
            let commits = &table.commits;
            remarks.require(Promise::Saved, is_prefix(&before.settled(at).commits, commits));
            remarks.require(Promise::Exact, commits.is_sorted_by(|a, b| a.mark.time < b.mark.time));
            self.check_conflicts(at, commits, remarks);
        }
        self.cast.holders.iter().for_each(|table| self.check_places(world, *table, remarks));
        for &table in self.cast.afloat {
            self.check_places(world, table, remarks);
            self.check_floating(world, table, remarks);
        }
        self.check_times(world, &tables, remarks);
        self.check_names(world, remarks);
        self.check_write_skew(world, remarks);
        remarks.require(Promise::Progress, !is_deadlocked(world));
    }

    fn check_conflicts(&self, table: usize, commits: &[Commit], remarks: &mut Remarks) {
        let work = |commit: &Commit| self.work(job_of(commit.request), table);
        for (index, later) in commits.iter().enumerate() {
            for earlier in &commits[..index] {
                remarks.require(Promise::Saved, earlier.request != later.request);
                let is_barred =
                    work(later).zip(work(earlier)).is_some_and(|(l, e)| l.is_barred_by(e));
                remarks.require(Promise::Conflicts, !is_barred);
            }
        }
    }

    /// Times rise in each table, so every read as of a time is whole if parts have their verdict's time.
    fn check_times(&self, world: &World, tables: &[Ledger], remarks: &mut Remarks) {
        for job in 0..self.cast.jobs.len() {
            let commits = tables.iter().filter_map(|table| table.commit(super::request_id(job)));
            let mut times = commits.map(|commit| commit.mark.time);
            let ruled = world.lake.verdicts.iter().find_map(|verdict| match verdict.ruling {
                Ruling::Commit { time, .. } if job_of(verdict.txn.request) == job => Some(time),
                _ => None,
            });
            let first = ruled.or_else(|| times.next());
            remarks.require(Promise::AllOrNone, times.all(|time| Some(time) == first));
        }
    }

    /// Replays the changes of names in order. Each must find what it expects, and the catalog must
    /// still give the names that there were just before it.
    fn check_names(&self, world: &World, remarks: &mut Remarks) {
        let mut names: Vec<Option<&str>> = self.cast.tables.to_vec();
        let mut past = Vec::new();
        for verdict in &world.lake.verdicts {
            let Ruling::Commit { naming: Some(naming), time, .. } = &verdict.ruling else {
                continue;
            };
            let TableId(table) = naming.table;
            let (from, to) = (naming.from.as_deref(), naming.to.as_deref());
            remarks.require(Promise::Conflicts, names[table as usize] == from);
            remarks.require(Promise::Conflicts, to.is_none() || !names.contains(&to));
            past.push((Time(time.0 - 1), names.clone()));
            names[table as usize] = to;
        }
        for (time, names) in past {
            let time = if self.rules.has(Rule::NamesOfThatTime) { time } else { Time::MAX };
            let tables =
                names.into_iter().zip(0..).filter_map(|(name, at)| Some((name?, TableId(at))));
            let found = world.lake.state.catalog.names_at(time);
            remarks.require(Promise::Repeatable, found == Ok(tables.collect()));
        }
    }

    /// Two transactions that each read what the other changes have no serial order.
    fn check_write_skew(&self, world: &World, remarks: &mut Remarks) {
        let reads_changes_of = |reader: usize, writer: usize| {
            let mut parts = self.cast.jobs[reader].parts.iter();
            parts
                .any(|(at, work)| *work == Work::Read && self.jobs_changing(*at) & 1 << writer != 0)
        };
        let committed = world.committed();
        let jobs = || (0..self.cast.jobs.len()).filter(|job| committed & 1 << job != 0);
        let is_skewed =
            jobs().any(|a| jobs().any(|b| reads_changes_of(a, b) && reads_changes_of(b, a)));
        remarks.require(Promise::Conflicts, !is_skewed);
    }
}

/// Whether the lake's committer has left undone something that only it can do.
fn is_deadlocked(world: &World) -> bool {
    let lake = &world.lake.state;
    lake.catalog.due(lake.position, lake.time).is_some() || has_closed_circle(world)
}

/// Whether some proposals wait for nothing but each other. The committer does all that `due` tells
/// it to, so only this would notice if `due` itself missed a cycle.
fn has_closed_circle(world: &World) -> bool {
    let is_open = |part: &Undecided| world.lake.state.catalog.answer(*part).is_none();
    let mut circle = Vec::from_iter(world.live_proposals());
    loop {
        let is_outside = |part: &Undecided| circle.iter().all(|it| it.subject.txn != part.txn);
        let looks_out = |it: &&Proposal| it.ahead.iter().any(|at| is_open(at) && is_outside(at));
        let Some(index) = circle.iter().position(looks_out) else { return !circle.is_empty() };
        circle.swap_remove(index);
    }
}
