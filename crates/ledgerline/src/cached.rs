//! Which reads go through the cache.
//!
//! Scans, queries and `changes` do. Writes, upkeep, subscriptions and `verify` read the bucket.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use ledgerline_data::{Cache, FileBatches, Reader};
use ledgerline_format::Pin;
use ledgerline_log::Head;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{LiveFile, Result, Table, TableView, Version, invalid};

/// A version is taken to be retained for so long after it was seen to be, or for its retention.
const TRUSTED_FOR: Duration = Duration::from_secs(60);

/// A number of bytes, from text such as `4GB`, `512MiB` or `0`.
pub fn parse_size(text: &str) -> Result<u64> {
    let size = text.trim().parse::<bytesize::ByteSize>().map(|size| size.as_u64());
    size.map_err(|_| invalid(format!("{text:?} is no size: give bytes, or text such as \"4GB\"")))
}

/// The version that is read through the cache. Once that has expired, its rows may have been
/// erased, and only the bucket may give them.
#[derive(Debug)]
pub(crate) struct Retained {
    version: Version,
    pin: Option<Pin>,
    trusted_for: Duration,
    seen: Mutex<Instant>,
}

impl Retained {
    fn holds_in(&self, Head { state, .. }: &Head) -> bool {
        self.version >= state.fence.oldest && state.table.exists()
            || self.pin.as_ref().is_some_and(|pin| state.table.pins.contains_key(&pin.id))
    }
}

impl TableView {
    /// The same view, whose rows are read through the lake's cache.
    pub fn cached(&self) -> Self {
        let mut view = self.clone();
        if view.table.retained.is_none() && view.table.lake.cache().is_some() {
            view.table.retained = Some(Arc::new(Retained {
                version: self.version(),
                pin: self.view.base.pin.clone(),
                trusted_for: self.definition().retention.min(TRUSTED_FOR),
                seen: Mutex::new(self.made),
            }));
        }
        view
    }
}

impl Table {
    /// Streams some of its files.
    pub(crate) fn read(&self, reader: Reader, files: Vec<LiveFile>) -> FileBatches {
        let (table, sources) = (self.clone(), self.sources(files));
        if self.retained.is_none() {
            return reader.read_by_file(sources);
        }
        let batches = async move { reader.through(table.cache().await).read_by_file(sources) };
        stream::once(batches).flatten().boxed()
    }

    async fn cache(&self) -> Option<Cache> {
        let (retained, logs) = (self.retained.as_ref()?, self.lake.logs());
        let (log, now) = (logs.log(self.id), Instant::now());
        if log.last_seen().is_some_and(|head| head.state.fence.oldest > retained.version)
            && retained.pin.is_none()
        {
            return None;
        }
        if now - *retained.seen.lock() > retained.trusted_for {
            logs.glance(&log).await.ok().filter(|head| retained.holds_in(head))?;
            *retained.seen.lock() = now;
        }
        self.lake.cache().cloned()
    }
}
