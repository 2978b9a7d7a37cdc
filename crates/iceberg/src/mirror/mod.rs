//! Versions of tables as Iceberg's metadata, made on demand and cached in the bucket.
//!
//! Only versions that somebody loads become snapshots, once a table has many. Each is built from the one served before
//! it, and descends from that: an engine checks a rewrite by walking from the newest snapshot back
//! to the one that it read, and gives up if it cannot get there. [`history`] says what lies between.

mod appends;
mod avro;
mod bookmarks;
mod build;
mod chunks;
mod encode;
mod history;
pub mod metadata;
mod partition;
mod rows;
mod tags;
#[cfg(test)]
mod tests;
mod uploads;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::join_all;
use ledgerline::{Error, Table, TableId, TableView, Target, Version};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{FileId, RowId, layout};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::build::Lineage;
use self::chunks::Chunk;
use self::encode::DeleteFile;
use self::history::Snapshot;
use self::metadata::Metadata;
use self::rows::Finder;
use self::tags::{Tag, Tagged};
use self::uploads::Uploads;
use crate::failure::{Failure, Result};
use crate::format::Format;
use crate::schema::Schema;
use crate::spec::Spec;

/// The name under which the newest mirror is stored.
const LATEST: &str = "latest";
const TABLES_REMEMBERED: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// Up to this version, a load makes a snapshot of every version, for an engine's own time travel.
const SHORT_HISTORY: Version = 32;

/// What became of a file's dead rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Dead {
    /// Engines are not shown the file.
    All,
    Some(DeleteFile),
}

/// All that is needed to serve one version, and to build the next from it.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Mirror {
    /// Its files spell out the lake's URI, so they are of no use under another.
    lake_uri: String,
    version: Version,
    /// It names only cached files of this day, which cleanup leaves for all of the next.
    day: u64,
    format: Format,
    metadata_key: String,
    /// Above the id of every row that it shows.
    next_row: RowId,
    chunks: Vec<Chunk>,
    dead: BTreeMap<FileId, Dead>,
    /// Oldest first. Empty at version 0.
    history: Vec<Snapshot>,
    /// The ancestors of the history. None is older than `version`, and some may be newer.
    bookmarks: Vec<Snapshot>,
    schemas: Vec<Schema>,
}

impl Mirror {
    fn render(&self, view: &TableView, tags: &[Tag]) -> Value {
        let metadata =
            Metadata { next_row: self.next_row, ..metadata_of(view, self.day, self.format) };
        let line = Vec::from_iter(self.bookmarks.iter().chain(&self.history));
        metadata.render(&self.schemas, &line, tags)
    }
}

impl Framed for Mirror {
    const KIND: u8 = b'E';
}

/// A mirror, and the version that it shows.
#[derive(Clone)]
pub struct Served {
    mirror: Arc<Mirror>,
    view: TableView,
}

impl Served {
    pub fn version(&self) -> Version {
        self.mirror.version
    }

    pub fn schemas(&self) -> &[Schema] {
        &self.mirror.schemas
    }

    /// The answer to a load or a commit.
    pub fn response(&self, tags: &[Tag]) -> Value {
        let Mirror { lake_uri, metadata_key, .. } = &*self.mirror;
        json!({
            "metadata-location": format!("{lake_uri}{metadata_key}"),
            "metadata": self.mirror.render(&self.view, tags),
        })
    }

    /// Whether its manifests can be listed beside those of another version.
    fn is_split_like(&self, other: &TableView) -> bool {
        let (ours, theirs) = (Spec::of(self.view.definition()), Spec::of(other.definition()));
        ours.spec_id == theirs.spec_id && ours.splits_like(&theirs)
    }
}

pub fn metadata_of(view: &TableView, day: u64, format: Format) -> Metadata<'_> {
    let (lake, table, definition) = (view.table().lake(), view.table().id(), view.definition());
    let (version, time) = (view.version(), view.timestamp());
    Metadata { lake, table, definition, version, time, day, format, next_row: 0 }
}

