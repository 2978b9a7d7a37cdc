//! Where each object lies, relative to the lake's root.
//!
//! Stores limit the request rate of a prefix, so busy folders are split into [`SHARDS`].

use crate::{FileId, FileName, Lane, LogId, Position, TableId, Time, Version};

/// How many ways a busy folder is split.
pub const SHARDS: u64 = 16;

/// Shows that a lake was started here. Written once, and its content means nothing.
pub const MARKER: &str = "lake/marker";

/// The list of running relays. Overwritten at will, and never trusted.
pub const ROSTER: &str = "lake/relays";

/// How many copies of it there are, for processes to choose from.
pub const ROSTER_COPIES: u64 = 8;

/// In a folder: when the machine started, by its wall clock. Overwritten at will, and read only to
/// make cleanup late.
pub const STARTS: &str = "lake/probes/starts";

/// The plan of a repair that has yet to end.
pub const REPAIR: &str = "lake/repair";

/// The folder of the empty objects that are named for the fence behind which uploads were last deleted.
pub const VOIDED: &str = "voided/";

/// The folders of uniquely named files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Area {
    /// Parquet files of rows.
    Data,
    /// Small Parquet files, several to an object.
    Packs,
    /// Row and key sets too large for a segment.
    Sets,
    /// Checkpoint roots, manifest pieces and the snapshots of pins.
    Checkpoints,
    /// Parts of the key index.
    Index,
}

impl Area {
    fn folder_and_suffix(self) -> (&'static str, &'static str) {
        match self {
            Self::Data => ("data", ".parquet"),
            Self::Packs => ("packs", ""),
            Self::Sets => ("sets", ""),
            Self::Checkpoints => ("checkpoints", ""),
            Self::Index => ("index", ""),
        }
    }
}

/// The folder that holds everything of one log.
pub fn home(log: LogId) -> String {
    match log {
        LogId::Lake => "lake".to_owned(),
        LogId::Table(id) => format!("tables/{id}"),
    }
}

/// The segment at a position.
pub fn segment(log: LogId, position: Position) -> String {
    format!("{}/log/{:x}/{position:020}", home(log), position % SHARDS)
}

/// An empty object beside a log's segments, whose puts fare as theirs do. No segment has its key.
pub fn trial(log: LogId, choice: u64) -> String {
    format!("{}/log/{:x}/{:020}", home(log), 1 + choice % (SHARDS - 1), 0)
}

/// Whether a key is that of a segment.
pub fn is_segment(key: &str) -> bool {
    let mut parts = key.rsplit('/');
    parts.next().is_some_and(|name| name.len() == 20 && name.parse::<Position>().is_ok())
        && parts.nth(1) == Some("log")
}

/// The log and the position of a segment.
pub fn segment_at(key: &str) -> Option<(LogId, Position)> {
    let log = match key.strip_prefix("tables/") {
        Some(rest) => TableId(u64::from_str_radix(rest.split('/').next()?, 16).ok()?).into(),
        None => LogId::Lake,
    };
    let position = key.rsplit('/').next()?.parse().ok()?;
    (segment(log, position) == key).then_some((log, position))
}

/// The folder, within a log's home, of the notes by which 0.1.0 said that segments landed late.
pub const LATE: &str = "late/";

/// The note that the segment at a position landed late.
pub fn late(log: LogId, position: Position) -> String {
    format!("{}/{LATE}{position:020}", home(log))
}

/// A floor. They count from 0.
pub fn floor(log: LogId, number: u64) -> String {
    format!("{}/floor/{number}", home(log))
}

/// The samples of the segments that a table had when it was purged.
pub fn last_samples(log: LogId) -> String {
    format!("{}/floor/samples-gone", home(log))
}

/// Further samples of the floor at this checkpoint.
pub fn samples(log: LogId, floor: crate::Checkpoint) -> String {
    format!("{}/floor/samples-{}", home(log), floor.root)
}

/// The positions that stay occupied when a log is gone: see [`crate::State::kept`].
pub fn kept(log: LogId) -> String {
    format!("{}/floor/kept", home(log))
}

