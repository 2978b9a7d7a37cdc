//! Builds the mirror of a version from the mirror of an earlier one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use ledgerline::{LiveFile, TableView, Time, Version};
use ledgerline_data::adopted::{Outline, constants, ids_agree};
use ledgerline_format::{FileId, IdSet, Location, RowId, layout};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::appends::Appends;
use super::chunks::{self, Chunk};
use super::encode::{self, Content, DeleteFile, Entry, Kind, Manifest, Owner};
use super::history::{self, Operation, Snapshot, SnapshotId, Span, Totals};
use super::partition;
use super::rows::Finder;
use super::uploads::{Uploads, joined};
use super::{Dead, Mirror, Served};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::format::Format;
use crate::properties::Properties;
use crate::schema::Schema;
use crate::spec::{Spec, fills_in, partition_of};
use crate::vector::Puffin;

const CHUNKS_AT_ONCE: usize = 128;
const FILES_AT_ONCE: usize = 64;

/// What comes before the snapshots of a new mirror.
#[derive(Clone, Copy)]
pub enum Lineage<'a> {
    /// Those of an earlier version, or of the same one on an earlier day.
    After(&'a Served),
    /// None, so they stand for every commit since the table was created.
    FromCreation,
    /// None, and the table's commits are not read.
    Unknown,
}

struct Builder {
    view: TableView,
    schema: Schema,
    spec: Spec,
    old: Arc<Mirror>,
    span: Span,
    appends: Appends,
    /// The files that the old mirror lacks.
    added: IdSet,
    dead: IdSet,
    /// The rows that have died since the old mirror, or stopped being dead.
    changed: IdSet,
    finder: Arc<Finder>,
    turns: Semaphore,
    uploads: Arc<Uploads>,
}

/// A file's dead rows, before any new deletes are written.
enum Found {
    /// Nothing needs writing.
    Known(Option<Dead>),
    Positions(IdSet),
}

/// A chunk, with what the snapshot needs to know of it.
struct Built {
    chunk: Chunk,
    dead: Vec<(FileId, Dead)>,
}

/// Its files are in the bucket once `uploads` has finished. It has no bookmarks or metadata file yet.
pub async fn mirror(
    lineage: Lineage<'_>,
    view: &TableView,
    uploads: &Arc<Uploads>,
    finder: &Arc<Finder>,
) -> Result<Mirror> {
    let schema = Schema::of(view.definition())?;
    let (before, old) = match lineage {
        Lineage::After(previous) => (Some(&previous.view), previous.mirror.clone()),
        Lineage::FromCreation | Lineage::Unknown => (None, Arc::default()),
    };
    let span = Span { after: old.version, through: view.version() };
    let appends = async {
        match lineage {
            Lineage::Unknown => Ok(Appends::UNKNOWN),
            _ => Ok(Appends::after(span.after, view).await?),
        }
    };
    let ((live, dead), (was_live, was_dead), appends) =
        try_join!(contents(Some(view)), contents(before), appends)?;
    let (added, changed, turns) =
        (&live - &was_live, &dead ^ was_dead, Semaphore::new(FILES_AT_ONCE));
    let builder = Arc::new(Builder {
        view: view.clone(),
        schema,
        spec: Spec::of(view.definition()),
        old,
        span,
        appends,
        added,
        dead,
        changed,
        finder: finder.clone(),
        turns,
        uploads: uploads.clone(),
    });

    let removed = was_live - &live;
    let mut next = Mirror { dead: builder.old.dead.clone(), ..Mirror::default() };
    let (built, appends) =
        try_join!(builder.chunks(&live, &removed, &mut next.chunks), builder.list_appends(),)?;
    for Built { chunk, dead } in built {
        next.dead.retain(|id, _| !chunk.files.contains(id));
        next.dead.extend(dead);
        next.chunks.push(chunk);
    }
    next.dead.retain(|id, _| live.contains(*id));
    next.chunks.sort_unstable_by_key(|chunk| *chunk.files.start());
    builder.finish(next, appends).await
}

fn totals(manifests: &[&Manifest]) -> Totals {
    let total = |content| {
        let live = manifests.iter().filter(|m| m.content() == content).map(|m| m.size());
        live.fold((0, 0), |sum, (files, rows)| (sum.0 + files, sum.1 + rows))
    };
    let ((data_files, rows), (delete_files, dead_rows)) =
        (total(Content::Data), total(Content::Deletes));
    Totals { data_files, rows, delete_files, dead_rows }
}

