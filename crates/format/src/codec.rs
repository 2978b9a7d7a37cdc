//! The frame around every metadata object.
//!
//! ```text
//! "LDGL" | CRC-32C of all that follows (4, little-endian) | version | kind | packing | body
//! ```
//! The body is MessagePack with named fields, so any language can read it.

use std::cell::{Cell, RefCell};
use std::io::Read;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::zstd_safe::{
    CCtx, DCtx, compress_bound, find_frame_compressed_size, get_error_name, get_frame_content_size,
};

use crate::inflation;

/// The highest version of any frame that this release reads.
pub const VERSION: u8 = 3;

const MAGIC: &[u8; 4] = b"LDGL";
pub(crate) const HEADER_BYTES: usize = 11;
const PLAIN: u8 = 0;
const ZSTD: u8 = 1;
/// Begins a frame that Zstandard passes over.
const SKIPPABLE: u32 = 0x184D_2A50;
const PACK_FROM_BYTES: usize = 2048;
/// Keeps a hostile object from unpacking into all of memory. A longer body is stored unpacked.
const MAX_BODY_BYTES: u64 = 1 << 30;

thread_local! {
    /// The bytes left to a [`decode_within`]. Serde has no way to hand them to the frames within a frame.
    static ALLOWANCE: Cell<Option<u64>> = const { Cell::new(None) };
    /// How much of the body being encoded is compressed already. Serde has no way to hand that up.
    static COMPRESSED: Cell<usize> = const { Cell::new(0) };
    /// What the frames within the body being encoded unpack to.
    static NESTED: Cell<u64> = const { Cell::new(0) };
    /// Making one costs more than unpacking a segment does.
    static CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
    static PACKER: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
}

/// Something stored as an object of its own. Implement it with [`kinds`].
pub trait Framed: Serialize + DeserializeOwned {
    /// Tells it from the other kinds.
    const KIND: u8;
    /// The versions of its frame that this release reads.
    const VERSIONS: RangeInclusive<u8> = 1..=1;

    /// The version that it is written in.
    fn version(&self) -> u8 {
        *Self::VERSIONS.end()
    }

    /// Reads a body that has been unpacked.
    fn from_body(body: &[u8]) -> Result<Self, DecodeError> {
        from_body(body)
    }

    /// The object to store. Only a segment may be more than its frame.
    fn to_object(&self) -> Bytes {
        encode_padded(self, 0)
    }

    /// Reads that object.
    fn from_object(object: &[u8]) -> Result<Self, DecodeError> {
        decode_frame(object)
    }
}

/// Why an object could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// It does not start with a frame.
    #[error("it is not a Ledgerline object")]
    NotFramed,
    /// It was cut short or altered.
    #[error("its checksum does not match")]
    Checksum,
    /// A later release wrote it.
    #[error("it is in format version {0}, which only a later release reads")]
    TooNew(u8),
    /// It is a message from an older release, which has no say in an upgraded lake.
    #[error("an older release wrote it")]
    TooOld,
    /// It belongs somewhere else.
    #[error("it holds another kind of object")]
    WrongKind,
    /// It unpacks to more than its reader will take.
    #[error("it is too large")]
    TooLarge,
    /// It is intact but makes no sense.
    #[error("its body is malformed: {0}")]
    Malformed(String),
}

/// Frames a value. No length keeps [`decode`] from reading it.
pub fn encode<T: Framed>(value: &T) -> Bytes {
    value.to_object()
}

/// Frames a small value, with zeros at the end of its body so that the frame has this length.
pub fn encode_padded<T: Framed>(value: &T, length: usize) -> Bytes {
    let (outer, outer_nested) = (COMPRESSED.take(), NESTED.take());
    let mut plain = Vec::with_capacity(256);
    #[allow(clippy::expect_used, reason = "our types always serialise, and a Vec takes any write")]
    rmp_serde::encode::write_named(&mut plain, value).expect("metadata serialises");
    plain.resize(plain.len().max(length.saturating_sub(HEADER_BYTES)), 0);
    let is_mostly_plain = COMPRESSED.replace(outer) < plain.len() / 4;
    let packed = (may_pack(plain.len()) && is_mostly_plain).then(|| pack(&plain));
    let least = inflation::least_length(plain.len() as u64 + NESTED.replace(outer_nested));
    let (packing, mut body) = packed.flatten().map_or((PLAIN, plain), |packed| (ZSTD, packed));
    let padding = least.saturating_sub(body.len());
    if padding > 0 && packing == ZSTD {
        body.extend([SKIPPABLE, padding as u32].map(u32::to_le_bytes).as_flattened());
    }
    body.resize(body.len() + padding, 0);
    frame(&[value.version(), T::KIND, packing], &[&body])
}