type Slot = Arc<tokio::sync::Mutex<Option<Served>>>;

/// The mirrors of a lake's tables.
pub struct Mirrors {
    latest: Mutex<LruCache<(TableId, Format), Slot>>,
    tagged: Tagged,
    finder: Arc<Finder>,
}

impl Mirrors {
    pub fn new() -> Self {
        let latest = Mutex::new(LruCache::new(TABLES_REMEMBERED));
        Self { latest, tagged: Tagged::new(), finder: Finder::new().into() }
    }

    /// The version that was the latest when a request came (P5), or a later one.
    pub async fn latest(&self, needed: &TableView, format: Format) -> Result<Served> {
        let (table, objects) = (needed.table(), needed.table().lake().logs().objects());
        let slot = self.latest.lock().get_or_insert((table.id(), format), Slot::default).clone();
        let (mut slot, view) = match slot.try_lock() {
            Ok(slot) => (slot, Some(needed.clone())),
            Err(_) => (slot.lock().await, None),
        };
        let day = layout::cache_day(objects.now());
        let suffices = |s: &Served| s.mirror.version >= needed.version() && s.mirror.day >= day;
        if let Some(served) = slot.clone().filter(suffices) {
            return Ok(served);
        }
        // Another server may have moved on, and its snapshots belong in the history too.
        let (found, prepared) =
            futures::join!(newer(table, slot.clone(), day, format), objects.prepare_to_write());
        let previous = match found? {
            Some(served) if suffices(&served) => return Ok(slot.insert(served).clone()),
            previous => prepared.map(|()| previous)?,
        };
        // After a wait, the newest version also serves all who are waiting behind.
        let last = previous.as_ref().map(|previous| previous.mirror.version);
        let view = match view.filter(|view| Some(view.version()) >= last) {
            Some(view) => view,
            None => table.view(Target::Latest).await?,
        };
        let uploads = Arc::new(Uploads::new(table.clone(), day, format));
        let old = previous.as_ref().map_or(&[][..], |previous| &previous.mirror.bookmarks);
        let (mirror, bookmarks) = futures::try_join!(
            self.follow(previous.clone(), &view, &uploads),
            bookmarks::of(&view, old, &uploads).err_into(),
        )?;
        let served = store(Mirror { bookmarks, ..mirror }, view, &uploads, LATEST).await?;
        Ok(slot.insert(served).clone())
    }

    /// Any version, with no history.
    pub async fn fixed(&self, view: TableView, format: Format) -> Result<Served> {
        let (table, name) = (view.table(), format!("v{}", view.version()));
        let objects = table.lake().logs().objects();
        let day = layout::cache_day(objects.now());
        if let Some(mirror) = stored(table, day, format, &name).await? {
            return Ok(Served { mirror: Arc::new(mirror), view });
        }
        objects.prepare_to_write().await?;
        let uploads = Arc::new(Uploads::new(table.clone(), day, format));
        let mirror = build::mirror(Lineage::Unknown, &view, &uploads, &self.finder).await?;
        store(mirror, view, &uploads, &name).await
    }

    /// How many data files engines were shown at a version, if that is in the history.
    pub async fn files_shown(
        &self,
        table: &Table,
        format: Format,
        version: Version,
    ) -> Result<Option<u64>> {
        let slot = self.latest.lock().get(&(table.id(), format)).cloned().unwrap_or_default();
        let find = |served: &Option<Served>| {
            let mut history = served.iter().flat_map(|served| &served.mirror.history);
            Some(history.find(|snapshot| snapshot.id == version)?.totals?.data_files)
        };
        if let Some(files) = find(&*slot.lock().await) {
            return Ok(Some(files));
        }
        let day = layout::cache_day(table.lake().logs().objects().now());
        Ok(find(&newer(table, None, day, format).await?))
    }

