//! A file's footer and chunks in the cache. Only what has passed a checksum or a seal goes in.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use ledgerline_format::{DataFile, Error, LiveFile, Result};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;

use super::{Chunk, Fetched, Footer, Source};
use crate::seal::Guard;
use crate::{Cache, Weighed};

/// Where one file's entries are.
#[derive(Clone, Debug)]
pub struct Cached {
    cache: Cache,
    name: Arc<str>,
}

impl Cached {
    /// Our own names are never used twice. An import's address may be, so its seal is part of its name.
    fn of(cache: Option<&Cache>, source: &Source, file: &DataFile) -> Option<Self> {
        let cache = cache.filter(|_| file.enclosed().is_none())?.clone();
        let seal = file.seal.as_ref().map(|seal| (&file.location, seal.checksums, seal.modified));
        Some(Self { cache, name: format!("{} {} {seal:?}", source.key, file.bytes).into() })
    }
}

/// A footer, and the chunks that came with it. For a small file, that is all of them.
#[derive(Clone)]
struct Ending {
    metadata: ArrowReaderMetadata,
    tail: Fetched,
    has_checksums: bool,
}

impl Ending {
    fn of(footer: &Footer) -> Option<Self> {
        let Footer { metadata, tail, has_checksums, .. } = footer.is_checked().then_some(footer)?;
        let chunks = (0..footer.group_rows().count()).map(|it| footer.chunks_where(it, |_| true));
        let mut chunks: Vec<_> = chunks.flatten_ok().try_collect().ok()?;
        chunks.retain(|chunk| tail.get(&chunk.range).is_some());
        footer.check(&chunks, tail).ok()?;
        // A copy, as a slice would keep the whole of a longer reply alive.
        let start = chunks.iter().map(|chunk| chunk.range.start).min();
        let part = start.and_then(|at| Some((at, Bytes::copy_from_slice(&tail.from(at)?))));
        let tail = Fetched { length: tail.length, parts: Vec::from_iter(part) };
        Some(Self { metadata: metadata.clone(), tail, has_checksums: *has_checksums })
    }

    fn open(self, source: &Source, file: &DataFile) -> Footer {
        let Self { metadata, tail, has_checksums } = self;
        let guard = file.seal.as_ref().map(|seal| Guard::new(seal, file.bytes));
        Footer { source: source.clone(), metadata, tail, has_checksums, guard, cached: None }
    }
}

impl Weighed for Ending {
    fn memory_bytes(&self) -> usize {
        let tail: usize = self.tail.parts.iter().map(|(_, bytes)| bytes.len()).sum();
        tail + self.metadata.metadata().memory_size() + 2 * self.metadata.schema().fields().size()
    }
}

impl Weighed for Bytes {
    fn memory_bytes(&self) -> usize {
        self.len()
    }
}

impl Footer {
    /// Those of the files that one request fetches, from the cache as far as it has them.
    pub async fn of_all(files: &[(LiveFile, Source)], cache: Option<&Cache>) -> Result<Vec<Self>> {
        if let [(live, source)] = files {
            return Ok(vec![Self::of_one(source, &live.file, cache).await?]);
        }
        let Some((_, first)) = files.first() else { return Ok(Vec::new()) };
        let look = |(live, source): &(LiveFile, Source)| {
            let cached = Cached::of(cache, source, &live.file);
            (cached.as_ref().and_then(|it| it.cache.get::<Ending>(&it.name, 0..0)), cached)
        };
        let found = Vec::from_iter(files.iter().map(look));
        let missing = files.iter().zip(&found).filter(|(_, (ending, _))| ending.is_none());
        let missing = Vec::from_iter(missing.map(|((live, _), _)| &live.file));
        let mut fetched = Self::of_shared(first, missing).await?.into_iter();
        let footers = files.iter().zip(found).map(|((live, source), (ending, cached))| {
            if let Some(ending) = ending {
                return Ok(Self { cached, ..ending.open(source, &live.file) });
            }
            let footer = fetched.next().ok_or_else(|| not_shared(source))?;
            if let Some(Cached { cache, name }) = &cached
                && let Some(ending) = Ending::of(&footer)
            {
                cache.keep(name, 0..0, ending);
            }
            Ok(Self { cached, ..footer })
        });
        footers.collect()
    }

    async fn of_one(source: &Source, file: &DataFile, cache: Option<&Cache>) -> Result<Self> {
        let fetch = Box::pin(Self::of(source.clone(), file));
        let Some(cached) = Cached::of(cache, source, file) else { return fetch.await };
        let forms = (Ending::of, |ending: Ending| ending.open(source, file));
        let footer = cached.cache.get_or_fetch(&cached.name, fetch, forms).await?;
        Ok(Self { cached: footer.is_checked().then_some(cached), ..footer })
    }

    fn is_checked(&self) -> bool {
        self.has_checksums || self.guard.as_ref().is_some_and(Guard::checks_every_byte)
    }

    /// What needs no request: the file's end, and those of these chunks that the cache has.
    pub fn at_hand(&self, chunks: &[Chunk]) -> Fetched {
        let mut held = self.tail.clone();
        let Some(Cached { cache, name }) = &self.cached else { return held };
        for Chunk { range, column, .. } in chunks {
            if held.get(range).is_none() {
                let find = |it: &Range<u64>| Some((it.start, cache.get(name, it.clone())?));
                held.parts.extend(find(column).or_else(|| find(range)));
            }
        }
        held
    }

    /// Checks some chunks of a row group, and has the cache keep what is sound.
    pub fn check_and_keep(&self, group: usize, chunks: &[Chunk], fetched: &Fetched) -> Result<()> {
        self.check(chunks, fetched).map(|()| self.keep(group, chunks, fetched))
    }

    /// Keeps what was fetched of a row group: the chunks that were wanted, and any that lay between.
    fn keep(&self, group: usize, wanted: &[Chunk], fetched: &Fetched) {
        let Some(Cached { cache, name }) = &self.cached else { return };
        let columns = self.chunks_where(group, |_| true).unwrap_or_default();
        let pages = wanted.iter().filter(|page| fetched.get(&page.column).is_none());
        for chunk in columns.iter().chain(pages) {
            if let Some(bytes) = fetched.get(&chunk.range)
                && self.tail.get(&chunk.range).is_none()
                && cache.get::<Bytes>(name, chunk.range.clone()).is_none()
                && self.check(std::slice::from_ref(chunk), fetched).is_ok()
            {
                cache.keep(name, chunk.range.clone(), Bytes::copy_from_slice(&bytes));
            }
        }
    }
}

fn not_shared(source: &Source) -> Error {
    Error::corrupt(&source.key, "only a table's own files can share an object")
}
