//! Finding out that this process's puts hang or fail, though its gets succeed.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{LogId, layout};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::{Objects, Plan};
use crate::Failure;

/// The least time that a trial gives each of its requests.
const PATIENCE: Duration = Duration::from_secs(1);
/// And a put gets so many times as long as is usual, or as the get before it took.
const MARGIN: u32 = 4;
/// No longer time counts as usual, or a stall that lasts would pass its own trials.
const LONGEST_USUAL: Duration = Duration::from_millis(500);
/// Trials are as large as a put once that has been in doubt for so long, up to this size.
const SIZE_MATTERS_AFTER: Duration = Duration::from_secs(3);
const LARGEST_TRIAL_BYTES: usize = 1 << 20;
/// Such a trial gets this much longer, so that a link which is only full passes it.
const PATIENCE_WITH_BYTES: Duration = Duration::from_secs(3);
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
    doubted: Mutex<BTreeMap<Puts, Doubt>>,
    has_grown: Notify,
}

#[derive(Debug, Default)]
struct Doubt {
    /// Each overdue put holds a clone.
    overdue: Arc<()>,
    /// The size of such a put and when it was noted, unless one as large has succeeded since.
    unmatched: Option<(usize, Instant)>,
}

impl Doubts {
    /// Casts doubt on these puts.
    pub fn add(&self, puts: Puts) {
        self.hold(puts, 0);
    }

    fn hold(&self, puts: Puts, bytes: usize) -> Option<Arc<()>> {
        let mut doubted = self.doubted.lock();
        if matches!(puts, Puts::Segments(LogId::Table(_))) && doubted.len() >= MOST_DOUBTED_TABLES {
            return doubted.get(&puts).map(|doubt| doubt.overdue.clone());
        }
        self.has_grown.notify_one();
        let doubt = doubted.entry(puts).or_default();
        if bytes > 0 && puts != Puts::Plain {
            doubt.unmatched.get_or_insert((bytes.min(LARGEST_TRIAL_BYTES), Instant::now()));
        }
        Some(doubt.overdue.clone())
    }

    /// Ends the doubt.
    pub fn remove(&self, puts: Puts) {
        self.doubted.lock().remove(&puts);
    }

    fn note_success(&self, puts: Puts, bytes: usize) {
        self.remove(puts);
        for doubt in self.doubted.lock().values_mut() {
            doubt.unmatched.take_if(|(size, _)| *size <= bytes);
        }
    }

    /// How large a trial of these puts should be, in case only large ones stall.
    pub fn trial_bytes(&self, puts: Puts) -> usize {
        let unmatched = self.doubted.lock().get(&puts).and_then(|doubt| doubt.unmatched);
        unmatched.filter(|(_, since)| since.elapsed() > SIZE_MATTERS_AFTER).map_or(0, |it| it.0)
    }

    /// Whether these puts are in doubt.
    pub fn contains(&self, puts: Puts) -> bool {
        self.doubted.lock().contains_key(&puts)
    }

    /// Whether one of them is overdue, and still under way.
    pub fn is_overdue(&self, puts: Puts) -> bool {
        self.doubted.lock().get(&puts).is_some_and(|doubt| Arc::strong_count(&doubt.overdue) > 1)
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
    /// Given a log, it puts if absent an empty object beside its segments, and then so many zeros.
    /// A trial may land at any later time, so it must hold nothing of the lake's.
    pub async fn try_a_put(&self, like: Option<(LogId, usize)>, choice: u64) -> Option<bool> {
        self.make_trial(like, false, choice).await
    }

    /// The same, where the zeros have only a second to get there.
    pub async fn try_a_quick_put(&self, like: Option<(LogId, usize)>, choice: u64) -> Option<bool> {
        self.make_trial(like, true, choice).await
    }

    async fn make_trial(
        &self,
        like: Option<(LogId, usize)>,
        is_of_speed: bool,
        choice: u64,
    ) -> Option<bool> {
        self.bucket.check_safe_to_write().ok()?;
        let began = Instant::now();
        let key = like.map_or_else(|| layout::probe(choice), |(log, _)| layout::trial(log, choice));
        timeout(PATIENCE, self.bucket.get(&key, None)).await.ok()?.ok()?;
        let usual = self.usual_write().min(LONGEST_USUAL);
        let patience = PATIENCE.max(usual.max(began.elapsed()) * MARGIN);
        let Some((_, bytes)) = like else {
            let key = layout::clock_probe(choice);
            let put = timeout(patience, self.bucket.put(&key, Bytes::new())).await;
            return Some(matches!(put, Ok(Ok(()))));
        };
        let passes = async |bytes: usize, patience| {
            let zeros = vec![0; bytes.min(LARGEST_TRIAL_BYTES)].into();
            matches!(timeout(patience, self.bucket.create(&key, zeros)).await, Ok(Ok(_)))
        };
        let is_small_well = passes(0, patience).await;
        let patience = if is_of_speed { PATIENCE + usual } else { patience + PATIENCE_WITH_BYTES };
        Some(is_small_well && (bytes == 0 || passes(bytes, patience).await))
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
                let _overdue = self.doubts.hold(puts(), bytes);
                race.await
            }
        };
        if result.is_err() {
            self.doubts.hold(puts(), bytes);
        } else if !self.doubts.doubted.lock().is_empty() {
            self.doubts.note_success(puts(), bytes);
        }
        result
    }
}
