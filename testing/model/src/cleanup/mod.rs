//! Cleaners racing writers, restores, pins, checkpoints and each other (R2).
//!
//! A delete may land at any time after it is planned, and a file may be put or listed at any
//! time. So an object counts as gone from the moment that any cleaner would delete it.

mod cleaner;
mod jobs;
mod shared;

use std::collections::BTreeMap;

use ledgerline_format::{
    Action, Answer, Checkpoint, DataFile, FileId, LiveFile, Location, Pin, Request, RequestId,
    Ruling, Time, TxnId, Verdict, Version,
};

pub use self::jobs::Job;
use crate::ledger::{Digested, Ledger};
use crate::rules::Rules;
use crate::search::{Promise, Protocol, Remarks};
use crate::work;

/// A set of objects or of pins, one bit each. A job makes at most one, whose bit is its index.
type Set = u16;

/// The jobs that every search begins with: one file at version 1, and a checkpoint of it.
const PRELUDE: [Job; 2] = [Job::Append, Job::Checkpoint { shares: false }];
/// When every data file began. A fence's stamp is either this or later.
const BEGAN: Time = Time(1);

pub struct Cleanup {
    jobs: Vec<Job>,
    /// How many of them run one after the other, before the rest race.
    in_turn: usize,
    rules: Rules,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    table: Ledger,
    /// The number of the checkpoint at the floor.
    floor: u64,
    progress: Vec<Progress>,
    gone: Set,
    shared: shared::Shared,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    /// The request that the job is to send, or sent last.
    request: Option<Digested<Request>>,
    is_sent: bool,
    /// The pieces that a checkpoint or a pin uses, or that a cleaner will keep.
    pieces: Set,
    /// When the job's own piece began.
    piece_stamp: Option<Time>,
    /// The pins that a cleaner saw released before its fence.
    released: Set,
    /// The checkpoint that a cleaner will trim up to, once it has deleted the data files.
    trims_to: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Prepare(usize, Job),
    Send(usize, Job),
    Abort(usize),
    Commit(usize),
    DeleteData(usize),
    Trim(usize),
}

/// Requests are never too old here, so that only the stamps of files stand in their way.
fn request_id(job: usize, sequence: u64) -> RequestId {
    work::id(job as u64, sequence, 99)
}

fn union(sets: impl IntoIterator<Item = Set>) -> Set {
    sets.into_iter().fold(0, |all, set| all | set)
}

fn object(file: &DataFile) -> Set {
    match file.location {
        Location::Own(name) => 1 << name.origin,
        _ => 0,
    }
}

impl World {
    fn live_files(&self, version: Version) -> BTreeMap<FileId, LiveFile> {
        let mut live = BTreeMap::new();
        for commit in self.table.commits.iter().filter(|commit| commit.mark.version <= version) {
            live.retain(|id, _| !commit.change.remove.contains(*id));
            let added = commit.added().chain(commit.change.revive.iter().cloned());
            live.extend(added.map(|file| (file.id, file)));
        }
        live
    }

    fn data_at(&self, version: Version) -> Set {
        union(self.live_files(version).values().map(|live| object(&live.file)))
    }

    /// The checkpoint from which a version is read.
    fn covering(&self, version: Version) -> Option<Checkpoint> {
        self.table.state.checkpoints.iter().rfind(|checkpoint| checkpoint.mark.version <= version)
    }

    fn checkpoint_pieces(&self, checkpoint: Checkpoint) -> Set {
        self.progress[checkpoint.root.origin as usize].pieces
    }

    fn pin_pieces(&self, pin: &Pin) -> Set {
        self.progress[pin.snapshot.origin as usize].pieces
    }

    fn is_prolonged(&self) -> bool {
        self.table.state.table.defined_at > 0
    }

    fn decide(&mut self, job: usize, ruling: Ruling) {
        let txn = TxnId { request: request_id(job, 0), attempt: 0 };
        self.table = self.table.note(&Verdict { txn, position: 1, ruling });
    }

    fn answer(&self, job: usize) -> Option<Answer> {
        self.table.state.answer(self.progress[job].request.as_ref()?)
    }

    /// What retained versions and pins need, worked out from the whole history.
    fn needed(&self) -> Set {
        let state = &self.table.state;
        let versions = state.fence.oldest..=state.table.mark.version;
        let first = self.covering(state.fence.oldest).map_or(0, |checkpoint| checkpoint.number);
        let checkpoints = state.checkpoints.iter().filter(|checkpoint| checkpoint.number >= first);
        let pins = state.table.pins.values();
        union(versions.map(|version| self.data_at(version)))
            | union(checkpoints.map(|checkpoint| self.checkpoint_pieces(checkpoint)))
            | union(pins.map(|pin| self.data_at(pin.mark.version) | self.pin_pieces(pin)))
    }
}

impl Cleanup {
    pub fn new(first: &[Job], racing: &[Job], rules: Rules) -> Self {
        let jobs = [&PRELUDE, first, racing].concat();
        Self { jobs, in_turn: PRELUDE.len() + first.len(), rules }
    }
}

impl Protocol for Cleanup {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        let progress = vec![Progress::default(); self.jobs.len()];
        let (table, shared) = (work::new_table(Time(0)), Default::default());
        let mut world = World { table, floor: 0, progress, gone: 0, shared };
        for job in 0..self.in_turn {
            self.prepare(&mut world, job);
            self.send(&mut world, job, &mut Remarks::default());
        }
        world
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::new();
        for (at, (job, progress)) in self.jobs.iter().zip(&world.progress).enumerate() {
            match job {
                _ if progress.request.is_none() => steps.push(Step::Prepare(at, *job)),
                _ if !progress.is_sent => steps.push(Step::Send(at, *job)),
                Job::Part => steps.push(Step::Abort(at)),
                Job::Prolong { is_part: true } => steps.extend([Step::Abort(at), Step::Commit(at)]),
                _ => {}
            }
            steps.extend(self.cleaner_step(world, at));
        }
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        let fence = world.table.state.fence;
        match step {
            Step::Prepare(job, _) => self.prepare(world, job),
            Step::Send(job, _) => self.send(world, job, remarks),
            Step::Abort(job) => world.decide(job, Ruling::Abort),
            Step::Commit(job) => world.decide(job, Ruling::commit(Time(0), None)),
            Step::DeleteData(job) => self.delete_data(world, job, remarks),
            Step::Trim(job) => self.trim(world, job, remarks),
        }
        remarks.require(Promise::Kept, world.needed() & (world.gone | world.lost()) == 0);
        if world.table.state.fence != fence {
            // The lake may have committed a part that this log has yet to note.
            let is_queued = world.table.state.queue.iter().any(|entry| {
                matches!(&entry.action, Action::Change(change) if change.definition.is_some())
            });
            remarks.require(Promise::Kept, !world.is_prolonged() && !is_queued);
        }
        // The next cleaner reads a released pin's snapshot, and any read error stops it.
        let unswept = world.table.state.table.released.values().map(|pin| world.pin_pieces(pin));
        remarks.require(Promise::Progress, union(unswept) & world.gone == 0);
    }
}
