//! Taking over a Delta table, an Iceberg table or a Hive-style folder, with no data copied.
//!
//! Each format has a module that reads its metadata into an [`Inventory`]. `define` numbers that
//! inventory's columns, and `sync` works out the commit that gives a table exactly its rows.

mod define;
mod delta;
mod hive;
mod iceberg;
mod inventory;
mod owner;
mod sync;
pub mod vector;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_data::Shape;
use ledgerline_data::adopted::{Outline, check_fit};
use ledgerline_format::{Basis, Change, Filter, Location};
use serde::Serialize;

use self::inventory::{FILES_AT_ONCE, Inventory, Store, unreadable};
use self::sync::{Before, Difference};
use crate::import::absolute;
use crate::{
    Definition, Error, Lake, Result, Table, TableId, TableOptions, TableView, Target, Version,
};

/// How to adopt.
#[derive(Clone, Debug, Default)]
pub struct AdoptOptions {
    /// Has this lake's cleanup delete the files from now on. The source must never be used again.
    pub own: bool,
    /// For a Hive-style folder, the types of partition columns that are not to be guessed.
    pub partition_types: BTreeMap<String, DataType>,
    /// For the table, if it has to be created. Its partitions are the source's.
    pub table: TableOptions,
}

/// What an adoption did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AdoptReport {
    /// The version that has the source's rows. If the table had them already, none is made.
    pub version: Version,
    /// Whether it created the table.
    pub created: bool,
    /// `delta`, `iceberg` or `hive`.
    pub format: &'static str,
    /// The Delta version or the Iceberg snapshot that was read.
    pub source_version: Option<i64>,
    /// How many files the source has.
    pub files: u64,
    /// How many rows it has, without the deleted ones.
    pub rows: u64,
    /// How many of its files are new to the table.
    pub files_added: u64,
    /// How many files it has lost since the last adoption.
    pub files_removed: u64,
    /// Whether this lake's cleanup deletes the files.
    pub owned: bool,
    /// What the user has to know.
    pub warnings: Vec<String>,
}

impl Lake {
    /// Gives a table the rows of a Delta table, an Iceberg metadata file or a Hive-style folder of
    /// Parquet files, as one commit. The files stay where they are.
    ///
    /// A missing table is created. A second call brings in what the source has gained and lost, unless
    /// the table has been changed here. `progress` hears how many objects of a step are read, of how many.
    pub async fn adopt(
        &self,
        name: &str,
        place: &str,
        options: &AdoptOptions,
        progress: impl Fn(u64, u64) + Sync,
    ) -> Result<AdoptReport> {
        ledgerline_log::check_name(name)?;
        let (place, store) = (absolute(place)?, Store { lake: self, progress: &progress });
        let mut attempts = 1..=3;
        loop {
            // The table is read before the source, so a racing call cannot take it backwards.
            let view = match self.table(name).await {
                Err(Error::NotFound(_)) => None,
                table => Some(table?.view(Target::Latest).await?),
            };
            match adopt(store, name, view.as_ref(), &place, options).await {
                Err(Error::Conflict { .. }) if attempts.next().is_some() => {}
                result => return result,
            }
        }
    }
}

