//! The lake's status, which all who ask within a few seconds share.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledgerline::{Error, Lake, Status};
use ledgerline_maintain::TableFindings;
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

const FRESH: Duration = Duration::from_secs(5);
/// `/health` must answer at once, so it makes do with one that is this old.
const USABLE: Duration = Duration::from_secs(40);

pub struct Watch {
    lake: Lake,
    last: watch::Sender<Option<(Arc<Status>, Instant)>>,
    judging: Arc<Mutex<TableFindings>>,
}

impl Watch {
    pub fn new(lake: Lake) -> Self {
        Self { lake, last: watch::Sender::default(), judging: Arc::default() }
    }

    fn within(&self, age: Duration) -> Option<Arc<Status>> {
        self.last.borrow().clone().filter(|(_, at)| at.elapsed() < age).map(|(status, _)| status)
    }

    /// The last one, however old. This opens no table.
    pub fn known(&self) -> Option<Arc<Status>> {
        self.within(Duration::MAX)
    }

    /// The last one, if it is of any use. Unless it is fresh, this also has the next one made.
    pub fn last(&self) -> Option<Arc<Status>> {
        if self.within(FRESH).is_none()
            && let Ok(mut findings) = self.judging.clone().try_lock_owned()
        {
            let (lake, last) = (self.lake.clone(), self.last.clone());
            // A task of its own, so that it ends even if every caller gives up.
            tokio::spawn(async move {
                let judged =
                    AssertUnwindSafe(ledgerline_maintain::status_after(&lake, &mut findings))
                        .catch_unwind();
                let stopped = |_| Err(Error::Unavailable("the check of the lake stopped".into()));
                let status = judged.await.unwrap_or_else(stopped);
                let status = status.unwrap_or_else(|error| Status::unreadable(&error));
                last.send_replace(Some((Arc::new(status), Instant::now())));
                drop(findings);
            });
        }
        self.within(USABLE)
    }

    pub async fn fresh(&self) -> Arc<Status> {
        let mut news = self.last.subscribe();
        loop {
            if let Some(status) = self.within(FRESH) {
                return status;
            }
            self.last();
            let _ = news.changed().await;
        }
    }
}