fn oldest_import(files: &[LiveFile]) -> Option<u32> {
    let imports = files.iter().filter(|live| matches!(live.file.location, Location::Imported(_)));
    imports.map(|live| live.file.revision).min()
}

/// The ids of the live files and of the rows that are dead or superseded.
async fn contents(view: Option<&TableView>) -> Result<(IdSet, IdSet)> {
    let Some(view) = view else { return Ok(Default::default()) };
    let (log, every_row) = (view.log_view(), [0..=RowId::MAX]);
    let (files, dead, superseded) =
        try_join!(log.ids(), log.dead_rows(&every_row), view.superseded_rows())?;
    Ok((files, dead | superseded))
}

impl Builder {
    /// Builds the chunks that have changed, and puts the others in `unchanged`.
    async fn chunks(
        self: &Arc<Self>,
        live: &IdSet,
        removed: &IdSet,
        unchanged: &mut Vec<Chunk>,
    ) -> Result<Vec<Built>> {
        let reusable = if self.old.day == self.uploads.day { &self.old.chunks[..] } else { &[] };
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
        let new = Vec::from_iter(files.iter().filter(|live| self.added.contains(live.id)).cloned());
        let found = try_join_all(files.iter().map(|live| self.dead_of(live)));
        let (found, ()) = try_join!(found, self.copy_out(&new))?;
        let dead = self.store_deletes(&files, found).await?;
        let (mut shown, mut deletes, mut is_same) = (Vec::new(), Vec::new(), true);
        for (live, dead) in files.iter().zip(&dead) {
            let is_shown = !matches!(dead, Some(Dead::All));
            is_same &= is_shown == self.was_shown(live.id);
            shown.extend(is_shown.then_some(live));
            if let Some(Dead::Some(file)) = dead {
                let path = format!("{}{}", self.view.table().lake().uri(), file.key);
                deletes.push((live, Entry::deletes(path, file, self.path(live))));
            }
        }
        let data = match old.filter(|_| is_same) {
            Some(old) => old.data.clone(),
            None => self.data_manifests(None, shown).await,
        };
        let deletes = self.manifests(self.kind(None, Content::Deletes), deletes).await;

        let lowest = files.iter().map(|live| live.first_row).min().unwrap_or_default();
        let highest = files.iter().map(|live| *live.row_range().end()).max().unwrap_or_default();
        let chunk = Chunk {
            files: ids.min().unwrap_or_default()..=ids.max().unwrap_or_default(),
            rows: lowest..=highest,
            oldest_import: oldest_import(&files),
            data,
            deletes,
        };
        let dead = files.iter().zip(dead).filter_map(|(live, dead)| Some((live.id, dead?)));
        Ok(Built { chunk, dead: dead.collect() })
    }

    /// Engines cannot read a file that lies within a segment.
    async fn copy_out(&self, files: &[LiveFile]) -> Result<()> {
        Ok(self.view.table().lake().copy_out(self.view.table().id(), files).await?)
    }

    /// The old mirror's deletes for a file if they still do, and otherwise its dead positions.
    async fn dead_of(&self, live: &LiveFile) -> Result<Found> {
        let is_whole = self.dead.range_cardinality(live.row_range()) == 0;
        if is_whole && !matches!(live.file.location, Location::Imported(_)) {
            return Ok(Found::Known(None));
        }
        let _turn = self.turns.acquire().await;
        if self.added.contains(live.id) {
            self.check_import(live).await?;
        } else if !self.finder.holds_any(&self.view, live, &self.changed).await? {
            match self.old.dead.get(&live.id) {
                Some(Dead::Some(_)) if self.old.day != self.uploads.day => {}
                old => return Ok(Found::Known(old.cloned())),
            }
        }
        if is_whole {
            return Ok(Found::Known(None));
        }
        let positions = self.finder.positions(&self.view, live, &self.dead).await?;
        Ok(match positions.len() {
            0 => Found::Known(None),
            all if all == live.file.rows => Found::Known(Some(Dead::All)),
            _ => Found::Positions(positions),
        })
    }

