//! A snapshot that is read in rounds, beside writers whose committers' clocks disagree (R9, R10).
//!
//! Each writer makes its commits one after another. Which logs the reader reads again, and where it
//! cuts them, is decided by the shipped [`Collect`].

use ledgerline_format::{
    Answer, Collect, LogId, Proposal, Reading, Request, RequestId, TableId, Tail, Time, TxnId,
    Write,
};

use crate::ledger::Ledger;
use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};
use crate::work::{self, Work};

const TABLES: usize = 3;
/// How far ahead the first table's committers' clock may stand. All other clocks stand at zero.
/// Half an hour is as far apart as a store that is believed can put them.
pub const BELIEVED: Time = Time(30 * 60 * 1_000_000);
/// In a folder it may be further than any commit follows.
pub const FAR: Time = Time(BELIEVED.0 * 4);

/// A writer's commits in order, each with the tables that it appends to.
pub type Script = &'static [&'static [usize]];

pub struct Snapshots {
    pub writers: &'static [Script],
    pub lead: Time,
    pub rules: Rules,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    lake: Ledger,
    tables: Vec<Ledger>,
    /// How many commits each writer has had acknowledged, and the time of the last.
    writers: Vec<(usize, Time)>,
    reader: Reader,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Reader {
    /// How many of each writer's commits had been acknowledged when it began.
    owed: Option<Vec<usize>>,
    heads: [Option<Ledger>; 3],
    /// The tables that this round has yet to read, and what it found in the others.
    due: Vec<usize>,
    readings: Vec<Reading>,
    rounds: u8,
    collect: Option<Collect>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// This writer's next request reaches its log.
    Write(usize),
    Read(usize),
    /// Between two rounds, the reader lowers its cut.
    Lower,
}

fn request_id(writer: usize, commit: usize) -> RequestId {
    work::id(writer as u64, commit as u64 + 1, 0)
}

fn log(table: usize) -> LogId {
    TableId(table as u64).into()
}

impl World {
    /// A table with the lake's verdicts applied, as a reader finds it.
    fn settled(&self, table: usize) -> Ledger {
        self.lake.verdicts.iter().fold(self.tables[table].clone(), |table, it| table.note(it))
    }
}

impl Snapshots {
    /// Places a commit's parts one by one, gets its verdict, has that noted, and takes the answer.
    fn write(&self, world: &mut World, writer: usize, remarks: &mut Remarks) {
        let (done, after) = world.writers[writer];
        let (tables, id) = (self.writers[writer][done], request_id(writer, done));
        let after = if self.rules.has(Rule::DateAfterObserved) { after } else { Time(0) };
        let part = (tables.len() > 1).then(|| work::part(0, 0));
        let request = Request::Write(Write { after, ..Work::Append.write(id, part) });
        let txn = TxnId { request: id, attempt: 0 };
        let verdict = world.lake.verdicts.iter().find(|verdict| verdict.txn == txn);
        let (mut tickets, mut time) = (Vec::new(), None);
        for &at in tables {
            let table = &mut world.tables[at];
            match (table.state.answer(&request), verdict) {
                (None, _) => return *table = table.submit(&[&request], self.rules),
                (Some(Answer::Placed(_)), Some(verdict)) => return *table = table.note(verdict),
                (Some(Answer::Placed(ticket)), None) => tickets.push(ticket),
                (Some(Answer::Saved(mark)), _) => time = Some(mark.time),
                (Some(Answer::Refused(_)), _) => {
                    return remarks.reach("a date is too far to follow");
                }
                _ => return,
            }
        }
        if let Some(time) = time {
            return world.writers[writer] = (done + 1, time);
        }
        let proposal = Proposal::new(txn, [].into(), &tickets, None);
        world.lake = world.lake.submit_to_lake(&Request::Propose(proposal), self.rules);
    }

