//! Builds the mirror of a version from the mirror of an earlier one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use ledgerline::{LiveFile, TableView, Version};
use ledgerline_format::{FileId, IdSet, Location, RowId, layout};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::appends::{Appends, Run};
use super::chunks::{self, Chunk};
use super::copies::{self, Copies};
use super::encode::{self, Content, DeleteFile, Entry, Manifest, Status};
use super::history::{self, Operation, Snapshot, SnapshotId, Span, Totals};
use super::rows::{StoredIds, positions};
use super::uploads::{Uploads, joined};
use super::{Dead, Mirror, Served, metadata_of};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::properties::has_full_metrics;
use crate::schema::Schema;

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
    /// The same, but it reuses the files of a later version that has the same definition.
    Beside(&'a Served),
}

struct Builder {
    view: TableView,
    schema: Schema,
    day: u64,
    old: Arc<Mirror>,
    span: Span,
    appends: Appends,
    /// The ids of the files in `appends`.
    appended: IdSet,
    /// The files that the old mirror lacks, or shows at another path.
    added: IdSet,
    /// Those of the live files, and of the files in `appends`.
    copies: Copies,
    /// Whether the old mirror's manifests are of today, and say what new ones would.
    reuses_manifests: bool,
    /// Whether engines can still read the old mirror's snapshots.
    keeps_history: bool,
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
    lineage: Lineage<'_>,
    view: &TableView,
    day: u64,
    stored_ids: &Arc<StoredIds>,
) -> Result<Mirror> {
    let schema = Schema::of(view.definition())?;
    let (before, old) = match lineage {
        Lineage::After(previous) => (Some(&previous.view), previous.mirror.clone()),
        Lineage::Beside(later) => {
            let Mirror { day, chunks, dead, copies, .. } = &*later.mirror;
            let (chunks, dead, copies) = (chunks.clone(), dead.clone(), copies.clone());
            let files = Mirror { day: *day, chunks, dead, copies, ..Mirror::default() };
            (Some(&later.view), Arc::new(files))
        }
        Lineage::FromCreation | Lineage::Unknown => (None, Arc::default()),
    };
    let span = Span { after: old.version, through: view.version() };
    let appends = async {
        match lineage {
            Lineage::Unknown | Lineage::Beside(_) => Ok(Appends::UNKNOWN),
            _ => Ok(Appends::after(before, view).await?),
        }
    };
    let ((live, dead), (was_live, was_dead), mut appends) =
        try_join!(contents(Some(view)), contents(before), appends)?;
    let (then, now) = (before.map(TableView::definition), view.definition());
    let carries_over = then.is_some_and(|then| copies::carry_over(then, now));
    let known = carries_over.then_some((&*old, &was_live));
    let copies = find_copies(view, day, known, &live, &mut appends).await?;
    // A file that is shown at another path has been replaced, as if by a compaction.
    let moved = copies.keys().chain(old.copies.keys()).copied();
    let moved = moved.filter(|id| copies.get(id) != old.copies.get(id));
    let moved = IdSet::from_iter(moved) & &live & &was_live;
    appends.rest = appends.rest.max((!moved.is_empty()).then_some(Operation::Replace));
    let (added, mut removed) = ((&live - &was_live) | &moved, (was_live - &live) | moved);
    // Bounds are as wide as their column, and engines read them by its present type.
    let reuses_manifests = old.day == day
        && then.is_some_and(|then| {
            then.fields == now.fields && has_full_metrics(then) == has_full_metrics(now)
        });
    let (changed, turns) = (&dead ^ was_dead, Semaphore::new(FILES_AT_ONCE));
    let uploads = Uploads::new(view.table().lake().logs().objects().clone());
    let (view, stored_ids) = (view.clone(), stored_ids.clone());
    let builder = Arc::new(Builder {
        view,
        schema,
        day,
        old,
        span,
        appended: appends.ids(),
        appends,
        added,
        copies,
        reuses_manifests,
        keeps_history: carries_over,
        dead,
        changed,
        stored_ids,
        turns,
        uploads,
    });

    let mut next = Mirror {
        dead: builder.old.dead.clone(),
        copies: builder.copies.clone(),
        ..Mirror::default()
    };
    let (built, appends) =
        try_join!(builder.chunks(&live, &removed, &mut next.chunks), builder.list_appends())?;
    let short_lived = builder.appends.known().iter().filter(|file| !live.contains(file.id));
    let mut gone = Vec::from_iter(short_lived.cloned());
    for Built { chunk, dead, emptied } in built {
        next.dead.retain(|id, _| !chunk.files.contains(id));
        next.dead.extend(dead);
        next.chunks.push(chunk);
        gone.extend(emptied);
    }
    next.dead.retain(|id, _| live.contains(*id));
    next.copies.retain(|id, _| live.contains(*id));
    next.chunks.sort_unstable_by_key(|chunk| *chunk.files.start());
    let deleted = (Status::Deleted, span.id_of_the_rest());
    let mut gone = Vec::from_iter(gone.iter().map(|live| builder.entry(deleted, live)));
    if let Some(before) = before {
        let old = &builder.old;
        removed =
            removed.iter().filter(|id| !matches!(old.dead.get(id), Some(Dead::All))).collect();
        for live in before.log_view().files_by_id(&removed).await? {
            let place = builder.place(&live, &old.copies);
            gone.push(Entry::data(deleted, place, &live.file, now));
        }
    }
    builder.finish(next, appends, gone).await
}

