//! Those who read the table, and at any later time send a request.

use ledgerline_format::{
    Action, Answer, Basis, Change, Checkpoint, Definition, Features, Fence, FileName, Filter,
    Location, Operation, Pin, Request, Time, Version, Write,
};

use super::{BEGAN, Cleanup, Progress, World, request_id, union};
use crate::ledger::Digested;
use crate::rules::Rule;
use crate::search::Remarks;
use crate::work;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Job {
    Append,
    /// An append whose file its segment carries, or that its committer first writes in a pack.
    Enclose {
        in_pack: bool,
    },
    /// Replaces every file with a new one.
    Overwrite,
    /// Brings back version 1.
    Restore,
    /// Pins this version, sharing the pieces of a checkpoint or of another pin.
    Pin(Version),
    /// Releases the pin of the job before it.
    Unpin,
    /// Writes one piece, and may share its parent's.
    Checkpoint {
        shares: bool,
    },
    /// An undecided part, which holds up all that follows.
    Part,
    /// Makes retention and grace endless, so that nothing more may expire. As a part, it is
    /// committed or aborted later.
    Prolong {
        is_part: bool,
    },
    /// Fences off all but the newest version and, if their grace is over, the data files so far.
    Clean {
        is_grace_over: bool,
    },
}

impl Job {
    pub(super) fn is_part(self) -> bool {
        matches!(self, Self::Part | Self::Prolong { is_part: true })
    }
}

impl Cleanup {
    pub(super) fn prepare(&self, world: &mut World, job: usize) {
        let mut progress = Progress::default();
        let Some(action) = self.action(world, job, &mut progress) else { return };
        let version = world.table.state.table.mark.version;
        let has_basis =
            matches!(self.jobs[job], Job::Overwrite | Job::Restore | Job::Prolong { .. });
        let basis = has_basis.then_some(Basis { version, read: None, seen: None });
        let part = self.jobs[job].is_part().then(|| work::part(0, 0));
        let write = Write {
            id: request_id(job, 0),
            action,
            basis,
            part,
            after: Time::default(),
            features: Features::ALL,
            follows: None,
            is_brief: false,
        };
        world.progress[job] =
            Progress { request: Some(Digested::new(Request::Write(write))), ..progress };
        self.note_prepared(world, job);
    }

    fn action(&self, world: &World, job: usize, progress: &mut Progress) -> Option<Action> {
        let state = &world.table.state;
        let mark = state.table.mark;
        Some(match self.jobs[job] {
            Job::Append | Job::Enclose { .. } | Job::Overwrite | Job::Restore => {
                Action::Change(self.change(world, job).into())
            }
            Job::Pin(version) => Action::Pin(self.pin(world, job, version, progress)?),
            Job::Unpin => Action::Unpin(job as u64 - 1),
            Job::Checkpoint { shares } => {
                let parent = state.checkpoints.newest();
                let root = self.write_piece(job, parent, progress);
                progress.pieces |=
                    union(parent.filter(|_| shares).map(|c| world.checkpoint_pieces(c)));
                let number = state.checkpoints.next_number();
                Action::Checkpoint(Checkpoint { number, position: 0, mark, root })
            }
            Job::Part => Action::Nothing,
            Job::Prolong { .. } => {
                let definition = Some(Definition { revision: 1, ..Definition::default() }.into());
                let alter = Change { operation: Operation::Alter, definition, ..Change::default() };
                Action::Change(alter.into())
            }
            Job::Clean { .. } if world.is_prolonged() => return None,
            Job::Clean { is_grace_over } => {
                progress.released = union(state.table.released.keys().map(|id| 1 << id));
                Action::Fence(Fence {
                    stamp: state.fence.stamp.max(if is_grace_over { BEGAN.next() } else { BEGAN }),
                    oldest: mark.version,
                    checkpoint: world.covering(mark.version)?.number,
                    revision: Some(0),
                    subscribers: None,
                })
            }
        })
    }

    /// Its writer's clock is as slow as it may be.
    fn write_piece(
        &self,
        job: usize,
        base: Option<Checkpoint>,
        progress: &mut Progress,
    ) -> FileName {
        let stamp = base.map_or(BEGAN, |base| base.root.stamp.next());
        progress.piece_stamp =
            Some(if self.rules.has(Rule::PiecesAfterBase) { stamp } else { Time(0) });
        progress.pieces = 1 << job;
        FileName { stamp, origin: job as u64, number: 0 }
    }

    fn pin(
        &self,
        world: &World,
        job: usize,
        version: Version,
        progress: &mut Progress,
    ) -> Option<Pin> {
        let (state, id) = (&world.table.state, job as u64);
        if version < state.fence.oldest {
            return Some(Pin { id, ..state.table.pin_on(version)?.clone() });
        }
        let (mark, base) =
            (world.table.commits.get(version as usize)?.mark, world.covering(version)?);
        let snapshot = self.write_piece(job, Some(base), progress);
        progress.pieces |= world.checkpoint_pieces(base);
        Some(Pin {
            id,
            mark,
            expires: Time::default(),
            snapshot,
            base: base.number,
            named_by: None,
        })
    }

    fn change(&self, world: &World, job: usize) -> Change {
        let name = FileName { stamp: BEGAN, origin: job as u64, number: 0 };
        let add = vec![work::data_file(Location::Own(name))].into();
        if matches!(self.jobs[job], Job::Append | Job::Enclose { .. }) {
            return Change { add, ..Change::default() };
        }
        let now = world.live_files(Version::MAX);
        let replacing = Change { replaces: Some(Filter::ALL), ..Change::default() };
        if self.jobs[job] == Job::Overwrite {
            let remove = now.into_keys().collect();
            return Change { operation: Operation::Overwrite, add, remove, ..replacing };
        }
        let then = world.live_files(1);
        let remove = now.keys().copied().filter(|id| !then.contains_key(id)).collect();
        let revive = then.into_values().filter(|file| !now.contains_key(&file.id)).collect();
        Change { operation: Operation::Restore(1), revive, remove, ..replacing }
    }

    pub(super) fn send(&self, world: &mut World, job: usize, remarks: &mut Remarks) {
        let Some(request) = world.progress[job].request.clone() else { return };
        let next = world.table.submit(&[&request], self.rules);
        if next == world.table {
            return;
        }
        world.table = next;
        world.progress[job].is_sent = true;
        self.note_sent(world, job, remarks);
        let is_refused = matches!(world.answer(job), Some(Answer::Refused(_)));
        let oldest = world.table.state.fence.oldest;
        remarks.reach(match self.jobs[job] {
            Job::Append if is_refused => "a slow writer is behind the fence",
            Job::Pin(version) if is_refused && version >= oldest => "a pin's base is retired",
            Job::Pin(_) if is_refused => "a pin comes too late",
            Job::Pin(version) if version < oldest => "a pin is copied from another",
            Job::Checkpoint { .. } if is_refused => "a checkpoint is refused",
            Job::Clean { .. } if is_refused => "a fence is refused",
            Job::Restore if is_refused => "a restore is refused",
            Job::Restore if oldest > 1 => "a pin lets an expired version be restored",
            _ => return,
        });
    }
}
