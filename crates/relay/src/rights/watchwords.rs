//! Proof that a caller may read a log: it shows what an object in its folder holds.
//!
//! Any relay replaces that object when a reader needs it and it is old, and honours what another wrote.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::{LogId, Result, layout};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{LIFETIME, Sighting, Word, write};
use crate::sharing::{Sharing, Until};

/// A reader is sent only for a watchword that has at least this long to live.
const LEAST_LEFT: Duration = Duration::from_secs(30);
/// The least time between a relay's readings of one, however many wrong ones it is shown.
const GAP: Duration = Duration::from_millis(20);

/// Sightings, each of which is forgotten some time after it has run out.
#[derive(Debug)]
struct Recent<K> {
    sightings: BTreeMap<K, Sighting>,
    pruned: Instant,
}

impl<K: Ord> Recent<K> {
    fn new() -> Self {
        Self { sightings: BTreeMap::new(), pruned: Instant::now() }
    }

    fn note(&mut self, key: K, sighting: Sighting) {
        if self.pruned.elapsed() > LIFETIME {
            self.sightings.retain(|_, it| it.at.elapsed() < LIFETIME);
            self.pruned = Instant::now();
        }
        self.sightings.insert(key, sighting);
    }

    fn get(&self, key: K) -> Option<Sighting> {
        self.sightings.get(&key).copied()
    }
}

/// The watchwords of all logs, as a relay sees them.
#[derive(Debug)]
pub(crate) struct Watchwords {
    objects: Objects,
    seen: Arc<Mutex<Seen>>,
    renewals: Sharing<LogId, ()>,
}

#[derive(Debug)]
struct Seen {
    latest: Recent<LogId>,
    all: Recent<(LogId, Word)>,
}

impl Seen {
    fn note(&mut self, log: LogId, sighting: Sighting) {
        self.latest.note(log, sighting);
        if let Some(word) = sighting.word.filter(|&word| self.all.get((log, word)).is_none()) {
            self.all.note((log, word), sighting);
        }
    }
}

fn is_young(sighting: Sighting) -> bool {
    Instant::now() + LEAST_LEFT < sighting.good_until
}

impl Watchwords {
    pub fn new(objects: Objects) -> Self {
        let seen = Arc::new(Mutex::new(Seen { latest: Recent::new(), all: Recent::new() }));
        Self { objects, seen, renewals: Sharing::new(1) }
    }

    /// Whether this is known to be a watchword of the log that is in force.
    pub fn accept(&self, log: LogId, shown: Option<Word>) -> bool {
        shown.and_then(|word| self.seen.lock().all.get((log, word))).is_some_and(|it| it.is_good())
    }

    /// The same after a look at the bucket. If it is none, the log's folder now holds one that is.
    ///
    /// Nothing is written if `is_there` fails, as it does for a table that has been purged.
    pub async fn check(
        &self,
        log: LogId,
        shown: Option<Word>,
        is_there: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<bool> {
        if shown.is_none() && self.seen.lock().latest.get(log).is_some_and(is_young) {
            return Ok(false);
        }
        let (objects, seen) = (self.objects.clone(), self.seen.clone());
        let renewal = async move {
            let (key, last) = (layout::watchword(log), seen.lock().latest.get(log));
            let found = Sighting::take(&objects, &key, last).await?;
            seen.lock().note(log, found);
            if !is_young(found) {
                is_there.await?;
                let written = write(&objects, &key).await?;
                seen.lock().note(log, written);
            }
            Ok(())
        };
        self.renewals.run(log, Until::ItBegins(GAP), renewal).await?;
        Ok(self.accept(log, shown))
    }
}

/// Those that a reader has read.
#[derive(Debug)]
pub(crate) struct OwnWatchwords {
    objects: Objects,
    latest: Mutex<Recent<LogId>>,
    readings: Sharing<LogId, Sighting>,
}

impl OwnWatchwords {
    pub fn new(objects: Objects) -> Self {
        Self { objects, latest: Mutex::new(Recent::new()), readings: Sharing::new(1) }
    }

    pub fn get(&self, log: LogId) -> Option<Word> {
        self.latest.lock().get(log)?.word
    }

    /// Reads a log's watchword, unless that has been done since this one was refused.
    pub async fn replace(&self, log: LogId, refused: Option<Word>) -> Result<()> {
        if self.get(log) == refused {
            let objects = self.objects.clone();
            let read = async move { Sighting::take(&objects, &layout::watchword(log), None).await };
            let (found, _) = self.readings.run(log, Until::ItEnds, read).await?;
            self.latest.lock().note(log, found);
        }
        Ok(())
    }
}
