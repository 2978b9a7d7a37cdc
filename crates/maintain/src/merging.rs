//! Merging a stream's small files as fast as they come.

use std::pin::pin;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline::{CompactOptions, CompactReport, Compactor, Result, Table};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::schedule::{self, SHORTEST_PAUSE};
use super::table::Places;

/// A merge spends most of its time waiting, so on a fast stream the next begins before it has ended.
const MERGES_AT_ONCE: usize = 3;

/// By the head that is in hand.
pub fn time_to_gather(table: &Table) -> Option<Duration> {
    let logs = table.lake().logs();
    schedule::time_to_gather(&*logs.log(table.id()).cached()?, logs.objects().now())
}

pub async fn merge_small_files(table: &Table, places: &Semaphore) -> Result<CompactReport> {
    let _place = places.acquire().await;
    table.light_compactor().run(|_, _| ()).await
}

/// Readers must not open all the small files that a stream writes during a long chore. So this merges
/// them after each `pause`, or as soon as they have gathered, until that chore is `done`.
pub async fn keep_merging(
    table: &Table,
    pause: impl Fn() -> Duration,
    places: &Semaphore,
    done: impl Future,
) -> CompactReport {
    let (mut report, mut began, mut done) = (CompactReport::default(), Instant::now(), pin!(done));
    let (mut merges, mut is_done) = (FuturesUnordered::new(), false);
    loop {
        let (pause, most) = match time_to_gather(table) {
            Some(time) => (time.min(pause()), MERGES_AT_ONCE),
            None => (pause(), 1),
        };
        tokio::select! {
            biased;
            _ = &mut done, if !is_done => is_done = true,
            Some(merged) = merges.next() => match merged {
                Ok(merged) => report += merged,
                Err(error) => tracing::warn!(%error, table = table.name(), "could not merge files"),
            },
            () = sleep_until(began + pause), if !is_done && merges.len() < most => {
                began = Instant::now();
                merges.push(merge_small_files(table, places));
            }
            else => return report,
        }
    }
}

/// A maintainer's part in the compaction of another's table, whose stream is too fast for one machine.
/// Reservations share the work out.
pub struct Helper {
    table: Table,
    compactor: Compactor,
}

impl Helper {
    pub fn new(table: Table) -> Self {
        Self { compactor: table.automatic_compactor(CompactOptions::background()), table }
    }

    /// Does the work that nobody has taken. Gives the time between such rounds, if the stream is still fast.
    pub async fn round(&mut self, places: &Places) -> Result<Option<Duration>> {
        let Self { table, compactor } = self;
        let mut compacted = Ok(CompactReport::default());
        let compacting = async { compacted = places.compact(table, compactor, false).await.0 };
        let merged = keep_merging(table, || SHORTEST_PAUSE, &places.light, compacting).await;
        let report = &mut places.report.lock().compaction;
        *report += merged;
        *report += compacted?;
        Ok(time_to_gather(table))
    }
}
