//! The processes of a run.

use serde::{Deserialize, Serialize};

use super::scanner::SCANNERS;
use crate::plan::Plan;
use crate::schedule::{chance, poisson};
use crate::workload::{Blow, RESTART, Victim};

/// Merges and upkeep are each spread over this many.
const BATCH_PROCESSES: usize = 4;
/// A relay that is restarted is away for this long.
const AWAY_S: f64 = 1.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Relay,
    Writers,
    Analysts,
    Subscribers,
    Scanner,
    Merges,
    Statements,
    Upkeep,
    Observer,
    NewWriter,
    NewReader,
    Herd,
}

impl Role {
    /// What its use of the machine is counted under.
    pub fn group(self) -> &'static str {
        match self {
            Self::Relay => "relays",
            Self::Writers => "writers",
            Self::Analysts => "analysts",
            Self::Subscribers => "subscribers",
            Self::Scanner => "scanner",
            Self::Merges | Self::Statements => "merges",
            Self::Upkeep => "upkeep",
            Self::Observer => "observer",
            Self::NewWriter | Self::NewReader | Self::Herd => "newcomers",
        }
    }
}

/// What one process does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    pub role: Role,
    /// Which of the role's processes it is. Newcomers are numbered together.
    pub index: usize,
    pub of: usize,
    /// When a newcomer's wait begins, or a relay takes the place of one that was killed.
    pub due: f64,
}

impl Part {
    pub fn name(&self) -> String {
        let role = match self.role {
            Role::NewWriter => "new-writer",
            Role::NewReader => "new-reader",
            Role::Herd => "herd",
            Role::Statements => "merges-alone",
            role => role.group(),
        };
        format!("{role}-{}", self.index)
    }

    /// When the process starts. A herd gathers first, so that it all sets off at one instant.
    pub fn starts(&self) -> f64 {
        match self.role {
            Role::NewWriter | Role::NewReader => self.due,
            Role::Relay if self.due > 0.0 => self.due,
            Role::Herd => self.due - 2.0,
            _ => f64::MIN,
        }
    }

    /// Its share of this many actors.
    pub fn share(&self, actors: usize) -> impl Iterator<Item = usize> + use<> {
        (self.index..actors).step_by(self.of)
    }
}

pub fn cast(Plan { workload, seed, .. }: &Plan) -> Vec<Part> {
    let upkeep = &workload.upkeep;
    let residents = [
        (Role::Relay, workload.commit.relays),
        (Role::Observer, 1),
        (Role::Writers, workload.processes.min(workload.streams.writers)),
        (Role::Analysts, workload.analysts.processes.min(workload.analysts.people)),
        (Role::Subscribers, workload.subscribers.processes.max(1).min(workload.subscribers.count)),
        (Role::Scanner, if workload.changes_by_key() { SCANNERS.len() } else { 0 }),
        (Role::Merges, BATCH_PROCESSES.min(workload.merges.jobs)),
        (Role::Statements, workload.statements.keys().next().is_some().into()),
        (Role::Upkeep, BATCH_PROCESSES.min(upkeep.compactors).max(upkeep.maintainers).max(1)),
    ];
    let residents = residents
        .into_iter()
        .flat_map(|(role, of)| (0..of).map(move |index| Part { role, index, of, due: 0.0 }));

    let kills = workload.faults.iter().filter(|it| it.blow == Blow::Kill(Victim::Relay));
    let restarts = kills.filter(|kill| kill.for_s > 0.0).map(|kill| kill.at_s + kill.for_s);
    let relays = workload.commit.relays;
    let rolling = workload.faults.iter().filter(|it| it.blow == RESTART);
    let rolling = rolling.flat_map(|it| (0..relays).map(|at| it.turn_of(at, relays) + AWAY_S));
    // A shortened run may be over before some are due.
    let restarts = rolling.chain(restarts).filter(|due| *due < workload.duration_s);
    let successors = restarts.zip(relays..);
    let successors = successors.map(|(due, index)| Part { role: Role::Relay, index, of: 1, due });

    let (new, mut chance) = (&workload.newcomers, chance(*seed, "newcomers", 0));
    let mut arrivals = Vec::new();
    for (role, rate) in [(Role::NewWriter, new.writers_per_s), (Role::NewReader, new.readers_per_s)]
    {
        let times = poisson(rate, workload.duration_s, &mut chance);
        arrivals.extend(times.into_iter().map(|due| (role, due)));
    }
    arrivals.extend(new.herds_at_s.iter().flat_map(|due| vec![(Role::Herd, *due); new.herd]));
    let newcomers = arrivals.into_iter().zip(0..);
    residents
        .chain(successors)
        .chain(newcomers.map(|((role, due), index)| Part { role, index, of: 1, due }))
        .collect()
}
