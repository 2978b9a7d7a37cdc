//! Which runs a checkpoint rewrites. No I/O.

use std::collections::VecDeque;

use ledgerline_format::{LiveFile, Run, Time};

use crate::Shape;

/// Runs with wide rows stop growing at this length, before they reach [`Shape::run_files`].
const RUN_BYTES: u64 = 48 << 20;

/// Whether something that is being written anyway should take in a neighbour.
///
/// Sizes then fall off geometrically, so there are few pieces, and each entry is rewritten only a
/// logarithmic number of times.
pub fn absorbs(mine: u64, neighbour: u64) -> bool {
    neighbour <= mine.saturating_mul(2)
}

/// What will be one run of the next manifest.
#[derive(Default)]
pub struct Group {
    /// Its old runs, ascending.
    pub runs: Vec<Run>,
    /// Its files that no run lists yet, ascending.
    pub fresh: Vec<LiveFile>,
    /// Whether its run has kept the bounds of removed files for long enough.
    needs_scrub: bool,
}

impl Group {
    pub fn files(&self) -> u64 {
        self.runs.iter().fold(self.fresh.len() as u64, |n, run| n.saturating_add(run.live.files))
    }

    /// Its run, if that can stay as it is.
    pub fn unchanged(&self) -> Option<&Run> {
        let [run] = self.runs.as_slice() else { return None };
        let is_stale = run.live.files.saturating_mul(3) < run.listed.saturating_mul(2);
        (self.fresh.is_empty() && !is_stale && !self.needs_scrub).then_some(run)
    }

    fn joins(&self, next: &Self, shape: &Shape) -> bool {
        let takes = |a: &Self, b: &Self| a.unchanged().is_none() && absorbs(a.files(), b.files());
        let runs = self.runs.iter().chain(&next.runs);
        let bytes = runs.fold(0, |bytes: u64, run| bytes.saturating_add(run.piece.bytes));
        let files = self.files().saturating_add(next.files());
        let fits = bytes <= RUN_BYTES && files <= shape.run_files as u64;
        fits && (takes(self, next) || takes(next, self))
    }
}

/// Groups the runs that still have live files with the `fresh` files. Both ascend.
///
/// A run from before `scrub_before` is rewritten if it lists any removed file.
pub fn plan(runs: Vec<Run>, fresh: Vec<LiveFile>, shape: &Shape, scrub_before: Time) -> Vec<Group> {
    let mut fresh = VecDeque::from(fresh);
    let mut groups = Vec::new();
    for run in runs.into_iter().map(Some).chain([None]) {
        let ids = run.as_ref().map(|run| &run.summary.ids);
        let before = fresh.partition_point(|live| ids.is_none_or(|ids| live.id < *ids.start()));
        let parts = before.div_ceil(shape.run_files);
        for part in 0..parts {
            let count = (before + part) / parts;
            groups.push(Group { fresh: fresh.drain(..count).collect(), ..Group::default() });
        }
        // Only a restore brings files into the middle of a run.
        let within = fresh.partition_point(|live| ids.is_some_and(|ids| live.id <= *ids.end()));
        let fresh = fresh.drain(..within).collect();
        groups.extend(run.map(|run| {
            let needs_scrub = run.has_removals() && run.piece.name.stamp < scrub_before;
            Group { runs: vec![run], fresh, needs_scrub }
        }));
    }
    let mut joined: Vec<Group> = Vec::new();
    for mut group in groups {
        while let Some(mut before) = joined.pop_if(|before| before.joins(&group, shape)) {
            before.runs.append(&mut group.runs);
            before.fresh.append(&mut group.fresh);
            group = before;
        }
        joined.push(group);
    }
    joined
}
