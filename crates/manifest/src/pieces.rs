//! Reading frames out of pieces, through a cache, and writing new pieces.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::{CacheShare, Hedging, Objects};
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Error, FileName, Piece, Result, TableId, Time};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::Shape;

const CACHE_BYTES: usize = 64 << 20;
/// For the caches of all a process's handles on a lake, unless that leaves each less than the least.
const ALL_CACHES_BYTES: usize = 512 << 20;
const LEAST_CACHE_BYTES: usize = 1 << 20;
/// A frame that was not wanted for so long has most likely been replaced, and costs one request if not.
const CACHE_TIME: Duration = Duration::from_secs(120);
/// A new piece up to this long is cached, because the next checkpoint is likely to merge it.
const YOUNG_BYTES: usize = 2 << 20;
/// Neighbouring frames are read together, up to this length.
const READ_BYTES: u64 = 1 << 20;
/// Bounds the memory that reading a piece takes.
const BYTES_PER_PIECE: u64 = 32 << 20;
const READS: usize = 256;

/// Where a frame lies in its piece.
pub type Span = Range<u64>;

/// Another way to the files among a table's checkpoints, which never change.
pub trait PieceSource: std::fmt::Debug + Send + Sync + 'static {
    /// A whole file, unless the caller must read the bucket.
    fn get(&self, table: TableId, name: FileName) -> BoxFuture<'_, Option<Bytes>>;

    /// The same for the frames of a piece between these offsets. Any may be [repacked](crate::repack).
    fn frames(
        &self,
        table: TableId,
        name: FileName,
        offsets: Vec<u64>,
    ) -> BoxFuture<'_, Option<Vec<Bytes>>>;
}

/// What all of a lake's tables share.
#[derive(Debug)]
pub struct Shared {
    pub objects: Objects,
    pub shape: Shape,
    pub source: OnceLock<Arc<dyn PieceSource>>,
    cache: Mutex<Cache>,
    reads: Semaphore,
}

impl Shared {
    pub fn new(objects: Objects, shape: Shape) -> Self {
        let (frames, share) = (LruCache::unbounded(), objects.cache_share());
        let cache = Mutex::new(Cache { frames, bytes: 0, share });
        Self { objects, shape, source: OnceLock::new(), cache, reads: Semaphore::new(READS) }
    }

    pub fn cached_bytes(&self) -> usize {
        self.cache.lock().bytes
    }
}

/// A frame's table, piece and offset.
type Place = (TableId, FileName, u64);

/// Frames, still packed, and when each was last used.
#[derive(Debug)]
struct Cache {
    frames: LruCache<Place, (Bytes, Instant)>,
    bytes: usize,
    share: CacheShare,
}

impl Cache {
    fn get(&mut self, place: Place) -> Option<Bytes> {
        let (frame, used) = self.frames.get_mut(&place)?;
        *used = Instant::now();
        Some(frame.clone())
    }

    fn keep(&mut self, place: Place, frame: &[u8]) {
        // A copy, because a slice would keep the whole of a larger read alive.
        let replaced = self.frames.put(place, (Bytes::copy_from_slice(frame), Instant::now()));
        self.bytes = self.bytes + frame.len() - replaced.map_or(0, |(old, _)| old.len());
        let most = self.share.of(ALL_CACHES_BYTES).clamp(LEAST_CACHE_BYTES, CACHE_BYTES);
        while let Some((_, (oldest, used))) = self.frames.peek_lru()
            && (self.bytes > most || used.elapsed() > CACHE_TIME)
        {
            self.bytes -= oldest.len();
            self.frames.pop_lru();
        }
    }
}

/// The pieces of one table.
#[derive(Clone, Copy)]
pub struct Pieces<'a> {
    pub shared: &'a Shared,
    pub table: TableId,
}

