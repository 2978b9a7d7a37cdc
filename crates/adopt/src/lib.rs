//! Taking over a Delta table, an Iceberg table or a Hive-style folder, with no data copied.
//!
//! Each format has a module that reads its metadata into an `Inventory`. `define` gives the table that
//! inventory's columns, `inspect` reads the end of each file, `misread` refuses those that would give other
//! values, and `sync` works out the commit that leaves the table with exactly the source's rows.
//! `seal` reads its new files through. `spec/adoption.md` has the rules.
//!
//! [`import`] adds plain Parquet files in the same way.

mod define;
mod delta;
mod hive;
mod iceberg;
mod import;
mod inspect;
mod inventory;
mod misread;
mod seal;
mod settings;
mod site;
mod store;
mod sync;
mod vector;

use std::sync::Arc;

use arrow::datatypes::Fields;
use futures::future::BoxFuture;
use ledgerline::{Error, Lake, Result, TableOptions, Version};
use ledgerline_format::{Basis, Change, Filter};
use serde::Serialize;

use crate::import::sources;
pub use crate::import::{ImportOptions, ImportReport, import, import_files};
use crate::inventory::Inventory;
use crate::store::Store;
use crate::sync::Before;

/// How often a call begins again, because another has changed the table meanwhile.
const RETRIES: usize = 3;
const VACUUM: &str = "the files still belong to the source, so turn off its vacuum and expiry";

/// How to adopt.
#[derive(Clone, Debug, Default)]
pub struct AdoptOptions {
    /// For a Hive-style folder: the partition columns whose types are not to be guessed.
    pub partition_types: Fields,
    /// For a Hive-style folder: states that the bucket's listing shows every file already.
    pub trust_listing: bool,
    /// States that the table's source has moved here. Otherwise this may be a copy, and is refused.
    pub moved: bool,
    /// Has an adopted table take its source's settings and no rows. It may have been changed here.
    pub settings_only: bool,
    /// For the table, if it has to be created. Its partitions are the source's.
    pub table: TableOptions,
}

/// What an adoption did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AdoptReport {
    /// The version that has the source's rows. If the table had them already, one is made only to note
    /// a later Delta version or Iceberg metadata file.
    pub version: Version,
    /// Whether it created the table.
    pub created: bool,
    /// `delta`, `iceberg` or `hive`.
    pub format: &'static str,
    /// The Delta version or the Iceberg snapshot that was read.
    pub source_version: Option<i128>,
    /// How many files with rows the source has.
    pub files: u64,
    /// How many rows it has, without the deleted ones.
    pub rows: u64,
    /// How many of its files are new to the table, or have changed.
    pub files_added: u64,
    /// How many of the table's files it no longer has as they were.
    pub files_removed: u64,
    /// What the user has to know.
    pub warnings: Vec<String>,
}

/// Gives a table the rows of a Delta table, an Iceberg metadata file or a Hive-style folder of Parquet
/// files, as one commit. The files stay where they are, and each is read through once.
///
/// A missing table is created. A later call brings in what the source has gained and lost, and fails if
/// the table has been changed here. `progress` hears how many files are done, and of how many: first
/// of all the footers, and then of the new files.
pub fn adopt<'a>(
    lake: &'a Lake,
    name: &'a str,
    place: &'a str,
    options: &'a AdoptOptions,
    progress: &'a (dyn Fn(u64, u64) + Sync),
) -> BoxFuture<'a, Result<AdoptReport>> {
    Box::pin(async move {
        let (place, store) = (sources::trust(lake, place)?, Store(lake));
        if options.settings_only {
            return take_settings(store, name, &place, options).await;
        }
        let mut retries = 0..RETRIES;
        loop {
            // The table is read before the source, so a racing call cannot take it backwards.
            let before = Before::of(lake, name).await?;
            let inventory = take_inventory(store, &place, options, &before).await?;
            match take_in(store, name, &before, inventory, options, progress).await {
                Err(Error::Conflict { .. }) if retries.next().is_some() => {}
                Err(Error::AlreadyExists(_))
                    if before.view.is_none() && retries.next().is_some() => {}
                result => return result,
            }
        }
    })
}

