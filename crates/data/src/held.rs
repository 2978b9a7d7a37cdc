//! What an encoded row group keeps while it waits for the rest of its file.
//!
//! It is counted by the length of its pages, so it must keep little else. Rows that are all alike
//! take hardly any of a file, and any number of them may wait.

use bytes::Bytes;
use parquet::arrow::arrow_writer::{
    ArrowColumnChunk, InMemoryPageStore, PageKey, PageStore, PageStoreArgs, PageStoreFactory,
};
use parquet::errors::Result;
use parquet::file::statistics::Statistics;

/// Parquet shortens a greatest value, unless it begins with only the highest bytes or letters.
const LONGEST_END_BYTES: usize = 1024;

/// Keeps each page at its own length. A compressed dictionary comes with room for all that it was.
#[derive(Debug)]
pub struct TightPages;

struct Copies(InMemoryPageStore);

impl PageStoreFactory for TightPages {
    fn create(&self, _: &PageStoreArgs<'_>) -> Result<Box<dyn PageStore>> {
        Ok(Box::new(Copies(InMemoryPageStore::default())))
    }
}

impl PageStore for Copies {
    fn put(&mut self, value: Bytes) -> Result<PageKey> {
        self.0.put(Bytes::copy_from_slice(&value))
    }

    fn take(&mut self, key: PageKey) -> Result<Bytes> {
        self.0.take(key)
    }

    fn memory_size(&self) -> usize {
        self.0.memory_size()
    }
}

/// Takes the ends out of the statistics of a chunk, if either is long.
pub fn without_long_ends(mut chunk: ArrowColumnChunk) -> Result<ArrowColumnChunk> {
    let column = &mut chunk.close_mut().metadata;
    let is_long = |end: Option<&[u8]>| end.is_some_and(|it| it.len() > LONGEST_END_BYTES);
    let long =
        column.statistics().filter(|it| is_long(it.min_bytes_opt()) || is_long(it.max_bytes_opt()));
    if let Some(statistics) = long {
        let nulls = statistics.null_count_opt();
        let endless = match statistics {
            Statistics::ByteArray(_) => Statistics::byte_array(None, None, None, nulls, false),
            _ => Statistics::fixed_len_byte_array(None, None, None, nulls, false),
        };
        *column = column.clone().into_builder().set_statistics(endless).build()?;
    }
    Ok(chunk)
}
