//! An import's rules for files outside the lake, which hold for an adoption too.

use ledgerline::{Definition, Lake, Result, TableId, Version, outside};
use ledgerline_data::Source;
use ledgerline_format::{Change, Location};

pub use super::find::{Folder, Found};
pub use super::inspect::refuse_iceberg;
pub use super::paths::partitions;
use super::{find, paths};
use crate::invalid;

/// Lets this handle read under a place that its caller has named, and gives that place's one spelling.
pub fn trust(lake: &Lake, place: &str) -> Result<String> {
    lake.outside().trust(place)?;
    outside::absolute(place)
}

/// The one spelling of a file or a folder, and where to read it, if this handle may. Links are followed
/// first, so none leads out of a place that it may read.
pub fn open(lake: &Lake, uri: &str) -> Result<(String, Source)> {
    if !uri.starts_with('/') && !uri.contains("://") {
        return Err(invalid(format!("{uri:?} is neither a URI nor an absolute path")));
    }
    let uri = ledgerline_bucket::address(uri)?;
    if ledgerline::outside::is_in_a_table(&uri) || paths::is_reserved(&uri) {
        return Err(find::belongs_to(&uri, "Ledgerline"));
    }
    let source = lake.source(TableId(0), &Location::Imported(uri.clone()))?;
    Ok((uri, source))
}

/// The files that an import of this place would take.
pub async fn files_under(lake: &Lake, place: &str, trusts_listing: bool) -> Result<Folder> {
    Box::pin(find::under(lake, place, trusts_listing)).await
}

/// Creates a table with the files and the dead rows of `rows`, and gives the version that has them.
pub async fn create_table(
    lake: &Lake,
    name: &str,
    definition: Definition,
    rows: Change,
) -> Result<Version> {
    let id = match rows.kill {
        // A large set is stored before its commit, and cleanup must find it if that never comes.
        Some(_) => lake.writer().reserve_table(definition.grace).await?,
        None => TableId(lake.logs().objects().env().random()),
    };
    let rows = Change { note: lake.note(), ..rows };
    Ok(lake.writer().create_table_at(id, name, definition, rows).await?.marks[0].version)
}
