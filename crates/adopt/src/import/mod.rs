//! Adding Parquet files where they lie. They are never written to, and never deleted.

mod defaults;
mod find;
mod inspect;
mod jobs;
mod paths;
pub mod sources;

use std::sync::Arc;

use ledgerline::{
    Error, Lake, Operation, Reason, Result, TableId, TableOptions, TableView, Target, Version,
};
use ledgerline_data::{Shape, define};
use ledgerline_format::{Basis, Change, DataFile};
use ledgerline_manifest::attach_keys;
use serde::Serialize;

use self::find::{Folder, Found};
use self::inspect::inspect;

/// An import gives up once it has lost to so many others.
const ATTEMPTS: usize = 64;

/// How to import.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Passes over the files that were imported before, instead of refusing them all.
    pub only_new: bool,
    /// States that the bucket's listing shows every file already. A folder's and a cloud's always do.
    pub trust_listing: bool,
    /// States that the table's nulls are true ones, in a column for which the files bring a default.
    pub trust_nulls: bool,
    /// For the table, if it has to be created.
    pub table: TableOptions,
}

/// What an import did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ImportReport {
    /// The version that has the files. With none to add, no version is made.
    pub version: Version,
    /// Whether it created the table.
    pub created: bool,
    /// The files that it added.
    pub files: u64,
    /// Their rows.
    pub rows: u64,
    /// Their length.
    pub bytes: u64,
    /// Parquet files that had no rows, or were imported before.
    pub skipped: u64,
    /// The paths of the files that it did not open: hidden and empty ones, `.md` and `.txt`.
    pub left_out: Vec<String>,
}

impl ImportReport {
    fn of(folder: &Folder, added: &[DataFile]) -> Self {
        Self {
            files: added.len() as u64,
            rows: added.iter().map(|file| file.rows).fold(0, u64::saturating_add),
            bytes: added.iter().map(|file| file.bytes).sum(),
            skipped: (folder.files.len() - added.len()) as u64,
            left_out: folder.left_out.clone(),
            ..Self::default()
        }
    }
}

/// Adds the Parquet files under a folder or a prefix to a table, in place and as one commit.
///
/// A missing table is created with the columns of all the files. Every file is read through first,
/// and `progress` hears how many have been, and of how many. A listing that may lag is refused.
pub async fn import(
    lake: &Lake,
    name: &str,
    place: &str,
    options: &ImportOptions,
    progress: impl Fn(u64, u64) + Sync,
) -> Result<ImportReport> {
    lake.outside().trust(place)?;
    let folder = Box::pin(find::under(lake, place, options.trust_listing)).await?;
    import_found(lake, name, folder, options, progress).await
}

/// Like [`import`], for exactly these files. No listing need show them.
pub async fn import_files(
    lake: &Lake,
    name: &str,
    files: &[String],
    options: &ImportOptions,
    progress: impl Fn(u64, u64) + Sync,
) -> Result<ImportReport> {
    files.iter().try_for_each(|file| lake.outside().trust(file))?;
    let folder = Box::pin(find::named(lake, files, options.trust_listing)).await?;
    import_found(lake, name, folder, options, progress).await
}

async fn import_found(
    lake: &Lake,
    name: &str,
    folder: Folder,
    options: &ImportOptions,
    progress: impl Fn(u64, u64) + Sync,
) -> Result<ImportReport> {
    let table = match lake.table(name).await {
        Err(Error::NotFound(_)) => {
            match create_from(lake, name, &folder, options, &progress).await {
                Err(Error::AlreadyExists(_)) => lake.table(name).await?,
                result => return result,
            }
        }
        found => found?,
    };
    for _ in 0..ATTEMPTS {
        let view = table.view(Target::Latest).await?;
        match add(&view, &folder, options, &progress).await {
            // Another import had some of the same files. Looking again finds out which.
            Err(Error::Conflict { reason: Reason::SameKey, .. }) => {}
            result => return result,
        }
    }
    Err(Error::Unavailable(format!(
        "others keep writing the same files or keys to {name:?}; try again"
    )))
}

/// Creates a table that has the folder's files from the start.
async fn create_from(
    lake: &Lake,
    name: &str,
    folder: &Folder,
    options: &ImportOptions,
    progress: &(impl Fn(u64, u64) + Sync),
) -> Result<ImportReport> {
    let schema = Box::pin(folder.schema(lake)).await?;
    let definition = define(&schema, &options.table)?;
    let shape = Shape::new(Arc::new(definition.clone()));
    let (add, _) = inspect(lake, &shape, folder, &Vec::from_iter(&folder.files), progress).await?;
    let (report, id) = (ImportReport::of(folder, &add), lake.logs().objects().env().random());
    let saved =
        lake.writer().create_table_at(TableId(id), name, definition, lake.first_rows(add)).await?;
    Ok(ImportReport { version: saved.marks[0].version, created: true, ..report })
}

async fn add(
    view: &TableView,
    folder: &Folder,
    options: &ImportOptions,
    progress: &(impl Fn(u64, u64) + Sync),
) -> Result<ImportReport> {
    let (table, hash) = (view.table(), |found: &Found| found.location().import_hash());
    let asked = Vec::from_iter(folder.files.iter().filter_map(hash).map(|hash| hash..=hash));
    let known = view.log_view().imported(&asked).await?;
    let is_known = |found: &&Found| hash(found).is_some_and(|hash| known.contains(hash));
    let (old, new): (Vec<_>, Vec<_>) = folder.files.iter().partition(is_known);
    if let Some(first) = old.first().filter(|_| !options.only_new) {
        return Err(Error::AlreadyExists(format!(
            "{} of the files were imported before, such as {}: ask for only the new ones",
            old.len(),
            first.uri
        )));
    }
    let (add, said) = inspect(table.lake(), view.shape(), folder, &new, progress).await?;
    Box::pin(defaults::check(view, &said, &old, options.trust_nulls)).await?;
    let mut report = ImportReport { version: view.version(), ..ImportReport::of(folder, &add) };
    if !add.is_empty() {
        // As keys, the files' names make two imports of one file conflict, and no others.
        let keys = add.iter().filter_map(|file| file.location.import_hash()).collect();
        let keys = attach_keys(table.lake().logs().objects(), table.id(), keys).await?;
        let change =
            Change { operation: Operation::Import, add: add.into(), keys, ..Change::default() };
        let basis = Basis { version: view.version(), read: None, seen: None };
        report.version = table.commit_change(change, Some(basis)).await?.version;
    }
    Ok(report)
}
