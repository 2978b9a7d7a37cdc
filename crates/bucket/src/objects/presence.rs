//! Tells a lake from a place that has none, such as a mistyped prefix or an empty mount point.
//!
//! Any object that a handle reads of a lake shows that it is there, so most handles never ask.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_format::backup::round_key;
use ledgerline_format::{Error, LogId, Result, Time, layout};

use super::{Hedging, Objects};

const MARKER_TEXT: Bytes = Bytes::from_static(b"This is a Ledgerline lake.\n");

/// What a handle knows of whether its place holds a lake.
#[derive(Debug)]
pub struct Presence {
    uri: String,
    may_create: bool,
    is_found: AtomicBool,
    looking: tokio::sync::Mutex<()>,
}

impl Objects {
    /// The same, but it writes nothing until it has found a lake here, or with `may_create` has
    /// started one. Errors call the place `uri`.
    pub fn requiring_lake(self, uri: String, may_create: bool) -> Self {
        let (is_found, looking) = Default::default();
        Self { presence: Some(Arc::new(Presence { uri, may_create, is_found, looking })), ..self }
    }

    /// Whether it is the handle of a whole lake, and not of bare logs.
    pub fn requires_lake(&self) -> bool {
        self.presence.is_some()
    }

    /// Finds the lake or starts it, as [`Self::requiring_lake`] asked. Free once it has been seen.
    pub async fn require_lake(&self) -> Result<()> {
        let unseen = || self.presence.as_ref().filter(|it| !it.is_found.load(Ordering::Relaxed));
        let Some(presence) = unseen() else { return Ok(()) };
        let look = async {
            let _alone = presence.looking.lock().await;
            if unseen().is_some() && !self.reads_a_lake().await? {
                if presence.may_create {
                    self.mark_lake().await?;
                } else if !self.lists_a_lake().await? {
                    return Err(Error::NoLake(presence.uri.clone()));
                }
            }
            presence.is_found.store(true, Ordering::Relaxed);
            Ok(())
        };
        // Boxed because every write holds this future.
        Box::pin(self.in_time(look)).await
    }

    /// Writes the marker, unless it is there.
    pub async fn mark_lake(&self) -> Result<()> {
        self.bucket.check_safe_to_write()?;
        self.create_anywhere(layout::MARKER, MARKER_TEXT).await.map(drop)
    }

    /// The store's date on the lake's first object, which no copy of the lake shares. A lake that began
    /// as a backup has a first round and no marker, and one that 0.1.0 started may have neither.
    pub async fn founded(&self) -> Result<Option<Time>> {
        for key in [layout::MARKER.to_owned(), round_key(0)] {
            if let Some(first) = self.get(&key, None, Hedging::Prompt).await? {
                return Ok(Some(first.modified));
            }
        }
        Ok(None)
    }

    pub(super) fn note_found(&self, key: &str) {
        if let Some(presence) = &self.presence
            && !presence.is_found.load(Ordering::Relaxed)
            && (key.starts_with("lake/") || layout::table_of(key).is_some())
        {
            presence.is_found.store(true, Ordering::Relaxed);
        }
    }

    /// 0.1.0 wrote no marker. A floor is written before the first segment goes, so it is read later.
    async fn reads_a_lake(&self) -> Result<bool> {
        let log = LogId::Lake;
        for keys in [
            vec![layout::MARKER.to_owned()],
            vec![layout::segment(log, 1), layout::bookmark(log)],
            vec![layout::floor(log, 0)],
        ] {
            let found = try_join_all(keys.iter().map(|key| self.get(key, None, Hedging::Normal)));
            match found.await {
                Ok(found) if found.iter().all(Option::is_none) => {}
                // A bookmark has led to a damaged round, and a repair must be able to open the lake.
                Ok(_) | Err(Error::Corrupt { .. }) => return Ok(true),
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    /// For a lake with no marker that never had a table, or has lost its lake log.
    async fn lists_a_lake(&self) -> Result<bool> {
        let (probes, tables) =
            futures::try_join!(self.list("lake/probes/", None), self.list("tables/", None))?;
        Ok(!probes.is_empty() || tables.iter().any(|it| layout::table_of(&it.key).is_some()))
    }
}
