//! One round of `ledgerline-cleanup`: fence, delete data files, note progress, trim.
//!
//! It never works out what is live. It follows the log from where the last round stopped.

use ledgerline_format::{Action, Answer, Change, Fence, IdSet, Pin, Request, Swept, Write};

use super::{BEGAN, Cleanup, Job, Progress, Set, Step, World, object, request_id, union};
use crate::ledger::Digested;
use crate::rules::Rule;
use crate::search::Remarks;
use crate::work;

impl Progress {
    fn fence(&self) -> Option<Fence> {
        match self.request.as_deref()? {
            Request::Write(Write { action: Action::Fence(fence), .. }) => Some(*fence),
            _ => None,
        }
    }
}

impl Cleanup {
    pub(super) fn cleaner_step(&self, world: &World, job: usize) -> Option<Step> {
        let progress = &world.progress[job];
        let is_saved = || matches!(world.answer(job), Some(Answer::Saved(_)));
        if progress.trims_to.is_some() {
            return is_saved().then_some(Step::Trim(job));
        }
        progress.fence()?;
        let may_delete = match self.rules.without {
            Some(Rule::FenceBeforeDelete) => true,
            Some(Rule::FenceWaitsForParts) => progress.is_sent,
            _ => is_saved(),
        };
        may_delete.then_some(Step::DeleteData(job))
    }

    pub(super) fn delete_data(&self, world: &mut World, job: usize, remarks: &mut Remarks) {
        let Some(fence) = world.progress[job].fence() else { return };
        let state = &world.table.state;
        let is_outrun = state.swept.oldest > fence.oldest || world.floor > fence.checkpoint;
        if is_outrun && self.rules.has(Rule::YieldWhenOutrun) {
            return remarks.reach("a cleaner is outrun");
        }
        let released = world.progress[job].released;
        let is_swept = |pin: &&Pin| released & 1 << pin.id != 0;
        let freed = self.freed(world, released, fence);
        let (expired, spared) = (expired(world, fence), self.spared(world, fence));
        let orphans = self.orphans(world, fence);
        remarks.reach_if(expired & !spared != 0, "an expired file is deleted");
        remarks.reach_if(freed & !spared & !expired != 0, "a released pin's file is deleted");

        let unswept = state.table.released.values().filter(|pin| !is_swept(pin));
        let unswept = unswept.filter(|_| self.rules.has(Rule::KeepUnsweptSnapshots));
        let pins = state.table.pins.values().filter(|_| self.rules.has(Rule::KeepPinned));
        let pieces = union(pins.chain(unswept).map(|pin| world.pin_pieces(pin)));

        let pins = (0..u64::from(Set::BITS)).filter(|id| released & 1 << id != 0).collect();
        let swept = Swept { oldest: fence.oldest, orphans: fence.stamp, pins, ..Swept::default() };
        let request = Digested::new(work::bookkeeping(request_id(job, 1), Action::Swept(swept)));
        let trims_to = Some(fence.checkpoint);
        world.progress[job] =
            Progress { request: Some(request), pieces, trims_to, ..Progress::default() };
        self.copy_out(world, fence, spared, remarks);
        world.gone |= (expired | freed) & !spared | orphans;
    }

    /// The data files that released pins held, and the oldest retained version does not.
    fn freed(&self, world: &World, released: Set, fence: Fence) -> Set {
        let held = self.jobs.iter().enumerate().filter_map(|(at, job)| match *job {
            Job::Pin(version) if released & 1 << at != 0 && version < fence.oldest => {
                Some(world.data_at(version))
            }
            _ => None,
        });
        union(held) & !world.data_at(fence.oldest)
    }

    /// The data files that a pin holds, or that a restore after the oldest version brings back.
    fn spared(&self, world: &World, fence: Fence) -> Set {
        let table = &world.table.state.table;
        let pins = table.pins.values().filter(|_| self.rules.has(Rule::KeepPinned));
        let restores = table.restores.iter().filter(|at| **at > fence.oldest);
        let restores = restores.filter(|_| self.rules.has(Rule::SpareRestored));
        let restores = restores.map(|at| &*world.table.commits[*at as usize].change);
        let revived = restores.chain(self.queued(world)).flat_map(|change| &change.revive);
        union(pins.map(|pin| world.data_at(pin.mark.version)))
            | union(revived.map(|live| object(&live.file)))
    }

    /// The data files that the fence has passed since the last round, and that nothing has added.
    fn orphans(&self, world: &World, fence: Fence) -> Set {
        let state = &world.table.state;
        let is_passed = BEGAN < fence.stamp || self.rules.lacks(Rule::SpareYoungFiles);
        let is_remembered =
            BEGAN >= state.swept.orphans || self.rules.lacks(Rule::ListEachNameOnce);
        let is_orphan = |job: &usize| {
            let name = ledgerline_format::FileName { stamp: BEGAN, origin: *job as u64, number: 0 };
            matches!(self.jobs[*job], Job::Append | Job::Overwrite)
                && !state.table.has_committed(name)
        };
        let listed = (0..self.jobs.len()).filter(|_| is_passed && is_remembered);
        let queued = self.queued(world).flat_map(|change| &change.add);
        union(listed.filter(is_orphan).map(|job| 1 << job)) & !union(queued.map(object))
    }

    fn queued<'a>(&self, world: &'a World) -> impl Iterator<Item = &'a Change> + use<'a> {
        let is_spared = self.rules.has(Rule::SpareQueued);
        world.table.state.queue.iter().filter_map(move |entry| match &entry.action {
            Action::Change(change) if is_spared => Some(&**change),
            _ => None,
        })
    }

    /// Deletes the pieces that are older than the kept checkpoint, unless it or a pin uses them.
    pub(super) fn trim(&self, world: &mut World, job: usize, remarks: &mut Remarks) {
        let number = world.progress[job].trims_to.take();
        let pinned = std::mem::take(&mut world.progress[job].pieces);
        let kept = world.table.state.checkpoints.iter().find(|it| Some(it.number) == number);
        let Some(kept) = kept else { return };
        let is_older =
            |job: &usize| world.progress[*job].piece_stamp.is_some_and(|at| at < kept.root.stamp);
        let older = union((0..self.jobs.len()).filter(is_older).map(|job| 1 << job));
        let doomed = older & !pinned & !world.checkpoint_pieces(kept);
        remarks.reach_if(doomed != 0, "a retired piece is deleted");
        world.gone |= doomed;
        world.floor = world.floor.max(kept.number);
        self.trim_shared(world, kept.number, remarks);
    }
}

/// The data files that were removed since the last round, up to the oldest retained version.
fn expired(world: &World, fence: Fence) -> Set {
    let mut removed = IdSet::new();
    let commits = world.table.commits.iter().filter(|commit| commit.mark.version <= fence.oldest);
    for commit in commits.filter(|commit| commit.mark.version > world.table.state.swept.oldest) {
        removed |= &commit.change.remove;
        removed -= IdSet::from_iter(commit.change.revive.iter().map(|live| live.id));
    }
    let added = world.table.commits.iter().flat_map(|commit| commit.added());
    union(added.filter(|live| removed.contains(live.id)).map(|live| object(&live.file)))
}
