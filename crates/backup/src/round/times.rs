//! Up to what times a round has its logs.

use std::time::Duration;

use ledgerline_commit::Writer;
use ledgerline_format::backup::{Phase, Round, Step};
use ledgerline_format::{Catalog, Floor, LogId, Result, TableId, Time};
use tokio::time::Instant;

use super::Copier;
use crate::cut::Cut;

/// How far out a reading of a store's clock may be.
pub const CLOCK_ERROR: Duration = Duration::from_secs(2);
const CLOSED_AT_ONCE: usize = 64;
/// About what it takes to open a log and add a record.
const REQUESTS_TO_CLOSE: u64 = 12;

/// When a run began, by clocks that no store may have confirmed yet.
pub type Began = (Time, Instant);

/// The times before which a backup has every commit.
#[derive(Clone, Copy, Debug)]
pub struct Coverage {
    /// As of its last round.
    pub last: Time,
    /// With all that is staged from now on.
    pub next: Time,
}

impl Copier {
    /// For a run that `began` then. Call it before the last round is rewritten, or anything is staged.
    pub(super) async fn coverage(
        &self,
        last: &Round,
        (mut began, instant): Began,
    ) -> Result<Coverage> {
        let source = self.transfer.source.objects();
        self.copy().prepare_to_stamp().await?;
        let by_stores = source.now_or_earlier().min(self.copy().now_or_earlier());
        if source.env().now() > by_stores + CLOCK_ERROR {
            began = began.min(by_stores - instant.elapsed() - CLOCK_ERROR);
        }
        // Its dates are the original's, so a folder must doubt its clock as much as the original does.
        source.prepare_to_judge().await?;
        self.copy().doubt_clock(source.env().now().since(source.now_to_expire_by())).await?;
        let next = match source.known_round().filter(|(_, it)| it.phase != Phase::Ended) {
            // A backup has no more to give than it has been given.
            Some((number, round)) => began.min(source.round_time(number, &round).await?),
            None => began,
        };
        Ok(Coverage { last: last.time.unwrap_or_default(), next })
    }

    /// Closes a time, or that of the newest commit, in the original's logs that have nothing later (R14).
    /// A reader of the backup cannot do that. Says whether there may be more to stage.
    ///
    /// The rows matter more, so a failure only leaves that time unreadable.
    pub(super) async fn close(&self, original: &Writer, cut: &Cut, time: Time) -> bool {
        let commits = self.logs.values().map(|log| log.state().table.mark.time);
        let time = time.max(commits.max().unwrap_or_default().min(original.objects().now()));
        let named = cut.lake.catalog.names.values().map(|table| LogId::from(*table));
        let is_open = |log: &LogId| self.logs[log].state().complete_to() < time;
        let open = Vec::from_iter([LogId::Lake].into_iter().chain(named).filter(is_open));
        if open.is_empty() || self.transfer.source.objects().is_backup() {
            return false;
        }
        for logs in open.chunks(CLOSED_AT_ONCE) {
            drop(self.transfer.pace.turn(REQUESTS_TO_CLOSE * logs.len() as u64, 0).await);
            if let Err(error) = original.close_all(logs.iter().copied().collect(), time).await {
                tracing::warn!(%error, "the backup cannot be read at times after its tables' last records");
                break;
            }
        }
        true
    }

    /// The tables whose copies go no further, here or in the backup that is being copied, each with the
    /// last time at which it can be read once these steps are done.
    pub(super) fn stopped(
        &self,
        last: &Round,
        coverage: Coverage,
        catalog: &Catalog,
        steps: &[Step],
    ) -> Vec<(TableId, Time)> {
        let lake = steps.iter().find(|step| step.log == LogId::Lake);
        let trimmed = lake.and_then(|step| step.floor).map_or(0, Floor::position);
        let time = |table: TableId| {
            let log = &self.logs[&table.into()];
            let time = match log.is_stopped {
                true => last.stopped_at(log.id).unwrap_or_else(|| self.copied_to(table, coverage)),
                false => self.transfer.source.objects().stopped_at(log.id)?,
            };
            // A part whose verdict is under the floor would pass for aborted (R7).
            let loses_verdict = log.state().undecided().any(|part| part.since < trimmed);
            Some(if loses_verdict { time.min(log.state().complete_to()) } else { time })
        };
        catalog.dropped.keys().filter_map(|table| Some((*table, time(*table)?))).collect()
    }

    /// How far the last round has a table. A transaction that it missed may be dated before that round.
    fn copied_to(&self, table: TableId, coverage: Coverage) -> Time {
        let missed = self.logs[&LogId::Lake].told.first_saved.get(&table);
        missed.map_or(coverage.last, |missed| coverage.last.min(Time(missed.0 - 1)))
    }
}