    /// Writes a position delete file for each file that needs new deletes, or one object of vectors.
    async fn store_deletes(
        &self,
        files: &[LiveFile],
        found: Vec<Found>,
    ) -> Result<Vec<Option<Dead>>> {
        let (shared_key, mut puffin) = (self.uploads.new_key("deletes.puffin"), Puffin::new());
        let mut dead = Vec::new();
        for (live, found) in files.iter().zip(found) {
            let positions = match found {
                Found::Known(known) => {
                    dead.push(known);
                    continue;
                }
                Found::Positions(positions) => positions,
            };
            let (path, rows) = (self.path(live), positions.len());
            dead.push(Some(Dead::Some(if self.uploads.format == Format::V3 {
                let vector = Some(puffin.push(&path, &positions).map_err(invalid)?);
                DeleteFile { key: shared_key.clone(), bytes: 0, rows, vector }
            } else {
                let encoded = encode::delete_file(&path, &positions).map_err(invalid)?;
                let (key, bytes) = (self.uploads.new_key("deletes.parquet"), encoded.len() as u64);
                self.uploads.start(&key, encoded).await;
                DeleteFile { key, bytes, rows, vector: None }
            })));
        }
        let mut vectors = Vec::from_iter(dead.iter_mut().filter_map(|dead| match dead {
            Some(Dead::Some(file)) if file.key == shared_key => Some(file),
            _ => None,
        }));
        if !vectors.is_empty() {
            let encoded = puffin.finish();
            vectors.iter_mut().for_each(|file| file.bytes = encoded.len() as u64);
            self.uploads.start(&shared_key, encoded).await;
        }
        Ok(dead)
    }

    /// Engines prefer a file's field ids to its names, and an imported file's may be another table's.
    async fn check_import(&self, live: &LiveFile) -> Result<()> {
        let (table, location) = (self.view.table(), &live.file.location);
        let Location::Imported(uri) = location else { return Ok(()) };
        let source = table.lake().source(table.id(), location)?;
        let (shape, outline) = (self.view.shape(), Outline::read(source, live.file.bytes).await?);
        if !ids_agree(shape, &live.file, outline.fields()) {
            return Err(unsupported(format!("engines would misread the field ids of {uri}")));
        }
        let lacking = constants(shape, &live.file, outline.fields());
        if !lacking
            .into_iter()
            .all(|column| fills_in(shape.definition(), &live.file.bounds, column))
        {
            return Err(unsupported(format!("engines would miss the partition values of {uri}")));
        }
        Ok(())
    }

    /// Stores the snapshot of the appends, unless there were none.
    async fn list_appends(self: &Arc<Self>) -> Result<Option<Snapshot>> {
        let (id, files) = (self.span.id_of_appends(), self.appends.known());
        let unknown = self.snapshot(id, Operation::Append, oldest_import(files));
        if files.is_empty() {
            return Ok(self.appends.files.is_none().then_some(unknown));
        }
        // A file that has left the table is no reason to refuse the whole load.
        let gone = Vec::from_iter(files.iter().filter(|it| !self.added.contains(it.id)).cloned());
        let checks = stream::iter(Vec::from_iter(gone.iter().map(|file| self.check_import(file))));
        let checks = checks.buffer_unordered(FILES_AT_ONCE).try_collect::<()>();
        if try_join!(checks, self.copy_out(&gone)).is_err() {
            return Ok(Some(unknown));
        }
        // Spark miscounts its place in a manifest that has other files beside the new ones.
        let manifests = (0..files.len()).step_by(chunks::MOST_FILES).map(|first| {
            let this = self.clone();
            joined::<_, Failure>(AbortOnDropHandle::new(tokio::spawn(async move {
                let files = this.appends.known()[first..].iter().take(chunks::MOST_FILES);
                Ok(this.data_manifests(Some(id), files.collect()).await)
            })))
        });
        let manifests = try_join_all(Vec::from_iter(manifests)).await?;
        let others = self.missing(None, Content::Data);
        let manifests = Vec::from_iter(manifests.iter().flatten().chain([&others]));
        Ok(Some(Snapshot { list_key: Some(self.list(id, &manifests).await), ..unknown }))
    }

    /// Stores the snapshot of all else that the commits did, unless they only appended.
    ///
    /// It owns no manifest, so an engine that looks in it for a conflict finds none, and leaves the
    /// log to judge by row. A scan of it, or of its changes, fails.
    async fn list_the_rest(&self) -> Option<Snapshot> {
        let (id, operation) = (self.span.id_of_the_rest(), self.appends.rest?);
        let missing =
            [Content::Data, Content::Deletes].map(|kind| self.missing(Some(self.version()), kind));
        let list_key = Some(self.list(id, &missing.each_ref()).await);
        Some(Snapshot {
            list_key,
            time: self.time_of_version(),
            ..self.snapshot(id, operation, None)
        })
    }

    /// A stream from the commit's very time starts at the newest snapshot of that time.
    fn time_of_version(&self) -> Time {
        self.view.timestamp() + Duration::from_millis(1)
    }

