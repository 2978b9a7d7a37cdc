//! Transactions across tables: parts, verdicts, names, times and snapshots (R4 to R8, R21 and R26).
//!
//! Drivers keep no state but their tickets. Any part or proposal that could have been sent may
//! arrive at any later time, which covers crashes, pauses, hedged copies and a second coordinator.

mod floating;
mod holders;
mod promises;
mod reader;

use std::collections::BTreeMap;

use ledgerline_format::{
    Answer, Naming, Position, Proposal, Request, RequestId, Ruling, TableId, Ticket, Time, TxnId,
    Undecided, Verdict, Write,
};

use self::holders::Holder;
use self::reader::Reader;
use crate::ledger::{Digested, Ledger};
use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};
use crate::work::{self, Work};

/// Table 0's committers run this far ahead of all the others.
const FAST_CLOCK: Time = Time(1000);

/// A transaction, or a commit to one table.
#[derive(Clone, Copy)]
pub struct Job {
    /// Each of its tables in order, and what it does there.
    pub parts: &'static [(usize, Work)],
    pub is_transaction: bool,
    /// The name that its first table gives up, and the one that it takes.
    pub naming: Option<(Option<&'static str>, Option<&'static str>)>,
}

/// Who takes part in one search.
#[derive(Clone, Copy)]
pub struct Cast {
    /// The name of each table, or None for one that has yet to be created.
    pub tables: &'static [Option<&'static str>],
    pub jobs: &'static [Job],
    /// How many attempts each transaction may make.
    pub attempts: u32,
    /// How many generations of verdicts may pass. The lake log is trimmed only if some do.
    pub generations: u8,
    /// Whether someone takes a snapshot.
    pub has_reader: bool,
    /// Whether coordinators ask for brief tickets first.
    pub is_brief: bool,
    /// The table of each committer that keeps parts open. Coordinators make offers to those tables.
    pub holders: &'static [usize],
    /// How many of their claims may seem to fail, or be won in a trimmed position.
    pub mishaps: u8,
    /// The tables to which coordinators offer floating parts.
    pub afloat: &'static [usize],
}

pub struct Transactions {
    pub cast: Cast,
    pub rules: Rules,
}

/// By attempt and table.
type Tickets = BTreeMap<(TxnId, usize), Digested<Ticket>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    lake: Ledger,
    /// The lake log's segments up to here are gone.
    floor: Position,
    generations: u8,
    tables: Vec<Ledger>,
    holders: Vec<Holder>,
    mishaps: u8,
    /// The tickets that coordinators hold.
    tickets: Tickets,
    /// The whole ones that they have asked for in place of brief ones.
    whole_tickets: Tickets,
    reader: Reader,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Send { job: usize, attempt: u32, table: usize },
    Propose { job: usize, attempt: u32 },
    SendForWhole { job: usize, attempt: u32, table: usize },
    ProposeWhole { job: usize, attempt: u32 },
    TimeOut { job: usize, attempt: u32, table: usize },
    GiveUp { job: usize, attempt: u32 },
    Note { job: usize, attempt: u32, table: usize },
    Close { job: usize, attempt: u32, table: usize },
    Holder(usize, holders::Step),
    Pass { table: usize, at: Position },
    NoteAll { table: usize },
    NextGeneration,
    TrimLake(Position),
    Read(reader::Step),
}

/// What the lake log says of a part.
enum Lookup {
    Pending,
    Found(Verdict),
    /// It will get no verdict from now on, but may have had one that is trimmed.
    Lost,
}

fn request_id(job: usize) -> RequestId {
    work::id(job as u64, 1, 0)
}

fn job_of(id: RequestId) -> usize {
    id.client.0 as usize
}

fn txn(job: usize, attempt: u32) -> TxnId {
    TxnId { request: request_id(job), attempt }
}

fn abort(part: Undecided) -> Verdict {
    Verdict { txn: part.txn, position: part.since + 1, ruling: Ruling::Abort }
}

