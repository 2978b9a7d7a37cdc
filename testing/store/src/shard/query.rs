//! Reading a shard.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::apply::{Leftover, UPLOAD_LIFETIME_MS};
use super::{Applied, CHUNK_BYTES, Chunk, Id, Millis, Object, keys};
use crate::codec::{decode, decode_shared, encode_about};
use crate::entry_files::{self, Extent};
use crate::keyspace::{Keyspace, Snapshot};
use crate::{Error, Result};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// An object, with the first piece of `span` so that a small read takes one trip.
    Object {
        key: String,
        span: Option<Span>,
    },
    Piece(Piece),
    List(Listing),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Missing,
    Object(Object, #[serde(deserialize_with = "crate::codec::shared")] Bytes),
    Piece(#[serde(deserialize_with = "crate::codec::shared")] Bytes),
    List(Vec<Listed>),
}

/// The bytes that a read asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Span {
    From { start: u64, end: u64 },
    Suffix(u64),
}

/// A range within one chunk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    blob: Id,
    number: u32,
    range: Range<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub prefix: String,
    pub after: String,
    pub delimiter: Option<String>,
    pub limit: usize,
    /// Shows the keys that existed then, rather than now.
    pub as_of: Option<Millis>,
}

/// An object, or without one a folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub key: String,
    pub object: Option<Object>,
}

impl Span {
    pub const ALL: Self = Self::From { start: 0, end: u64::MAX };

    pub fn within(self, size: u64) -> Range<u64> {
        match self {
            Self::From { start, end } => start.min(size)..end.min(size),
            Self::Suffix(length) => size.saturating_sub(length)..size,
        }
    }
}

impl Object {
    /// The pieces that hold `range`, in order.
    pub fn pieces(&self, range: Range<u64>) -> impl Iterator<Item = Piece> + '_ {
        let chunks = self.blobs.iter().flat_map(|blob| (0..blob.chunks()).map(move |n| (blob, n)));
        let mut next = 0;
        chunks.filter_map(move |(blob, number)| {
            let offset = next;
            next += CHUNK_BYTES.min(blob.size - u64::from(number) * CHUNK_BYTES);
            let (start, end) = (range.start.max(offset), range.end.min(next));
            let range = || (start - offset) as usize..(end - offset) as usize;
            (start < end).then(|| Piece { blob: blob.id, number, range: range() })
        })
    }

    fn is_listed(&self, as_of: Option<Millis>) -> bool {
        match as_of {
            Some(then) => self.created <= then && self.deleted.is_none_or(|at| at > then),
            None => self.deleted.is_none(),
        }
    }
}

/// Stored keys and their values.
pub type Page = Vec<(Bytes, Bytes)>;

/// A shard as of one log entry.
pub struct View {
    snapshot: Snapshot,
    pub applied: Applied,
}

impl View {
    pub(super) fn new(snapshot: Snapshot, applied: Applied) -> Self {
        Self { snapshot, applied }
    }

    pub fn keyspace(&self) -> &Arc<Keyspace> {
        &self.snapshot.keyspace
    }

    pub fn answer(&self, query: &Query) -> Result<Answer> {
        Ok(match query {
            Query::Object { key, span } => self.object(key, *span)?,
            Query::Piece(piece) => self.piece(piece)?.map_or(Answer::Missing, Answer::Piece),
            Query::List(listing) => Answer::List(self.list(listing)?),
        })
    }

    fn object(&self, key: &str, span: Option<Span>) -> Result<Answer> {
        let stored = self.snapshot.get(&keys::object(key))?;
        let stored = stored.map(|bytes| decode::<Object>(&bytes)).transpose()?;
        let Some(object) = stored.filter(|object| object.deleted.is_none()) else {
            return Ok(Answer::Missing);
        };
        let first = match span.and_then(|span| object.pieces(span.within(object.size())).next()) {
            Some(piece) => self.piece(&piece)?.ok_or(Error::Corrupt)?,
            None => Bytes::new(),
        };
        Ok(Answer::Object(object, first))
    }

