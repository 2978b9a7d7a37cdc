//! Builds the mirror of a version from the mirror of an earlier one.

mod forms;
mod snapshots;

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use ledgerline::{Definition, LiveFile, TableView, Version};
use ledgerline_format::{ColumnId, FileId, IdSet, Location, RowId, layout};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use self::forms::{Finder, Forms};
use super::appends::Appends;
use super::buckets::{self, Partition};
use super::bundles::{self, Bundles};
use super::chunks::{self, Chunk};
use super::copies::{self, Copies};
use super::encode::{self, Content, DeleteFile, Entry, Manifest, Status};
use super::history::{self, Operation, SnapshotId, Span};
use super::rows::{StoredIds, positions};
use super::uploads::{Uploads, joined};
use super::{Dead, Mirror, Served};
use crate::beside_nulls::BesideNulls;
use crate::failure::{Result, invalid};
use crate::properties::has_full_metrics;
use crate::schema::{Schema, keeps_forms, widened};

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
    /// The same, for a version that was named, through which nobody writes.
    Fixed,
    /// The same, with all its files in this folder, which outlasts the day, and perhaps a folder for
    /// copies of the data files.
    Exported(&'a str, Option<&'a str>),
    /// The last few of an earlier [brief](super::brief) mirror, if there is one.
    Briefly(Option<&'a Served>),
    /// None, but it reuses the files of a brief mirror of any version that has the same definition.
    Beside(&'a Served),
}

impl Lineage<'_> {
    fn is_brief(self) -> bool {
        matches!(self, Self::Briefly(_) | Self::Beside(_))
    }

    fn beside_nulls(self, definition: &Definition) -> BesideNulls {
        match self {
            Self::After(_) | Self::FromCreation | Self::Unknown => {
                BesideNulls::for_spark(definition)
            }
            Self::Fixed | Self::Exported(..) | Self::Briefly(_) | Self::Beside(_) => {
                BesideNulls::All
            }
        }
    }
}

