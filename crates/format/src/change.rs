//! What a commit does to a table.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::adoption::Adopted;
use crate::conflict::ahead::Omitted;
use crate::layout::{self, Area};
use crate::note::{Author, Note};
use crate::stopped::{Restoring, Resume};
use crate::{
    Attached, Bounds, ByKey, Definition, FileId, FileName, Filter, Guard, IdSet, KeySet, LeftOut,
    List, Offsets, Position, Premise, RequestId, RowId, Scope, SetEdit, SupersededAt, Table,
    TableId, Time, Version, Within,
};

/// Where a data file lies.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Location {
    /// In the table's data folder, under a name of ours.
    Own(FileName),
    /// In the table's folder, under a unique name that another engine chose. That engine may
    /// delete it, so the catalog commits a copy instead. Older lakes list such files.
    Foreign {
        /// Its path within the table's `foreign/` folder.
        path: String,
        /// The store's modification time, which dates it for the fence.
        modified: Time,
    },
    /// At a URI outside the lake's care. Cleanup never deletes it.
    Imported(String),
}

impl Location {
    /// Its key within the lake, unless it was imported.
    pub fn key(&self, table: TableId) -> Option<String> {
        match self {
            Self::Own(name) => Some(layout::file(table.into(), Area::Data, *name)),
            Self::Foreign { path, .. } => {
                Some(format!("{}/foreign/{path}", layout::home(table.into())))
            }
            Self::Imported(_) => None,
        }
    }

    /// What a table remembers an imported file by.
    pub fn import_hash(&self) -> Option<u64> {
        if let Self::Imported(uri) = self { Some(xxh3_64(uri.as_bytes())) } else { None }
    }

    fn stamp(&self) -> Option<Time> {
        match self {
            Self::Own(name) => Some(name.stamp),
            Self::Foreign { modified, .. } => Some(*modified),
            Self::Imported(_) => None,
        }
    }

    fn stays_inside(&self) -> bool {
        let Self::Foreign { path, .. } = self else { return true };
        !path.contains('\\') && path.split('/').all(|part| !matches!(part, "" | "." | ".."))
    }
}

/// A Parquet file, as its writer describes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataFile {
    /// Where it lies.
    pub location: Location,
    /// Its length.
    pub bytes: u64,
    /// How many rows it holds, dead ones included.
    pub rows: u64,
    /// The revision of the definition that it was written under.
    pub revision: u32,
    /// What its columns and partition fields hold.
    pub bounds: Bounds,
    /// For a rewritten file, which stores its rows' ids: the lowest and the highest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_ids: Option<(RowId, RowId)>,
    /// Whether its rows came from updates and upserts. It guides compaction, and in a change by
    /// key it promises that the file holds only keys which the change lists.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub amends: bool,
    /// For an imported file: what it was like then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Seal>,
    /// Present for a small file that may not lie at its location's key yet (R17).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub within: Option<Arc<Within>>,
}

/// Tells whether a file that others can overwrite is still the one that was imported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The CRC-32C of the whole file in the upper half, and of its last 128 KiB in the lower.
    pub checksums: u64,
    /// The store's modification time. A long file that still has it need not be read whole.
    pub modified: Time,
    /// For a long file: the CRC-32C of each of its equal parts, in 4 little-endian bytes.
    #[serde(default, skip_serializing_if = "Bytes::is_empty")]
    pub parts: Bytes,
    /// Present for an adopted file. Both halves of its `checksums` are of its last 128 KiB.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adopted: Option<Arc<Adopted>>,
}

/// How to tell the ids of a file's rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowIds {
    /// They count up through this range.
    Counted(RangeInclusive<RowId>),
    /// They are in a column of the file, and within this range.
    Stored(RangeInclusive<RowId>),
}

/// A data file that a commit has added.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveFile {
    /// What a later commit removes it by.
    pub id: FileId,
    /// The id of its first row, or the lowest of its stored ids.
    pub first_row: RowId,
    /// The file.
    pub file: DataFile,
}

impl LiveFile {
    /// The ids of its rows.
    pub fn row_ids(&self) -> RowIds {
        match self.file.stored_ids {
            Some(_) => RowIds::Stored(self.row_range()),
            None => RowIds::Counted(self.row_range()),
        }
    }

