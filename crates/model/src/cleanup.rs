//! Cleaners racing writers, restores, pins, checkpoints and each other (R2).
//!
//! A delete may land at any time after it is planned, and a file may be put or listed at any
//! time. So an object counts as gone from the moment that any cleaner would delete it.

use std::collections::BTreeMap;

use ledgerline_format::{
    Action, Answer, Basis, Change, Checkpoint, Fence, FileId, FileName, Filter, LiveFile, Location,
    Operation, Pin, Request, Ruling, Time, TxnId, Verdict, Version, Write,
};

use crate::ledger::{Digested, Ledger};
use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};
use crate::work;

/// A set of objects, one bit each. Each job makes at most one, whose bit is the job's index.
type Objects = u16;

/// The jobs that every search begins with: one file at version 1, and a checkpoint of it.
const PRELUDE: [Job; 2] = [Job::Append, Job::Checkpoint { shares: false }];
/// When every file began. A fence's stamp is either this or later.
const BEGAN: Time = Time(1);

/// Someone who reads the table, and later sends one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Job {
    Append,
    /// Replaces every file with a new one.
    Overwrite,
    /// Brings back version 1.
    Restore,
    /// Pins this version, sharing the pieces of the checkpoint that covers it.
    Pin(Version),
    /// Releases the pin of the job before it.
    Unpin,
    /// Writes one piece, and may share its parent's.
    Checkpoint {
        shares: bool,
    },
    /// An undecided part, which holds up all that follows.
    Part,
    /// Fences off all but the newest version and, if their grace is over, the files so far.
    Clean {
        is_grace_over: bool,
    },
}

pub struct Cleanup {
    jobs: Vec<Job>,
    rules: Rules,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    table: Ledger,
    progress: Vec<Progress>,
    gone: Objects,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    request: Option<Digested<Request>>,
    is_sent: bool,
    /// For a checkpoint or a pin, its pieces. For a cleaner, what was pinned at its fence.
    holds: Objects,
    /// For a pin, the number of the checkpoint that it shares pieces with, until it is confirmed.
    base: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Prepare(usize, Job),
    Send(usize, Job),
    Decide(usize),
    ConfirmPin(usize),
    Sweep(usize),
}

fn name(job: usize) -> FileName {
    FileName { stamp: BEGAN, origin: job as u64, number: 0 }
}

fn live_files(table: &Ledger, version: Version) -> BTreeMap<FileId, LiveFile> {
    let mut live = BTreeMap::new();
    for commit in table.commits.iter().filter(|commit| commit.mark.version <= version) {
        live.retain(|id, _| !commit.change.remove.contains(*id));
        let added = commit.added().chain(commit.change.revive.iter().cloned());
        live.extend(added.map(|file| (file.id, file)));
    }
    live
}

fn data_of(table: &Ledger, version: Version) -> Objects {
    live_files(table, version).values().fold(0, |objects, live| match live.file.location {
        Location::Own(name) => objects | 1 << name.origin,
        _ => objects,
    })
}

/// The checkpoint from which a version is read.
fn covering(table: &Ledger, version: Version) -> Option<Checkpoint> {
    table.state.checkpoints.iter().rfind(|checkpoint| checkpoint.mark.version <= version)
}

impl World {
    fn pieces(&self, checkpoint: Checkpoint) -> Objects {
        self.progress[checkpoint.root.origin as usize].holds
    }

    /// What the versions from `oldest` on need, with the checkpoints that they are read from.
    fn retained(&self, oldest: Version) -> Objects {
        let state = &self.table.state;
        let first = covering(&self.table, oldest).map_or(0, |checkpoint| checkpoint.number);
        let checkpoints = state.checkpoints.iter().filter(|checkpoint| checkpoint.number >= first);
        let data = (oldest..=state.table.mark.version).map(|v| data_of(&self.table, v));
        checkpoints.map(|checkpoint| self.pieces(checkpoint)).chain(data).fold(0, |a, b| a | b)
    }

