//! A design that is not built: a committer has several segments in flight, and they land in any order.
//!
//! A segment is *live* if it names the last live one before it, and otherwise *void*. The log ends at its
//! first empty position. Everything here is restated by hand: see journal/segments-in-flight.md.

use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};

/// How many claims each writer may make, and whether the bucket may lose a segment.
#[derive(Clone, Copy)]
pub struct Size {
    pub claims: [u8; 2],
    pub may_lose: bool,
}

pub struct Flights {
    pub size: Size,
    pub rules: Rules,
}

const POSITIONS: usize = 7;
const READER: usize = 2;

/// The tens of an id are its writer's number, plus one. The empty log ends with the id 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Segment {
    position: usize,
    id: u8,
    parent: u8,
    /// The position after its parent's.
    from: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    /// The last live segment that it has confirmed, and the last that it has read since.
    confirmed: Segment,
    read: Segment,
    /// The ids of all the live ones that it has read since.
    seen: Vec<u8>,
    /// The first position that it found empty.
    end: Option<usize>,
    /// Its claims on top of `read`, each with whether it has won, once it has landed.
    flights: Vec<(Segment, Option<bool>)>,
    /// Whether those are its first claims after a confirmed segment of its own.
    holds: bool,
    claims: u8,
    /// For the reader: the last position that had been answered when it began.
    owed: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    bucket: [Option<Segment>; POSITIONS],
    /// The first segment that was ever written at each position.
    first: [Option<Segment>; POSITIONS],
    /// Puts that their writers have given up.
    strays: Vec<Segment>,
    floor: Segment,
    /// The positions that each receipt covers, and the id that it names.
    receipts: Vec<(usize, usize, u8)>,
    has_lost: bool,
    processes: [Process; 3],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Read(usize),
    Claim(usize),
    Land(usize, usize),
    StrayLands(usize),
    /// A read of the floor and the receipts, which answers the first claim or ends a read.
    Confirm(usize),
    AnswerByHold(usize),
    Trim(usize),
    Lose(usize),
}

/// The live segments after `from`, and the first empty position.
fn walk(objects: &[Option<Segment>], mut last: Segment) -> (Vec<Segment>, usize) {
    let (mut live, mut position) = (Vec::new(), last.position + 1);
    while let Some(Some(segment)) = objects.get(position) {
        if segment.parent == last.id {
            live.push(*segment);
            last = *segment;
        }
        position += 1;
    }
    (live, position)
}

impl World {
    fn truth(&self) -> Vec<Segment> {
        walk(&self.first, Segment::default()).0
    }

    fn put(&mut self, segment: Segment) -> bool {
        self.first[segment.position].get_or_insert(segment);
        *self.bucket[segment.position].get_or_insert(segment) == segment
    }

    fn give_up(&mut self, who: usize) {
        let flights = std::mem::take(&mut self.processes[who].flights);
        self.strays.extend(flights.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        self.processes[who].holds &= flights.is_empty();
    }
}

impl Flights {
    /// Whether this is the first position that a holder has not filled with a live segment.
    fn is_kept(&self, truth: &[Segment], position: usize) -> bool {
        let holder = truth.iter().find(|it| it.position + 1 == position);
        let is_last = |holder: &Segment| {
            !truth.iter().any(|it| it.position >= position && it.id / 10 == holder.id / 10)
        };
        holder.is_some_and(is_last) && self.rules.has(Rule::KeepFirstTaken)
    }

    /// The claim that is to be answered next, if it has been won.
    fn next_won(&self, process: &Process) -> Option<usize> {
        let won = process.flights.iter().position(|it| it.1 == Some(true));
        won.filter(|index| *index == 0 || self.rules.lacks(Rule::AnswerFlightsInOrder))
    }

    fn answer(&self, world: &mut World, who: usize, index: usize, remarks: &mut Remarks) {
        let (segment, _) = world.processes[who].flights.remove(index);
        remarks.require(Promise::Saved, world.truth().contains(&segment));
        remarks.reach_if(segment.from < segment.position, "a segment follows a void one");
        let covers_voids = self.rules.has(Rule::ReceiptCoversVoids);
        let from = if covers_voids { segment.from } else { segment.position };
        world.receipts.push((from, segment.position, segment.id));
        world.receipts.sort_unstable();
        let process = &mut world.processes[who];
        // Claims that were made before this one was confirmed are still the first of their positions.
        (process.confirmed, process.read, process.holds) = (segment, segment, true);
        (process.end, process.seen) = (Some(segment.position + 1), Vec::new());
    }