fn is_brief(txn: TxnId, ticket: &Ticket) -> bool {
    ticket.ahead.iter().any(|part| part.txn == txn)
}

fn is_commit(verdict: &Verdict) -> bool {
    matches!(verdict.ruling, Ruling::Commit { .. })
}

fn look_up(lake: &Ledger, floor: Position, part: Undecided) -> Lookup {
    let is_wanted = |v: &Verdict| v.decides(part) && v.position > floor;
    match lake.state.catalog.answer(part) {
        Some(Answer::Decided(verdict)) if verdict.decides(part) => Lookup::Found(verdict),
        Some(Answer::Forgotten) => match lake.verdicts.iter().find(|verdict| is_wanted(verdict)) {
            Some(verdict) => Lookup::Found(verdict.clone()),
            None if floor <= part.since => Lookup::Found(abort(part)),
            None => Lookup::Lost,
        },
        _ => Lookup::Pending,
    }
}

fn naming(table: usize, (from, to): (Option<&str>, Option<&str>)) -> Naming {
    Naming::new(TableId(table as u64), from, to)
}

impl World {
    fn undecided(&self, txn: TxnId, table: usize) -> Option<Undecided> {
        self.tables[table].state.undecided().find(|part| part.txn == txn)
    }

    fn tickets_of(&self, txn: TxnId) -> impl Iterator<Item = &Ticket> {
        self.tickets.range((txn, 0)..(txn, usize::MAX)).map(|(_, ticket)| &**ticket)
    }

    /// None until it has a whole ticket for each brief one, or if it never had a brief one.
    fn whole_tickets_of(&self, txn: TxnId) -> Option<Vec<Ticket>> {
        self.whole_tickets.range((txn, 0)..(txn, usize::MAX)).next()?;
        let held = self.tickets.range((txn, 0)..(txn, usize::MAX));
        let whole = held.map(|(key, ticket)| match is_brief(txn, ticket) {
            true => self.whole_tickets.get(key).map(|ticket| Ticket::clone(ticket)),
            false => Some(Ticket::clone(ticket)),
        });
        whole.collect()
    }

    /// Whether the lake log has ruled that this attempt may be followed by another.
    fn has_aborted(&self, txn: TxnId) -> bool {
        let is_past_horizon = |ticket: &Ticket| {
            self.lake.state.catalog.answer(Undecided { txn, since: ticket.since }).is_some()
        };
        match self.lake.verdicts.iter().find(|verdict| verdict.txn == txn) {
            Some(verdict) => verdict.ruling == Ruling::Abort,
            None => self.tickets_of(txn).any(is_past_horizon),
        }
    }
}

impl Cast {
    /// Whether writes may go ahead of this table's parts, so that its positions matter.
    fn has_places(&self, table: usize) -> bool {
        self.holders.contains(&table) || self.afloat.contains(&table)
    }
}

impl Transactions {
    fn steps_of_job(&self, world: &World, job: usize, steps: &mut Vec<Step>) {
        let Job { parts, is_transaction, .. } = self.cast.jobs[job];
        for attempt in 0..if is_transaction { self.cast.attempts } else { 1 } {
            let txn = txn(job, attempt);
            for &(table, _) in parts {
                steps.push(Step::Send { job, attempt, table });
                if world.tickets.get(&(txn, table)).is_some_and(|it| is_brief(txn, it)) {
                    steps.push(Step::SendForWhole { job, attempt, table });
                }
                for (index, holder) in world.holders.iter().enumerate() {
                    let own = holder.steps_for(world, job, attempt, table);
                    steps.extend(own.into_iter().map(|step| Step::Holder(index, step)));
                }
                if world.undecided(txn, table).is_some() {
                    let may_be_open = self.cast.holders.contains(&table);
                    steps.extend(may_be_open.then_some(Step::Close { job, attempt, table }));
                    steps.push(Step::TimeOut { job, attempt, table });
                    let is_afloat = self.cast.afloat.contains(&table);
                    steps.extend((!is_afloat).then_some(Step::Note { job, attempt, table }));
                }
            }
            let needed = if self.rules.lacks(Rule::AllPartsSaved) { 1 } else { parts.len() };
            if world.tickets_of(txn).count() >= needed {
                steps.push(Step::Propose { job, attempt });
                steps.extend(
                    world.whole_tickets_of(txn).map(|_| Step::ProposeWhole { job, attempt }),
                );
            }
            if is_transaction && self.rules.lacks(Rule::AbortOnlySavedParts) {
                steps.push(Step::GiveUp { job, attempt });
            }
            if !world.has_aborted(txn) && self.rules.has(Rule::RetryAfterAbort) {
                return;
            }
        }
    }

