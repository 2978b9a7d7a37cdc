//! Positions in a bucket, under paused writers, late puts and deletes, and two cleaners (R1).
//!
//! A process may get, put or read the floor in any order, and so may build on a tip that it has
//! not confirmed. Only a floor read lets it answer. A segment stands for the requests of its whole
//! chain, which does the work of the random ids that link real segments.

use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};

/// The requests in a chain of segments, one to a position.
type Chain = Vec<u8>;

#[derive(Clone, Copy)]
pub struct Size {
    /// How many requests each process commits. The first also reads, again and again.
    pub requests: &'static [u8],
    pub cleaners: usize,
    /// How many puts may be given up on, and land later.
    pub timeouts: u8,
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
    /// The floor that each cleaner is about to publish, and its number.
    cleaners: Vec<Option<(usize, Floor)>>,
    /// A delete of any position up to here may be under way.
    deletable: usize,
    /// The first request ever written at each position.
    truth: Chain,
    /// The highest position that anyone was told of.
    acknowledged: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Floor {
    /// The content of its checkpoint.
    At(Chain),
    Gone,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    view: Chain,
    /// How many of its requests have an answer.
    answered: u8,
    read: Read,
    /// The floor as last read. Kept only by a process that wrongly relies on it.
    stale_floor: usize,
}

/// A read, with the position that was acknowledged when it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Read {
    #[default]
    Idle,
    Probing(usize),
    SawEnd(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    BeginRead(usize),
    Get(usize),
    Put(usize),
    PutAndTimeOut(usize),
    ReadFloor(usize),
    LatePutLands(usize),
    PlanFloor { cleaner: usize, position: usize },
    PlanPurge(usize),
    PublishFloor(usize),
    Delete(usize),
    DeleteFloors,
}

impl Floor {
    fn position(&self) -> usize {
        match self {
            Self::At(chain) => chain.len(),
            Self::Gone => usize::MAX,
        }
    }
}

impl World {
    fn floor(&self) -> usize {
        self.floors.last().map_or(0, Floor::position)
    }

    fn request(&self, process: usize) -> u8 {
        process as u8 * 10 + self.processes[process].answered
    }

    fn next_segment(&self, process: usize) -> Chain {
        [self.processes[process].view.as_slice(), &[self.request(process)]].concat()
    }

    fn put_if_absent(&mut self, segment: &Chain, remarks: &mut Remarks) -> bool {
        match self.segments.get_mut(segment.len() - 1) {
            Some(Some(_)) => return false,
            Some(slot) => {
                remarks.reach("a trimmed position is written again");
                *slot = Some(segment.clone());
            }
            None => {
                // A fork past the head would be read as the log, unless the table is gone.
                let extends = segment.starts_with(&self.truth);
                remarks.require(Promise::Saved, extends || self.floor() == usize::MAX);
                self.truth.extend(segment.last());
                self.segments.push(Some(segment.clone()));
            }
        }
        true
    }
}

impl Log {
    fn get(&self, world: &mut World, at: usize, remarks: &mut Remarks) {
        let floor = world.floor();
        let Process { view, read, .. } = &mut world.processes[at];
        match world.segments.get(view.len()).and_then(Option::as_ref) {
            Some(next) if next.starts_with(view) || self.rules.lacks(Rule::ChainSegments) => {
                view.extend(next.last());
            }
            Some(_) => {
                remarks.reach("a segment does not follow the tip");
                // The floor must explain it, or the log would be reported as corrupt.
                remarks.require(Promise::Exact, floor >= view.len());
            }
            None => {
                let Read::Probing(owed) = *read else { return };
                *read = Read::SawEnd(owed);
                if self.rules.lacks(Rule::FloorAfterEnd) {
                    remarks.require(Promise::Fresh, view.len() >= owed);
                }
                return;
            }
        }
        if let Read::SawEnd(owed) = *read {
            *read = Read::Probing(owed);
        }
    }

    fn put(&self, world: &mut World, at: usize, remarks: &mut Remarks) {
        let segment = world.next_segment(at);
        if !world.put_if_absent(&segment, remarks) {
            return;
        }
        let process = &mut world.processes[at];
        remarks.reach_if(!world.truth.starts_with(&process.view), "a put builds on a false tip");
        process.view = segment;
        if let Read::SawEnd(owed) = process.read {
            process.read = Read::Probing(owed);
        }
        if self.rules.lacks(Rule::FloorAfterPut) && process.view.len() > process.stale_floor {
            answer(world, at, remarks);
        }
    }

    fn time_out(&self, world: &mut World, at: usize) {
        world.timeouts += 1;
        world.late_puts.push(world.next_segment(at));
        world.late_puts.sort();
    }