    /// A range that holds all its rows' ids.
    pub fn row_range(&self) -> RangeInclusive<RowId> {
        let counted = self.first_row.saturating_add(self.file.rows.saturating_sub(1));
        self.first_row..=self.file.stored_ids.map_or(counted, |(_, highest)| highest)
    }
}

/// What the user asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Operation {
    Create,
    Alter,
    Drop,
    /// Brings a dropped table back as it was (R22).
    Undrop,
    #[default]
    Append,
    Import,
    Delete,
    Update,
    Upsert,
    Merge,
    Overwrite,
    /// Brings back the rows of this version.
    Restore(Version),
    /// Moves rows between files and changes none.
    Compact,
    /// Marks as dead the rows that changes by key have superseded, and so changes none.
    Resolve,
}

impl Operation {
    /// Whether it is upkeep, after which the table shows the same rows.
    pub fn keeps_rows(self) -> bool {
        matches!(self, Self::Compact | Self::Resolve)
    }
}

/// A named writer's claim that this is its batch number `sequence`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// The writer.
    pub name: String,
    /// Which instance of it. A higher epoch shuts out the lower ones.
    pub epoch: u64,
    /// A batch is applied only if this is higher than every saved one.
    pub sequence: u64,
}

/// One commit's edit of a table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Change {
    /// What the user asked for.
    pub operation: Operation,
    /// New files. None is empty.
    #[serde(skip_serializing_if = "List::is_empty")]
    pub add: List<DataFile>,
    /// Files that a restore brings back, with the ids that they had.
    #[serde(skip_serializing_if = "List::is_empty")]
    pub revive: List<LiveFile>,
    /// The ids of files that leave the table.
    #[serde(skip_serializing_if = "IdSet::is_empty")]
    pub remove: IdSet,
    /// Rows that become dead, in whichever file they lie.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kill: Option<Attached<IdSet>>,
    /// Rows that stop being dead: their files are gone, or a restore brings them back.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retire: Option<Attached<IdSet>>,
    /// How a restore makes [`crate::Manifest::imported`] what it was.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub imported: Option<Attached<SetEdit>>,
    /// The keys that it claims: those that it wrote by key or took away, and those that its
    /// condition named.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keys: Option<Attached<KeySet>>,
    /// Whether `keys` has the key of every row that it takes away. If not, `taken` stands in for them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub claims_taken: bool,
    /// Makes it a change by key, which takes rows away in no other way. It claims these keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by_key: Option<ByKey>,
    /// In a request for a change by key: it is refused if any of these fields may hold a value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub left_out: Option<LeftOut>,
    /// Present if its writer gave `since`, or copied values from the rows that it replaces.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guard: Option<Guard>,
    /// The keys of all the new rows that it does not claim, if they are few. They claim nothing, and
    /// only spare a write with a guard the reading of its files.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub appended: Option<KeySet>,
    /// For [`Operation::Resolve`]: `kill` has all that changes by key up to this version superseded.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resolves: Option<Version>,
    /// In a resolve, if its log requires [`crate::feature::SHARDED_RESOLVES`]: `kill` has only the
    /// rows of this scope. Its committer then sets `resolves`, to the version that all shards have reached.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sharded: Option<Scope>,
    /// In a resolve, if its log requires [`crate::feature::DATED_RESOLVES`]: when each of those was.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub superseded_at: Option<Attached<SupersededAt>>,
    /// Together these cover every row that it takes away, by `kill`, by `remove` or by key.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub taken: Vec<Bounds>,
    /// The rows that an overwrite replaces. A restore replaces [`Filter::ALL`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<Filter>,
    /// The table's new definition.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub definition: Option<Arc<Definition>>,
    /// Makes the change exactly-once for a named writer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<Token>,
    /// The named writer whose last batch it has the table forget (R24).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resets: Option<String>,
    /// In a restore, unless a release up to 0.4.0 made it (R25).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restoring: Option<Arc<Restoring>>,
    /// Lets the jobs that a restore has stopped go on (R25).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resumes: Option<Resume>,
    /// Who made it, by their own account.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<Author>,
    /// What they said of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub note: Option<Arc<Note>>,
    /// Moves a writer's offsets. It is refused unless they stand where it says.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offsets: Option<Arc<Offsets>>,
    /// Remembered as the name of a new file is, so that a repeat is known even if it adds none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<FileName>,
    /// Uncommitted files that it uses up: it adds their rows in other files, or drops them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub spent: Vec<FileName>,
    /// Makes it an append that may be an upsert of new keys, as an engine's may. It conflicts only
    /// with writes of its `keys`, and every row with one of those meets this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inserts: Option<Filter>,
    /// How many of the rows in `kill` are its own, which no version ever shows.
    #[serde(skip_serializing_if = "is_zero")]
    pub undone: u64,
    /// In a change by key that gives each of its keys a row: the columns whose values all of them keep.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept: Option<LeftOut>,
    /// In a change by key that gave no `since` and does not overrule: what each key was not given, if known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub omitted: Option<Omitted>,
    /// Covers the rows that its conditions looked for, other than by keys that it claims. If it is
    /// absent, a delete, an update or a merge may have looked for any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub searched: Option<Filter>,
    /// In a request for a change by key: it depends on the old rows only for their values in these columns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copied: Option<LeftOut>,
    /// Its committer's word that it is a change by key which depends on nothing and leaves no column out.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub overrules: bool,
    /// Its committer's word that it is an append whose writer had read the table. No rule depends on it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_read: bool,
    /// It was given as a change by key, and was then redone by row ids. No rule depends on it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub was_by_key: bool,
    /// In a request: the lock under which it was finished, and which it need not wait for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lock: Option<u64>,
    /// In a request: of the rows that it read, it depends only on those that it takes away. So only new
    /// rows can change what it read.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_row_by_row: bool,
    /// In a request: it may have to stay ahead of the commits that it has missed. So it is refused by
    /// one whose conditions might have met its rows, even if that changed none.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub minds_conditions: bool,
    /// In a request: it is refused unless this is true of the table's definition.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub premise: Option<Arc<Premise>>,
}