    /// The latest `since` that a coordinator of this attempt can have chosen.
    fn since(&self, world: &World, txn: TxnId) -> Position {
        match &world.lake.state {
            // With no horizon to compare it to, it would only split worlds that act alike.
            _ if self.cast.generations == 0 => 0,
            lake if self.rules.lacks(Rule::SinceBeforeVerdict) => lake.position,
            lake => lake.since_for(txn),
        }
    }

    /// What is sent to a table for an attempt. Its part is offered as open, unless it is sent again.
    fn request(&self, world: &World, txn: TxnId, table: usize, is_again: bool) -> Option<Request> {
        let job = self.cast.jobs[job_of(txn.request)];
        let (_, work) = job.parts.iter().find(|(at, _)| *at == table)?;
        let is_brief = self.cast.is_brief && !is_again;
        let mut part = job.is_transaction.then(|| work::part(txn.attempt, self.since(world, txn)));
        if let Some(part) = part.as_mut().filter(|_| self.cast.holders.contains(&table)) {
            part.open_in = (!is_again).then_some(TableId(table as u64));
        }
        if let Some(part) = part.as_mut().filter(|_| self.cast.afloat.contains(&table)) {
            part.floats_in = Some(TableId(table as u64));
        }
        Some(Request::Write(Write { is_brief, ..work.write(txn.request, part) }))
    }

    fn send(
        &self,
        world: &mut World,
        txn: TxnId,
        table: usize,
        is_again: bool,
        remarks: &mut Remarks,
    ) {
        let Some(request) = self.request(world, txn, table, is_again) else { return };
        world.tables[table] = match self.cast.has_places(table) {
            true => self.by_rival(&world.tables[table], &[], std::slice::from_ref(&request)),
            false => world.tables[table].submit(&[&request], self.rules),
        };
        let held = if is_again { &mut world.whole_tickets } else { &mut world.tickets };
        match world.tables[table].state.answer(&request) {
            Some(Answer::Placed(ticket) | Answer::Afloat(ticket))
                if !held.contains_key(&(txn, table)) =>
            {
                let is_late = world.lake.verdicts.iter().any(|verdict| verdict.txn == txn);
                remarks.reach_if(is_late, "a part arrives after its verdict");
                held.insert((txn, table), Digested::new(ticket));
            }
            Some(Answer::Refused(_)) => remarks.reach("a write is refused"),
            _ => {}
        }
    }

