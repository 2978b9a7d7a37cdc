//! Finds the Parquet files under a folder, and refuses folders that are more than their files.

use std::collections::BTreeSet;

use ledgerline_format::Location;

use super::outside::absolute;
use crate::{Error, Lake, Result, TableId, invalid};

/// One commit lists them all, and everyone who follows the log must read it.
const MOST_FILES: usize = 100_000;

/// A file to import.
#[derive(Clone, Debug)]
pub struct Found {
    pub uri: String,
    pub bytes: u64,
}

/// What lies under a folder.
#[derive(Debug, Default)]
pub struct Folder {
    /// In the order of their names.
    pub files: Vec<Found>,
    /// The columns that subfolders such as `day=2027-01-01` give a value to.
    pub named_columns: BTreeSet<String>,
}

/// `place` is a folder, a prefix in a bucket, or one Parquet file.
pub async fn find(lake: &Lake, place: &str) -> Result<Folder> {
    let place = absolute(place)?;
    let (uri, only) = match place.rsplit_once('/') {
        Some((parent, name)) if is_parquet(name) && !is_local_folder(&place) => {
            (format!("{parent}/"), Some(name))
        }
        _ => (format!("{}/", place.trim_end_matches('/')), None),
    };
    let source = lake.source(TableId(0), &Location::Imported(uri.clone()))?;

    let (mut folder, mut after) = (Folder::default(), None);
    loop {
        let page = source.objects.list(&source.key, after.as_deref()).await?;
        let Some(last) = page.last() else { break };
        after = Some(last.key.clone());
        for listed in &page {
            let path = listed.key.strip_prefix(&source.key).unwrap_or(&listed.key);
            let found = Found { uri: format!("{uri}{path}"), bytes: listed.bytes };
            if only.is_none_or(|name| name == path) {
                folder.consider(path, found)?;
            }
        }
    }
    if folder.files.is_empty() {
        return Err(Error::NotFound(format!("there is no .parquet file at {place}")));
    }
    Ok(folder)
}

impl Folder {
    fn consider(&mut self, path: &str, found: Found) -> Result<()> {
        let parts: Vec<_> = path.split('/').collect();
        if parts.contains(&"_delta_log") || path.ends_with(".metadata.json") {
            return Err(invalid(format!(
                "{} belongs to a Delta or Iceberg table, whose folder also holds rows that were \
                 deleted: read it with its own library, and append the rows",
                found.uri
            )));
        }
        // Engines keep markers and unfinished work under such names.
        if !is_parquet(path) || parts.iter().any(|part| part.starts_with(['_', '.'])) {
            return Ok(());
        }
        if is_in_a_lake(&found.uri) {
            return Err(invalid(format!(
                "{} belongs to a lake: it may hold deleted rows, and cleanup may delete it. Scan \
                 its table, and append the rows",
                found.uri
            )));
        }
        if self.files.len() >= MOST_FILES {
            return Err(invalid(format!(
                "import up to {MOST_FILES} files at a time, by subfolder"
            )));
        }
        let named = parts.iter().rev().skip(1).filter_map(|part| part.split_once('='));
        self.named_columns.extend(named.map(|(column, _)| column.to_owned()));
        self.files.push(found);
        Ok(())
    }
}

/// Goes by the layout, which holds for every lake, however its address is spelt.
fn is_in_a_lake(uri: &str) -> bool {
    let is_id = |id: &str| id.len() == 16 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
    let parts = Vec::from_iter(uri.split('/'));
    parts
        .windows(3)
        .any(|run| matches!(run, ["tables", id, "data" | "foreign" | "iceberg"] if is_id(id)))
}

fn is_parquet(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, suffix)| {
        ["parquet", "parq", "pq"].iter().any(|known| suffix.eq_ignore_ascii_case(known))
    })
}

fn is_local_folder(place: &str) -> bool {
    !place.contains("://") && std::path::Path::new(place).is_dir()
}