impl From<Vec<DataFile>> for Change {
    /// An append of these files.
    fn from(files: Vec<DataFile>) -> Self {
        Self { add: files.into(), ..Self::default() }
    }
}

impl Change {
    /// Whether it leaves every existing row and file alone, and so depends on none.
    pub fn is_blind(&self) -> bool {
        self.by_key.is_none() && !self.needs_basis()
    }

    /// Whether it was worked out from the rows and files of some version.
    pub fn needs_basis(&self) -> bool {
        !(self.remove.is_empty()
            && self.revive.is_empty()
            && self.kill.is_none()
            && self.retire.is_none()
            && self.keys.is_none()
            && self.scope().is_none()
            && self.replaces.is_none())
    }

    /// Whether it kills, replaces or upserts rows.
    pub fn changes_rows(&self) -> bool {
        !self.is_blind() && !self.operation.keeps_rows()
    }

    /// How many files it lists.
    pub fn listed(&self) -> usize {
        self.add.len() + self.revive.len()
    }

    /// The length of the checksums of parts in its files' seals. Packing does not shorten those.
    pub fn part_checksum_bytes(&self) -> usize {
        let files = self.add.iter().chain(self.revive.iter().map(|live| &live.file));
        files.filter_map(|file| file.seal.as_ref()).map(|seal| seal.parts.len()).sum()
    }

    /// The names by which a table remembers its new data files, so that none is committed twice:
    /// removing one copy would then delete both. A foreign file's name is made from its path.
    pub fn new_names(&self) -> impl Iterator<Item = FileName> {
        let files = self.add.iter().filter_map(|file| match file.location {
            Location::Own(name) => Some(name),
            Location::Foreign { ref path, modified } => Some(FileName::of_upload(path, modified)),
            Location::Imported(_) => None,
        });
        files.chain(self.idempotency_key).chain(self.spent.iter().copied().map(twin))
    }

    /// The names that make it a repeat, if a table remembers any: its files', added or spent.
    pub(crate) fn barring_names(&self) -> impl Iterator<Item = FileName> {
        self.new_names().flat_map(|name| [name, twin(name)])
    }

    /// Whether a commit of this table has added or spent any of its files.
    pub fn repeats_files_of(&self, table: &Table) -> bool {
        self.barring_names().any(|name| table.has_committed(name))
    }

    /// A create that adds files, as the two versions that it makes: the empty table, and its rows.
    pub(crate) fn split_create(&self) -> Option<(Self, Self)> {
        let first = self.add.iter().next().filter(|_| self.operation == Operation::Create)?;
        let is_import = matches!(first.location, Location::Imported(_));
        let operation = if is_import { Operation::Import } else { Operation::Append };
        let definition = self.definition.clone();
        let (by, note) = (self.by.clone(), self.note.clone());
        let create = Self { operation: Operation::Create, definition, by, note, ..Self::default() };
        Some((create, Self { operation, definition: None, ..self.clone() }))
    }

