//! Small data files that are saved by the same put as their commit (R13).
//!
//! A writer *encloses* such a file in its request, and the segment that accepts the request
//! *carries* it:
//!
//! ```text
//! "LDGC" | length of the frame (4, little-endian) | the segment's frame | the files
//! ```
//! The files lie in the order in which the records name them. A segment that carries none is only
//! its frame.

use std::sync::Arc;

use bytes::Bytes;

use crate::codec::{self, DecodeError};
use crate::{Action, Change, DataFile, FileName, Location, Record, Request, Segment};

const MAGIC: &[u8; 4] = b"LDGC";
const PREAMBLE_BYTES: usize = 8;

/// Data files in memory.
pub type Contents = Vec<(FileName, Bytes)>;

impl Change {
    /// The length of the files that it encloses.
    pub fn enclosed_bytes(&self) -> u64 {
        let length = |file: &DataFile| match &file.location {
            Location::Enclosed { content, .. } => content.len() as u64,
            _ => 0,
        };
        self.add.iter().map(length).sum()
    }

    /// Takes out the files that it encloses, and says where each is to lie instead.
    pub fn take_enclosed(self: &mut Arc<Self>, place: impl Fn(FileName) -> Location) -> Contents {
        let mut contents = Contents::new();
        if self.add.iter().any(|file| file.location.is_enclosed()) {
            for file in Arc::make_mut(self).add.iter_mut() {
                if let Location::Enclosed { name, content } = &file.location {
                    contents.push((*name, content.clone()));
                    file.location = place(*name);
                }
            }
        }
        contents
    }
}

impl Request {
    /// The length of the files that a committer would have to carry for it.
    pub fn enclosed_bytes(&self) -> u64 {
        match self {
            Self::Write(crate::Write { action: Action::Change(it), .. }) => it.enclosed_bytes(),
            _ => 0,
        }
    }
}

impl Segment {
    /// Takes over the files that its next record encloses.
    pub fn carry(&mut self, record: &mut Record) {
        let Record::Accepted { action: Action::Change(change), .. } = record else { return };
        let position = self.position;
        self.carried.extend(change.take_enclosed(|name| Location::Carried { name, position }));
    }

    /// The object to put at its position.
    pub fn encode(&self) -> Bytes {
        let frame = codec::encode(self);
        if self.carried.is_empty() {
            return frame;
        }
        let length = (frame.len() as u32).to_le_bytes();
        let files = self.carried.iter().map(|(_, content)| &content[..]);
        Vec::from_iter([MAGIC, &length, &frame[..]].into_iter().chain(files)).concat().into()
    }

    /// How much of an object that begins so [`Self::decode`] needs. None if it needs all.
    pub fn frame_end(object: &[u8]) -> Option<usize> {
        let length = object.strip_prefix(MAGIC)?.first_chunk()?;
        Some(PREAMBLE_BYTES + u32::from_le_bytes(*length) as usize)
    }

    /// Reads what [`Self::encode`] wrote, and leaves out the files.
    pub fn decode(object: &[u8]) -> Result<Self, DecodeError> {
        match Self::frame_end(object) {
            Some(end) => {
                codec::decode(object.get(PREAMBLE_BYTES..end).ok_or(DecodeError::Checksum)?)
            }
            None => codec::decode(object),
        }
    }

    /// The same, with the files. Each has checksums of its own, which this does not test.
    pub fn decode_whole(object: &Bytes) -> Result<Self, DecodeError> {
        let mut segment = Self::decode(object)?;
        let mut rest = object.slice(Self::frame_end(object).unwrap_or(object.len())..);
        for record in &segment.records {
            let Record::Accepted { action: Action::Change(change), .. } = record else { continue };
            for file in &change.add {
                let Location::Carried { name, .. } = file.location else { continue };
                let length = usize::try_from(file.bytes).ok().filter(|it| *it <= rest.len());
                segment.carried.push((name, rest.split_to(length.ok_or(DecodeError::Checksum)?)));
            }
        }
        Ok(segment)
    }
}
