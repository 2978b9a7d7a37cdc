//! Reads at a past time, beside committers that pause between dating a segment and sending it (R14).
//!
//! One table gets an append, a part of a transaction, and the empty record by which a reader closes a
//! time. Which times are closed is decided by the shipped [`State::complete_to`].

use ledgerline_format::{Answer, Proposal, Request, State, Time, TxnId, Undecided, Version};

use crate::ledger::Ledger;
use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};
use crate::work::{self, Work};

const TICK: i64 = 100;
const WORK: [Work; 3] = [Work::Append, Work::Append, Work::Nothing];
/// Which of those is the part.
const PART: usize = 1;

pub struct Past {
    pub ticks: i64,
    pub rules: Rules,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    now: i64,
    table: Ledger,
    lake: Ledger,
    /// The segments on their way, each as the log that it follows and the log that it makes.
    sent: [Option<(Ledger, Ledger)>; 3],
    /// The same for the verdict.
    verdict: Option<Ledger>,
    /// A time, and the version that a reader was given for it.
    read: Option<(Time, Version)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    Date(usize),
    Land(usize),
    Propose,
    Abort,
    LandVerdict,
    /// Reads the table as it was half a tick after this one.
    Read(i64),
}

fn request(writer: usize) -> Request {
    let part = (writer == PART).then(|| work::part(0, 0));
    WORK[writer].request(work::id(writer as u64, 1, 0), part)
}

fn version_at(table: &Ledger, time: Time) -> Version {
    table.commits.iter().rfind(|it| it.mark.time <= time).map_or(0, |it| it.mark.version)
}

impl World {
    /// The table with the lake's verdicts applied, as a reader finds it.
    fn settled(&self) -> Ledger {
        self.lake.verdicts.iter().fold(self.table.clone(), |table, it| table.note(it))
    }
}

impl Past {
    fn is_closed(&self, state: &State, time: Time) -> bool {
        let mut state = state.clone();
        if self.rules.lacks(Rule::QueueKeepsTimeOpen) {
            state.queue = Default::default();
        }
        self.rules.lacks(Rule::ReadOnlyClosedTimes) || state.complete_to() >= time
    }

    fn decide(&self, world: &mut World, commits: bool) {
        let Some(Answer::Placed(ticket)) = world.table.state.answer(&request(PART)) else { return };
        let txn = TxnId { request: work::id(PART as u64, 1, 0), attempt: 0 };
        let request = match commits {
            true => Request::Propose(Proposal::new(txn, [].into(), &[ticket], None)),
            false => Request::Abort(Undecided { txn, since: 0 }),
        };
        let lake = world.lake.dated(Time(world.now * TICK));
        world.verdict = Some(lake.submit_to_lake(&request, self.rules));
    }
}

impl Protocol for Past {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        let (table, lake) = (work::new_table(Time(0)), Ledger::empty(Time(0)));
        World { now: 0, table, lake, sent: Default::default(), verdict: None, read: None }
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::from_iter((world.now < self.ticks).then_some(Step::Tick));
        for (writer, sent) in world.sent.iter().enumerate() {
            let is_logged = world.table.state.outcome(work::id(writer as u64, 1, 0)).is_some();
            let step = if sent.is_some() { Step::Land(writer) } else { Step::Date(writer) };
            steps.extend((!is_logged).then_some(step));
        }
        match world.verdict {
            Some(_) => steps.push(Step::LandVerdict),
            None if world.lake.verdicts.is_empty() => steps.extend([Step::Propose, Step::Abort]),
            None => {}
        }
        steps.extend((0..world.now).filter(|_| world.read.is_none()).map(Step::Read));
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        match step {
            Step::Tick => world.now += 1,
            Step::Date(writer) => {
                let dated = world.settled().dated(Time(world.now * TICK));
                let next = dated.submit(&[&request(writer)], self.rules);
                world.sent[writer] = Some((world.table.clone(), next));
            }
            Step::Land(writer) => match world.sent[writer].take() {
                Some((parent, next)) if parent == world.table => world.table = next,
                _ => remarks.reach("a stalled segment loses its position"),
            },
            Step::Propose => self.decide(world, true),
            Step::Abort => self.decide(world, false),
            Step::LandVerdict => world.lake = world.verdict.take().unwrap_or(world.lake.clone()),
            Step::Read(tick) => {
                let (table, time) = (world.settled(), Time(tick * TICK + TICK / 2));
                if self.is_closed(&table.state, time) {
                    let is_quiet = table.state.table.mark.time < time;
                    remarks.reach_if(is_quiet, "a time after the last commit is read");
                    world.read = Some((time, version_at(&table, time)));
                }
            }
        }
        if let Some((time, version)) = world.read {
            remarks.require(Promise::Repeatable, version_at(&world.settled(), time) == version);
        }
    }
}
