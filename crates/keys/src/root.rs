//! The list of an index's runs, and the rules for which to keep and which to merge. No I/O.

use std::cmp::Reverse;

use ledgerline_format::codec;
use ledgerline_format::{FileName, IdSet, LiveFile, Location, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::part::Part;

/// A run is merged with all the smaller ones once they hold this many times as much.
const GROWTH: u64 = 3;
/// Bounds the memory of a merge.
pub const MOST_INPUTS: usize = 32;

/// A table's files at one version.
#[derive(Clone, Debug)]
pub struct Live {
    /// The version.
    pub version: Version,
    /// All its live files.
    pub files: Vec<LiveFile>,
}

impl Live {
    /// Those of the files that a run covers.
    pub(crate) fn within<'a>(&'a self, run: &'a Run) -> impl Iterator<Item = &'a LiveFile> {
        self.files.iter().filter(|live| run.covers(live))
    }

    /// How many of a run's entries are still of use.
    fn weight(&self, run: &Run) -> u64 {
        self.within(run).map(|live| live.file.rows).fold(0, u64::saturating_add)
    }

    /// Whether it can tell which of a run's files have been removed. A later run may cover files
    /// that have yet to be added.
    fn knows(&self, run: &Run) -> bool {
        run.version <= self.version
    }

    /// Whether a run was made from another log, which gave one of these ids to another file.
    fn disowns(&self, run: &Run) -> bool {
        self.files.iter().any(|live| run.files.contains(live.id) && !run.covers(live))
    }

    /// Whether a run lists rows of a file that has been removed.
    pub(crate) fn has_outlived(&self, run: &Run) -> bool {
        self.knows(run) && (self.within(run).count() as u64) < run.files.len()
    }
}

/// Every row of some files, sorted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// No other run has it. Its stamp is when the run was begun.
    pub id: FileName,
    /// A version at which all its files were live.
    pub version: Version,
    pub files: IdSet,
    /// The [`fingerprint`] of each file, by ascending id.
    #[serde(default)]
    pub fingerprints: Vec<u64>,
    /// In the order of their entries.
    pub parts: Vec<Part>,
}

/// Tells a file from one that has the same id in a copy of the lake, or had it before the lake was
/// brought back from a backup.
pub fn fingerprint(LiveFile { first_row, file, .. }: &LiveFile) -> u64 {
    let mut hasher = Xxh3Default::new();
    hasher.update([*first_row, file.rows, file.bytes].map(u64::to_le_bytes).as_flattened());
    match &file.location {
        Location::Own(name) => {
            let numbers = [name.stamp.0.cast_unsigned(), name.origin, name.number.into()];
            hasher.update(numbers.map(u64::to_le_bytes).as_flattened());
        }
        Location::Foreign { path, .. } | Location::Imported(path) => hasher.update(path.as_bytes()),
    }
    if let Some(seal) = &file.seal {
        hasher.update(&seal.checksums.to_le_bytes());
    }
    hasher.digest()
}

impl Run {
    /// Whether it lists the rows of this very file.
    pub fn covers(&self, live: &LiveFile) -> bool {
        self.files.contains(live.id)
            && self.fingerprints.get(self.files.rank(live.id) as usize - 1)
                == Some(&fingerprint(live))
    }

    pub fn entries(&self) -> u64 {
        self.parts.iter().map(|part| u64::from(part.entries)).sum()
    }
}

/// The runs of an index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Root {
    /// Higher than that of every root that its writer had seen.
    pub number: u64,
    pub runs: Vec<Run>,
}

codec::kinds!(b'Z' => Root);

impl Root {
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.runs.iter().flat_map(|run| &run.parts)
    }

    /// Whether some run covers a file.
    pub fn covers(&self, live: &LiveFile) -> bool {
        self.runs.iter().any(|run| run.covers(live))
    }

    /// What a builder goes on from, when it last wrote `self` and now finds `found`.
    ///
    /// A root that is no later was put by a builder that raced or was frozen, so the runs that it
    /// overwrote are taken up again. If the root is gone, so may the parts be.
    pub fn overwritten_by(&self, found: &Self) -> Self {
        let mut root = found.clone();
        if (1..=self.number).contains(&found.number) {
            let is_lost = |run: &&Run| found.runs.iter().all(|other| other.id != run.id);
            root.runs.extend(self.runs.iter().filter(is_lost).cloned());
        }
        Self { number: self.number.max(found.number), ..root }
    }
}

/// Splits runs into those to keep, largest first, and those that add no live file to larger ones
/// or are of another log.
///
/// This one rule retires the inputs of a merge, the runs of compacted files, and the work of a
/// second builder.
pub fn sift(mut runs: Vec<Run>, live: &Live) -> (Vec<Run>, Vec<Run>) {
    runs.sort_by_cached_key(|run| (Reverse(live.weight(run)), run.entries(), run.id));
    let mut wanted = IdSet::from_iter(live.files.iter().map(|live| live.id));
    runs.into_iter().partition(|run| {
        if live.disowns(run) {
            return false;
        }
        let is_useful = !wanted.is_disjoint(&run.files);
        wanted -= &run.files;
        is_useful || !live.knows(run)
    })
}

/// The runs that should next become one, if any.
pub fn next_merge<'a>(runs: impl Iterator<Item = &'a Run>, live: &Live) -> Vec<&'a Run> {
    let mut runs =
        Vec::from_iter(runs.filter(|run| live.knows(run)).map(|run| (live.weight(run), run)));
    runs.sort_by_key(|(weight, run)| (*weight, run.id));
    let (mut smaller, mut count) = (0_u64, 0);
    for (place, (weight, _)) in runs.iter().enumerate().take(MOST_INPUTS) {
        if place > 0 && smaller >= weight.saturating_mul(GROWTH) {
            count = place + 1;
        }
        smaller = smaller.saturating_add(*weight);
    }
    if count > 0 {
        return runs[..count].iter().map(|(_, run)| *run).collect();
    }
    let mostly_removed = runs.into_iter().find(|(weight, run)| *weight < run.entries() / 2);
    Vec::from_iter(mostly_removed.map(|(_, run)| run))
}
