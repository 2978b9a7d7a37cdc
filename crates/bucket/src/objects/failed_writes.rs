//! Finding out that this process's puts hang or fail, though its gets succeed.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{LogId, Position, layout};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::planning::SMALL_BYTES;
use super::{Objects, Plan};
use crate::{Creation, Failure};

/// The least time that a trial gives each of its requests.
const PATIENCE: Duration = Duration::from_secs(1);
/// And a put gets so many times as long as is usual, or as the get before it took.
const MARGIN: u32 = 4;
/// No longer time counts as usual, or a stall that lasts would pass its own trials.
const LONGEST_USUAL: Duration = Duration::from_millis(500);
/// A trial takes one of a log's last few segments, which lie on different shards of the store.
const LAST_SEGMENTS: u64 = 4;
const MOST_DOUBTED_TABLES: usize = 64;

/// The puts that a fault may strike apart from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Puts {
    /// Those of anything but a segment.
    Plain,
    /// Those of one log's segments.
    Segments(LogId),
}

/// The puts of which one was overdue or has failed, and none has succeeded since.
#[derive(Debug, Default)]
pub struct Doubts {
    /// Each overdue put holds a clone of the value.
    doubted: Mutex<BTreeMap<Puts, Arc<()>>>,
    has_grown: Notify,
}

impl Doubts {
    /// Casts doubt on these puts.
    pub fn add(&self, puts: Puts) {
        self.hold(puts);
    }

    fn hold(&self, puts: Puts) -> Option<Arc<()>> {
        let mut doubted = self.doubted.lock();
        if matches!(puts, Puts::Segments(LogId::Table(_))) && doubted.len() >= MOST_DOUBTED_TABLES {
            return doubted.get(&puts).cloned();
        }
        self.has_grown.notify_one();
        Some(doubted.entry(puts).or_default().clone())
    }

    /// Ends the doubt.
    pub fn remove(&self, puts: Puts) {
        self.doubted.lock().remove(&puts);
    }

    /// Whether these puts are in doubt.
    pub fn contains(&self, puts: Puts) -> bool {
        self.doubted.lock().contains_key(&puts)
    }

    /// Whether one of them is overdue, and still under way.
    pub fn is_overdue(&self, puts: Puts) -> bool {
        self.doubted.lock().get(&puts).is_some_and(|held| Arc::strong_count(held) > 1)
    }

    /// All that are in doubt, once any has been added.
    pub async fn next(&self) -> Vec<Puts> {
        self.has_grown.notified().await;
        self.doubted.lock().keys().copied().collect()
    }
}

impl Objects {
    /// The puts of this handle that are in doubt.
    pub fn doubts(&self) -> &Doubts {
        &self.doubts
    }

    /// Whether one try of a put that changes nothing succeeds in good time. None if a get does not
    /// either. `choice` picks the store's shard.
    ///
    /// Given a log and a confirmed position, it puts if absent a segment that it has just read, with
    /// the same bytes. At worst that lands after a trim, as a paused committer's late copy may.
    pub async fn try_a_put(&self, like: Option<(LogId, Position)>, choice: u64) -> Option<bool> {
        self.bucket.check_safe_to_write().ok()?;
        let began = Instant::now();
        let segment = timeout(PATIENCE, self.find_segment(like, choice)).await.ok()?.ok()?;
        let usual = self.usual_write().min(LONGEST_USUAL);
        let patience = PATIENCE.max(usual.max(began.elapsed()) * MARGIN);
        let put = async {
            match (segment, like) {
                (Some((key, bytes)), _) => self.bucket.create(&key, bytes).await,
                (None, Some(_)) => self.bucket.create(&layout::probe(choice), Bytes::new()).await,
                (None, None) => {
                    let put = self.bucket.put(&layout::clock_probe(choice), Bytes::new()).await;
                    put.map(|()| Creation::Created)
                }
            }
        };
        Some(matches!(
            timeout(patience, put).await,
            Ok(Ok(Creation::Created | Creation::Contested))
        ))
    }

    /// The key and the bytes of a small segment at or just before a position. Makes a get in any case.
    async fn find_segment(
        &self,
        near: Option<(LogId, Position)>,
        choice: u64,
    ) -> Result<Option<(String, Bytes)>, Failure> {
        let Some((log, last)) = near else {
            return self.bucket.get(&layout::probe(choice), None).await.map(|_| None);
        };
        let key = layout::segment(log, last - choice % last.clamp(1, LAST_SEGMENTS));
        let found = self.bucket.get(&key, Some(0..SMALL_BYTES)).await?;
        let is_whole = |bytes: &Bytes| (bytes.len() as u64) < SMALL_BYTES;
        Ok(found.map(|it| it.bytes).filter(is_whole).map(|bytes| (key, bytes)))
    }

    pub(super) async fn race_to_write<T, F>(
        &self,
        key: &str,
        bytes: usize,
        plan: Plan,
        attempt: impl Fn() -> F,
    ) -> Result<T, Failure>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let puts = || layout::segment_at(key).map_or(Puts::Plain, |(log, _)| Puts::Segments(log));
        let timed = || {
            let (congestion, put) = (self.congestion.clone(), attempt());
            async move {
                let began = Instant::now();
                put.await.inspect(|_| congestion.observe(began.elapsed(), bytes as u64))
            }
        };
        let (stuck, mut race) = (plan.stuck, pin!(self.race(key, plan, timed)));
        let result = match timeout(stuck, &mut race).await {
            Ok(result) => result,
            Err(_) => {
                let _overdue = self.doubts.hold(puts());
                race.await
            }
        };
        if result.is_err() {
            self.doubts.add(puts());
        } else if !self.doubts.doubted.lock().is_empty() {
            self.doubts.remove(puts());
        }
        result
    }
}
