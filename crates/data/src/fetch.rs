//! Gets a data file's footer, and ranges of its bytes: from the cache, or else from its bucket.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crc32c::crc32c;
use futures::future::try_join_all;
use itertools::Itertools;
use ledgerline_format::{Error, Location, Result};

use crate::cache::{Cache, Name};
use crate::footer::{Footer, SMALL_FILE_BYTES, Source};
use crate::work::compute_apart;

/// Fetching a gap this long costs less than another request.
const GAP_BYTES: u64 = 512 << 10;
/// The same between pages, whose reader is after a few rows and is paying for each byte.
const PAGE_GAP_BYTES: u64 = 32 << 10;
const REQUEST_BYTES: u64 = 16 << 20;

/// What is fetched, checked and cached as one: a column chunk, a page, or the page index.
#[derive(Clone, Debug)]
pub struct Piece {
    pub range: Range<u64>,
    /// None in a file that has no checksums.
    pub checksum: Option<u32>,
    pub is_page: bool,
}

impl Piece {
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// A file whose footer has been read.
#[derive(Clone, Debug)]
pub struct Opened {
    pub source: Source,
    pub footer: Arc<Footer>,
    /// With the file's name in it.
    cache: Option<(Cache, Name)>,
}

/// Pieces that have been fetched, and that only [`Opened::check`] hands out.
#[derive(Debug, Default)]
pub struct Unchecked(Vec<(Piece, Bytes, Found)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Found {
    WithFooter,
    InMemory,
    OnDisk,
    InBucket,
}

impl Unchecked {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|(piece, ..)| piece.bytes()).sum()
    }
}

/// How much of a file's end is fetched in the hope that it holds the footer and the page index.
pub fn tail_bytes(length: u64) -> u64 {
    if length <= SMALL_FILE_BYTES { length } else { (length / 256).clamp(128 << 10, 1 << 20) }
}

impl Opened {
    pub async fn new(
        mut source: Source,
        location: &Location,
        length: u64,
        cache: Option<(Cache, Name)>,
    ) -> Result<Self> {
        let read = read_footer(&mut source, location, length, cache.clone());
        let footer = match &cache {
            Some((cache, name)) => cache.footer(*name, read).await?,
            None => read.await?,
        };
        Ok(Self { source, footer, cache })
    }

    /// Whether a range can be had without waiting.
    pub fn has(&self, range: &Range<u64>) -> bool {
        self.at_hand(range).is_some()
    }

    fn at_hand(&self, range: &Range<u64>) -> Option<(Bytes, Found)> {
        self.footer.in_tail(range).map(|bytes| (bytes, Found::WithFooter)).or_else(|| {
            let (cache, file) = self.cache.as_ref()?;
            Some((cache.in_memory(file.of_range(range))?, Found::InMemory))
        })
    }

    /// Fetches pieces, with one request for those that lie close together.
    pub async fn fetch(&self, pieces: Vec<Piece>) -> Result<Unchecked> {
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        for piece in pieces.into_iter().sorted_by_key(|piece| piece.range.start) {
            match self.at_hand(&piece.range) {
                Some((bytes, place)) => found.push((piece, bytes, place)),
                None => missing.push(piece),
            }
        }
        if let Some((cache, file)) = &self.cache {
            let names = missing.iter().map(|piece| file.of_range(&piece.range)).collect();
            let entries = cache.on_disk(names).await?;
            for (piece, entry) in std::mem::take(&mut missing).into_iter().zip(entries) {
                match entry {
                    Some(bytes) => found.push((piece, bytes, Found::OnDisk)),
                    None => missing.push(piece),
                }
            }
        }
        let get = async |(range, pieces): (Range<u64>, Vec<Piece>)| {
            let (start, bytes) = (range.start, self.source.get(range, self.footer.length).await?);
            Result::<_>::Ok(pieces.into_iter().map(move |piece| {
                let within =
                    (piece.range.start - start) as usize..(piece.range.end - start) as usize;
                (piece, bytes.slice(within), Found::InBucket)
            }))
        };
        found.extend(
            try_join_all(requests(missing).into_iter().map(get)).await?.into_iter().flatten(),
        );
        Ok(Unchecked(found))
    }

    /// Checks pieces against their checksums, and caches the new ones. This blocks.
    pub fn check(&self, Unchecked(pieces): Unchecked) -> Result<Vec<(Range<u64>, Bytes)>> {
        let check = |(Piece { range, checksum, .. }, bytes, found): (Piece, Bytes, Found)| {
            let is_new = matches!(found, Found::WithFooter | Found::InBucket);
            if is_new && checksum.is_some_and(|checksum| checksum != crc32c(&bytes)) {
                // A small file is cached whole with its footer, and may have been damaged on its way.
                self.cache.iter().for_each(|(cache, file)| cache.forget(*file));
                return Err(Error::corrupt(&self.source.key, "a column's checksum does not match"));
            }
            if let Some((cache, file)) = &self.cache {
                let name = file.of_range(&range);
                match found {
                    Found::WithFooter | Found::InMemory => {}
                    Found::OnDisk => cache.keep_in_memory(name, bytes.clone()),
                    Found::InBucket => {
                        cache.keep_in_memory(name, Bytes::copy_from_slice(&bytes));
                        cache.keep_on_disk(name, &bytes);
                    }
                }
            }
            Ok((range, bytes))
        };
        pieces.into_iter().map(check).collect()
    }

    /// Fetches and checks pieces, and gives them in no particular order.
    pub async fn read(&self, pieces: Vec<Piece>) -> Result<Vec<(Range<u64>, Bytes)>> {
        let (file, fetched) = (self.clone(), self.fetch(pieces).await?);
        compute_apart(fetched.bytes(), move || file.check(fetched)).await
    }
}

async fn read_footer(
    source: &mut Source,
    location: &Location,
    length: u64,
    cache: Option<(Cache, Name)>,
) -> Result<Arc<Footer>> {
    let kept = match &cache {
        Some((cache, name)) => cache.on_disk(vec![*name]).await?.pop().flatten(),
        None => None,
    };
    let keep = cache.filter(|_| kept.is_none());
    let mut tail = match kept {
        Some(tail) => tail,
        None => source.tail(length).await?,
    };
    let start = Footer::start(&source.key, &tail, length)?;
    if length - start > tail.len() as u64 {
        tail = source.get(start..length, length).await?;
    }
    let (key, location) = (source.key.clone(), location.clone());
    let parse = move || {
        // A reply may be a slice of a connection's far longer buffer.
        let tail = if keep.is_some() { Bytes::copy_from_slice(&tail) } else { tail };
        let footer = Footer::parse(&key, tail.clone(), &location, length)?;
        keep.iter().for_each(|(cache, name)| cache.keep_on_disk(*name, &tail));
        Ok(Arc::new(footer))
    };
    compute_apart(length - start, parse).await
}

/// The ranges to ask for, each with those of some ascending pieces that it holds.
fn requests(pieces: Vec<Piece>) -> Vec<(Range<u64>, Vec<Piece>)> {
    let mut requests = Vec::<(Range<u64>, Vec<Piece>)>::new();
    for piece in pieces {
        let gap = if piece.is_page { PAGE_GAP_BYTES } else { GAP_BYTES };
        match requests.last_mut() {
            Some((range, held))
                if (range.end..range.end + gap).contains(&piece.range.start)
                    && piece.range.end - range.start <= REQUEST_BYTES =>
            {
                range.end = piece.range.end;
                held.push(piece);
            }
            _ => requests.push((piece.range.clone(), vec![piece])),
        }
    }
    requests
}
