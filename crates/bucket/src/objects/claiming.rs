//! Put-if-absent, and finding out who won.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{Result, Segment};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::planning::SMALL_BYTES;
use super::{Claim, Hedging, Objects};
use crate::places::Priority;
use crate::{Bucket, Creation, Failure};

impl Objects {
    /// Puts if absent, and finds out who won. Nobody else may write the same `bytes`.
    ///
    /// After any error, a refusal too, the object may have landed or may yet.
    pub async fn claim(&self, key: &str, bytes: Bytes, hedging: Hedging) -> Result<Claim> {
        self.permit_write().await?;
        self.require_upgraded_for(&bytes).await?;
        if self.is_backup() {
            self.end_backup_for(key).await?;
        }
        let mut plan = self.plan(&self.writes, key, hedging, bytes.len() as u64);
        // Nobody may wait for this segment, but the next cannot go before it.
        if hedging == Hedging::Idle && !self.is_low_priority {
            plan.priority = Priority::Normal;
        }
        let claiming = Arc::new(Claiming {
            bucket: self.bucket.clone(),
            key: key.to_owned(),
            wait_for_twins: (bytes.len() as u64 > SMALL_BYTES).then(|| self.usual_write()),
            bytes,
            copies: Mutex::default(),
            has_news: Notify::new(),
        });
        Ok(self
            .race_to_write(key, claiming.bytes.len(), plan, || claiming.clone().attempt())
            .await?)
    }

    /// Puts if absent, for callers who need not know whose object a contested key holds.
    /// It tries until the store says whether the key was in use.
    pub async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation> {
        self.permit_write().await?;
        self.require_upgraded_for(&bytes).await?;
        self.create_anywhere(key, bytes).await
    }

    pub(super) async fn create_anywhere(&self, key: &str, bytes: Bytes) -> Result<Creation> {
        let plan = self.plan(&self.writes, key, Hedging::Normal, bytes.len() as u64);
        let attempt = || {
            let (bucket, key, bytes) = (self.bucket.clone(), key.to_owned(), bytes.clone());
            async move {
                match bucket.create(&key, bytes).await? {
                    Creation::Overlapped => Err(overlapping(&key)),
                    creation => Ok(creation),
                }
            }
        };
        Ok(self.race_to_write(key, bytes.len(), plan, attempt).await?)
    }
}

/// What the copies of one claim share.
struct Claiming {
    bucket: Arc<dyn Bucket>,
    key: String,
    bytes: Bytes,
    /// Set if the object is so large that it is quicker to hear from its twins than to read it back.
    wait_for_twins: Option<Duration>,
    copies: Mutex<Copies>,
    has_news: Notify,
}

#[derive(Clone, Copy, Default)]
struct Copies {
    under_way: usize,
    has_won: bool,
}

impl Claiming {
    async fn attempt(self: Arc<Self>) -> Result<Claim, Failure> {
        let if_absent = match self.create().await {
            Ok(_) => None,
            // Google says this to the loser of a race too.
            Err(Failure::TooOften(why)) => Some(Failure::Throttled(why)),
            Err(failure) => return Err(failure),
        };
        if let Some(end) = self.wait_for_twins.and(Segment::frame_end(&self.bytes)) {
            // A frame has its segment's id, so the files after it need not be fetched.
            if self.copies.lock().has_won || self.begins_alike(end).await? {
                return Ok(Claim::Won);
            }
        } else if let Some(wait) = self.wait_for_twins {
            let _ = timeout(wait, self.twins()).await;
        }
        // A copy that lost to its own twin need not read the object back.
        if self.copies.lock().has_won {
            return Ok(Claim::Won);
        }
        match self.bucket.get(&self.key, None).await? {
            Some(object) if object.bytes == self.bytes => Ok(Claim::Won),
            Some(object) => Ok(Claim::Lost(object.bytes)),
            None => Err(if_absent.unwrap_or_else(|| overlapping(&self.key))),
        }
    }

    async fn begins_alike(&self, end: usize) -> Result<bool, Failure> {
        let found = self.bucket.get(&self.key, Some(0..end as u64)).await?;
        Ok(found.is_some_and(|found| self.bytes.get(..end) == Some(&found.bytes)))
    }

    async fn create(&self) -> Result<Creation, Failure> {
        self.copies.lock().under_way += 1;
        let creation = self.bucket.create(&self.key, self.bytes.clone()).await;
        let mut copies = self.copies.lock();
        copies.under_way -= 1;
        copies.has_won |= creation == Ok(Creation::Created);
        self.has_news.notify_waiters();
        creation
    }

    /// Waits until a copy has won, or all have had their replies.
    async fn twins(&self) {
        loop {
            let (news, copies) = (self.has_news.notified(), *self.copies.lock());
            if copies.has_won || copies.under_way == 0 {
                return;
            }
            news.await;
        }
    }
}

fn overlapping(key: &str) -> Failure {
    Failure::Transient(format!("overlapping writes to {key}"))
}