async fn adopt(
    store: Store<'_>,
    name: &str,
    view: Option<&TableView>,
    place: &str,
    options: &AdoptOptions,
) -> Result<AdoptReport> {
    let earlier = view.map(|view| view.definition().as_ref());
    if earlier.is_some_and(|earlier| earlier.adoption.is_none()) {
        return Err(Error::AlreadyExists(format!("the name {name:?} is in use")));
    }
    let mut inventory = take_inventory(store, place, options, earlier).await?;
    let source =
        earlier.and_then(|earlier| earlier.adoption.as_ref()).map(|it| (&it.source, &it.root));
    if let Some((_, root)) = source.filter(|(source, _)| **source != inventory.source) {
        return Err(Error::AlreadyExists(format!("{name:?} adopted another table, at {root}")));
    }
    let mut before = Before::default();
    if let Some(view) = view {
        before = Before::of(view).await?;
        if before.is_changed {
            return hand_over(store, view, &inventory, options).await;
        }
    }
    let mut definition = define::definition(&mut inventory, earlier, options)?;
    let difference = Difference::new(&before, &inventory, &mut definition);
    check_sample(store, &definition, &inventory, &difference).await?;
    let mut report = inventory.report(&definition);
    (report.files_added, report.files_removed) =
        (difference.add.len() as u64, difference.remove.len());

    let lake = store.lake;
    let id = view.map_or_else(|| TableId(lake.logs().objects().env().random()), |it| it.table().id);
    if report.owned {
        owner::claim(store, id, &definition, &inventory).await?;
    }
    let Some(view) = view else {
        let saved =
            lake.writer().create_table_at(id, name, definition, difference.change(0)).await?;
        return Ok(AdoptReport { version: saved.marks[0].version, created: true, ..report });
    };
    let is_redefined = definition != **view.definition();
    definition.revision += u32::from(is_redefined);
    if definition.partition_by != view.definition().partition_by {
        // Engines number the partition spec by it.
        definition.reverted_at = definition.revision;
    }
    report.version = view.version();
    if is_redefined || !difference.is_empty() {
        let change = difference.change(definition.revision);
        let definition = is_redefined.then(|| Arc::new(definition));
        // The ids of the new rows were foreseen, so no other rows may come first.
        let basis = Basis { version: view.version(), read: Some(Filter::ALL) };
        report.version =
            view.table().commit_change(Change { definition, ..change }, Some(basis)).await?.version;
    }
    Ok(report)
}

async fn take_inventory(
    store: Store<'_>,
    place: &str,
    options: &AdoptOptions,
    earlier: Option<&Definition>,
) -> Result<Inventory> {
    let root = format!("{}/", place.trim_end_matches('/'));
    if iceberg::is_metadata_file(place) {
        iceberg::read(store, place).await
    } else if let Some(inventory) = delta::read(store, &root).await? {
        Ok(inventory)
    } else if let Some(file) = iceberg::hinted_metadata_file(store, &root).await? {
        iceberg::read(store, &file).await
    } else {
        hive::read(store, place, &options.partition_types, earlier).await
    }
}

/// All that can be done for a table that has been changed here: to take over the files that it has.
async fn hand_over(
    store: Store<'_>,
    view: &TableView,
    inventory: &Inventory,
    options: &AdoptOptions,
) -> Result<AdoptReport> {
    let table: &Table = view.table();
    let known = view.log_view().imported(&[0..=u64::MAX]).await?;
    let mut hashes = inventory.files.iter().filter_map(|it| it.file.location.import_hash());
    if !options.own || !hashes.all(|hash| known.contains(hash)) {
        return Err(Error::AlreadyExists(format!(
            "{:?} has been changed since it was adopted, so it can take no more from its source",
            table.name()
        )));
    }
    let own = |next: &mut Definition| {
        next.adoption.iter_mut().for_each(|adoption| Arc::make_mut(adoption).owned = true);
        Ok(())
    };
    owner::claim(store, table.id, view.definition(), inventory).await?;
    let version = table.alter(own).await?.version;
    let mut report = inventory.report(&*table.definition().await?);
    report
        .warnings
        .push("the table has been changed here, so its rows were left as they are".into());
    Ok(AdoptReport { version, ..report })
}

/// Opens some of the new files, so that a source that the table would misread is refused.
async fn check_sample(
    store: Store<'_>,
    definition: &Definition,
    inventory: &Inventory,
    Difference { add, .. }: &Difference,
) -> Result<()> {
    let shape = Shape::new(Arc::new(definition.clone()));
    let misfit = |uri: &str, error| Error::Unsupported(format!("{uri} cannot be adopted: {error}"));
    for (index, fields) in &inventory.known_columns {
        let entry = &inventory.files[*index];
        check_fit(&shape, &entry.file, fields).map_err(|error| misfit(entry.uri(), error))?;
    }
    let sample = add.iter().step_by(add.len().div_ceil(FILES_AT_ONCE).max(1));
    let checks = sample.filter(|_| inventory.known_columns.is_empty()).map(async |file| {
        let Location::Imported(uri) = &file.location else { return Ok(()) };
        let outline = Outline::read(store.source(uri)?, file.bytes).await.map_err(unreadable)?;
        if outline.rows() != file.rows {
            return Err(unreadable(Error::corrupt(
                uri,
                format!("it should hold {} rows", file.rows),
            )));
        }
        check_fit(&shape, file, outline.fields()).map_err(|error| misfit(uri, error))
    });
    stream::iter(Vec::from_iter(checks)).buffer_unordered(FILES_AT_ONCE).try_collect().await
}
