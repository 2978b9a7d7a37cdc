//! A write that began long ago, and checks the commits that it missed through write sets (P3).
//!
//! Rivals commit in any order, with checkpoints anywhere between them. The shipped [`Stretch`]
//! makes the write sets and chooses among them. The walk from one stretch to the next is restated here.

use std::ops::RangeInclusive;

use ledgerline_format::{
    Action, Answer, Change, Checkpoint, FileName, Refusal, Request, STRETCH, Stretch, Time,
    Version, Write, WriteSet, check_write, conflict,
};
use serde::Serialize;

use crate::ledger::{Committer, Digested, Ledger};
use crate::rules::{Rule, Rules};
use crate::search::{Promise, Protocol, Remarks};
use crate::work::{self, Work};

/// The first of them is the last but one of a stretch.
const CHECKPOINTS: usize = 3;
const TRIES: u64 = 2;
const MERGER: u64 = 50;

pub struct Merges {
    pub rivals: &'static [Work],
    /// The late write is any one of these.
    pub late: &'static [Work],
    pub rules: Rules,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    table: Ledger,
    roots: Vec<Digested<Root>>,
    merge: Option<Merge>,
    is_over: bool,
}

#[derive(Serialize)]
struct Root {
    checkpoint: Checkpoint,
    stretch: Stretch,
    write_set: Option<WriteSet>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Merge {
    work: Work,
    /// The version that it read, and the one up to which it has checked.
    saw: Version,
    basis: Version,
    tries: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Rival(usize),
    Checkpoint,
    Begin(Work),
    CatchUp { are_write_sets_gone: bool },
    Send { is_cold: bool },
}

fn write(work: Work, client: u64, sequence: u64, basis: Version) -> Write {
    let mut write = work.write(work::id(client, sequence, 1), None);
    write.basis.iter_mut().for_each(|it| it.version = basis);
    write
}

fn change(write: &Write) -> Option<&Change> {
    if let Action::Change(change) = &write.action { Some(change) } else { None }
}

impl World {
    fn version(&self) -> Version {
        self.table.state.table.mark.version
    }

    fn checkpoint(&mut self) {
        let parent = self.roots.last();
        let number = parent.map_or(STRETCH - 1, |parent| parent.checkpoint.number + 1);
        let covered = parent.map_or(0, |parent| parent.checkpoint.mark.version);
        let root = FileName { stamp: Time(0), origin: number, number: 0 };
        let mut stretch =
            Stretch::following(parent.map(|it| it.checkpoint), parent.map(|it| &it.stretch));
        let write_set = stretch.extend(&self.table.commits[covered as usize + 1..], root);
        let mark = self.table.state.table.mark;
        let checkpoint = Checkpoint { number, position: 0, mark, root };
        self.roots.push(Digested::new(Root { checkpoint, stretch, write_set }));
    }

    fn logged(&self, versions: RangeInclusive<Version>) -> Vec<&Change> {
        let commits = self.table.commits.iter().filter(|it| versions.contains(&it.mark.version));
        commits.map(|commit| &*commit.change).collect()
    }

    fn traced(&self, names: &[FileName], versions: &RangeInclusive<Version>) -> Vec<&Change> {
        let roots = self.roots.iter().filter(|root| names.contains(&root.checkpoint.root));
        let all =
            roots.filter_map(|root| root.write_set.as_ref()).flat_map(|WriteSet(changes)| changes);
        all.filter(|(version, _)| versions.contains(version)).map(|(_, it)| &**it).collect()
    }
}

impl Merges {
    /// Whether it finds a conflict after its basis.
    fn catch_up(&self, world: &World, mine: &Write, are_gone: bool, remarks: &mut Remarks) -> bool {
        let Some(basis) = &mine.basis else { return false };
        let (mine, read) = (change(mine), basis.read.as_ref());
        let Ok(suspects) = check_write(&world.table.state, mine, Some(basis)) else { return false };
        let last = *suspects.end();
        let newest = world.roots.last().map(|root| root.checkpoint);
        let (mut first, mut missed) = (basis.version + 1, Vec::new());
        for root in &world.roots {
            let is_newest = Some(root.checkpoint) == newest;
            if !is_newest && root.checkpoint.number % STRETCH != 0 {
                continue;
            }
            let versions = first..=last.min(root.checkpoint.mark.version);
            first = first.max(root.checkpoint.mark.version + 1);
            if versions.is_empty() || !is_newest && self.rules.lacks(Rule::CheckEveryStretch) {
                continue;
            }
            remarks.reach_if(!is_newest, "a write has missed the end of a stretch");
            missed.extend(match self.blindfold(&root.stretch).suspects(&versions, mine, read) {
                Some(names) if !are_gone => {
                    remarks.reach_if(!names.is_empty(), "a write set is read");
                    remarks.reach_if(names.is_empty(), "every write set is passed over");
                    world.traced(&names, &versions)
                }
                Some(_) if self.rules.lacks(Rule::LogWhenWriteSetIsGone) => Vec::new(),
                _ => world.logged(versions),
            });
        }
        if self.rules.has(Rule::CheckPastCheckpoint) {
            missed.extend(world.logged(first..=last));
        }
        missed.into_iter().any(|theirs| conflict::check(mine, read, theirs) != Ok(None))
    }

