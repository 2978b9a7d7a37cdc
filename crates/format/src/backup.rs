//! The records by which a backup moves all its logs on at once. `spec/backup.md` has the rules.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Bookmark, Floor, Hint, LogId, Position, Site, TableId, Time, codec, layout};

/// The folder of the objects that wait for their round, with a trailing slash.
pub const STAGED: &str = "backup/staged/";

/// In a lake that is backed up: the endpoints through which its copiers have written to it.
pub const ENDPOINTS: &str = "lake/endpoints";

/// A round's record. They count from 0.
pub fn round_key(number: u64) -> String {
    format!("backup/rounds/{number}")
}

/// Ends the keys that guests stage. A guest may be reading a replica, so no other copier writes these.
pub const BY_GUEST: &str = ".guest";

/// Where a segment waits until its round is saved.
pub fn staged_key(log: LogId, position: Position, by_guest: bool) -> String {
    format!("{STAGED}{}{}", layout::segment(log, position), if by_guest { BY_GUEST } else { "" })
}

/// A copier's note of how far it has staged a log.
pub fn progress_key(log: LogId) -> String {
    format!("{STAGED}{}/progress", layout::home(log))
}

/// One record in the life of a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    /// Random, so that its writer knows it after a lost reply.
    pub id: u64,
    /// What it makes of the backup.
    pub phase: Phase,
    /// A few of the original's tables, by which that is told from another lake.
    pub witnesses: Vec<TableId>,
    /// The logs that it moves on, in order. It is rewritten with none once they are all done.
    pub steps: Vec<Step>,
    /// The site that it was copied from, and if that is a backup, the sources of that one's round.
    /// A round with none is an earlier release's, and no other follows it.
    #[serde(default)]
    pub sources: Vec<Site>,
    /// The store's date on the first object at the first of those sites, unless that is a folder.
    #[serde(default)]
    pub founded: Option<Time>,
    /// The backup has every commit that was saved before this time. Earlier releases did not say.
    #[serde(default)]
    pub time: Option<Time>,
    /// The tables that the original dropped while they were damaged, each with the `time` of the last
    /// round that copied it. Their logs stay as that round left them.
    #[serde(default)]
    pub stopped: Vec<(TableId, Time)>,
    /// The tables that have had imported files, though their newest checkpoints tell of none, as after a
    /// restore. Earlier releases did not say.
    #[serde(default)]
    pub imports: Option<BTreeSet<TableId>>,
}

impl Round {
    /// One that says nothing but its phase.
    pub fn new(id: u64, phase: Phase) -> Self {
        let (witnesses, steps, sources, founded, time, stopped, imports) = Default::default();
        Self { id, phase, witnesses, steps, sources, founded, time, stopped, imports }
    }

    /// The time at which the backup's copy of a log stops, if it goes no further.
    pub fn stopped_at(&self, log: LogId) -> Option<Time> {
        let stopped = self.stopped.iter().find(|(table, _)| log == (*table).into());
        stopped.map(|(_, time)| *time)
    }
}

/// Whether an object is a row of frames that all match their checksums. A frame does not say how long
/// it is, so it ends where its checksum matches and either another frame begins or the object ends.
pub fn has_sound_frames(mut object: &[u8]) -> bool {
    while let Some((expected, rest)) = codec::checksum(object).zip(codec::after_checksum(object)) {
        let starts = (0..rest.len()).filter(|at| codec::checksum(&rest[*at..]).is_some());
        let (mut checksum, mut from) = (0, 0);
        let end = starts.chain([rest.len()]).find(|&end| {
            (checksum, from) = (crc32c::crc32c_append(checksum, &rest[from..end]), end);
            checksum == expected
        });
        match end {
            Some(end) if end < rest.len() => object = &rest[end..],
            end => return end.is_some(),
        }
    }
    false
}

/// Where a backup stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Its first copy is not whole yet.
    Begun,
    /// It is whole.
    Saved,
    /// It has been written to, and is a lake of its own for good.
    Ended,
}

/// What a round adds to one log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    /// The log.
    pub log: LogId,
    /// Present if the original had trimmed what came after the backup's last segment.
    pub floor: Option<Floor>,
    /// The segments after this position are staged.
    pub after: Position,
    /// The last of them.
    pub end: Bookmark,
    /// Present if they have a checkpoint.
    pub hint: Option<Hint>,
    /// What they call for.
    pub cleaning: Cleaning,
    /// Whether a guest staged them.
    #[serde(default)]
    pub by_guest: bool,
}

impl Step {
    /// Where its segment at this position is staged.
    pub fn staged_key(&self, position: Position) -> String {
        staged_key(self.log, position, self.by_guest)
    }
}

/// How much of a backup's log to look through for what its original has deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cleaning {
    /// None of it.
    #[default]
    Nothing,
    /// The commits that have expired.
    Expired,
    /// Those, and every old file.
    Old,
    /// Every file and every commit, since the log no longer tells which files went.
    All,
}

/// A [`Bookmark`] that also tells its reader to look for rounds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Flagged {
    position: Position,
    segment: u64,
    /// Whether a copier wrote it.
    #[serde(default)]
    pub backup: bool,
}

impl From<Bookmark> for Flagged {
    fn from(Bookmark { position, segment }: Bookmark) -> Self {
        Self { position, segment, backup: true }
    }
}

codec::kinds!(b'k' => Round [1..=2], b'M' => Flagged);
