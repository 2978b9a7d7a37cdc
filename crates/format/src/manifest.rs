//! The files and dead rows of a table at one version. `spec/format-manifest.md` has the pieces.

use std::ops::{Add, RangeInclusive, Sub};

use serde::{Deserialize, Serialize};

use crate::{Bounds, ColumnId, Digest, FileId, FileName, IdSet, LiveFile, UnresolvedPiece};

/// Names every piece that a version needs, and holds what is too small to deserve one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The table's partition fields, which large runs keep a second order by.
    pub partition_by: Vec<ColumnId>,
    /// Ascending. Their ranges of ids do not overlap.
    pub runs: Vec<Run>,
    /// Live files that no run lists, by ascending id.
    pub loose: Vec<LiveFile>,
    /// Files that a run lists but that are no longer live.
    pub removed: Layers,
    /// The dead rows.
    pub dead: Layers,
    /// How many they are, if they have layers. Earlier releases did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dead_count: Option<u64>,
    /// The [hash](crate::Location::import_hash) of every file ever imported, live or not.
    #[serde(default, skip_serializing_if = "Layers::is_empty")]
    pub imported: Layers,
    /// The changes by key whose old rows are not among the dead yet, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unresolved: Vec<UnresolvedPiece>,
    /// The commit that made this version, which stays in history when its segment is trimmed.
    #[serde(default)]
    pub last: Option<Digest>,
}

/// An immutable object made of frames, each of which can be read and checked alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Its name in [`crate::layout::Area::Checkpoints`].
    pub name: FileName,
    /// Its length.
    pub bytes: u64,
    /// Where its last frame begins, which indexes the others. None if it has only one frame.
    pub index: Option<u64>,
}

/// A piece that lists the files in one range of ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// Where they are listed.
    pub piece: Piece,
    /// What is true of them all.
    pub summary: Summary,
    /// How many it lists.
    pub listed: u64,
    /// Those that are still live.
    pub live: Totals,
}

impl Run {
    /// Whether it lists a file that is no longer live, and so still holds that file's bounds.
    pub fn has_removals(&self) -> bool {
        self.live.files < self.listed
    }
}

/// Enough about some files to pass over them unread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// The lowest id and the highest.
    pub ids: RangeInclusive<FileId>,
    /// The length of the shortest.
    pub shortest: u64,
    /// What their rows hold.
    pub bounds: Bounds,
}

/// How much some files hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// How many they are.
    pub files: u64,
    /// Their length.
    pub bytes: u64,
    /// Their rows, dead ones included.
    pub rows: u64,
}

impl From<&LiveFile> for Totals {
    fn from(live: &LiveFile) -> Self {
        Self { files: 1, bytes: live.file.bytes, rows: live.file.rows }
    }
}

impl Totals {
    fn combine(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self {
            files: by(self.files, other.files),
            bytes: by(self.bytes, other.bytes),
            rows: by(self.rows, other.rows),
        }
    }
}

impl Add for Totals {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }
}

impl Sub for Totals {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }
}

/// A set of ids, as the edits that lead to it from the empty set.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layers {
    /// Oldest first.
    pub layers: Vec<Layer>,
    /// The newest edit.
    pub top: SetEdit,
}

impl Layers {
    /// Whether it has no layer and no id.
    pub fn is_empty(&self) -> bool {
        self.layers.is_empty() && self.top.added.is_empty()
    }
}

/// A piece that holds one edit of a set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layer {
    /// Where the edit is.
    pub piece: Piece,
    /// It touches no id outside this range.
    pub ids: RangeInclusive<u64>,
    /// The length of its two sets before packing.
    pub weight: u64,
}

/// Takes some ids out of a set, and then puts others in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SetEdit {
    /// Those taken out.
    pub cleared: IdSet,
    /// Those put in.
    pub added: IdSet,
}
