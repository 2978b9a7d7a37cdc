//! Proof that the bucket lets a caller read or write one log's folder, and did so within a minute.
//!
//! A writer puts a [permit](permits) there, which the relay reads. A reader gets a
//! [watchword](watchwords) from there, which a relay wrote. Either is a few random bytes.

mod lapses;
#[cfg(feature = "http")]
mod permits;
mod watchwords;

use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::Result;
use tokio::time::Instant;

pub(crate) use self::lapses::{Control, Lapses};
#[cfg(feature = "http")]
pub(crate) use self::permits::{OwnPermits, Permits};
pub(crate) use self::watchwords::{OwnWatchwords, Watchwords};

/// A proof counts for this long after it was written.
pub(crate) const LIFETIME: Duration = Duration::from_mins(1);
/// A date that is further ahead than this came from a wrong clock, and proves nothing.
const LARGEST_LEAD: Duration = Duration::from_secs(4);

/// What a permit or a watchword holds.
pub(crate) type Word = [u8; 16];

/// Overwrites the object at `key` with a new word.
async fn write(objects: &Objects, key: &str) -> Result<Sighting> {
    let (at, env) = (Instant::now(), objects.env());
    let word = (u128::from(env.random()) << 64 | u128::from(env.random())).to_le_bytes();
    objects.put(key, Bytes::copy_from_slice(&word), Hedging::Prompt).await?;
    Ok(Sighting { word: Some(word), at, good_until: at + LIFETIME })
}

/// What such an object held when it was last read or written.
#[derive(Clone, Copy, Debug)]
struct Sighting {
    word: Option<Word>,
    /// Just before that.
    at: Instant,
    good_until: Instant,
}

impl Sighting {
    /// Reads the object at `key`, which was `last` seen so.
    ///
    /// A word is as old as the store says, but no older than the last sighting of another. So under
    /// a wrong clock a proof needs a second try, and no more.
    async fn take(objects: &Objects, key: &str, last: Option<Self>) -> Result<Self> {
        let at = Instant::now();
        let found = objects.get(key, None, Hedging::Normal).await?;
        let found = found.and_then(|it| Some((Word::try_from(&*it.bytes).ok()?, it.modified)));
        let good_until = match (found, last) {
            (None, _) => at,
            (Some((word, _)), Some(last)) if last.word == Some(word) => last.good_until,
            (Some((_, written)), _) => {
                let now = objects.now();
                let age = if written > now + LARGEST_LEAD { LIFETIME } else { now.since(written) };
                (at + LIFETIME.saturating_sub(age)).max(last.map_or(at, |last| last.at + LIFETIME))
            }
        };
        Ok(Self { word: found.map(|(word, _)| word), at, good_until })
    }

    fn is_good(&self) -> bool {
        Instant::now() < self.good_until
    }
}