/// One of the objects that writers use to test the bucket, and to read a folder's clock.
pub fn probe(choice: u64) -> String {
    format!("lake/probes/{:x}/probe", choice % SHARDS)
}

/// One of the objects that a writer overwrites to read a store's clock. There are so many because a
/// store may allow a key one write a second.
pub fn clock_probe(choice: u64) -> String {
    format!("lake/probes/{:x}/{:02x}", choice % SHARDS, choice / SHARDS % 256)
}

/// One of the copies of the [`ROSTER`].
pub fn roster_copy(choice: u64) -> String {
    format!("lake/rosters/{}/relays", choice % ROSTER_COPIES)
}

/// The folder, within a log's home, of the permits.
pub const PERMITS: &str = "permits/";

/// An object whose put shows that somebody may write a log.
pub fn permit(log: LogId, name: &[u8; 32]) -> String {
    let name = String::from_iter(name.iter().map(|byte| format!("{byte:02x}")));
    format!("{}/{PERMITS}{}/{name}", home(log), &name[..1])
}

/// Whether [`permit`] could have made this key.
pub fn is_permit(log: LogId, key: &str) -> bool {
    let name = key.rsplit('/').next().unwrap_or_default();
    let byte =
        |at: usize| name.get(2 * at..2 * at + 2).and_then(|it| u8::from_str_radix(it, 16).ok());
    permit(log, &std::array::from_fn(|at| byte(at).unwrap_or(0))) == key
}

/// The hint.
pub fn hint(log: LogId) -> String {
    format!("{}/hint", home(log))
}

/// A very busy log's second hint, which is written between two of the first.
pub fn second_hint(log: LogId) -> String {
    format!("{}/hint2", home(log))
}

/// The [bookmark](crate::Bookmark) of a log's last segment.
pub fn bookmark(log: LogId) -> String {
    format!("{}/end", home(log))
}

/// The folder, within a log's home, of the receipts. It sorts before the segments, as the bookmark
/// does, so that a copy which is made in order of key has no receipt for a segment that it lacks.
pub const RECEIPTS: &str = "ends/";

/// The [receipt](crate::Receipt) for the run that begins at a position.
pub fn receipt(log: LogId, position: Position) -> String {
    format!("{}/{RECEIPTS}{:x}/{position:020}", home(log), position % SHARDS)
}

/// The list of a key index's runs. Overwritten at will: any copy may be old, but is true.
pub fn index_root(table: TableId) -> String {
    format!("{}/index/root", home(table.into()))
}

/// The label that says which table, or which pin, had this name.
pub fn label(kind: &str, name: &str) -> String {
    let hash = xxhash_rust::xxh3::xxh3_64(name.as_bytes());
    format!("lake/labels/{kind}/{:x}/{hash:016x}", hash % SHARDS)
}

/// A slot of an inbox lane. They count from 0.
pub fn inbox_slot(log: LogId, lane: Lane, slot: u64) -> String {
    format!("{}/inbox/{lane}/{slot}", home(log))
}

/// The board, on which an inbox's leader shows its answers.
pub fn board(log: LogId) -> String {
    format!("{}/inbox/board", home(log))
}

/// One of the keys that a leader's boards go to in turn.
pub fn ring_board(log: LogId, number: u8) -> String {
    format!("{}/inbox/boards/{number}", home(log))
}

/// The folder, within a table's home, of the Iceberg metadata that is derived from its log.
pub const CACHE: &str = "iceberg/";

/// The day whose cache is written at a time. Cleanup deletes it once the next day is over too.
pub fn cache_day(now: Time) -> u64 {
    now.0.max(0).cast_unsigned() / (24 * 3600 * 1_000_000)
}

/// One day's folder in [`CACHE`], with a trailing slash.
pub fn cache(table: TableId, day: u64) -> String {
    format!("{}/{CACHE}{day:06}/", home(table.into()))
}

/// The folder of the notes of where engines' streams may rest, with a trailing slash. It sorts after
/// every day's, and stays as long as the table.
pub fn places(table: TableId) -> String {
    format!("{}/{CACHE}places/", home(table.into()))
}

