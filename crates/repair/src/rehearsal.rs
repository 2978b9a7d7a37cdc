//! A bucket on which a repair can be tried out: it reads the real one, and writes to memory.

use std::collections::BTreeMap;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{Bucket, Creation, Failure, Listed, Object, Objects};
use ledgerline_format::Time;
use parking_lot::Mutex;

#[derive(Debug)]
pub struct Rehearsal {
    real: Objects,
    /// None stands for a deleted object.
    changed: Mutex<BTreeMap<String, Option<Object>>>,
}

impl Rehearsal {
    pub fn of(real: Objects) -> Self {
        Self { real, changed: Mutex::default() }
    }

    /// Dates an object by the store's clock, if this process has the right to read that.
    async fn dated(&self, bytes: Bytes) -> Option<Object> {
        let _ = self.real.prepare_to_stamp().await;
        Some(Object { bytes, modified: self.real.now() })
    }
}

#[async_trait]
impl Bucket for Rehearsal {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        let changed = self.changed.lock().get(key).cloned();
        let Some(object) = changed else { return self.real.bucket().get(key, range).await };
        Ok(object.map(|Object { bytes, modified }| {
            let Range { start, end } = range.unwrap_or(0..u64::MAX);
            let end = end.min(bytes.len() as u64);
            Object { bytes: bytes.slice(start.min(end) as usize..end as usize), modified }
        }))
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        let (found, object) = (self.get(key, None).await?, self.dated(bytes).await);
        let mut changed = self.changed.lock();
        if found.is_some() || changed.get(key).is_some_and(Option::is_some) {
            return Ok(Creation::Contested);
        }
        changed.insert(key.to_owned(), object);
        Ok(Creation::Created)
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        let object = self.dated(bytes).await;
        self.changed.lock().insert(key.to_owned(), object);
        Ok(())
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.changed.lock().extend(keys.iter().map(|key| (key.clone(), None)));
        Ok(())
    }

    /// It lags behind every change, as any listing may.
    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.real.bucket().list(prefix, after).await
    }

    fn is_remote(&self) -> bool {
        self.real.bucket().is_remote()
    }

    fn is_folder(&self) -> bool {
        self.real.bucket().is_folder()
    }

    fn dates_replies(&self) -> bool {
        self.real.bucket().dates_replies()
    }

    fn date(&self) -> Option<Time> {
        self.real.bucket().date()
    }
}
