//! Builds the mirror of a version from the mirror of an earlier one.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use ledgerline::{LiveFile, TableView, Version};
use ledgerline_format::{FileId, IdSet, Location, RowId, layout};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::chunks::{self, Chunk};
use super::encode::{self, Content, DeleteFile, Entry, Manifest, Status};
use super::metadata::Snapshot;
use super::rows::{StoredIds, positions};
use super::uploads::{Uploads, joined};
use super::{Dead, Mirror, Served, metadata_of};
use crate::failure::{Result, invalid, unsupported};
use crate::schema::Schema;

/// A rewrite fails if more snapshots than this are served while it runs.
const LONGEST_HISTORY: usize = 1000;
const CHUNKS_AT_ONCE: usize = 128;
const FILES_AT_ONCE: usize = 64;

struct Builder {
    view: TableView,
    schema: Schema,
    day: u64,
    old: Arc<Mirror>,
    /// The files that the old mirror lacks.
    added: IdSet,
    dead: IdSet,
    /// The rows that have died since the old mirror, or stopped being dead.
    changed: IdSet,
    stored_ids: Arc<StoredIds>,
    turns: Semaphore,
    uploads: Uploads,
}

/// A chunk, with what the snapshot needs to know of it.
struct Built {
    chunk: Chunk,
    dead: Vec<(FileId, Dead)>,
    /// The files whose last live rows have just died.
    emptied: Vec<LiveFile>,
}

pub async fn mirror(
    previous: Option<&Served>,
    view: &TableView,
    day: u64,
    stored_ids: &Arc<StoredIds>,
) -> Result<Mirror> {
    let schema = Schema::of(view.definition())?;
    let before = previous.map(|previous| &previous.view);
    let ((live, dead), (was_live, was_dead)) = try_join!(contents(Some(view)), contents(before))?;
    let old = previous.map(|previous| previous.mirror.clone()).unwrap_or_default();
    let (added, changed, turns) =
        (&live - &was_live, &dead ^ was_dead, Semaphore::new(FILES_AT_ONCE));
    let uploads = Uploads::new(view.table().lake().logs().objects().clone());
    let (view, stored_ids) = (view.clone(), stored_ids.clone());
    let builder = Arc::new(Builder {
        view,
        schema,
        day,
        old,
        added,
        dead,
        changed,
        stored_ids,
        turns,
        uploads,
    });

    let mut removed = was_live - &live;
    let mut next = Mirror { dead: builder.old.dead.clone(), ..Mirror::default() };
    let mut gone = Vec::new();
    for Built { chunk, dead, emptied } in builder.chunks(&live, &removed, &mut next.chunks).await? {
        next.dead.retain(|id, _| !chunk.files.contains(id));
        next.dead.extend(dead);
        next.chunks.push(chunk);
        gone.extend(emptied);
    }
    next.dead.retain(|id, _| live.contains(*id));
    next.chunks.sort_unstable_by_key(|chunk| *chunk.files.start());
    if let Some(before) = before {
        removed = removed.into_iter().filter(|id| builder.was_shown(*id)).collect();
        gone.extend(before.log_view().files_by_id(&removed).await?);
    }
    builder.finish(next, &gone).await
}

/// The ids of the live files and of the dead rows.
async fn contents(view: Option<&TableView>) -> Result<(IdSet, IdSet)> {
    let Some(view) = view.map(TableView::log_view) else { return Ok(Default::default()) };
    let every_row = [0..=RowId::MAX];
    Ok(try_join!(view.ids(), view.dead_rows(&every_row))?)
}

impl Builder {
    /// Builds the chunks that have changed, and puts the others in `unchanged`.
    async fn chunks(
        self: &Arc<Self>,
        live: &IdSet,
        removed: &IdSet,
        unchanged: &mut Vec<Chunk>,
    ) -> Result<Vec<Built>> {
        let reusable = if self.old.day == self.day { &self.old.chunks[..] } else { &[] };
        let (kept, fresh) = chunks::plan(reusable, live, &(&self.added | removed));
        let mut builds = Vec::from_iter(fresh.into_iter().map(|ids| (ids, None)));
        for chunk in kept {
            if self.changed.range_cardinality(chunk.rows.clone()) == 0 {
                unchanged.push(chunk.clone());
            } else {
                let mut ids = IdSet::new();
                ids.insert_range(chunk.files.clone());
                builds.push((ids & live, Some(chunk.clone())));
            }
        }
        // Decoding and encoding a whole table's files takes one core too long.
        let builds = builds.into_iter().map(|(ids, old)| self.clone().spawn_chunk(ids, old));
        stream::iter(Vec::from_iter(builds)).buffer_unordered(CHUNKS_AT_ONCE).try_collect().await
    }

