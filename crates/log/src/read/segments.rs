//! Fetching a segment: its records for replay, or the data files that it carries (R13).

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Hedging;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Contents, Error, FileName, Location, Position, Result, Segment};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::Log;

/// How much is fetched of a segment when no other has shown how long this log's frames are.
pub(crate) const FIRST_GUESS_BYTES: u64 = 16 << 10;
const LEAST_GUESS_BYTES: u64 = 2 << 10;
const LARGEST_GUESS_BYTES: u64 = 256 << 10;
const COPIES_AT_ONCE: usize = 512;

/// One fetch of a segment's files, shared by all who want any of them at the same time.
type Fetch = OnceCell<Result<Contents>>;

/// The fetches that someone has a use for.
#[derive(Debug, Default)]
pub(crate) struct Fetches(Mutex<BTreeMap<Position, Weak<Fetch>>>);

impl Fetches {
    fn join(&self, position: Position) -> Arc<Fetch> {
        let mut fetches = self.0.lock();
        // Whoever comes after a failure tries again.
        let joined = fetches.get(&position).and_then(Weak::upgrade);
        joined.filter(|fetch| !matches!(fetch.get(), Some(Err(_)))).unwrap_or_else(|| {
            fetches.retain(|_, fetch| fetch.strong_count() > 0);
            let fetch = Arc::default();
            fetches.insert(position, Arc::downgrade(&fetch));
            fetch
        })
    }
}

/// A data file that a segment carried. Those of one segment that exist together share one request.
#[derive(Clone, Debug)]
pub struct CarriedFile {
    log: Arc<Log>,
    name: FileName,
    position: Position,
    fetch: Arc<Fetch>,
}

impl CarriedFile {
    /// The key of the object in which it was found, and its content.
    ///
    /// Cleanup copies a file to the data folder before it trims the segment, so the copy is tried
    /// last. A paused writer may have filled the position since, but no other file has this name.
    pub async fn read(&self) -> Result<(String, Bytes)> {
        let Self { log, name, position, fetch } = self;
        let copy = layout::file(log.id, Area::Data, *name);
        let mut failure = Error::missing(&copy);
        if !log.known_floors().cover(*position) {
            let key = layout::segment(log.id, *position);
            match fetch.get_or_init(|| log.carried_by(&key)).await {
                Ok(files) => match files.iter().find(|(carried, _)| carried == name) {
                    // A slice would keep the whole segment in memory.
                    Some((_, content)) => return Ok((key, Bytes::copy_from_slice(content))),
                    None => failure = Error::corrupt(&key, format!("it should carry {name}")),
                },
                Err(error @ Error::Corrupt { .. }) => failure = error.clone(),
                Err(error) => return Err(error.clone()),
            }
        }
        let object = log.objects.get(&copy, None, Hedging::Normal).await?.ok_or(failure)?;
        Ok((copy, object.bytes))
    }

    async fn copy_out(self) -> Result<()> {
        let (objects, copy) = (&self.log.objects, layout::file(self.log.id, Area::Data, self.name));
        if objects.get(&copy, Some(0..1), Hedging::Normal).await?.is_none() {
            objects.put(&copy, self.read().await?.1, Hedging::Normal).await?;
        }
        Ok(())
    }
}

impl Log {
    /// The segment at a position, less its files. It counts for nothing until a floor read confirms it.
    pub async fn segment(&self, position: Position, hedging: Hedging) -> Result<Option<Segment>> {
        let key = layout::segment(self.id, position);
        let mut range = Some(0..self.frame_guess.load(Relaxed));
        // Each request begins at the start, as cleanup may have put another object there meanwhile.
        while let Some(object) = self.objects.get(&key, range.clone(), hedging).await? {
            let (end, fetched) = (Segment::frame_end(&object.bytes), object.bytes.len());
            if range.is_none_or(|range| range.end > fetched as u64)
                || end.is_some_and(|end| end <= fetched)
            {
                self.note_frame(end.unwrap_or(fetched) as u64);
                let segment = Segment::decode(&object.bytes);
                return segment.map(Some).map_err(|error| Error::undecodable(&key, &error));
            }
            range = end.map(|end| 0..end as u64);
        }
        Ok(None)
    }

    /// Guessing short costs a second request, and guessing long fetches some rows in vain.
    fn note_frame(&self, bytes: u64) {
        let earlier = self.frame_guess.load(Relaxed);
        let guess = (bytes * 2).max(earlier - earlier / 8);
        self.frame_guess.store(guess.clamp(LEAST_GUESS_BYTES, LARGEST_GUESS_BYTES), Relaxed);
    }

    /// The file at a [`Location::Carried`]. Makes no request.
    pub fn carried(self: &Arc<Self>, name: FileName, position: Position) -> CarriedFile {
        CarriedFile { log: self.clone(), name, position, fetch: self.fetches.join(position) }
    }

    /// Makes sure that each of these files lies at its [key](Location::key). Give them oldest first.
    pub async fn copy_out(
        self: &Arc<Self>,
        files: impl IntoIterator<Item = &Location>,
    ) -> Result<()> {
        let floors = self.known_floors();
        let carried = Vec::from_iter(files.into_iter().filter_map(|location| match *location {
            Location::Carried { name, position } if !floors.cover(position) => {
                Some((name, position))
            }
            _ => None,
        }));
        let copies = stream::iter(carried).map(|(name, at)| self.carried(name, at).copy_out());
        copies.buffer_unordered(COPIES_AT_ONCE).try_collect().await
    }

    async fn carried_by(&self, key: &str) -> Result<Contents> {
        let object = self.objects.get(key, None, Hedging::Normal).await?;
        let segment = Segment::decode_whole(&object.ok_or_else(|| Error::missing(key))?.bytes);
        Ok(segment.map_err(|error| Error::undecodable(key, &error))?.carried)
    }
}