struct Builder {
    view: TableView,
    schema: Schema,
    day: u64,
    /// Where its files go.
    folder: String,
    old: Arc<Mirror>,
    span: Span,
    appends: Appends,
    /// The ids of the files in `appends`.
    appended: IdSet,
    /// The files that the old mirror lacks, or shows at another path.
    added: IdSet,
    /// Those of the live files, and of the files in `appends`.
    copies: Copies,
    bundles: Bundles,
    is_brief: bool,
    beside_nulls: BesideNulls,
    /// Whether the old mirror's manifests are of today, and say what new ones would.
    reuses_manifests: bool,
    /// Whether engines can still read the old mirror's snapshots.
    keeps_history: bool,
    /// The fields that have become `int64` or `float64` since.
    widened: Vec<ColumnId>,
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
        Lineage::After(previous) | Lineage::Briefly(Some(previous)) => {
            (Some(&previous.view), previous.mirror.clone())
        }
        Lineage::Beside(later) => {
            let Mirror { day, names_shown_keys, .. } = *later.mirror;
            let Mirror { chunks, dead, copies, bundles, .. } = &*later.mirror;
            let (chunks, dead) = (chunks.clone(), dead.clone());
            let files = Mirror { day, chunks, dead, names_shown_keys, ..Mirror::default() };
            let files = Mirror { copies: copies.clone(), bundles: bundles.clone(), ..files };
            (Some(&later.view), Arc::new(files))
        }
        Lineage::FromCreation
        | Lineage::Unknown
        | Lineage::Fixed
        | Lineage::Exported(..)
        | Lineage::Briefly(None) => (None, Arc::default()),
    };
    let span = Span { table: view.table().id(), after: old.version, through: view.version() };
    let appends = async {
        match lineage {
            Lineage::After(_) | Lineage::FromCreation => {
                Ok(Appends::after(before, view, history::room_for_appends(&old.history)).await?)
            }
            _ => Ok(Appends::UNKNOWN),
        }
    };
    let ((files, had), mut appends) =
        try_join!(async { try_join!(ids(Some(view)), ids(before)) }, appends)?;
    let (then, now) = (before.map(TableView::definition), view.definition());
    let carries_over = then.is_some_and(|then| copies::carry_over(then, now));
    let needs_the_same =
        carries_over && old.names_shown_keys && then.is_some_and(|then| keeps_forms(then, now));
    let uploads = Uploads::new(view.table().lake().logs().objects().clone());
    let folder = match lineage {
        Lineage::Exported(folder, _) => folder.to_owned(),
        _ => layout::cache(view.table().id(), day),
    };
    let finder =
        Finder { view, day, folder: &folder, uploads: &uploads, is_rewritten: !lineage.is_brief() };
    let (Forms { mut copies, bundles }, dead, was_dead) = try_join!(
        finder.find(needs_the_same.then_some((&*old, &had)), &files, &mut appends),
        dead_rows(Some(view)),
        dead_rows(before)
    )?;
    if let Lineage::Exported(_, Some(data)) = lineage {
        super::export::copy_files(view, data, &mut copies, &bundles).await?;
    }
    let live = bundles::ids_shown(files.clone(), &bundles);
    let was_live = bundles::ids_shown(had.clone(), &old.bundles);
    // A file that is shown at another path has been replaced, as if by a compaction.
    let moved = copies.keys().chain(old.copies.keys()).copied();
    let moved = moved.filter(|id| copies.get(id) != old.copies.get(id));
    let moved = IdSet::from_iter(moved) & &live & &was_live;
    let (added, mut removed) = ((&live - &was_live) | &moved, (was_live - &live) | moved);
    let has_moved = !added.is_disjoint(&had) || !removed.is_disjoint(&files);
    appends.rest = appends.rest.max(has_moved.then_some(Operation::Replace));
    let beside_nulls = lineage.beside_nulls(now);
    // Bounds are as wide as their column, and engines read them by its present type.
    let reuses_manifests = old.day == day
        && old.names_shown_keys
        && old.beside_nulls == beside_nulls
        && then.is_some_and(|then| {
            then.fields == now.fields && has_full_metrics(then) == has_full_metrics(now)
        });
    let widened = then.map(|then| widened(then, now)).unwrap_or_default();
    let (changed, turns) = (&dead ^ was_dead, Semaphore::new(FILES_AT_ONCE));
    let (view, stored_ids) = (view.clone(), stored_ids.clone());
    let builder = Arc::new(Builder {
        view,
        schema,
        day,
        folder,
        old,
        span,
        appended: appends.ids(),
        appends,
        added,
        copies,
        bundles,
        is_brief: lineage.is_brief(),
        beside_nulls,
        reuses_manifests,
        keeps_history: carries_over,
        widened,
        dead,
        changed,
        stored_ids,
        turns,
        uploads,
    });

    let mut next = Mirror {
        dead: builder.old.dead.clone(),
        copies: builder.copies.clone(),
        bundles: builder.bundles.clone(),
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
    next.bundles.retain(|id, _| live.contains(*id));
    next.chunks.sort_unstable_by_key(|chunk| *chunk.files.start());
    if let Lineage::Exported(..) = lineage {
        return builder.finish_alone(next).await;
    } else if builder.is_brief {
        return builder.finish_briefly(next, appends).await;
    }
    let deleted = (Status::Deleted, span.id_of_the_rest());
    let mut gone = Vec::from_iter(gone.iter().map(|live| builder.entry(deleted, live)));
    if let Some(before) = before {
        let old = &builder.old;
        removed =
            removed.iter().filter(|id| !matches!(old.dead.get(id), Some(Dead::All))).collect();
        for live in bundles::files_shown(before, &removed, &old.bundles).await? {
            let place = builder.place(&live, &old.copies);
            let entry = Entry::data(deleted, place, &live.file, now, &builder.beside_nulls);
            gone.push(entry.within(builder.partition(&live)));
        }
    }
    builder.finish(next, appends, gone).await
}

fn oldest_import(files: &[LiveFile]) -> Option<u32> {
    let imports = files.iter().filter(|live| matches!(live.file.location, Location::Imported(_)));
    imports.map(|live| live.file.revision).min()
}

async fn ids(view: Option<&TableView>) -> Result<IdSet> {
    let Some(view) = view else { return Ok(IdSet::new()) };
    Ok(view.log_view().ids().await?)
}

