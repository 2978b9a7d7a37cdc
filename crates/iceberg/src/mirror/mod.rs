//! Versions of tables as Iceberg's metadata, made on demand and cached in the bucket.
//!
//! Only versions that somebody loads become snapshots. Each is built from the one served before
//! it, and descends from that: an engine checks a rewrite by walking from the newest snapshot back
//! to the one that it read, and gives up if it cannot get there. [`history`] says what lies between.
//! An engine that needs none of that is shown a [`brief`] mirror.

mod appends;
mod avro;
pub mod bait;
mod brief;
pub mod buckets;
mod build;
pub mod bundles;
mod chunks;
pub mod copies;
mod encode;
pub mod export;
pub mod history;
mod imports;
pub mod metadata;
mod origin;
mod places;
mod rows;
#[cfg(test)]
mod tests;
pub mod twins;
mod uploads;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline::{Error, Table, TableId, TableView, Target, Time, Version};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::codec;
use ledgerline_format::{FileId, layout};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::Instant;

use self::brief::Briefs;
use self::build::Lineage;
use self::bundles::Bundles;
use self::chunks::Chunk;
use self::copies::Copies;
use self::encode::{DeleteFile, Manifest};
use self::history::Snapshot;
use self::imports::Checked;
use self::metadata::{Metadata, SIGNPOST, SIGNPOST_FOR_SPARK, withhold_lists};
use self::places::Places;
use self::rows::StoredIds;
use self::twins::Transactions;
use crate::beside_nulls::BesideNulls;
use crate::client::Library;
use crate::failure::{Failure, Result};
use crate::properties::{MODES, RETRIES, RETRY_ISOLATIONS};
use crate::schema::Schema;

pub const TABLES_REMEMBERED: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// What became of a file's dead rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Dead {
    /// Engines are not shown the file.
    All,
    Some(DeleteFile),
}

/// An answer names a folder by the time of its load, so it is made again once it is this old.
const ANSWER_LASTS: Duration = Duration::from_secs(1);

/// Java cannot commit to a table whose last update is logged a minute ahead of its own clock.
const MOST_LOGGED_AHEAD: Duration = Duration::from_secs(30);

/// All that is needed to serve one version, and to build the next from it.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Mirror {
    /// Its files spell out the lake's URI, so they are of no use under another.
    lake_uri: String,
    version: Version,
    /// That version's. A backup may hold the mirror of a version that its log lacks, and gives again.
    time: Time,
    /// But for copies, it names only cached files of this day, which cleanup leaves for all of the next.
    day: u64,
    metadata_key: String,
    /// Its version's list of manifests.
    list_key: String,
    /// The manifest of [the bait](bait), and the key of the same list with that in it.
    bait: Option<(Manifest, String)>,
    chunks: Vec<Chunk>,
    dead: BTreeMap<FileId, Dead>,
    copies: Copies,
    #[serde(default)]
    bundles: Bundles,
    /// Oldest first. Empty at version 0.
    history: Vec<Snapshot>,
    schemas: Vec<Schema>,
    /// False if it names carried files by their own keys, as releases up to 0.3.0 did.
    #[serde(default)]
    names_shown_keys: bool,
    #[serde(default)]
    is_brief: bool,
    #[serde(default)]
    beside_nulls: BesideNulls,
}

codec::kinds!(b'E' => Mirror);

impl Mirror {
    /// The name of the mirror that was built from this one on the same day, if there is one.
    fn name_of_next(&self) -> String {
        let metadata = self.metadata_key.rsplit('/').next().unwrap_or_default();
        format!("{}next", metadata.trim_end_matches("metadata.json"))
    }
}

/// A mirror, and the version that it shows.
#[derive(Clone)]
pub struct Served {
    mirror: Arc<Mirror>,
    view: TableView,
    answers: Arc<Mutex<BTreeMap<Audience, (Instant, Bytes)>>>,
}

/// A library, and whether it is [an old one](crate::old_spark).
pub type Audience = (Library, bool);

impl Served {
    fn new(mirror: Mirror, view: TableView) -> Self {
        Self { mirror: Arc::new(mirror), view, answers: Arc::default() }
    }

