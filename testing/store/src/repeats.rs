//! Puts whose bodies a leader need not replicate, as it has just proposed a put of the same key.
//!
//! Clients send one put in several copies. A later copy goes into the log without its body, and
//! takes effect there like any other put. What is remembered here is only advice: if the shard turns
//! out to need the body, it says so, and the whole put follows. See `journal/store-bytes.md`.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::shard::{Blob, Command};

/// A smaller body shares a block of the disk with the rest of its entry.
const LEAST_BYTES: u64 = 2 << 10;
const REMEMBERED_FOR: Duration = Duration::from_secs(3);

pub struct RecentPuts {
    seed: u64,
    /// The last put of each key, and when the old ones were last dropped.
    puts: Mutex<(HashMap<String, Recent>, Instant)>,
}

struct Recent {
    blob: Blob,
    /// The ETag alone would not do: bodies with the same MD5 are easy to make.
    digests: (String, u128),
    at: Instant,
}

impl Default for RecentPuts {
    fn default() -> Self {
        Self { seed: rand::random(), puts: Mutex::new((HashMap::new(), Instant::now())) }
    }
}

impl RecentPuts {
    /// Gives the put without its body, if it will probably lose or the shard has those bytes.
    /// Otherwise remembers it.
    pub fn shorten(&self, command: &Command) -> Option<Command> {
        let Command::Put { key, if_absent, attributes, body, spacing_ms } = command else {
            return None;
        };
        if body.blob.size < LEAST_BYTES || body.blob.chunks() > 1 {
            return None;
        }
        let digests = (body.etag.clone(), xxh3_128_with_seed(&body.last.bytes, self.seed));
        let (now, (puts, swept)) = (Instant::now(), &mut *self.puts.lock());
        if now > *swept + REMEMBERED_FOR {
            puts.retain(|_, put| now < put.at + REMEMBERED_FOR);
            *swept = now;
        }
        let Some(earlier) = puts.get(key).filter(|put| *if_absent || put.digests == digests) else {
            puts.insert(key.clone(), Recent { blob: body.blob, digests, at: now });
            return None;
        };
        Some(Command::Repeat {
            key: key.clone(),
            if_absent: *if_absent,
            attributes: attributes.clone(),
            blob: earlier.blob,
            spacing_ms: *spacing_ms,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::{Attributes, Body, Chunk, Id};

    #[test]
    fn only_the_same_bytes_or_a_loser_go_without_a_body() {
        let recent = RecentPuts::default();
        let is_short = |key: &str, byte, if_absent| {
            let blob = Blob { id: Id::fresh(), size: LEAST_BYTES };
            let last = Chunk::new(vec![byte; LEAST_BYTES as usize].into());
            let body = Body { blob, last, etag: "the same".into() };
            let (key, attributes) = (key.into(), Attributes::default());
            let put = Command::Put { key, if_absent, attributes, body, spacing_ms: 0 };
            recent.shorten(&put).is_some()
        };
        assert!(!is_short("a", 1, false) && is_short("a", 1, false));
        assert!(!is_short("b", 1, true) && is_short("b", 2, true) && !is_short("b", 2, false));
        assert!(!is_short("a", 2, false) && !is_short("a", 1, false));
    }
}