/// The ids of the rows that are dead or superseded.
async fn dead_rows(view: Option<&TableView>) -> Result<IdSet> {
    let Some(view) = view else { return Ok(IdSet::new()) };
    let every_row = [0..=RowId::MAX];
    let (dead, superseded) =
        try_join!(view.log_view().dead_rows(&every_row), view.superseded_rows())?;
    Ok(dead | superseded)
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
        let files = bundles::files_shown(&self.view, &ids, &self.bundles).await?;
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
                let entry = Entry::deletes(status, path, file, self.path(live));
                deletes.push(entry.within(self.partition(live)));
            }
        }
        let rest = self.span.id_of_the_rest();
        let is_same = emptied.is_empty() && shown.iter().all(|live| self.was_shown(live.id));
        let data = if let Some(old) = old.filter(|_| is_same) {
            old.data.clone()
        } else {
            let entries =
                shown.iter().map(|live| self.entry(self.status(!self.was_listed(live.id)), live));
            self.manifests(rest, Content::Data, entries.collect()).await
        };
        let deletes = self.manifests(rest, Content::Deletes, deletes).await;

        let lowest = files.iter().map(|live| live.first_row).min().unwrap_or_default();
        let highest = files.iter().map(|live| *live.row_range().end()).max().unwrap_or_default();
        let chunk = Chunk {
            files: ids.min().unwrap_or_default()..=ids.max().unwrap_or_default(),
            rows: lowest..=highest,
            oldest_import: oldest_import(&files),
            sealed: files.iter().filter(|it| it.file.seal.is_some()).map(|it| it.id).collect(),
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
        if !self.added.contains(live.id) && !self.holds_any(live, &self.changed).await? {
            match self.old.dead.get(&live.id) {
                Some(Dead::Some(old)) if self.old.day != self.day || !self.old.names_shown_keys => {
                    version = old.version
                }
                old => return Ok(old.cloned()),
            }
        }
        if !self.holds_any(live, &self.dead).await? {
            return Ok(None);
        }
        let positions = match self.bundles.get(&live.id) {
            Some(bundle) => bundle.positions(&self.dead),
            None => positions(&self.view, live, &self.dead).await?,
        };
        let Some(positions) = positions else { return Ok(Some(Dead::All)) };
        let encoded = encode::delete_file(&self.path(live), &positions).map_err(invalid)?;
        let (key, bytes) = (self.new_key("deletes.parquet"), encoded.len() as u64);
        self.uploads.start(&key, encoded).await;
        Ok(Some(Dead::Some(DeleteFile { key, bytes, rows: positions.len() as u64, version })))
    }

    async fn holds_any(&self, live: &LiveFile, rows: &IdSet) -> Result<bool> {
        match self.bundles.get(&live.id) {
            Some(bundle) => Ok(bundle.holds_any(rows)),
            None => Ok(self.stored_ids.holds_any(&self.view, live, rows).await?),
        }
    }

    /// Stores one for each partition spec that the entries are in.
    async fn manifests(
        &self,
        snapshot: SnapshotId,
        content: Content,
        entries: Vec<Entry>,
    ) -> Vec<Manifest> {
        let (plain, bucketed): (Vec<_>, _) =
            entries.into_iter().partition(|it| it.partition.is_none());
        let by_spec = [(Vec::new(), plain), (buckets::fields(self.view.definition()), bucketed)];
        let mut manifests = Vec::new();
        for (spec, entries) in by_spec.into_iter().filter(|(_, entries)| !entries.is_empty()) {
            let (key, added_by) = (self.new_key("manifest.avro"), (snapshot, self.version()));
            let (manifest, encoded) =
                Manifest::encode(key.clone(), added_by, (&self.schema, &spec), content, &entries);
            self.uploads.start(&key, encoded).await;
            manifests.push(manifest);
        }
        manifests
    }

    /// That of an entry in a chunk's manifest.
    fn status(&self, is_new: bool) -> (Status, SnapshotId) {
        match is_new {
            true => (Status::Added, self.span.id_of_the_rest()),
            false => (Status::Existing, self.span.after),
        }
    }

    fn entry(&self, since: (Status, SnapshotId), live: &LiveFile) -> Entry {
        let place = self.place(live, &self.copies);
        Entry::data(since, place, &live.file, self.view.definition(), &self.beside_nulls)
            .within(self.partition(live))
    }

    /// Spark and PyIceberg take every row outside a value's bucket to be unequal to it. So only a
    /// brief mirror has partitions of nulls.
    fn partition(&self, live: &LiveFile) -> Option<Partition> {
        let partition = buckets::of(&live.file, self.view.definition());
        partition.filter(|numbers| self.is_brief || !numbers.contains(&None))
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
            None => (lake.shown_path(table, live), live.file.bytes),
        }
    }

    fn new_key(&self, suffix: &str) -> String {
        let table = self.view.table();
        let unique = table.lake().logs().objects().env().random();
        format!("{}{unique:016x}.{suffix}", self.folder)
    }
}