    /// An answer that is the same for all of its audience. It is made only if there is no recent one.
    pub async fn shared_answer(
        &self,
        audience: Audience,
        make: impl Future<Output = Result<Value>>,
    ) -> Result<Bytes> {
        let known = self.answers.lock().get(&audience).cloned();
        if let Some((_, answer)) = known.filter(|(made, _)| made.elapsed() < ANSWER_LASTS) {
            return Ok(answer);
        }
        let (made, answer) = (Instant::now(), Bytes::from(make.await?.to_string()));
        self.answers.lock().insert(audience, (made, answer.clone()));
        Ok(answer)
    }

    /// The answer to a load of the latest version, or to a commit. A stream may follow it.
    pub async fn response_to_follow(&self, library: Library) -> Result<Value> {
        if library != Library::Java || self.mirror.is_brief || self.mirror.history.is_empty() {
            return Ok(self.response(library));
        }
        let Mirror { lake_uri, history, .. } = &*self.mirror;
        let places = Places::note(&self.view, history).await?;
        let mut response = self.render(library, &places);
        if let Some(effect) = places.effect(&self.view, history) {
            let key = self.copy_of_metadata(effect).await?;
            response["metadata-location"] = format!("{lake_uri}{key}").into();
        }
        Ok(response)
    }

    /// Java keeps the metadata that it has if a load names the same file, and would miss new places.
    async fn copy_of_metadata(&self, effect: u64) -> Result<String> {
        let stem = self.mirror.metadata_key.trim_end_matches("metadata.json");
        let key = format!("{stem}{effect:016x}.metadata.json");
        self.copy_metadata_to(&key).await.map(|()| key)
    }

    /// ClickHouse reads the metadata from its file, and only finds one within the table's location.
    pub async fn move_into_its_location(&self, response: &mut Value) -> Result<()> {
        let name = self.mirror.metadata_key.rsplit('/').next().unwrap_or_default();
        let home = layout::home(self.view.table().id().into());
        let key = format!("{home}/{}metadata/{name}", layout::FOREIGN);
        self.copy_metadata_to(&key).await?;
        response["metadata-location"] = format!("{}{key}", self.mirror.lake_uri).into();
        Ok(())
    }

    async fn copy_metadata_to(&self, key: &str) -> Result<()> {
        let objects = self.view.table().lake().logs().objects();
        if objects.get(key, Some(0..1), Hedging::Normal).await?.is_none()
            && let Some(found) =
                objects.get(&self.mirror.metadata_key, None, Hedging::Normal).await?
        {
            objects.put(key, found.bytes, Hedging::Normal).await?;
        }
        Ok(())
    }

    /// Puts other metadata in the cache, and gives its URI.
    pub async fn store(&self, metadata: String) -> Result<String> {
        let (table, objects) = (self.view.table(), self.view.table().lake().logs().objects());
        let (folder, unique) = (layout::cache(table.id(), self.mirror.day), objects.env().random());
        let key = format!("{folder}{unique:016x}.metadata.json");
        objects.put(&key, metadata.into(), Hedging::Normal).await?;
        Ok(format!("{}{key}", self.mirror.lake_uri))
    }

