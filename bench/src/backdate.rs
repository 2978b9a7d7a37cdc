//! Makes the store seem to have held a preloaded history since that history's own dates.
//!
//! Retention runs from when the store says that a segment landed, and no store can be told to date
//! an object in the past. Without this, none of the history would expire during a run.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline::Time;
use ledgerline_bucket::{Bucket, Creation, Errand, Failure, Listed, Object};
use ledgerline_format::{Segment, codec, layout};

/// A bucket that dates each segment that it got before `until` as the segment dates itself.
#[derive(Debug)]
pub struct Backdated {
    pub inner: Arc<dyn Bucket>,
    pub until: Time,
}

#[async_trait]
impl Bucket for Backdated {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        let mut found = self.inner.get(key, range).await?;
        if let Some(object) = found.as_mut().filter(|it| it.modified < self.until)
            && layout::is_segment(key)
            && let Ok(Segment { time, .. }) = codec::decode(&object.bytes)
        {
            object.modified = time.min(object.modified);
        }
        Ok(found)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.inner.create(key, bytes).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        self.inner.put(key, bytes).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        self.inner.delete(keys).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.inner.list(prefix, after).await
    }

    async fn credential(&self) -> Option<[u8; 32]> {
        self.inner.credential().await
    }

    async fn sign(&self, errand: &Errand) -> Option<String> {
        self.inner.sign(errand).await
    }

    fn has_global_name(&self) -> bool {
        self.inner.has_global_name()
    }

    fn is_remote(&self) -> bool {
        self.inner.is_remote()
    }

    fn dates_replies(&self) -> bool {
        self.inner.dates_replies()
    }

    fn date(&self) -> Option<Time> {
        self.inner.date()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline::{Lake, Options, VacuumOptions};
    use ledgerline_bucket::{Env, Memory};

    use super::*;
    use crate::plan::wall_clock;
    use crate::preload::{begin_expiry, preload};
    use crate::workload::Workload;

    #[tokio::test]
    async fn a_history_expires_only_for_a_cleaner_that_sees_its_own_dates() -> anyhow::Result<()> {
        let settings = ["history={commits=200, compact_every=10}".to_owned()];
        let workload = Workload::load("storm", &settings)?;
        let store: Arc<dyn Bucket> = Arc::new(Memory::new(Env::system()));
        let dawn = preload(&workload, store.clone()).await?;
        begin_expiry(&workload, store.clone(), dawn, wall_clock() - 7.0 * 86_400.0).await?;
        let backdated = Arc::new(Backdated { inner: store.clone(), until: Time::MAX });
        for (bucket, expires) in [(store, false), (backdated, true)] {
            let table = Lake::new(bucket, Env::system(), Options::default()).table("t0").await?;
            let report = table.vacuum(VacuumOptions::default()).await?;
            assert_eq!(report.versions_expired > 0, expires, "{report:?}");
        }
        Ok(())
    }
}
