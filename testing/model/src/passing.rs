//! Heads that one relay passes on from another, to readers who share its calls (P2, P5).
//!
//! The table's relay answers from a look that follows the call, which `log` shows to be sound. It leaves
//! out the sections that the caller names. A repair may give the last version to another commit.

use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};

/// So many commits make a section.
const BATCH: usize = 2;
const READERS: usize = 3;

pub struct Passing {
    pub commits: u8,
    pub rules: Rules,
}

/// Where a section begins, how many commits it has, and the last of them.
type Name = (usize, usize, Option<u8>);
type Sections = Vec<(Name, Vec<u8>)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// Each commit has a number of its own.
    log: Vec<u8>,
    made: u8,
    has_lost: bool,
    /// The passing relay's last report.
    held: Sections,
    calls: Vec<Call>,
    readers: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Call {
    /// The most commits that had been acknowledged when any of its readers began, less those lost.
    due: usize,
    /// What the relay held when it began.
    named: Option<Sections>,
    /// The log as the table's relay found it, and its answer.
    answer: Option<(Vec<u8>, Sections)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Commit,
    Lose,
    Open,
    Join(usize),
    Begin(usize),
    Look(usize),
    Deliver(usize),
    /// Either relay dies, and the call's readers go elsewhere.
    Fail(usize),
}

impl Passing {
    fn answer(&self, log: &[u8], named: &Sections) -> Sections {
        let section = |(place, commits): (usize, &[u8])| {
            let last = commits.last().filter(|_| !self.rules.lacks(Rule::SectionNamesItsCommit));
            let name = (place, commits.len(), last.copied());
            let is_held = named.iter().any(|(it, _)| *it == name);
            (name, if is_held { Vec::new() } else { commits.to_vec() })
        };
        log.chunks(BATCH).enumerate().map(section).collect()
    }
}

impl Protocol for Passing {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        World::default()
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::from_iter((world.made < self.commits).then_some(Step::Commit));
        steps.extend((!world.has_lost && !world.log.is_empty()).then_some(Step::Lose));
        let has_reader = world.readers < READERS;
        steps.extend(has_reader.then_some(Step::Open));
        for (place, call) in world.calls.iter().enumerate() {
            let is_open = call.named.is_none() || self.rules.lacks(Rule::ShareUnsentCalls);
            steps.extend((has_reader && is_open).then_some(Step::Join(place)));
            steps.push(Step::Fail(place));
            steps.push(match call {
                Call { named: None, .. } => Step::Begin(place),
                Call { answer: None, .. } => Step::Look(place),
                _ => Step::Deliver(place),
            });
        }
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        match step {
            Step::Commit => {
                world.made += 1;
                world.log.push(world.made);
            }
            Step::Lose => {
                world.has_lost = world.log.pop().is_some();
                world.calls.iter_mut().for_each(|call| call.due = call.due.min(world.log.len()));
            }
            Step::Open => {
                world.readers += 1;
                world.calls.push(Call { due: world.log.len(), ..Call::default() });
            }
            Step::Join(place) => {
                world.readers += 1;
                world.calls[place].due = world.log.len();
            }
            Step::Begin(place) => world.calls[place].named = Some(world.held.clone()),
            Step::Look(place) => {
                let call = &mut world.calls[place];
                let answer = call.named.as_ref().map(|named| self.answer(&world.log, named));
                call.answer = answer.map(|answer| (world.log.clone(), answer));
            }
            Step::Deliver(place) => {
                let Call { due, named, answer } = world.calls.remove(place);
                let (named, (found, mut sections)) =
                    (named.unwrap_or_default(), answer.unwrap_or_default());
                for (name, commits) in sections.iter_mut().filter(|(_, it)| it.is_empty()) {
                    remarks.reach("a section is not sent again");
                    commits.extend(named.iter().filter(|(it, _)| it == name).flat_map(|it| &it.1));
                }
                let given = Vec::from_iter(sections.iter().flat_map(|it| it.1.iter().copied()));
                remarks.require(Promise::Exact, given == found);
                remarks.require(Promise::Fresh, given.len() >= due);
                remarks.reach_if(sections.len() < world.held.len(), "an older answer comes later");
                world.held = sections;
            }
            Step::Fail(place) => drop(world.calls.remove(place)),
        }
    }
}
