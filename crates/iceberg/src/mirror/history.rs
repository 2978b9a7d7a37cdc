//! The snapshots that engines are shown, and how a load adds to them. No I/O.
//!
//! An incremental or streaming read takes the new files of each snapshot that is an `append`, and
//! passes over the others. Many commits may lie between two loads, so a load adds up to three:
//!
//! 1. An `append` of every file that those commits appended, even if it has since been compacted.
//!    While the history is short there is one for each commit instead, so a stream can start at any.
//! 2. A `replace`, `delete` or `overwrite` for all else that they did.
//! 3. The version itself, as an `append` of nothing.
//!
//! Before the last come the labels of engines' earlier commits, each in a `replace` of nothing.
//!
//! A stream keeps its place as a snapshot's id and a count of its files. The ids of the first two
//! are made from the table and both versions, and the third has no files. So a place means the same
//! on any server, whichever versions it happened to serve. A stream that has caught up rests at the
//! current version's [stop](with_stops), which is never forgotten.

use std::ops::Range;
use std::time::Duration;

use ledgerline::{Definition, LiveFile, Operation as Native, TableId, Time, Version};
use ledgerline_format::{Change, ColumnId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::properties::Properties;

/// A rewrite fails if more snapshots than this are added while it runs. A load adds up to three.
const LONGEST_HISTORY: usize = 3000;

/// Appends get a snapshot each only while that keeps the history within this length.
const SHORT_HISTORY: usize = LONGEST_HISTORY / 3;
const MOST_APPENDS_PER_LOAD: usize = 256;
const MOST_LABELS_KEPT: usize = 256;
const BRIEF_VERSIONS: usize = 8;

pub type SnapshotId = u64;

const MOST_TIPS: u64 = 1 << 60;
/// Above the ids of a [`Span`], and below those that `metadata` keeps for itself.
const TIPS: Range<SnapshotId> = 6 * MOST_TIPS..7 * MOST_TIPS;

/// Iceberg's operations. Each may stand for a mix of itself and those before it, but for `Append`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    Append,
    Replace,
    Delete,
    Overwrite,
}

impl Operation {
    /// Goes by what a commit did. A change by key that read nothing may have replaced rows.
    pub fn of(change: &Change) -> Self {
        let takes_rows =
            change.kill.is_some() || change.by_key.is_some() || !change.remove.is_empty();
        match change.operation {
            Native::Compact | Native::Resolve => Self::Replace,
            Native::Restore(_) => Self::Overwrite,
            _ if !takes_rows => Self::Append,
            _ if change.add.is_empty() => Self::Delete,
            _ => Self::Overwrite,
        }
    }
}

/// The commits between two loads: those after one version, up to and including another.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub table: TableId,
    pub after: Version,
    pub through: Version,
}

impl Span {
    pub fn id_of_appends(self) -> SnapshotId {
        self.id(0)
    }

    /// Another server may bundle the same appends otherwise, and a count of files then means other rows.
    pub fn id_of_bundled_appends(self, files: &[LiveFile]) -> SnapshotId {
        let sizes = files.iter().flat_map(|live| [live.id, live.file.rows]);
        self.id(xxh3_64(&Vec::from_iter(sizes.flat_map(u64::to_le_bytes))))
    }

    pub fn id_of_the_rest(self) -> SnapshotId {
        self.id(1)
    }

    pub fn id_of_labels(self) -> SnapshotId {
        self.id(3)
    }

    /// Above every version, and below the tips.
    fn id(self, part: u64) -> SnapshotId {
        let parts = [self.table.0, self.after, self.through, part].map(u64::to_le_bytes);
        1 << 62 | xxh3_64(parts.as_flattened()) >> 3
    }
}

/// One snapshot. Its parent is the one before it in the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    /// The version whose load added it, which is also its sequence number.
    pub version: Version,
    pub time: Time,
    /// If it holds the appends of several milliseconds: the time of the last. Its own is the first's.
    pub until: Option<Time>,
    /// The day of the cache that holds its files.
    pub day: u64,
    pub revision: u32,
    /// The lowest revision that any of its files was imported under.
    pub oldest_import: Option<u32>,
    pub operation: Operation,
    /// None where appends are unknown. Reading it then fails, so that no engine misses them.
    pub list_key: Option<String>,
    /// Only the snapshot of a version has them.
    pub totals: Option<Totals>,
    /// If it holds appends: the columns of integers whose widening calls for no copy of its files.
    #[serde(default)]
    pub may_widen: Vec<ColumnId>,
    /// Whether it holds appends that have needed copies since a widening, and still names the files.
    #[serde(default)]
    pub is_narrow: bool,
    /// What its summary has of a job's own.
    #[serde(default, skip_serializing_if = "Properties::is_empty")]
    pub labels: Properties,
}

impl Snapshot {
    pub fn has_appends(&self) -> bool {
        self.operation == Operation::Append && self.totals.is_none()
    }