    fn read_floor(&self, world: &mut World, at: usize, remarks: &mut Remarks) {
        let floor = world.floors.last().cloned();
        let request = world.request(at);
        let process = &mut world.processes[at];
        if self.rules.lacks(Rule::FloorAfterPut) {
            process.stale_floor = floor.as_ref().map_or(0, Floor::position);
        }
        match floor {
            Some(Floor::Gone) => remarks.reach("a writer finds its table gone"),
            Some(Floor::At(checkpoint)) if checkpoint.len() >= process.view.len() => {
                let was_real = process.view.contains(&request) && checkpoint.contains(&request);
                remarks.reach_if(was_real, "a real commit is trimmed before it is confirmed");
                process.view = checkpoint;
                if let Read::SawEnd(owed) = process.read {
                    remarks.reach("a 404 is found to be under the floor");
                    process.read = Read::Probing(owed);
                }
            }
            _ => answer(world, at, remarks),
        }
    }

    fn cleaner_steps(&self, world: &World, cleaner: usize, steps: &mut Vec<Step>) {
        if world.cleaners[cleaner].is_some() {
            return steps.push(Step::PublishFloor(cleaner));
        }
        if world.floor() == usize::MAX {
            return;
        }
        // A checkpoint's record comes after what it covers, so the head is never under a floor.
        let end = world.truth.len() + usize::from(self.rules.lacks(Rule::FloorBelowHead));
        let start = if self.rules.has(Rule::FloorsRise) { world.floor() + 1 } else { 1 };
        let is_new = |position: &usize| world.floors.iter().all(|f| f.position() != *position);
        let positions = (start..end).filter(is_new);
        steps.extend(positions.map(|position| Step::PlanFloor { cleaner, position }));
        steps.push(Step::PlanPurge(cleaner));
    }

    fn plan(&self, world: &mut World, cleaner: usize, floor: Floor) {
        if self.rules.lacks(Rule::FloorBeforeDelete) {
            world.deletable = world.deletable.max(floor.position());
        }
        world.cleaners[cleaner] = Some((world.floors.len(), floor));
    }

    fn publish(&self, world: &mut World, cleaner: usize, remarks: &mut Remarks) {
        let Some((number, floor)) = world.cleaners[cleaner].take() else { return };
        if number < world.floors.len() && self.rules.has(Rule::ClaimFloors) {
            return remarks.reach("a cleaner loses the race for a floor");
        }
        world.deletable = world.deletable.max(floor.position());
        world.floors.truncate(number);
        world.floors.push(floor);
    }
}

/// The process takes its view for the log, and answers whatever that settles.
fn answer(world: &mut World, at: usize, remarks: &mut Remarks) {
    let request = world.request(at);
    let process = &mut world.processes[at];
    let is_true = world.truth.starts_with(&process.view);
    if let Some(index) = process.view.iter().position(|logged| *logged == request) {
        let copies = world.truth.iter().filter(|logged| **logged == request).count();
        remarks.require(Promise::Saved, is_true && copies == 1);
        world.acknowledged = world.acknowledged.max(index + 1);
        process.answered += 1;
    }
    if let Read::SawEnd(owed) = process.read {
        remarks.require(Promise::Exact, is_true);
        remarks.require(Promise::Fresh, process.view.len() >= owed);
        process.read = Read::Idle;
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
        for (at, process) in world.processes.iter().enumerate() {
            steps.extend([Step::Get(at), Step::ReadFloor(at)]);
            if at == 0 && process.read == Read::Idle {
                steps.push(Step::BeginRead(at));
            }
            let has_work = process.answered < self.size.requests[at];
            if has_work && !process.view.contains(&world.request(at)) {
                steps.push(Step::Put(at));
                steps.extend(
                    (world.timeouts < self.size.timeouts).then_some(Step::PutAndTimeOut(at)),
                );
            }
        }
        steps.extend((0..world.late_puts.len()).map(Step::LatePutLands));
        steps.extend((1..=world.deletable.min(world.segments.len())).map(Step::Delete));
        (0..world.cleaners.len())
            .for_each(|cleaner| self.cleaner_steps(world, cleaner, &mut steps));
        if self.rules.lacks(Rule::KeepLastFloor) && world.floor() == usize::MAX {
            steps.push(Step::DeleteFloors);
        }
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        match step {
            Step::BeginRead(at) => world.processes[at].read = Read::Probing(world.acknowledged),
            Step::Get(at) => self.get(world, at, remarks),
            Step::Put(at) => self.put(world, at, remarks),
            Step::PutAndTimeOut(at) => self.time_out(world, at),
            Step::ReadFloor(at) => self.read_floor(world, at, remarks),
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
            Step::Delete(position) => world.segments[position - 1] = None,
            Step::DeleteFloors => world.floors.clear(),
        }
        let mut kept = world.segments.iter().skip(world.floor());
        remarks.require(Promise::Kept, kept.all(Option::is_some));
    }
}