    pub fn metadata(&self) -> Metadata<'_> {
        metadata_of(&self.view, self.mirror.day)
    }

    /// The answer to any other request.
    pub fn response(&self, library: Library) -> Value {
        self.render(library, &Places::default())
    }

    fn render(&self, library: Library, places: &Places) -> Value {
        let Mirror { lake_uri, metadata_key, schemas, history, bait, .. } = &*self.mirror;
        let (mut history, lost) = match library {
            Library::Java if !self.mirror.is_brief => places.show(&self.view, history),
            Library::PyIceberg => (history::without_narrow(history), Vec::new()),
            _ => (history.clone(), Vec::new()),
        };
        let bait = bait.as_ref().filter(|_| library == Library::PyIceberg);
        if let Some(((_, list_key), current)) = bait.zip(history.last_mut()) {
            current.list_key = Some(list_key.clone());
        }
        let mut metadata = self.metadata();
        if library == Library::Java {
            let now = metadata.lake.logs().objects().now_or_later();
            metadata.time = metadata.time.min(now + MOST_LOGGED_AHEAD);
        }
        let mut metadata = metadata.render(schemas, &history);
        if library == Library::Java && !self.mirror.is_brief {
            let is_signpost = |id| id == SIGNPOST.cast_unsigned();
            withhold_lists(&mut metadata, |id| is_signpost(id).then_some(SIGNPOST_FOR_SPARK));
        }
        metadata::add_lost_places(&mut metadata, &lost);
        if bait.is_some() {
            // So it looks for new rows in an overwrite's range before it sends that again.
            for key in RETRY_ISOLATIONS {
                metadata["properties"][key] = "serializable".into();
            }
        }
        json!({"metadata-location": format!("{lake_uri}{metadata_key}"), "metadata": metadata})
    }

    /// Only for a load, since DuckDB sends back all the properties of a table that it has just created.
    pub fn steer_duckdb(&self, metadata: &mut Value) {
        // A retry would send the same rows, and build on a snapshot that it has not read.
        metadata["properties"][RETRIES] = "0".into();
        // It puts a delete file beside its data file, which for an import is somebody else's folder.
        if self.mirror.chunks.iter().all(|chunk| chunk.oldest_import.is_none()) {
            MODES.into_iter().for_each(|key| metadata["properties"][key] = "merge-on-read".into());
        }
    }

    pub fn view(&self) -> &TableView {
        &self.view
    }

    pub fn version(&self) -> Version {
        self.mirror.version
    }

    pub fn history(&self) -> &[Snapshot] {
        &self.mirror.history
    }

    /// One of the schemas that a load shows. An engine that loads again sends a forgotten one whole.
    pub fn schema(&self, revision: u32) -> Result<Schema> {
        let found = self.mirror.schemas.iter().find(|schema| schema.schema_id == revision);
        found
            .cloned()
            .ok_or_else(|| Failure::Outdated(format!("the schema {revision} is forgotten")))
    }
}

pub fn metadata_of(view: &TableView, day: u64) -> Metadata<'_> {
    let (lake, table, definition) = (view.table().lake(), view.table().id(), view.definition());
    Metadata { lake, table, definition, version: view.version(), time: view.timestamp(), day }
}

/// A list of manifests that stops a scan, by one that is missing and whose name gives advice.
pub fn unreadable_list(advice: &str) -> Vec<u8> {
    encode::manifest_list("", (0, 0), &[&Manifest::missing(advice.to_owned())])
}

type Slot = Arc<tokio::sync::Mutex<Option<Served>>>;

/// The mirrors of a lake's tables.
pub struct Mirrors {
    latest: Mutex<LruCache<TableId, Slot>>,
    briefs: Briefs,
    transactions: Mutex<LruCache<TableId, Transactions>>,
    checked: Mutex<LruCache<TableId, Arc<Mutex<Checked>>>>,
    /// The day for which this server has stored each table's [origin].
    origins: Mutex<LruCache<TableId, u64>>,
    stored_ids: Arc<StoredIds>,
}

impl Mirrors {
    pub fn new() -> Self {
        Self {
            latest: Mutex::new(LruCache::new(TABLES_REMEMBERED)),
            briefs: Briefs::new(),
            transactions: Mutex::new(LruCache::new(TABLES_REMEMBERED)),
            checked: Mutex::new(LruCache::new(TABLES_REMEMBERED)),
            origins: Mutex::new(LruCache::new(TABLES_REMEMBERED)),
            stored_ids: StoredIds::new().into(),
        }
    }