/// The folder in [`CACHE`] of the copies that engines are shown in place of some data files. It sorts
/// before every day's, so that the listing of old days finds it too.
const COPIES: &str = "0-copies/";

/// The folder of one data file's copies, with a trailing slash.
pub fn copies_of(table: TableId, file: FileId) -> String {
    format!("{}/{CACHE}{COPIES}{file}/", home(table.into()))
}

/// The data file of which `key` is a copy.
pub fn copied_file(table: TableId, key: &str) -> Option<FileId> {
    let file = key.rsplit('/').nth(1)?.parse().ok()?;
    key.starts_with(&copies_of(table, file)).then_some(file)
}

/// The folder of the exports, within a table's home. No release before 0.4.0 lists it.
pub const EXPORTS: &str = "exports/";
/// The folder in [`CACHE`] where 0.4.0 put them. It too sorts before every day's.
const CACHED_EXPORTS: &str = "0-exports/";

/// The folder of the export that a pin holds, with a trailing slash.
pub fn export(table: TableId, pin: u64) -> String {
    format!("{}/{EXPORTS}{pin:016x}/", home(table.into()))
}

/// The pin in whose export `key` lies.
pub fn exported_by(table: TableId, key: &str) -> Option<u64> {
    let path = key.strip_prefix(&home(table.into()))?.strip_prefix('/')?;
    let cached = || path.strip_prefix(CACHE)?.strip_prefix(CACHED_EXPORTS);
    let (pin, _) = path.strip_prefix(EXPORTS).or_else(cached)?.split_once('/')?;
    u64::from_str_radix(pin, 16).ok()
}

/// The folder, within a table's home, to which engines upload.
pub const FOREIGN: &str = "foreign/";

/// Cleanup's note of when it first saw the newer files in [`FOREIGN`].
pub fn sightings(log: LogId) -> String {
    format!("{}/sightings", home(log))
}

/// A load of a table by an engine. It names the folder in [`FOREIGN`] that the engine is told to
/// write to, so the path of a file tells what its writer had seen, and a time before it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    /// When the catalog answered.
    pub time: Time,
    /// The version that it gave.
    pub version: Version,
    /// The revision of that version's definition.
    pub revision: u32,
}

impl Load {
    /// Its folder's name.
    pub fn folder(self) -> String {
        format!("v{}-r{}-{:x}", self.version, self.revision, self.time.0.max(0))
    }

    /// The load in whose folder a key lies, if it lies in one.
    pub fn of(key: &str) -> Option<Self> {
        let (_, path) = key.strip_prefix("tables/")?.split_once('/')?;
        let (folder, _) = path.strip_prefix(FOREIGN)?.split_once('/')?;
        let (version, rest) = folder.strip_prefix('v')?.split_once("-r")?;
        let (revision, time) = rest.split_once('-')?;
        let time = Time(i64::from_str_radix(time, 16).ok()?);
        Some(Self { time, version: version.parse().ok()?, revision: revision.parse().ok()? })
    }
}

/// One shard of an area, with a trailing slash.
pub fn shard(log: LogId, area: Area, shard: u64) -> String {
    format!("{}/{}/{shard:x}/", home(log), area.folder_and_suffix().0)
}

/// A uniquely named file.
pub fn file(log: LogId, area: Area, name: FileName) -> String {
    let folder = shard(log, area, name.origin.wrapping_add(name.number.into()) % SHARDS);
    format!("{folder}{name}{}", area.folder_and_suffix().1)
}

/// The name of the file at `key`, if [`file`] could have made that key.
pub fn file_name(log: LogId, area: Area, key: &str) -> Option<FileName> {
    let name = key.rsplit('/').next()?.strip_suffix(area.folder_and_suffix().1)?.parse().ok()?;
    (file(log, area, name) == key).then_some(name)
}

/// The table in whose folder a key lies.
pub fn table_of(key: &str) -> Option<TableId> {
    let (folder, _) = key.strip_prefix("tables/")?.split_once('/')?;
    u64::from_str_radix(folder, 16).ok().map(TableId).filter(|table| table.to_string() == folder)
}
