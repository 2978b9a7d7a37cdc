//! Adding Parquet files where they lie. They are never written to, and never deleted.

mod find;
mod outside;

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::pin::pin;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_data::{Shape, define, describe, file_schema};
use ledgerline_format::{Basis, Change, DataFile, Filter, IdSet, Location};
use ledgerline_manifest::attach_keys;
use serde::Serialize;
use siphasher::sip::SipHasher13;

use self::find::{Folder, Found};
pub(crate) use self::outside::Outside;
use crate::{
    Error, Lake, Operation, Reason, Result, Table, TableId, TableOptions, TableView, Target,
    Version, invalid,
};

const FOOTERS_AT_ONCE: usize = 64;
const COMMITS_AT_ONCE: usize = 8;

/// How to import.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Passes over the files that were imported before, instead of refusing them all.
    pub only_new: bool,
    /// For the table, if it has to be created.
    pub table: TableOptions,
}

/// What an import did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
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
    /// Files that were empty, or imported before.
    pub skipped: u64,
}

impl Lake {
    /// Adds the Parquet files under a folder or a prefix to a table, in place and as one commit.
    ///
    /// A missing table is created with the first file's columns. `progress` hears how many footers
    /// have been read, and of how many.
    pub async fn import(
        &self,
        name: &str,
        place: &str,
        options: &ImportOptions,
        progress: impl Fn(u64, u64) + Sync,
    ) -> Result<ImportReport> {
        let folder = find::find(self, place).await?;
        let (table, created) = match self.table(name).await {
            Err(Error::NotFound(_)) => self.create_for(name, &folder, options, &progress).await?,
            found => (found?, false),
        };
        loop {
            let view = table.view(Target::Latest).await?;
            match add(&view, &folder, options.only_new, &progress).await {
                // Another import had some of the same files. Looking again finds out which.
                Err(Error::Conflict { reason: Reason::SameKey, .. }) => {}
                result => return result.map(|report| ImportReport { created, ..report }),
            }
        }
    }

    /// Says whether this call created it. No table is made for files that would then be refused.
    async fn create_for(
        &self,
        name: &str,
        folder: &Folder,
        options: &ImportOptions,
        progress: &(impl Fn(u64, u64) + Sync),
    ) -> Result<(Table, bool)> {
        let first = &folder.files[0];
        let schema = file_schema(self.source_of(first)?, first.bytes).await?;
        let shape = Shape::new(Arc::new(define(&schema, &options.table)?));
        self.describe_all(&shape, folder, folder.files.iter().collect(), progress).await?;
        match self.create_table(name, &schema, &options.table).await {
            Err(Error::AlreadyExists(_)) => Ok((self.table(name).await?, false)),
            created => Ok((created?, true)),
        }
    }

    async fn describe_all(
        &self,
        shape: &Shape,
        folder: &Folder,
        files: Vec<&Found>,
        progress: &(impl Fn(u64, u64) + Sync),
    ) -> Result<Vec<DataFile>> {
        let reads = Vec::from_iter(files.iter().map(|found| self.describe(shape, folder, found)));
        let (mut reads, mut described) = (stream::iter(reads).buffered(FOOTERS_AT_ONCE), vec![]);
        while let Some(file) = reads.try_next().await? {
            described.push(file);
            progress(described.len() as u64, files.len() as u64);
        }
        Ok(described)
    }

    async fn describe(&self, shape: &Shape, folder: &Folder, found: &Found) -> Result<DataFile> {
        let source = self.source_of(found)?;
        if !folder.named_columns.is_empty() {
            let schema = file_schema(source.clone(), found.bytes).await?;
            if let Some(column) = folder.named_columns.iter().find(|c| schema.index_of(c).is_err())
            {
                return Err(invalid(format!(
                    "{} has no column {column:?}, whose values are only in the names of folders: \
                     read the files as a Hive-partitioned dataset, and append its rows",
                    found.uri
                )));
            }
        }
        describe(shape, source, Location::Imported(found.uri.clone()), found.bytes).await
    }

    fn source_of(&self, found: &Found) -> Result<ledgerline_data::Source> {
        self.source(TableId(0), &Location::Imported(found.uri.clone()))
    }
}

async fn add(
    view: &TableView,
    folder: &Folder,
    only_new: bool,
    progress: &(impl Fn(u64, u64) + Sync),
) -> Result<ImportReport> {
    let (table, known) = (view.table(), imported(view).await?);
    let (old, new): (Vec<_>, Vec<_>) = folder.files.iter().partition(|f| known.contains(&f.uri));
    if let Some(first) = old.first().filter(|_| !only_new) {
        return Err(Error::AlreadyExists(format!(
            "{} of the files were imported before, such as {}: ask for only the new ones",
            old.len(),
            first.uri
        )));
    }
    // As keys, the files' names make two imports of one file conflict, and no others.
    let keys = new.iter().map(|found| hash(&found.uri)).collect();
    let mut add = table.lake.describe_all(view.shape(), folder, new, progress).await?;
    add.retain(|file| file.rows > 0);
    let mut report = ImportReport {
        version: view.version(),
        created: false,
        files: add.len() as u64,
        rows: add.iter().map(|file| file.rows).fold(0, u64::saturating_add),
        bytes: add.iter().map(|file| file.bytes).sum(),
        skipped: (folder.files.len() - add.len()) as u64,
    };
    if !add.is_empty() {
        let keys = attach_keys(table.lake.logs().objects(), table.id, keys).await?;
        let change =
            Change { operation: Operation::Import, add: add.into(), keys, ..Change::default() };
        let basis = Basis { version: view.version(), read: None };
        report.version = table.commit_change(change, Some(basis)).await?.version;
    }
    Ok(report)
}

/// The imported files that are live, and those of remembered imports that have been rewritten.
async fn imported(view: &TableView) -> Result<BTreeSet<String>> {
    let table = view.table();
    let (live, head) = (view.files(&Filter::ALL).await?, table.head().await?);
    let ids: IdSet = live.iter().map(|live| live.id).collect();
    let mut locations = Vec::from_iter(live.into_iter().map(|live| live.file.location));

    let log = table.lake.logs().log(table.id);
    let rewritten = head.state.table.imports.iter().filter(|import| {
        import.version >= head.state.fence.oldest && !ids.contains_range(import.files.clone())
    });
    let reads = rewritten.map(|import| log.commits(&head, import.version..=import.version));
    let reads = Vec::from_iter(reads.map(TryStreamExt::try_concat));
    let mut reads = pin!(stream::iter(reads).buffered(COMMITS_AT_ONCE));
    while let Some(commits) = reads.next().await {
        let commits =
            commits.or_else(|e| if let Error::Expired(_) = e { Ok(vec![]) } else { Err(e) })?;
        locations.extend(commits.iter().flat_map(|c| &c.change.add).map(|f| f.location.clone()));
    }
    let uri = |location| if let Location::Imported(uri) = location { Some(uri) } else { None };
    Ok(locations.into_iter().filter_map(uri).collect())
}

fn hash(uri: &str) -> u64 {
    let mut hasher = SipHasher13::new();
    hasher.write(uri.as_bytes());
    hasher.finish()
}