    /// When the oldest of its new files began, or its key was made, which is forgotten as they are.
    pub(crate) fn oldest_stamp(&self) -> Option<Time> {
        let data = self.add.iter().filter_map(|file| file.location.stamp());
        let names = self.set_files().chain(self.spent.iter().copied()).chain(self.idempotency_key);
        data.chain(names.map(|name| name.stamp)).min()
    }

    /// Whether a well-behaved writer could have made it.
    pub(crate) fn is_well_formed(&self) -> bool {
        let mut files = self.add.iter().chain(self.revive.iter().map(|live| &live.file));
        let mut seen = HashSet::with_capacity(self.listed());
        files.all(|file| {
            (1..1 << 40).contains(&file.rows)
                && file.location.stays_inside()
                && seen.insert(&file.location)
        }) && (self.revive.is_empty() || matches!(self.operation, Operation::Restore(_)))
            && (self.definition.is_some()
                || !matches!(self.operation, Operation::Create | Operation::Undrop))
            && (self.inserts.is_none() || self.only_adds_claimed_rows())
            && self.scope().is_some() == (self.operation == Operation::Resolve)
            && self.sharded.is_none_or(|it| !it.shards.is_empty() && self.resolves.is_none())
            && (self.superseded_at.is_none() || self.scope().is_some() && self.kill.is_some())
            && (self.scope().is_none() || self.add.is_empty() && self.remove.is_empty())
            && (self.by_key.is_none() || !self.needs_basis() && !self.operation.keeps_rows())
            && (self.left_out.is_none() || self.by_key.is_some())
            && !self.nests_too_deep()
    }

    fn only_adds_claimed_rows(&self) -> bool {
        let takes_none = self.kill.is_none() && self.retire.is_none() && self.remove.is_empty();
        self.operation == Operation::Append
            && self.keys.is_some()
            && self.replaces.is_none()
            && takes_none
    }
}

pub(crate) fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// What a spent file is remembered by. Under its own name, cleanup would keep it for ever.
fn twin(name: FileName) -> FileName {
    FileName { origin: !name.origin, ..name }
}

/// A commit's place by each of the three ways to look for it. All rise together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// Its version.
    pub version: Version,
    /// Its time (R8).
    pub time: Time,
    /// The lake position of the newest verdict that it includes (R7).
    pub lake: Position,
}

/// A change with its place in the table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// Its version and time.
    pub mark: Mark,
    /// The request that made it.
    pub request: RequestId,
    /// All the tables of its transaction. Empty for a commit to one table.
    pub tables: Arc<[TableId]>,
    /// What it did.
    pub change: Arc<Change>,
    /// The id of the first file that it added.
    pub first_file: FileId,
    /// The id of the first row that it added.
    pub first_row: RowId,
}

impl Commit {
    /// It leaves no change by key unresolved up to this version. A restore says which rows are dead.
    pub fn resolves(&self) -> Option<Version> {
        if self.change.replaces_table() {
            return Some(self.mark.version);
        }
        match self.change.operation {
            Operation::Restore(_) => Some(self.mark.version),
            _ => self.change.resolves,
        }
    }

    /// The id of the first row that is added after it.
    pub fn next_row(&self) -> RowId {
        let counted = self.change.add.iter().filter(|file| file.stored_ids.is_none());
        counted.map(|file| file.rows).fold(self.first_row, RowId::saturating_add)
    }

    /// The files that it added, with their ids. Revived files are in the change.
    pub fn added(&self) -> impl Iterator<Item = LiveFile> {
        self.added_if(|_| true)
    }

    /// Like [`Self::added`], without the cost of copying unwanted files.
    pub fn added_if(&self, wanted: impl Fn(&DataFile) -> bool) -> impl Iterator<Item = LiveFile> {
        let mut next_row = self.first_row;
        self.change.add.iter().zip(0..).filter_map(move |(file, index)| {
            let first_row = file.stored_ids.map_or(next_row, |(lowest, _)| lowest);
            if file.stored_ids.is_none() {
                next_row = next_row.saturating_add(file.rows);
            }
            let id = self.first_file.saturating_add(index);
            wanted(file).then(|| LiveFile { id, first_row, file: file.clone() })
        })
    }
}
