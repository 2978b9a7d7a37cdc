//! Files within segments and packs (R17), in the searches that have a [`Job::Enclose`].
//!
//! Every data file is then in a shared object. Time is the number of fences that the log has had.

use ledgerline_format::{Action, Answer, Fence};

use super::{Cleanup, Job, Set, World, object, union};
use crate::rules::Rule;
use crate::search::Remarks;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shared {
    fences: u8,
    /// The files that the log has accepted, and those of them for which it names a pack.
    accepted: Set,
    packed: Set,
    /// What each job saw when it was prepared, if it writes a pack or a checkpoint.
    seen: [Option<Seen>; Set::BITS as usize],
    /// The files whose shared object is gone, and those that have a copy.
    trimmed: Set,
    copied: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seen {
    fences: u8,
    accepted: Set,
    queued: Set,
}

impl World {
    /// The files that the log has accepted, and that are nowhere.
    pub(super) fn lost(&self) -> Set {
        self.shared.accepted & self.shared.trimmed & !self.shared.copied
    }

    fn root(&self, number: u64) -> Seen {
        let checkpoint = self.table.state.checkpoints.iter().find(|it| it.number == number);
        checkpoint.and_then(|it| self.shared.seen[it.root.origin as usize]).unwrap_or_default()
    }
}

impl Cleanup {
    fn shares(&self) -> bool {
        self.jobs.iter().any(|job| matches!(job, Job::Enclose { .. }))
    }

    pub(super) fn note_prepared(&self, world: &mut World, job: usize) {
        let Shared { fences, accepted, .. } = world.shared;
        let changes = world.table.state.queue.iter().filter_map(|entry| match &entry.action {
            Action::Change(change) => Some(change),
            _ => None,
        });
        let queued = union(changes.flat_map(|change| &change.add).map(object));
        world.shared.seen[job] = match self.jobs[job] {
            Job::Checkpoint { .. } if self.shares() => Some(Seen { fences, accepted, queued }),
            Job::Enclose { in_pack: true } => Some(Seen { fences, ..Seen::default() }),
            _ => None,
        };
    }

    pub(super) fn note_sent(&self, world: &mut World, job: usize, remarks: &mut Remarks) {
        if !self.shares() || matches!(world.answer(job), Some(Answer::Refused(_))) {
            return;
        }
        let shared = &mut world.shared;
        match self.jobs[job] {
            Job::Clean { .. } => shared.fences += 1,
            Job::Append | Job::Overwrite | Job::Enclose { .. } => {
                let pack = shared.seen[job].map(|pack| pack.fences >= shared.fences);
                remarks.reach_if(pack == Some(false), "a fence passes a pack");
                if pack.is_some_and(|is_new| is_new || self.rules.lacks(Rule::FencePassesPack)) {
                    shared.packed |= 1 << job;
                } else {
                    shared.trimmed &= !(1 << job);
                }
                shared.accepted |= 1 << job;
            }
            _ => {}
        }
    }

    /// `spared` has the files that a pin holds, or that a later restore brings back.
    pub(super) fn copy_out(&self, world: &mut World, fence: Fence, spared: Set, to: &mut Remarks) {
        let (root, floor) = (world.root(fence.checkpoint), world.root(world.floor));
        let only_with = |rule, files: Set| if self.rules.has(rule) { files } else { 0 };
        let later = world.table.commits.iter().skip_while(|it| it.mark.version <= fence.oldest);
        let later = union(later.flat_map(|commit| &commit.change.add).map(object));
        let needed = only_with(Rule::CopyLive, world.data_at(fence.oldest))
            | only_with(Rule::CopySpared, spared)
            | only_with(Rule::CopyQueued, root.queued);
        let due = root.accepted & !floor.accepted & !world.shared.trimmed;
        to.reach_if(due & later != 0, "a file of a later version is under the floor");
        to.reach_if(due & !needed != 0, "a file is trimmed with no copy");
        world.shared.copied |= due & needed;
    }

    pub(super) fn trim_shared(&self, world: &mut World, number: u64, remarks: &mut Remarks) {
        let (root, shared) = (world.root(number), &mut world.shared);
        let is_passed =
            |pack: Seen| pack.fences < root.fences || self.rules.lacks(Rule::KeepNewPacks);
        let packs = self.jobs.iter().zip(shared.seen).enumerate().filter(|(_, (job, seen))| {
            matches!(job, Job::Enclose { .. }) && seen.is_some_and(is_passed)
        });
        let carried = shared.accepted & !shared.packed;
        let packs = union(packs.map(|(at, _)| 1 << at)) & !carried;
        remarks.reach_if(packs & shared.packed != 0, "a pack that a commit names is deleted");
        shared.trimmed |= root.accepted & carried | packs;
    }
}
