//! Up to what times a round has its logs.

use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::backup::{Phase, Round, Step};
use ledgerline_format::{Catalog, Floor, LogId, Result, TableId, Time};
use tokio::time::Instant;

use super::Copier;

/// How far out a reading of a store's clock may be.
pub const CLOCK_ERROR: Duration = Duration::from_secs(2);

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
        number: u64,
        last: &Round,
        (mut began, instant): Began,
    ) -> Result<Coverage> {
        let source = self.transfer.source.objects();
        self.copy().prepare_to_stamp().await?;
        let by_stores = source.now_or_earlier().min(self.copy().now_or_earlier());
        if source.env().now() > by_stores + CLOCK_ERROR {
            began = began.min(by_stores - instant.elapsed() - CLOCK_ERROR);
        }
        let next = match source.known_round().filter(|(_, it)| it.phase != Phase::Ended) {
            // A backup has no more to give than it has been given.
            Some((number, round)) => began.min(time_of(source, number, &round).await?),
            None => began,
        };
        Ok(Coverage { last: time_of(self.copy(), number, last).await?, next })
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

/// An earlier release did not date its rounds, so the store's date stands in.
async fn time_of(backup: &Objects, number: u64, round: &Round) -> Result<Time> {
    match round.time {
        None if round.phase == Phase::Saved => backup.round_date(number).await,
        time => Ok(time.unwrap_or_default()),
    }
}
