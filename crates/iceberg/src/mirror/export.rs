//! A pinned snapshot as Iceberg tables that need no catalog.
//!
//! Each table lies in a folder that is named for the pin, and cleanup deletes that once the pin is
//! gone. It names nothing in a day's cache.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Error, Lake, LiveFile, Pin, Snapshot, TableView};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_data::{Source, check_file};
use ledgerline_format::{FileId, Filter, layout};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::build::{self, Lineage};
use super::bundles::Bundles;
use super::copies::{self, Copies, FileCopy};
use super::{Mirrors, Served};
use crate::failure::{Failure, Result};
use crate::schema::check_for_duckdb;

const TABLES_AT_ONCE: usize = 8;
const FILES_AT_ONCE: usize = 32;

/// Which data files an export names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExportedFiles {
    /// Copies in its own folder, so that nothing which is done to it reaches the lake.
    #[default]
    Copied,
    /// The lake's own. Another catalog that purges the export then deletes them.
    InPlace,
}

/// Where other programs find one table of an export.
#[derive(Clone, Debug, Serialize)]
pub struct Exported {
    /// The table's folder, for a program that looks for `metadata/version-hint.text`.
    pub location: String,
    /// Its metadata file.
    pub metadata: String,
}

/// Writes Iceberg metadata for each table of a pin, and gives it by name. It may be run again.
pub async fn export(
    lake: &Lake,
    pin: &Pin,
    files: ExportedFiles,
) -> ledgerline::Result<BTreeMap<String, Exported>> {
    let (snapshot, mirrors) = (open(lake, pin).await?, &Mirrors::new());
    lake.logs().objects().require_upgraded().await?;
    lake.logs().objects().prepare_to_write().await?;
    let each = snapshot.tables().iter().map(async |(name, view)| {
        let exported = mirrors.export(view, pin.id, files).await.map_err(|failure| match failure {
            Failure::Lake(Error::Unsupported(why)) => Error::Unsupported(format!("{name}: {why}")),
            Failure::Lake(error) => error,
            other => Error::Unavailable(other.to_string()),
        });
        exported.map(|exported| (name.clone(), exported))
    });
    let all =
        stream::iter(Vec::from_iter(each)).buffer_unordered(TABLES_AT_ONCE).try_collect().await?;
    // If the pin has ended meanwhile, cleanup may have taken some of what was written.
    open(lake, pin).await.map(|_| all)
}

/// A pin's snapshot, while that very pin holds all of it.
async fn open(lake: &Lake, pin: &Pin) -> ledgerline::Result<Snapshot> {
    let snapshot = lake.pinned(&pin.name, None).await?;
    let is_held =
        |view: &TableView| view.log_view().base.pin.as_ref().is_some_and(|it| it.id == pin.id);
    let ended = || Error::Expired(format!("the pin {:?} has ended, and its export too", pin.name));
    snapshot.tables().values().all(is_held).then_some(snapshot).ok_or_else(ended)
}

impl Mirrors {
    async fn export(&self, view: &TableView, pin: u64, files: ExportedFiles) -> Result<Exported> {
        check_for_duckdb(&view.definition().fields)?;
        let (lake, view) = (view.table().lake(), view.cached());
        let (objects, home) = (lake.logs().objects(), layout::export(view.table().id(), pin));
        let (folder, day) = (format!("{home}metadata/"), layout::cache_day(objects.now()));
        let data = (files == ExportedFiles::Copied).then(|| format!("{home}data/"));
        let lineage = Lineage::Exported(&folder, data.as_deref());
        let mirror = build::mirror(lineage, &view, day, &self.stored_ids).await?;
        let served = Served::new(mirror, view);
        self.check_imports(&served).await?;

        let location = format!("{}{}", lake.uri(), home.trim_end_matches('/'));
        let metadata =
            served.metadata().standalone(&location, &served.mirror.schemas, served.history());
        let key = format!("{folder}v1.metadata.json");
        objects.put(&key, metadata.to_string().into(), Hedging::Normal).await?;
        objects.put(&format!("{folder}version-hint.text"), "1".into(), Hedging::Normal).await?;
        Ok(Exported { location, metadata: format!("{}{key}", lake.uri()) })
    }
}

/// Copies into `folder` what engines would be shown of each file. Bundles are the export's own already.
pub(super) async fn copy_files(
    view: &TableView,
    folder: &str,
    shown: &mut Copies,
    bundles: &Bundles,
) -> Result<()> {
    let bundled = bundles.values().flat_map(|bundle| &bundle.files).collect::<BTreeSet<_>>();
    let files = view.files(&Filter::ALL).await?;
    let alone = files.iter().filter(|live| !bundled.contains(&live.id));
    let copies = Vec::from_iter(alone.map(|it| copy_file(view, folder, it, shown.get(&it.id))));
    let copies: Vec<_> = stream::iter(copies).buffer_unordered(FILES_AT_ONCE).try_collect().await?;
    shown.extend(copies);
    Ok(())
}

async fn copy_file(
    view: &TableView,
    folder: &str,
    live: &LiveFile,
    portable: Option<&FileCopy>,
) -> Result<(FileId, FileCopy)> {
    let (lake, table) = (view.table().lake(), view.table().id());
    let objects = lake.logs().objects();
    let own = portable.map(|it| it.key.clone()).or_else(|| Objects::shown_key(table, live));
    let source = match own {
        Some(key) => Source { objects: objects.clone(), key },
        None => lake.source_of(table, &live.file)?,
    };
    let bytes = portable.map_or(live.file.bytes, |it| it.bytes);
    let _room = copies::room_for(bytes).await;
    let found = source.objects.get(&source.key, Some(0..bytes + 1), Hedging::Idle).await?;
    let content = found.ok_or_else(|| Error::missing(&source.key))?.bytes;
    let damaged = Error::corrupt(&source.key, "it is not the file that was committed");
    // Engines check nothing, so damage must not be copied.
    if content.len() as u64 != bytes
        || portable.is_none()
            && check_file(source, &live.file.clone().enclosing(content.clone())).await?
                != live.file.rows
    {
        return Err(damaged.into());
    }
    // Its name follows from its bytes, so a second run never puts others under one key.
    let key = format!("{folder}{}-{:016x}.parquet", live.id, xxh3_64(&content));
    objects.put(&key, content, Hedging::Idle).await?;
    Ok((live.id, FileCopy { key, bytes }))
}
