//! The part of a state that describes a table. It lists no files.

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::stopped::{Job, Progress};
use crate::subscriber::Subscriber;
use crate::{
    Change, ColumnId, Commit, Definition, FileId, FileName, Lag, LastResolve, Lock, Mark,
    Operation, Pin, Position, RequestId, Reservations, RowId, SavedOffsets, Swept, TableId, Time,
    Version, pairs,
};

/// What a table remembers of a named writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    /// Lower epochs are refused.
    pub epoch: u64,
    /// Its last saved batch, and that batch's commit.
    pub saved: Option<(u64, Mark)>,
    /// That commit's request.
    #[serde(default)]
    pub request: Option<RequestId>,
    /// The epoch that saved it, which a later claim leaves as it is.
    #[serde(default)]
    pub saved_by: Option<u64>,
    /// Its batches up to this version no longer count.
    #[serde(default, skip_serializing_if = "crate::change::is_zero")]
    pub reset_at: Version,
}

/// The committed files of one origin.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Origin {
    newest: Time,
    numbers: RoaringBitmap,
}

/// A table as of its last commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Table {
    /// What the lake calls it, as its own log has noted.
    #[serde(default)]
    pub name: Option<Arc<str>>,
    /// The time of the verdict that gave it that name.
    #[serde(default)]
    pub named_at: Time,
    /// The last commit.
    pub mark: Mark,
    /// None until the table is created.
    pub definition: Option<Arc<Definition>>,
    /// The commit that made the definition.
    pub defined_at: Version,
    /// The last commit that brought the definition of an adoption.
    #[serde(default, skip_serializing_if = "crate::change::is_zero")]
    pub adopted_at: Version,
    /// The last commit that replaced it.
    #[serde(default, skip_serializing_if = "crate::change::is_zero")]
    pub replaced_at: Version,
    /// Whether the last commit dropped it.
    pub dropped: bool,
    /// Whether its last drop was recorded in the second format, and so needs no feature to be undone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_undoable_drop: bool,
    /// The drops that have been undone, from [`Swept::oldest`] on.
    #[serde(default, skip_serializing_if = "OrdSet::is_empty")]
    pub undone_drops: OrdSet<Version>,
    /// The last commit that changed rows.
    pub last_row_change: Version,
    /// The last commit that was not blind.
    pub last_rewrite: Version,
    /// The last commit that resolved changes by key, which a restore does too.
    #[serde(default)]
    pub last_resolve: Version,
    /// The same for each shard, unless the last was of them all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sharded: Vec<LastResolve>,
    /// Present while a change by key is unresolved. An older release's checkpoint drops it, so it is only advice.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lag: Option<Lag>,
    /// The commits that are restores, from [`Swept::oldest`] on.
    pub restores: OrdSet<Version>,
    /// In a table with a key: fields that are known never to have held a value. To forget one is safe.
    #[serde(default, skip_serializing_if = "OrdSet::is_empty")]
    pub unfilled: OrdSet<ColumnId>,
    /// The named writers.
    pub streams: OrdMap<String, Stream>,
    /// The writers' places in their sources.
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    pub offsets: SavedOffsets,
    /// The jobs whose work a restore has undone, each with the place that fits the table's rows (R25).
    #[serde(default, with = "pairs", skip_serializing_if = "OrdMap::is_empty")]
    pub stopped: OrdMap<Job, Progress>,
    /// The last commit that resumed such jobs.
    #[serde(default, skip_serializing_if = "crate::change::is_zero")]
    pub resumed_at: Version,
    /// The named subscribers.
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    pub subscribers: OrdMap<String, Subscriber>,
    /// The position of the last record of a subscriber that its output may know nothing of. An
    /// abridged state keeps it. None says nothing, since an older release's checkpoint drops it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subscribers_at: Option<Position>,
    /// The position of the last notice that a subscriber's output is being purged.
    #[serde(default, skip_serializing_if = "crate::change::is_zero")]
    pub purge_notice_at: Position,
    /// The pins in force, by id.
    #[serde(with = "pairs")]
    pub pins: OrdMap<u64, Pin>,
    /// Released pins that cleanup has yet to deal with, by id.
    #[serde(with = "pairs")]
    pub released: OrdMap<u64, Pin>,
    /// The files that compactors are working on.
    #[serde(default, skip_serializing_if = "Reservations::is_empty")]
    pub reserved: Reservations,
    /// The last lock, unless a record has ended it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock: Option<Lock>,
    /// The files whose names lie ahead of when they began, each with a time by which it had.
    #[serde(default, with = "pairs", skip_serializing_if = "OrdMap::is_empty")]
    pub redated: OrdMap<FileName, Time>,
    /// The grace of the files that are written before the table is created.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub first_grace: Duration,
    /// The idempotency keys that no change may bring, from [`Swept::orphans`] on.
    #[serde(default, skip_serializing_if = "OrdSet::is_empty")]
    pub barred: OrdSet<FileName>,
    /// The id of the next file added.
    pub next_file: FileId,
    /// The id of the next row added.
    pub next_row: RowId,
    #[serde(with = "pairs")]
    origins: OrdMap<u64, Arc<Origin>>,
}