    async fn spawn_chunk(self: Arc<Self>, ids: IdSet, old: Option<Chunk>) -> Result<Built> {
        let task = tokio::spawn(async move { self.chunk(ids, old.as_ref()).await });
        joined(AbortOnDropHandle::new(task)).await
    }

    /// `old` is the chunk that had exactly these files, if one did.
    async fn chunk(&self, ids: IdSet, old: Option<&Chunk>) -> Result<Built> {
        let files = self.view.log_view().files_by_id(&ids).await?;
        let dead = try_join_all(files.iter().map(|live| self.dead_of(live))).await?;
        let (mut shown, mut deletes, mut emptied) = (Vec::new(), Vec::new(), Vec::new());
        for (live, dead) in files.iter().zip(&dead) {
            match dead {
                Some(Dead::All) if self.was_shown(live.id) => emptied.push(live.clone()),
                Some(Dead::All) => {}
                _ => shown.push(live),
            }
            if let Some(Dead::Some(file)) = dead {
                let is_new = file.version == self.version();
                let status = if is_new { Status::Added } else { Status::Existing };
                let path = format!("{}{}", self.view.table().lake().uri(), file.key);
                deletes.push(Entry::deletes(status, path, file, self.path(live)));
            }
        }
        let is_same = emptied.is_empty() && shown.iter().all(|live| self.was_shown(live.id));
        let data = if let Some(old) = old.filter(|_| is_same) {
            old.data.clone()
        } else {
            let entries = shown.iter().map(|live| match self.was_shown(live.id) {
                true => self.entry((Status::Existing, self.old.version), live),
                false => self.entry((Status::Added, self.version()), live),
            });
            self.manifest(Content::Data, entries.collect()).await
        };
        let deletes = self.manifest(Content::Deletes, deletes).await;

        let lowest = files.iter().map(|live| live.first_row).min().unwrap_or_default();
        let highest = files.iter().map(|live| *live.row_range().end()).max().unwrap_or_default();
        let imports =
            files.iter().filter(|live| matches!(live.file.location, Location::Imported(_)));
        let chunk = Chunk {
            files: ids.min().unwrap_or_default()..=ids.max().unwrap_or_default(),
            rows: lowest..=highest,
            oldest_import: imports.map(|live| live.file.revision).min(),
            data,
            deletes,
        };
        let dead = files.iter().zip(dead).filter_map(|(live, dead)| Some((live.id, dead?)));
        Ok(Built { chunk, dead: dead.collect(), emptied })
    }

    /// Writes a file's deletes, unless the old mirror's still do.
    async fn dead_of(&self, live: &LiveFile) -> Result<Option<Dead>> {
        let is_whole = self.dead.range_cardinality(live.row_range()) == 0;
        if is_whole && !matches!(live.file.location, Location::Imported(_)) {
            return Ok(None);
        }
        let _turn = self.turns.acquire().await;
        let mut version = self.version();
        if self.added.contains(live.id) {
            self.check_import(live).await?;
        } else if !self.stored_ids.holds_any(&self.view, live, &self.changed).await? {
            match self.old.dead.get(&live.id) {
                Some(Dead::Some(old)) if self.old.day != self.day => version = old.version,
                old => return Ok(old.cloned()),
            }
        }
        if !self.stored_ids.holds_any(&self.view, live, &self.dead).await? {
            return Ok(None);
        }
        let Some(positions) = positions(&self.view, live, &self.dead).await? else {
            return Ok(Some(Dead::All));
        };
        let encoded = encode::delete_file(&self.path(live), &positions).map_err(invalid)?;
        let (key, bytes) = (self.new_key("deletes.parquet"), encoded.len() as u64);
        self.uploads.start(&key, encoded).await;
        Ok(Some(Dead::Some(DeleteFile { key, bytes, rows: positions.len() as u64, version })))
    }

    /// Engines prefer a file's field ids to its names, and an imported file's are another table's.
    async fn check_import(&self, live: &LiveFile) -> Result<()> {
        let (table, location) = (self.view.table(), &live.file.location);
        let Location::Imported(uri) = location else { return Ok(()) };
        let source = table.lake().source(table.id(), location)?;
        if ledgerline_data::has_field_ids(source, location, live.file.bytes).await? {
            return Err(unsupported(format!("engines would misread the field ids of {uri}")));
        }
        Ok(())
    }