    fn piece(&self, piece: &Piece) -> Result<Option<Bytes>> {
        let key = keys::chunk(piece.blob, piece.number);
        let Some(stored) = self.snapshot.get(&key)? else { return Ok(None) };
        if let Some(extent) = Extent::decode(&stored)? {
            return self.keyspace().entry_files.read(&extent, piece.range.clone()).map(Some);
        }
        let chunk: Chunk = decode_shared(&Bytes::from_owner(stored))?;
        if !chunk.is_intact() || chunk.bytes.len() < piece.range.end {
            return Err(Error::Corrupt);
        }
        Ok(Some(chunk.bytes.slice(piece.range.clone())))
    }

    fn list(&self, listing: &Listing) -> Result<Vec<Listed>> {
        // No UTF-8 string holds this byte, so it sorts after every key with the prefix.
        let past = |prefix: &str| [keys::object(prefix), vec![0xff]].concat();
        let end = past(&listing.prefix);
        let scan = |start: Vec<u8>| self.snapshot.range(start.min(end.clone())..=end.clone());
        let mut items = scan(keys::object(listing.prefix.as_str().max(&listing.after)));
        let mut found = Vec::new();
        while let Some(item) = items.next().filter(|_| found.len() < listing.limit) {
            let (key, object) = item?;
            let key = std::str::from_utf8(&key[1..]).map_err(|_| Error::Corrupt)?;
            let object: Object = decode(&object)?;
            if !object.is_listed(listing.as_of) {
                continue;
            }
            let folder = listing.folder_of(key);
            let name = folder.unwrap_or(key);
            if name > listing.after.as_str() {
                let object = folder.is_none().then_some(object);
                found.push(Listed { key: name.to_owned(), object });
            }
            if let Some(folder) = folder {
                items = scan(past(folder));
            }
        }
        Ok(found)
    }

    pub fn needs_sweep(&self, now: Millis) -> bool {
        let due = keys::DEADLINES.to_vec()..keys::deadline(now, &[]);
        self.snapshot.range(due).next().is_some()
    }

    /// The bodies that have chunks here, and are no part of an object or an upload yet.
    pub fn staged(&self) -> Result<Vec<Id>> {
        // This passes over the many deleted objects that linger. What is due as soon is left to the sweep.
        let first = keys::deadline(super::now() + UPLOAD_LIFETIME_MS / 12, &[]);
        let mut staged = Vec::new();
        for item in self.snapshot.range(first..keys::deadline(Millis::MAX, &[])) {
            if let Leftover::Staged(blob) = decode(&item?.1)? {
                staged.push(blob);
            }
        }
        Ok(staged)
    }

    /// Every stored pair, checked, about a chunk's worth at a time.
    ///
    /// This outlives the view, which if kept for long would hold in memory everything written
    /// meanwhile.
    pub fn pages(&self) -> impl Iterator<Item = Result<Page>> + Send + use<> {
        let mut items = self.snapshot.range(..);
        let (keyspace, pin) = (self.keyspace().clone(), self.snapshot.pin_entry_files());
        let mut next_page = move || {
            let _files_stay = &pin;
            let (mut page, mut bytes) = (Vec::new(), 0);
            while bytes < CHUNK_BYTES
                && let Some(item) = items.next()
            {
                let (key, value) = item?;
                let value = match key.first() {
                    Some(&keys::CHUNKS) => whole_chunk(&keyspace, Bytes::from_owner(value))?,
                    Some(&entry_files::KEY_TAG) => continue,
                    _ => Bytes::from_owner(value),
                };
                bytes += (key.len() + value.len()) as u64;
                page.push((Bytes::from_owner(key), value));
            }
            Ok(Some(page).filter(|page| !page.is_empty()))
        };
        std::iter::from_fn(move || next_page().transpose())
    }
}

/// A stored chunk, checked, in the form that needs no file beside it.
fn whole_chunk(keyspace: &Keyspace, stored: Bytes) -> Result<Bytes> {
    match Extent::decode(&stored)? {
        Some(extent) => {
            let chunk = Chunk::new(keyspace.entry_files.read_all(&extent)?);
            Ok(encode_about(extent.length, &chunk).into())
        }
        None if decode_shared::<Chunk>(&stored)?.is_intact() => Ok(stored),
        None => Err(Error::Corrupt),
    }
}

impl Listing {
    fn folder_of<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref()?;
        let at = key.strip_prefix(&self.prefix)?.find(delimiter)?;
        key.get(..self.prefix.len() + at + delimiter.len())
    }
}
