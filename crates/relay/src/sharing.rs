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
use tokio::time::{Instant, sleep_until};

/// With many keys at work, each one's pieces are further apart, so that their rate follows the clock.
const GAP_FOR_EACH_KEY: Duration = Duration::from_micros(1500);
const WIDEST_GAP: Duration = Duration::from_millis(40);

type Work<T> = BoxFuture<'static, Result<T>>;

/// The work under way or waiting, by key.
#[derive(Debug)]
pub(super) struct Sharing<K, T> {
    lanes: Arc<Mutex<BTreeMap<K, Lane<T>>>>,
    at_once: usize,
}

#[derive(Debug)]
struct Lane<T> {
    /// The work that a new caller may join.
    open: Option<Shared<oneshot::Receiver<Result<T>>>>,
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
        Self { lanes: Arc::default(), at_once }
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
        let (result, is_own) = {
            let mut lanes = self.lanes.lock();
            let lane = lanes.entry(key.clone()).or_insert_with(|| Lane {
                open: None,
                began: None,
                turns: Arc::new(Semaphore::new(self.at_once)),
                tasks: 0,
            });
            let is_own = lane.open.is_none();
            let result = lane.open.take().unwrap_or_else(|| self.start(key, lane, until, work));
            (lane.open.insert(result).clone(), is_own)
        };
        let stopped = |_| Error::Unavailable("the relay is stopping".to_owned());
        Ok((result.await.map_err(stopped)??, is_own))
    }

    fn start(
        &self,
        key: K,
        lane: &mut Lane<T>,
        until: Until,
        work: Work<T>,
    ) -> Shared<oneshot::Receiver<Result<T>>> {
        let (lanes, turns, last) = (self.lanes.clone(), lane.turns.clone(), lane.began);
        let (tell, result) = oneshot::channel();
        let work = Cause::current().scope(work);
        lane.tasks += 1;
        tokio::spawn(async move {
            let _turn = turns.acquire().await;
            if let Until::ItBegins(gap) = until {
                let gap = gap.max(WIDEST_GAP.min(GAP_FOR_EACH_KEY * lanes.lock().len() as u32));
                if let Some(last) = last.filter(|last| last.elapsed() < gap) {
                    sleep_until(last + gap).await;
                }
                if let Some(lane) = lanes.lock().get_mut(&key) {
                    (lane.open, lane.began) = (None, Some(Instant::now()));
                }
            }
            let ended = work.await;
            let mut lanes = lanes.lock();
            if let Some(lane) = lanes.get_mut(&key) {
                lane.open.take_if(|_| until == Until::ItEnds);
                lane.tasks -= 1;
                if lane.tasks == 0 {
                    lanes.remove(&key);
                }
            }
            drop(lanes);
            let _ = tell.send(ended);
        });
        result.shared()
    }
}