impl Table {
    /// Whether it has been created and not dropped.
    pub fn exists(&self) -> bool {
        self.definition.is_some() && !self.dropped
    }

    /// Whether it has had this name ever since a time.
    pub fn was_named(&self, name: &str, since: Time) -> bool {
        self.name.as_deref() == Some(name) && self.named_at <= since
    }

    /// A pin in force on this version.
    pub fn pin_on(&self, version: Version) -> Option<&Pin> {
        self.pins.values().find(|pin| pin.mark.version == version)
    }

    /// Whether a commit added this data file. Known only for names from [`Swept::orphans`] on.
    pub fn has_committed(&self, name: FileName) -> bool {
        self.origins.get(&name.origin).is_some_and(|origin| origin.numbers.contains(name.number))
    }

    /// Whether a file had begun before `stamp`, whatever its name says.
    pub fn began_before(&self, name: FileName, stamp: Time) -> bool {
        name.stamp < stamp || self.redated.get(&name).is_some_and(|began| *began < stamp)
    }

    /// A time may only fall, since cleanup may have acted on the first.
    pub(crate) fn redate(&mut self, files: &[(FileName, Time)]) {
        for &(name, time) in files {
            let began = self.redated.entry(name).or_insert(time);
            *began = time.min(*began);
        }
    }

    /// Leaves out what grows with the number of writers. Replay only adds to those maps.
    pub(crate) fn abridged(&self) -> Self {
        let (streams, offsets, stopped, subscribers, origins, barred) = Default::default();
        Self { streams, offsets, stopped, subscribers, origins, barred, ..self.clone() }
    }

    /// Gives a change its version, time and ids.
    pub(crate) fn commit(
        &mut self,
        request: RequestId,
        change: Arc<Change>,
        tables: Arc<[TableId]>,
        time: Time,
        lake: Position,
    ) -> Commit {
        let version = self.definition.as_ref().map_or(0, |_| self.mark.version.saturating_add(1));
        let mark =
            Mark { version, time: time.max(self.mark.time.next()), lake: lake.max(self.mark.lake) };
        let (first_file, first_row) = (self.next_file, self.next_row);
        self.mark = mark;
        self.unfilled = self.unfilled_after(&change);
        self.note_files(&change);
        self.note_effects(&change);
        let commit = Commit { mark, request, tables, change, first_file, first_row };
        self.note_places(&commit);
        commit
    }

    fn note_files(&mut self, change: &Change) {
        self.reserved.end(&change.remove);
        for file in &change.add {
            self.next_file = self.next_file.saturating_add(1);
            if file.stored_ids.is_none() {
                self.next_row = self.next_row.saturating_add(file.rows);
            }
        }
        for name in change.new_names() {
            let origin = Arc::make_mut(self.origins.entry(name.origin).or_default());
            origin.newest = origin.newest.max(name.stamp);
            origin.numbers.insert(name.number);
            if name.number % 64 == 0 {
                origin.numbers.optimize();
            }
        }
    }

    fn note_effects(&mut self, change: &Change) {
        let version = self.mark.version;
        if let Some(definition) = &change.definition {
            self.definition = Some(definition.clone());
            self.defined_at = version;
            if definition.adoption.as_ref().is_some_and(|it| it.revision == definition.revision) {
                self.adopted_at = version;
            }
        }
        if change.replaces_table() {
            self.replaced_at = version;
        }
        if !change.is_blind() {
            self.last_rewrite = version;
        }
        if change.changes_rows() {
            self.last_row_change = version;
        }
        self.lag = Lag::after(self.lag, change, self.mark);
        self.note_resolve(change);
        if let Operation::Restore(_) = change.operation {
            self.restores.insert(version);
        }
        if change.operation == Operation::Undrop {
            self.dropped = false;
            self.undone_drops.insert(version.saturating_sub(1));
        }
        self.dropped |= change.operation == Operation::Drop;
    }

    pub(crate) fn release(&mut self, pin: u64) {
        if let Some(pin) = self.pins.remove(&pin) {
            self.released.insert(pin.id, pin);
        }
    }

    /// Forgets what cleanup has finished with. None of it is ahead of the fence.
    pub(crate) fn forget(&mut self, swept: &Swept) {
        pairs::retain(&mut self.origins, |origin| origin.newest >= swept.orphans);
        self.barred =
            self.barred.iter().filter(|key| key.stamp >= swept.orphans).copied().collect();
        pairs::retain(&mut self.released, |pin| !swept.pins.contains(&pin.id));
        self.restores = self.restores.range(swept.oldest..).copied().collect();
        self.undone_drops = self.undone_drops.range(swept.oldest..).copied().collect();
    }
}