    fn read(&self, world: &mut World, table: usize, remarks: &mut Remarks) {
        let (head, reader) = (world.settled(table), &mut world.reader);
        reader.owed.get_or_insert_with(|| world.writers.iter().map(|(done, _)| *done).collect());
        let mut tail = Tail::new(0);
        tail.extend(head.commits.iter().cloned());
        let known = reader.heads[table].replace(head.clone());
        let known = known.as_ref().map(|known| &known.state);
        reader.readings.push(Reading::of_table(log(table), known, &head.state, &tail));
        reader.readings.sort_by_key(|reading| reading.log);
        reader.due.retain(|other| *other != table);
        if reader.due.is_empty() {
            self.end_round(reader, remarks);
        }
    }

    fn end_round(&self, reader: &mut Reader, remarks: &mut Remarks) {
        let readings = std::mem::take(&mut reader.readings);
        let limit = if self.rules.has(Rule::CutAtNewestCommit) { Time::MAX } else { Time(1) };
        if let Some(collect) = &mut reader.collect {
            collect.add_round(&readings);
        }
        reader.collect.get_or_insert_with(|| Collect::new(&readings, limit));
        reader.rounds += 1;
        self.go_on(reader, remarks);
    }

    fn go_on(&self, reader: &mut Reader, remarks: &mut Remarks) {
        let Some(collect) = &reader.collect else { return };
        reader.due = (0..TABLES).filter(|table| collect.is_due(log(*table))).collect();
        let stops_early = self.rules.lacks(Rule::ReadAgain)
            || self.rules.lacks(Rule::ReadUntilNoNews) && reader.rounds == 2;
        remarks.reach_if(reader.rounds == 4, "a fourth round is needed");
        if reader.due.is_empty() || stops_early {
            let mut cuts = [0, 1, 2].map(|table| collect.cut_of(log(table)));
            remarks.reach_if(cuts.iter().any(|cut| *cut != cuts[0]), "a cut is lowered");
            if self.rules.lacks(Rule::KeepWhatWasRead) {
                cuts.fill(collect.cut());
            }
            if self.rules.lacks(Rule::CutAtOneTime) {
                cuts.fill(Time::MAX);
            }
            self.check(reader, cuts, remarks);
            *reader = Reader::default();
        }
    }

    fn check(&self, reader: &Reader, cuts: [Time; 3], remarks: &mut Remarks) {
        let is_up_to_cut = |table: &usize, id| {
            Some(reader.heads[*table].as_ref()?.commit(id)?.mark.time <= cuts[*table])
        };
        for (writer, script) in self.writers.iter().enumerate() {
            let mut has_gap = false;
            for (index, tables) in script.iter().enumerate() {
                let mut parts =
                    tables.iter().map(|table| is_up_to_cut(table, request_id(writer, index)));
                remarks.reach_if(
                    parts.clone().any(|it| it == Some(false)),
                    "a commit is past the cut",
                );
                let is_in = |part: Option<bool>| part == Some(true);
                let is_held = parts.clone().any(is_in);
                let is_owed = reader.owed.as_ref().is_some_and(|owed| index < owed[writer]);
                remarks.require(Promise::AllOrNone, !is_held || parts.all(is_in));
                remarks.require(Promise::Fresh, is_held || !is_owed);
                remarks.require(Promise::Ordered, !(is_held && has_gap));
                has_gap |= !is_held;
            }
        }
    }
}

impl Protocol for Snapshots {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        World {
            lake: Ledger::empty(Time(0)),
            tables: [self.lead, Time(0), Time(0)].map(work::new_table).into(),
            writers: vec![(0, Time(0)); self.writers.len()],
            reader: Reader { due: (0..TABLES).collect(), ..Reader::default() },
        }
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let has_work = |writer: &usize| world.writers[*writer].0 < self.writers[*writer].len();
        let writes = (0..self.writers.len()).filter(has_work).map(Step::Write);
        let Reader { due, readings, collect, .. } = &world.reader;
        let may_lower = readings.is_empty() && collect.clone().is_some_and(|mut it| it.lower_cut());
        let reads = due.iter().copied().map(Step::Read).chain(may_lower.then_some(Step::Lower));
        writes.chain(reads).collect()
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        match step {
            Step::Write(writer) => self.write(world, writer, remarks),
            Step::Read(table) => self.read(world, table, remarks),
            Step::Lower => {
                world.reader.collect.as_mut().map(Collect::lower_cut);
                self.go_on(&mut world.reader, remarks);
            }
        }
    }
}