    /// The version that was the latest when a request came (P5), or a later one.
    pub async fn latest(&self, needed: &TableView) -> Result<Served> {
        let (table, objects) = (needed.table(), needed.table().lake().logs().objects());
        let slot = self.latest.lock().get_or_insert(table.id(), Slot::default).clone();
        let (mut slot, view) = match slot.try_lock() {
            Ok(slot) => (slot, Some(needed.clone())),
            Err(_) => (objects.in_time(async { Ok(slot.lock().await) }).await?, None),
        };
        let day = layout::cache_day(objects.now());
        let suffices = |s: &Served| s.mirror.version >= needed.version() && s.mirror.day >= day;
        if let Some(served) = slot.clone().filter(suffices) {
            return Ok(served);
        }
        // Another server may have moved on, and its snapshots belong in the history too.
        let (found, _) =
            futures::join!(newer(table, slot.clone(), day), objects.prepare_to_write());
        let found = match (found?, self.briefs.just_before(needed)) {
            // The version that other engines were shown last begins the history, unless it has gone.
            (None, Some(shown)) => {
                self.build(Lineage::FromCreation, shown, day, "latest").await.ok()
            }
            (found, _) => found,
        };
        let served = match found {
            Some(served) if suffices(&served) => served,
            previous => {
                // After a wait, the newest version also serves all who are waiting behind.
                let last = previous.as_ref().map(|previous| previous.mirror.version);
                let view = match view.filter(|view| Some(view.version()) >= last) {
                    Some(view) => view,
                    None => table.view(Target::Latest).await?,
                };
                let lineage = previous.as_ref().map_or(Lineage::FromCreation, Lineage::After);
                self.build(lineage, view, day, "latest").await?
            }
        };
        Ok(slot.insert(served).clone())
    }

    /// Any version, with no history.
    pub async fn fixed(&self, view: TableView) -> Result<Served> {
        let day = layout::cache_day(view.table().lake().logs().objects().now());
        let name = format!("v{}", view.version());
        match stored(view.table(), day, &name).await?.filter(|it| it.time == view.timestamp()) {
            Some(mirror) => Ok(Served::new(mirror, view)),
            None => self.build(Lineage::Fixed, view, day, &name).await,
        }
    }

    async fn build(
        &self,
        lineage: Lineage<'_>,
        view: TableView,
        day: u64,
        name: &str,
    ) -> Result<Served> {
        let objects = view.table().lake().logs().objects().clone();
        objects.prepare_to_write().await?;
        let view = view.cached();
        let build = |lineage| build::mirror(lineage, &view, day, &self.stored_ids);
        let mirror = match build(lineage).await {
            // Cleanup has taken the previous version.
            Err(Failure::Lake(Error::Expired(_))) if matches!(lineage, Lineage::After(_)) => {
                build(Lineage::Unknown).await?
            }
            result => result?,
        };
        // A late put can bring back any earlier `latest`, so each must lead to the next.
        let mut names = vec![name.to_owned()];
        if let Lineage::After(previous) = lineage
            && previous.mirror.day == day
        {
            names.push(previous.mirror.name_of_next());
        }
        let (folder, bytes) = (layout::cache(view.table().id(), day), codec::encode(&mirror));
        // In turn, since a link alone would lead one server to a history that others do not find.
        for name in names {
            objects.put(&format!("{folder}{name}"), bytes.clone(), Hedging::Normal).await?;
        }
        Ok(Served::new(mirror, view))
    }
}

/// The later of `known` and what the bucket holds.
async fn newer(table: &Table, known: Option<Served>, day: u64) -> Result<Option<Served>> {
    let yesterday = async {
        match known.as_ref().is_some_and(|known| known.mirror.day >= day) {
            true => Ok(None),
            false => stored(table, day.saturating_sub(1), "latest").await,
        }
    };
    let (today, yesterday) = futures::try_join!(stored(table, day, "latest"), yesterday)?;
    let mirror = today.or(yesterday);
    let age = |mirror: &Mirror| (mirror.version, mirror.day);
    let known_age = known.as_ref().map(|known| age(&known.mirror));
    let Some(mut mirror) = mirror.filter(|mirror| Some(age(mirror)) > known_age) else {
        return Ok(known);
    };
    while let Some(next) = stored(table, mirror.day, &mirror.name_of_next()).await?
        && next.version > mirror.version
    {
        mirror = next;
    }
    match table.view(Target::Version(mirror.version)).await {
        Ok(view) if view.timestamp() != mirror.time => Ok(known),
        Ok(view) => Ok(Some(Served::new(mirror, view))),
        Err(Error::Expired(_) | Error::NotFound(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

async fn stored(table: &Table, day: u64, name: &str) -> Result<Option<Mirror>> {
    let objects: &Objects = table.lake().logs().objects();
    match objects.read::<Mirror>(&(layout::cache(table.id(), day) + name), Hedging::Normal).await {
        Ok(mirror) => Ok(mirror.filter(|mirror| mirror.lake_uri == table.lake().uri())),
        Err(Error::Corrupt { .. } | Error::Unsupported(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