fn pack(plain: &[u8]) -> Option<Vec<u8>> {
    let mut packed = Vec::with_capacity(compress_bound(plain.len()));
    PACKER.with_borrow_mut(|packer| packer.compress(&mut packed, plain, 1)).ok().map(|_| packed)
}

/// A frame with this version, kind and packing, around the parts of a body.
pub(crate) fn frame(header: &[u8; 3], body: &[&[u8]]) -> Bytes {
    let append = |checksum, part: &&[u8]| crc32c::crc32c_append(checksum, part);
    let checksum = body.iter().fold(crc32c::crc32c(header), append).to_le_bytes();
    [&[MAGIC.as_slice(), &checksum, header], body].concat().concat().into()
}

/// Says that so many bytes of the body being encoded would gain nothing from packing.
pub(crate) fn note_compressed(bytes: usize) {
    COMPRESSED.set(COMPRESSED.get().saturating_add(bytes));
}

/// Says that the body being encoded holds this frame, which holds no other.
pub(crate) fn note_nested(frame: &[u8]) {
    let body = frame.get(HEADER_BYTES..).unwrap_or_default();
    let unpacked = match frame.get(HEADER_BYTES - 1) {
        Some(&ZSTD) => unpacked_length(body, MAX_BODY_BYTES).unwrap_or(MAX_BODY_BYTES),
        _ => body.len() as u64,
    };
    NESTED.set(NESTED.get().saturating_add(unpacked));
}

/// What a frame's checksum covers, or as much of that as there is.
pub(crate) fn after_checksum(frame: &[u8]) -> Option<&[u8]> {
    frame.strip_prefix(MAGIC)?.get(size_of::<u32>()..)
}

/// False only for a frame of a later version than the first.
pub fn is_first_format(object: &[u8]) -> bool {
    after_checksum(object).and_then(<[u8]>::first).is_none_or(|version| *version <= 1)
}

fn may_pack(bytes: usize) -> bool {
    bytes >= PACK_FROM_BYTES && bytes as u64 <= MAX_BODY_BYTES
}

