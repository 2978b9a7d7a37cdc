//! A data file with no rows, which only PyIceberg is shown.
//!
//! It sends an overwrite that finds no row as a plain append, and an append conflicts with nothing.
//! But it takes every condition to be true of a whole file that has no rows. So its scans pass over
//! the bait, while each of its deletes and overwrites removes it, and so tells what it is.

use bytes::Bytes;
use ledgerline::{Lake, TableId};
use ledgerline_data::Shape;
use ledgerline_format::layout;
use parquet::arrow::ArrowWriter;
use parquet::errors::ParquetError;

const NAME: &str = "/no-rows-";

/// The keys of the file and of its manifest, less their suffixes. A retry removes only the very file
/// that the first attempt did, so they do not change with the version.
pub fn stem(table: TableId, day: u64, revision: u32) -> String {
    format!("{}{NAME}{revision}", layout::cache(table, day).trim_end_matches('/'))
}

/// Whether a URI is that of a bait, or of its manifest.
pub fn is_named_by(lake: &Lake, table: TableId, uri: &str) -> bool {
    let cache = format!("{}{}/{}", lake.uri(), layout::home(table.into()), layout::CACHE);
    uri.strip_prefix(&cache).is_some_and(|path| path.contains(NAME))
}

/// It has the table's columns, for those who open every file that is listed.
pub fn encode(shape: &Shape) -> Result<Bytes, ParquetError> {
    Ok(ArrowWriter::try_new(Vec::new(), shape.schema().clone(), None)?.into_inner()?.into())
}