    fn confirm(&self, world: &mut World, who: usize, remarks: &mut Remarks) {
        let process = world.processes[who].clone();
        let won = self.next_won(&process);
        let tip = won.map_or(process.read, |index| process.flights[index].0);
        let is_trimmed = match self.rules.has(Rule::FloorBelowAllUnconfirmed) {
            true => world.floor.position > process.confirmed.position,
            false => world.floor.position >= tip.position.max(1),
        };
        let end = process.end.unwrap_or(0);
        let is_named = |&(from, through, id): &(usize, usize, u8)| {
            from <= end && through > process.confirmed.position && !process.seen.contains(&id)
        };
        if is_trimmed {
            remarks.reach_if(won.is_some(), "a won claim is under the floor");
            world.give_up(who);
            let (confirmed, read) = (world.floor, world.floor);
            let Process { claims, owed, .. } = process;
            world.processes[who] = Process { confirmed, read, claims, owed, ..Process::default() };
        } else if world.receipts.iter().any(is_named) {
            // It reads on if the log has grown, and otherwise is refused.
            remarks.reach_if(world.bucket[end].is_none(), "a loss is noticed");
        } else if let Some(index) = won {
            self.answer(world, who, index, remarks);
        } else if who == READER {
            remarks.require(Promise::Exact, tip.id == 0 || world.truth().contains(&tip));
            remarks.require(Promise::Fresh, tip.position >= process.owed);
        }
    }
}

impl Protocol for Flights {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        World::default()
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::from_iter((0..world.strays.len()).map(Step::StrayLands));
        for (who, process) in world.processes.iter().enumerate() {
            let may_claim = self.size.claims.get(who).is_some_and(|most| process.claims < *most);
            if may_claim || who == READER && process.end.is_none() {
                steps.push(Step::Read(who));
            }
            let Some(end) = process.end else { continue };
            let flying = process.flights.iter().enumerate().filter(|(_, it)| it.1.is_none());
            steps.extend(flying.map(|(index, _)| Step::Land(who, index)));
            if may_claim && end + process.flights.len() < POSITIONS {
                steps.push(Step::Claim(who));
            }
            let has_won = self.next_won(process).is_some();
            steps.extend((has_won || who == READER).then_some(Step::Confirm(who)));
            let may_hold = has_won && process.holds && !self.size.may_lose;
            steps.extend(may_hold.then_some(Step::AnswerByHold(who)));
        }
        if !self.size.may_lose {
            let truth = world.truth();
            let below_last = truth.iter().rev().skip(1).map(|it| it.position);
            steps.extend(below_last.filter(|at| *at > world.floor.position).map(Step::Trim));
        } else if !world.has_lost {
            // As in R19, a loss goes unnoticed unless it is of an answered segment, or a void one before that.
            let answered = world.receipts.iter().filter_map(|it| world.first[it.1]);
            steps.extend(answered.flat_map(|it| it.from..=it.position).map(Step::Lose));
        }
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        match step {
            Step::Read(who) => {
                world.give_up(who);
                let process = &mut world.processes[who];
                let (live, end) = walk(&world.bucket, process.confirmed);
                process.read = live.last().copied().unwrap_or(process.confirmed);
                process.seen = live.iter().map(|it| it.id).collect();
                process.holds &= end == process.confirmed.position + 1;
                process.end = Some(end);
                if who == READER {
                    process.owed = world.receipts.iter().map(|it| it.1).max().unwrap_or(0);
                }
                let is_hole = world.bucket.iter().skip(end).any(Option::is_some);
                remarks.reach_if(is_hole, "a read ends at a hole");
            }
            Step::Claim(who) => {
                let process = &mut world.processes[who];
                let parent = process.flights.last().map_or(process.read, |it| it.0);
                let position = process.end.unwrap_or(0) + process.flights.len();
                process.claims += 1;
                let (id, from) = (10 * (who as u8 + 1) + process.claims, parent.position + 1);
                process.flights.push((Segment { position, id, parent: parent.id, from }, None));
            }
            Step::Land(who, index) => {
                let has_won = world.put(world.processes[who].flights[index].0);
                world.processes[who].flights[index].1 = Some(has_won);
            }
            Step::StrayLands(index) => {
                let stray = world.strays.remove(index);
                world.put(stray);
            }
            Step::Confirm(who) => self.confirm(world, who, remarks),
            Step::AnswerByHold(who) => {
                let index = self.next_won(&world.processes[who]).unwrap_or(0);
                self.answer(world, who, index, remarks);
            }
            Step::Trim(through) => {
                let truth = world.truth();
                world.floor = world.first[through].unwrap_or_default();
                for position in (1..=through).filter(|at| !self.is_kept(&truth, *at)) {
                    world.bucket[position] = None;
                }
            }
            Step::Lose(position) => (world.bucket[position], world.has_lost) = (None, true),
        }
    }
}