    fn pinned(&self, counts: impl Fn(&Progress) -> bool) -> Objects {
        let pins = self.table.state.table.pins.values();
        let pins = pins.map(|pin| (pin.mark.version, &self.progress[pin.id as usize]));
        pins.filter(|(_, job)| counts(job))
            .fold(0, |objects, (version, job)| objects | data_of(&self.table, version) | job.holds)
    }

    fn answer(&self, job: usize) -> Option<Answer> {
        self.table.state.answer(self.progress[job].request.as_ref()?)
    }
}

impl Cleanup {
    pub fn new(jobs: &[Job], rules: Rules) -> Self {
        Self { jobs: [&PRELUDE, jobs].concat(), rules }
    }

    fn prepare(&self, world: &mut World, job: usize) {
        // Requests are never too old here, so that only the stamps of files stand in the way.
        let id = work::id(job as u64, 1, 9);
        let mark = world.table.state.table.mark;
        let mut progress = Progress::default();
        let action = match self.jobs[job] {
            Job::Append | Job::Overwrite | Job::Restore => {
                Action::Change(self.change(&world.table, job).into())
            }
            Job::Pin(version) => {
                let Some(commit) = world.table.commits.get(version as usize) else { return };
                let Some(base) = covering(&world.table, version) else { return };
                progress.holds = 1 << job | world.pieces(base);
                progress.base = Some(base.number);
                let (id, mark) = (job as u64, commit.mark);
                Action::Pin(Pin { id, mark, expires: Time::default(), snapshot: name(job) })
            }
            Job::Unpin => Action::Unpin(job as u64 - 1),
            Job::Checkpoint { shares } => {
                let checkpoints = &world.table.state.checkpoints;
                let parent = checkpoints.newest().filter(|_| shares);
                progress.holds = 1 << job | parent.map_or(0, |parent| world.pieces(parent));
                let number = checkpoints.next_number();
                Action::Checkpoint(Checkpoint { number, position: 0, mark, root: name(job) })
            }
            Job::Part => Action::Nothing,
            Job::Clean { is_grace_over } => {
                let stamp = if is_grace_over { BEGAN.next() } else { BEGAN };
                Action::Fence(Fence { stamp, oldest: mark.version })
            }
        };
        let has_basis = matches!(self.jobs[job], Job::Overwrite | Job::Restore);
        let basis = has_basis.then_some(Basis { version: mark.version, read: None });
        let part = (self.jobs[job] == Job::Part).then(|| work::part(0, 0));
        progress.request = Some(Digested::new(Request::Write(Write { id, action, basis, part })));
        world.progress[job] = progress;
    }

    fn change(&self, table: &Ledger, job: usize) -> Change {
        let add = vec![work::data_file(Location::Own(name(job)))];
        if self.jobs[job] == Job::Append {
            return Change { add, ..Change::default() };
        }
        let now = live_files(table, Version::MAX);
        let replacing = Change { replaces: Some(Filter::ALL), ..Change::default() };
        if self.jobs[job] == Job::Overwrite {
            let remove = now.into_keys().collect();
            return Change { operation: Operation::Overwrite, add, remove, ..replacing };
        }
        let then = live_files(table, 1);
        let remove = now.keys().copied().filter(|id| !then.contains_key(id)).collect();
        let revive = then.into_values().filter(|file| !now.contains_key(&file.id)).collect();
        Change { operation: Operation::Restore(1), revive, remove, ..replacing }
    }

    fn send(&self, world: &mut World, job: usize, remarks: &mut Remarks) {
        let Some(request) = world.progress[job].request.clone() else { return };
        let next = world.table.submit(&[&request], self.rules);
        if next == world.table {
            return;
        }
        world.table = next;
        world.progress[job].is_sent = true;
        let is_refused = matches!(world.answer(job), Some(Answer::Refused(_)));
        match self.jobs[job] {
            Job::Clean { .. } => world.progress[job].holds = world.pinned(|_| true),
            Job::Append if is_refused => remarks.reach("a slow writer is behind the fence"),
            Job::Pin(_) if is_refused => remarks.reach("a pin comes too late"),
            Job::Checkpoint { .. } if is_refused => remarks.reach("a checkpoint is refused"),
            Job::Restore if is_refused => remarks.reach("a restore is refused"),
            Job::Restore if world.table.state.fence.oldest > 1 => {
                remarks.reach("a pin lets an expired version be restored");
            }
            _ => {}
        }
    }

