//! Finding a free slot in an inbox, by cursors that are a moment old.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, TryStreamExt};
use ledgerline_bucket::{Claim, Hedging, Objects};
use ledgerline_format::{Lane, LogId, Result, layout};

use crate::leader::{DOORBELL, NARROWEST};
use crate::permits::Permits;

/// How many lanes are tried at once, and how far past its cursor each is followed.
const CANDIDATES: usize = 2;
const DEEPEST: u64 = 16;

/// A lane, and a slot of it.
pub(crate) type Slot = (Lane, u64);

/// For each lane, a slot with no gap before it: the leader never looks past a gap.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lanes(BTreeMap<Lane, u64>);

impl Lanes {
    pub fn advance(&mut self, cursors: impl IntoIterator<Item = Slot>) {
        for (lane, next) in cursors {
            let cursor = self.0.entry(lane).or_default();
            *cursor = next.max(*cursor);
        }
    }
}

/// Requests on their way into an inbox.
pub(crate) struct Letter {
    pub objects: Objects,
    pub log: LogId,
    /// How many lanes the leader polls.
    pub width: Lane,
    pub lanes: Lanes,
    pub bytes: Bytes,
    pub permits: Permits,
    /// Whether to try one lane at a time, since the store is short of requests.
    pub is_sparing: bool,
}

impl Letter {
    /// Puts it in a free slot. None if it found none, and then a writer does best to read the board
    /// again: the inbox may have widened.
    pub async fn post(&self) -> Result<Option<Slot>> {
        self.permits.put(&self.objects).await;
        let first =
            if self.width == 0 { self.walk(DOORBELL).await } else { self.find_free().await }?;
        if let Some(slot) = self.put(first).await? {
            return Ok(Some(slot));
        }
        // Two losses in a row would be the p99, and a request that arrives twice is saved once.
        let retry = async || self.put(self.find_free().await?).await;
        let mut retries = FuturesUnordered::from_iter(self.candidates().map(|_| retry()));
        while let Some(slot) = retries.try_next().await? {
            if slot.is_some() {
                return Ok(slot);
            }
        }
        Ok(None)
    }

    fn candidates(&self) -> Range<usize> {
        0..if self.is_sparing { 1 } else { CANDIDATES }
    }

    async fn put(&self, slot: Option<Slot>) -> Result<Option<Slot>> {
        let Some((lane, number)) = slot else { return Ok(None) };
        let key = layout::inbox_slot(self.log, lane, number);
        let claim = self.objects.claim(&key, self.bytes.clone(), Hedging::Normal).await?;
        Ok(slot.filter(|_| matches!(claim, Claim::Won)))
    }

    /// A get takes half the time of a put that loses, at a twelfth of the price.
    async fn find_free(&self) -> Result<Option<Slot>> {
        let any = || (self.objects.env().random() % u64::from(self.width.max(NARROWEST))) as Lane;
        let mut walks = FuturesUnordered::from_iter(self.candidates().map(|_| self.walk(any())));
        Ok(walks.try_next().await?.flatten())
    }

    async fn walk(&self, lane: Lane) -> Result<Option<Slot>> {
        let cursor = self.lanes.0.get(&lane).copied().unwrap_or(0);
        for slot in cursor..cursor.saturating_add(DEEPEST) {
            let key = layout::inbox_slot(self.log, lane, slot);
            if self.objects.get(&key, Some(0..0), Hedging::Idle).await?.is_none() {
                return Ok(Some((lane, slot)));
            }
        }
        Ok(None)
    }
}
