//! The layout of a shard's keyspace. The first byte of a key says what it holds.

use super::{Id, Millis};

pub const APPLIED: &[u8] = b"a";
pub const CHUNKS: u8 = b'c';
pub const DEADLINES: &[u8] = b"d";

fn tagged(tag: u8, id: Id, rest: &[u8]) -> Vec<u8> {
    [&[tag], &id.0.to_be_bytes()[..], &id.1.to_be_bytes(), rest].concat()
}

pub fn chunks(blob: Id) -> Vec<u8> {
    tagged(CHUNKS, blob, &[])
}

pub fn chunk(blob: Id, number: u32) -> Vec<u8> {
    tagged(CHUNKS, blob, &number.to_be_bytes())
}

/// Sorts by time, so a sweep reads only what is due.
pub fn deadline(due: Millis, subject: &[u8]) -> Vec<u8> {
    [DEADLINES, &due.to_be_bytes(), subject].concat()
}

pub fn object(key: &str) -> Vec<u8> {
    [b"o", key.as_bytes()].concat()
}

pub fn parts(upload: Id) -> Vec<u8> {
    tagged(b'p', upload, &[])
}

pub fn part(upload: Id, number: u16) -> Vec<u8> {
    tagged(b'p', upload, &number.to_be_bytes())
}

pub fn session(session: u64) -> Vec<u8> {
    [b"s", &session.to_be_bytes()[..]].concat()
}

pub fn upload(upload: Id) -> Vec<u8> {
    tagged(b'u', upload, &[])
}
