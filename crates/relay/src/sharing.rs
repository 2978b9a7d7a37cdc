//! Lets many callers share one piece of work. It runs on a task of its own, so none can end it by
//! hanging up. Its [`Cause`] is that of the caller who began it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use ledgerline_bucket::Cause;
use ledgerline_format::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout_at};

/// With many keys at work, each one's pieces are further apart, so that their rate follows the clock.
const GAP_FOR_EACH_KEY: Duration = Duration::from_micros(1500);
const WIDEST_GAP: Duration = Duration::from_millis(40);
/// A crowd waits for no wider gap than this.
const CROWDS_GAP: Duration = Duration::from_millis(10);

type Work<T> = BoxFuture<'static, Result<T>>;

/// The work under way or waiting, by key.
#[derive(Debug)]
pub(super) struct Sharing<K, T> {
    lanes: Arc<Mutex<BTreeMap<K, Lane<T>>>>,
    at_once: usize,
    /// So many callers of one piece are a crowd.
    crowd: Option<u32>,
}

#[derive(Debug)]
struct Lane<T> {
    /// The work that a new caller may join.
    open: Option<Shared<oneshot::Receiver<Result<T>>>>,
    /// Has a permit for each caller of that.
    callers: Arc<Semaphore>,
    began: Option<Instant>,
    turns: Arc<Semaphore>,
    tasks: usize,
}

/// How long callers may join a piece of work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Until {
    /// Until it begins, which is no sooner than this after the last began.
    ItBegins(Duration),
    ItEnds,
}

impl<K: Ord + Clone + Send + 'static, T: Clone + Send + Sync + 'static> Sharing<K, T> {
    /// Runs no more than so many pieces of work at once for each key.
    pub fn new(at_once: usize) -> Self {
        Self { lanes: Arc::default(), at_once, crowd: None }
    }

    /// A piece that so many wait for begins early, since it costs each of them little.
    pub fn hurried_by(self, callers: u32) -> Self {
        Self { crowd: Some(callers), ..self }
    }

    /// Whether any work for this key is under way or waiting.
    pub fn is_at_work(&self, key: &K) -> bool {
        self.lanes.lock().contains_key(key)
    }

    /// The result of `work`, or of the same work of an earlier caller. Also says whether it was `work`'s.
    pub fn run(
        &self,
        key: K,
        until: Until,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> impl Future<Output = Result<(T, bool)>> {
        // Or the caller's future and the task would each hold it twice.
        self.join_or_start(key, until, work.boxed())
    }

    async fn join_or_start(&self, key: K, until: Until, work: Work<T>) -> Result<(T, bool)> {
        let mut task = None;
        let result = {
            let mut lanes = self.lanes.lock();
            let lane = lanes.entry(key.clone()).or_insert_with(|| Lane {
                open: None,
                callers: Arc::new(Semaphore::new(0)),
                began: None,
                turns: Arc::new(Semaphore::new(self.at_once)),
                tasks: 0,
            });
            let start = || {
                let (tell, result) = oneshot::channel();
                lane.tasks += 1;
                let piece = Piece { lanes: self.lanes.clone(), key, is_open: true };
                lane.callers.forget_permits(usize::MAX);
                let crowd = self.crowd.map(|count| (lane.callers.clone(), count));
                let work = piece.run(lane.turns.clone(), lane.began, until, crowd, work);
                task = Some(work.map(|ended| drop(tell.send(ended))).boxed());
                result.shared()
            };
            let result = lane.open.get_or_insert_with(start).clone();
            lane.callers.add_permits(1);
            result
        };
        // Outside the lock, since a runtime that is stopping drops the task at once.
        let is_own = task.map(|task| tokio::spawn(Cause::current().scope(task))).is_some();
        let stopped = |_| Error::Unavailable("a task that this call shared has stopped".to_owned());
        Ok((result.await.map_err(stopped)??, is_own))
    }
}

/// A piece of work's place in its lane, which it gives up however it ends.
struct Piece<K: Ord, T> {
    lanes: Arc<Mutex<BTreeMap<K, Lane<T>>>>,
    key: K,
    /// Whether it is the one that new callers join.
    is_open: bool,
}

impl<K: Ord, T> Piece<K, T> {
    async fn run(
        mut self,
        turns: Arc<Semaphore>,
        last: Option<Instant>,
        until: Until,
        crowd: Option<(Arc<Semaphore>, u32)>,
        work: Work<T>,
    ) -> Result<T> {
        let _turn = turns.acquire().await;
        if let Until::ItBegins(gap) = until {
            let gap = gap.max(WIDEST_GAP.min(GAP_FOR_EACH_KEY * self.lanes.lock().len() as u32));
            if let Some(last) = last.filter(|last| last.elapsed() < gap) {
                if let Some((callers, count)) = crowd {
                    sleep_until(last + gap.min(CROWDS_GAP)).await;
                    let _ = timeout_at(last + gap, callers.acquire_many(count)).await;
                } else {
                    sleep_until(last + gap).await;
                }
            }
            if let Some(lane) = self.lanes.lock().get_mut(&self.key) {
                (lane.open, lane.began, self.is_open) = (None, Some(Instant::now()), false);
            }
        }
        work.await
    }
}

impl<K: Ord, T> Drop for Piece<K, T> {
    fn drop(&mut self) {
        let mut lanes = self.lanes.lock();
        if let Some(lane) = lanes.get_mut(&self.key) {
            lane.open.take_if(|_| self.is_open);
            lane.tasks -= 1;
            if lane.tasks == 0 {
                lanes.remove(&self.key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, ok, pending};
    use tokio::runtime::Builder;

    use super::*;

    const BOTH: [Until; 2] = [Until::ItEnds, Until::ItBegins(Duration::from_millis(1))];

    #[tokio::test(start_paused = true)]
    async fn a_panic_fails_those_who_wait_and_nobody_later() {
        for until in BOTH {
            let sharing = Sharing::<(), u8>::new(1);
            let broken = sharing.run((), until, async { panic!("on purpose") });
            let ended = tokio::join!(biased; broken, sharing.run((), until, ok(1)));
            assert!(matches!(ended, (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))));
            assert_eq!(sharing.run((), until, ok(2)).await.unwrap(), (2, true));
            assert!(sharing.lanes.lock().is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_crowd_has_its_work_begin_early() {
        let (sharing, gap) = (Sharing::<(), Instant>::new(2).hurried_by(3), CROWDS_GAP * 3);
        let run = || {
            sharing.run((), Until::ItBegins(gap), async move {
                let began = Instant::now();
                sleep_until(began + gap * 2).await;
                Ok(began)
            })
        };
        for (count, wait) in [(2, gap), (3, CROWDS_GAP)] {
            let later = async {
                sleep_until(Instant::now() + CROWDS_GAP / 2).await;
                join_all((0..count).map(|_| run())).await
            };
            let (first, later) = tokio::join!(biased; run(), later);
            let began = first.unwrap().0 + wait;
            assert!(later.into_iter().all(|it| it.unwrap().0 == began), "{count}");
        }
    }

    #[test]
    fn work_that_is_cancelled_with_its_runtime_is_not_joined() {
        let runtime = || Builder::new_current_thread().enable_time().build().unwrap();
        for until in BOTH {
            let sharing = Sharing::<(), u8>::new(1);
            runtime().block_on(async { drop(sharing.run((), until, pending()).now_or_never()) });
            assert_eq!(runtime().block_on(sharing.run((), until, ok(2))).unwrap(), (2, true));
        }
    }
}
