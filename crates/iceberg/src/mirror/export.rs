//! A pinned snapshot as Iceberg tables that need no catalog.
//!
//! Each table's metadata lies in a folder that is named for the pin, and cleanup deletes that once the
//! pin is gone. It names the table's data files in place, and nothing in a day's cache.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Error, Lake, Pin, Snapshot, TableView};
use ledgerline_bucket::Hedging;
use ledgerline_format::layout;
use serde::Serialize;

use super::build::{self, Lineage};
use super::{Mirrors, Served};
use crate::failure::{Failure, Result};

const TABLES_AT_ONCE: usize = 8;

/// Where other programs find one table of an export.
#[derive(Clone, Debug, Serialize)]
pub struct Exported {
    /// The table's folder, for a program that looks for `metadata/version-hint.text`.
    pub location: String,
    /// Its metadata file.
    pub metadata: String,
}

/// Writes Iceberg metadata for each table of a pin, and gives it by name. It may be run again.
pub async fn export(lake: &Lake, pin: &Pin) -> ledgerline::Result<BTreeMap<String, Exported>> {
    let (snapshot, mirrors) = (open(lake, pin).await?, &Mirrors::new());
    lake.logs().objects().prepare_to_write().await?;
    let each = snapshot.tables().iter().map(async |(name, view)| {
        let exported = mirrors.export(view, pin.id).await.map_err(|failure| match failure {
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
    async fn export(&self, view: &TableView, pin: u64) -> Result<Exported> {
        let (lake, view) = (view.table().lake(), view.cached());
        let (objects, home) = (lake.logs().objects(), layout::export(view.table().id(), pin));
        let (folder, day) = (format!("{home}metadata/"), layout::cache_day(objects.now()));
        let mirror =
            build::mirror(Lineage::Exported(&folder), &view, day, &self.stored_ids).await?;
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
