//! What a conflict check needs of old commits, so that a long job need not read the log it missed.
//!
//! A checkpoint that covers any commit that is not blind writes a [`WriteSet`] of those commits. Its
//! root lists the write sets of its *stretch*: the checkpoints since the last multiple of
//! [`STRETCH`]. The roots that end stretches are the ones that the index keeps longest.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::checkpoint::FAN_OUT;
use crate::{Bounds, Change, Checkpoint, Commit, FileName, Filter, Time, Version, conflict};

/// How many checkpoints make a stretch.
pub const STRETCH: u64 = FAN_OUT;

/// The [`conflict::footprint`]s of the commits between two checkpoints, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct WriteSet(pub Vec<(Version, Arc<Change>)>);

/// Names a write set, and says enough to pass over it unread.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteSetName {
    /// Its name in [`crate::layout::Area::Checkpoints`].
    pub name: FileName,
    /// Its first commit.
    pub first: Version,
    /// Its last commit.
    pub last: Version,
    /// Whether it holds more than compactions.
    pub changes_rows: bool,
}

/// Sums up the commits after some version, through those of the root that holds it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stretch {
    /// That version.
    pub after: Version,
    /// The time of its first commit, if it has one.
    #[serde(default)]
    pub began: Option<Time>,
    /// Oldest first.
    pub write_sets: Vec<WriteSetName>,
    /// Covers the rows of the commits that are in no write set, if they have any.
    pub appended: Option<Bounds>,
    /// None of its commits after this version has conditions, which no write set keeps. A release
    /// that does not know this key drops it, and then any commit may have some.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plain_after: Option<Version>,
}

impl Stretch {
    /// What follows a checkpoint: more of its stretch, or a new one.
    pub fn following(parent: Option<Checkpoint>, its: Option<&Self>) -> Self {
        let Some(parent) = parent else { return Self::default() };
        let open = its.filter(|_| parent.number % STRETCH != 0).cloned();
        open.unwrap_or(Self { after: parent.mark.version, ..Self::default() })
    }

    /// Takes in a checkpoint's commits. Gives the write set to write under `name`, if they need one.
    pub fn extend(&mut self, commits: &[Commit], name: FileName) -> Option<WriteSet> {
        let mut write_set = Vec::new();
        for Commit { mark, change, .. } in commits {
            self.began.get_or_insert(mark.time);
            self.plain_after = match change.conditions() == Filter::NONE {
                true => self.plain_after.or(Some(mark.version.saturating_sub(1))),
                false => Some(mark.version),
            };
            match conflict::footprint(change) {
                Some(footprint) => write_set.push((mark.version, Arc::new(footprint))),
                None => conflict::rows_touched(change).for_each(|bounds| self.cover(bounds)),
            }
        }
        let (first, last) = (write_set.first()?.0, write_set.last()?.0);
        let changes_rows = write_set.iter().any(|(_, change)| change.changes_rows());
        self.write_sets.push(WriteSetName { name, first, last, changes_rows });
        Some(WriteSet(write_set))
    }

    fn cover(&mut self, bounds: &Bounds) {
        let wider = self.appended.as_ref().map(|appended| appended.union(bounds));
        self.appended = Some(wider.unwrap_or_else(|| bounds.clone()));
    }

    /// The write sets that hold every commit within `versions` that may conflict with a write.
    /// None if it takes the commits themselves to tell.
    pub fn suspects(
        &self,
        versions: &RangeInclusive<Version>,
        mine: Option<&Change>,
        read: Option<&Filter>,
    ) -> Option<Vec<FileName>> {
        let mut minded = read.into_iter().chain(mine.and_then(conflict::new_rows_minded));
        let appended =
            self.appended.as_ref().is_some_and(|rows| minded.any(|it| it.may_match(rows)));
        let needs_conditions = mine.is_some_and(|mine| mine.minds_conditions)
            && self.plain_after.is_none_or(|after| *versions.start() <= after);
        if *versions.start() <= self.after || appended || needs_conditions {
            return None;
        }
        let suspects = self.write_sets.iter().filter(|write_set| {
            write_set.first <= *versions.end()
                && write_set.last >= *versions.start()
                && (write_set.changes_rows || mine.is_some_and(conflict::minds_compaction))
        });
        Some(suspects.map(|write_set| write_set.name).collect())
    }
}