    fn propose(&self, world: &mut World, txn: TxnId, tickets: &[Ticket], remarks: &mut Remarks) {
        let job = self.cast.jobs[job_of(txn.request)];
        let naming = job.naming.map(|names| naming(job.parts[0].0, names));
        let tables = job.parts.iter().map(|(table, _)| TableId(*table as u64));
        let tables =
            tables.filter(|_| self.cast.holders.len() + self.cast.afloat.len() > 0).collect();
        let proposal = Proposal::new(txn, tables, tickets, naming);
        let (is_brief, request) = (proposal.is_brief(), Request::propose(proposal));
        let decided = world.lake.verdicts.len();
        world.lake = world.lake.submit_to_lake(&request, self.rules);
        for verdict in &world.lake.verdicts[decided..] {
            remarks.reach(match verdict.ruling {
                Ruling::Abort => "a cycle is broken",
                Ruling::Refuse(_) => "a verdict refuses a name",
                Ruling::Commit { .. } if verdict.txn != txn => "a waiting proposal gets its turn",
                Ruling::Commit { .. } if txn.attempt > 0 => "a second attempt commits",
                Ruling::Commit { .. } | Ruling::Later(_) => continue,
            });
        }
        match world.lake.state.answer(&request) {
            Some(Answer::Forgotten) => remarks.reach("a proposal is behind the horizon"),
            Some(Answer::Unvouched) => remarks.reach("a brief proposal is not vouched for"),
            Some(Answer::Decided(verdict)) if is_brief && is_commit(&verdict) => {
                remarks.reach("a brief proposal commits");
            }
            Some(_) => {}
            None => remarks
                .require(Promise::Progress, world.live_proposals().any(|it| it.subject.txn == txn)),
        }
    }

    /// A committer's put succeeds only on the state that it read, which stands for a later read.
    fn note(&self, world: &mut World, part: Undecided, table: usize, remarks: &mut Remarks) {
        let verdict = match self.look_up(&world.lake, world.floor, part) {
            Lookup::Pending => return,
            Lookup::Found(verdict) => verdict,
            Lookup::Lost => {
                remarks.reach("a committer aborts a part whose verdict is lost");
                abort(part)
            }
        };
        world.tables[table] = match self.cast.has_places(table) {
            true => self.by_rival(&world.tables[table], &[verdict], &[]),
            false => world.tables[table].note(&verdict),
        };
    }

    fn look_up(&self, lake: &Ledger, floor: Position, part: Undecided) -> Lookup {
        let floor = if self.rules.has(Rule::SearchHistory) { floor } else { Position::MAX };
        match lake.state.catalog.answer(part) {
            Some(Answer::Decided(verdict)) if self.rules.lacks(Rule::VerdictAfterSince) => {
                Lookup::Found(Verdict { position: verdict.position.max(part.since + 1), ..verdict })
            }
            _ => look_up(lake, floor, part),
        }
    }

    /// A committer that has waited too long aborts a part, which must then stop holding it up.
    fn time_out(&self, world: &mut World, part: Undecided, remarks: &mut Remarks) {
        world.lake = world.lake.submit_to_lake(&Request::Abort(part), self.rules);
        let is_pending = matches!(look_up(&world.lake, world.floor, part), Lookup::Pending);
        remarks.require(Promise::Progress, !is_pending);
    }

    fn may_trim(&self, world: &World, through: Position) -> bool {
        let is_noted = |verdict: &Verdict| {
            (0..world.tables.len()).all(|table| world.undecided(verdict.txn, table).is_none())
        };
        let mut commits = world.lake.verdicts.iter().filter(|verdict| is_commit(verdict));
        commits.all(|verdict| verdict.position > through || is_noted(verdict))
            || self.rules.lacks(Rule::TrimOnlyNoted)
    }

    /// Drops the tickets that can no longer lead anywhere, so that more worlds are alike.
    fn drop_spent_tickets(&self, world: &mut World) {
        if self.cast.generations == 0 && self.rules == Rules::ALL {
            let verdicts = &world.lake.verdicts;
            for held in [&mut world.tickets, &mut world.whole_tickets] {
                held.retain(|(txn, _), _| verdicts.iter().all(|verdict| verdict.txn != *txn));
            }
        }
    }
}

