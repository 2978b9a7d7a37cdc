//! The recent commits of a table.

use imbl::Vector;

use crate::{Commit, Time, Version};

/// Every commit after some version. A clone shares nearly all of it.
#[derive(Clone, Debug, Default)]
pub struct Tail {
    after: Version,
    commits: Vector<Commit>,
}

impl Tail {
    /// An empty tail that follows `version`.
    pub fn new(version: Version) -> Self {
        Self { after: version, commits: Vector::new() }
    }

    /// It holds every commit after this version.
    pub fn start(&self) -> Version {
        self.after
    }

    /// All that it holds, oldest first.
    pub fn commits(&self) -> &Vector<Commit> {
        &self.commits
    }

    /// The commits after `version`, if it reaches back that far.
    pub fn after(&self, version: Version) -> Option<Vector<Commit>> {
        (version >= self.after).then(|| self.between(version, Version::MAX))
    }

    /// What it holds of the commits after `after`, up to and including `through`.
    pub fn between(&self, after: Version, through: Version) -> Vector<Commit> {
        let first = self.commits.front().map_or(0, |commit| commit.mark.version);
        let count_through = |version: Version| {
            let count = version.saturating_add(1).saturating_sub(first);
            usize::try_from(count).unwrap_or(usize::MAX).min(self.commits.len())
        };
        let end = count_through(through);
        self.commits.take(end).skip(count_through(after).min(end))
    }

    /// Drops commits up to `through`, but keeps up to `spare` that are no older than `recent`.
    pub fn trim(&mut self, through: Version, recent: Time, spare: usize) {
        // Version 0 goes only with version 1, or the tail would seem to reach the table's start.
        while let Some(Commit { mark, .. }) = self.commits.iter().find(|c| c.mark.version > 0) {
            if mark.version > through || (mark.time >= recent && self.commits.len() <= spare) {
                return;
            }
            self.after = mark.version;
            while self.commits.pop_front().is_some_and(|commit| commit.mark.version == 0) {}
        }
    }
}

impl Extend<Commit> for Tail {
    fn extend<I: IntoIterator<Item = Commit>>(&mut self, commits: I) {
        self.commits.extend(commits);
    }
}
