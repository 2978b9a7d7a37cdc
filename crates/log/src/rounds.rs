//! Work that many callers share, each of whom needs it to begin after their call.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use ledgerline_format::Result;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::read::stopping;

/// While one round is under way, the next gathers callers for this long. Waiting for the end of
/// the first would add half a round to every call.
const GATHER: Duration = Duration::from_millis(20);
/// A slower bucket gets fewer rounds, and not more at once.
const AT_ONCE: u32 = 4;

type Round<T> = Shared<BoxFuture<'static, Result<T>>>;

/// Runs some work in rounds, at most fifty a second unless they are quicker than that.
#[derive(Debug)]
pub struct Rounds<T> {
    /// The round that has not begun yet.
    next: Arc<Mutex<Option<Round<T>>>>,
    places: Arc<Semaphore>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self { next: Arc::default(), places: Arc::new(Semaphore::new(AT_ONCE as usize)) }
    }
}

impl<T: Clone + Send + Sync + 'static> Rounds<T> {
    /// The result of a round that begins after this call. It runs the `work` of its first caller.
    pub fn join<W>(&self, work: W) -> impl Future<Output = Result<T>> + use<T, W>
    where
        W: Future<Output = Result<T>> + Send + 'static,
    {
        let gather = || {
            let (next, places) = (self.next.clone(), self.places.clone());
            let round = tokio::spawn(async move {
                drop(timeout(GATHER, places.acquire_many(AT_ONCE)).await);
                let _place = places.acquire().await;
                // Whoever comes from now on may know of something that this round will miss.
                next.lock().take();
                work.await
            });
            round.map(|ended| ended.map_err(|_| stopping())?).boxed().shared()
        };
        self.next.lock().get_or_insert_with(gather).clone()
    }
}