/// The copies of the live files and of the appended. `known` is a mirror whose copies still do, with
/// its files.
async fn find_copies(
    view: &TableView,
    day: u64,
    known: Option<(&Mirror, &IdSet)>,
    live: &IdSet,
    appends: &mut Appends,
) -> Result<Copies> {
    let (mut copies, mut unseen) = (Copies::new(), live.clone());
    if let Some((old, was_live)) = known {
        unseen -= was_live;
        copies.extend(old.copies.clone().into_iter().filter(|(id, _)| live.contains(*id)));
        // They are looked for again each day, in case the cache was emptied.
        if old.day != day {
            unseen.extend(std::mem::take(&mut copies).into_keys());
        }
    }
    copies.extend(copies::of_live(view, &unseen).await?);
    // A file that has left the table is no reason to refuse the whole load.
    let gone = Vec::from_iter(appends.known().iter().filter(|it| !live.contains(it.id)).cloned());
    match copies::of_files(view, &gone).await {
        Ok(more) => copies.extend(more),
        Err(_) => appends.files = None,
    }
    Ok(copies)
}

fn totals(manifests: &[&Manifest]) -> Totals {
    let total = |content| {
        let live = manifests.iter().filter(|m| m.content() == content).map(|m| m.live());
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
        let reusable = if self.reuses_manifests { &self.old.chunks[..] } else { &[] };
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
                Some(Dead::All) if self.was_listed(live.id) => emptied.push(live.clone()),
                Some(Dead::All) => {}
                _ => shown.push(live),
            }
            if let Some(Dead::Some(file)) = dead {
                let status = self.status(file.version > self.span.after);
                let path = format!("{}{}", self.view.table().lake().uri(), file.key);
                deletes.push(Entry::deletes(status, path, file, self.path(live)));
            }
        }
        let rest = self.span.id_of_the_rest();
        let is_same = emptied.is_empty() && shown.iter().all(|live| self.was_shown(live.id));
        let data = if let Some(old) = old.filter(|_| is_same) {
            old.data.clone()
        } else {
            let entries =
                shown.iter().map(|live| self.entry(self.status(!self.was_listed(live.id)), live));
            self.manifest(rest, Content::Data, entries.collect()).await
        };
        let deletes = self.manifest(rest, Content::Deletes, deletes).await;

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
        Ok(Built { chunk, dead: dead.collect(), emptied })
    }

    /// Writes a file's deletes, unless the old mirror's still do.
    async fn dead_of(&self, live: &LiveFile) -> Result<Option<Dead>> {
        let is_whole = self.dead.range_cardinality(live.row_range()) == 0;
        if is_whole {
            return Ok(None);
        }
        let _turn = self.turns.acquire().await;
        let mut version = self.version();
        if !self.added.contains(live.id)
            && !self.stored_ids.holds_any(&self.view, live, &self.changed).await?
        {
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

    /// Stores the snapshots of the appends.
    async fn list_appends(self: &Arc<Self>) -> Result<Vec<Snapshot>> {
        if self.appends.files.is_none() {
            return Ok(vec![self.snapshot(self.span.id_of_appends(), Operation::Append, None)]);
        }
        let room = history::room_for_appends(&self.old.history);
        let runs = self.appends.runs(self.span, room).into_iter();
        try_join_all(runs.map(|run| self.list_run(run))).await
    }

    async fn list_run(self: &Arc<Self>, Run { span, time, files }: Run) -> Result<Snapshot> {
        let (id, end) = (span.id_of_appends(), files.end);
        let oldest_import = oldest_import(&self.appends.known()[files.clone()]);
        let snapshot = Snapshot { time, ..self.snapshot(id, Operation::Append, oldest_import) };
        // Spark miscounts its place in a manifest that has other files beside the new ones.
        let manifests = files.step_by(chunks::MOST_FILES).map(|first| {
            let this = self.clone();
            joined::<_, Failure>(AbortOnDropHandle::new(tokio::spawn(async move {
                let files = this.appends.known()[first..end].iter().take(chunks::MOST_FILES);
                let entries = files.map(|live| this.entry((Status::Added, id), live));
                Ok(this.manifest(id, Content::Data, entries.collect()).await)
            })))
        });
        let manifests = try_join_all(Vec::from_iter(manifests)).await?;
        let folder = layout::cache(self.view.table().id(), self.day);
        let others = Manifest::missing(folder + "this-snapshot-is-not-a-version");
        let manifests = Vec::from_iter(manifests.iter().flatten().chain([&others]));
        Ok(Snapshot { list_key: Some(self.list(id, &manifests).await), ..snapshot })
    }

    /// Adds the snapshots to a mirror that has its chunks, and stores its list and its metadata.
    async fn finish(
        &self,
        mut next: Mirror,
        appends: Vec<Snapshot>,
        gone: Vec<Entry>,
    ) -> Result<Mirror> {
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
        let rest = self.span.id_of_the_rest();
        let gone = self.manifest(rest, Content::Data, gone).await;
        let dropped = self.manifest(rest, Content::Deletes, self.dropped_deletes(&next)).await;
        let chunks = next.chunks.iter().flat_map(|chunk| chunk.data.iter().chain(&chunk.deletes));
        let manifests = Vec::from_iter(chunks.chain(&gone).chain(&dropped));
        let list_key = self.list(self.version(), &manifests).await;

        if self.version() > 0 {
            let listed = |id, operation| Snapshot {
                list_key: Some(list_key.clone()),
                // A stream from the commit's very time starts at the newest snapshot of that time.
                time: self.view.timestamp() + Duration::from_millis(1),
                ..self.snapshot(id, operation, oldest_import)
            };
            let mut rest = self.appends.rest.map(|operation| listed(rest, operation));
            if let Some(rest) = &mut rest
                && let Some(mark) = self.mark_of_restore().await?
            {
                rest.list_key =
                    Some(self.list(rest.id, &[&manifests[..], &[&mark]].concat()).await);
            }
            let totals = Some(totals(&manifests));
            let version = Snapshot { totals, ..listed(self.version(), Operation::Append) };
            let new = appends.into_iter().chain(rest).chain([version]).collect();
            let usable = |it: &Snapshot| {
                let is_readable = self.keeps_history || it.version > self.span.after;
                is_readable && it.day + 1 >= self.day && is_mapped(it.oldest_import)
            };
            next.history = history::extend(&self.old.history, new, usable);
        }
        let is_used = |id| next.history.iter().any(|snapshot| snapshot.revision == id);
        let schemas = self.old.schemas.iter().filter(|schema| is_used(schema.schema_id));
        let schemas = BTreeMap::from_iter(schemas.chain([&self.schema]).map(|s| (s.schema_id, s)));
        next.schemas = schemas.into_values().cloned().collect();

        let metadata = metadata_of(&self.view, self.day).render(&next.schemas, &next.history);
        let (metadata_key, metadata) = (self.new_key("metadata.json"), metadata.to_string());
        self.uploads.start(&metadata_key, metadata.into_bytes()).await;
        self.uploads.finish().await?;
        let (lake_uri, version) = (lake.uri().to_owned(), self.version());
        Ok(Mirror { lake_uri, version, day: self.day, metadata_key, list_key, ..next })
    }

    /// If the table was restored since the old mirror: a new delete file, which deletes no row.
    ///
    /// Iceberg cannot say that dead rows are back, so an engine would move a rewrite past the
    /// restore and take rows that it never read. It does look for new deletes, and then gives up.
    async fn mark_of_restore(&self) -> Result<Option<Manifest>> {
        let (lake, Span { after, through }) = (self.view.table().lake(), self.span);
        if after == 0 || self.appends.rest != Some(Operation::Overwrite) {
            return Ok(None);
        }
        let head = lake.logs().settled(&lake.logs().log(self.view.table().id())).await?;
        if head.state.table.restores.range(after + 1..=through).next().is_none() {
            return Ok(None);
        }
        let encoded = encode::delete_file("/no-file", &[0]).map_err(invalid)?;
        let (key, bytes) = (self.new_key("the-table-was-restored.parquet"), encoded.len() as u64);
        self.uploads.start(&key, encoded).await;
        let path = format!("{}{key}", lake.uri());
        let file = DeleteFile { key, bytes, rows: 1, version: through };
        let entry = Entry::deletes(self.status(true), path, &file, String::new()).of_any_file();
        Ok(self.manifest(self.span.id_of_the_rest(), Content::Deletes, vec![entry]).await)
    }

    /// The old mirror's delete files that have no successor, unless only compaction has taken them.
    ///
    /// Spark's changelog takes every row of a removed file for newly deleted. These tell it that
    /// some were dead already, and it then gives up, as it does on any table of Iceberg's.
    fn dropped_deletes(&self, next: &Mirror) -> Vec<Entry> {
        if self.appends.rest <= Some(Operation::Replace) {
            return Vec::new();
        }
        let deleted = (Status::Deleted, self.span.id_of_the_rest());
        let dropped = self.old.dead.iter().filter_map(|(id, dead)| match dead {
            Dead::Some(file) if !matches!(next.dead.get(id), Some(Dead::Some(_))) => Some(file),
            _ => None,
        });
        let path = |file: &DeleteFile| format!("{}{}", self.old.lake_uri, file.key);
        dropped.map(|file| Entry::deletes(deleted, path(file), file, "/gone".into())).collect()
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
            day: self.day,
            revision: self.schema.schema_id,
            oldest_import,
            operation,
            list_key: None,
            totals: None,
        }
    }

    /// Stores a list of manifests, and gives its key.
    async fn list(&self, snapshot: SnapshotId, manifests: &[&Manifest]) -> String {
        let (key, lake) = (self.new_key("list.avro"), self.view.table().lake());
        let list = encode::manifest_list(lake.uri(), (snapshot, self.version()), manifests);
        self.uploads.start(&key, list).await;
        key
    }

    async fn manifest(
        &self,
        snapshot: SnapshotId,
        content: Content,
        entries: Vec<Entry>,
    ) -> Option<Manifest> {
        if entries.is_empty() {
            return None;
        }
        let (key, added_by) = (self.new_key("manifest.avro"), (snapshot, self.version()));
        let (manifest, encoded) =
            Manifest::encode(key.clone(), added_by, &self.schema, content, &entries);
        self.uploads.start(&key, encoded).await;
        Some(manifest)
    }

    /// That of an entry in a chunk's manifest.
    fn status(&self, is_new: bool) -> (Status, SnapshotId) {
        match is_new {
            true => (Status::Added, self.span.id_of_the_rest()),
            false => (Status::Existing, self.span.after),
        }
    }

    fn entry(&self, since: (Status, SnapshotId), live: &LiveFile) -> Entry {
        Entry::data(since, self.place(live, &self.copies), &live.file, self.view.definition())
    }

    /// Whether the old mirror listed a file that one of the two versions has.
    fn was_shown(&self, id: FileId) -> bool {
        !self.added.contains(id) && !matches!(self.old.dead.get(&id), Some(Dead::All))
    }

    /// Whether the old mirror listed it, or the snapshot of the appends does.
    fn was_listed(&self, id: FileId) -> bool {
        self.was_shown(id) || self.appended.contains(id)
    }

    fn version(&self) -> Version {
        self.view.version()
    }

    fn path(&self, live: &LiveFile) -> String {
        self.place(live, &self.copies).0
    }

    /// Where engines read a file's rows, and the length of what lies there.
    fn place(&self, live: &LiveFile, copies: &Copies) -> (String, u64) {
        let (lake, table) = (self.view.table().lake(), self.view.table().id());
        match copies.get(&live.id) {
            Some(copy) => (format!("{}{}", lake.uri(), copy.key), copy.bytes),
            None => (lake.path(table, &live.file.location), live.file.bytes),
        }
    }

    fn new_key(&self, suffix: &str) -> String {
        let table = self.view.table();
        let unique = table.lake().logs().objects().env().random();
        format!("{}{unique:016x}.{suffix}", layout::cache(table.id(), self.day))
    }
}
