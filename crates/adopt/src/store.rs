//! Reading a source's objects.

use std::ops::Range;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use ledgerline::{Error, Lake, Result};
use ledgerline_bucket::Hedging;
use ledgerline_data::Source;
use ledgerline_data::adopted::Outline;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::import::sources;
use crate::inventory::{malformed, unreadable};

/// How many footers or deletion vectors are read at once.
pub const FILES_AT_ONCE: usize = 256;
/// The same for a format's own metadata, which may be large.
pub const METADATA_AT_ONCE: usize = 16;

/// The way to a source's objects. Its metadata may name any address, so each goes by the lake's rule.
#[derive(Clone, Copy)]
pub struct Store<'a>(pub &'a Lake);

impl Store<'_> {
    pub async fn find(self, uri: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let (_, Source { objects, key, .. }) = sources::open(self.0, uri)?;
        Ok(objects.get(&key, range, Hedging::Normal).await?.map(|object| object.bytes))
    }

    pub async fn get(self, uri: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        self.find(uri, range).await?.ok_or_else(|| malformed(uri, "it is missing"))
    }

    pub async fn outline(self, uri: &str, bytes: u64) -> Result<Outline> {
        let (address, source) = sources::open(self.0, uri)?;
        Outline::read(source, address, bytes).await.map_err(|error| match error {
            Error::Corrupt { problem, .. } => malformed(uri, problem),
            error => error,
        })
    }

    /// One page of the paths and lengths under a folder, after the path `after`.
    pub async fn list(self, folder: &str, after: Option<&str>) -> Result<Vec<(String, u64)>> {
        let (_, Source { objects, key, .. }) = sources::open(self.0, folder)?;
        let prefix = format!("{key}/");
        let after = after.map(|path| format!("{prefix}{path}"));
        let page = objects.list(&prefix, after.as_deref()).await?.into_iter();
        Ok(page
            .filter_map(|it| Some((it.key.strip_prefix(&prefix)?.to_owned(), it.bytes)))
            .collect())
    }
}

/// Runs reads side by side, and gives their results in order.
pub fn each<F: Future>(at_once: usize, reads: Vec<F>) -> impl Stream<Item = F::Output> + Unpin {
    stream::iter(reads).buffered(at_once)
}

/// Runs the long decoding of an object beside the tasks that wait for the network.
pub async fn decode<T: Send + 'static>(
    uri: String,
    work: impl FnOnce(&str) -> Result<T> + Send + 'static,
) -> Result<T> {
    let guarded = move || ledgerline_data::decode(&uri, || Result::<_>::Ok(work(&uri)))?;
    ledgerline_data::compute(u64::MAX, guarded).await.map_err(unreadable)
}

/// Some columns of a Parquet file in memory. Dots join the names of nested ones.
pub fn batches<'a>(
    uri: &'a str,
    file: Bytes,
    columns: &[&str],
) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<'a>> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file).map_err(|e| malformed(uri, e))?;
    let mask = ProjectionMask::columns(builder.parquet_schema(), columns.iter().copied());
    let reader = builder.with_projection(mask).build().map_err(|error| malformed(uri, error))?;
    Ok(reader.map(move |batch| batch.map_err(|error| malformed(uri, error))))
}
