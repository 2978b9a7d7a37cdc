//! Many put-if-absents that take effect at one instant, which is how a backup extends all its logs.
//!
//! An object of a *round* begins with that round's id, and counts only if the round is published.
//! One put-if-absent decides whether a round is published or void:
//!
//! | Its round is | A reader finds | A writer |
//! |---|---|---|
//! | published | the object | has lost |
//! | undecided | nothing | makes it void |
//! | void | whatever is at the key with a `+` after it | goes on to that key |
//!
//! Nothing is overwritten or deleted, so a put that lands late does no harm. In a lake that was never
//! a backup no object begins so, and this layer makes no request of its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_format::layout::{self, DETOUR};
use parking_lot::Mutex;

use crate::{Bucket, Creation, Failure, Listed, Object};

const MAGIC: &[u8; 4] = b"LDGB";
const HEADER_BYTES: u64 = 12;
pub(crate) const PUBLISHED: Bytes = Bytes::from_static(b"published");
const VOID: Bytes = Bytes::from_static(b"void");
const ROUNDS_REMEMBERED: usize = 1 << 16;

/// An object as a round stages it.
pub(crate) fn staged(round: u64, object: &[u8]) -> Bytes {
    [MAGIC, &round.to_le_bytes()[..], object].concat().into()
}

fn round_of(object: &[u8]) -> Option<u64> {
    object.strip_prefix(MAGIC)?.first_chunk().map(|id| u64::from_le_bytes(*id))
}

/// A bucket as it looks once rounds are taken into account.
#[derive(Debug)]
pub(crate) struct Staging {
    inner: Arc<dyn Bucket>,
    /// Until it has, a contested put costs no request more. Its caller reads the key, and so finds out.
    has_met_a_round: AtomicBool,
    is_published: Mutex<BTreeMap<u64, bool>>,
}

impl Staging {
    pub fn new(inner: Arc<dyn Bucket>) -> Self {
        Self { inner, has_met_a_round: false.into(), is_published: Mutex::default() }
    }

    /// The first `length` bytes of an object or all, and the round that wrote it, if one did.
    pub async fn find(
        &self,
        key: &str,
        length: Option<u64>,
    ) -> Result<Option<(Object, Option<u64>)>, Failure> {
        let mut key = key.to_owned();
        loop {
            let spare = if self.has_met_a_round.load(Relaxed) { HEADER_BYTES } else { 0 };
            let range = length.map(|length| 0..length.saturating_add(spare).max(HEADER_BYTES));
            let Some(mut object) = self.inner.get(&key, range).await? else { return Ok(None) };
            let round = round_of(&object.bytes);
            if let Some(round) = round {
                self.has_met_a_round.store(true, Relaxed);
                match self.is_published(round).await? {
                    None => return Ok(None),
                    Some(false) => {
                        key.push(DETOUR);
                        continue;
                    }
                    Some(true) if spare == 0 && length.is_some() => continue,
                    Some(true) => {
                        object.bytes = object.bytes.slice(HEADER_BYTES as usize..);
                        object.length = object.length.saturating_sub(HEADER_BYTES);
                    }
                }
            }
            object.bytes.truncate(length.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX));
            return Ok(Some((object, round)));
        }
    }

    /// None if it is undecided.
    async fn is_published(&self, round: u64) -> Result<Option<bool>, Failure> {
        if let Some(known) = self.is_published.lock().get(&round) {
            return Ok(Some(*known));
        }
        let Some(outcome) = self.inner.get(&layout::round(round), None).await? else {
            return Ok(None);
        };
        if outcome.bytes != PUBLISHED && outcome.bytes != VOID {
            return Err(Failure::Rejected(format!("{} is damaged", layout::round(round))));
        }
        let mut known = self.is_published.lock();
        if known.len() >= ROUNDS_REMEMBERED {
            known.clear();
        }
        Ok(Some(*known.entry(round).or_insert(outcome.bytes == PUBLISHED)))
    }

    /// Makes a round void unless it is decided, and says whether it is void.
    async fn void(&self, round: u64) -> Result<bool, Failure> {
        if self.is_published(round).await?.is_none() {
            self.inner.create(&layout::round(round), VOID).await?;
        }
        Ok(self.is_published(round).await? == Some(false))
    }
}

#[async_trait]
impl Bucket for Staging {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        if !layout::can_be_staged(key) {
            return self.inner.get(key, range).await;
        }
        let found = self.find(key, range.as_ref().map(|range| range.end)).await?;
        Ok(found.map(|(mut object, _)| {
            let start = range.map_or(0, |range| range.start).min(object.bytes.len() as u64);
            Object { bytes: object.bytes.split_off(start as usize), ..object }
        }))
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        let mut creation = self.inner.create(key, bytes.clone()).await?;
        let mine = round_of(&bytes);
        if !layout::can_be_staged(key) || mine.is_none() && !self.has_met_a_round.load(Relaxed) {
            return Ok(creation);
        }
        let (mut key, mut has_tried) = (key.to_owned(), true);
        while creation == Creation::Contested {
            let occupant = self.inner.get(&key, Some(0..HEADER_BYTES)).await?;
            match occupant.map(|occupant| round_of(&occupant.bytes)) {
                // A round stages one object at a key, so this is an earlier copy of the same put.
                Some(theirs @ Some(_)) if theirs == mine => return Ok(Creation::Created),
                Some(Some(theirs)) if self.void(theirs).await? => {
                    (key, has_tried) = (format!("{key}{DETOUR}"), false)
                }
                None if !has_tried => {
                    (creation, has_tried) = (self.inner.create(&key, bytes.clone()).await?, true)
                }
                _ => break,
            }
        }
        Ok(creation)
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

    fn is_remote(&self) -> bool {
        self.inner.is_remote()
    }
}