    fn blindfold(&self, stretch: &Stretch) -> Stretch {
        let mut stretch = stretch.clone();
        stretch.appended.take_if(|_| self.rules.lacks(Rule::LogWhenAppendsMatter));
        stretch.write_sets.retain(|it| it.changes_rows || self.rules.has(Rule::CheckCompactions));
        stretch
    }

    /// Whether a rival that the merge did not see forbids it.
    fn is_barred(&self, world: &World, merge: Merge) -> bool {
        let unseen = world.table.commits[merge.saw as usize + 1..].iter();
        let mut unseen = unseen.filter_map(|it| self.rivals.get(it.request.client.0 as usize));
        unseen.any(|rival| match merge.work {
            Work::Read => !matches!(rival, Work::Compact(_)),
            work => work.is_barred_by(*rival),
        })
    }

    fn send(&self, world: &mut World, merge: Merge, is_cold: bool, remarks: &mut Remarks) {
        let request = Request::Write(write(merge.work, MERGER, merge.tries, merge.basis));
        let next = world.table.submit(&[&request], Committer { rules: self.rules, is_cold });
        let answer = next.state.answer(&request);
        if let Some(Answer::Refused(Refusal::Behind)) = answer {
            remarks.reach_if(merge.basis > merge.saw, "a write falls behind again");
            world.merge = Some(Merge { tries: merge.tries + 1, ..merge });
            world.is_over = merge.tries + 1 == TRIES;
            return;
        }
        let (is_saved, is_barred) =
            (matches!(answer, Some(Answer::Saved(_))), self.is_barred(world, merge));
        remarks.require(Promise::Conflicts, !(is_saved && is_barred));
        remarks.require(Promise::Progress, is_saved || is_barred);
        let reserved = |table: &Ledger| table.state.table.reserved.in_force(Time(0)).count();
        remarks.reach_if(reserved(&next) < reserved(&world.table), "a reserved file is rewritten");
        world.is_over = true;
    }
}

impl Protocol for Merges {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        World { table: work::new_table(Time(0)), roots: Vec::new(), merge: None, is_over: false }
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        if world.is_over {
            return Vec::new();
        }
        let mut steps = Vec::from_iter((0..self.rivals.len()).map(Step::Rival));
        steps.extend((world.roots.len() < CHECKPOINTS).then_some(Step::Checkpoint));
        if world.merge.is_none() {
            steps.extend(self.late.iter().copied().map(Step::Begin));
            return steps;
        }
        steps
            .extend([false, true].map(|are_write_sets_gone| Step::CatchUp { are_write_sets_gone }));
        steps.extend([false, true].map(|is_cold| Step::Send { is_cold }));
        steps
    }

    fn take(&self, world: &mut World, step: Step, remarks: &mut Remarks) {
        let now = world.version();
        match (step, world.merge) {
            (Step::Rival(index), _) => {
                let request = Request::Write(write(self.rivals[index], index as u64, 0, now));
                world.table = world.table.submit(&[&request], self.rules);
            }
            (Step::Checkpoint, _) => world.checkpoint(),
            (Step::Begin(work), _) => {
                world.merge = Some(Merge { work, saw: now, basis: now, tries: 0 });
            }
            (Step::CatchUp { are_write_sets_gone }, Some(merge)) => {
                let mine = write(merge.work, MERGER, merge.tries, merge.basis);
                world.is_over = self.catch_up(world, &mine, are_write_sets_gone, remarks);
                remarks.require(Promise::Progress, !world.is_over || self.is_barred(world, merge));
                world.merge = Some(Merge { basis: now, ..merge });
            }
            (Step::Send { is_cold }, Some(merge)) => self.send(world, merge, is_cold, remarks),
            (_, None) => {}
        }
    }
}
