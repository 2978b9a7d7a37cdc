//! The files that one load writes. Nobody reads them until it has answered, so all go at once.

use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline::{Error, Result, Table, Version};
use ledgerline_bucket::Hedging;
use ledgerline_format::layout;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::encode::{self, Manifest};
use super::history::SnapshotId;
use crate::format::Format;

const PUTS_AT_ONCE: usize = 256;

pub struct Uploads {
    pub table: Table,
    /// The day of the cache that they go to.
    pub day: u64,
    pub format: Format,
    turns: Arc<Semaphore>,
    started: Mutex<Vec<AbortOnDropHandle<Result<()>>>>,
}

impl Uploads {
    pub fn new(table: Table, day: u64, format: Format) -> Self {
        let turns = Semaphore::new(PUTS_AT_ONCE).into();
        Self { table, day, format, turns, started: Mutex::default() }
    }

    pub fn new_key(&self, suffix: &str) -> String {
        let unique = self.table.lake().logs().objects().env().random();
        format!("{}{unique:016x}.{suffix}", layout::cache(self.table.id(), self.day))
    }

    /// Starts to put the list of a snapshot's manifests, and gives its key.
    pub async fn list(&self, snapshot: (SnapshotId, Version), manifests: &[&Manifest]) -> String {
        let list = encode::manifest_list(self.table.lake().uri(), self.format, snapshot, manifests);
        let key = self.new_key("list.avro");
        self.start(&key, list).await;
        key
    }

    /// Waits only for its turn.
    pub async fn start(&self, key: &str, bytes: Vec<u8>) {
        let turn = self.turns.clone().acquire_owned().await;
        let (objects, key) = (self.table.lake().logs().objects().clone(), key.to_owned());
        let put = tokio::spawn(async move {
            let _turn = turn;
            objects.put(&key, bytes.into(), Hedging::Normal).await
        });
        self.started.lock().push(AbortOnDropHandle::new(put));
    }

    pub async fn finish(&self) -> Result<()> {
        let started = std::mem::take(&mut *self.started.lock());
        try_join_all(started.into_iter().map(joined)).await.map(drop)
    }
}

/// The outcome of a task that stops if nobody waits for it any more.
pub async fn joined<T, E: From<Error>>(task: AbortOnDropHandle<Result<T, E>>) -> Result<T, E> {
    task.await.map_err(|error| Error::Unavailable(format!("a background task stopped: {error}")))?
}
