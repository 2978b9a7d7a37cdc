//! The places outside a lake's care from which imported files are read.
//!
//! Any writer can commit any URI, and whoever opens it does so with their own credentials. So a
//! process that acts for others is told where imports may lie, and opens nothing else.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use ledgerline_bucket::{Bucket, Objects};
use ledgerline_data::Source;
use parking_lot::Mutex;

use super::rehomed::{Copies, Rehomed};
use crate::{Error, Result, TableId, invalid};

pub struct Outside {
    /// Each ends in a slash. None allows any place.
    allowed: Option<Vec<String>>,
    pub storage_options: BTreeMap<String, String>,
    pub copies: Arc<Copies>,
    /// By their roots.
    buckets: Mutex<BTreeMap<String, Opened>>,
}

/// A bucket, and how each table reads it.
struct Opened {
    bucket: Arc<dyn Bucket>,
    tables: BTreeMap<TableId, Objects>,
}

impl Outside {
    pub fn new(
        allowed: Option<Vec<String>>,
        storage_options: BTreeMap<String, String>,
        lake: &Objects,
    ) -> Self {
        let prefix = |place: &String| {
            let place = absolute(place).unwrap_or_else(|_| place.clone());
            format!("{}/", place.trim_end_matches('/'))
        };
        let allowed = allowed
            .map(|places| places.iter().filter(|place| !place.is_empty()).map(prefix).collect());
        let copies = Arc::new(Copies::new(lake.bucket().clone()));
        Self { allowed, storage_options, copies, buckets: Mutex::default() }
    }

    pub fn allows(&self, uri: &str) -> bool {
        let is_under = |prefix: &String| {
            uri.strip_prefix(prefix).is_some_and(|rest| rest.split('/').all(|part| part != ".."))
        };
        self.allowed.as_ref().is_none_or(|prefixes| prefixes.iter().any(is_under))
    }

    fn check(&self, uri: &str) -> Result<()> {
        ledgerline_bucket::refuse_credentials(uri)?;
        if !self.allows(uri) {
            return Err(invalid(format!(
                "this process may not read imported files at {uri}: name their folder with \
                 --allow-imports, or allow_imports in a program"
            )));
        }
        Ok(())
    }

    /// A folder to write or delete in, and nowhere above it.
    pub fn folder(&self, uri: &str, lake: &Objects) -> Result<Objects> {
        self.check(uri)?;
        let bucket = ledgerline_bucket::open(uri, &self.storage_options)?;
        Ok(Objects::new(bucket, lake.env().clone(), lake.policy()).on(lake.runtime()))
    }

    /// Where a table reads `uri` from, for the lake at `lake_uri` whose own objects are `lake`.
    pub fn source(
        &self,
        table: TableId,
        uri: &str,
        lake_uri: &str,
        lake: &Objects,
    ) -> Result<Source> {
        self.check(uri)?;
        if let Some(key) = uri.strip_prefix(lake_uri)
            && !key.contains("://")
            && !key.starts_with('/')
        {
            return Ok(Source::new(lake.clone(), key.to_owned()));
        }
        let path = uri.find("://").map_or(0, |scheme| scheme + 3);
        let slash = uri[path..].find('/').ok_or_else(|| Error::corrupt(uri, "it is no URI"))?;
        let (root, key) = uri.split_at(path + slash + 1);
        let mut buckets = self.buckets.lock();
        let Opened { bucket, tables } = match buckets.entry(root.to_owned()) {
            Entry::Occupied(opened) => opened.into_mut(),
            Entry::Vacant(place) => {
                let bucket = ledgerline_bucket::open(root, &self.storage_options)?;
                place.insert(Opened { bucket, tables: BTreeMap::new() })
            }
        };
        let objects = tables.entry(table).or_insert_with(|| {
            let (original, root, copies) = (bucket.clone(), root.to_owned(), self.copies.clone());
            Objects::new(
                Arc::new(Rehomed { original, root, table, copies }),
                lake.env().clone(),
                lake.policy(),
            )
            .on(lake.runtime())
        });
        Ok(Source::new(objects.clone(), key.to_owned()))
    }
}

/// One spelling for each place, which holds from any working directory.
pub fn absolute(place: &str) -> Result<String> {
    let place = place.strip_prefix("file://").unwrap_or(place);
    if let Some((scheme, rest)) = place.split_once("://") {
        let scheme = scheme.to_ascii_lowercase();
        return Ok(format!("{}://{rest}", if scheme == "s3a" { "s3" } else { &scheme }));
    }
    let path = std::fs::canonicalize(place);
    let path = path.map_err(|error| Error::NotFound(format!("cannot read {place:?}: {error}")))?;
    path.into_os_string().into_string().map_err(|path| invalid(format!("{path:?} is not UTF-8")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lies_under_an_allowed_place_is_allowed() {
        let lake = crate::Lake::open("memory://", Default::default()).unwrap();
        let allowed = Some(vec!["s3://b/old".to_owned()]);
        let outside = Outside::new(allowed, BTreeMap::new(), lake.logs().objects());
        assert!(outside.allows("s3://b/old/day=1/a.parquet"));
        for uri in ["s3://b/older/a", "s3://b/old/../a", "s3://c/old/a", "/etc/passwd", ""] {
            assert!(!outside.allows(uri), "{uri}");
        }
    }
}
