//! Deletion vectors, which Delta and Iceberg store alike. No I/O.

use ledgerline_format::IdSet;

/// What a vector begins with.
const MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];

/// The positions in a vector that lies between its length and its checksum, unless it is damaged.
pub fn decode(blob: &[u8]) -> Option<IdSet> {
    let (length, rest) = blob.split_first_chunk()?;
    let (body, checksum) = rest.split_last_chunk()?;
    let is_intact = u32::from_be_bytes(*length) as usize == body.len()
        && u32::from_be_bytes(*checksum) == crc32fast::hash(body);
    is_intact.then(|| decode_bare(body))?
}

/// The same for one that has neither.
pub fn decode_bare(body: &[u8]) -> Option<IdSet> {
    IdSet::deserialize_from(body.strip_prefix(&MAGIC)?).ok()
}
