//! Puts whose bodies a leader need not replicate, as it has just proposed a put of the same key.
//!
//! Clients send one put in several copies. A later copy goes into the log without its body, and
//! takes effect there like any other put. What is remembered here is only advice: if the shard turns
//! out to need the body, it says so, and the whole put follows. See `journal/store-bytes.md`.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::shard::{Attributes, Blob, Command, Millis};

/// A smaller body shares a block of the disk with the rest of its entry.
const LEAST_BYTES: u64 = 2 << 10;
const REMEMBERED_FOR: Duration = Duration::from_secs(3);

/// A put of one chunk, with digests in place of its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutSummary {
    key: String,
    if_absent: bool,
    attributes: Attributes,
    spacing_ms: Millis,
    blob: Blob,
    /// The ETag alone would not do: bodies with the same MD5 are easy to make.
    digests: (String, u128),
}

impl PutSummary {
    pub fn of(command: &Command) -> Option<Self> {
        let Command::Put { key, if_absent, attributes, body, spacing_ms } = command else {
            return None;
        };
        (body.blob.size >= LEAST_BYTES && body.blob.chunks() == 1).then(|| Self {
            key: key.clone(),
            if_absent: *if_absent,
            attributes: attributes.clone(),
            spacing_ms: *spacing_ms,
            blob: body.blob,
            digests: (body.etag.clone(), xxh3_128(&body.last.bytes)),
        })
    }
}

pub struct RecentPuts(Mutex<Remembered>);

struct Remembered {
    /// The last put of each key that was proposed with its body.
    puts: HashMap<String, (PutSummary, Instant)>,
    swept: Instant,
}

impl Default for RecentPuts {
    fn default() -> Self {
        Self(Mutex::new(Remembered { puts: HashMap::new(), swept: Instant::now() }))
    }
}

impl RecentPuts {
    /// Gives the put without its body, if it will probably lose or the shard has those bytes.
    pub fn shorten(&self, put: &PutSummary) -> Option<Command> {
        self.0.lock().shorten(put)
    }

    /// The same for a put that is otherwise about to be proposed whole.
    pub fn shorten_or_remember(&self, put: PutSummary) -> Option<Command> {
        let (now, mut known) = (Instant::now(), self.0.lock());
        if now > known.swept + REMEMBERED_FOR {
            known.puts.retain(|_, (_, at)| now < *at + REMEMBERED_FOR);
            known.swept = now;
        }
        let short = known.shorten(&put);
        if short.is_none() {
            known.puts.insert(put.key.clone(), (put, now));
        }
        short
    }
}

impl Remembered {
    fn shorten(&self, put: &PutSummary) -> Option<Command> {
        let (earlier, _) = self.puts.get(&put.key)?;
        (put.if_absent || earlier.digests == put.digests).then(|| Command::Repeat {
            key: put.key.clone(),
            if_absent: put.if_absent,
            attributes: put.attributes.clone(),
            blob: earlier.blob,
            spacing_ms: put.spacing_ms,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::{Body, Chunk, Id};

    #[test]
    fn only_the_same_bytes_or_a_loser_go_without_a_body() {
        let recent = RecentPuts::default();
        let is_short = |key: &str, byte, if_absent| {
            let blob = Blob { id: Id::fresh(), size: LEAST_BYTES };
            let last = Chunk::new(vec![byte; LEAST_BYTES as usize].into());
            let body = Body { blob, last, etag: "the same".into() };
            let (key, attributes) = (key.into(), Attributes::default());
            let put = Command::Put { key, if_absent, attributes, body, spacing_ms: 0 };
            recent.shorten_or_remember(PutSummary::of(&put).unwrap()).is_some()
        };
        assert!(!is_short("a", 1, false) && is_short("a", 1, false));
        assert!(!is_short("b", 1, true) && is_short("b", 2, true) && !is_short("b", 2, false));
        assert!(!is_short("a", 2, false) && !is_short("a", 1, false));
    }
}