async fn take_inventory(
    store: Store<'_>,
    place: &str,
    options: &AdoptOptions,
    before: &Before,
) -> Result<Inventory> {
    let root = format!("{}/", place.trim_end_matches('/'));
    let inventory = if iceberg::is_metadata_file(place) {
        iceberg::read(store, place).await?
    } else if std::path::Path::new(place).is_file() {
        return Err(Error::InvalidInput(format!(
            "{place} is neither a folder nor an Iceberg metadata file: import a single Parquet file"
        )));
    } else if let Some(inventory) = delta::read(store, &root).await? {
        inventory
    } else if let Some(file) = iceberg::hinted_metadata_file(store, &root).await? {
        iceberg::read(store, &file).await?
    } else {
        return hive::read(store, place, options, before).await;
    };
    if !options.partition_types.is_empty() {
        let problem = format!("{place} gives its partitions their types itself");
        return Err(Error::InvalidInput(problem));
    }
    Ok(inventory)
}

async fn take_settings(
    store: Store<'_>,
    name: &str,
    place: &str,
    options: &AdoptOptions,
) -> Result<AdoptReport> {
    let before = Before::without_files(store.0, name).await?;
    let mut inventory = take_inventory(store, place, options, &before).await?;
    // The table stays with the address from which it has its files.
    let notes = inventory.notes.clone();
    let site = site::note(store, &mut inventory)?;
    let table = store.0.table(name).await?;
    let commit = table.alter(|next| {
        site::check_source(name, Some(next), &inventory, options.moved)?;
        if !options.moved {
            site::check_unmoved(name, next, &site)?;
        }
        next.properties.extend(notes);
        define::settings(next, &mut inventory, &options.table)
    });
    Ok(AdoptReport {
        version: commit.await?.version,
        format: inventory.format.name(),
        source_version: inventory.version,
        warnings: inventory.warnings,
        ..AdoptReport::default()
    })
}

async fn take_in(
    store: Store<'_>,
    name: &str,
    before: &Before,
    mut inventory: Inventory,
    options: &AdoptOptions,
    progress: &(dyn Fn(u64, u64) + Sync),
) -> Result<AdoptReport> {
    let earlier = before.definition();
    let site = site::note(store, &mut inventory)?;
    site::check_source(name, earlier, &inventory, options.moved)?;
    let definition = define::definition(&mut inventory, earlier, &options.table)?;
    if let Some(earlier) = earlier.filter(|_| !options.moved) {
        site::check_unmoved(name, earlier, &site)?;
    }
    let (definition, files) =
        inspect::inspect(store, &mut inventory, definition, earlier, progress).await?;
    inventory.warnings.extend(misread::judge(before, &definition, &files)?);
    let rows = files.iter().map(|it| it.file.rows - it.deleted.len()).fold(0, u64::saturating_add);
    let (count, mut change) = (files.len() as u64, before.change_to(files));
    change.add = seal::sealed(store.0, change.add.to_vec(), progress).await?.into();
    let mut report = AdoptReport {
        format: inventory.format.name(),
        source_version: inventory.version,
        files: count,
        rows,
        files_added: change.add.len() as u64,
        files_removed: change.remove.len(),
        warnings: [VACUUM.to_owned()].into_iter().chain(inventory.warnings).collect(),
        created: before.view.is_none(),
        version: 0,
    };
    report.version = match &before.view {
        None => sources::create_table(store.0, name, definition, change).await?,
        Some(view)
            if change.add.is_empty()
                && change.is_blind()
                && define::is_same(view.definition(), &definition) =>
        {
            view.version()
        }
        Some(view) => {
            // No other write may come first: it could be lost, and the new rows' ids were foreseen.
            let basis = Basis { version: view.version(), read: Some(Filter::ALL), seen: None };
            let change = Change { definition: Some(Arc::new(definition)), ..change };
            view.table().commit_change(change, Some(basis)).await?.version
        }
    };
    Ok(report)
}

fn invalid(problem: impl std::fmt::Display) -> Error {
    Error::InvalidInput(problem.to_string())
}
