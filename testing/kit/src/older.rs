//! A stand-in for an older release: this release's code, one format behind.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{Bucket, Creation, Failure, Listed, Object};
use ledgerline_format::upgrade::Format;
use ledgerline_format::{Hint, Root, Segment, codec};

/// The kinds of frame whose version the second format raised.
const RAISED: &[u8] = b"SRFQLk";
const VERSION_AT: usize = 8;
/// Where the frame of a segment that carries files begins.
const INNER_AT: usize = 15;

/// A process that goes through this stores the first format, and finds the second too new.
///
/// As in that format, only a table with the feature `undrop` can be brought back.
#[derive(Debug)]
pub struct Older(pub Arc<dyn Bucket>);

/// The object with another version of its frame.
fn shifted(object: &[u8], version: fn(u8) -> u8) -> Bytes {
    fn seal(frame: &mut [u8]) {
        let checksum = crc32c::crc32c(&frame[VERSION_AT..]);
        frame[4..VERSION_AT].copy_from_slice(&checksum.to_le_bytes());
    }

    let (mut bytes, end) = (object.to_vec(), Segment::frame_end(object));
    let frame = bytes.get_mut(end.map_or(0..object.len(), |end| INNER_AT..end)).unwrap_or_default();
    let is_sound = ledgerline_format::backup::has_sound_frames(frame);
    if is_sound && frame.get(VERSION_AT + 1).is_some_and(|kind| RAISED.contains(kind)) {
        frame[VERSION_AT] = version(frame[VERSION_AT]);
        seal(frame);
        seal(&mut bytes);
    }
    bytes.into()
}

/// A root says the format of its log, and so would a summary, which is left out.
fn in_format(key: &str, object: Bytes, format: Format) -> Bytes {
    if key.ends_with("/hint") || key.ends_with("/hint2") {
        return object.slice(..object.len().min(Hint::BYTES));
    }
    let Ok(mut root) = codec::decode::<Root>(&object) else { return object };
    root.state.format = format;
    root.state.table.has_undoable_drop = false;
    codec::encode(&root)
}

fn stored(key: &str, object: Bytes) -> Bytes {
    shifted(&in_format(key, object, Format::First), |version| version - 1)
}

#[async_trait]
impl Bucket for Older {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        let Some(Object { bytes, modified }) = self.0.get(key, None).await? else {
            return Ok(None);
        };
        let as_seen = |version| if version == 1 { 2 } else { codec::VERSION + 1 };
        let bytes = in_format(key, shifted(&bytes, as_seen), Format::Second);
        let within = |at: u64| bytes.len().min(at as usize);
        let range = range.map_or(0..bytes.len(), |it| within(it.start)..within(it.end));
        Ok(Some(Object { bytes: bytes.slice(range), modified }))
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.0.create(key, stored(key, bytes)).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.0.put(key, stored(key, bytes)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.0.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.0.list(prefix, after).await
    }

    fn is_remote(&self) -> bool {
        self.0.is_remote()
    }
}
