//! A backup has copies of its tables' imported files, and reads those in place of the originals.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::{Bucket, Creation, Failure, Hedging, Listed, Object, Objects};
use ledgerline_format::{LiveFile, Location, TableId, layout};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

const FINDS_AT_ONCE: usize = 256;

/// What a lake has of such copies.
#[derive(Debug)]
pub struct Copies {
    lake: Arc<dyn Bucket>,
    /// Whether the lake is or was a backup. Only a process that opens an imported file asks.
    is_backup: OnceCell<bool>,
    /// The keys of those that have been found.
    found: Mutex<HashSet<String>>,
}

impl Copies {
    pub fn new(lake: Arc<dyn Bucket>) -> Self {
        Self { lake, is_backup: OnceCell::new(), found: Mutex::default() }
    }

    /// Looks for the copies of these files, so that [`Self::key`] knows of them.
    pub async fn find(
        &self,
        objects: &Objects,
        table: TableId,
        files: &[LiveFile],
    ) -> ledgerline_format::Result<()> {
        let uris = Vec::from_iter(files.iter().filter_map(|live| match &live.file.location {
            Location::Imported(uri) if self.key(table, uri).is_none() => Some(uri),
            _ => None,
        }));
        let ask = || async {
            objects.get(layout::BACKUP_SOURCE, None, Hedging::Normal).await.map(|it| it.is_some())
        };
        if uris.is_empty() || !*self.is_backup.get_or_try_init(ask).await? {
            return Ok(());
        }
        let find = async |uri: &String| {
            let key = layout::imported(table, uri);
            let copy = objects.get(&key, Some(0..1), Hedging::Normal).await?;
            self.found.lock().extend(copy.map(|_| key));
            Ok(())
        };
        let finds = stream::iter(Vec::from_iter(uris.into_iter().map(find)));
        finds.buffer_unordered(FINDS_AT_ONCE).try_collect().await
    }

    async fn may_exist(&self) -> Result<bool, Failure> {
        let ask = || async { Ok(self.lake.get(layout::BACKUP_SOURCE, None).await?.is_some()) };
        self.is_backup.get_or_try_init(ask).await.copied()
    }

    /// The key of a file's copy, if this process has found it.
    pub fn key(&self, table: TableId, uri: &str) -> Option<String> {
        Some(layout::imported(table, uri)).filter(|key| self.found.lock().contains(key))
    }
}

/// A bucket outside the lake, as one table reads it.
#[derive(Debug)]
pub struct Rehomed {
    pub original: Arc<dyn Bucket>,
    /// Its URI.
    pub root: String,
    pub table: TableId,
    pub copies: Arc<Copies>,
}

#[async_trait]
impl Bucket for Rehomed {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        if self.copies.may_exist().await? {
            let copy = layout::imported(self.table, &format!("{}{key}", self.root));
            if let Some(object) = self.copies.lake.get(&copy, range.clone()).await? {
                self.copies.found.lock().insert(copy);
                return Ok(Some(object));
            }
        }
        self.original.get(key, range).await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.original.create(key, bytes).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.original.put(key, bytes).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.original.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.original.list(prefix, after).await
    }

    fn is_remote(&self) -> bool {
        self.original.is_remote()
    }
}