impl Protocol for Transactions {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        let mut lake = Ledger::empty(Time(0));
        let mut tables = Vec::new();
        for (table, name) in self.cast.tables.iter().enumerate() {
            let clock = if table == 0 { FAST_CLOCK } else { Time(0) };
            let new = if self.cast.has_places(table) { work::busy_table } else { work::new_table };
            tables.push(name.map_or_else(|| Ledger::empty(clock), |_| new(clock)));
            if name.is_some() {
                let ruling = Ruling::commit(Time(0), Some(naming(table, (None, *name))));
                lake = lake.presuppose(&Verdict { txn: txn(100 + table, 0), position: 0, ruling });
            }
        }
        let reader = if self.cast.has_reader { Reader::Idle } else { Reader::Done };
        let (tickets, whole_tickets) = Default::default();
        let holders = self.cast.holders.iter().map(|at| Holder::new(*at)).collect();
        let (floor, generations, mishaps) = (0, 0, 0);
        World { lake, floor, generations, tables, holders, mishaps, tickets, whole_tickets, reader }
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::from_iter(world.reader.next_step().map(Step::Read));
        for job in 0..self.cast.jobs.len() {
            self.steps_of_job(world, job, &mut steps);
        }
        for (index, holder) in world.holders.iter().enumerate() {
            let own = holder.steps(world, world.mishaps < self.cast.mishaps);
            steps.extend(own.into_iter().map(|step| Step::Holder(index, step)));
        }
        for &table in self.cast.afloat {
            steps
                .extend(self.passages(world, table).into_iter().map(|at| Step::Pass { table, at }));
            steps.push(Step::NoteAll { table });
        }
        if world.generations < self.cast.generations {
            steps.push(Step::NextGeneration);
        }
        if world.generations > 0 {
            let floors = world.floor + 1..=world.lake.state.position;
            steps.extend(floors.filter(|at| self.may_trim(world, *at)).map(Step::TrimLake));
        }
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        let before = world.clone();
        match step {
            Step::Send { job, attempt, table } => {
                self.send(world, txn(job, attempt), table, false, remarks)
            }
            Step::SendForWhole { job, attempt, table } => {
                self.send(world, txn(job, attempt), table, true, remarks)
            }
            Step::Propose { job, attempt } => {
                let tickets = Vec::from_iter(world.tickets_of(txn(job, attempt)).cloned());
                self.propose(world, txn(job, attempt), &tickets, remarks)
            }
            Step::ProposeWhole { job, attempt } => {
                if let Some(tickets) = world.whole_tickets_of(txn(job, attempt)) {
                    self.propose(world, txn(job, attempt), &tickets, remarks);
                }
            }
            Step::TimeOut { job, attempt, table } => {
                if let Some(part) = world.undecided(txn(job, attempt), table) {
                    self.time_out(world, part, remarks);
                }
            }
            Step::GiveUp { job, attempt } => {
                let txn = txn(job, attempt);
                let request = Request::Abort(Undecided { txn, since: self.since(world, txn) });
                world.lake = world.lake.submit_to_lake(&request, self.rules);
            }
            Step::Note { job, attempt, table } => {
                if let Some(part) = world.undecided(txn(job, attempt), table) {
                    self.note(world, part, table, remarks);
                }
            }
            Step::Close { job, attempt, table } => self.close(world, txn(job, attempt), table),
            Step::Holder(index, step) => self.hold(world, index, step, remarks),
            Step::Pass { table, at } => self.pass(world, table, at, remarks),
            Step::NoteAll { table } => self.note_all(world, table, remarks),
            Step::NextGeneration => {
                world.generations += 1;
                world.lake = world.lake.age(self.rules);
            }
            Step::TrimLake(through) => world.floor = through,
            Step::Read(_) => self.read(world, remarks),
        }
        self.drop_spent_tickets(world);
        let may_err = world.mishaps < self.cast.mishaps;
        world.holders.iter_mut().for_each(|holder| holder.drop_spent(&world.tables, may_err));
        if (&world.lake, &world.tables) != (&before.lake, &before.tables) {
            self.check_logs(&before, world, remarks);
        }
    }
}