    /// The same, once these fields have been widened.
    pub fn widened(&self, fields: &[ColumnId], now: &Definition) -> Self {
        let is_newer = |id| now.added_at.iter().any(|it| it.0 == id && it.1 > self.revision);
        let misfits = fields.iter().any(|id| !self.may_widen.contains(id) && !is_newer(*id));
        Self { is_narrow: self.is_narrow || self.has_appends() && misfits, ..self.clone() }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Totals {
    pub data_files: u64,
    pub rows: u64,
    pub delete_files: u64,
    pub dead_rows: u64,
}

/// How many snapshots a load may add for appends.
pub fn room_for_appends(old: &[Snapshot]) -> usize {
    SHORT_HISTORY.saturating_sub(old.len()).clamp(1, MOST_APPENDS_PER_LOAD)
}

/// The history with a *stop* before each version and a *tip* after it, whose ids are the table's own.
///
/// Every table has the same versions, and a stream keeps no more than an id. If it rested on a version,
/// it would go on from there in another table that took the name, and miss that one's earlier appends.
/// It rests on the last `append`, so that is the stop, and the version becomes a `replace`. Or it has
/// not left its start, which for the version's very time is the newest snapshot. That is the tip.
pub fn with_stops(table: TableId, history: &[Snapshot]) -> Vec<Snapshot> {
    let mut shown = Vec::new();
    for snapshot in history {
        let Snapshot { id, version, .. } = *snapshot;
        if id == version {
            let stop = Span { table, after: version, through: version }.id(2);
            shown.push(Snapshot { id: stop, totals: None, ..snapshot.clone() });
            let replace = |id| Snapshot { id, operation: Operation::Replace, ..snapshot.clone() };
            shown.extend([replace(version), replace(id_of_tip(table, version))]);
        } else {
            shown.push(snapshot.clone());
        }
    }
    shown
}

/// Engines build on a tip, so its id has to tell its version.
pub fn id_of_tip(table: TableId, version: Version) -> SnapshotId {
    TIPS.start + (first_tip(table) + version) % MOST_TIPS
}

/// A tip's version. Any other id is left as it is.
pub fn version_under(table: TableId, id: SnapshotId) -> Version {
    if TIPS.contains(&id) { (id - first_tip(table)) % MOST_TIPS } else { id }
}

fn first_tip(table: TableId) -> u64 {
    xxh3_64(&table.0.to_le_bytes()) % MOST_TIPS
}

pub fn id_of_guard(guarded: SnapshotId) -> SnapshotId {
    guarded ^ 1
}

/// The history with a *guard* before each snapshot that has appends of several times.
///
/// Spark's stream starts at the oldest snapshot after its time, or at the newest of that very time.
/// For any time among those appends, that is the guard. A stream that comes to a `replace` passes it
/// unread, but one that starts there opens its manifest, which is missing and whose name says what
/// to do. It claims to hold only old files, so Spark's checks of a rewrite leave it shut. PyIceberg's
/// would not. Two more, which are empty, are the starts for the times on either side.
pub fn with_guards(history: &[Snapshot]) -> Vec<Snapshot> {
    let mut shown = Vec::new();
    for (guarded, next) in history.iter().zip(1..) {
        let Some(until) = guarded.until else {
            shown.push(guarded.clone());
            continue;
        };
        let (id, after) = (guarded.id, until + Duration::from_millis(1));
        let empty =
            |id, time| Snapshot { id, time, operation: Operation::Replace, ..guarded.clone() };
        shown.extend([empty(id ^ 2, guarded.time), empty(id_of_guard(id), until)]);
        shown.push(Snapshot { time: after, ..guarded.clone() });
        if history.get(next).is_none_or(|next| next.time.0 / 1000 > after.0 / 1000) {
            shown.push(empty(id ^ 3, after));
        }
    }
    shown
}

/// The history in which appends that PyIceberg would filter wrongly are unknown.
pub fn without_narrow(history: &[Snapshot]) -> Vec<Snapshot> {
    let hide = |it: &Snapshot| Snapshot {
        list_key: it.list_key.clone().filter(|_| !it.is_narrow),
        ..it.clone()
    };
    history.iter().map(hide).collect()
}

/// The history after a load has added `new`, less all up to the last that is not `usable`.
///
/// A new stream starts at the oldest snapshot. So the last one to be forgotten stays, unreadable.
/// It keeps the last value of each label that goes.
pub fn extend(
    old: &[Snapshot],
    mut new: Vec<Snapshot>,
    usable: impl Fn(&Snapshot) -> bool,
) -> Vec<Snapshot> {
    // On a new day, a version that is served again takes the place of its own snapshot.
    if let Some((older, newer)) = old.last().zip(new.last_mut()).filter(|(a, b)| a.id == b.id) {
        newer.labels.clone_from(&older.labels);
    }
    let old = old.iter().filter(|older| new.iter().all(|newer| newer.id != older.id));
    let mut history = Vec::from_iter(old.cloned());
    history.extend(new);
    let too_old = history.len().checked_sub(LONGEST_HISTORY + 1);
    if let Some(forgotten) = history.iter().rposition(|older| !usable(older)).max(too_old) {
        let mut labels = Properties::new();
        for (key, value) in history[..=forgotten].iter().rev().flat_map(|it| &it.labels) {
            if labels.len() < MOST_LABELS_KEPT {
                labels.entry(key.clone()).or_insert_with(|| value.clone());
            }
        }
        history.drain(..forgotten);
        history[0].labels = labels;
        (history[0].operation, history[0].list_key) = (Operation::Append, None);
    }
    history
}

/// The end of a brief mirror's history, in which each version follows an append that is unknown.
pub fn shortened(mut history: Vec<Snapshot>) -> Vec<Snapshot> {
    let unknown = history.iter().enumerate().rev().filter(|(_, it)| it.list_key.is_none());
    let first = unknown.take(BRIEF_VERSIONS).last().map_or(0, |(place, _)| place);
    history.split_off(first)
}
