//! Copies of the data files that engines would misread. Engines are shown a copy in its file's place.
//!
//! A copy has the same rows at the same positions, so dead rows are listed as for any file. It is
//! made under the table's definition at the time, and cleanup leaves it as long as its file.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream, try_join};
use itertools::Itertools;
use ledgerline::{Definition, LiveFile, Table, TableView};
use ledgerline_bucket::Hedging;
use ledgerline_data::{
    FileForm, Reader, Source, copy_fits, file_form, holds_odd_floats, portable_copy,
};
use ledgerline_format::{FileId, Location, layout};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use crate::failure::{Failure, Result, unsupported};
use crate::schema::{had_other_forms, has_names_alike};

const FILES_AT_ONCE: usize = 64;
/// A copy is put together in memory, so files of this many MiB in all are copied at once.
const MOST_MEBIBYTES: u32 = 256;
/// Ends the name of an empty object, which says that a file's floats were read and need no copy.
const NO_COPY: &str = "needs-no-copy";
static ROOM: Semaphore = Semaphore::const_new(MOST_MEBIBYTES as usize);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCopy {
    pub key: String,
    pub bytes: u64,
}

pub type Copies = BTreeMap<FileId, FileCopy>;

/// Whether the snapshots that were shown under one definition, and their copies, do for a later one.
pub fn carry_over(earlier: &Definition, later: &Definition) -> bool {
    earlier.reverted_at == later.reverted_at && has_names_alike(earlier) == has_names_alike(later)
}

/// The file of which an engine's URI names a copy, if it names one.
pub fn original_of(table: &Table, uri: &str) -> Option<FileId> {
    layout::copied_file(table.id(), uri.strip_prefix(table.lake().uri())?)
}

/// The copies that these files need, which must be in the order of their ids.
pub async fn of_files(view: &TableView, files: &[LiveFile]) -> Result<Copies> {
    let find = async {
        let sound = sound_revisions(view, files).await?;
        let doubtful = files.iter().filter(|it| !is_own(it) || !sound.contains(&it.file.revision));
        let copies = stream::iter(Vec::from_iter(doubtful.map(|live| copy_if_needed(view, live))));
        let copies = copies.buffer_unordered(FILES_AT_ONCE).try_collect::<Vec<_>>();
        // Engines read only whole objects.
        let (copies, ()) = try_join!(copies, view.copy_out(files).err_into())?;
        Ok(copies.into_iter().flatten().collect())
    };
    match find.await {
        Err(Failure::Lake(error)) => Err(view.log_view().explain(error).await.into()),
        result => result,
    }
}

fn is_own(live: &LiveFile) -> bool {
    matches!(live.file.location, Location::Own(_))
}

/// The revisions whose own files need no copy. They share a form, so the oldest speaks for all.
async fn sound_revisions(view: &TableView, files: &[LiveFile]) -> Result<BTreeSet<u32>> {
    let definition = view.definition();
    let is_plain = !had_other_forms(definition) && !has_names_alike(definition);
    let speaks_for_all = |it: FileForm| it.is_native && it.is_portable && !it.has_narrow_integers;
    let check = async |live: &LiveFile| {
        let revision = live.file.revision;
        let is_sound = revision == definition.revision && is_plain
            || form(view, live).await.map(speaks_for_all)?;
        Result::<_>::Ok(is_sound.then_some(revision))
    };
    let oldest = files.iter().filter(|live| is_own(live)).unique_by(|live| live.file.revision);
    let checks = Vec::from_iter(oldest.map(check));
    let mut sound = BTreeSet::new();
    let mut checks = checks.into_iter().peekable();
    while checks.peek().is_some() {
        let some = Vec::from_iter(checks.by_ref().take(FILES_AT_ONCE));
        sound.extend(futures::future::try_join_all(some).await?.into_iter().flatten());
    }
    Ok(sound)
}

fn source(view: &TableView, live: &LiveFile) -> ledgerline::Result<Source> {
    view.table().lake().source(view.table().id(), &live.file.location)
}

async fn form(view: &TableView, live: &LiveFile) -> Result<FileForm> {
    Ok(file_form(view.definition(), &live.file, source(view, live)?).await?)
}

