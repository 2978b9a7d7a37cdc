//! One shard's objects: the state machine that Raft replicates.
//!
//! A shard lives in a keyspace of its own, so it can be copied, checked and dropped whole. An
//! object's bytes are chunks in the same shard as its key, so one log entry publishes or removes
//! all of it.

mod apply;
mod keys;
mod query;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::apply::{Applied, Machine};
pub use self::query::{Answer, Listed, Listing, Page, Piece, Query, Span, View};

/// Every chunk of a blob but its last has this size.
pub const CHUNK_BYTES: u64 = 1 << 20;

/// Milliseconds since 1970.
pub type Millis = u64;

pub fn now() -> Millis {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as Millis)
}

/// Names a blob or an upload. It starts with the time, so that new chunks sort together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Id(pub Millis, pub u64);

impl Id {
    pub fn fresh() -> Self {
        Self(now(), rand::random())
    }
}

/// The bytes of one request body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub id: Id,
    pub size: u64,
}

impl Blob {
    /// An empty blob has one empty chunk.
    pub fn chunks(self) -> u32 {
        self.size.div_ceil(CHUNK_BYTES).max(1) as u32
    }
}

/// Bytes with the checksum that they got on entering the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    crc: u32,
    #[serde(deserialize_with = "crate::codec::shared")]
    pub bytes: Bytes,
}

impl Chunk {
    pub fn new(bytes: Bytes) -> Self {
        Self { crc: crc_fast::crc32_iscsi(&bytes), bytes }
    }

    pub fn is_intact(&self) -> bool {
        crc_fast::crc32_iscsi(&self.bytes) == self.crc
    }
}

/// A received body. Its last chunk travels with it; earlier ones were staged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Body {
    pub blob: Blob,
    pub last: Chunk,
    pub etag: String,
}

/// What a client asked to have stored beside the bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub content_type: Option<String>,
    pub metadata: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub blobs: Vec<Blob>,
    pub etag: String,
    pub attributes: Attributes,
    /// When the key last came to exist. Listings show it some time after this.
    pub created: Millis,
    pub modified: Millis,
    /// Set on an object that is gone but lingers in listings.
    pub deleted: Option<Millis>,
    /// The upload that made it, if it came in parts.
    #[serde(default)]
    pub upload: Option<Id>,
}

impl Object {
    pub fn size(&self) -> u64 {
        self.blobs.iter().map(|blob| blob.size).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Put {
        key: String,
        if_absent: bool,
        attributes: Attributes,
        body: Body,
        /// It may not replace an object that is younger than this.
        #[serde(default, skip_serializing_if = "is_zero")]
        spacing_ms: Millis,
    },
    Delete {
        key: String,
        linger_ms: Millis,
    },
    /// Stores a chunk of a body that is still arriving.
    Stage {
        blob: Id,
        number: u32,
        chunk: Chunk,
    },
    /// Drops the staged chunks of a body that will not be finished.
    Discard {
        blob: Id,
    },
    BeginUpload {
        key: String,
        upload: Id,
        attributes: Attributes,
    },
    PutPart {
        key: String,
        upload: Id,
        number: u16,
        body: Body,
    },
    CompleteUpload {
        key: String,
        upload: Id,
        if_absent: bool,
        parts: Vec<(u16, String)>,
        etag: String,
        #[serde(default, skip_serializing_if = "is_zero")]
        spacing_ms: Millis,
    },
    AbortUpload {
        key: String,
        upload: Id,
    },
    /// Removes abandoned uploads and objects that have lingered long enough.
    Sweep,
    /// A put without its body. Unless it is `if_absent`, that has the same bytes as `blob`.
    Repeat {
        key: String,
        if_absent: bool,
        attributes: Attributes,
        blob: Blob,
        spacing_ms: Millis,
    },
}

/// Release 0.1.0 reads a command only if it ends before such a field.
fn is_zero(millis: &Millis) -> bool {
    *millis == 0
}

/// What a command uses that release 0.1.0 lacks. A replica of that release would take it for damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty {
    None,
    /// An older command has the same effect.
    Optional,
    Essential,
}

impl Command {
    pub fn novelty(&self) -> Novelty {
        match self {
            Self::Repeat { .. } => Novelty::Optional,
            Self::Put { spacing_ms: 1.., .. } | Self::CompleteUpload { spacing_ms: 1.., .. } => {
                Novelty::Essential
            }
            _ => Novelty::None,
        }
    }

    /// The object bytes that the command carries, if it takes up room.
    pub fn payload(&self) -> Option<usize> {
        match self {
            Self::Put { body, .. } | Self::PutPart { body, .. } => Some(body.last.bytes.len()),
            Self::Stage { chunk, .. } => Some(chunk.bytes.len()),
            Self::BeginUpload { .. } | Self::Repeat { .. } => Some(0),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Exists {
        modified: Millis,
    },
    /// The key was written too short a time ago.
    TooSoon,
    NoSuchUpload,
    InvalidPart,
    PartTooSmall,
    /// The sender gave up on this command, or its staged chunks were swept.
    Expired,
    /// A repeat did nothing, and left its ticket for the whole put.
    NeedsBody,
}

/// Lets a node resend a command to any replica, knowing that it takes effect at most once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ticket {
    /// One run of one node's process.
    pub session: u64,
    pub number: u64,
    /// The session waits for no command with a lower number.
    pub settled_below: u64,
}

/// The content of a log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub ticket: Ticket,
    /// The leader's clock.
    pub time: Millis,
    pub command: Command,
}