    fn missing(&self, owner: Owner, content: Content) -> Manifest {
        let folder = layout::cache(self.view.table().id(), self.uploads.day);
        Manifest::missing(folder + "this-snapshot-is-not-a-version", self.kind(owner, content))
    }

    /// Adds the snapshots to a mirror that has its chunks, and stores their lists.
    async fn finish(&self, mut next: Mirror, appends: Option<Snapshot>) -> Result<Mirror> {
        let (lake, definition) = (self.view.table().lake(), self.view.definition());
        let is_mapped = |oldest_import: Option<u32>| {
            oldest_import.is_none_or(|revision| revision >= definition.reads_from_revision)
        };
        let oldest_import = next.chunks.iter().filter_map(|chunk| chunk.oldest_import).min();
        if !is_mapped(oldest_import) {
            return Err(unsupported(
                "a column's name was reused after files were imported, and engines would misread them",
            ));
        }
        let chunks = next.chunks.iter().flat_map(|chunk| chunk.data.iter().chain(&chunk.deletes));
        let manifests = Vec::from_iter(chunks);
        if self.version() > 0 {
            let rest = self.list_the_rest().await;
            let version = Snapshot {
                list_key: Some(self.list(self.version(), &manifests).await),
                totals: Some(totals(&manifests)),
                time: self.time_of_version(),
                ..self.snapshot(self.version(), Operation::Append, oldest_import)
            };
            let new = appends.into_iter().chain(rest).chain([version]).collect();
            let usable =
                |it: &Snapshot| it.day + 1 >= self.uploads.day && is_mapped(it.oldest_import);
            next.history = history::extend(&self.old.history, new, usable);
        }
        let is_used = |id| next.history.iter().any(|snapshot| snapshot.revision == id);
        let schemas = self.old.schemas.iter().filter(|schema| is_used(schema.schema_id));
        let schemas = BTreeMap::from_iter(schemas.chain([&self.schema]).map(|s| (s.schema_id, s)));
        next.schemas = schemas.into_values().cloned().collect();

        let (lake_uri, version) = (lake.uri().to_owned(), self.version());
        let rows = next.chunks.iter().map(|chunk| chunk.rows.end() + 1);
        let next_row = rows.fold(self.old.next_row, RowId::max);
        let (day, format) = (self.uploads.day, self.uploads.format);
        Ok(Mirror { lake_uri, version, day, format, next_row, ..next })
    }

    /// One that has no list of manifests yet.
    fn snapshot(
        &self,
        id: SnapshotId,
        operation: Operation,
        oldest_import: Option<u32>,
    ) -> Snapshot {
        Snapshot {
            id,
            version: self.version(),
            time: self.view.timestamp(),
            day: self.uploads.day,
            revision: self.schema.schema_id,
            oldest_import,
            operation,
            list_key: None,
            totals: None,
            summary: Properties::new(),
        }
    }

    async fn list(&self, snapshot: SnapshotId, manifests: &[&Manifest]) -> String {
        self.uploads.list((snapshot, self.version()), manifests).await
    }

    fn kind(&self, owner: Owner, content: Content) -> Kind<'_> {
        Kind { format: self.uploads.format, schema: &self.schema, spec: &self.spec, content, owner }
    }

    async fn data_manifests(&self, owner: Owner, files: Vec<&LiveFile>) -> Vec<Manifest> {
        let entry = |live| (live, Entry::data(self.path(live), live, self.view.definition()));
        self.manifests(self.kind(owner, Content::Data), files.into_iter().map(entry).collect())
            .await
    }

    /// Stores the entries whose data files have a partition, and apart from them any others.
    async fn manifests(&self, kind: Kind<'_>, entries: Vec<(&LiveFile, Entry)>) -> Vec<Manifest> {
        let (mut split, mut rest, other) = (Vec::new(), Vec::new(), self.spec.for_the_rest());
        for (live, entry) in entries {
            let partition = partition_of(self.view.definition(), &live.file.bounds);
            match partition.filter(|it| partition::in_binary(&self.spec, it).is_some()) {
                Some(partition) => split.push(entry.within(partition)),
                None if other.is_some() => rest.push(entry),
                None => split.push(entry),
            }
        }
        let mut manifests = Vec::new();
        for (spec, entries) in [(Some(&self.spec), split), (other.as_ref(), rest)] {
            let Some(spec) = spec.filter(|_| !entries.is_empty()) else { continue };
            let key = self.uploads.new_key("manifest.avro");
            let (manifest, encoded) =
                Manifest::encode(key.clone(), Kind { spec, ..kind }, &entries);
            self.uploads.start(&key, encoded).await;
            manifests.push(manifest);
        }
        manifests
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
}
