//! A pinned snapshot as Iceberg tables that need no catalog.
//!
//! Each table's metadata lies in a folder that is named for the pin, and cleanup deletes that once the
//! pin is gone. It names the table's data files in place, and nothing in a day's cache.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline::{Error, Lake, Snapshot, TableView};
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
pub async fn export(lake: &Lake, pin: &str) -> ledgerline::Result<BTreeMap<String, Exported>> {
    let (snapshot, mirrors) = (lake.pinned(pin, None).await?, &Mirrors::new());
    lake.logs().objects().prepare_to_write().await?;
    let each = snapshot.tables().iter().map(async |(name, view)| {
        let exported = mirrors.export(view).await.map_err(|failure| match failure {
            Failure::Lake(Error::Unsupported(why)) => Error::Unsupported(format!("{name}: {why}")),
            Failure::Lake(error) => error,
            other => Error::Unavailable(other.to_string()),
        });
        exported.map(|exported| (name.clone(), exported))
    });
    let all =
        stream::iter(Vec::from_iter(each)).buffer_unordered(TABLES_AT_ONCE).try_collect().await?;
    // If the pin has ended meanwhile, cleanup may have taken some of what was written.
    let after = lake.pinned(pin, None).await?;
    let ids =
        |of: &Snapshot| of.tables().values().map(pin_of).collect::<ledgerline::Result<Vec<_>>>();
    (ids(&snapshot)? == ids(&after)?).then_some(all).ok_or_else(released)
}

fn pin_of(view: &TableView) -> ledgerline::Result<u64> {
    view.log_view().base.pin.as_ref().map(|pin| pin.id).ok_or_else(released)
}

fn released() -> Error {
    Error::Expired("the pin was released, so the export would not last".to_owned())
}

impl Mirrors {
    async fn export(&self, view: &TableView) -> Result<Exported> {
        let (lake, view) = (view.table().lake(), view.cached());
        let (objects, home) =
            (lake.logs().objects(), layout::export(view.table().id(), pin_of(&view)?));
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
