//! Waiting for a committed transaction to get its version in a table (R21).
//!
//! A verdict is written beside the segments that close its open parts, and may land first. Other tables
//! may then show the transaction, so a reader of this one reads on until it does too.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_format::{Error, LogId, Result, Time, Verdict};
use tokio::time::{Instant, timeout};

use super::{Head, Need};
use crate::{Log, Logs};

/// The segment is usually on its way. After this long, its committer is taken for dead.
const PATIENCE: Duration = Duration::from_millis(600);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const MOST_CLOSINGS: u32 = 4;

/// What can have a record added to a log, for a reader in its process.
pub trait Closer: std::fmt::Debug + Send + Sync {
    /// Has the log's open parts closed, up to one whose verdict has this time. The caller believes only
    /// the log.
    fn close(&self, log: LogId, time: Time) -> BoxFuture<'_, Result<()>>;
}

impl Logs {
    /// Turns to `closer` from now on. Only the first call counts.
    pub fn close_through(&self, closer: Box<dyn Closer>) {
        let _ = self.0.closer.set(closer);
    }

    /// `head`, or else a later one in which no part is open that it or these verdicts show to be committed.
    pub async fn placed(
        &self,
        log: &Log,
        head: Arc<Head>,
        verdicts: &[Verdict],
    ) -> Result<Arc<Head>> {
        let Some((txn, time)) = head.state.unplaced(verdicts) else { return Ok(head) };
        let from = head.state.position;
        let is_placed = |head: &Arc<Head>| {
            head.state.position > from
                && head.state.open_parts().all(|(entry, _)| entry.txn() != Some(txn))
        };
        let (mut due, mut closings) = (Instant::now() + PATIENCE, 0);
        let (mut head, mut pause) = (head, Duration::ZERO);
        loop {
            // Its own process hears of the segment with no request, if that is writing the log.
            let heard = timeout(if log.wrote(&head) { PATIENCE / 4 } else { pause }, async {
                loop {
                    let published = log.claims.published.notified();
                    match log.cached().filter(is_placed) {
                        Some(head) => return head,
                        None => published.await,
                    }
                }
            });
            head = match heard.await {
                Ok(head) => head,
                Err(_) => Box::pin(read_again(log, &head)).await?,
            };
            if is_placed(&head) {
                return Ok(head);
            }
            pause = (pause * 2).clamp(FIRST_PAUSE, PATIENCE / 4);
            if Instant::now() >= due {
                let closer = self.0.closer.get().filter(|_| closings < MOST_CLOSINGS);
                closer.ok_or_else(unplaced)?.close(log.id, time).await.map_err(|it| match it {
                    Error::Denied(_) | Error::Unsupported(_) => unplaced(),
                    error => error,
                })?;
                (due, closings, pause) = (Instant::now() + PATIENCE, closings + 1, Duration::ZERO);
            }
        }
    }
}

async fn read_again(log: &Log, head: &Head) -> Result<Arc<Head>> {
    if !head.is_abridged {
        return log.refresh().await;
    }
    let from = Some((head.clone(), log.objects.usual_read() * 2));
    log.read_confirmed(from, Need::Summary).await.map(Arc::new)
}

fn unplaced() -> Error {
    let why = "a transaction is saved, but its relay stopped before it had a version in this table, \
               and only a write can give it one. Start `ledgerline relay`, or read the table once with \
               the right to write";
    Error::Unavailable(why.to_owned())
}