    /// A pin counts once its maker has seen that the pieces it shares were not yet given up.
    fn confirm_pin(&self, world: &mut World, job: usize, remarks: &mut Remarks) {
        let first = covering(&world.table, world.table.state.fence.oldest).map(|c| c.number);
        if world.progress[job].base >= first || self.rules.lacks(Rule::PinOutlivesBase) {
            world.progress[job].base = None;
        } else {
            remarks.reach("a pin's checkpoint is retired before the pin is confirmed");
        }
    }

    fn sweep(&self, world: &mut World, job: usize, remarks: &mut Remarks) {
        let Some(Request::Write(Write { action: Action::Fence(own), .. })) =
            world.progress[job].request.as_deref()
        else {
            return;
        };
        let fence = if self.rules.has(Rule::OwnFence) { *own } else { world.table.state.fence };
        let mut keep = world.retained(fence.oldest);
        if self.rules.has(Rule::KeepPinned) {
            keep |= world.pinned(|_| true);
        }
        if self.rules.has(Rule::KeepPinned) && self.rules.has(Rule::PinsAsOfFence) {
            keep |= world.progress[job].holds;
        }
        // The log has a record of these, so they go when they are no longer needed, old or not.
        let recorded = world.retained(0)
            | world.table.state.checkpoints.iter().fold(0, |objects, c| objects | world.pieces(c));
        let takes_all = BEGAN < fence.stamp || self.rules.lacks(Rule::SpareYoungFiles);
        let doomed = if takes_all { !keep } else { recorded & !keep };
        remarks.reach_if(doomed & 1 != 0, "an expired file is deleted");
        remarks.reach_if(doomed & 2 != 0, "a retired checkpoint's piece is deleted");
        world.gone |= doomed;
    }

    fn may_sweep(&self, world: &World, job: usize) -> bool {
        let progress = &world.progress[job];
        match self.rules.without {
            Some(Rule::FenceBeforeDelete) => progress.request.is_some(),
            Some(Rule::FenceWaitsForParts) => progress.is_sent,
            _ => matches!(world.answer(job), Some(Answer::Saved(_))),
        }
    }
}

impl Protocol for Cleanup {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        let progress = vec![Progress::default(); self.jobs.len()];
        let mut world = World { table: work::new_table(Time(0)), progress, gone: 0 };
        for job in 0..PRELUDE.len() {
            self.prepare(&mut world, job);
            self.send(&mut world, job, &mut Remarks::default());
        }
        world
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::new();
        for (at, (job, progress)) in self.jobs.iter().zip(&world.progress).enumerate() {
            let is_pinned = world.table.state.table.pins.contains_key(&(at as u64));
            match job {
                _ if progress.request.is_none() => steps.push(Step::Prepare(at, *job)),
                _ if !progress.is_sent => steps.push(Step::Send(at, *job)),
                Job::Part => steps.push(Step::Decide(at)),
                Job::Pin(_) if is_pinned => steps.push(Step::ConfirmPin(at)),
                _ => {}
            }
            if matches!(job, Job::Clean { .. }) && self.may_sweep(world, at) {
                steps.push(Step::Sweep(at));
            }
        }
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        match step {
            Step::Prepare(job, _) => self.prepare(world, job),
            Step::Send(job, _) => self.send(world, job, remarks),
            Step::Decide(job) => {
                let txn = TxnId { request: work::id(job as u64, 1, 9), attempt: 0 };
                world.table =
                    world.table.note(&Verdict { txn, position: 1, ruling: Ruling::Abort });
            }
            Step::ConfirmPin(job) => self.confirm_pin(world, job, remarks),
            Step::Sweep(job) => self.sweep(world, job, remarks),
        }
        let needed =
            world.retained(world.table.state.fence.oldest) | world.pinned(|pin| pin.base.is_none());
        remarks.require(Promise::Kept, needed & world.gone == 0);
    }
}