/// The length of a value's body before packing. Takes no memory.
pub fn body_bytes(value: &impl Serialize) -> usize {
    struct Counter(usize);

    impl std::io::Write for Counter {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let mut counter = Counter(0);
    rmp_serde::encode::write_named(&mut counter, value).map_or(usize::MAX, |()| counter.0)
}

/// The checksum that a frame bears, which tells it from any other.
pub fn checksum(frame: &[u8]) -> Option<u32> {
    frame.strip_prefix(MAGIC)?.first_chunk().copied().map(u32::from_le_bytes)
}

/// Reads what [`encode`] wrote.
pub fn decode<T: Framed>(bytes: &[u8]) -> Result<T, DecodeError> {
    T::from_object(bytes)
}

pub(crate) fn decode_frame<T: Framed>(bytes: &[u8]) -> Result<T, DecodeError> {
    let (checksum, checked) = bytes
        .strip_prefix(MAGIC)
        .and_then(<[u8]>::split_first_chunk)
        .ok_or(DecodeError::NotFramed)?;
    if u32::from_le_bytes(*checksum) != crc32c::crc32c(checked) {
        return Err(DecodeError::Checksum);
    }
    inflation::limited(bytes.len(), || match checked {
        [version, ..] if *version > VERSION => Err(DecodeError::TooNew(*version)),
        [_, kind, ..] if *kind != T::KIND => Err(DecodeError::WrongKind),
        [version, ..] if version > T::VERSIONS.end() => Err(DecodeError::TooNew(*version)),
        [version, ..] if version < T::VERSIONS.start() => Err(DecodeError::TooOld),
        [_, _, PLAIN, body @ ..] => parse(body),
        [_, _, ZSTD, body @ ..] => parse(&unpack(body)?),
        _ => Err(DecodeError::NotFramed),
    })
}

/// As [`decode`], if its body and those of all frames within it come to fewer than `most` bytes
/// unpacked. Also says how many.
pub fn decode_within<T: Framed>(bytes: &[u8], most: u64) -> Result<(T, u64), DecodeError> {
    ALLOWANCE.set(Some(most));
    scopeguard::defer!(ALLOWANCE.set(None));
    let decoded = decode(bytes);
    match ALLOWANCE.get() {
        Some(left @ 1..) => Ok((decoded?, most - left)),
        _ => Err(DecodeError::TooLarge),
    }
}

fn parse<T: Framed>(body: &[u8]) -> Result<T, DecodeError> {
    ALLOWANCE.set(ALLOWANCE.get().map(|left| left.saturating_sub(body.len() as u64)));
    if ALLOWANCE.get() == Some(0) {
        return Err(DecodeError::TooLarge);
    }
    inflation::spend(body.len() as u64)?;
    T::from_body(body)
}

fn unpack(packed: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let most = ALLOWANCE.get().unwrap_or(u64::MAX).min(inflation::left()).min(MAX_BODY_BYTES);
    let length = unpacked_length(packed, most)?;
    if length > most {
        inflation::spend(u64::MAX)?;
    }
    let mut body = Vec::with_capacity(length as usize);
    let unpacked = CONTEXT.with_borrow_mut(|context| context.decompress(&mut body, packed));
    unpacked.map(|_| body).map_err(|code| DecodeError::Malformed(get_error_name(code).to_owned()))
}

/// Takes no memory for the body, and stops counting once it is past `most`.
fn unpacked_length(packed: &[u8], most: u64) -> Result<u64, DecodeError> {
    if let Ok(Some(length)) = get_frame_content_size(packed)
        && (length > most || find_frame_compressed_size(packed) == Ok(packed.len()))
    {
        return Ok(length);
    }
    let decoder = zstd::Decoder::with_buffer(packed).map_err(malformed)?;
    std::io::copy(&mut decoder.take(most + 1), &mut std::io::sink()).map_err(malformed)
}

fn malformed(error: impl std::error::Error) -> DecodeError {
    DecodeError::Malformed(error.to_string())
}

/// The MessagePack of a value that lies within another's body.
pub fn to_body(value: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(value).unwrap_or_default()
}

/// Reads the MessagePack of a body.
pub fn from_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, DecodeError> {
    rmp_serde::from_slice(body).map_err(malformed)
}

/// Implements [`Framed`] for each `kind => Type`, which its [versions](Framed::VERSIONS) may follow.
///
/// The type's decoder is then compiled in its own crate, and not again in each crate that reads it.
#[macro_export]
macro_rules! kinds {
    ($($kind:literal => $type:ty $([$versions:expr])?),* $(,)?) => {
        $(impl $crate::codec::Framed for $type {
            const KIND: u8 = $kind;
            $(const VERSIONS: std::ops::RangeInclusive<u8> = $versions;)?

            #[inline(never)]
            fn from_body(body: &[u8]) -> std::result::Result<Self, $crate::codec::DecodeError> {
                $crate::codec::from_body(body)
            }
        })*
    };
}
pub use kinds;

kinds! {
    b'O' => crate::Late,
    b'G' => crate::WriteSet,
    b'F' => crate::Floor [1..=2],
    b'H' => crate::Hint,
    b'M' => crate::Bookmark,
    b'M' => crate::Receipt,
    b'Q' => crate::Post [2..=2],
    b'D' => crate::Board,
    b'T' => crate::TableId,
    b'N' => crate::NamedPin,
    b'I' => crate::IdSet,
    b'K' => crate::KeySet,
    b'V' => crate::KeyHashes,
    b'U' => crate::SetEdit,
    b'j' => crate::SupersededAt,
    b'P' => crate::Pinned,
}

impl Framed for crate::Root {
    const KIND: u8 = b'R';
    const VERSIONS: RangeInclusive<u8> = 1..=3;

    fn version(&self) -> u8 {
        if self.state.queue.floating() > 0 { 3 } else { 2 }
    }

    #[inline(never)]
    fn from_body(body: &[u8]) -> Result<Self, DecodeError> {
        from_body(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_packed_that_a_reader_would_not_unpack() {
        assert!(may_pack(MAX_BODY_BYTES as usize));
        assert!(!may_pack(MAX_BODY_BYTES as usize + 1));
    }
}
