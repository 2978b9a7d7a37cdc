//! Puts that all go at once. Nobody reads a load's files until it has answered, so they need no order.

use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline::{Error, Result};
use ledgerline_bucket::{Hedging, Objects};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

const PUTS_AT_ONCE: usize = 256;

pub struct Uploads {
    objects: Objects,
    turns: Arc<Semaphore>,
    started: Mutex<Vec<AbortOnDropHandle<Result<String>>>>,
}

impl Uploads {
    pub fn new(objects: Objects) -> Self {
        Self { objects, turns: Semaphore::new(PUTS_AT_ONCE).into(), started: Mutex::default() }
    }

    /// Waits only for its turn.
    pub async fn start(&self, key: &str, bytes: Vec<u8>) {
        let turn = self.turns.clone().acquire_owned().await;
        let (objects, key) = (self.objects.clone(), key.to_owned());
        let put = tokio::spawn(async move {
            let _turn = turn;
            objects.put(&key, bytes.into(), Hedging::Normal).await.map(|()| key)
        });
        self.started.lock().push(AbortOnDropHandle::new(put));
    }

    /// Gives the keys.
    pub async fn finish(&self) -> Result<Vec<String>> {
        let started = std::mem::take(&mut *self.started.lock());
        try_join_all(started.into_iter().map(joined)).await
    }
}

/// The outcome of a task that stops if nobody waits for it any more.
pub async fn joined<T, E: From<Error>>(task: AbortOnDropHandle<Result<T, E>>) -> Result<T, E> {
    task.await.map_err(|error| Error::Unavailable(format!("a background task stopped: {error}")))?
}
