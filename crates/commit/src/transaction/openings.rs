//! How long a coordinator offers to keep its parts open (R21), and how a reader has them closed.
//! None of it bears on safety. journal/open-parts.md has the figures.

use std::collections::VecDeque;
use std::sync::Weak;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_format::{Action, LogId, Opening, Result, Time};
use ledgerline_log::Closer;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Writer;
use crate::send::timed_out;
use crate::writer::Shared;

/// It goes by so many of the last attempts, if they are no older than [`MEMORY`].
const SAMPLES: usize = 512;
const MEMORY: Duration = Duration::from_secs(2);
/// Fewer than this hold up too few writes to be worth the delay.
const FEW: usize = 80;
/// An opening outlasts the saving of the parts of all but so many attempts a second.
const LATE: f64 = 4.0;
/// But it is no longer than this, nor than so many times the median.
const LONGEST: Duration = Duration::from_millis(300);
const MEDIANS: u32 = 3;
/// Openings end at multiples of this, so that the parts of a busy table share their room.
const STEP: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(crate) struct Openings {
    /// When each attempt had all its parts saved, and how long that took.
    placed: Mutex<VecDeque<(Instant, Duration)>>,
}

impl Openings {
    pub(super) fn note(&self, took: Duration) {
        let mut placed = self.placed.lock();
        if placed.len() == SAMPLES {
            placed.pop_front();
        }
        placed.push_back((Instant::now(), took));
    }

    /// The offer for an attempt that begins at `now`, if any.
    pub(super) fn offer(&self, now: Time, span: Option<Duration>) -> Option<Opening> {
        let span = span.or_else(|| self.span()).filter(|span| *span > STEP * 2)?;
        let (end, step) = ((now + span).0, STEP.as_micros() as i64);
        Some(Opening { until: Time(end - end.rem_euclid(step)), room: 0 })
    }

    fn span(&self) -> Option<Duration> {
        let mut placed = self.placed.lock();
        while placed.pop_front_if(|(at, _)| at.elapsed() > MEMORY).is_some() {}
        let mut times = Vec::from_iter(placed.iter().map(|(_, took)| *took));
        let seconds = if times.len() < SAMPLES { MEMORY } else { placed.front()?.0.elapsed() };
        drop(placed);
        let late = (LATE * seconds.as_secs_f64()) as usize;
        let count = Some(times.len()).filter(|count| *count >= FEW.max(2 * late))?;
        let high = *times.select_nth_unstable(count - 1 - late).1;
        let median = *times.select_nth_unstable(count / 2).1;
        Some(high.min(median * MEDIANS).min(LONGEST))
    }
}

/// Closes the parts that a committer has left open, for the readers of a writer's process.
#[derive(Debug)]
pub(crate) struct CloseByRecord(pub Weak<Shared>);

impl Closer for CloseByRecord {
    fn close(&self, log: LogId, time: Time) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let writer = Writer(self.0.upgrade().ok_or_else(timed_out)?);
            // A relay does it for a process that may not write. Its own readers must not ask again.
            if !writer.options().is_server && writer.route().ask_to_close(log, time).await {
                return Ok(());
            }
            writer.record(log, Action::Nothing).await.map(drop)
        })
    }
}
