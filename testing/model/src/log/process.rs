//! A process that follows the log, writes to it, and answers from what it has confirmed.

use super::glance::Lingers;
use super::{Chain, Floor, Link, Log, Step, World};
use crate::rules::Rule;
use crate::search::{Promise, Remarks};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    view: Chain,
    read: Read,
    hold: Hold,
    /// Whether a put of its own on top of this view has timed out.
    has_timed_out: bool,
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

/// Whether it wrote its tip, asking to hold the next position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Hold {
    #[default]
    None,
    Unconfirmed,
    Confirmed,
}

impl Process {
    pub fn begin_read(&mut self, acknowledged: usize) {
        self.read = Read::Probing(acknowledged);
    }

    fn move_to(&mut self, view: Chain) {
        (self.view, self.hold, self.has_timed_out) = (view, Hold::None, false);
        if let Read::SawEnd(owed) = self.read {
            self.read = Read::Probing(owed);
        }
    }

    /// The view with the first request of its own that the view lacks.
    fn next_segment(&self, at: usize) -> (u8, Chain) {
        let by = at as u8;
        let request = self.view.iter().filter(|link| link.by == by).count() as u8;
        let link = Link { by, request, is_redraft: self.has_timed_out };
        (request, [self.view.as_slice(), &[link]].concat())
    }
}

impl Log {
    pub(super) fn process_steps(&self, world: &World, at: usize, steps: &mut Vec<Step>) {
        let process = &world.processes[at];
        steps.extend([Step::Get(at), Step::ReadFloor(at)]);
        if at == 0 && self.size.has_reader && process.read == Read::Idle {
            steps.push(Step::BeginRead(at));
        }
        if process.next_segment(at).0 < self.size.requests[at] {
            steps.push(Step::Put(at));
            steps.extend((world.timeouts < self.size.timeouts).then_some(Step::PutAndTimeOut(at)));
        }
    }

    pub(super) fn get(&self, world: &mut World, at: usize, remarks: &mut Remarks) {
        let floor = world.floor();
        let process = &mut world.processes[at];
        match world.segments.get(process.view.len()).and_then(Option::as_ref) {
            Some(next)
                if next.starts_with(&process.view) || self.rules.lacks(Rule::ChainSegments) =>
            {
                process.move_to(process.view.iter().chain(next.last()).copied().collect());
            }
            Some(_) => {
                remarks.reach("a segment does not follow the tip");
                // The floor must explain it, or the log would be reported as corrupt.
                remarks.require(Promise::Exact, floor >= process.view.len());
            }
            None => {
                let Read::Probing(owed) = process.read else { return };
                process.read = Read::SawEnd(owed);
                if self.rules.lacks(Rule::FloorAfterEnd) {
                    remarks.require(Promise::Fresh, process.view.len() >= owed);
                }
            }
        }
    }

    pub(super) fn put(&self, world: &mut World, at: usize, remarks: &mut Remarks) {
        let (_, segment) = world.processes[at].next_segment(at);
        self.note_claim(world, at, &segment, Lingers::No);
        let (has_won, floor) = (world.put_if_absent(&segment, remarks), world.floor());
        let process = &mut world.processes[at];
        let is_held = match std::mem::take(&mut process.hold) {
            Hold::None => false,
            Hold::Unconfirmed => self.rules.lacks(Rule::HoldOnConfirmedTip),
            Hold::Confirmed => true,
        };
        if !has_won {
            let is_trimmed = is_held && segment.len() <= floor;
            return remarks.reach_if(is_trimmed, "a kept position stops a paused holder");
        }
        remarks.reach_if(!world.truth.starts_with(&process.view), "a put builds on a false tip");
        remarks.reach_if(is_held, "a holder answers with no floor read");
        process.move_to(segment);
        process.hold = if self.size.holds { Hold::Unconfirmed } else { Hold::None };
        let is_rash =
            self.rules.lacks(Rule::FloorAfterPut) && process.view.len() > process.stale_floor;
        if is_held || is_rash {
            answer(world, at, remarks);
        }
    }

    pub(super) fn time_out(&self, world: &mut World, at: usize) {
        let (_, segment) = world.processes[at].next_segment(at);
        let is_held = world.processes[at].hold == Hold::Confirmed;
        self.note_claim(world, at, &segment, if is_held { Lingers::Held } else { Lingers::Unheld });
        let process = &mut world.processes[at];
        world.late_puts.push(segment);
        world.late_puts.sort();
        world.timeouts += 1;
        process.has_timed_out = true;
        if self.rules.has(Rule::HoldOneClaim) {
            process.hold = Hold::None;
        }
    }

    pub(super) fn read_floor(&self, world: &mut World, at: usize, remarks: &mut Remarks) {
        if self.rules.lacks(Rule::FloorAfterPut) {
            world.processes[at].stale_floor = world.floor();
        }
        let process = &mut world.processes[at];
        match world.floors.last() {
            Some(Floor::Gone) => remarks.reach("a writer finds its table gone"),
            Some(Floor::At(checkpoint)) if checkpoint.len() >= process.view.len() => {
                let (view, tip) = (&process.view, process.view.len());
                let is_own = view.last().is_some_and(|link| usize::from(link.by) == at);
                let is_kept = self.keeps(view, tip) && self.rules.has(Rule::StrayIsNotKept);
                if is_own && !is_kept {
                    world.doomed |= 1 << tip;
                }
                let was_real = is_own && checkpoint.starts_with(view);
                remarks.reach_if(was_real, "a real commit is trimmed before it is confirmed");
                let saw_end = matches!(process.read, Read::SawEnd(_));
                remarks.reach_if(saw_end, "a 404 is found to be under the floor");
                process.move_to(checkpoint.clone());
            }
            _ => answer(world, at, remarks),
        }
    }
}

/// The process takes its view for the log, and answers whatever that settles.
fn answer(world: &mut World, at: usize, remarks: &mut Remarks) {
    let process = &mut world.processes[at];
    let is_true = world.truth.starts_with(&process.view);
    if let Some(index) = process.view.iter().rposition(|link| usize::from(link.by) == at) {
        remarks.require(Promise::Saved, is_true);
        world.acknowledged = world.acknowledged.max(index + 1);
    }
    if let Read::SawEnd(owed) = process.read {
        remarks.require(Promise::Exact, is_true);
        remarks.require(Promise::Fresh, process.view.len() >= owed);
        process.read = Read::Idle;
    }
    if process.hold == Hold::Unconfirmed {
        process.hold = Hold::Confirmed;
    }
}