    /// The mirror of `view` after `previous`. On a short history it goes through every version between.
    async fn follow(
        &self,
        mut previous: Option<Served>,
        view: &TableView,
        uploads: &Arc<Uploads>,
    ) -> Result<Mirror> {
        if view.version() <= SHORT_HISTORY {
            let mut last = previous.clone().filter(|previous| previous.mirror.day == uploads.day);
            let between = last.as_ref().map_or(0, Served::version) + 1..view.version();
            let views = between.map(|version| view.table().view(Target::Version(version)));
            // A version that has expired, or that engines cannot be shown, is passed over.
            for view in join_all(views).await.into_iter().flatten() {
                if let Ok(mirror) = self.step(last.as_ref(), &view, uploads).await {
                    last = Some(Served { mirror: Arc::new(mirror), view });
                }
            }
            previous = last.or(previous);
        }
        self.step(previous.as_ref(), view, uploads).await
    }

    async fn step(
        &self,
        previous: Option<&Served>,
        view: &TableView,
        uploads: &Arc<Uploads>,
    ) -> Result<Mirror> {
        let build = |lineage| build::mirror(lineage, view, uploads, &self.finder);
        match previous {
            None => build(Lineage::FromCreation).await,
            Some(previous) if !previous.is_split_like(view) => build(Lineage::Unknown).await,
            Some(previous) => match build(Lineage::After(previous)).await {
                // Cleanup has taken the previous version.
                Err(Failure::Lake(Error::Expired(_))) => build(Lineage::Unknown).await,
                result => result,
            },
        }
    }
}

/// Puts a mirror under a name, once all that it refers to is in the bucket.
async fn store(mirror: Mirror, view: TableView, uploads: &Uploads, name: &str) -> Result<Served> {
    let mirror = Mirror { metadata_key: uploads.new_key("metadata.json"), ..mirror };
    uploads.start(&mirror.metadata_key, mirror.render(&view, &[]).to_string().into_bytes()).await;
    uploads.finish().await?;
    let key = key_of(view.table(), mirror.day, mirror.format, name);
    view.table().lake().logs().objects().put(&key, codec::encode(&mirror), Hedging::Normal).await?;
    Ok(Served { mirror: Arc::new(mirror), view })
}

/// The later of `known` and what the bucket holds.
async fn newer(
    table: &Table,
    known: Option<Served>,
    day: u64,
    format: Format,
) -> Result<Option<Served>> {
    let yesterday = async {
        match known.as_ref().is_some_and(|known| known.mirror.day >= day) {
            true => Ok(None),
            false => stored(table, day.saturating_sub(1), format, LATEST).await,
        }
    };
    let (today, yesterday) = futures::try_join!(stored(table, day, format, LATEST), yesterday)?;
    let mirror = today.or(yesterday);
    let age = |mirror: &Mirror| (mirror.version, mirror.day);
    let known_age = known.as_ref().map(|known| age(&known.mirror));
    let Some(mirror) = mirror.filter(|mirror| Some(age(mirror)) > known_age) else {
        return Ok(known);
    };
    match table.view(Target::Version(mirror.version)).await {
        Ok(view) => Ok(Some(Served { mirror: Arc::new(mirror), view })),
        Err(Error::Expired(_) | Error::NotFound(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

async fn stored(table: &Table, day: u64, format: Format, name: &str) -> Result<Option<Mirror>> {
    let objects: &Objects = table.lake().logs().objects();
    match objects.read::<Mirror>(&key_of(table, day, format, name), Hedging::Normal).await {
        Ok(mirror) => Ok(mirror.filter(|mirror| mirror.lake_uri == table.lake().uri())),
        Err(Error::Corrupt { .. } | Error::Unsupported(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

fn key_of(table: &Table, day: u64, format: Format, name: &str) -> String {
    format!("{}{name}.{}", layout::cache(table.id(), day), format as u8)
}
