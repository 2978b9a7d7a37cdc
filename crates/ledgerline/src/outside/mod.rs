//! The places outside a lake's care from which imported files are read.
//!
//! Any writer can commit any URI, and whoever opens it does so with their own credentials. So a
//! process that acts for others is told where imports may lie, and opens nothing else. Any
//! other opens what is within its writers' reach, and what it is asked to import.

mod access_list;
mod reach;

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_bucket::{Objects, Surroundings};
use ledgerline_data::Source;
use parking_lot::Mutex;

use self::reach::is_within_reach;
use crate::{Error, Result, invalid};

/// Where one handle may read imported files, and its handles on their buckets.
pub struct Outside {
    /// Each ends in a slash. None for the default.
    allowed: Option<Vec<String>>,
    /// The files and folders that this process was asked to import, with no slash at the end.
    trusted: Mutex<BTreeSet<String>>,
    storage_options: BTreeMap<String, String>,
    surroundings: Surroundings,
    /// By their roots.
    buckets: Mutex<BTreeMap<String, Objects>>,
}

impl Outside {
    pub(crate) fn new(
        allowed: Option<Vec<String>>,
        storage_options: BTreeMap<String, String>,
        surroundings: Surroundings,
    ) -> Self {
        let prefix = |place: &String| {
            let place = absolute(place).unwrap_or_else(|_| place.clone());
            format!("{}/", place.trim_end_matches('/'))
        };
        let allowed = allowed
            .map(|places| places.iter().filter(|place| !place.is_empty()).map(prefix).collect());
        Self {
            allowed,
            trusted: Mutex::default(),
            storage_options,
            surroundings,
            buckets: Mutex::default(),
        }
    }

    /// Notes a place that the caller has named, and no writer. It does not widen a list.
    pub fn trust(&self, place: &str) -> Result<()> {
        let place = absolute(place)?.trim_end_matches('/').to_owned();
        self.trusted.lock().insert(place);
        Ok(())
    }

    fn trusts(&self, uri: &str) -> bool {
        let ends = uri.match_indices('/').map(|(end, _)| end).chain([uri.len()]);
        let trusted = self.trusted.lock();
        uri.split('/').all(|part| part != "..")
            && ends.into_iter().any(|end| trusted.contains(&uri[..end]))
    }

    pub(crate) fn allows(&self, uri: &str, is_sealed: bool, lake_uri: &str) -> bool {
        let is_under = |prefix: &String| {
            uri.strip_prefix(prefix).is_some_and(|rest| rest.split('/').all(|part| part != ".."))
        };
        match &self.allowed {
            Some(prefixes) => prefixes.iter().any(is_under),
            // Only an import opens a folder, to list it.
            None => {
                uri.ends_with('/') || self.trusts(uri) || is_within_reach(lake_uri, uri, is_sealed)
            }
        }
    }

    /// Where to read `uri` from, for the lake at `lake_uri` whose own objects are `lake`.
    pub(crate) fn source(
        &self,
        uri: &str,
        is_sealed: bool,
        lake_uri: &str,
        lake: &Objects,
    ) -> Result<Source> {
        ledgerline_bucket::refuse_credentials(uri)?;
        if !self.allows(uri, is_sealed, lake_uri) {
            return Err(invalid(format!(
                "this process may not read imported files at {uri}: name their folder with \
                 --allow-imports, or allow_imports in a program"
            )));
        }
        if let Some(key) = uri.strip_prefix(lake_uri)
            && !key.contains("://")
            && !key.starts_with('/')
        {
            return Ok(Source { objects: lake.clone(), key: key.to_owned() });
        }
        let path = uri.find("://").map_or(0, |scheme| scheme + 3);
        let slash = uri[path..].find('/').ok_or_else(|| Error::corrupt(uri, "it is no URI"))?;
        let (root, key) = uri.split_at(path + slash + 1);
        let mut buckets = self.buckets.lock();
        if !buckets.contains_key(root) {
            let bucket =
                ledgerline_bucket::open_in(&self.surroundings, root, &self.storage_options)?;
            let objects = Objects::new(bucket, lake.env().clone(), lake.policy());
            buckets.insert(root.to_owned(), objects);
        }
        Ok(Source { objects: buckets[root].clone(), key: key.to_owned() })
    }
}

/// One spelling for each place, which holds from any working directory.
pub fn absolute(place: &str) -> Result<String> {
    // Many programs put a path after `file://` as it is, and not as a URL has it.
    let bare = place.strip_prefix("file://").filter(|path| std::path::Path::new(path).exists());
    let place = &ledgerline_bucket::address(bare.unwrap_or(place))?;
    if place.contains("://") {
        return Ok(place.clone());
    }
    let path = std::fs::canonicalize(place);
    let path = path.map_err(|error| Error::NotFound(format!("cannot read {place:?}: {error}")))?;
    path.into_os_string().into_string().map_err(|path| invalid(format!("{path:?} is not UTF-8")))
}

/// Whether it lies in the folder of a table of any lake. Purging that table empties the folder.
pub fn is_in_a_table(uri: &str) -> bool {
    let is_id = |id: &str| id.len() == 16 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
    Vec::from_iter(uri.split('/'))
        .windows(3)
        .any(|run| matches!(run, ["tables", id, _] if is_id(id)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lies_under_an_allowed_place_is_allowed() {
        let outside =
            Outside::new(Some(vec!["s3://b/old".to_owned()]), BTreeMap::new(), Surroundings::now());
        assert!(outside.allows("s3://b/old/day=1/a.parquet", true, ""));
        for uri in ["s3://b/older/a", "s3://b/old/../a", "s3://c/old/a", "/etc/passwd", ""] {
            assert!(!outside.allows(uri, true, ""), "{uri}");
        }
    }
}
