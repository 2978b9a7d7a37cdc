//! A consistent copy of a running lake.

use std::collections::BTreeMap;

use ledgerline_bucket::Objects;
use ledgerline_data::Source;
use ledgerline_format::Location;

use crate::{Backup, Lake, Result, invalid};

impl Lake {
    /// Gets ready to copy this lake to a folder or a bucket. Makes no request.
    ///
    /// That place is reached with `storage_options`, or else with this lake's. `progress` hears how
    /// many data files have been seen to, of how many so far.
    pub fn backup(
        &self,
        uri: &str,
        storage_options: Option<&BTreeMap<String, String>>,
        progress: impl Fn(u64, u64) + Send + Sync + 'static,
    ) -> Result<Backup> {
        if uri.starts_with("memory:") {
            return Err(invalid("a backup in memory could never be opened: use a folder"));
        }
        let bucket = ledgerline_bucket::open(
            uri,
            storage_options.unwrap_or(&self.outside().storage_options),
        )?;
        let (lake, objects) = (self.clone(), self.logs().objects());
        let imports = move |table, uri: &str| {
            let Source { objects, key, .. } =
                lake.source(table, &Location::Imported(uri.into()))?;
            Ok((objects, key))
        };
        let to =
            Objects::new(bucket, objects.env().clone(), objects.policy()).on(objects.runtime());
        Ok(Backup::new(self.logs().clone(), self.uri(), Box::new(imports), to, Box::new(progress)))
    }
}