async fn copy_if_needed(view: &TableView, live: &LiveFile) -> Result<Option<(FileId, FileCopy)>> {
    let FileForm { mut is_portable, has_field_ids, has_unchecked_floats, .. } =
        form(view, live).await?;
    if let Location::Imported(uri) = &live.file.location {
        // Engines prefer a file's field ids to its names, and an imported file's are another table's.
        if has_field_ids && live.file.adopted().is_none() {
            return Err(unsupported(format!("engines would misread the field ids of {uri}")));
        }
        is_portable &= !has_names_alike(view.definition());
    }
    if is_portable && !has_unchecked_floats {
        return Ok(None);
    }
    // It goes on if its load is given up, so that a later load finds even the longest copy made.
    let task = tokio::spawn(find_or_make(view.clone(), live.clone(), is_portable));
    let copy = task.await.map_err(|error| ledgerline::Error::Unavailable(error.to_string()))?;
    Ok(copy?.map(|copy| (live.id, copy)))
}

/// Waits until a file of this length may be held in memory.
pub async fn room_for(bytes: u64) -> impl Sized {
    ROOM.acquire_many((bytes >> 20).clamp(4, MOST_MEBIBYTES.into()) as u32).await
}

/// A file in a portable form gets one only if its floats call for it.
async fn find_or_make(
    view: TableView,
    live: LiveFile,
    is_portable: bool,
) -> Result<Option<FileCopy>> {
    let outcome = |found: FileCopy| Some(found).filter(|it| !it.key.ends_with(NO_COPY));
    if let Some(found) = find(&view, &live, is_portable).await? {
        return Ok(outcome(found));
    }
    let _room = room_for(live.file.bytes).await;
    // Another load may have made it during the wait.
    if let Some(found) = find(&view, &live, is_portable).await? {
        return Ok(outcome(found));
    }
    let (table, stem, source) = (view.table(), stem(&view, &live), source(&view, &live)?);
    let (objects, revision) = (table.lake().logs().objects(), view.definition().revision);
    if is_portable && !holds_odd_floats(view.shape(), live.clone(), source.clone()).await? {
        objects.put(&format!("{stem}{revision}-{NO_COPY}"), Bytes::new(), Hedging::Normal).await?;
        return Ok(None);
    }
    let (file, location) = (live.id, live.file.location.clone());
    let read = |reader: Reader| reader.read(stream::iter([Ok((live, source))]));
    let content: Bytes = portable_copy(view.shape(), location, read).await?;
    // Its name follows from its bytes, so copies that race never put other bytes under one key.
    let key = format!("{stem}{revision}-{:016x}.parquet", xxh3_64(&content));
    let bytes = content.len() as u64;
    objects.put(&key, content, Hedging::Normal).await?;
    view.withdraw_if_late(vec![(file, key.clone())]).await?;
    Ok(Some(FileCopy { key, bytes }))
}

/// How the keys of a file's copies begin. Its id alone will not do: a backup may hold a copy of a file
/// that its log lacks, and then gives that id to another.
fn stem(view: &TableView, live: &LiveFile) -> String {
    let table = view.table();
    let path = table.lake().path(table.id(), &live.file.location);
    let path = path.strip_prefix(table.lake().uri()).unwrap_or(&path);
    format!("{}{:016x}-", layout::copies_of(table.id(), live.id), xxh3_64(path.as_bytes()))
}

/// The first copy that fits the columns of this version, or the note that it needs none. A listing
/// that lags costs only work.
async fn find(view: &TableView, live: &LiveFile, is_portable: bool) -> Result<Option<FileCopy>> {
    let (table, definition) = (view.table(), view.definition());
    let (folder, stem) = (layout::copies_of(table.id(), live.id), stem(view, live));
    let objects = table.lake().logs().objects();
    let listed = objects.list(&folder, None).await?;
    let usable = listed.into_iter().filter_map(|found| {
        let is_meant =
            |name: &&str| name.ends_with(".parquet") || is_portable && name.ends_with(NO_COPY);
        let name = found.key.strip_prefix(&stem).filter(is_meant)?;
        let revision: u32 = name.split_once('-')?.0.parse().ok()?;
        let copy = FileCopy { key: found.key, bytes: found.bytes };
        (definition.reverted_at..=definition.revision)
            .contains(&revision)
            .then_some((revision, copy))
    });
    for (revision, copy) in usable.sorted_by_key(|(revision, _)| *revision) {
        let source = Source { objects: objects.clone(), key: copy.key.clone() };
        if revision == definition.revision
            || copy.key.ends_with(NO_COPY)
            || copy_fits(definition, &live.file, copy.bytes, source).await?
        {
            return Ok(Some(copy));
        }
    }
    Ok(None)
}