    /// Adds the snapshot to a mirror that has its chunks, and stores its list and its metadata.
    async fn finish(&self, mut next: Mirror, gone: &[LiveFile]) -> Result<Mirror> {
        let (lake, definition) = (self.view.table().lake(), self.view.definition());
        let mut imports = next.chunks.iter().filter_map(|chunk| chunk.oldest_import);
        if imports.any(|revision| revision < definition.reads_from_revision) {
            return Err(unsupported(
                "a column's name was reused after files were imported, and engines would misread them",
            ));
        }
        let gone = gone.iter().map(|live| self.entry((Status::Deleted, self.version()), live));
        let gone = self.manifest(Content::Data, gone.collect()).await;
        let chunks = next.chunks.iter().flat_map(|chunk| chunk.data.iter().chain(&chunk.deletes));
        let manifests = Vec::from_iter(chunks.chain(&gone));
        let list = encode::manifest_list(lake.uri(), self.version(), &manifests);
        let only_appends = gone.is_none() && self.changed.is_empty();
        let snapshot = self.snapshot(&manifests, only_appends);
        let list_key = snapshot.list_key.clone();

        let recent = self.old.history.iter().rev().take(LONGEST_HISTORY - 1).rev();
        next.history.extend(recent.filter(|older| older.day + 1 >= self.day).cloned());
        next.history.extend(Some(snapshot).filter(|snapshot| snapshot.version > 0));
        let is_used = |id| next.history.iter().any(|snapshot| snapshot.revision == id);
        let schemas = self.old.schemas.iter().filter(|schema| is_used(schema.schema_id));
        let schemas = BTreeMap::from_iter(schemas.chain([&self.schema]).map(|s| (s.schema_id, s)));
        next.schemas = schemas.into_values().cloned().collect();

        let metadata = metadata_of(&self.view, self.day).render(&next.schemas, &next.history);
        let (metadata_key, metadata) = (self.new_key("metadata.json"), metadata.to_string());
        self.uploads.start(&list_key, list).await;
        self.uploads.start(&metadata_key, metadata.into_bytes()).await;
        self.uploads.finish().await?;
        let (lake_uri, version) = (lake.uri().to_owned(), self.version());
        Ok(Mirror { lake_uri, version, day: self.day, metadata_key, ..next })
    }

    fn snapshot(&self, manifests: &[&Manifest], only_appends: bool) -> Snapshot {
        let total = |content| {
            let live = manifests.iter().filter(|m| m.content() == content).map(|m| m.live());
            live.fold((0, 0), |sum, (files, rows)| (sum.0 + files, sum.1 + rows))
        };
        let (data_files, rows) = total(Content::Data);
        let (delete_files, dead_rows) = total(Content::Deletes);
        Snapshot {
            version: self.version(),
            parent: self.old.history.last().map(|parent| parent.version),
            time: self.view.timestamp(),
            day: self.day,
            revision: self.schema.schema_id,
            only_appends,
            list_key: self.new_key("list.avro"),
            data_files,
            rows,
            delete_files,
            dead_rows,
        }
    }

    async fn manifest(&self, content: Content, entries: Vec<Entry>) -> Option<Manifest> {
        if entries.is_empty() {
            return None;
        }
        let key = self.new_key("manifest.avro");
        let (manifest, encoded) =
            Manifest::encode(key.clone(), self.version(), &self.schema, content, &entries);
        self.uploads.start(&key, encoded).await;
        Some(manifest)
    }

    fn entry(&self, since: (Status, Version), live: &LiveFile) -> Entry {
        Entry::data(since, self.path(live), &live.file, self.view.definition())
    }

    /// Whether the old mirror listed a file that one of the two versions has.
    fn was_shown(&self, id: FileId) -> bool {
        !self.added.contains(id) && !matches!(self.old.dead.get(&id), Some(Dead::All))
    }

    fn version(&self) -> Version {
        self.view.version()
    }

    fn path(&self, live: &LiveFile) -> String {
        self.view.table().lake().path(self.view.table().id(), &live.file.location)
    }

    fn new_key(&self, suffix: &str) -> String {
        let table = self.view.table();
        let unique = table.lake().logs().objects().env().random();
        format!("{}{unique:016x}.{suffix}", layout::cache(table.id(), self.day))
    }
}