impl Pieces<'_> {
    pub fn key(self, piece: &Piece) -> String {
        layout::file(self.table.into(), Area::Checkpoints, piece.name)
    }

    /// The piece passed its checksums, but does not hold what it should.
    pub fn malformed(self, piece: &Piece) -> Error {
        Error::corrupt(&self.key(piece), "its frames do not fit together")
    }

    /// The index of a piece, if it has one.
    pub async fn index<T: Framed>(self, piece: &Piece) -> Result<Option<T>> {
        let spans = Vec::from_iter(piece.index.map(|start| start..piece.bytes));
        Ok(self.read(piece, &spans, &Ok).await?.pop())
    }

    /// Reads the frames at ascending `spans`, and keeps only what `extract` makes of each.
    pub async fn read<T: Framed, U>(
        self,
        piece: &Piece,
        spans: &[Span],
        extract: &(impl Fn(T) -> Result<U> + Sync),
    ) -> Result<Vec<U>> {
        let read = async |spans: &[Span]| {
            let decode = |frame: &Bytes| {
                codec::decode(frame).map_err(|error| Error::undecodable(&self.key(piece), &error))
            };
            let frames = self.frames(piece, spans).await?;
            let extracted = frames.iter().map(|frame| extract(decode(frame)?));
            let extracted = extracted.collect::<Result<Vec<U>>>();
            if extracted.is_ok() {
                self.remember(piece, spans, &frames);
            }
            extracted
        };
        let reads = Vec::from_iter(neighbours(spans).map(read));
        let bytes = spans.iter().map(|span| span.end.saturating_sub(span.start));
        let is_small = bytes.fold(0, u64::saturating_add) <= BYTES_PER_PIECE;
        let at_once = if is_small { reads.len() } else { (BYTES_PER_PIECE / READ_BYTES) as usize };
        stream::iter(reads).buffered(at_once.max(1)).try_concat().await
    }

    /// The frames at adjoining spans, by at most one request.
    async fn frames(self, piece: &Piece, spans: &[Span]) -> Result<Vec<Bytes>> {
        let (Some(first), Some(last)) = (spans.first(), spans.last()) else { return Ok(vec![]) };
        if spans.iter().any(|span| span.is_empty() || span.end > piece.bytes) {
            return Err(self.malformed(piece));
        }
        if let Some(frames) = self.recall(piece, spans) {
            return Ok(frames);
        }
        let key = self.key(piece);
        let turn = async { Ok(self.shared.reads.acquire().await) };
        let _turn = self.shared.objects.in_time(turn).await?;
        let offsets = [first.start].into_iter().chain(spans.iter().map(|span| span.end));
        if let Some(source) = self.shared.source.get()
            && let Some(frames) = source.frames(self.table, piece.name, offsets.collect()).await
            && frames.len() == spans.len()
        {
            return Ok(frames);
        }
        let object = self.shared.objects.get(&key, Some(first.start..last.end), Hedging::Normal);
        let bytes = object.await?.ok_or_else(|| Error::missing(&key))?.bytes;
        if bytes.len() as u64 != last.end - first.start {
            return Err(Error::corrupt(&key, "it was cut short"));
        }
        let within = |offset| (offset - first.start) as usize;
        Ok(spans.iter().map(|span| bytes.slice(within(span.start)..within(span.end))).collect())
    }

    fn recall(self, piece: &Piece, spans: &[Span]) -> Option<Vec<Bytes>> {
        let mut cache = self.shared.cache.lock();
        spans.iter().map(|span| cache.get((self.table, piece.name, span.start))).collect()
    }

    fn remember(self, piece: &Piece, spans: &[Span], frames: &[Bytes]) {
        let mut cache = self.shared.cache.lock();
        for (span, frame) in spans.iter().zip(frames) {
            let place = (self.table, piece.name, span.start);
            if !cache.frames.contains(&place) {
                cache.keep(place, frame);
            }
        }
    }

    /// Stores a piece. If it has several frames, the last is its index.
    pub async fn write(self, PieceBuilder { bytes, spans }: PieceBuilder) -> Result<Piece> {
        let index = spans.last().map(|last| last.start).filter(|start| *start > 0);
        let name = self.shared.objects.unique_name_after(self.table.into(), Time::default());
        let (piece, bytes) = (Piece { name, bytes: bytes.len() as u64, index }, Bytes::from(bytes));
        self.shared.objects.put(&self.key(&piece), bytes.clone(), Hedging::Idle).await?;
        if bytes.len() <= YOUNG_BYTES {
            let frames =
                spans.iter().map(|span| bytes.slice(span.start as usize..span.end as usize));
            self.remember(&piece, &spans, &Vec::from_iter(frames));
        }
        Ok(piece)
    }
}

/// Splits spans into groups that one request can read.
fn neighbours(spans: &[Span]) -> impl Iterator<Item = &[Span]> {
    spans.chunk_by(|a, b| a.end == b.start && a.start / READ_BYTES == b.start / READ_BYTES)
}

/// A piece being put together.
#[derive(Default)]
pub struct PieceBuilder {
    bytes: Vec<u8>,
    spans: Vec<Span>,
}

impl PieceBuilder {
    /// Appends a frame. Encoding a large piece takes seconds, so other tasks get a turn.
    pub async fn push<T: Framed + Sync>(&mut self, frame: &T) -> Span {
        let start = self.bytes.len() as u64;
        self.bytes.extend_from_slice(&codec::encode(frame));
        self.spans.push(start..self.bytes.len() as u64);
        tokio::task::yield_now().await;
        start..self.bytes.len() as u64
    }
}
