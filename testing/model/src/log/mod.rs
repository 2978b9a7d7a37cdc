//! Positions in a bucket, under paused writers, late puts and deletes, and racing cleaners (R1).
//!
//! A process may get, put or read the floor in any order, and so may build on a tip that it has
//! not confirmed. Only a floor read, or winning a position that it holds, lets it answer.
//! A segment stands for its whole chain, which does the work of the ids that link real segments.

mod cleaner;
mod glance;
mod process;

use self::cleaner::Floor;
use self::glance::Glancer;
use self::process::Process;
use crate::rules::Rules;
use crate::search::{Promise, Protocol, Remarks};

/// What one segment adds to its chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    by: u8,
    /// Counts that process's requests.
    request: u8,
    /// Tells a segment from one that was drafted again after a timeout.
    is_redraft: bool,
}

type Chain = Vec<Link>;

#[derive(Clone, Copy)]
pub struct Size {
    /// How many requests each process commits.
    pub requests: &'static [u8],
    pub cleaners: usize,
    /// How many puts may be given up on, and land later.
    pub timeouts: u8,
    /// Whether each segment holds the next position. If not, the table may be dropped and purged.
    pub holds: bool,
    /// Whether the first process also reads, again and again.
    pub has_reader: bool,
    /// Whether it describes the table while a claim of its own is under way.
    pub glances: bool,
}

pub struct Log {
    pub size: Size,
    pub rules: Rules,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// What the bucket holds at each position that was ever written, from 1.
    segments: Vec<Option<Chain>>,
    floors: Vec<Floor>,
    late_puts: Vec<Chain>,
    timeouts: u8,
    processes: Vec<Process>,
    glancer: Glancer,
    /// The floor that each cleaner is about to publish, and its number.
    cleaners: Vec<Option<(usize, Floor)>>,
    /// One bit for each position that a delete may be on its way to.
    doomed: u32,
    /// The same for the blanks that overwrite kept positions. A blank is an empty chain.
    blanked: u32,
    /// The first segment ever written at each position.
    truth: Chain,
    /// The highest position that any writer was told of.
    acknowledged: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    BeginRead(usize),
    Get(usize),
    Put(usize),
    PutAndTimeOut(usize),
    ReadFloor(usize),
    BeginGlance,
    /// Gets the position of the claim, or with 1 the next.
    Glance(usize),
    LatePutLands(usize),
    PlanFloor {
        cleaner: usize,
        position: usize,
    },
    PlanPurge(usize),
    PublishFloor(usize),
    DeleteLands(usize),
    BlankLands(usize),
    DeleteFloors,
}

impl World {
    fn floor(&self) -> usize {
        self.floors.last().map_or(0, Floor::position)
    }

    fn is_gone(&self) -> bool {
        self.floors.last() == Some(&Floor::Gone)
    }

    fn put_if_absent(&mut self, segment: &Chain, remarks: &mut Remarks) -> bool {
        match self.segments.get_mut(segment.len() - 1) {
            Some(Some(_)) => return false,
            Some(slot) => {
                remarks.reach("a trimmed position is written again");
                *slot = Some(segment.clone());
            }
            None => {
                // A fork at the head would be read as the log.
                remarks.require(Promise::Saved, segment.starts_with(&self.truth) || self.is_gone());
                self.truth.extend(segment.last());
                self.segments.push(Some(segment.clone()));
            }
        }
        true
    }
}

impl Log {
    /// Whether `position` was taken from a holder that has not written since.
    fn keeps(&self, chain: &[Link], position: usize) -> bool {
        let Some((holder, later)) =
            position.checked_sub(2).and_then(|at| chain[at..].split_first())
        else {
            return false;
        };
        self.size.holds && later.iter().all(|link| link.by != holder.by)
    }
}

impl Protocol for Log {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        let processes = vec![Process::default(); self.size.requests.len()];
        World { processes, cleaners: vec![None; self.size.cleaners], ..World::default() }
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::new();
        (0..world.processes.len()).for_each(|at| self.process_steps(world, at, &mut steps));
        (0..world.cleaners.len()).for_each(|at| self.cleaner_steps(world, at, &mut steps));
        self.glance_steps(world, &mut steps);
        steps.extend((0..world.late_puts.len()).map(Step::LatePutLands));
        let doomed = (1..=world.segments.len()).filter(|at| world.doomed & 1 << at != 0);
        steps.extend(doomed.map(Step::DeleteLands));
        let blanked = (1..=world.segments.len()).filter(|at| world.blanked & 1 << at != 0);
        steps.extend(blanked.map(Step::BlankLands));
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        match step {
            Step::BeginRead(at) => world.processes[at].begin_read(world.acknowledged),
            Step::Get(at) => self.get(world, at, remarks),
            Step::Put(at) => self.put(world, at, remarks),
            Step::PutAndTimeOut(at) => self.time_out(world, at),
            Step::ReadFloor(at) => self.read_floor(world, at, remarks),
            Step::BeginGlance => self.begin_glance(world),
            Step::Glance(offset) => self.glance(world, offset, remarks),
            Step::LatePutLands(index) => {
                let segment = world.late_puts.remove(index);
                let has_won = world.put_if_absent(&segment, remarks);
                remarks.reach_if(has_won, "a put lands after its timeout");
            }
            Step::PlanFloor { cleaner, position } => {
                self.plan(world, cleaner, Floor::At(world.truth[..position].to_vec()));
            }
            Step::PlanPurge(cleaner) => self.plan(world, cleaner, Floor::Gone),
            Step::PublishFloor(cleaner) => self.publish(world, cleaner, remarks),
            Step::DeleteLands(position) => world.segments[position - 1] = None,
            Step::BlankLands(position) => {
                remarks.reach("a kept position is blanked");
                world.segments[position - 1] = Some(Chain::new());
            }
            Step::DeleteFloors => world.floors.clear(),
        }
        let mut untrimmed = world.segments.iter().skip(world.floor());
        let is_intact = |segment: &Option<Chain>| segment.as_ref().is_some_and(|it| !it.is_empty());
        remarks.require(Promise::Kept, untrimmed.all(is_intact));
    }
}
